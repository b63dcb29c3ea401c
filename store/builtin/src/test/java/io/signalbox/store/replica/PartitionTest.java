package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PartitionTest {
  private static final Range ALL = new Range(new Key(new byte[0]), new Key(new byte[] {-1}));
  private static final int ROUNDS_KEPT = 5;

  @Property(tries = 100, seed = "1")
  void everyLivingRoundReadsAsASortedMapDidAndNothingElseIsKept(@ForAll long seed) {
    Rig rig = new Rig(seed, 3);
    for (int i = 0; i < 150; i++) {
      rig.advance();
      int round = Math.max(0, rig.round() - rig.random.nextInt(ROUNDS_KEPT + 1));
      assertHolds(rig.partition, round, rig.rounds.get(round));
    }
    WholeKeys.apply(rig.partition, new Mutation.ClearRange(ALL), Rounds.versionstamp(1000, 0));
    for (int i = 0; i < 10; i++) {
      rig.partition.pages.tidy(1000);
    }
    assertThat(rig.partition.index.size()).isZero();
    assertThat(rig.partition.pages.usedBytes()).isZero();
  }

  @Property(tries = 100, seed = "1")
  void aCheckpointHoldsItsRoundWhateverChangesWhileItIsWritten(@ForAll long seed) {
    Rig rig = new Rig(seed, 100);
    for (int i = 0; i < 10; i++) {
      rig.advance();
    }
    SimulatedDisk disk = new SimulatedDisk(rig.random);
    PartitionFile source = new PartitionFile(rig.partition, new Position(1, 10), 100);
    List<ByteBuffer> blocks = new ArrayList<>();
    for (ByteBuffer block = source.next(); block.hasRemaining(); block = source.next()) {
      blocks.add(block);
      rig.advance();
    }
    BlockFile.write(disk, PartitionFile.name(0), blocks);
    assertHolds(
        PartitionFile.load(disk, 0, rig.partition.pages, WholeKeys.HASHER), 10, rig.rounds.get(10));
  }

  @Example
  void groupsWithTheSameHashAreKeptApart() {
    Partition partition = WholeKeys.newPartition();
    List<Key> names = List.of(new Key(new byte[] {1}), new Key(new byte[] {2}));
    for (Key name : names) {
      Run run = WholeKeys.runOf(new Mutation.Set(name, name.bytes()), Rounds.versionstamp(1, 0));
      run.hash = 7;
      run.applyTo(partition, new ShardWatches());
    }
    for (Key name : names) {
      Lookup get = Lookup.of(new Query.Get(name), WholeKeys.HASHER);
      get.hash = 7;
      assertThat(WholeKeys.get(partition, get, 1)).isEqualTo(name.bytes());
    }
  }

  private static void assertHolds(Partition partition, int round, TreeMap<Key, byte[]> expected) {
    var rows = WholeKeys.scan(partition, ALL, Integer.MAX_VALUE, round);
    assertThat(rows.stream().map(row -> row.key()).toList())
        .isEqualTo(List.copyOf(expected.keySet()));
    for (Key begin : expected.keySet()) {
      Key end = new Key(new byte[] {begin.bytes()[0], 1});
      assertThat(
              WholeKeys.scan(partition, new Range(begin.successor(), end), 3, round).stream()
                  .map(row -> row.key())
                  .toList())
          .isEqualTo(expected.subMap(begin.successor(), end).keySet().stream().limit(3).toList());
    }
    rows.forEach(row -> assertThat(row.value()).isEqualTo(expected.get(row.key())));
    expected.forEach(
        (key, value) -> assertThat(WholeKeys.get(partition, key, round)).isEqualTo(value));
  }

  /** Values are sized so that pages keep splitting and emptying. */
  private static final class Rig {
    final SplittableRandom random;
    final int groups;
    final Partition partition = WholeKeys.newPartition();
    final List<TreeMap<Key, byte[]>> rounds = new ArrayList<>(List.of(new TreeMap<>()));

    Rig(long seed, int groups) {
      this.random = new SplittableRandom(seed);
      this.groups = groups;
    }

    int round() {
      return rounds.size() - 1;
    }

    void advance() {
      TreeMap<Key, byte[]> model = new TreeMap<>(rounds.getLast());
      rounds.add(model);
      for (int i = random.nextInt(8); i > 0; i--) {
        byte group = (byte) (1 + random.nextInt(groups));
        Key key = new Key(new byte[] {group, 0, (byte) random.nextInt(20)});
        Mutation mutation =
            switch (random.nextInt(6)) {
              case 0 -> {
                model.remove(key);
                yield new Mutation.Clear(key);
              }
              case 1 -> {
                Key end = new Key(new byte[] {group, 1});
                model.subMap(key, end).clear();
                yield new Mutation.ClearRange(new Range(key, end));
              }
              default -> {
                byte[] value = new byte[random.nextInt(random.nextInt(8) == 0 ? 1200 : 200)];
                Arrays.fill(value, (byte) random.nextInt());
                model.put(key, value.clone());
                yield new Mutation.Set(key, value);
              }
            };
        WholeKeys.apply(partition, mutation, Rounds.versionstamp(round(), 0));
      }
      partition.pages.tidy(round() - ROUNDS_KEPT);
    }
  }
}
