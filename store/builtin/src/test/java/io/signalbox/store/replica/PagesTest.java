package io.signalbox.store.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.Memory;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that split, move, expire and are used again, in memory that was full of junk. */
class PagesTest {
  private static final Range ALL = new Range(new Key(new byte[0]), new Key(new byte[] {-1}));
  private static final int ROUNDS_KEPT = 5;

  private final JunkMemory memory = new JunkMemory();
  private final Slabs slabs = new Slabs(memory);
  private final Pages pages = new Pages(slabs);

  /** The shapes are many small groups, deep trees, the longest keys, and the largest values. */
  @ParameterizedTest
  @CsvSource({
    "1, 5000, 4, 0, 300, 400",
    "2, 2, 50000, 0, 40, 600",
    "3, 2, 5000, 200, 20, 200",
    "4, 3, 500, 9880, 2000, 20",
    "5, 20, 10, 30, 99000, 10",
    "6, 300, 40, 10, 3000, 200"
  })
  void everyLivingRoundAndEveryCopyReadsAsASortedMapDid(
      long seed, int groups, int names, int prefixBytes, int valueBytes, int perRound) {
    Model model = new Model(new SplittableRandom(seed), groups, names, prefixBytes, valueBytes);
    Partition partition = new Partition(pages, Position.START);
    TreeMap<Long, TreeMap<Key, byte[]>> rounds = new TreeMap<>();
    PartitionFile source = null;
    Partition copy = null;
    TreeMap<Key, byte[]> copied = null;
    int copies = 0;
    for (long round = 1; round <= 150; round++) {
      for (int i = 0; i < perRound; i++) {
        long versionstamp = Rounds.versionstamp(round, i);
        WholeKeys.apply(partition, model.mutate(versionstamp), versionstamp);
      }
      rounds.put(round, new TreeMap<>(model.rows));
      rounds.remove(round - ROUNDS_KEPT - 1);
      pages.tidy(round - ROUNDS_KEPT);
      rounds.forEach(
          (at, rows) -> {
            Range range = model.anyRange();
            assertThat(WholeKeys.get(partition, range.begin(), at))
                .isEqualTo(rows.get(range.begin()));
            assertScans(partition, range, 200, at, rows);
          });
      if (source == null) {
        int blockBytes = (int) Math.max(100, partition.size().dataBytes() / 20);
        source = new PartitionFile(partition, new Position(1, round), blockBytes);
        copy = new Partition(pages, PartitionFile.positionIn(source.next()));
        copied = rounds.get(round);
      }
      ByteBuffer block = source.next();
      PartitionFile.restore(copy, block, WholeKeys.HASHER);
      if (!block.hasRemaining()) {
        assertScans(copy, ALL, Integer.MAX_VALUE, round, copied);
        copy.release();
        source = null;
        copies++;
      }
    }
    assertThat(copies).isGreaterThan(3);

    if (source != null) {
      source.close();
      copy.release();
    }
    partition.release();
    for (int i = 0; i < 1000; i++) {
      pages.tidy(Long.MAX_VALUE);
    }
    assertThat(pages.usedBytes()).isZero();
  }

  /**
   * A round stands for a second. The sizes change each minute, and a few values of every earlier
   * size stay, which would keep all their slabs if nothing moved.
   */
  @Test
  void memoryStaysLevelThroughAnHourOfValuesWhoseSizesKeepChanging() {
    int dataBytes = 16 << 20;
    var random = new SplittableRandom(1);
    Partition partition = new Partition(pages, Position.START);
    List<Key> leaving = new ArrayList<>();
    long mostUsed = 0;
    long round = 0;
    for (int minute = 0; minute < 60; minute++) {
      int size = (int) (100 * Math.pow(900, random.nextDouble()));
      List<Key> written = new ArrayList<>();
      for (int secondsLeft = 60; secondsLeft > 0; secondsLeft--) {
        long versionstamp = Rounds.versionstamp(++round, 0);
        for (int i = leaving.size() / secondsLeft; i > 0; i--) {
          WholeKeys.apply(partition, new Mutation.Clear(leaving.removeLast()), versionstamp);
        }
        for (int i = dataBytes / 60 / (size + 100); i > 0; i--) {
          Key key = new Key(Long.toString(random.nextLong()).getBytes(UTF_8));
          byte[] value = new byte[size + random.nextInt(size / 10)];
          WholeKeys.apply(partition, new Mutation.Set(key, value), versionstamp);
          if (random.nextInt(100) > 0) {
            written.add(key);
          }
        }
        pages.tidy(round - ROUNDS_KEPT);
        mostUsed = Math.max(mostUsed, pages.usedBytes());
      }
      leaving = written;
    }

    assertThat(mostUsed).isLessThan(5L * dataBytes / 2);
    assertThat(memory.takenBytes).isLessThan(mostUsed * 5 / 4);
  }

