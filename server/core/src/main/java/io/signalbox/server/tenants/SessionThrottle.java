package io.signalbox.server.tenants;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.flow.Tariff;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Limiter;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a limit may do to one session, and what it may not. A call waits before its step begins, so
 * events and heartbeats go on meanwhile, and a call that never begins has had no effect.
 *
 * <ul>
 *   <li>No call waits for over a third of the timeout. The connection is closed instead. But time
 *       behind reads that are being let through does not count: a cache answers a hang-up by
 *       reading everything again, and would never finish. It does count for a change, which may
 *       release a lock. And a client that does not ping meanwhile is hung up on in time to resume.
 *   <li>The deletes of the session's own ephemerals do not wait, so a lock can always be released.
 *       The calls ahead of one go on credit. If they are too many to wait for, or have waited too
 *       long for want of credit, they are refused, and the hang-up follows the delete.
 *   <li>Nor does a close. The calls ahead of it that would wait get CONNECTIONLOSS.
 * </ul>
 */
final class SessionThrottle extends Limiter {

  private enum Phase {
    PAYING,
    /** A close waits behind its calls, which are refused. */
    GIVING_UP,
    /** It would have been hung up on, and is served only its releases first. */
    RELEASING,
    /** The same, and its client has been told to move. */
    MOVING
  }

  private Phase phase = Phase.PAYING;
  private final StoreContext context;
  private final Connection connection;

  /** The limits on sessions that it counts against. */
  List<ActiveLimit> counted = List.of();

  Credentials countedAs = Credentials.NONE;

  private List<LoopTaps.Held> held = List.of();

  /** How many things keep it from all reads and writes: a ban, or a seat that it does not have. */
  private int bars;

  /** Those of the limit that delayed it last. Null if none has. */
  private @Nullable Counter hangUps;

  private long waitedNanos;

  /** When a read last began or ceased to wait. */
  private long readMovedNanos;

  /** How many calls have been answered once none that {@link #isChange} is left. */
  private long changesEnd;

  /** Since when there have been such calls without a break. */
  private long changesSinceNanos;

  /** Null unless it is to run before the first read or write. */
  private @Nullable Runnable beforeFirstCall;

  private Loop.@Nullable Timer deadline;
  private boolean isLookingUpOwner;

  /** Null until it first waits, or has a delete in its backlog. */
  private @Nullable Releases releases;

  private boolean hasNewRelease;

  /** Null unless the oldest call has been paid for, and removes a subtree under a limit. */
  private @Nullable RemovalCount removal;

  SessionThrottle(StoreContext context, Connection connection, Tariff tariff) {
    super(tariff);
    this.context = context;
    this.connection = connection;
    this.readMovedNanos = connection.nowNanos() - connection.lease().timeoutNanos();
    if (connection.hasCallLike(SessionThrottle::isChange, SessionThrottle::isChange)) {
      noteChange();
    }
  }

  /** A create releases no lock, and recipes send one behind a cache's reads at each reconnect. */
  private static boolean isChange(int opCode) {
    return OwnDeletes.mayHaveOpCode(opCode)
        || opCode == OpCode.SET_DATA
        || opCode == OpCode.SET_ACL;
  }

  private static boolean isChange(Call call) {
    return call.request() instanceof Request.Write && !(call.request() instanceof Request.Create);
  }

  /** The newest call is one, or is behind one. */
  private void noteChange() {
    changesSinceNanos = hasChanges() ? changesSinceNanos : connection.nowNanos();
    changesEnd =
        connection.answeredCalls() + connection.callCount() + connection.backloggedFrames();
  }

  private boolean hasChanges() {
    return connection.answeredCalls() < changesEnd;
  }

