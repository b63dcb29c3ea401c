package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.read.Cursors;
import io.signalbox.server.read.Reads;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.BatchId;
import io.signalbox.server.schema.sessions.Sessions;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.WatchClient;
import io.signalbox.server.watch.Watcher;
import io.signalbox.server.write.BatchResult;
import io.signalbox.server.write.Batching;
import io.signalbox.server.write.LivenessHint;
import io.signalbox.server.write.ReadAhead;
import io.signalbox.server.write.Router;
import io.signalbox.server.write.WriteBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves one session on one connection. It makes its client's oldest calls a {@link Step}, as far
 * as the connection's {@link Gate} lets it. A second step may begin before the first has ended, so
 * that a request seldom waits for the one ahead of it.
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
 * it would then overtake the rest. Such a session saves trips in two other ways. Reads that were
 * waiting when its last step began need no fresh version, and the writes behind them are
 * {@linkplain ReadAhead read for} in the same trip.
 */
public final class Session extends StepQueue implements CallHandler {
  /** Only a small request overlaps, which needs no share of the loop's room for work. */
  static final int MAX_OVERLAPPING_BYTES = 16 * 1024;

  /** A login that follows its client's calls is sent with them, so it comes before such a lull. */
  private static final long LULL_WITHOUT_A_LOGIN_NANOS = Duration.ofSeconds(2).toNanos();

  private final long id;
  private final long epoch;
  private long sequence;

  /**
   * A session keeps two receipts, for its even and its odd batches. This has a bit for each, which
   * tells whether it may span several keys.
   */
  private int bigReceipts;

  private long attachedVersion;

  /** Null until it asks for a page. */
  @Nullable Cursors cursors;

  /** Whether a timer will end the wait of a stranger's call. */
  private boolean isTimingStranger;

  private final Router router;

  private final Watcher watcher;
  final Batching batching;
  private final Lease lease;

  /** Whether the rows of the writes behind the last step's reads have been sent for. */
  private boolean hasReadAhead;

  /** The connection has its lease. */
  public Session(
      Router router,
      BiFunction<WatchClient, SessionIdentity, Watcher> newWatcher,
      Connection connection,
      Handshake handshake) {
    super(connection);
    connection.holdFor(Hold.WATCHER);
    this.router = router;
    this.lease = connection.lease();
    this.id = lease.session();
    this.epoch = lease.epoch();
    this.bigReceipts = handshake.sessionId() == 0 ? 0 : 0b11;
    this.batching =
        router.newBatching(
            Math.min(
                context.settings().tuning().batchCalls(),
                context.store().versionstamps().maxSlots()));
    var fence = new ChangeFeeds.Fence(id, epoch);
    this.watcher =
        newWatcher.apply(
            new WatchingClient(this, connection, lease),
            new SessionIdentity(fence, lease.previousEpoch(), handshake, lease.timeoutNanos()));
  }

  /** Picks up where earlier connections left off, at a version that shows this one attached. */
  public void start(long version) {
    attachedVersion = version;
    watcher.start(version, connection.lease()::enrolled);
  }

  long id() {
    return id;
  }

  Router router() {
    return router;
  }

  @Override
  public Watcher watcher() {
    return watcher;
  }

  @Override
  void noteAllAnswered(Request request, Reply reply) {
    batching.noteCaughtUp();
    router.prefetcher().noteAnswered(id, request, reply, cursor());
  }

  /**
   * Whether its watcher may have a turn. A stranger's has none, so its events wait unspent, and its
   * logs stay, until it has logged in here or on a later connection.
   */
  boolean isReady() {
    return connection.isReady() && !connection.isHeldFor(Hold.LOGIN) && !connection.lacksLogin();
  }

  @Override
  public long version() {
    return Math.max(attachedVersion, cursor());
  }

  @Override
  public boolean delaysEventsThrough(long version) {
    return isWatcherBusy() && watcher.delaysEventsThrough(version);
  }

  @Override
  public long undeliveredBytes() {
    return isWatcherBusy() ? watcher.held().undeliveredBytes() : 0;
  }

  @Override
  public boolean awaitsList() {
    return watcher.awaitsList();
  }

