package io.signalbox.store.client;

import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * One question for a fresh version, shared by all who asked before it was first considered.
 *
 * <p>A leader's version is fresh if one other replica is still in its term after the question was
 * asked. The short way is to {@link Poll} both at once, which takes one round trip. A few lanes are
 * polled, and the first to agree wins. If that has not worked by the next tick, the leader is asked
 * to get a peer's word itself.
 */
public final class FreshCall extends Call {
  private final List<Consumer<OptionalLong>> callers = new ArrayList<>();

  /** Set once it may have been sent. */
  boolean closed;

  boolean polled;

  /** The stamp that the lane is to skip past first, or zero. */
  final long skipPast;

  public FreshCall(long skipPast, Consumer<OptionalLong> done) {
    this.skipPast = skipPast;
    callers.add(done);
  }

  boolean tryJoin(Consumer<OptionalLong> done) {
    return !closed && callers.add(done);
  }

  boolean hasEnded() {
    return callers.isEmpty();
  }

  /** It may stay queued until the tick after it has ended, so its poll is counted instead. */
  @Override
  int requests() {
    return 0;
  }

  @Override
  void put(Writer out) {}

  @Override
  Runnable answer(byte answer, ByteBuffer in) {
    Codec.require(answer == Calls.VERSION, "a version");
    OptionalLong version = OptionalLong.of(in.getLong());
    return () -> end(version);
  }

  @Override
  void refuse() {
    end(OptionalLong.empty());
  }

  void end(OptionalLong version) {
    closed = true;
    callers.forEach(done -> done.accept(version));
    callers.clear();
  }
}
