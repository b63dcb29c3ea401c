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
  private final WriteAheadLog.Loops loops = new WriteAheadLog.Loops(loop, loop, loop, loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);

  /** No real section has such runs: they stand here because any parsing of them would throw. */
  private final Message.Hold hold =
      new Message.Hold(1, 1, 0, 0, 1, ByteBuffer.wrap(new byte[] {-1}));

  @Test
  void itLeavesTheParsingToThePeer() {
    SectionLog sections = afterACrash();
    List<ByteBuffer> sent = new ArrayList<>();
    loop.execute(() -> sections.recover(true));
    loop.execute(() -> sections.findFrames(List.of(Section.idOf(hold)), sent::addAll));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(sent).containsExactly(hold.encode());
  }

  /** Another thread recovers it, and meanwhile the order log takes entries on the main loop. */
  @Test
  void anEarlyEntryMayComeWhileItsTornEndIsCutOff() {
    SectionLog sections = afterACrash();
    disk.onSync(
        () -> {
          loop.execute(() -> sections.syncFor(1));
          simulation.runFor(Duration.ofMillis(1));
        });
    sections.recover(true);

    assertThat(sections.has(Section.idOf(hold))).isTrue();
  }

  /** The last process has logged one section, and has not ended its segment. */
  private SectionLog afterACrash() {
    var wal = new WriteAheadLog("sections", disk, loops, 1 << 20, () -> {});
    wal.append(hold.encode());
    loop.execute(wal::sync);
    simulation.runFor(Duration.ofSeconds(1));

    var member = new Member(0, new Address("store", 1), "", true, false);
    Layout layout = Planner.first(List.of(member), 3, 1);
    var hasher = new KeyHasher(1, layout);
    var context = new NodeContext(0, layout, hasher, StoreTuning.DEFAULT, disk, loop, null, random);
    return new SectionLog(context, loops, (_, _) -> {}, () -> {});
  }
}