  @Override
  public void noteCredentials() {
    watcher.noteCredentials();
  }

  @Override
  public void advance() {
    if (!connection.isGateOpen() && holdsEveryCall()) {
      return;
    }
    if (isIdle() && connection.nextCall() instanceof Call call && connection.isReady()) {
      serve(call);
    } else if (connection.owesRefusal() && isIdle() && connection.isReady()) {
      connection.answerRefused(
          watcher.zxidOfRefusal(), connection.heardNanos(), connection.nowNanos());
      connection.askForTurn();
    }
    if (stepToOverlap() instanceof Step ahead
        && connection.isReady()
        && connection.admitsSecond(ahead.calls.getFirst(), connection.lastCall())) {
      overlap(ahead, List.of(connection.lastCall()));
    }
  }

  /** Goes through the holds that have no check, and gives the watcher its turn. */
  private boolean holdsEveryCall() {
    if (connection.isHeldFor(Hold.SESSION_END)) {
      return true;
    }
    if (isWatcherBusy()) {
      if (watcher.advance()) {
        proveWhileRestoring();
        if (!watcher.isIdle() || !connection.lacksLogin()) {
          return true;
        }
      } else if (!watcher.isBusy()) {
        connection.release(Hold.WATCHER);
      }
    }
    return connection.isHeldFor(Hold.LOGIN) || (connection.lacksLogin() && holdsStranger());
  }

  private boolean holdsStranger() {
    if (isIdle() && connection.nextCall() instanceof Call call && connection.isReady()) {
      if (call.request() instanceof Request.Proof || call.request() instanceof Request.Close) {
        serveOther(call);
      } else if (!awaitsLateLogin()) {
        context.meters().counter("signalbox.auth.failed").increment();
        // A newer zxid would make its client pass over events, and Node.js takes even a zero.
        connection.answer(watcher.knownZxid(), Reply.refusal(ErrorCode.LOGIN_REQUIRED));
        connection.end(Ending.FATAL_REPLY);
        connection.flush();
      }
    }
    return true;
  }

  /** Whether the oldest call waits, because a login that counts for it may be on its way. */
  private boolean awaitsLateLogin() {
    long untilNanos =
        Math.min(
            connection.heardNanos() + LULL_WITHOUT_A_LOGIN_NANOS,
            connection.oldestArrivalNanos() + lease.timeoutNanos() / 2);
    if (!connection.traits().mayLogInLate() || untilNanos <= connection.nowNanos()) {
      return false;
    }
    if (!isTimingStranger) {
      isTimingStranger = true;
      context
          .loop()
          .schedule(
              Duration.ofNanos(untilNanos - connection.nowNanos()),
              () -> {
                isTimingStranger = false;
                connection.flush();
              });
    }
    return true;
  }

  private void serve(Call call) {
    if (!(call.request() instanceof Request.Read || call.request() instanceof Request.Write)) {
      serveOther(call);
      return;
    } else if (refusesOldest(call)) {
      return;
    }
    ReadAhead.Rows rows = hasReadAhead ? router.readAhead().claim(id, call) : null;
    hasReadAhead = false;
    List<Call> calls = connection.admit(rows == null ? nextBatch(call) : rows.calls());
    if (!calls.isEmpty()) {
      serve(calls, rows == null ? null : rows.trip());
    } else if (connection.refusal() instanceof Check.Refusal refusal && !watcher.isReplaying()) {
      refuse(call, refusal.error());
      if (refusal.isFatal()) {
        connection.end(Ending.FATAL_REPLY);
      }
    }
  }

  private List<Call> nextBatch(Call oldest) {
    return connection.callCount() == 1
        ? List.of(oldest)
        : batching.next(connection.calls(), connection);
  }

  /** Unless it is null, the trip has set out for the rows of these calls. */
  private void serve(List<Call> calls, @Nullable EarlyTrip early) {
    List<Watch> asked = watchesAskedFor(calls);
    int together = asked.isEmpty() ? calls.size() : countTogether(calls);
    if (together < calls.size()) {
      serve(Batching.first(together, calls), early);
      return;
    }
    ErrorCode room = asked.isEmpty() ? ErrorCode.OK : watcher.checkRoomFor(asked);
    if (room == ErrorCode.OK) {
      serve(calls, asked, early);
    } else if (calls.size() > 1) {
      serve(Batching.firstAlone(calls), early);
    } else if (!watcher.beginToMakeRoom()) {
      answerAfresh(calls.getFirst(), Reply.refusal(room));
    }
  }

