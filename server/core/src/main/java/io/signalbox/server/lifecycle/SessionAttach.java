package io.signalbox.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.signalbox.contract.Store;
import io.signalbox.server.auth.ZooKeeperPasswords;
import io.signalbox.server.config.MigrationSettings;
import io.signalbox.server.schema.LimitedSessions;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.sessions.HeartbeatDate;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.Passwords;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.schema.sessions.Sessions;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Lease;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a session, new or old, to a connection. It raises the session's epoch, so whatever an
 * earlier connection still has in flight either has committed by now or never will.
 *
 * <p>A handshake can be older than the connection that it would replace: its client gave up on it,
 * and has been served elsewhere. Some clients send writes behind a handshake, which would then undo
 * newer ones. An epoch is the version at which its attach was decided, so that such a handshake can
 * be told by when it came. If the network has held it up, all that shows is that it knows nothing
 * of the last connection, neither its password nor any zxid from its time. It then gets the
 * session, but is <i>suspect</i>: see {@link WriteGate}.
 *
 * <p>The answer to a handshake says that every earlier write is settled, so it waits for the
 * commit. But a client with many addresses gives a handshake less time than a slow commit takes.
 * Its abandoned attempts commit all the same: the first is the fence, and the second is suspect,
 * and says so in its heartbeat. That shows the third that no write can land. So it is answered
 * while its commit is under way, if that heartbeat covers the frame as it would for a {@link Lease}
 * (journal/decisions/sessions/settled-by-the-reconnect.md). Nothing else is served until the
 * commit.
 */
final class SessionAttach implements UnitOfWork {
  /** When a handshake came and was read, and a version from before its client can have given up. */
  record Arrival(long nanos, long readNanos, long version) {}

  record Claim(
      long session,
      byte[] password,
      int timeoutMillis,
      int feed,
      boolean isNew,
      long lastZxidSeen,
      String host,
      Arrival arrival) {}

  /** An attach is a heartbeat, and so gives a lease. */
  record Grant(byte[] password, Lease.Terms lease, long firstEpoch, boolean isSuspect) {}

  interface Listener {
    /**
     * The handshake may be answered now. Any of the other calls may still follow.
     *
     * @param covers whether a request that arrived at some time may be answered before then
     */
    void mayWelcome(byte[] password, LongPredicate covers);

    void attached(Grant grant, long version);

    /** The session has ended, or never was, or has another password. This is never a guess. */
    void refused();

    /** The version was an old one, and did not plainly give it the session. */
    void needsFreshVersion();

    /**
     * Not now: the store is being loaded or has no room, or the handshake may be an abandoned one.
     */
    void lockedOut();

    /** The session cannot be resumed, but has yet to expire or to lose its ephemerals. */
    void awaitsExpiry();
  }

  /** With two addresses, the Java client tries one again after half its timeout and this long. */
  private static final Duration PAUSES_OF_A_CLIENT = Duration.ofSeconds(3);

  /** A quicker commit is waited for. No client is that impatient: it is 4 s among 80 addresses. */
  private static final Duration WORTH_WAITING = Duration.ofMillis(50);

  private final StoreContext context;
  private final PauseDetector pauseDetector;
  private final Claim claim;
  private final long minVersion;
  private final boolean isFresh;
  private final Supplier<byte[]> newSecrets;
  private final BooleanSupplier wanted;
  private final Listener listener;

  /** Those of its own attempts, any of which may have committed. */
  private final Set<Long> ownEpochs = new HashSet<>(2);

  private boolean isDone;
  private boolean foundNoRoom;

  /** What the listener is told if the last run gave the connection no session. */
  private Consumer<Listener> denial = Listener::refused;

  /** The epoch that the session had for the run on which the handshake was answered early. */
  private OptionalLong welcomedOverEpoch = OptionalLong.empty();

  /** For how long the session lives from now, if the last run allows an early answer. */
  private LongSupplier assuredNanos = () -> 0;

  /** Null unless the last run gave the session to the connection. */
  private @Nullable Grant grant;

  /**
   * @param isFresh whether the version is from after the handshake. If not, only what a commit
   *     confirms is acted on
   */
  SessionAttach(
      StoreContext context,
      PauseDetector pauseDetector,
      Claim claim,
      long minVersion,
      boolean isFresh,
      Supplier<byte[]> newSecrets,
      BooleanSupplier wanted,
      Listener listener) {
    this.context = context;
    this.pauseDetector = pauseDetector;
    this.claim = claim;
    this.minVersion = minVersion;
    this.isFresh = isFresh;
    this.newSecrets = newSecrets;
    this.wanted = wanted;
    this.listener = listener;
  }

