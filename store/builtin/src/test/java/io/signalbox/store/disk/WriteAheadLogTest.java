package io.signalbox.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WriteAheadLogTest {
  @Property(tries = 500, seed = "1")
  void powerLossAtAnyStepKeepsAllThatWasSyncedAndIsNeverTakenForDamage(@ForAll long seed) {
    losePowerAgainAndAgain(new Rig(seed));
  }

  @Property(tries = 30, seed = "1")
  void soItDoesWhileSegmentsEndWithoutTheirSuccessors(@ForAll long seed) {
    Rig rig = new Rig(seed);
    rig.sparesAreLate = true;
    losePowerAgainAndAgain(rig);
  }

  @Example
  void aSegmentEndsThoughItsSuccessorIsNeverMade() {
    Rig rig = new Rig(1);
    rig.reopen();
    rig.loops.get(3).stall(Duration.ofHours(1));

    rig.appendMegabytes(5);

    assertThat(rig.log.syncedCount()).isEqualTo(rig.log.appendedCount());
    assertThat(rig.records.keySet()).allMatch(it -> it.offset() < 1 << 20);
    rig.process.kill();
    rig.reopen();
  }

  @Example
  void oneWhoseSuccessorHangsAsItIsNamedCountsAsHungAndThenGoesOn() {
    Rig rig = new Rig(1);
    rig.reopen();
    rig.appendAndSync();
    String spare = "test-spare.log.000000000002.draft";
    rig.process.afterEachStep(
        _ -> {
          if (rig.disk.list().contains(spare) && rig.disk.writtenBytes(spare) == Segment.START) {
            rig.disk.hang(rig.simulation, spare, Duration.ofSeconds(20));
          }
        });

    rig.appendMegabytes(3);
    rig.simulation.runFor(Duration.ofSeconds(5));
    assertThat(rig.log.syncMicros()).isGreaterThan(5_000_000);
    assertThat(rig.log.syncedCount()).isLessThan(rig.log.appendedCount());

    rig.simulation.runFor(Duration.ofSeconds(20));
    assertThat(rig.log.syncedCount()).isEqualTo(rig.log.appendedCount());
  }

  private static void losePowerAgainAndAgain(Rig rig) {
    for (int life = 0; life < 6; life++) {
      rig.disk.failAfterChanges(rig.random.nextInt(150));
      try {
        rig.reopen();
        for (int step = 0; step < 200; step++) {
          rig.step();
        }
      } catch (DiskException powerIsOff) {
        assertThat(powerIsOff).isNotInstanceOf(CorruptionException.class);
      }
      rig.process.kill();
      rig.disk.losePower();
    }
    rig.reopen();
  }

  @Property(tries = 500, seed = "1")
  void aFlippedBitBeforeTheLastSyncIsAlwaysReported(@ForAll long seed) {
    Rig rig = new Rig(seed);
    rig.reopen();
    for (int step = 0; step < 100; step++) {
      rig.step();
    }
    rig.appendAndSync();
    Map<String, Long> sizes = new TreeMap<>();
    rig.disk.list().stream()
        .filter(name -> !name.endsWith(BlockFile.TEMP_SUFFIX))
        .filter(name -> rig.disk.open(name).size() > Segment.START)
        .forEach(name -> sizes.put(name, rig.disk.open(name).size()));
    rig.appendAndSync();
    rig.process.kill();

    String name = List.copyOf(sizes.keySet()).get(rig.random.nextInt(sizes.size()));
    rig.disk.flipBit(name, rig.random.nextInt(sizes.get(name).intValue()));

    assertThatThrownBy(rig::reopen)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining(name);
  }

  @Property(tries = 50, seed = "1")
  void aSyncedRecordCanBeReadUntilItsSegmentIsDeleted(@ForAll long seed) {
    Rig rig = new Rig(seed);
    rig.reopen();
    for (int step = 0; step < 300; step++) {
      rig.step();
    }
    rig.appendAndSync();

    Map<WriteAheadLog.Location, Optional<ByteBuffer>> found = new HashMap<>();
    rig.log.read(List.copyOf(rig.records.keySet()), Long.MAX_VALUE, found::putAll);
    rig.simulation.runFor(Duration.ofSeconds(1));

    assertThat(rig.deletedThrough).isPositive();
    rig.records.forEach(
        (location, body) ->
            assertThat(found.get(location))
                .isEqualTo(Optional.of(body).filter(_ -> location.segment() > rig.deletedThrough)));
  }

  /** The client knows the format, and has guessed where its bytes will lie and in which segment. */
  @Example
  void whatAClientLeftInAFileThatIsUsedAgainCannotPassForARecord() {
    Rig rig = new Rig(1);
    rig.secret = 0x1234_5678_9abc_def0L;
    rig.reopen();
    rig.appendAndSync();
    rig.process.kill();
    String name = rig.disk.list().getFirst();
    Disk.File file = rig.disk.open(name);
    long end = file.size();
    Segment forged = new Segment(name, 1, 0, file);
    forged.append(ByteBuffer.wrap(new byte[] {1}), end);
    forged.append(ByteBuffer.wrap(new byte[] {2}), end + 1);

    rig.reopen();
    assertThat(rig.records).hasSize(1);
  }

  @Property(seed = "1")
  void aFileWithClientsDataIsUsedAgainOnlyUnderTheSecret(@ForAll boolean usesSecret) {
    Rig rig = new Rig(1);
    rig.secret = 1;
    rig.usesSecret = usesSecret;
    rig.reopen();
    boolean hasRecycled = false;
    for (int step = 0; step < 300; step++) {
      rig.step();
      hasRecycled |= rig.log.recycledBytes() > 0;
    }

    assertThat(hasRecycled).isEqualTo(usesSecret);
  }

  @Property(tries = 20, seed = "1")
  void segmentsFromBeforeTheSecretAreStillRead(@ForAll long seed) {
    Rig rig = new Rig(seed);
    for (long secret : new long[] {0, seed | 1, seed | 1}) {
      rig.secret = secret;
      rig.reopen();
      for (int step = 0; step < 50; step++) {
        rig.step();
      }
      rig.process.kill();
      rig.disk.losePower();
    }
  }

  /** A log whose helping loops stall at random, and all that has been appended to it. */
  private static final class Rig {
    final Simulation simulation;
    final RandomGenerator random;
    final SimulatedDisk disk;
    final LinkedHashMap<WriteAheadLog.Location, ByteBuffer> records = new LinkedHashMap<>();
    Simulation.Process process;
    List<Simulation.SimulatedLoop> loops;
    WriteAheadLog log;
    long recovered;
    long synced;
    long deletedThrough;
    long secret;
    boolean usesSecret = true;
    boolean sparesAreLate;

    Rig(long seed) {
      simulation = new Simulation(seed);
      random = simulation.random();
      disk = new SimulatedDisk(random);
    }

    /**
     * What comes back must be a stretch of what was appended, with all that was synced and kept.
     */
    void reopen() {
      process = simulation.newProcess();
      loops = Stream.generate(process::newLoop).limit(4).toList();
      var all = new WriteAheadLog.Loops(loops.get(0), loops.get(1), loops.get(2), loops.get(3));
      log = new WriteAheadLog("test", disk, all, 300, () -> synced = recovered + log.syncedCount());
      log.setSecret(secret);
      if (secret != 0 && usesSecret) {
        log.useSecret(3);
      }

      Map<WriteAheadLog.Location, ByteBuffer> found = new LinkedHashMap<>();
      log.recover(
          found::put,
          damage -> {
            throw damage;
          });
      assertThat(found.keySet())
          .containsAll(
              records.keySet().stream()
                  .limit(synced)
                  .filter(it -> it.segment() > deletedThrough)
                  .toList());
      if (!found.isEmpty()) {
        assertThat(List.copyOf(records.entrySet())).containsSequence(List.copyOf(found.entrySet()));
      }
      records.clear();
      records.putAll(found);
      recovered = found.size();
      synced = recovered;
      deletedThrough = found.isEmpty() ? 0 : deletedThrough;
    }

    void step() {
      if (sparesAreLate && random.nextInt(20) == 0) {
        loops.get(3).stall(Duration.ofMillis(random.nextInt(60)));
        append(600_000);
      }
      switch (random.nextInt(8)) {
        case 0, 1 -> log.sync();
        case 2 -> loops.get(random.nextInt(1, 4)).stall(Duration.ofMillis(random.nextInt(5)));
        case 3 -> {
          if (log.isFinished(deletedThrough + 3)) {
            log.deleteThrough(++deletedThrough);
          }
        }
        default -> append();
      }
      simulation.runFor(Duration.ofMillis(1));
    }

    void appendAndSync() {
      append();
      log.sync();
      simulation.runFor(Duration.ofSeconds(1));
    }

    void appendMegabytes(int count) {
      for (int i = 0; i < 4 * count; i++) {
        append(256 << 10);
        log.sync();
        simulation.runFor(Duration.ofMillis(10));
      }
    }

    private void append() {
      append(random.nextInt(1, 100));
    }

    private void append(int bytes) {
      byte[] body = new byte[bytes];
      random.nextBytes(body);
      records.put(log.append(ByteBuffer.wrap(body)), ByteBuffer.wrap(body));
    }
  }
}
