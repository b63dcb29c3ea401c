package io.signalbox.server.clock;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.derived.Hedging;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.StoreProbe;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ExpiryIndex.Membership;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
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
 * heartbeat gets through in a few attempts. So while enough attempts succeed, a tick that has
 * failed or been overtaken is {@linkplain Hedging hedged}. One that has not succeeded by then has
 * met an outage.
 */
public final class Ticker {
  /** How often the clock moves, and so how late an expiry may begin. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  private static final long MAX_UNDER_WAY = StoreClock.MAX_SLOW_STEP.dividedBy(INTERVAL);

  /** Outcomes over which it is judged whether the store is out. */
  private static final int RECENT_OUTCOMES = 48;

  /** Past this, more attempts would only burden a store that is coming back. */
  private static final double FAILURE_RATE_OF_AN_OUTAGE = 0.95;

  /**
   * Some ticks that were confirmed together, as the newest of them saw the store.
   *
   * @param sentNanos is no later than the version
   * @param firstSentNanos when the first successful attempt was sent, of theirs or of a later tick
   * @param metFailure whether any of them had to be tried again
   * @param mostlyWorks whether enough recent attempts have succeeded for hedging to make up for the
   *     rest
   */
  public record Confirmed(
      int count,
      long version,
      Membership membership,
      long sentNanos,
      long firstSentNanos,
      boolean metFailure,
      boolean mostlyWorks) {}

  private final StoreContext context;
  private final Store store;
  private final RandomGenerator random;
  private final Consumer<TransactionBuilder> payload;
  private final Consumer<Confirmed> listener;
  private final Hedging hedging;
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
    this.store = context.unpacedStore();
    this.random = random;
    this.payload = payload;
    this.listener = listener;
    this.hedging = new Hedging(context.loop(), 0);
  }

  /** Goes on for as long as the loop runs. */
  public void start() {
    boolean failing = !underWay.isEmpty() && underWay.getFirst().metFailure;
    if (!isOut()) {
      hedgeStragglers();
    }
    if (!(failing && isOut()) && underWay.size() < MAX_UNDER_WAY) {
      underWay.add(new Tick(new StoreProbe(begun++, random)));
    }
    context.loop().schedule(INTERVAL, this::start);
  }

  private boolean isOut() {
    return failureRate > FAILURE_RATE_OF_AN_OUTAGE;
  }

  private void hedgeStragglers() {
    boolean isOvertaken = false;
    for (Tick tick : underWay.reversed()) {
      if (tick.seen != null) {
        // Dear reads are overtaken when there are too many, and copies would add to them.
        isOvertaken = !store.hasDearReads();
      } else if (hedging.isLossy() || ((isOvertaken || tick.metFailure) && !tick.wasHedged)) {
        tick.wasHedged = true;
        tick.call.hedge(0);
      }
    }
  }

  private void noteOutcome(boolean failed) {
    failureRate += ((failed ? 1 : 0) - failureRate) / RECENT_OUTCOMES;
  }

  private void confirmInOrder() {
    Seen newest = null;
    int count = 0;
    boolean metFailure = false;
    long firstSentNanos = context.loop().nowNanos();
    for (Tick tick : underWay) {
      firstSentNanos += tick.seen == null ? 0 : Math.min(0, tick.seen.sentNanos - firstSentNanos);
    }
    while (!underWay.isEmpty() && underWay.getFirst().seen instanceof Seen seen) {
      count++;
      metFailure |= underWay.remove().metFailure;
      newest = newest == null || seen.version >= newest.version ? seen : newest;
    }
    if (newest != null && newest.version > confirmedVersion) {
      confirmedVersion = newest.version;
      listener.accept(
          new Confirmed(
              count,
              newest.version,
              newest.membership,
              newest.sentNanos,
              firstSentNanos,
              metFailure,
              !isOut() && !hedging.failsTooOften()));
    }
  }

  private record Seen(long version, Membership membership, long sentNanos, boolean isFirst) {}

  private final class Tick {
    private final StoreProbe probe;
    private Hedging.Call<Optional<Seen>> call;
    private boolean wasSent;
    private boolean wasHedged;
    private boolean metFailure;

    /** Null until it has succeeded. */
    private @Nullable Seen seen;

    Tick(StoreProbe probe) {
      this.probe = probe;
      this.call = call();
    }

    private Hedging.Call<Optional<Seen>> call() {
      return hedging.call(this::commit, Optional::isEmpty, this::onResult);
    }

    private void commit(Consumer<Optional<Seen>> done) {
      TransactionBuilder builder = new TransactionBuilder();
      payload.accept(builder);
      probe.write(builder);
      Consumer<Optional<Seen>> noted = result -> noteOutcome(result.isEmpty());
      Attempt attempt = new Attempt(!wasSent, context.loop().nowNanos(), noted.andThen(done));
      wasSent = true;
      store.commit(builder.toTransaction(0, 1), outcome -> onOutcome(attempt, outcome));
    }

    private void onOutcome(Attempt attempt, Outcome outcome) {
      if (outcome instanceof Outcome.Committed committed) {
        read(attempt, new ReadView(store, context.tables(), committed.version()));
      } else {
        attempt.fail();
      }
    }

    private void read(Attempt attempt, ReadView view) {
      long misses = view.misses();
      probe.want(view);
      Membership membership = view.get(context.tables().expiry().membership());
      if (view.misses() != misses) {
        view.load(() -> read(attempt, view), attempt::fail);
      } else {
        attempt.done.accept(
            Optional.of(new Seen(view.version(), membership, attempt.sentNanos, attempt.isFirst)));
      }
    }

    private void onResult(Optional<Seen> result) {
      seen = result.orElse(null);
      metFailure = seen == null || !seen.isFirst;
      if (seen == null) {
        call = call();
      }
      confirmInOrder();
    }
  }

  private record Attempt(boolean isFirst, long sentNanos, Consumer<Optional<Seen>> done) {
    void fail() {
      done.accept(Optional.empty());
    }
  }
}
