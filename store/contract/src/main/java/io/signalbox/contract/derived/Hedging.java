package io.signalbox.contract.derived;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sends a call again without waiting for its outcome. A store may fail calls at random, and be slow
 * to say so, while sessions go on aging. So all that keeps a session alive or ends it is hedged,
 * and in this one way: if ticks got through more easily than heartbeats and handshakes, live
 * sessions would expire. The more attempts fail, the more copies go at once.
 */
public final class Hedging {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /**
   * They end within the half second after which a wait is taken for an outage, and so hide none.
   */
  private static final int ROUNDS = 8;

  /** A round has so many copies that all fail no more often than this. */
  private static final double FAILURE_RATE_OF_A_ROUND = 0.25;

  /** It takes nine copies in a round. A store that fails more is taken to be out. */
  public static final double MAX_FAILURE_RATE = 0.85;

  private static final double LOSSY_RATE = 0.1;

  private static final Duration WARY = Duration.ofSeconds(5);

  /** The attempts over which the rate of failures is averaged. */
  private static final int RECENT_ATTEMPTS = 128;

  private final Loop loop;
  private final int maxWeight;
  private long waryUntilNanos;

  /** Among the attempts of calls that have succeeded, so that no outage counts. */
  private double failureRate;

  private int weightUnderWay;

  /**
   * The copies that are under way weigh no more than this for each copy of a round, so that they
   * swamp no store.
   */
  public Hedging(Loop loop, int maxWeight) {
    this.loop = loop;
    this.maxWeight = maxWeight;
    this.waryUntilNanos = loop.nowNanos();
  }

  /** Whether an attempt has failed lately. */
  public boolean isWary() {
    return loop.nowNanos() - waryUntilNanos < 0;
  }

  /** Whether so many fail at random that a copy should not wait for a failure. No outage counts. */
  public boolean isLossy() {
    return isWary() && failureRate > LOSSY_RATE;
  }

  /** Whether more fail at random than copies make up for. */
  public boolean failsTooOften() {
    return failureRate > MAX_FAILURE_RATE;
  }

  private int copiesOfARound() {
    double rate = Math.clamp(failureRate, FAILURE_RATE_OF_A_ROUND, MAX_FAILURE_RATE);
    return (int) Math.ceil(Math.log(FAILURE_RATE_OF_A_ROUND) / Math.log(rate));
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
    private int roundsLeft;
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
        roundsLeft = ROUNDS;
        loop.schedule(INTERVAL, () -> copy(weight));
      }
    }

    private void copy(int weight) {
      if (isAnswered) {
        return;
      }
      int copies = copiesOfARound();
      for (int i = 0;
          i < copies && (weightUnderWay + weight <= maxWeight * copies || underWay == 0);
          i++) {
        send(weight);
      }
      if (--roundsLeft > 0) {
        loop.schedule(INTERVAL, () -> copy(weight));
      }
    }

    private void send(int weight) {
      weightUnderWay += weight;
      underWay++;
      attempts++;
      attempt.accept(
          result -> {
            weightUnderWay -= weight;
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
      if (!isAnswered && (!hasFailed || underWay + roundsLeft == 0)) {
        isAnswered = true;
        done.accept(result);
      }
    }
  }
}