  @Override
  public int admit(List<Call> oldest) {
    List<Call> calls = throughFirstRemoval(oldest);
    if (beforeFirstCall instanceof Runnable task) {
      beforeFirstCall = null;
      task.run();
    }
    if (bars > 0 || phase == Phase.GIVING_UP) {
      return 0;
    } else if (isLeaving()) {
      return admitOnlyRelease(calls);
    } else if (hasDelayedCalls()
        && !hasReleases()
        && (hasChanges() || !isAtRead())
        && hangUpIfOverdue()) {
      return 0;
    }
    boolean wasWaiting = isWaiting();
    int admitted = pay(calls);
    if (admitted == 0 && !wasWaiting) {
      hangUps = refusals();
      noteMoved();
      watchDeadline();
      lookForOwnDeletes(calls);
    }
    if (admitted == 0 && connection.hasAskedToClose() && !isLookingUpOwner) {
      stopWaiting();
      phase = Phase.GIVING_UP;
    }
    admitted = isWaiting() && !connection.hasAskedToClose() ? makeWayForReleases(calls) : admitted;
    return admitted > 0 && awaitsCount(calls.getFirst()) ? 0 : admitted;
  }

  /** One that is charged for its subtrees goes alone, since its cost is known only afterwards. */
  private List<Call> throughFirstRemoval(List<Call> calls) {
    for (int i = 0; i < calls.size() && calls.size() > 1; i++) {
      if (!rootsToCount(calls.get(i)).isEmpty()) {
        return calls.subList(0, Math.max(1, i));
      }
    }
    return calls;
  }

  @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
  private boolean awaitsCount(Call call) {
    if (removal == null || removal.call != call) {
      Set<String> roots = rootsToCount(call);
      removal = roots.isEmpty() ? null : new RemovalCount(context, connection, call, roots);
    }
    return removal != null && !removal.isDone();
  }

  @Override
  public void noteAnswer(Request request, Reply reply) {
    chargeReach(request, reply, removal == null ? Map.of() : removal.nodes);
    removal = null;
  }

  /** Tells how many of the oldest calls may begin after all, given that the first is waiting. */
  private int makeWayForReleases(List<Call> calls) {
    releases = releases();
    if (connection.callCount() > 1) {
      releases.look();
    }
    if (hasNewRelease && isWaiting() && releases.areWaiting() && !releases.isNext()) {
      hasNewRelease = false;
      List<Call> ahead = releases.callsAhead();
      // A call waits for what those before it cost.
      if (takeLongerThan(ahead.subList(0, ahead.size() - 1), maxDelayNanos())) {
        hangUp();
      } else {
        borrowFor(releases.withCallsAhead());
        waitedNanos = connection.nowNanos();
        return pay(calls);
      }
    }
    return 0;
  }

  /** Its ephemerals might go at any time. No other write may take effect after one that did not. */
  private int admitOnlyRelease(List<Call> calls) {
    requireNonNull(releases).look();
    moveBehindReleases();
    if (!releases.isNext()) {
      return 0;
    }
    waive(calls.subList(0, 1));
    return 1;
  }

  /** To move drops the backlog. */
  private void moveBehindReleases() {
    if (phase != Phase.MOVING && releases().areAllDecoded()) {
      phase = Phase.MOVING;
      context.loop().execute(() -> connection.end(Ending.MOVE));
    }
  }

  private Releases releases() {
    if (releases == null) {
      releases = new Releases(context, connection, () -> hasNewRelease = true);
    }
    return releases;
  }

  @Override
  protected void noteFrame(byte[] bytes, int offset, int length) {
    if (isChange(connection.lastOpCode())) {
      noteChange();
    }
    if (connection.backloggedFrames() > 0 && OwnDeletes.mayHaveOpCode(connection.lastOpCode())) {
      releases().noteBacklogged(bytes, offset, length);
    }
  }

  private boolean isLeaving() {
    return phase == Phase.RELEASING || phase == Phase.MOVING;
  }

  private boolean hasReleases() {
    return releases != null && releases.areWaiting();
  }

  @Override
  protected void noteDecoded(Call call) {
    if (releases != null) {
      releases.noteDecoded(call);
    }
  }

  @Override
  public boolean admitsSecond(Call first, Call second) {
    return bars == 0 && !isLeaving() && paySecond(second);
  }

  @Override
  protected void waited() {
    noteMoved();
    connection.flush();
  }

  private void noteMoved() {
    waitedNanos = connection.nowNanos();
    if (isAtRead()) {
      readMovedNanos = waitedNanos;
    }
  }

  private boolean isAtRead() {
    return connection.nextCall() instanceof Call call && call.request() instanceof Request.Read;
  }

  @Override
  protected boolean hasDelayedCalls() {
    return hangUps != null
        && connection.callCount() > 0
        && (isWaiting() || waitedNanos - connection.oldestArrivalNanos() >= 0);
  }

