package io.signalbox.server.clock;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sends a call again without waiting for its outcome. A store may fail calls at random, and be slow
 * to say so, while sessions go on aging. So heartbeats, ticks and the reads of expiry are hedged,
 * and all in this one way: if ticks got through more easily than heartbeats, live sessions would
 * expire.
 */
public final class Hedging {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** They end within the half second that the clock counts of any outage, and so hide none. */
  private static final int COPIES = 8;

  private static final Duration WARY = Duration.ofSeconds(5);

  /** The attempts over which the rate of failures is averaged. */
  private static final int RECENT_ATTEMPTS = 128;

  private final Loop loop;
  private long waryUntilNanos;
  private double failureRate;
  private int spareWeight;

  /** The copies that are under way weigh no more than this, so that they swamp no store. */
  public Hedging(Loop loop, int maxWeight) {
    this.loop = loop;
    this.spareWeight = maxWeight;
    this.waryUntilNanos = loop.nowNanos();
  }

  /** Whether an attempt has failed lately. */
  public boolean isWary() {
    return loop.nowNanos() - waryUntilNanos < 0;
  }

  /** Among the attempts of calls that have succeeded, so that no outage counts. */
  public double failureRate() {
    return failureRate;
  }

  /** Makes one attempt. It answers with the first result that is no failure, or else the last. */
  public <R> Call<R> call(Consumer<Consumer<R>> attempt, Predicate<R> isFailure, Consumer<R> done) {
    Call<R> call = new Call<>(attempt, isFailure, done);
    call.send(0);
    return call;
  }

  /** One call, with all its attempts. */
  public final class Call<R> {
    private final Consumer<Consumer<R>> attempt;
    private final Predicate<R> isFailure;
    private final Consumer<R> done;
    private boolean isHedged;
    private boolean isAnswered;
    private int copiesLeft;
    private int underWay;
    private int attempts;
    private int failures;

    private Call(Consumer<Consumer<R>> attempt, Predicate<R> isFailure, Consumer<R> done) {
      this.attempt = attempt;
      this.isFailure = isFailure;
      this.done = done;
    }

    /** Sends copies for a while, unless that has been done, or until it is answered. */
    public void hedge(int weight) {
      if (!isHedged) {
        isHedged = true;
        copiesLeft = COPIES;
        loop.schedule(INTERVAL, () -> copy(weight));
      }
    }

    private void copy(int weight) {
      if (isAnswered) {
        return;
      }
      if (weight <= spareWeight || underWay == 0) {
        send(weight);
      }
      if (--copiesLeft > 0) {
        loop.schedule(INTERVAL, () -> copy(weight));
      }
    }

    private void send(int weight) {
      spareWeight -= weight;
      underWay++;
      attempts++;
      attempt.accept(
          result -> {
            spareWeight += weight;
            underWay--;
            onResult(result);
          });
    }

    private void onResult(R result) {
      boolean hasFailed = isFailure.test(result);
      if (hasFailed) {
        failures++;
        waryUntilNanos = loop.nowNanos() + WARY.toNanos();
      }
      if (underWay == 0 && failures < attempts) {
        failureRate += (failures - attempts * failureRate) / RECENT_ATTEMPTS;
      }
      if (!isAnswered && (!hasFailed || underWay + copiesLeft == 0)) {
        isAnswered = true;
        done.accept(result);
      }
    }
  }
}
