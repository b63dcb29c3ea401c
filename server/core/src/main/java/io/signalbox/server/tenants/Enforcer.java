package io.signalbox.server.tenants;

import io.micrometer.core.instrument.Counter;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.expiry.SessionTermination;
import io.signalbox.server.flow.Taps;
import io.signalbox.server.flow.Tariff;
import io.signalbox.server.rules.Subject;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Lease;
import io.signalbox.server.tenants.Seats.Owed;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Applies the operator's limits and bans to one loop's connections. It works out what applies to a
 * client when that connects or logs in, and when the rules change, and never for a request.
 */
public final class Enforcer {
  private enum Occasion {
    ADMISSION,
    LOGIN,
    NEW_RULES
  }

  private record Waiter(long order, BooleanSupplier wanted, Runnable task) {}

  private final StoreContext context;
  private final Seats seats;
  private final RandomGenerator random;
  private final Counter banned;
  private RuleKeeper.InForce rules = RuleKeeper.InForce.NONE;
  private final LoopTaps taps;

  /** One for each limit, as for a client with no password. */
  private List<LoopTaps.Held> plainTaps = List.of();

  private final Tariff tariff = new Tariff();
  private Deque<Waiter> waiters = new ArrayDeque<>();

  public Enforcer(StoreContext context, Seats seats, RandomGenerator random) {
    this.context = context;
    this.taps = new LoopTaps(context.loop());
    this.seats = seats;
    this.random = random;
    this.banned = context.meters().counter("signalbox.connections.banned");
  }

  public void setRules(RuleKeeper.InForce inForce, List<? extends Connection> connections) {
    List<Subject> changed = inForce.differencesFrom(rules);
    List<LoopTaps.Held> next = new ArrayList<>();
    Map<String, Taps> byPath = new LinkedHashMap<>();
    for (ActiveLimit limit : inForce.limits()) {
      next.addAll(taps.hold(List.of(limit), Credentials.NONE));
      if (limit.rule().subject().kind() == Subject.Kind.PATH) {
        byPath.put(limit.rule().subject().name(), next.getLast().taps);
      }
    }
    rules = inForce;
    plainTaps.forEach(LoopTaps.Held::release);
    plainTaps = next;
    boolean hadSubtrees = tariff.hasSubtrees();
    tariff.setLimits(byPath, next.stream().map(it -> it.taps).toList());
    for (Connection connection : connections) {
      if (connection.isServing()
          && (hadSubtrees != tariff.hasSubtrees()
              || connection.hasDelayedCalls()
              || changed.stream().anyMatch(it -> it.covers(connection.credentials())))) {
        review(connection, Occasion.NEW_RULES);
        connection.flush();
      }
    }
    Deque<Waiter> woken = waiters;
    waiters = new ArrayDeque<>();
    woken.forEach(it -> whenInForce(it.order, it.wanted, it.task));
  }

  /** Runs the task, perhaps inside this call, once the rules reflect the order of this number. */
  public void whenInForce(long order, BooleanSupplier wanted, Runnable task) {
    if (isInForce(order)) {
      task.run();
    } else {
      while (waiters.peek() instanceof Waiter oldest && !oldest.wanted.getAsBoolean()) {
        waiters.remove();
      }
      waiters.add(new Waiter(order, wanted, task));
    }
  }

  public boolean isInForce(long order) {
    return order <= rules.lastOrder();
  }

  public void reportUse() {
    taps.reportUse();
  }

  /** Whether a handshake is to be hung up on unread, so that it is not even a sign of life. */
  public boolean turnsAway(Connection connection) {
    boolean isBanned = !bansOn(connection).isEmpty();
    banned.increment(isBanned ? 1 : 0);
    return isBanned;
  }

  /**
   * Runs the task, perhaps inside this call, if there is room for a new session of which its client
   * has yet to be told. Otherwise the session and its connection are closed.
   */
  public void whenSeated(
      Connection connection, long session, long epoch, long version, Runnable serve) {
    Runnable refuse =
        () -> {
          connection.end(Ending.TURNED_AWAY);
          SessionTermination.close(context, session, epoch, version, _ -> {});
        };
    Runnable next = serve;
    for (ActiveLimit limit : onSessions(limitsOn(connection))) {
      Runnable then = next;
      next =
          () ->
              claim(
                  limit,
                  session,
                  version,
                  List.of(),
                  Owed.NO,
                  has -> (has && connection.isOpen() ? then : refuse).run());
    }
    next.run();
  }

  public void noteAdmitted(Connection connection) {
    review(connection, Occasion.ADMISSION);
    if (connection.traits().mayLogInLate()
        && !connection.lease().isOfNewSession()
        && rules.limits().stream()
            .anyMatch(it -> it.rule().subject().kind() == Subject.Kind.USER)) {
      throttleOf(connection).beforeFirstCall(() -> awaitLateLogin(connection));
    }
  }

