package io.signalbox.server.session;

import io.signalbox.contract.Limits;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.Sessions;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.txn.Lane;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.time.Duration;

/**
 * Takes back the time that one connection's last heartbeat lost on its way to the store.
 *
 * <p>A heartbeat counts from its commit, so one that was held up would keep a dead client's locks
 * for that much longer. It cannot carry its own date, since it is written blind and might replace a
 * newer one. So if no other follows it, a transaction gives it the versionstamp of a tick from the
 * time when it was sent. The connection's {@link Lease} has never counted on more.
 */
final class Backdating implements UnitOfWork {
  /** A heartbeat is left alone unless a tick that was sent this much later has overtaken it. */
  private static final Duration TOLERANCE = Duration.ofMillis(500);

  /** By then a commit of unknown outcome has landed, or never will. */
  private static final Duration MIN_WAIT = Limits.VERSION_LIFETIME.plusMillis(200);

  /** Within {@link RecentTicks}' memory, and longer than most clients leave between pings. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);

  private final StoreContext context;
  private final RecentTicks ticks;
  private final long session;
  private final long epoch;
  private final long waitNanos;

  /** That of the heartbeat before this connection's first, on which another lease may rest. */
  private final long leastVersionstamp;

  /** The time from which the lease counts, or would if its last heartbeat committed. */
  private long dateNanos;

  /** No late heartbeat has a versionstamp above this, or lands after this time. */
  private long lateVersion;

  private long landedNanos;
  private boolean isWaiting;

  Backdating(
      StoreContext context,
      RecentTicks ticks,
      SessionAttach.Claim claim,
      long epoch,
      long dateNanos,
      long leastVersionstamp) {
    this.context = context;
    this.ticks = ticks;
    this.session = claim.session();
    this.epoch = epoch;
    this.waitNanos =
        Math.clamp(claim.timeoutMillis() * 500_000L, MIN_WAIT.toNanos(), MAX_WAIT.toNanos());
    this.leastVersionstamp = leastVersionstamp;
    this.dateNanos = dateNanos;
    this.landedNanos = dateNanos;
  }

  void noteSent(long sentNanos) {
    dateNanos = sentNanos;
  }

  void noteCommitted(long version) {
    if (context.loop().nowNanos() - dateNanos > TOLERANCE.toNanos()) {
      noteLate(version, context.loop().nowNanos());
    }
  }

  void noteUnknown() {
    noteLate(Long.MAX_VALUE, context.loop().nowNanos() + Limits.VERSION_LIFETIME.toNanos());
  }

  private void noteLate(long version, long byNanos) {
    lateVersion = Math.max(lateVersion, version);
    landedNanos = byNanos - landedNanos > 0 ? byNanos : landedNanos;
    if (!isWaiting) {
      isWaiting = true;
      awaitAnother();
    }
  }

  /** A live client's next heartbeat saves the work. */
  private void awaitAnother() {
    long leftNanos = dateNanos + waitNanos - context.loop().nowNanos();
    if (dateNanos - landedNanos < 0 && leftNanos > 0) {
      context.loop().schedule(Duration.ofNanos(leftNanos), this::awaitAnother);
      return;
    }
    if (dateNanos - landedNanos < 0 && lateVersion > versionAt(dateNanos + TOLERANCE.toNanos())) {
      context.transactionRunner().submit(Lane.TERMINATION, "", this);
    }
    isWaiting = false;
    lateVersion = 0;
  }

  /** The versionstamp that goes with its date, or the greatest if that is too recent to tell. */
  long versionstamp() {
    return Math.max(leastVersionstamp, versionAt(dateNanos));
  }

  private long versionAt(long nanos) {
    return ticks.firstSentFrom(nanos).map(tick -> tick.version()).orElse(Long.MAX_VALUE);
  }

  @Override
  public long minVersion() {
    return context.tail().watermark();
  }

  @Override
  public void prefetch(TreeTransaction txn) {
    txn.view().want(txn.tables().sessions().state(session));
    txn.view().want(txn.tables().expiry().heartbeat(session));
  }

  /** It goes by the newest date, so a heartbeat that was sent meanwhile loses nothing. */
  @Override
  public void apply(TreeTransaction txn) {
    ExpiryIndex expiry = txn.tables().expiry();
    Sessions sessions = txn.tables().sessions();
    long versionstamp = versionstamp();
    boolean isCurrent = txn.view().get(sessions.state(session)).admits(epoch);
    for (Heartbeat last : txn.view().get(expiry.heartbeat(session))) {
      if (isCurrent && last.versionstamp() > versionstamp) {
        // Whatever ends or moves the session writes this key too.
        expiry.dependOnHeartbeat(session, txn.builder());
        expiry.backdate(last, versionstamp, txn.builder());
      }
    }
  }

  @Override
  public void done(long version) {}

  @Override
  public void shrink() {
    throw new IllegalStateException("one heartbeat is always small");
  }
}
