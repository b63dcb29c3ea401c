package io.signalbox.server.session;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.flow.Tariff;
import io.signalbox.server.flow.Throttle;
import io.signalbox.server.tenants.ActiveLimit;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a limit may do to one session, and what it may not. A call waits before its step begins, so
 * events and heartbeats go on meanwhile, and a call that never begins has had no effect.
 *
 * <ul>
 *   <li>No call waits for over a third of the timeout. The connection is closed instead.
 *   <li>The deletes of the session's own ephemerals do not wait, so a lock can always be released.
 *   <li>Nor does a close. The calls ahead of it that would wait get CONNECTIONLOSS.
 * </ul>
 */
final class Restraint extends Throttle {
  private final StoreContext context;
  private final Connection connection;

  /** The limits on sessions that it counts against. */
  List<ActiveLimit> counted = List.of();

  /** How many things keep it from all reads and writes: a ban, or a seat that it does not have. */
  private int bars;

  /** Those of the limit that delayed it last. Null if none has. */
  private @Nullable Counter hangUps;

  private long waitedNanos;
  private Loop.@Nullable Timer deadline;
  private boolean isLookingUpOwner;
  private boolean hasAskedToClose;
  private boolean givesUpCalls;

  Restraint(StoreContext context, Connection connection, Tariff tariff) {
    super(tariff);
    this.context = context;
    this.connection = connection;
  }

  @Override
  protected int admit(List<Call> calls) {
    if (bars > 0 || givesUpCalls || (hasDelayedCalls() && hangUpIfOverdue())) {
      return 0;
    }
    boolean wasWaiting = isWaiting();
    int admitted = pay(calls);
    if (admitted == 0 && !wasWaiting) {
      hangUps = refusals();
      waitedNanos = connection.nowNanos();
      watchDeadline();
      lookForOwnDeletes(calls);
    }
    if (admitted == 0 && hasAskedToClose && !isLookingUpOwner) {
      stopWaiting();
      givesUpCalls = true;
    }
    return admitted;
  }

  @Override
  protected boolean admitsSecond(Call call) {
    return bars == 0 && paySecond(call);
  }

  @Override
  protected void waited() {
    waitedNanos = connection.nowNanos();
    connection.flush();
  }

  /** Whether its oldest call has waited for a limit, or behind one that did. */
  boolean hasDelayedCalls() {
    return hangUps != null
        && connection.callCount() > 0
        && (isWaiting() || waitedNanos - connection.oldestArrivalNanos() >= 0);
  }

  /** When the oldest call came, or ceased to wait. A limit must not make its server seem slow. */
  long releasedNanos() {
    return hasDelayedCalls() ? waitedNanos : connection.oldestArrivalNanos();
  }

  /** Once it says yes it always will, since no write may take effect after one that was lost. */
  boolean givesUpCalls() {
    return givesUpCalls;
  }

  void noteAskedToClose() {
    hasAskedToClose = true;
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
    return bars > 0 || givesUpCalls;
  }

  /** The connection has closed, or has no more use for it. */
  void end() {
    stopWaiting();
    counted.forEach(limit -> limit.noteConnected(-1));
    counted = List.of();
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
    if (isWaiting() && !hangUpIfOverdue()) {
      watchDeadline();
    }
  }

  private boolean hangUpIfOverdue() {
    boolean isOverdue = nanosLeft() <= 0;
    if (isOverdue) {
      requireNonNull(hangUps).increment();
      connection.close();
    }
    return isOverdue;
  }

  private long nanosLeft() {
    return connection.oldestArrivalNanos()
        + connection.liveness().timeoutNanos() / 3
        - connection.nowNanos();
  }

  @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
  private void lookForOwnDeletes(List<Call> calls) {
    if (!OwnDeletes.mayBeginWith(calls.getFirst())) {
      return;
    }
    isLookingUpOwner = true;
    Caller caller = new Caller(connection.liveness().session(), connection.credentials());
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