  @Override
  protected long releasedNanos() {
    return hasDelayedCalls() ? waitedNanos : connection.oldestArrivalNanos();
  }

  /**
   * After one refusal only releases are ever admitted, since no write may take effect after one
   * that was lost.
   */
  @Override
  public @Nullable Refusal refusal() {
    if (isLeaving() && requireNonNull(releases).isLooking()) {
      return null;
    } else if (isLeaving() && hasReleases()) {
      return new Refusal(ErrorCode.OPERATION_TIMEOUT, false);
    }
    return phase != Phase.PAYING ? new Refusal(ErrorCode.CONNECTION_LOSS, false) : null;
  }

  /** It takes over their release. The caller must offer the connection's calls again. */
  void payFrom(List<LoopTaps.Held> taps) {
    held.forEach(LoopTaps.Held::release);
    held = taps;
    setLimits(List.copyOf(taps.stream().map(it -> it.taps).toList()));
  }

  /** The task may {@link #bar} it, and must do no more inside the call. */
  void beforeFirstCall(Runnable task) {
    beforeFirstCall = task;
  }

  void bar() {
    bars++;
  }

  void lift() {
    bars--;
    connection.flush();
  }

  /** Whether it must stay even if no limit applies any more. */
  boolean isHolding() {
    return bars > 0 || phase != Phase.PAYING || beforeFirstCall != null;
  }

  @Override
  protected void end() {
    stopWaiting();
    counted.forEach(limit -> limit.noteConnected(-1));
    counted = List.of();
    held.forEach(LoopTaps.Held::release);
    held = List.of();
    if (deadline != null) {
      deadline.cancel();
    }
  }

  private void watchDeadline() {
    if (deadline == null) {
      deadline =
          context.loop().schedule(Duration.ofNanos(Math.max(0, nanosLeft())), this::onDeadline);
    }
  }

  private void onDeadline() {
    deadline = null;
    if ((isWaiting() || isStalledBySilence()) && !hangUpIfOverdue()) {
      watchDeadline();
    }
  }

  /** Its lease ran out while it was delayed, and its client may wait for answers and not ping. */
  private boolean isStalledBySilence() {
    return phase == Phase.PAYING
        && hasDelayedCalls()
        && connection.hasHeldReply()
        && connection.nowNanos() - connection.heardNanos() >= maxDelayNanos();
  }

  private boolean hangUpIfOverdue() {
    boolean isOverdue = nanosLeft() <= 0;
    if (isOverdue) {
      hangUp();
    }
    return isOverdue;
  }

  private void hangUp() {
    requireNonNull(hangUps).increment();
    if (hasReleases()) {
      stopWaiting();
      phase = phase == Phase.MOVING ? phase : Phase.RELEASING;
      waitedNanos = connection.nowNanos();
      moveBehindReleases();
      context.loop().execute(connection::flush);
    } else {
      connection.end(Ending.TIMED_OUT);
    }
  }

  private long maxDelayNanos() {
    return connection.lease().timeoutNanos() / 3;
  }

  private long nanosLeft() {
    long nowNanos = connection.nowNanos();
    long left = maxDelayNanos() - (nowNanos - readMovedNanos);
    if (hasChanges()) {
      left = Math.min(left, maxDelayNanos() - (nowNanos - changesSinceNanos));
    }
    long silentNanos = nowNanos - connection.heardNanos();
    left = Math.min(left, connection.lease().timeoutNanos() / 2 - silentNanos);
    return Math.max(left, maxDelayNanos() - (nowNanos - connection.oldestArrivalNanos()));
  }

  @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
  private void lookForOwnDeletes(List<Call> calls) {
    if (!OwnDeletes.mayBeginWith(calls.getFirst())) {
      return;
    }
    isLookingUpOwner = true;
    Caller caller = new Caller(connection.lease().session(), connection.credentials());
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            connection::isOpen,
            view -> OwnDeletes.count(calls, caller, view),
            count -> {
              isLookingUpOwner = false;
              if (count > 0 && isWaiting() && connection.nextCall() == calls.getFirst()) {
                waive(calls.subList(0, count));
              }
              connection.flush();
            });
  }
}
