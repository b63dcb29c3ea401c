package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A log of sections that has just been recovered. */
class SectionLogTest {
  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();

  /** It has a simulation of its own, so that the other can go on in the middle of its task. */
  private final Simulation ofTheDisk = new Simulation(2);

  private final WriteAheadLog.Loops loops =
      new WriteAheadLog.Loops(loop, ofTheDisk.newProcess().newLoop(), loop, loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);

  /** No real section has such runs: they stand here because any parsing of them would throw. */
  private final Message.Hold hold =
      new Message.Hold(1, 1, 0, 0, 1, ByteBuffer.wrap(new byte[] {-1}));

  @Test
  void itLeavesTheParsingToThePeer() {
    SectionLog sections = afterACrash();
    List<ByteBuffer> sent = new ArrayList<>();
    recover(sections, () -> sections.findFrames(List.of(Section.idOf(hold)), sent::addAll));
    runBoth();

    assertThat(sent).containsExactly(hold.encode());
  }

  /** Another thread recovers it, and meanwhile the order log takes entries on the main loop. */
  @Test
  void anEarlyEntryMayComeWhileItsTornEndIsCutOff() {
    SectionLog sections = afterACrash();
    List<Boolean> wasScanning = new ArrayList<>();
    disk.onSync(
        () -> {
          wasScanning.add(sections.scan().isPresent());
          loop.execute(() -> sections.syncFor(1));
          simulation.runFor(Duration.ofMillis(1));
        });
    recover(sections, () -> {});
    runBoth();

    assertThat(wasScanning).contains(true);
    assertThat(sections.has(Section.idOf(hold))).isTrue();
  }

  private void runBoth() {
    for (int turn = 0; turn < 10; turn++) {
      simulation.runFor(Duration.ofMillis(100));
      ofTheDisk.runFor(Duration.ofMillis(100));
    }
  }

  /** With no replay, which would parse the section. */
  private void recover(SectionLog sections, Runnable done) {
    loop.execute(
        () -> {
          sections.recover(true, () -> {}, done);
          sections.scan().orElseThrow().hurry();
        });
  }

  /** The last process has logged one section, and has not ended its segment. */
  private SectionLog afterACrash() {
    var wal = new WriteAheadLog("sections", disk, loops, 1 << 20, () -> {});
    wal.append(hold.encode());
    loop.execute(wal::sync);
    runBoth();

    var member = new Member(0, new Address("store", 1), "", true, false);
    Layout layout = Planner.first(List.of(member), 3, 1);
    var hasher = new KeyHasher(1, layout);
    var context = new NodeContext(0, layout, hasher, StoreTuning.DEFAULT, disk, loop, null, random);
    return new SectionLog(context, loops, (_, _) -> {}, () -> {});
  }
}
