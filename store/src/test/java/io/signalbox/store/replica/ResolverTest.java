package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Writer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResolverTest {
  private static final Layout LAYOUT = new Layout(1, 1, 1);

  @Test
  void aCrowdedTableFindsFalseConflictsButMissesNoTrueOne() {
    assertThat(countFalseConflicts(4)).isGreaterThan(1000);
  }

  @Test
  void aRoomyTableFindsOnlyTrueOnes() {
    assertThat(countFalseConflicts(1 << 12)).isZero();
  }

  @Test
  void aVersionAgesByRoundsAloneEvenAcrossRoundsThatNoLaneUsed() {
    Resolver resolver = new Resolver(Resolver.emptyState(16));
    long read = Rounds.firstOfPeriod(3) + 7;
    assertThat(judge(resolver, key(1), key(2), read, Rounds.firstOfPeriod(8) - 1))
        .isEqualTo(Calls.COMMITTED);
    assertThat(judge(resolver, key(1), key(2), read, Rounds.firstOfPeriod(8) + 5))
        .isEqualTo(Calls.TOO_OLD);
  }

  private static int countFalseConflicts(int buckets) {
    SplittableRandom random = new SplittableRandom(1);
    Resolver resolver = new Resolver(Resolver.emptyState(buckets));
    Map<Key, Long> lastWrites = new HashMap<>();
    int falseConflicts = 0;
    for (long round = 100; round < 20_000; round++) {
      Key read = key(random.nextInt(200));
      Key written = key(random.nextInt(200));
      long readRound = round - 1 - random.nextInt(99);
      boolean committed = judge(resolver, read, written, readRound, round) == Calls.COMMITTED;
      if (lastWrites.getOrDefault(read, 0L) > readRound) {
        assertThat(committed).isFalse();
      } else if (committed) {
        lastWrites.put(written, round);
      } else {
        falseConflicts++;
      }
    }
    return falseConflicts;
  }

  private static byte judge(Resolver resolver, Key read, Key written, long readRound, long round) {
    List<Mutation> clear = List.of(new Mutation.Clear(written));
    Writer body = new Writer(64);
    BatchFormat.put(
        body,
        new Transaction(Rounds.version(readRound), List.of(read), List.of(), clear, 1),
        LAYOUT);
    return resolver.judge(new Batch(1, round, BatchFormat.join(List.of(body.finish()))))[0];
  }

  private static Key key(int number) {
    return new Key(Integer.toString(number).getBytes(StandardCharsets.UTF_8));
  }
}