  /** Calls that a client made while away come ahead of its login, and must not pass as nobody's. */
  private void awaitLateLogin(Connection connection) {
    SessionThrottle sessionThrottle = throttleOf(connection);
    sessionThrottle.bar();
    LateLogins.await(
        context.loop(),
        connection,
        () -> {
          sessionThrottle.lift();
          if (connection.isServing()
              && limitsOn(connection).isEmpty()
              && bansOn(connection).isEmpty()) {
            // It may have no more use for a throttle.
            review(connection, Occasion.LOGIN);
            connection.flush();
          }
        });
  }

  private SessionThrottle throttleOf(Connection connection) {
    if (connection.limiter() instanceof SessionThrottle existing) {
      return existing;
    }
    SessionThrottle fresh = new SessionThrottle(context, connection, tariff);
    connection.setLimiter(fresh);
    return fresh;
  }

  public void noteLogin(Connection connection) {
    review(connection, Occasion.LOGIN);
  }

  /** It closes no connection inside the call. */
  private void review(Connection connection, Occasion occasion) {
    List<ActiveLimit> limits = limitsOn(connection);
    List<Subject> bans = bansOn(connection);
    SessionThrottle sessionThrottle = (SessionThrottle) connection.limiter();
    boolean isFree = limits.isEmpty() && bans.isEmpty() && !tariff.hasSubtrees();
    if (isFree && (sessionThrottle == null || !sessionThrottle.isHolding())) {
      connection.setLimiter(null);
      return;
    }
    sessionThrottle = throttleOf(connection);
    sessionThrottle.payFrom(taps.hold(limits, connection.credentials()));
    if (bans.isEmpty()) {
      count(connection, sessionThrottle, onSessions(limits), occasion);
      return;
    }
    banned.increment();
    if (bans.stream().anyMatch(it -> it.kind() == Subject.Kind.ADDRESS)) {
      sessionThrottle.bar();
      context.loop().execute(() -> connection.end(Ending.TURNED_AWAY));
    } else {
      // Its handshakes name no user, and would keep its session and its locks for ever.
      evict(connection, sessionThrottle, "ban on " + bans.getFirst());
    }
  }

  /**
   * Only a new session waits for its seat. One that resumes gets one, unless it is younger than the
   * limit and has put off its login.
   */
  private void count(
      Connection connection,
      SessionThrottle sessionThrottle,
      List<ActiveLimit> limits,
      Occasion occasion) {
    Lease lease = connection.lease();
    boolean isNew = lease.isOfNewSession();
    boolean waits = isNew && occasion == Occasion.LOGIN;
    List<ActiveLimit> before = sessionThrottle.counted;
    before.forEach(limit -> limit.noteConnected(-1));
    limits.forEach(limit -> limit.noteConnected(1));
    sessionThrottle.counted = limits;
    Credentials earlier = sessionThrottle.countedAs;
    sessionThrottle.countedAs = connection.credentials();
    for (ActiveLimit limit : limits) {
      Subject subject = limit.rule().subject();
      List<Long> passwords = subject.passwordsOf(connection.credentials());
      if (before.contains(limit) && passwords.equals(subject.passwordsOf(earlier))) {
        continue;
      }
      Owed owed =
          occasion == Occasion.NEW_RULES
                  || subject.kind() == Subject.Kind.ADDRESS
                  || (isNew && (!waits || lease.epoch() <= limit.rule().since()))
              ? Owed.YES
              : isNew ? Owed.NO : Owed.IF_OLDER_THAN_THE_LIMIT;
      if (waits) {
        sessionThrottle.bar();
      }
      Consumer<Boolean> answer =
          hasSeat -> {
            if (!hasSeat) {
              evict(
                  connection,
                  sessionThrottle,
                  "limit on the sessions of " + limit.rule().subject());
            } else if (waits) {
              sessionThrottle.lift();
            }
          };
      claim(limit, lease.session(), context.tail().watermark(), passwords, owed, answer);
    }
  }

  private void claim(
      ActiveLimit limit,
      long session,
      long version,
      List<Long> passwords,
      Owed owed,
      Consumer<Boolean> answer) {
    Consumer<Boolean> onOwnLoop = has -> context.loop().execute(() -> answer.accept(has));
    seats.claim(limit, new Seats.Claim(session, version, passwords, owed, onOwnLoop));
  }

  /** The fence then closes the connection. */
  private void evict(Connection connection, SessionThrottle sessionThrottle, String reason) {
    sessionThrottle.bar();
    EvictionWork.start(context, connection.lease().session(), random, reason);
  }

  private List<ActiveLimit> limitsOn(Connection connection) {
    return rules.limits().stream()
        .filter(it -> it.rule().subject().covers(connection.credentials()))
        .toList();
  }

  private List<Subject> bansOn(Connection connection) {
    return rules.banned().stream().filter(it -> it.covers(connection.credentials())).toList();
  }

  private static List<ActiveLimit> onSessions(List<ActiveLimit> limits) {
    return limits.stream().filter(it -> it.rule().sessions() > 0).toList();
  }
}
