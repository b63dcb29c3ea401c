package io.signalbox.server.clock;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.ExpiryIndex.Membership;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoreProbe;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server's <i>ticks</i>: small transactions, ten times a second, which show that the store
 * can do all that a heartbeat needs. Sessions age only while ticks succeed. Each tick costs one
 * commit, and then one read of the membership table and of a {@link StoreProbe} at the version of
 * that commit.
 *
 * <p>Ticks overlap, so a store that is slow confirms as many as one that is quick. Each is tried
 * until it succeeds, and they are confirmed in order, so one that has met a part of the store that
 * is out holds up all the others.
 *
 * <p>A store may also fail some calls at random, and be slow to say so. That is no outage, since a
 * heartbeat gets through in a few attempts. So while most attempts succeed, a tick that has failed
 * or been overtaken is sent again at every interval, without waiting for its outcome.
 */
public final class Ticker {
  /** How often the clock moves, and so how late an expiry may begin. */
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private static final long MAX_UNDER_WAY = StoreClock.MAX_SLOW_STEP.dividedBy(INTERVAL);

  /** Outcomes over which it is judged whether the store mostly works: some three seconds' worth. */
  private static final int RECENT_OUTCOMES = 48;

  /** Past this a handshake, which makes its attempts in a row, may not get through in time. */
  private static final double MAX_FAILURE_RATE = 0.55;

  /** What has not succeeded by then has met a part of the store that is out. */
  private static final int MAX_HURRIED_ATTEMPTS = 10;

  /**
   * Some ticks that were confirmed together, as the newest of them saw the store.
   *
   * @param sentNanos is no later than the version
   * @param metFailure whether any of them had to be tried again
   * @param mostlyWorks whether most recent attempts have succeeded
   */
  public record Confirmed(
      int count,
      long version,
      Membership membership,
      long sentNanos,
      boolean metFailure,
      boolean mostlyWorks) {}

  private final StoreContext context;
  private final RandomGenerator random;
  private final Consumer<TransactionBuilder> payload;
  private final Consumer<Confirmed> listener;
  private final Deque<Tick> underWay = new ArrayDeque<>();
  private long begun;
  private long confirmedVersion;

  /** A moving average. */
  private double failureRate;

  /** The payload adds what else each attempt is to write. */
  public Ticker(
      StoreContext context,
      RandomGenerator random,
      Consumer<TransactionBuilder> payload,
      Consumer<Confirmed> listener) {
    this.context = context;
    this.random = random;
    this.payload = payload;
    this.listener = listener;
  }

  /** Goes on for as long as the loop runs. */
  public void start() {
    boolean failing = !underWay.isEmpty() && underWay.getFirst().metFailure;
    if (mostlyWorks()) {
      hurryStragglers();
    }
    if ((!failing || mostlyWorks()) && underWay.size() < MAX_UNDER_WAY) {
      underWay.add(new Tick(new StoreProbe(begun++, random)));
      underWay.getLast().commit();
    }
    context.loop().schedule(INTERVAL, this::start);
  }

  private boolean mostlyWorks() {
    return failureRate < MAX_FAILURE_RATE;
  }

  private void hurryStragglers() {
    boolean isOvertaken = false;
    for (Tick tick : List.copyOf(underWay).reversed()) {
      if (tick.membership != null) {
        isOvertaken = true;
      } else if ((isOvertaken || tick.metFailure) && tick.attempts < MAX_HURRIED_ATTEMPTS) {
        tick.commit();
      }
    }
  }

  private void noteOutcome(boolean failed) {
    failureRate += ((failed ? 1 : 0) - failureRate) / RECENT_OUTCOMES;
  }

  private void confirmInOrder() {
    Tick newest = null;
    int count = 0;
    boolean metFailure = false;
    while (!underWay.isEmpty() && underWay.getFirst().membership != null) {
      Tick tick = underWay.remove();
      count++;
      metFailure |= tick.metFailure;
      newest = newest == null || tick.version >= newest.version ? tick : newest;
    }
    if (newest != null && newest.version > confirmedVersion) {
      confirmedVersion = newest.version;
      listener.accept(
          new Confirmed(
              count,
              newest.version,
              requireNonNull(newest.membership),
              newest.sentNanos,
              metFailure,
              mostlyWorks()));
    }
  }

  private final class Tick {
    private final StoreProbe probe;
    private long sentNanos;
    private long version;
    private boolean metFailure;
    private int attempts;
    private int attemptsUnderWay;

    /** Null until it has succeeded. */
    private @Nullable Membership membership;

    Tick(StoreProbe probe) {
      this.probe = probe;
    }

    void commit() {
      TransactionBuilder builder = new TransactionBuilder();
      payload.accept(builder);
      probe.write(builder);
      Attempt attempt = new Attempt(attempts++ == 0, context.loop().nowNanos());
      attemptsUnderWay++;
      context.store().commit(builder.toTransaction(0, 1), outcome -> onOutcome(attempt, outcome));
    }

    private void onOutcome(Attempt attempt, Outcome outcome) {
      if (outcome instanceof Outcome.Committed committed) {
        read(attempt, new ReadView(context.store(), context.tables(), committed.version()));
      } else {
        onFailure();
      }
    }

    private void read(Attempt attempt, ReadView view) {
      long misses = view.misses();
      probe.want(view);
      Membership seen = view.get(context.tables().expiry().membership());
      if (view.misses() != misses) {
        view.load(() -> read(attempt, view), this::onFailure);
        return;
      }
      noteOutcome(false);
      if (membership == null) {
        membership = seen;
        version = view.version();
        sentNanos = attempt.sentNanos;
        metFailure = !attempt.isFirst;
        confirmInOrder();
      }
    }

    private void onFailure() {
      noteOutcome(true);
      attemptsUnderWay--;
      if (membership == null) {
        metFailure = true;
        context.loop().schedule(INTERVAL, this::retry);
      }
    }

    private void retry() {
      if (membership == null && attemptsUnderWay == 0) {
        commit();
      }
    }
  }

  private record Attempt(boolean isFirst, long sentNanos) {}
}