  /** Its old version takes as much again, which must come from what it frees on the way. */
  @ParameterizedTest
  @ValueSource(strings = {"k", "k\0"})
  void clearingEverythingAtOnceTakesLittleMoreMemory(String prefix) {
    Partition partition = filled(pages, prefix, 500);
    long takenBytes = memory.takenBytes;

    Range range = Range.startingWith(new Key(prefix.getBytes(UTF_8)));
    WholeKeys.apply(partition, new Mutation.ClearRange(range), Rounds.versionstamp(2, 0));

    assertThat(memory.takenBytes).isLessThan(takenBytes * 5 / 4);
    assertThat(WholeKeys.scan(partition, ALL, 10, 1)).hasSize(10);
    assertThat(WholeKeys.scan(partition, ALL, 10, 2)).isEmpty();
  }

  @Test
  void whatOneShardHasFreedServesAnother() {
    Partition first = filled(pages, "k", 100);
    long takenBytes = memory.takenBytes;
    first.release();
    while (pages.isFreeing()) {
      pages.tidy(0);
    }

    filled(new Pages(slabs), "k", 5000);

    assertThat(memory.takenBytes).isEqualTo(takenBytes);
  }

  /** The other's pages, and its own, move into the holes. Some of its own are due to be tidied. */
  @Test
  void aLargePartitionIsFreedInStepsBetweenWhichTheOthersServe() {
    Partition large = filled(pages, "k", 100);
    Partition other = filled(pages, "o", 100);
    for (int i = 0; i < 2000; i++) {
      var clear = new Mutation.Clear(new Key(("k" + i).getBytes(UTF_8)));
      WholeKeys.apply(large, clear, Rounds.versionstamp(2, 0));
    }
    long usedBytes = pages.usedBytes() - large.size().dataBytes();
    large.release();
    assertThat(pages.usedBytes()).isEqualTo(usedBytes);

    int steps = 0;
    for (; pages.isFreeing(); steps++) {
      pages.tidy(2);
      for (int i = 0; i < 80_000; i += 7) {
        assertThat(WholeKeys.get(other, new Key(("o" + i).getBytes(UTF_8)), 2)).hasSize(100);
      }
    }

    assertThat(steps).isGreaterThan(10);
    assertThat(large.size().dataBytes()).isZero();
  }

  @Test
  void aPartitionThatIsDroppedLastsUntilItsCheckpointEnds() {
    Partition partition = filled(pages, "k", 5000);
    long dataBytes = partition.size().dataBytes();
    PartitionFile source = new PartitionFile(partition, new Position(1, 1), 1 << 20);
    Partition copy = new Partition(pages, PartitionFile.positionIn(source.next()));
    partition.release();

    for (ByteBuffer block = source.next(); block.hasRemaining(); block = source.next()) {
      PartitionFile.restore(copy, block, WholeKeys.HASHER);
      pages.tidy(Long.MAX_VALUE);
    }

    assertThat(pages.usedBytes()).isEqualTo(copy.size().dataBytes()).isEqualTo(dataBytes);
  }

  /** With the rows that a server writes, and a tenth of them in one directory. */
  @Test
  void aZnodeOfAHundredBytesTakesAtMost260AndNoMoreOnceItIsLoaded() {
    int count = 500_000;
    Partition partition = new Partition(pages, Position.START);
    ShardWatches watches = new ShardWatches();
    for (int node = 0; node < count; node++) {
      long versionstamp = Rounds.versionstamp(1 + node / 1000, 0);
      String parent = "/big/d" + (node < count / 10 ? 0 : node / 1000);
      Key group = new Key(("n" + parent + "/n" + node + "\0").getBytes(UTF_8));
      Key child = new Key(("c" + parent + "\0an" + node).getBytes(UTF_8));
      List<Mutation> rows =
          List.of(
              new Mutation.SetVersionstampedValue(group.append((byte) 'a'), 0, new byte[28]),
              new Mutation.SetVersionstampedValue(group.append((byte) 'b'), 0, new byte[12 + 100]));
      WholeKeys.runOf(rows, versionstamp).applyTo(partition, watches);
      WholeKeys.apply(partition, new Mutation.Set(child, new byte[0]), versionstamp);
      pages.tidy(node / 1000);
    }
    PartitionFile source = new PartitionFile(partition, new Position(1, count), 1 << 20);
    Partition copy = new Partition(pages, PartitionFile.positionIn(source.next()));
    for (ByteBuffer block = source.next(); block.hasRemaining(); block = source.next()) {
      PartitionFile.restore(copy, block, WholeKeys.HASHER);
    }

    assertThat(partition.size().dataBytes()).isLessThanOrEqualTo(260L * count);
    assertThat(copy.size().dataBytes()).isLessThanOrEqualTo(partition.size().dataBytes());
    assertThat(memory.takenBytes).isLessThan(pages.usedBytes() * 21 / 20);
  }

