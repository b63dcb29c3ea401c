package io.signalbox.store.client;

import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;

/**
 * Half of the short way to a fresh version: it asks one replica of a lane whether it is still in a
 * term. It is never sent again, since its {@link FreshCall} then goes the long way.
 */
final class Poll extends Call {
  private final FreshCall question;
  private final int lane;
  private final int term;
  private final boolean toLeader;

  Poll(FreshCall question, int lane, int term, boolean toLeader) {
    this.question = question;
    this.lane = lane;
    this.term = term;
    this.toLeader = toLeader;
    this.deadlineNanos = question.deadlineNanos;
  }

  @Override
  void put(Writer out) {
    out.putByte(lane).putInt(term);
  }

  @Override
  Runnable answer(byte answer, ByteBuffer in) {
    if (answer == Calls.SAME_TERM) {
      return toLeader ? () -> {} : question::onWitness;
    }
    Codec.require(answer == Calls.VERSION, "a version");
    long version = in.getLong();
    return () -> question.onLeader(version);
  }

  @Override
  void refuse() {}

  @Override
  int requests() {
    return toLeader ? 1 : 0;
  }
}