  /**
   * Only a {@link ReadingStep} takes back the subscription of a read that has set no watch. And a
   * replay would not read the changes of a watch that is set beside it.
   */
  private int countTogether(List<Call> calls) {
    int throughLastWrite = 0;
    boolean splits = isWrite(calls) && (connection.traits().mayListLate() || watcher.isReplaying());
    for (int i = 0; i < calls.size() && splits; i++) {
      Request request = calls.get(i).request();
      if (request instanceof Request.Write) {
        throughLastWrite = i + 1;
      } else if (Watch.askedFor(request).isPresent() || request instanceof Request.MultiRead) {
        return throughLastWrite;
      }
    }
    return calls.size();
  }

  private void serve(List<Call> calls, List<Watch> asked, @Nullable EarlyTrip early) {
    List<Watch> unstored = asked.isEmpty() ? asked : watcher.subscribe(asked);
    if (isWrite(calls)) {
      WritingStep writing = begin(new WritingStep(this, calls, true));
      noteFreshStep();
      if (calls.size() > 1) {
        batching.noteBegun(cursor());
      }
      writing.start(subscribing(unstored), early, asked.isEmpty());
      return;
    }
    ReadingStep reading = begin(new ReadingStep(this, calls));
    if (!unstored.isEmpty()) {
      // The subscription depends on no node, so it cannot conflict with a writer. The version of
      // its commit is fresh enough to read at.
      noteFreshStep();
      WritingStep.commit(this, subscribing(unstored), version -> readAt(version, reading, false));
    } else if (isCursorFreshFor(calls.size())) {
      // Changes up to the watermark may have passed by a watch that was not set.
      readAt(Math.max(cursor(), context.tail().watermark()), reading, !asked.isEmpty());
    } else {
      noteFreshStep();
      reading.start(ReadRunner.FRESH, !asked.isEmpty());
    }
  }

  /** Reads at a version that is fresh enough, and in the same trip for the writes behind. */
  private void readAt(long version, ReadingStep reading, boolean rearms) {
    int reads = reading.calls.size();
    reading.start(version, rearms);
    if (connection.callCount() > reads && router.readAhead().hasRoom()) {
      Iterator<Call> behind = connection.calls();
      for (int i = 0; i < reads; i++) {
        behind.next();
      }
      List<Call> calls = batching.next(behind, connection);
      hasReadAhead = isWrite(calls) && router.readAhead().send(id, calls, version);
    }
  }

  /** Begins the one call that waits behind the one under way, if that is likely to save time. */
  private void overlap(Step ahead, List<Call> calls) {
    if (isWrite(calls)) {
      if (isSmall(ahead.calls)
          && isSmall(calls)
          && context.transactionRunner().hasSlack()
          && router.canPipeline(ahead.calls, calls)) {
        begin(new WritingStep(this, calls, false)).startBehind(ahead, subscribing(List.of()));
      }
    } else if (calls.getFirst().request() instanceof Request.Lookup && !isWrite(ahead.calls)) {
      List<Watch> asked = watchesAskedFor(calls);
      if (asked.isEmpty()
          || (watcher.isSubscribedToAll(asked) && watcher.subscribe(asked).isEmpty())) {
        begin(new ReadingStep(this, calls)).startAhead(!asked.isEmpty());
      }
    }
  }

  private static List<Watch> watchesAskedFor(List<Call> calls) {
    List<Watch> asked = null;
    for (int i = 0; i < calls.size(); i++) {
      Request request = calls.get(i).request();
      if (Watch.isNamedBy(request)) {
        asked = asked == null ? new ArrayList<>(calls.size() - i) : asked;
        Watch.addAskedFor(request, asked);
      }
    }
    return asked == null ? List.of() : asked;
  }

  private static boolean isSmall(List<Call> calls) {
    return Batching.weightBytes(calls) <= MAX_OVERLAPPING_BYTES;
  }

