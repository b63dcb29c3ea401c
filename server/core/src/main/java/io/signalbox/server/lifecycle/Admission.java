package io.signalbox.server.lifecycle;

import io.signalbox.protocol.Handshake;
import io.signalbox.runtime.Link;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.limits.ServerLimits;
import io.signalbox.server.resume.ResumingWatcher;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Hold;
import io.signalbox.server.serve.Phase;
import io.signalbox.server.serve.Session;
import io.signalbox.server.tenants.Enforcer;
import io.signalbox.server.tenants.RuleKeeper;
import io.signalbox.server.tenants.Seats;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.FeedReader;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.WatchClient;
import io.signalbox.server.watch.Watcher;
import io.signalbox.server.write.Router;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * Takes the handshake of each new link on one loop, and gives the connection a new session or
 * resumes its old one. That costs a commit: see {@link SessionAttach}.
 */
public final class Admission {
  /** No client gives up on a handshake, and is served elsewhere, in less time than this. */
  private static final Duration PROMPT = Duration.ofMillis(250);

  /** How often a handshake for a session that has been given up looks whether it has expired. */
  private static final Duration EXPIRY_POLL = Duration.ofMillis(500);

  /** While every commit takes longer than this, a fresh version is dear too. */
  private static final Duration SLOW_COMMIT = Duration.ofMillis(100);

  /** A busy client may have heard of a commit this much sooner than its next server does. */
  private static final Duration NEWS_OF_A_COMMIT = Duration.ofMillis(10);

  /**
   * For how long a session is served in a borrowed place. A heartbeat alone would not do: Curator
   * gives up a session that no server answers, and must not find its nodes afterwards.
   */
  private static final Duration TURN = Duration.ofMillis(20);

  private record Seen(
      long version, long lastOrder, ImportLock.State importLock, boolean awaitsMigration) {
    static Seen in(ReadView view) {
      // A client may come before the server has checked the format, or read the rules.
      return new Seen(
          view.version(),
          view.get(RuleTable.lastOrder()),
          view.get(view.tables().importLock().state()),
          StoredFormat.awaitsMigration(StoredFormat.stored(view)));
    }
  }

  private final StoreContext context;
  private final StoreContext handshakes;
  private final ConnectionRegistry registry;
  private final LoadShedder shedder;
  private final PauseDetector pauseDetector;
  private final HangUpRule hangUpRule;
  private final Heartbeats heartbeats;
  private final BiFunction<WatchClient, SessionIdentity, Watcher> newWatcher;
  private final Router router;
  private final AbandonedPlaces places;
  private final Enforcer enforcer;
  private final RandomGenerator random;
  private volatile Detour detour = new Detour();

  /** Passwords are drawn from the random source. */
  public Admission(
      StoreContext context,
      Router router,
      RandomGenerator random,
      ServerLimits limits,
      Seats seats,
      long server) {
    this.router = router;
    this.context = context;
    this.handshakes = context.forHandshakes();
    this.registry = new ConnectionRegistry(context, limits);
    var feeds = new FeedReader(context, registry.serving().reader(), registry.serving().accounts());
    this.newWatcher =
        (client, id) -> new ResumingWatcher(context, feeds, limits.watches(), client, id);
    this.shedder = new LoadShedder(context, registry);
    this.pauseDetector = new PauseDetector(context, server);
    this.hangUpRule = new HangUpRule(context, pauseDetector);
    this.heartbeats = new Heartbeats(context, pauseDetector, hangUpRule, random);
    this.places = new AbandonedPlaces(context, pauseDetector);
    this.random = random;
    this.enforcer = new Enforcer(context, seats, random);
    context.tail().onEmbargo(() -> registry.greetedConnections().forEach(this::holdForLockGrace));
  }

  public ConnectionRegistry registry() {
    return registry;
  }

  public LoadShedder shedder() {
    return shedder;
  }

  public void onClusterView(ClusterView clusterView) {
    enforcer.reportUse();
    places.onTick(clusterView.tick());
    pauseDetector.onTick(clusterView.tick());
  }

  /** Any loop may call it. */
  public void follow(Detour ofServer) {
    detour = ofServer;
  }

  /** Any loop may call it. */
  public void setStanding(Standing standing) {
    context.loop().execute(() -> hangUpRule.setStanding(standing, registry::greetedConnections));
  }

  /** Any loop may call it. */
  public void setRules(RuleKeeper.InForce rules) {
    context.loop().execute(() -> enforcer.setRules(rules, registry.greetedConnections()));
  }

