package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.limits.ClientWork;
import io.signalbox.server.schema.BatchId;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Sessions;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.session.StepQueue.Step;
import io.signalbox.server.txn.Predecessor;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.Watcher;
import io.signalbox.server.write.BatchResult;
import io.signalbox.server.write.Batching;
import io.signalbox.server.write.LivenessHint;
import io.signalbox.server.write.Router;
import io.signalbox.server.write.WriteBatch;
import io.signalbox.server.write.WriteListener;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/**
 * Serves one session's reads and writes, a batch of them in each step. A second step may begin
 * before the first has ended, so that a request seldom waits for the one ahead of it.
 *
 * <ul>
 *   <li>A read behind a read starts at once, and reads again if its version turns out the lower.
 *   <li>A write behind a read is decided at once, and is sent when that read has been answered.
 *   <li>A write behind a write is decided at once, and is sent as a dependent commit. It has not
 *       seen the first write, but it conflicts with it if that matters, and is then tried again.
 *   <li>A read behind a write waits, since its version must include that write.
 * </ul>
 *
 * <p>Only a single call overlaps, and only another single call. A session that has more waiting
 * gains more from batches. Also, a longer batch may be executed only in part, and the batch behind
 * it would then overtake the rest.
 */
final class RequestPipeline {
  /** Only a small request overlaps, which needs no share of the loop's {@link ClientWork}. */
  private static final int MAX_OVERLAPPING_BYTES = 16 * 1024;

  private final StoreContext context;
  private final Router router;
  private final Connection connection;
  private final Lease lease;
  private final Watcher watcher;
  private final StepQueue steps;
  private final Batching batching;
  private final ClientWork work;

  /**
   * A session keeps two receipts, for its odd and its even batches. This tells for each whether it
   * may span several keys.
   */
  private final boolean[] hasBigReceipt;

  private long sequence;

  RequestPipeline(
      StoreContext context,
      Router router,
      Connection connection,
      Lease lease,
      Watcher watcher,
      StepQueue steps,
      boolean isResumed) {
    this.context = context;
    this.router = router;
    this.connection = connection;
    this.lease = lease;
    this.watcher = watcher;
    this.steps = steps;
    this.work = connection.registry().work();
    this.hasBigReceipt = new boolean[] {isResumed, isResumed};
    this.batching =
        new Batching(
            Math.min(
                context.settings().tuning().batchCalls(),
                context.store().versionstamps().maxSlots()));
  }

  /** The calls to serve next, given that the first is a read or a write. */
  List<Call> nextBatch() {
    return batching.next(connection.callsAfter(0), work);
  }

  static List<Watch> watchesAskedFor(List<Call> calls) {
    List<Watch> asked = new ArrayList<>(0);
    for (Call call : calls) {
      Watch.askedFor(call.request()).ifPresent(asked::add);
    }
    return asked;
  }

  /** Serves the session's oldest calls. There must be room for the watches that they ask for. */
  void serve(List<Call> calls, List<Watch> asked) {
    Step step = steps.begin(calls);
    var upkeep = subscribing(watcher.subscribe(asked));
    if (isWrite(calls)) {
      work.write(
          connection.account(),
          calls.size(),
          Batching.weightBytes(calls),
          release ->
              router.submit(newBatch(calls, upkeep), step.progress(), answering(step, release)));
    } else if (upkeep.subscribe().isEmpty()) {
      read(step, readsOf(step), ReadRunner.FRESH, !asked.isEmpty());
    } else {
      // The subscription depends on no node, so it cannot conflict with a writer. The version of
      // its commit is fresh enough to read at.
      commitUpkeep(upkeep, version -> read(step, readsOf(step), version, false));
    }
  }

  /** Begins the one call that waits behind the one under way, if that is likely to save time. */
  void overlap() {
    Step ahead = steps.only();
    if (ahead == null || ahead.calls().size() != 1 || connection.callCount() != 2) {
      return;
    }
    List<Call> calls = List.of(connection.callsAfter(1).next());
    if (isWrite(calls)) {
      if (isSmall(ahead.calls())
          && isSmall(calls)
          && context.transactionRunner().hasSlack()
          && router.canPipeline(ahead.calls(), calls)) {
        pipeline(steps.begin(calls), ahead);
      }
    } else if (calls.getFirst().request() instanceof Request.Lookup && !isWrite(ahead.calls())) {
      List<Watch> asked = watchesAskedFor(calls);
      if (watcher.isSubscribedToAll(asked)) {
        watcher.subscribe(asked);
        readAhead(steps.begin(calls), !asked.isEmpty());
      }
    }
  }

  private void pipeline(Step step, Step ahead) {
    WriteBatch batch = newBatch(step.calls(), subscribing(List.of()));
    WriteListener listener = answering(step, () -> {});
    Runnable again =
        () ->
            router.submit(
                batch.from(steps.cursor()).with(LivenessHint.Absent.NONE),
                step.progress(),
                listener);
    router.pipeline(
        batch, ahead.progress(), step.progress(), listener, () -> steps.inTurn(step, again));
  }

