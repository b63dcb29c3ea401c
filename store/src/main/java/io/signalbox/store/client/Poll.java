package io.signalbox.store.client;

import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Half of the short way to a fresh version: it asks one replica of a lane whether it is still in a
 * term. It is never sent again, since its {@link FreshCall} then goes the long way.
 */
final class Poll extends Call {

  private final Agreement agreement;
  private final boolean toLeader;
  private final boolean counts;

  /** What the leader of one lane and one other replica have said. */
  static final class Agreement {
    private final FreshCall question;
    private final int lane;
    private final int term;
    private OptionalLong claimed = OptionalLong.empty();
    private boolean witnessed;

    Agreement(FreshCall question, int lane, int term) {
      this.question = question;
      this.lane = lane;
      this.term = term;
    }

    private void tell() {
      if (witnessed && claimed.isPresent()) {
        question.end(claimed);
      }
    }
  }

  /** One poll of a question {@code counts} as its request. */
  Poll(Agreement agreement, boolean toLeader, boolean counts) {
    this.agreement = agreement;
    this.toLeader = toLeader;
    this.counts = counts;
    this.deadlineNanos = agreement.question.deadlineNanos;
  }

  @Override
  void put(Writer out) {
    out.putByte(agreement.lane).putInt(agreement.term);
  }

  @Override
  Runnable answer(byte answer, ByteBuffer in) {
    if (answer == Calls.SAME_TERM) {
      agreement.witnessed |= !toLeader;
    } else {
      Codec.require(answer == Calls.VERSION, "a version");
      agreement.claimed = OptionalLong.of(in.getLong());
    }
    return agreement::tell;
  }

  @Override
  void refuse() {}

  @Override
  int requests() {
    return counts ? 1 : 0;
  }
}