  /**
   * Goes the way of a handshake and of a client's read, and calls back unless that takes so long.
   * It commits nothing, which on slow disks would take too long, but goes by the loop's other
   * commits.
   */
  public void probe(Duration patience, Runnable passed) {
    long nowNanos = context.loop().nowNanos();
    if (hangUpRule.isIsolated() || context.transactionRunner().commitTime().isStalled(nowNanos)) {
      return;
    }
    long endNanos = nowNanos + patience.toNanos();
    List<ReadRunner> readers = List.of(handshakes.readRunner(), context.readRunner());
    Set<ReadRunner> awaited = new HashSet<>(readers);
    for (ReadRunner reader : readers) {
      reader.read(
          ReadRunner.FRESH,
          () -> context.loop().nowNanos() - endNanos < 0,
          view -> {
            var _ = StoredFormat.stored(view);
            view.want(view.tables().importLock().state());
            return view.version();
          },
          fresh -> {
            awaited.remove(reader);
            if (awaited.isEmpty()) {
              context.tail().whenReached(fresh, passed);
            }
          });
    }
  }

  public Link.Receiver accept(Link link) {
    return new ManagedConnection(registry, heartbeats, enforcer, link, this::greet);
  }

  private void greet(ManagedConnection connection, Handshake handshake) {
    if (hangUpRule.isIsolated()
        || (handshake.sessionId() == 0 && connection.link.place() != Link.Place.ORDINARY)
        || enforcer.turnsAway(connection)
        || detour.passesOn(
            handshake.sessionId(),
            context.settings().negotiate(handshake.timeoutMillis()),
            context.loop().nowNanos())) {
      connection.end(Ending.TURNED_AWAY);
      return;
    }
    registry.noteGreeted(connection);
    if (handshake.sessionId() != 0) {
      hangUpRule.watchResumption(
          connection,
          context.settings().negotiate(handshake.timeoutMillis()),
          context.loop().nowNanos());
    }
    long readNanos = context.loop().nowNanos();
    long arrivedNanos = connection.heardNanos();
    long knownVersion = pauseDetector.versionAt(arrivedNanos);
    var arrival = new SessionAttach.Arrival(arrivedNanos, readNanos, knownVersion);
    if (handshake.sessionId() == 0
        || handshake.lastZxidSeen() <= 0
        || pauseDetector.leastCommitNanosSince(readNanos) <= SLOW_COMMIT.toNanos()) {
      attachAfresh(connection, handshake, arrival);
    } else if (handshake.lastZxidSeen() <= newestVersion()) {
      resumeOnSlowDisks(connection, handshake, arrival);
    } else {
      context
          .loop()
          .schedule(NEWS_OF_A_COMMIT, () -> resumeOnSlowDisks(connection, handshake, arrival));
    }
  }

  private long newestVersion() {
    return Math.max(pauseDetector.version(), context.tail().watermark());
  }

  private void resumeOnSlowDisks(
      ManagedConnection connection, Handshake handshake, SessionAttach.Arrival arrival) {
    if (handshake.lastZxidSeen() <= newestVersion()
        && pauseDetector.ofHandshake(arrival.nanos()) == PauseDetector.Verdict.FRESH) {
      attachAtKnownVersion(connection, handshake, arrival, newestVersion());
    } else {
      attachAfresh(connection, handshake, arrival);
    }
  }

  /**
   * On slow disks a fresh version costs a third of a resumption's time. One that is plainly in
   * order needs none, since its commit checks what it rests on
   * (journal/decisions/sessions/a-resumption-in-two-syncs.md).
   */
  private void attachAtKnownVersion(
      ManagedConnection connection,
      Handshake handshake,
      SessionAttach.Arrival arrival,
      long version) {
    handshakes
        .readRunner()
        .read(
            version,
            () -> connection.isOpen() || isSignOfLife(handshake, arrival.readNanos()),
            view -> {
              long lastOrder = Seen.in(view).lastOrder;
              var state = view.get(view.tables().sessions().state(handshake.sessionId()));
              return enforcer.isInForce(lastOrder)
                  && state.live()
                  && !SessionAttach.isSuspect(
                      state, handshake.lastZxidSeen(), handshake.password());
            },
            isPlain -> {
              if (!isPlain) {
                attachAfresh(connection, handshake, arrival);
              } else if (enforcer.turnsAway(connection)) {
                connection.end(Ending.TURNED_AWAY);
              } else {
                context.tail().learn(version);
                attach(connection, handshake, arrival, version, false);
              }
            });
  }

  private void attachAfresh(
      ManagedConnection connection, Handshake handshake, SessionAttach.Arrival came) {
    BooleanSupplier wanted = () -> connection.isOpen() || isSignOfLife(handshake, came.readNanos());
    handshakes
        .readRunner()
        .read(
            ReadRunner.FRESH,
            wanted,
            Seen::in,
            fresh -> {
              boolean prompt = context.loop().nowNanos() - came.nanos() < PROMPT.toNanos();
              var arrival =
                  prompt
                      ? new SessionAttach.Arrival(came.nanos(), came.readNanos(), fresh.version)
                      : came;
              // It has seen another store's future. Only "expired" could be said, and is unknown.
              boolean isAhead = handshake.lastZxidSeen() > fresh.version;
              // A load's rules come with its last commit, which the attach alone might see.
              boolean isLocked =
                  fresh.awaitsMigration
                      || !fresh.importLock.admitsClients(
                          context.settings().migration().awaitImport());
              enforcer.whenInForce(
                  fresh.lastOrder,
                  wanted,
                  () -> {
                    if (isAhead || isLocked || enforcer.turnsAway(connection)) {
                      connection.end(Ending.TURNED_AWAY);
                    } else {
                      attach(connection, handshake, arrival, fresh.version, true);
                    }
                  });
            });
  }

