package io.signalbox.layer.session;

import io.signalbox.layer.access.Work;
import io.signalbox.layer.data.JobId;
import io.signalbox.layer.data.Sessions;
import io.signalbox.layer.data.Watch;
import io.signalbox.layer.tree.Draft;
import io.signalbox.layer.tree.Operation;
import io.signalbox.wire.Call;
import io.signalbox.wire.ErrorCode;
import io.signalbox.wire.Reply;
import io.signalbox.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Executes a session's {@link Order} exactly once.
 *
 * <p>It goes ahead only if the session is live, at the order's epoch, with no receipt for it yet,
 * and it always writes one, even if every request is refused. So of any two attempts at most one
 * commits, a refusal is checked like any other outcome, and the answers outlive this server.
 */
final class Job implements Work {
  /** After replies of this size the rest of the calls are left for another job. */
  private static final int MAX_REPLY_BYTES = 256 * 1024;

  private final Order order;
  private final BooleanSupplier wanted;
  private final LongConsumer done;
  private List<Call> calls;
  private boolean tooBig;

  /** Whoever is told that it is done must look in the store to see what came of it. */
  Job(Order order, BooleanSupplier wanted, LongConsumer done) {
    this.order = order;
    this.calls = order.calls();
    this.wanted = wanted;
    this.done = done;
  }

  @Override
  public long minVersion() {
    return order.minVersion();
  }

  @Override
  public boolean isWanted() {
    return wanted.getAsBoolean();
  }

  @Override
  public int slots() {
    return calls.size();
  }

  @Override
  public int weightBytes() {
    return order.weightBytes();
  }

  @Override
  public void prefetch(Draft draft) {
    draft.snapshot().want(draft.tables().sessions().standing(order.id().session()));
    calls.forEach(call -> Operation.of(call.request()).prefetch(draft));
  }

  @Override
  public void apply(Draft draft) {
    JobId id = order.id();
    Sessions sessions = draft.tables().sessions();
    Sessions.View standing = draft.snapshot().get(sessions.standing(id.session()));
    if (!standing.state().admits(id.epoch()) || standing.receipt().covers(id)) {
      return;
    }
    sessions.dependOnStanding(id.session(), draft.effects());
    Order.Upkeep upkeep = order.upkeep();
    upkeep.follow().forEach(watch -> draft.follow(id.session(), watch));
    for (Watch watch : upkeep.unfollow()) {
      draft.tables().logs().unfollow(id.session(), watch, draft.effects());
    }
    if (upkeep.trimThrough() > 0) {
      draft.tables().logs().trim(id.session(), upkeep.trimThrough(), draft.effects());
    }
    int firstSlot = draft.slots();
    List<Reply> replies = execute(draft);
    sessions.clearBigReceipt(id.session(), standing.receipt(), draft.effects());
    sessions.writeReceipt(id, firstSlot, replies, draft.effects());
  }

  private List<Reply> execute(Draft draft) {
    List<Reply> replies = new ArrayList<>(calls.size());
    int replyBytes = 0;
    for (Call call : calls) {
      Request request = call.request();
      long misses = draft.snapshot().misses();
      draft.nextSlot();
      Watch.askedFor(request).ifPresent(draft::arm);
      Reply reply =
          tooBig
              ? Reply.refusal(ErrorCode.BAD_ARGUMENTS)
              : Operation.of(request).apply(draft, order.id().session());
      replies.add(reply);
      replyBytes += reply.body().length;
      boolean sizeUnknown = request instanceof Request.Read && draft.snapshot().misses() != misses;
      if (replyBytes > MAX_REPLY_BYTES || sizeUnknown) {
        break;
      }
    }
    return replies;
  }

  @Override
  public void shrink() {
    tooBig = calls.size() == 1;
    calls = calls.subList(0, Math.max(1, calls.size() / 2));
  }

  @Override
  public void done(long version) {
    done.accept(version);
  }
}
