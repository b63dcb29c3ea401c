package io.signalbox.cli.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.search.Search;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on a node's main thread for as long as the node lives. It logs each change in the node's
 * readiness, and has the node hand over its work when a signal asks the process to end.
 */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

  /** So also the least time between two lines about the same thing. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private static final Role.Readiness STUCK =
      new Role.Readiness(
          false,
          "A thread has had no turn for 5 s. Look for a frozen or swapping machine, a full heap or"
              + " a hung disk");

  private final List<Role> roles;
  private final Runnable lastly;
  private final Supplier<Duration> maxStopping;
  private final List<LoggedCounter> counters;
  private final Map<Role, Role.Readiness> logged = new HashMap<>();
  private volatile boolean stopping;

  /**
   * Roles stop in the opposite order to the list's.
   *
   * @param lastly what to do once they have stopped
   * @param maxStopping after this long the process ends even if its loops are stuck
   */
  public HealthMonitor(
      List<Role> roles, Runnable lastly, Supplier<Duration> maxStopping, MeterRegistry meters) {
    this.roles = List.copyOf(roles);
    this.lastly = lastly;
    this.maxStopping = maxStopping;
    this.counters =
        List.of(
            new LoggedCounter(
                meters.find("signalbox.sessions.expired"),
                "Sessions that expired, their clients silent for a whole timeout: {}"),
            new LoggedCounter(
                meters.find("signalbox.connections.overrun"),
                "Connections closed, their requests or unread replies too many for the heap: {}"),
            new LoggedCounter(
                meters.find("signalbox.requests.refused"),
                "Requests refused, since more come than the cluster can serve: {}"),
            new LoggedCounter(
                meters.find("signalbox.watches.refused"),
                "Requests for watches refused, for want of room in this server or the store: {}"),
            new LoggedCounter(
                meters.find("signalbox.reads.refused"),
                "Reads refused, their answers too large for this server's heap: {}"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stopping"));
  }

  /** Waits a little, and logs what has changed. */
  public void keep() {
    LockSupport.parkNanos(PAUSE.toNanos());
    roles.forEach(this::logChange);
    counters.forEach(LoggedCounter::logGrowth);
  }

  /** As {@link #keep} last found every role. */
  public boolean isReady() {
    return logged.values().stream().allMatch(Role.Readiness::isReady);
  }

  private void logChange(Role role) {
    Role.Readiness now =
        role.readiness()
            .completeOnTimeout(STUCK, MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!stopping && !now.equals(logged.put(role, now))) {
      (now.isReady() ? LOG.atInfo() : LOG.atWarn()).log(now.text());
    }
  }

  private void stop() {
    stopping = true;
    Thread work = Thread.ofPlatform().name("drain").start(this::drain);
    try {
      if (work.join(maxStopping.get())) {
        // Service managers take the JVM's own status after a signal for a failure.
        Runtime.getRuntime().halt(0);
      }
      LOG.warn("Stopping without having passed on this node's work: its threads are stuck");
    } catch (InterruptedException impossible) {
      Thread.currentThread().interrupt();
    }
  }

  private void drain() {
    roles.forEach(Role::expectStop);
    roles.reversed().forEach(Role::prepareToStop);
    lastly.run();
  }

  /** A count of things that are too many for a line each. */
  private static final class LoggedCounter {
    /** A store node has none of them. */
    private final Optional<Counter> counter;

    private final String format;
    private long logged;

    LoggedCounter(Search search, String format) {
      this.counter = Optional.ofNullable(search.counter());
      this.format = format;
    }

    void logGrowth() {
      long growth = counter.map(it -> (long) it.count()).orElse(0L) - logged;
      if (growth > 0) {
        logged += growth;
        LOG.info(format, growth);
      }
    }
  }
}