  /** A client with many addresses may give each handshake less time than one takes. */
  private boolean isSignOfLife(Handshake handshake, long readNanos) {
    return handshake.sessionId() != 0 && context.loop().nowNanos() - readNanos < Deadlines.COVER;
  }

  private void attach(
      ManagedConnection connection,
      Handshake handshake,
      SessionAttach.Arrival arrival,
      long minVersion,
      boolean isFresh) {
    boolean isNew = handshake.sessionId() == 0;
    if (!isNew
        && connection.isOpen()
        && pauseDetector.ofHandshake(arrival.nanos()) == PauseDetector.Verdict.UNKNOWN) {
      pauseDetector.afterContact(() -> attach(connection, handshake, arrival, minVersion, isFresh));
      return;
    }
    long id = isNew ? random.nextLong(1, Long.MAX_VALUE) : handshake.sessionId();
    int timeoutMillis = context.settings().negotiate(handshake.timeoutMillis());
    var claim =
        new SessionAttach.Claim(
            id,
            isNew ? newPassword() : handshake.password(),
            timeoutMillis,
            context.tail().feed(),
            isNew,
            handshake.lastZxidSeen(),
            connection.link.peer().host(),
            arrival);
    SessionAttach.Listener listener =
        new SessionAttach.Listener() {
          @Override
          public void mayWelcome(byte[] password, LongPredicate covers) {
            if (!connection.wasWelcomed()) {
              connection.audit().admitted(id, isNew);
              connection.welcomeEarly(
                  handshake.accept(timeoutMillis, id, password), timeoutMillis, covers);
            }
          }

          @Override
          public void attached(SessionAttach.Grant grant, long version) {
            if (isNew) {
              enforcer.whenSeated(
                  connection, id, grant.lease().epoch(), version, () -> serve(grant, version));
            } else {
              serve(grant, version);
            }
          }

          private void serve(SessionAttach.Grant grant, long version) {
            connection.lease().admit(grant.lease());
            Session session = new Session(router, newWatcher, connection, handshake);
            holdAsNeeded(connection, grant);
            if (!connection.wasWelcomed()) {
              connection.audit().admitted(id, isNew);
            }

            connection.admit(session, handshake.accept(timeoutMillis, id, grant.password()));
            if (!isNew) {
              ImportedPassword.withdrawSoon(
                  context, connection, handshake.password(), grant.password(), version);
            }
            session.start(version);
            if (connection.link.place() == Link.Place.BORROWED) {
              context.loop().schedule(TURN, () -> connection.end(Ending.MOVE));
            }
          }

          @Override
          public void needsFreshVersion() {
            attachAfresh(connection, handshake, arrival);
          }

          @Override
          public void lockedOut() {
            connection.end(Ending.NOT_ATTACHED);
          }

          @Override
          public void awaitsExpiry() {
            if (connection.wasWelcomed()) {
              connection.end(Ending.NOT_ATTACHED);
              return;
            }
            connection.on(Phase.Input.SESSION_GIVEN_UP);
            context
                .loop()
                .schedule(
                    EXPIRY_POLL,
                    () -> {
                      if (connection.isOpen()) {
                        attach(connection, handshake, arrival, minVersion, isFresh);
                      }
                    });
          }

          @Override
          public void refused() {
            if (isNew || connection.wasWelcomed()) {
              connection.end(Ending.NOT_ATTACHED);
            } else {
              connection.audit().refused(id);
              connection.refuse(handshake.refuse());
            }
          }
        };
    handshakes
        .transactionRunner()
        .submit(
            isNew ? Lane.NEW_SESSION : Lane.RESUMPTION,
            claim.host(),
            new SessionAttach(
                context,
                pauseDetector,
                claim,
                minVersion,
                isFresh,
                this::newPassword,
                connection::isOpen,
                listener));
  }

  private void holdAsNeeded(ManagedConnection connection, SessionAttach.Grant grant) {
    connection.requireLogin();
    if (grant.firstEpoch() != 0) {
      connection.holdFor(
          Hold.ABANDONED_PLACES, places.new Newcomer(connection, grant.firstEpoch()));
    }
    if (grant.isSuspect()) {
      connection.holdFor(Hold.SUSPECT_HANDSHAKE, new WriteGate(connection, connection.lease()));
    }
    if (context.tail().hasEmbargo()) {
      holdForLockGrace(connection);
    }
  }

  private void holdForLockGrace(Connection connection) {
    connection.holdFor(Hold.LOCK_GRACE, new LockGracePeriod(connection));
  }

  private byte[] newPassword() {
    byte[] password = new byte[Handshake.PASSWORD_BYTES];
    random.nextBytes(password);
    return password;
  }
}