  /** A refusal commits nothing, so nothing checks it: it must rest on a fresh version. */
  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public boolean shouldRetry() {
    return wanted.getAsBoolean();
  }

  @Override
  public void foundNoRoom() {
    foundNoRoom = true;
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().sessions().entry(claim.session));
    wants.view().want(wants.tables().expiry().heartbeat(claim.session));
    wants.view().want(wants.tables().importLock().state());
  }

  @Override
  public void apply(TreeTransaction txn) {
    Tables tables = txn.tables();
    MigrationSettings migration = context.settings().migration();
    Sessions.Entry entry = txn.view().get(tables.sessions().entry(claim.session));
    ImportLock.State importLock = txn.view().get(tables.importLock().state());
    List<Heartbeat> heartbeat = txn.view().get(tables.expiry().heartbeat(claim.session));
    SessionState state = LimitedSessions.unlimited(entry.state(), heartbeat);
    boolean resumes =
        state.live()
            && Passwords.accept(state.password(), claim.password)
            && !importLock.hasLostWhatWasSeen(entry.state(), heartbeat, claim.lastZxidSeen)
            && !context.tail().hasLostHistorySince(state.epoch())
            && !hasOutlivedItsHeartbeats(state, heartbeat);
    long epoch = Math.max(state.epoch() + 1, txn.view().version());
    boolean locked =
        !importLock.admitsClients(migration.awaitImport())
            || (foundNoRoom && !resumes)
            || (resumes && (mayBeAbandoned(state) || wasToldOf(epoch, state)))
            || (!isFresh && resumes && isSuspect(state) && !ownEpochs.contains(state.epoch()));
    boolean getsNewSecret =
        resumes
            && !migration.exportableSessions()
            && ImportedPassword.isSecretOf(claim.session, state);
    boolean mayBeEarly = isFresh && !getsNewSecret && resumes && isSettled(state, heartbeat);
    assuredNanos = () -> mayBeEarly ? assuredNanos(state, heartbeat.getFirst()) : 0;
    boolean isGivenUp = !resumes && !claim.isNew && isTooSoonToRefuse(state, txn.view());
    denial = locked ? Listener::lockedOut : isGivenUp ? Listener::awaitsExpiry : Listener::refused;
    grant = null;
    // A client that has hung up may be on another server by now, and must not be taken from it.
    boolean granted =
        !locked
            && wanted.getAsBoolean()
            && (resumes || (claim.isNew && state == SessionState.NONE));
    if (granted) {
      boolean isSuspect = resumes && isSuspect(state);
      ownEpochs.add(epoch);
      byte[] secret = resumes ? Passwords.current(state.password()) : claim.password;
      secret = getsNewSecret ? newSecrets.get() : secret;
      secret = migration.exportableSessions() ? ZooKeeperPasswords.of(claim.session) : secret;
      byte[] passwords =
          isFixed(secret)
              ? Passwords.both(secret, claim.password)
              : Passwords.of(secret, claim.password);
      long firstEpoch = resumes ? state.firstEpoch() : epoch;
      var attached =
          new SessionState(true, epoch, claim.timeoutMillis, claim.feed, passwords)
              .begunAt(firstEpoch);
      Lease.Terms lease = beat(state, epoch, isSuspect, txn);
      grant =
          new Grant(password(secret, epoch), lease, claim.isNew ? epoch : firstEpoch, isSuspect);
      pauseDetector.guard(txn.builder());
      tables.importLock().dependOn(txn.builder());
      tables.sessions().dependOnEntry(claim.session, txn.builder());
      tables.sessions().write(claim.session, attached.from(claim.host), txn.builder());
      if (resumes) {
        tables.feeds().fence(claim.session, entry, txn.builder());
      } else {
        txn.builder().addForGood();
      }
    } else if (resumes && !locked) {
      countAsHeartbeat(state, txn);
    }
  }

  /**
   * A client that is told "expired" opens a new session, and a lock's recipe would take a node of
   * the old one for its own. Only one with a wrong password is told so whatever the session owns.
   */
  private boolean isTooSoonToRefuse(SessionState state, ReadView view) {
    if (state.live() && !state.canBeResumed()) {
      return true;
    }
    boolean mayBeItsClient =
        !state.live()
            || Passwords.isWithheld(state.password())
            || Passwords.accept(state.password(), claim.password);
    return state != SessionState.NONE && mayBeItsClient && Ownership.ownsAny(claim.session, view);
  }

  /**
   * The last connection may be answering until this commits, on a heartbeat that is later than this
   * one's date. So its row stays for now. Those before it have been fenced, and can go.
   */
  private Lease.Terms beat(
      SessionState before, long epoch, boolean isSuspect, TreeTransaction txn) {
    ExpiryIndex expiry = txn.tables().expiry();
    // A new session may be live by an earlier attempt, but nobody has been served on that.
    long row = claim.isNew ? ExpiryIndex.SHARED_ROW : epoch;
    long received = claim.isNew ? minVersion : claim.lastZxidSeen;
    long replacedVersionstamp = HeartbeatDate.REPLACED_NONE;
    for (Heartbeat last : txn.view().get(expiry.heartbeat(claim.session))) {
      received = Math.max(received, last.received());
      for (ExpiryIndex.Beat beat : last.beats()) {
        if (beat.owner() != before.epoch() && beat.owner() != ExpiryIndex.SHARED_ROW) {
          replacedVersionstamp = Math.max(replacedVersionstamp, beat.versionstamp());
          expiry.forget(claim.session, beat.owner(), txn.builder());
        }
      }
    }
    long dateNanos = claim.isNew ? context.loop().nowNanos() : date(claim.timeoutMillis);
    if (claim.isNew) {
      expiry.writeHeartbeat(claim.session, claim.timeoutMillis, received, txn.builder());
    } else {
      var date =
          pauseDetector
              .date(dateNanos, epoch, replacedVersionstamp)
              .map(it -> isSuspect ? it.gatedBehind(claim.password) : it);
      expiry.writeHeartbeat(claim.session, row, claim.timeoutMillis, received, date, txn.builder());
    }
    return new Lease.Terms(
        claim.session, claim.timeoutMillis, epoch, before.epoch(), row, received, dateNanos);
  }

  /**
   * A client that gave up on its handshake was alive when it sent it, and is trying elsewhere. One
   * that waited long to be read needs a date, which must not shorten the heartbeat that it
   * replaces.
   */
  private void countAsHeartbeat(SessionState state, TreeTransaction txn) {
    ExpiryIndex expiry = txn.tables().expiry();
    long nowNanos = context.loop().nowNanos();
    long ageNanos = nowNanos - claim.arrival.nanos;
    long maxDelayNanos = Deadlines.COVER;
    if (nowNanos - claim.arrival.readNanos >= maxDelayNanos) {
      return;
    }
    long dateNanos = date(state.timeoutMillis());
    for (Heartbeat last : txn.view().get(expiry.heartbeat(claim.session))) {
      Optional<HeartbeatDate> date =
          pauseDetector
              .date(dateNanos, state.epoch(), HeartbeatDate.REPLACED_NONE)
              .filter(_ -> ageNanos >= maxDelayNanos)
              .map(last.in(state)::notBeforeSharedRow);
      if (date.isPresent()) {
        expiry.dependOnHeartbeat(claim.session, state.epoch(), txn.builder());
      }
      pauseDetector.guard(txn.builder());
      txn.tables().importLock().dependOn(txn.builder());
      txn.tables().sessions().dependOnEntry(claim.session, txn.builder());
      expiry.writeHeartbeat(
          claim.session,
          ExpiryIndex.SHARED_ROW,
          state.timeoutMillis(),
          last.received(),
          date,
          txn.builder());
    }
  }

  /**
   * Of its wait to be read, only so much counts as a live client can spare, whose next handshake
   * will wait as long. Its session matters more than a dead one's deadline.
   */
  private long date(int timeoutMillis) {
    long waitedNanos = claim.arrival.readNanos - claim.arrival.nanos;
    long timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
    long spareNanos =
        Math.clamp(timeoutNanos / 2 - PAUSES_OF_A_CLIENT.toNanos(), 0, timeoutNanos / 3);
    long countedNanos = Math.min(waitedNanos, spareNanos);
    return pauseDetector.timeOfHandshake(claim.arrival.readNanos - countedNanos, timeoutMillis);
  }

  /**
   * Whether its client has a zxid that no heartbeat in the store can have allowed. The store has
   * then been set back, as by {@code fdbrestore}, and may have lost its locks.
   */
  private boolean hasOutlivedItsHeartbeats(SessionState state, List<Heartbeat> heartbeat) {
    long length = Deadlines.leaseInVersions(state.timeoutMillis(), context.store().versionstamps());
    Restarts restarts = context.tail().restarts();
    return claim.lastZxidSeen > 0
        && heartbeat.stream()
            .anyMatch(
                last ->
                    claim.lastZxidSeen - last.versionstamp() > length
                        || restarts.separate(last.versionstamp(), claim.lastZxidSeen));
  }

  /** Whether it has outwaited an absence of this server, or the session has moved since it came. */
  private boolean mayBeAbandoned(SessionState state) {
    boolean overtaken =
        state.epoch() > claim.arrival.version
            && knowsNothingOf(state.epoch(), claim.lastZxidSeen)
            && !ownEpochs.contains(state.epoch());
    // Its client may have pinged, which opens the write gate, and have moved on since.
    boolean hasMovedSinceWelcome = welcomedOverEpoch.orElse(state.epoch()) != state.epoch();
    return overtaken
        || hasMovedSinceWelcome
        || pauseDetector.ofHandshake(claim.arrival.nanos) != PauseDetector.Verdict.FRESH;
  }

  /**
   * Whether its client has this epoch's password already, from an attach at the same version that
   * was answered and has not committed. Its abandoned handshakes would then pass for the newest.
   */
  private boolean wasToldOf(long epoch, SessionState state) {
    byte[] secret = Passwords.current(state.password());
    return MessageDigest.isEqual(Passwords.ofConnection(secret, epoch), claim.password);
  }

  /**
   * Whether no earlier connection can write any more. The last one waits for a ping, and so does
   * any that is attaching. The client has sent none, since it has read none of their answers: it
   * shows the same password as before. One that is fixed cannot tell that, but no client pings as
   * soon as it is in. Nor can one that an application has saved, which comes with no zxid.
   */
  private boolean isSettled(SessionState state, List<Heartbeat> heartbeat) {
    return claim.lastZxidSeen > 0
        && isSuspect(state)
        && heartbeat.stream().anyMatch(last -> last.isGatedBehind(state.epoch(), claim.password))
        && (!isFixed(Passwords.current(state.password()))
            || pauseDetector.nanosSinceAtMost(state.epoch())
                < Deadlines.earlyPing(state.timeoutMillis()));
  }

  private long assuredNanos(SessionState state, Heartbeat heartbeat) {
    int timeoutMillis = Math.min(state.timeoutMillis(), claim.timeoutMillis);
    return heartbeat.nanosAssured(state.epoch(), timeoutMillis, pauseDetector::nanosSinceAtMost);
  }

  private boolean isSuspect(SessionState state) {
    return isSuspect(state, claim.lastZxidSeen, claim.password);
  }

  static boolean isSuspect(SessionState state, long lastZxidSeen, byte[] password) {
    return knowsNothingOf(state.epoch(), lastZxidSeen) && !Passwords.isNewest(state, password);
  }

  /** Whether the client had had no reply from the connection, if any, that got this epoch. */
  private static boolean knowsNothingOf(long connectionEpoch, long lastZxidSeen) {
    return connectionEpoch > 0 && lastZxidSeen <= connectionEpoch;
  }

  /** A session that can go back to ZooKeeper must keep the one password that is accepted there. */
  private byte[] password(byte[] secret, long epoch) {
    return isFixed(secret) ? secret : Passwords.ofConnection(secret, epoch);
  }

  private boolean isFixed(byte[] secret) {
    return Arrays.equals(secret, ZooKeeperPasswords.of(claim.session));
  }

  @Override
  public void sent(Store.Pending commit) {
    if (claim.isNew || !(grant instanceof Grant offered)) {
      return;
    }
    LongSupplier leftNanos = assuredNanos;
    LongPredicate covers = nanos -> !isDone && leftNanos.getAsLong() >= promisedNanos(nanos);
    long waitNanos = claim.arrival.nanos + WORTH_WAITING.toNanos() - context.loop().nowNanos();
    context
        .loop()
        .schedule(
            Duration.ofNanos(Math.max(0, waitNanos)),
            () -> {
              if (wanted.getAsBoolean() && covers.test(claim.arrival.nanos)) {
                welcomedOverEpoch =
                    OptionalLong.of(welcomedOverEpoch.orElse(offered.lease.previousEpoch()));
                listener.mayWelcome(offered.password, covers);
              }
            });
  }

  /** For how long from now an answer promises the session, if its request arrived then. */
  private long promisedNanos(long arrivedNanos) {
    long waitedNanos = context.loop().nowNanos() - arrivedNanos;
    return Math.max(
        Deadlines.trust(claim.timeoutMillis), Deadlines.timeout(claim.timeoutMillis) - waitedNanos);
  }

  @Override
  public void done(long version) {
    isDone = true;
    if (!wanted.getAsBoolean()) {
      return;
    }
    if (grant != null) {
      listener.attached(grant, version);
    } else if (!isFresh) {
      listener.needsFreshVersion();
    } else {
      denial.accept(listener);
    }
  }
}
