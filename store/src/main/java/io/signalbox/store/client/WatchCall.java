package io.signalbox.store.client;

import io.signalbox.contract.Key;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * A key watch. It has no deadline, and moves from replica to replica for as long as it must: each
 * compares the key with the value that was seen, so a change in between is not missed.
 */
public final class WatchCall extends PartitionCall {
  private final Key key;
  private final byte[] value;
  private final long version;
  private final LongConsumer fired;
  boolean cancelled;

  public WatchCall(Key key, byte[] value, long version, LongConsumer fired) {
    this.key = key;
    this.value = value;
    this.version = version;
    this.fired = fired;
  }

  @Override
  Key key() {
    return key;
  }

  @Override
  void put(Writer out) {
    Codec.putKey(out.putShort(partition).putByte(Calls.WATCH).putLong(version), key);
    Codec.putValueOrNull(out, value);
  }

  @Override
  Runnable answer(byte answer, ByteBuffer in) {
    Codec.require(answer == Calls.VERSION, "a version");
    long firedVersion = Math.max(version, in.getLong());
    return () -> fired.accept(firedVersion);
  }

  @Override
  void refuse() {
    throw new IllegalStateException("a watch is never refused");
  }

  @Override
  int requests() {
    return 0;
  }

  @Override
  int costBytes() {
    return 0;
  }
}
