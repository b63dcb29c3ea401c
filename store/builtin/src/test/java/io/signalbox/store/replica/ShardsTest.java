package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.Loop;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which thread does the shards' work, by how much of it there is. */
class ShardsTest {
  private static final int SHARDS = 4;
  private static final long ROUND_NANOS = 1_000_000;
  private static final int ROUNDS = 1000;

  private final List<CountingLoop> loops =
      Stream.generate(CountingLoop::new).limit(SHARDS).toList();
  private long nowNanos;
  private long taskNanos;
  private long lentNanos;

  @Test
  void littleWorkWakesNoThread() {
    runRounds(0.2);

    assertThat(loops).allMatch(loop -> loop.wakeUps == 0);
  }

  @Test
  void moreWorkWakesOnlyAsManyAsItNeeds() {
    runRounds(0.4);

    assertThat(loops.get(0).wakeUps).isGreaterThan(ROUNDS * 9 / 10);
    assertThat(loops.get(2).wakeUps + loops.get(3).wakeUps).isZero();
  }

  @Test
  void aFloodLeavesTheMainLoopMostOfItsTime() {
    runRounds(20);

    assertThat(lentNanos).isLessThan(nowNanos / 3);
  }

  private void runRounds(double coresOfWork) {
    taskNanos = (long) (coresOfWork * ROUND_NANOS / SHARDS);
    var member = new Member(0, new Address("store", 1), "", true, false);
    Layout layout = Planner.first(List.of(member), 3, SHARDS);
    var random = new SplittableRandom(1);
    var context =
        new NodeContext(
            0,
            layout,
            new KeyHasher(1, layout),
            StoreTuning.DEFAULT,
            new SimulatedDisk(random),
            new CountingLoop(),
            null,
            random);
    Shards shards = new Shards(context, List.<Loop>copyOf(loops), new HeapMemory());
    List<Lookup> lookups = IntStream.range(0, SHARDS).mapToObj(ShardsTest::lookupOf).toList();
    for (int round = 1; round <= ROUNDS; round++) {
      shards.serve(new Nobody(), lookups, 0);
      nowNanos = Math.max(nowNanos, round * ROUND_NANOS);
    }
  }

  private static Lookup lookupOf(int partition) {
    Lookup lookup = new Lookup();
    lookup.partition = partition;
    return lookup;
  }

  private final class CountingLoop implements Loop {
    int wakeUps;

    @Override
    public void execute(Runnable task) {
      wakeUps++;
    }

    @Override
    public void executeEagerly(Runnable task) {
      nowNanos += taskNanos;
      lentNanos += taskNanos;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long nowNanos() {
      return nowNanos;
    }
  }

  static final class Nobody implements ClientHandle {
    @Override
    public void send(Message.ToClient message) {}

    @Override
    public void settle(int cost) {}
  }
}
