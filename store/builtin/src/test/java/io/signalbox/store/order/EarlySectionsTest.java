package io.signalbox.store.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OwnSections;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Section;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What early entries keep in the heap, while the order log syncs nothing. */
class EarlySectionsTest {
  @Test
  void anEntryLetsGoOfItsSectionsOnceItHasCommittedButStillWaitsForThem() {
    Simulation simulation = new Simulation(1);
    Layout layout = ScriptedVoter.layoutOf(3);
    Loop loop = simulation.newProcess().newLoop();
    KeyHasher hasher = new KeyHasher(1, layout);
    var disk = new SimulatedDisk(simulation.random());
    var context =
        new NodeContext(
            0, layout, hasher, SimulatedCluster.TINY, disk, loop, null, simulation.random());
    var log =
        new OrderLog(context, new WriteAheadLog.Loops(loop, loop, loop, loop), () -> 0, () -> {});
    log.recover(true);
    log.saveState(1, true);
    Section section =
        Section.of(new Message.Hold(7, 1, 0, 1, 3, ByteBuffer.allocate(0)).encode(), hasher);
    for (long round = 1; round <= 2; round++) {
      var logged = new OwnSections.Logged(section, round);
      log.append(round - 1, Entry.empty(new Position(1, round)), Optional.of(List.of(logged)));
    }

    log.commit(1);

    assertThat(log.early().sectionsOf(1)).isEmpty();
    assertThat(log.early().isBacked(1, 0)).isFalse();
    assertThat(log.early().sectionsOf(2)).containsExactly(section);
  }
}
