package io.signalbox.store.order;

import static io.signalbox.store.protocol.Position.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A node is rolled back, and its log ends in an entry of the next release that raises the format.
 */
class InterruptedUpgradeTest {
  private static final Position RAISE = new Position(1, 1);

  private final ScriptedVoter voter = new ScriptedVoter(3);

  @Test
  void itGoesOnIfAnotherLeaderHasReplacedThatEntry() {
    voter.restartOn(diskWithRaise(0));
    Position other = new Position(2, 1);
    voter.receive(1, new OrderMessage.Append(2, 0, true, START, 1, List.of(Entry.empty(other))));

    assertThat(voter.commitRound()).isEqualTo(1);
  }

  @Test
  void itStopsBeforeItAppliesThatEntry() {
    voter.restartOn(diskWithRaise(0));

    assertThatThrownBy(
            () -> voter.receive(1, new OrderMessage.Append(1, 0, true, RAISE, 1, List.of())))
        .isInstanceOf(FormatMismatch.class);
    assertThat(voter.commitRound()).isZero();
  }

  @Test
  void itDoesNotStartIfItsLogShowsThatEntryToBeCommitted() {
    assertThatThrownBy(() -> voter.restartOn(diskWithRaise(1))).isInstanceOf(FormatMismatch.class);
  }

  private SimulatedDisk diskWithRaise(long commitRound) {
    SimulatedDisk disk = voter.emptyDisk();
    Simulation simulation = new Simulation(0);
    Loop loop = simulation.newProcess().newLoop();
    WriteAheadLog wal =
        new WriteAheadLog(
            "order", disk, new WriteAheadLog.Loops(loop, loop, loop, loop), 1 << 20, () -> {});
    Entry raise = Entry.of(RAISE, voter.layout.withFormat(Release.CURRENT.newestFormat() + 1));
    Entry next = Entry.empty(new Position(1, 2));
    wal.append(OrderLog.RECORDS.encode(new OrderLog.State(1, true)));
    wal.append(OrderLog.RECORDS.encode(new OrderLog.Appended(0, raise, 0)));
    wal.append(OrderLog.RECORDS.encode(new OrderLog.Appended(1, next, commitRound)));
    wal.sync();
    simulation.runFor(Duration.ofSeconds(1));
    return disk;
  }
}
