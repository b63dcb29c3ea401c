package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A few callers take writes from one queue, which grows whether or not the store keeps up. */
class BacklogTest {
  private static final int CALLERS = 4;
  private static final int PEAK_SECONDS = 5;
  private static final int OUTAGE_SECONDS = 4;

  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private int queued;
  private int underWay;
  private int committed;
  private double peakPerSecond;

  @BeforeEach
  void findThePeak() {
    IntStream.range(0, 3)
        .forEach(
            it ->
                story.cluster.disks[it].setSyncTime(
                    story.cluster.simulation, Duration.ofMillis(10)));
    queued = Integer.MAX_VALUE;
    story.client.loop().execute(this::send);
    story.letPass(PEAK_SECONDS * 1000);
    peakPerSecond = (double) committed / PEAK_SECONDS;
    queued = 0;
  }

  /** At 80% of the peak, each second that is lost takes four to make up. */
  @Test
  void aBacklogIsWorkedOffAtThePeakRate() {
    assertThat(timeToCatchUpAt(0.8)).isLessThan(Duration.ofSeconds(5 * OUTAGE_SECONDS));
  }

  /** Only what the peak leaves over can go to a backlog: at 97%, a second takes 32 to make up. */
  @Test
  void soItIsNearThePeak() {
    assertThat(timeToCatchUpAt(0.97)).isLessThan(Duration.ofSeconds(40 * OUTAGE_SECONDS));
  }

  private Duration timeToCatchUpAt(double shareOfPeak) {
    offerEvery(Duration.ofNanos((long) (1e9 / (shareOfPeak * peakPerSecond))));
    IntStream.range(0, 3).forEach(it -> story.cluster.process(it).pause());
    story.letPass(OUTAGE_SECONDS * 1000);
    IntStream.range(0, 3).forEach(it -> story.cluster.process(it).resume());
    return story.time(
        () -> story.cluster.simulation.runUntil(() -> queued == 0, Duration.ofSeconds(200)));
  }

  private void offerEvery(Duration gap) {
    story
        .client
        .loop()
        .schedule(
            gap,
            () -> {
              queued++;
              send();
              offerEvery(gap);
            });
  }

  private void send() {
    for (; queued > 0 && underWay < CALLERS; queued--) {
      underWay++;
      var write = Transaction.blind(List.of(new Mutation.Set(Story.key(0), new byte[1])));
      story
          .client
          .store()
          .commit(
              write,
              outcome -> {
                underWay--;
                committed += outcome instanceof Outcome.Committed ? 1 : 0;
                send();
              });
    }
  }
}
