package io.signalbox.server.expiry;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link Timekeeper}'s handle on a store that may fail some reads at random, and be slow to say
 * so. A tick or a cleanup makes several in a row, and would start again at each failure. So for a
 * while after a failure, a read that is not answered promptly is sent again.
 */
public final class HedgedReads extends ForwardingStore {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** Under the half second that the clock counts of any outage, so that none is hidden from it. */
  private static final Duration SPAN = Duration.ofMillis(400);

  private static final Duration WARY = Duration.ofSeconds(5);

  /** The answers over which the rate of failures is averaged. */
  private static final int RECENT_ANSWERS = 128;

  /** Past this a handshake, whose reads are not hedged, may not get through in time. */
  private static final double MAX_FAILURE_RATE = 0.42;

  /** No budget counts their answers. */
  private static final int MAX_COPIES_UNDER_WAY = 32;

  private final Loop loop;
  private long waryUntilNanos;

  /** Among the attempts of reads that have succeeded, so that no outage counts. */
  private double failureRate;

  private int copiesUnderWay;

  public HedgedReads(Loop loop, Store store) {
    super(store);
    this.loop = loop;
    this.waryUntilNanos = loop.nowNanos();
  }

  /** Whether so many reads fail at random that the store is as good as out for a client. */
  boolean failTooOften() {
    return failureRate > MAX_FAILURE_RATE;
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    new Read(answer -> store.read(version, queries, answer), done).start();
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    new Read(answer -> store.readFresh(queries, answer), done).start();
  }

  private final class Read {
    private final Consumer<Consumer<ReadResult>> call;
    private final Consumer<ReadResult> done;
    private final long sentNanos = loop.nowNanos();
    private boolean isCopying = sentNanos - waryUntilNanos < 0;
    private boolean isAnswered;
    private int attemptsUnderWay;
    private int attempts;
    private int failures;

    Read(Consumer<Consumer<ReadResult>> call, Consumer<ReadResult> done) {
      this.call = call;
      this.done = done;
    }

    void start() {
      attemptsUnderWay++;
      call.accept(this::onResult);
      if (isCopying) {
        loop.schedule(INTERVAL, this::copy);
      }
    }

    private void copy() {
      isCopying = !isAnswered && loop.nowNanos() - sentNanos <= SPAN.toNanos();
      if (!isCopying) {
        answerIfFinal(ReadResult.Failed.UNAVAILABLE);
        return;
      }
      if (copiesUnderWay < MAX_COPIES_UNDER_WAY) {
        copiesUnderWay++;
        attemptsUnderWay++;
        call.accept(
            result -> {
              copiesUnderWay--;
              onResult(result);
            });
      }
      loop.schedule(INTERVAL, this::copy);
    }

    private void onResult(ReadResult result) {
      attemptsUnderWay--;
      attempts++;
      if (result == ReadResult.Failed.UNAVAILABLE) {
        failures++;
        waryUntilNanos = loop.nowNanos() + WARY.toNanos();
      }
      if (attemptsUnderWay == 0 && failures < attempts) {
        failureRate += (failures - attempts * failureRate) / RECENT_ANSWERS;
      }
      answerIfFinal(result);
    }

    private void answerIfFinal(ReadResult result) {
      boolean mayYetSucceed =
          result == ReadResult.Failed.UNAVAILABLE && (isCopying || attemptsUnderWay > 0);
      if (!isAnswered && !mayYetSucceed) {
        isAnswered = true;
        done.accept(result);
      }
    }
  }
}
