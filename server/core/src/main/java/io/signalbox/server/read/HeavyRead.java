package io.signalbox.server.read;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.flow.Account;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.tree.ReadOperation;
import io.signalbox.server.tree.Tree;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.TailView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sees through a step that one trip could not answer. Its size is not known until it is done. So it
 * gets an allowance for what it was found to weigh so far, and starts again with a larger one if it
 * outgrows that. Only the smallest is used on its own loop. A turn lasts until the connection has
 * room for the replies.
 */
final class HeavyRead {
  /** Takes in a node of a megabyte. */
  private static final long MEDIUM_BYTES = 4 << 20;

  /** Takes in any listing that a stock client accepts. */
  private static final long LARGE_BYTES = 32 << 20;

  /** Where a loop's heavy reads are executed, and what it notes of them. */
  record Places(HeavyReads here, HeavyReads onBulkLoop, Cursors cursors, KeeperNotice keeper) {}

  /** It is immutable, so any loop can execute it. */
  record Question(
      List<Call> calls,
      long session,
      Credentials credentials,
      VersionSkips skips,
      int format,
      boolean offersMultiRead) {
    /** Equal only for questions whose large replies are one object. */
    Object common() {
      Request first = calls.getFirst().request();
      return calls.size() == 1 && first instanceof Request.Lookup ? first : new Object();
    }

    Question cutShort() {
      List<Call> few = calls.subList(0, Math.min(calls.size(), Account.FEW_CALLS));
      return new Question(few, session, credentials, skips, format, offersMultiRead);
    }

    /** The replies to the first of the calls. It may miss. */
    List<Reply> execute(ReadView view) {
      Caller caller = new Caller(session, credentials);
      Tree tree = Tree.of(view, skips, format, offersMultiRead);
      calls.forEach(call -> operationOf(call).want(tree));
      List<Reply> replies = new ArrayList<>(calls.size());
      long bytes = 0;
      // It goes on after a miss, so that one trip brings the data of all these calls.
      while (replies.size() < calls.size() && goesOn(bytes, caller) && !view.isOverweight()) {
        long misses = view.misses();
        long expectedBytes = view.expectedReplyBytes();
        Call call = calls.get(replies.size());
        ReadOperation operation = operationOf(call);
        replies.add(
            operation.hasCommonAnswer(tree, caller)
                ? view.remember(call.request(), () -> operation.answer(tree, caller))
                : operation.answer(tree, caller));
        bytes +=
            view.misses() == misses
                ? replies.getLast().body().length
                : view.expectedReplyBytes() - expectedBytes;
      }
      return replies;
    }

    private static ReadOperation operationOf(Call read) {
      return ReadOperation.of((Request.Read) read.request());
    }
  }

  private final Places places;
  private final StoreContext context;
  private final ReadStep step;
  private Question question;
  private Lane lane = Lane.LIGHT_READS;
  private @Nullable Runnable endTurn;

  HeavyRead(Places places, ReadStep step) {
    this.places = places;
    this.context = places.here.context();
    this.step = step;
    this.question = ask(places.cursors.resolve(step));
  }

  private Question ask(List<Call> calls) {
    TailView tail = context.tail();
    return new Question(
        calls,
        step.session(),
        step.credentials(),
        tail.versionSkips(),
        tail.format(),
        context.settings().limits().offersMultiRead());
  }

  /** Whether a step answers another call, after replies of this size. */
  static boolean goesOn(long replyBytes, Caller caller) {
    return replyBytes < Reads.MAX_REPLY_BYTES && caller.effort() < Caller.MAX_EFFORT;
  }

  static long sizeBytes(List<Reply> replies) {
    long bytes = 0;
    for (int i = 0; i < replies.size(); i++) {
      bytes += replies.get(i).body().length;
    }
    return bytes;
  }

  void start(long weightBytes) {
    long lightBytes = context.settings().tuning().lightReadBytes();
    if (weightBytes <= lightBytes) {
      start(places.here, Lane.LIGHT_READS, lightBytes);
    } else if (weightBytes <= MEDIUM_BYTES) {
      start(places.onBulkLoop, Lane.MEDIUM_READS, MEDIUM_BYTES);
    } else if (weightBytes <= LARGE_BYTES) {
      start(places.onBulkLoop, Lane.LARGE_READS, LARGE_BYTES);
    } else {
      long maxBytes = context.settings().limits().memory().readBytes();
      start(places.onBulkLoop, Lane.HUGE_READS, Math.max(maxBytes, 2 * LARGE_BYTES));
    }
  }

  private void start(HeavyReads place, Lane in, long allowanceBytes) {
    lane = in;
    endTurn =
        place.read(
            question,
            in,
            allowanceBytes,
            step.account().deadlineNanos(),
            seen -> context.loop().execute(() -> take(seen)));
    step.account().whenClosed(endTurn);
  }

  private void take(WeighedResult<List<Reply>> seen) {
    if (step.account().isAccountClosed()) {
      return;
    }
    if (!seen.isOverweight()) {
      if (lane != Lane.LIGHT_READS) {
        places.here.noteLarge();
      }
      step.account()
          .awaitReply(sizeBytes(seen.result()), () -> finish(seen.version(), seen.result()));
    } else if (lane != Lane.HUGE_READS && seen.bytes() != HeavyReads.TOO_SLOW) {
      requireNonNull(endTurn).run();
      start(seen.bytes());
    } else if (question.calls.size() > 1) {
      requireNonNull(endTurn).run();
      question = ask(question.calls.subList(0, 1));
      start(0);
    } else {
      places.here.noteRefused();
      finish(seen.version(), List.of(Reply.refusal(ErrorCode.BAD_ARGUMENTS)));
    }
  }

  private void finish(long version, List<Reply> replies) {
    requireNonNull(endTurn).run();
    step.account().whenClosed(null);
    places.cursors.remember(step, replies.getFirst());
    places.keeper.noteRead(question.calls.getFirst().request());
    step.answered(version, replies);
  }
}
