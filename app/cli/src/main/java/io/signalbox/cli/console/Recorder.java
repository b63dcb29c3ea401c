package io.signalbox.cli.console;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;

import io.signalbox.cli.inspect.HealthJudge;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.report.Past;
import io.signalbox.server.schema.sessions.ServerMember;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's copy of the cluster's {@link Past}. Every ten seconds the server with the lowest
 * id looks at the cluster, and the others copy from it, or look themselves if it does not answer.
 * That server, and any new one, first takes in what every other has. So the day outlasts a rolling
 * restart, and has what was seen while its keeper was away. Run it about once a second.
 */
public final class Recorder implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);

  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /** Servers' wall clocks differ by less than this. */
  private static final Duration MAX_SKEW = Duration.ofMinutes(1);

  /** A new server copies within a second of being ready. */
  private static final Duration MAX_HANDOVER = Duration.ofSeconds(3);

  /** Fewer are not worth a wait, and the others' next round may not even have come. */
  private static final int MIN_HANDED_POINTS = 3;

  private static final Duration HANDOVER_PAUSE = Duration.ofMillis(100);

  private final ServerAdmin server;
  private final Supplier<Questions> questions;
  private final HealthJudge judge;

  /** The time of the last point that each other server has given. */
  private final Map<ServerMember, Long> copiedThrough = new ConcurrentHashMap<>();

  private long dueNanos = System.nanoTime();
  private boolean hasBegun;
  private volatile boolean isBusy;

  Recorder(ServerAdmin server, Supplier<Questions> questions, HealthJudge judge) {
    this.server = server;
    this.questions = questions;
    this.judge = judge;
    server.setPast(Past.NONE);
  }

  @Override
  public void run() {
    if (!isBusy && System.nanoTime() - dueNanos >= 0 && server.hasTicked()) {
      isBusy = true;
      // The first round only copies, since a cluster that is just starting would seem unwell.
      boolean mayLook = hasBegun;
      hasBegun = true;
      dueNanos = System.nanoTime() + INTERVAL.toNanos() / (mayLook ? 1 : 5);
      Thread.ofPlatform().name("recorder").daemon().start(() -> recordOrSkip(mayLook));
    }
  }

  private void recordOrSkip(boolean mayLook) {
    try {
      record(mayLook);
    } catch (RuntimeException failure) {
      LOG.debug("The console's past gets a gap", failure);
    } finally {
      isBusy = false;
    }
  }

  private void record(boolean mayLook) {
    long latestMillis = System.currentTimeMillis() + MAX_SKEW.toMillis();
    Past past = server.past().orElseThrow().through(latestMillis);
    boolean isNew = past.points().isEmpty();
    List<ServerMember> others = server.otherServers();
    Optional<ServerMember> keeper =
        others.stream()
            .filter(it -> it.id() < server.self().id())
            .min(Comparator.comparingLong(ServerMember::id));
    copiedThrough.keySet().retainAll(others);
    copiedThrough.values().removeIf(millis -> millis > latestMillis);
    Map<ServerMember, CompletableFuture<List<Past>>> asked = new HashMap<>();
    for (ServerMember other : isNew || keeper.isEmpty() ? others : List.of(keeper.get())) {
      asked.put(other, server.askForPast(List.of(other), copiedThrough.getOrDefault(other, 0L)));
    }
    for (var each : asked.entrySet()) {
      for (Past answer : each.getValue().join()) {
        Past copy = answer.through(latestMillis);
        if (!copy.points().isEmpty()) {
          copiedThrough.put(each.getKey(), copy.endMillis());
          past = past.with(copy);
          server.setPast(past);
        }
      }
    }
    // Two rounds may fall between two of the keeper's, so one answer without news means nothing.
    boolean isKept = System.currentTimeMillis() - past.endMillis() < 2 * INTERVAL.toMillis();
    boolean hasKeeper = keeper.map(asked::get).filter(it -> !it.join().isEmpty()).isPresent();
    if (mayLook && (!hasKeeper || (!isNew && !isKept))) {
      server.setPast(past.with(look(past)));
    }
  }

  /**
   * Before its server stops, gives the others a moment to copy the past, if none is known to have.
   */
  public void handOver() {
    long endNanos = System.nanoTime() + MAX_HANDOVER.toNanos();
    while (isOnlyCopy() && endNanos - System.nanoTime() > 0) {
      List<Past> copies =
          server
              .askForPast(server.otherServers(), 0)
              .completeOnTimeout(List.of(), endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              .join();
      if (copies.isEmpty() || copies.stream().anyMatch(it -> !it.points().isEmpty())) {
        return;
      }
      LockSupport.parkNanos(HANDOVER_PAUSE.toNanos());
    }
  }

  private boolean isOnlyCopy() {
    return server.past().orElseThrow().points().size() >= MIN_HANDED_POINTS
        && server.otherServers().stream().noneMatch(copiedThrough::containsKey);
  }

  private Past look(Past past) {
    Supplier<StoreSummary> asked = questions.get().beginAskingStore();
    Overview overview = questions.get().ask(Inspector::overviewSinceLast);
    StoreSummary store = asked.get();
    long nowMillis = System.currentTimeMillis();
    Chronicle chronicle = new Chronicle(past, nowMillis);
    chronicle.noteServers(overview, past.points().isEmpty() ? 0 : nowMillis - past.endMillis());
    chronicle.noteStore(store);
    chronicle.noteHealth(judge.judge(overview, store));
    try {
      if (overview.tree().isPresent()) {
        chronicle.noteRestrictions(questions.get().ask(it -> it.restrictions(OPERATOR)));
      }
    } catch (InspectionFailure _) {
      // The next look sees any change.
    }
    return chronicle.with(overview);
  }
}