  private static boolean isWrite(List<Call> calls) {
    return calls.getFirst().request() instanceof Request.Write;
  }

  private WriteBatch.Upkeep subscribing(List<Watch> added) {
    return WriteBatch.Upkeep.subscribing(context.tail().feed(), added);
  }

  /** The session's next write batch. */
  WriteBatch newBatch(List<Call> calls, WriteBatch.Upkeep upkeep) {
    BatchId batch = new BatchId(id, epoch, ++sequence);
    return new WriteBatch(
        batch,
        connection.credentials(),
        cursor(),
        calls,
        (bigReceipts & (1 << batch.parity())) == 0 ? upkeep : upkeep.clearingReceipt(),
        connection.isServing()
            ? new LivenessHint.Through(context.tail().watermark())
            : LivenessHint.Absent.NONE);
  }

  /** A batch of so many calls has been executed, at least in part. */
  void noteExecuted(int parity, int calls, BatchResult.Executed result) {
    List<Reply> replies = result.replies();
    int bit = 1 << parity;
    bigReceipts = Sessions.isBigReceipt(replies) ? bigReceipts | bit : bigReceipts & ~bit;
    if (calls > 0) {
      batching.noteExecuted(calls, replies.size(), result.firstZxid());
    }
  }

  /** Some reads of a pipeline have been answered. */
  void noteRead(List<Reply> replies) {
    batching.noteAnswerable(Reads.callsOfAStep(replies));
  }

  /** Serves a call that is neither a read nor a write. */
  private void serveOther(Call call) {
    switch (call.request()) {
      case Request.SetWatches _ -> {
        if (!watcher.serve(call)) {
          connection.end(Ending.FATAL_REPLY);
          connection.flush();
        }
      }
      case Request.Close _ -> {
        beginAlone(call);
        connection.end(Ending.CLOSE_REQUEST);
      }
      case Request.Proof proof -> {
        Step step = beginAlone(call);
        prove(proof, () -> finish(step));
      }
      case Request.WhoAmI _ -> answerAfresh(call, connection.login().whoAmI());
      case Request.Malformed _ -> refuse(call, ErrorCode.MARSHALLING_ERROR);
      case Request.Reconfig _ -> refuse(call, ErrorCode.RECONFIG_DISABLED);
      default -> {
        refuse(call, ErrorCode.UNIMPLEMENTED);
        connection.end(Ending.FATAL_REPLY);
      }
    }
  }

  /** Answers a call that needs only a fresh version of the store. */
  private void answerAfresh(Call call, Reply reply) {
    Step step = beginAlone(call);
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            connection::isOpen,
            ReadView::version,
            version -> endRead(step, version, List.of(reply)));
  }

  /** Answers a call that needs nothing of the store. */
  private void refuse(Call call, ErrorCode error) {
    Step step = beginAlone(call);
    answer(call, watcher.zxidOfRefusal(), Reply.refusal(error));
    context.loop().execute(() -> finish(step));
  }

  /** A client sends no ping until it has logged in, so its lease would not last out that wait. */
  private void proveWhileRestoring() {
    if (watcher.isRestoring()
        && connection.isReady()
        && !connection.isHeldFor(Hold.LOGIN)
        && connection.nextCall() instanceof Call call
        && call.request() instanceof Request.Proof proof) {
      prove(proof, connection::flush);
    }
  }

  private void prove(Request.Proof proof, Runnable then) {
    connection.holdFor(Hold.LOGIN);
    connection
        .login()
        .answer(
            proof,
            context.loop(),
            Duration.ofNanos(lease.timeoutNanos()),
            connection::isOpen,
            reply ->
                reply.ifPresentOrElse(
                    it -> proved(it, then), () -> connection.end(Ending.TIMED_OUT)));
  }

  private void proved(Reply reply, Runnable then) {
    connection.release(Hold.LOGIN);
    if (!reply.isOk()) {
      context.meters().counter("signalbox.auth.failed").increment();
    }
    if (connection.isOpen()) {
      connection.answer(0, reply);
      watcher.noteLogin();
      if (!reply.isOk()) {
        connection.end(Ending.FATAL_REPLY);
      }
      then.run();
    }
  }
}
