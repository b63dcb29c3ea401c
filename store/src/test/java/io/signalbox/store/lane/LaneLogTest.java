package io.signalbox.store.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.host.FileDisk;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Loop;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Message.Position;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaneLogTest {
  @Test
  void aFileThatIsClosedLateTakesNothingFromTheLogThatWasRecoveredMeanwhile(@TempDir Path path) {
    Simulation simulation = new Simulation(1);
    Loop loop = simulation.newProcess().newLoop();
    Batch first = new Batch(1, 1, ByteBuffer.allocate(10));
    Batch second = new Batch(1, 2, ByteBuffer.allocate(20));
    try (FileDisk disk = FileDisk.open(path)) {
      LaneLog log = new LaneLog(0, disk, loop, loop, loop, StoreTuning.DEFAULT);
      log.recover(false, Assertions::fail);
      log.append(first);
      log.sync();
      log.recover(true, Assertions::fail);
      log.append(second);
      log.sync();
      simulation.runFor(Duration.ofSeconds(1));

      LaneLog restarted = new LaneLog(0, disk, loop, loop, loop, StoreTuning.DEFAULT);
      restarted.recover(true, Assertions::fail);
      assertThat(restarted.lastRound()).isEqualTo(second.round());
    }
  }

  @Test
  void aLogThatStartsAgainLeavesNoTrimmedFileToPassForAGapAfterARestart() {
    Rig rig = new Rig(1);
    rig.trimWhileChoresLag();
    rig.log.reset(new Position(1, 1000), 1000);
    rig.log.append(new Batch(1, 1001, LaneLog.EMPTY));
    rig.log.sync();

    rig.reopen();
    assertThat(rig.damage).isEmpty();
    assertThat(rig.log.lastIndex()).isEqualTo(1001);
  }

  @Test
  void aLateChoreDeletesNoFileOfALogThatWasRepairedMeanwhile() {
    Rig rig = new Rig(1);
    rig.trimWhileChoresLag();
    rig.disk.list().forEach(name -> rig.disk.flipBit(name, 0));
    rig.log.recover(true, _ -> {});
    rig.log.append(new Batch(1, 1, LaneLog.EMPTY));
    rig.log.sync();
    rig.simulation.runFor(Duration.ofMinutes(1));

    rig.reopen();
    assertThat(rig.damage).isEmpty();
    assertThat(rig.log.lastIndex()).isEqualTo(1);
  }

  @Property(tries = 300, seed = "1")
  void powerLossAtAnyStepKeepsAllThatWasSyncedAndIsNeverTakenForDamage(@ForAll long seed) {
    Rig rig = new Rig(seed);
    for (int life = 0; life < 5; life++) {
      rig.disk.failAfterChanges(rig.random.nextInt(150));
      try {
        while (true) {
          rig.step();
        }
      } catch (DiskException powerLost) {
        rig.disk.losePower();
      }
      rig.reopen();
      assertThat(rig.damage).isEmpty();
      assertThat(rig.log.lastIndex()).isGreaterThanOrEqualTo(rig.synced);
      rig.assertIsPrefixOfWhatWasWritten();
    }
  }

  @Property(tries = 300, seed = "1")
  void aFlippedBitBeforeTheLastSyncIsAlwaysReported(@ForAll long seed) {
    Rig rig = new Rig(seed);
    for (int step = 0; step < 100; step++) {
      rig.step();
    }
    rig.log.sync();
    List<String> names = rig.disk.list();
    String name = names.get(rig.random.nextInt(names.size()));
    int offset = rig.random.nextInt((int) rig.disk.open(name).size());
    rig.append();
    rig.disk.flipBit(name, offset);

    rig.reopen();
    assertThat(rig.damage).hasSize(1);
    rig.assertIsPrefixOfWhatWasWritten();
    rig.damage.clear();
    rig.reopen();
    assertThat(rig.damage).isEmpty();
  }

  private static final class Rig {
    final Simulation simulation;
    final RandomGenerator random;
    final SimulatedDisk disk;
    final List<Batch> written = new ArrayList<>();
    final List<Damage> damage = new ArrayList<>();
    Simulation.Process process;
    Simulation.SimulatedLoop choreLoop;
    LaneLog log;
    long synced;
    long round;

    Rig(long seed) {
      simulation = new Simulation(seed);
      random = simulation.random();
      disk = new SimulatedDisk(random);
      reopen();
    }

    void reopen() {
      if (process != null) {
        process.kill();
      }
      process = simulation.newProcess();
      Loop loop = process.newLoop();
      choreLoop = process.newLoop();
      log = new LaneLog(0, disk, loop, loop, choreLoop, SimulatedCluster.TINY);
      log.recover(!written.isEmpty(), damage::add);
    }

    void step() {
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          log.sync();
          synced = log.lastIndex();
        }
        case 2 -> log.commit(synced);
        case 3 -> {
          log.trim(random.nextLong(round + 1));
          simulation.runFor(Duration.ZERO);
        }
        case 4 -> {
          if (log.commitIndex() < log.lastIndex()) {
            long index = random.nextLong(log.commitIndex(), log.lastIndex()) + 1;
            synced = Math.min(synced, index - 1);
            log.truncateFrom(index);
          }
        }
        default -> append();
      }
    }

    /** Freeing a few files by steps keeps that loop busy for seconds. */
    void trimWhileChoresLag() {
      choreLoop.stall(Duration.ofSeconds(5));
      while (log.baseIndex() == 0) {
        append();
        log.sync();
        log.commit(log.lastIndex());
        log.trim(round);
      }
    }

    void append() {
      byte[] body = new byte[random.nextInt(300)];
      random.nextBytes(body);
      written.subList((int) log.lastIndex(), written.size()).clear();
      written.add(new Batch(1, ++round, ByteBuffer.wrap(body)));
      log.append(written.getLast());
    }

    void assertIsPrefixOfWhatWasWritten() {
      assertThat(log.read(log.baseIndex(), log.lastIndex(), Long.MAX_VALUE))
          .isEqualTo(written.subList((int) log.baseIndex(), (int) log.lastIndex()));
    }
  }
}