  /** A page's header and its entry in the index have no bit to spare for an address. */
  @Test
  void theLastAddressesAndRoundsServeLikeTheFirst() {
    Pages high = new Pages(new Slabs(new HeapMemory(Memory.MAX_BYTES - (32 << 20))));
    Partition partition = filled(high, "k", 5000);
    Key key = new Key("k7".getBytes(UTF_8));
    long round = Rounds.ofVersion(Long.MAX_VALUE);
    WholeKeys.apply(partition, new Mutation.Set(key, new byte[1]), Rounds.versionstamp(round, 0));

    assertThat(WholeKeys.get(partition, key, round)).hasSize(1);
    assertThat(WholeKeys.get(partition, key, round - 1)).hasSize(5000);
  }

  private static Partition filled(Pages pages, String prefix, int valueBytes) {
    Partition partition = new Partition(pages, Position.START);
    for (int i = 0; i < (8 << 20) / valueBytes; i++) {
      var set = new Mutation.Set(new Key((prefix + i).getBytes(UTF_8)), new byte[valueBytes]);
      WholeKeys.apply(partition, set, Rounds.versionstamp(1, 0));
    }
    return partition;
  }

  private static void assertScans(
      Partition partition, Range range, int limit, long round, TreeMap<Key, byte[]> model) {
    List<Map.Entry<Key, byte[]>> expected =
        model.subMap(range.begin(), range.end()).entrySet().stream().limit(limit).toList();
    List<Row> rows = WholeKeys.scan(partition, range, limit, round);
    assertThat(rows.size()).isEqualTo(expected.size());
    for (int i = 0; i < rows.size(); i++) {
      assertThat(rows.get(i).key()).isEqualTo(expected.get(i).getKey());
      assertThat(Arrays.mismatch(rows.get(i).value(), expected.get(i).getValue())).isEqualTo(-1);
    }
  }

  private record Model(
      SplittableRandom random,
      int groups,
      int names,
      int prefixBytes,
      int valueBytes,
      TreeMap<Key, byte[]> rows) {
    Model(SplittableRandom random, int groups, int names, int prefixBytes, int valueBytes) {
      this(random, groups, names, prefixBytes, valueBytes, new TreeMap<>());
    }

    Mutation mutate(long versionstamp) {
      Range range = anyRange();
      Key key = range.begin();
      byte[] value = new byte[random.nextInt(random.nextBoolean() ? 12 : valueBytes - 12)];
      random.nextBytes(value);
      byte[] stamp = ByteBuffer.allocate(Long.BYTES).putLong(versionstamp).array();
      int choice = random.nextInt(1000);
      if (choice < 3) {
        Range cleared = choice == 0 && groups > 3 ? Range.startingWith(key.group()) : range;
        rows.subMap(cleared.begin(), cleared.end()).clear();
        return new Mutation.ClearRange(cleared);
      } else if (choice < 300) {
        Key present = rows.ceilingKey(key) instanceof Key next ? next : key;
        rows.remove(present);
        return new Mutation.Clear(present);
      } else if (choice < 400) {
        long delta = random.nextLong();
        byte[] sum = Arrays.copyOf(rows.getOrDefault(key, new byte[0]), Long.BYTES);
        ByteBuffer number = ByteBuffer.wrap(sum).order(ByteOrder.LITTLE_ENDIAN);
        rows.put(key, number.putLong(0, number.getLong(0) + delta).array());
        return new Mutation.Add(key, delta);
      } else if (choice < 550) {
        Key log = key.group().append((byte) 0, (byte) 'a');
        rows.put(log.append(stamp), value);
        return new Mutation.SetVersionstampedKey(log, 0, new byte[0], value);
      } else if (choice < 650) {
        rows.put(key, new Key(stamp).append(value).bytes());
        return new Mutation.SetVersionstampedValue(key, 0, value);
      }
      rows.put(key, value);
      return new Mutation.Set(key, value);
    }

    Range anyRange() {
      String prefix = random.nextInt(groups) + "\0" + "p".repeat(1 + prefixBytes);
      int name = 100_000 + random.nextInt(names);
      Key begin = new Key((prefix + name).getBytes(UTF_8));
      Key end = new Key((prefix + (name + random.nextInt(1 + names / 4))).getBytes(UTF_8));
      return new Range(random.nextInt(20) == 0 ? begin.group() : begin, end);
    }
  }

  private static final class JunkMemory extends HeapMemory {
    long takenBytes;

    @Override
    public synchronized long newRegion() {
      takenBytes += MIN_REGION_BYTES;
      byte[] junk = new byte[MIN_REGION_BYTES];
      new SplittableRandom(takenBytes).nextBytes(junk);
      long region = super.newRegion();
      put(region, junk, 0, junk.length);
      return region;
    }
  }
}
