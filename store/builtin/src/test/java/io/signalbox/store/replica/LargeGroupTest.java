package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Groups of hundreds of pages that change fast, as logs and lists of children do, read at every
 * living round against a sorted map. The partition is replaced by its own checkpoint as it goes.
 */
class LargeGroupTest {
  private static final int ROUNDS = 300;
  private static final int ROUNDS_KEPT = 12;
  private static final int GROUPS = 3;
  private static final int NAMES = 3000;

  @Property(tries = 10, seed = "1")
  void everyLivingRoundReadsAsASortedMapDid(@ForAll long seed) {
    Rig rig = new Rig(seed);
    for (int i = 0; i < ROUNDS; i++) {
      rig.advance();
      rig.checkpointALittle();
      for (int read = 0; read < 20; read++) {
        rig.checkARead();
      }
    }
    assertThat(rig.mostRows).isGreaterThan(1000);
    assertThat(rig.restarts).isPositive();

    for (int group = 1; group <= GROUPS; group++) {
      Range all = new Range(key(group, 0), end(group));
      WholeKeys.apply(
          rig.partition, new Mutation.ClearRange(all), Rounds.versionstamp(ROUNDS + 1, 0));
    }
    if (rig.checkpoint != null) {
      rig.checkpoint.close();
    }
    for (int i = 0; i < 100; i++) {
      rig.partition.pages.tidy(ROUNDS + 1);
    }
    assertThat(rig.partition.index.size()).isZero();
    assertThat(rig.partition.pages.usedBytes()).isZero();
  }

  /** Named as a versionstamped key is, so that those sort among and after these. */
  private static Key key(int group, long number) {
    return new Key(ByteBuffer.allocate(10).put((byte) group).put((byte) 0).putLong(number).array());
  }

  private static Key end(int group) {
    return new Key(new byte[] {(byte) group, 1});
  }

  private static final class Rig {
    final SplittableRandom random;
    final TreeMap<Long, TreeMap<Key, byte[]>> models = new TreeMap<>(Map.of(0L, new TreeMap<>()));
    final TreeMap<Long, List<Mutation>> log = new TreeMap<>();
    final List<ByteBuffer> blocks = new ArrayList<>();
    Partition partition = WholeKeys.newPartition();
    PartitionFile checkpoint;
    long round;
    int mostRows;
    int restarts;

    Rig(long seed) {
      random = new SplittableRandom(seed);
    }

    void advance() {
      TreeMap<Key, byte[]> model = new TreeMap<>(models.get(round));
      models.put(++round, model);
      models.remove(round - ROUNDS_KEPT - 1);
      List<Mutation> mutations = new ArrayList<>();
      for (int i = random.nextInt(150); i > 0; i--) {
        mutations.add(mutate(model, mutations.size()));
      }
      log.put(round, mutations);
      apply(round, mutations);
      mostRows = Math.max(mostRows, model.size());
    }

    void checkpointALittle() {
      if (checkpoint == null) {
        checkpoint = new PartitionFile(partition, new Position(1, round), 8 << 10);
      }
      blocks.add(checkpoint.next());
      if (!blocks.getLast().hasRemaining()) {
        SimulatedDisk disk = new SimulatedDisk(random);
        BlockFile.write(disk, PartitionFile.name(0), blocks);
        partition.release();
        partition = PartitionFile.load(disk, 0, partition.pages, WholeKeys.HASHER);
        log.tailMap(partition.firstRound, false).forEach(this::apply);
        blocks.clear();
        checkpoint = null;
        restarts++;
      }
    }

    void checkARead() {
      long at = random.nextLong(Math.max(partition.firstRound, models.firstKey()), round + 1);
      TreeMap<Key, byte[]> model = models.get(at);
      int group = 1 + random.nextInt(GROUPS);
      Key begin = random.nextInt(4) == 0 ? key(group, 0) : anyKey(group);
      Key other = anyKey(group);
      Key end = other.compareTo(begin) < 0 ? end(group) : other;
      int limit = random.nextBoolean() ? 1 + random.nextInt(30) : Integer.MAX_VALUE;

      assertThat(WholeKeys.get(partition, other, at)).isEqualTo(model.get(other));
      Iterator<Row> rows = WholeKeys.scan(partition, new Range(begin, end), limit, at).iterator();
      model.subMap(begin, end).entrySet().stream()
          .limit(limit)
          .forEach(
              expected -> {
                Row row = rows.next();
                assertThat(row.key()).isEqualTo(expected.getKey());
                assertThat(Arrays.mismatch(row.value(), expected.getValue())).isEqualTo(-1);
              });
      assertThat(rows).isExhausted();
    }

    private void apply(long at, List<Mutation> mutations) {
      mutations.forEach(
          mutation -> WholeKeys.apply(partition, mutation, Rounds.versionstamp(at, 0)));
      partition.pages.tidy(at - ROUNDS_KEPT);
    }

    private Mutation mutate(TreeMap<Key, byte[]> model, int slot) {
      int group = 1 + random.nextInt(GROUPS);
      Key key = anyKey(group);
      int choice = random.nextInt(2000);
      if (choice < 4) {
        Key other = anyKey(group);
        Key end = other.compareTo(key) < 0 ? end(group) : other;
        Key begin = choice == 0 ? key(group, 0) : key;
        model.subMap(begin, end).clear();
        return new Mutation.ClearRange(new Range(begin, end));
      }
      if (choice < 500) {
        Key present = model.ceilingKey(key) instanceof Key next ? next : key;
        model.remove(present);
        return new Mutation.Clear(present);
      }
      byte[] value = anyValue();
      if (choice < 1000) {
        model.put(key(group, Rounds.versionstamp(round, slot)), value);
        Key prefix = new Key(new byte[] {(byte) group, 0});
        return new Mutation.SetVersionstampedKey(prefix, slot, new byte[0], value);
      }
      model.put(key, value);
      return new Mutation.Set(key, value);
    }

    private Key anyKey(int group) {
      return random.nextInt(3) > 0
          ? key(group, random.nextInt(NAMES))
          : key(group, Rounds.versionstamp(round - random.nextLong(Math.min(round, 30)), 0));
    }

    private byte[] anyValue() {
      int choice = random.nextInt(5000);
      int mostBytes = choice < 100 ? 1500 : 100;
      byte[] value = new byte[choice == 0 ? Limits.MAX_VALUE_BYTES : random.nextInt(mostBytes)];
      random.nextBytes(value);
      return value;
    }
  }
}