  private static boolean isSmall(List<Call> calls) {
    return Batching.weightBytes(calls) <= MAX_OVERLAPPING_BYTES;
  }

  private static boolean isWrite(List<Call> calls) {
    return calls.getFirst().request() instanceof Request.Write;
  }

  /**
   * Reads for the oldest step. A read that only arms watches again most likely follows an event.
   */
  private void read(Step step, ReadBatch batch, long version, boolean rearms) {
    context.tail().want(version);
    work.read(
        connection.account(),
        batch.toWork(),
        (look, done) -> ask(version, rearms, look, done),
        seen -> {
          if (!seen.isOverweight()) {
            answer(step, seen.version(), seen.result());
          } else if (batch.calls().size() > 1) {
            read(step, batch.firstAlone(), ReadRunner.FRESH, false);
          } else {
            answer(step, seen.version(), List.of(Reply.refusal(ErrorCode.BAD_ARGUMENTS)));
          }
        });
  }

  /** Reads for the step behind the oldest, and again in its turn if the result will not do. */
  private void readAhead(Step step, boolean rearms) {
    ReadBatch batch = readsOf(step);
    ask(
        ReadRunner.FRESH,
        rearms,
        view -> view.weigh(MAX_OVERLAPPING_BYTES, batch::execute),
        seen ->
            steps.inTurn(
                step,
                () -> {
                  if (seen.isOverweight() || seen.version() < steps.cursor()) {
                    // Either version is fresh enough, since both came after the calls did.
                    read(step, batch, Math.max(seen.version(), steps.cursor()), rearms);
                  } else {
                    answer(step, seen.version(), seen.result());
                  }
                }));
  }

  private <T> void ask(long version, boolean rearms, Function<ReadView, T> look, Consumer<T> done) {
    if (rearms) {
      context.readRunner().readAtLowPriority(version, connection::isOpen, look, done);
    } else {
      context.readRunner().read(version, connection::isOpen, look, done);
    }
  }

  private ReadBatch readsOf(Step step) {
    return new ReadBatch(step.calls(), lease.session(), connection.login().credentials());
  }

  private void answer(Step step, long version, List<Reply> replies) {
    steps.endRead(step, version, () -> queueReplies(step, replies, _ -> version));
  }

  /** Commits a change to the session's own records, and gives a version that includes it. */
  void commitUpkeep(
      List<Watch> subscribe, List<Watch> unsubscribe, long trimThrough, LongConsumer done) {
    int feed = context.tail().feed();
    commitUpkeep(new WriteBatch.Upkeep(feed, subscribe, unsubscribe, trimThrough, 0, false), done);
  }

  private void commitUpkeep(WriteBatch.Upkeep upkeep, LongConsumer done) {
    router.submit(
        newBatch(List.of(), upkeep),
        new Predecessor(),
        new Completion(result -> done.accept(result.version())));
  }

  WriteBatch.Upkeep subscribing(List<Watch> added) {
    return WriteBatch.Upkeep.subscribing(context.tail().feed(), added);
  }

  private WriteBatch newBatch(List<Call> calls, WriteBatch.Upkeep upkeep) {
    BatchId id = new BatchId(lease.session(), lease.epoch(), ++sequence);
    return new WriteBatch(
        id,
        connection.login().credentials(),
        steps.cursor(),
        calls,
        hasBigReceipt[id.parity()] ? upkeep.clearingReceipt() : upkeep,
        connection.isServing()
            ? new LivenessHint.Through(context.tail().watermark())
            : LivenessHint.Absent.NONE);
  }

  private WriteListener answering(Step step, Runnable release) {
    return new Completion(
        result -> {
          release.run();
          steps.inTurn(step, () -> steps.end(step, result.version(), () -> answer(step, result)));
        });
  }

  private void answer(Step step, BatchResult.Executed result) {
    batching.noteExecuted(step.calls().size(), result.replies().size());
    queueReplies(step, result.replies(), call -> result.firstZxid() + call);
  }

  /** The replies are to the first of the step's calls. Those that are left begin another step. */
  private void queueReplies(Step step, List<Reply> replies, IntToLongFunction zxidOfCall) {
    for (int call = 0; call < replies.size(); call++) {
      Invariant.check(
          step.calls().get(call).equals(connection.nextCall()),
          "a reply answers the call that was executed");
      steps.answer(zxidOfCall.applyAsLong(call), replies.get(call));
    }
  }

  /** Waits for the batch that was made last. */
  private final class Completion implements WriteListener {
    private final int parity = (int) (sequence & 1);
    private final Consumer<BatchResult.Executed> then;

    Completion(Consumer<BatchResult.Executed> then) {
      this.then = then;
    }

    @Override
    public boolean isAwaitingResult() {
      return connection.isOpen();
    }

    @Override
    public void executed(BatchResult.Executed result) {
      hasBigReceipt[parity] = Sessions.isBigReceipt(result.replies());
      then.accept(result);
    }

    /** Closing gives the client CONNECTIONLOSS, which means that the outcome is unknown. */
    @Override
    public void lost() {
      connection.close();
    }
  }
}
