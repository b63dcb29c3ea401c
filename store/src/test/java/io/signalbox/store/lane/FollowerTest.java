package io.signalbox.store.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.runtime.Loop;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Position;
import io.signalbox.store.protocol.Post;
import io.signalbox.store.replica.Sequencer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica, whose peers the test plays, in windows too narrow for random faults to find. */
class FollowerTest implements Post {
  private static final Position START = new Position(0, 0);

  private final Simulation simulation = new Simulation(1);
  private final List<Message> sent = new ArrayList<>();
  private SimulatedDisk disk = new SimulatedDisk(simulation.random());
  private Simulation.Process process;
  private SimulatedLoop syncLoop;
  private Lane lane;
  private int peersTerm = 1;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itVotesOnceInATermThoughItRestartsAndMayLoseItsDisk(boolean losesDisk) {
    start();
    assertThat(votesFor(1, 2)).isTrue();

    process.kill();
    disk = losesDisk ? new SimulatedDisk(simulation.random()) : disk;
    peersTerm = 2;
    start();

    assertThat(votesFor(2, 2)).isFalse();
    assertThat(votesFor(2, 3)).isTrue();
  }

  @Test
  void itAcknowledgesExactlyWhatItHasSyncedWhileMoreKeepsComing() {
    start();
    syncLoop.stall(Duration.ofMillis(5));
    append(1, 0);
    append(2, 0);
    assertThat(sent(Message.Appended.class)).isEmpty();

    simulation.runUntil(() -> !sent(Message.Appended.class).isEmpty(), Duration.ofMillis(10));
    assertThat(sent(Message.Appended.class))
        .extracting(Message.Appended::lastIndex)
        .containsExactly(1L);
    simulation.runFor(Duration.ofMillis(1));
    assertThat(sent(Message.Appended.class).getLast().lastIndex()).isEqualTo(2);
  }

  @Test
  void itFeedsWhatOthersHaveCommittedWhileItsDiskStalls() {
    start();
    syncLoop.stall(Duration.ofSeconds(1));
    tell(2, new Message.Follow(0, 1, 0, 0));
    // Enough to begin a new segment, which must not wait for the disk either.
    List<String> files = disk.list();
    for (int index = 1; index <= 40; index++) {
      append(index, index - 1);
    }

    assertThat(sent(Message.Feed.class)).hasSize(39);
    assertThat(sent(Message.Appended.class)).isEmpty();
    assertThat(disk.list())
        .filteredOn(name -> !files.contains(name))
        .isNotEmpty()
        .allMatch(name -> name.endsWith(".draft"));
  }

  @Test
  void afterAGapItAsksToGoOnFromWhatIsCommitted() {
    start();
    append(1, 0);
    append(2, 1);
    append(4, 3);

    assertThat(sent(Message.AppendRefused.class))
        .containsExactly(new Message.AppendRefused(0, 1, 1, 2));
  }

  @Override
  public void send(int node, Message message) {
    sent.add(message);
    if (message instanceof Message.AskLogState ask) {
      lane.receive(
          node,
          new Message.LogPiece(0, ask.question(), peersTerm, true, START, 0, START, 0, List.of()));
    }
  }

  @Override
  public boolean isWritable(int node) {
    return true;
  }

  private void start() {
    process = simulation.newProcess();
    Loop loop = process.newLoop();
    syncLoop = process.newLoop();
    var context =
        new Context(
            0, new Layout(1, 3, 1), SimulatedCluster.TINY, disk, loop, this, simulation.random());
    lane = new Lane(0, context, syncLoop, loop, new Sequencer(context, List.of()), _ -> {});
    lane.start();
    simulation.runFor(Duration.ofMillis(1));
  }

  private boolean votesFor(int candidate, int term) {
    tell(candidate, new Message.AskVote(0, term, false, false, START));
    return sent(Message.Vote.class).getLast().granted();
  }

  private void append(long index, long commitIndex) {
    Position previous = index == 1 ? START : new Position(1, index - 1);
    tell(
        1,
        new Message.Append(
            0, 1, 1, previous, commitIndex, List.of(new Batch(1, index, LaneLog.EMPTY))));
  }

  private void tell(int peer, Message.ToLane message) {
    lane.receive(peer, message);
    simulation.runFor(Duration.ofMillis(1));
  }

  private <T> List<T> sent(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
