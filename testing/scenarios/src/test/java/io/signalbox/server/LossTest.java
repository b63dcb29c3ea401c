package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Key;
import io.signalbox.contract.Loss;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What servers and commands do once the store has said that it may have lost commits. */
class LossTest {
  private final Rig rig = new Rig(2);
  private final Client old = rig.connect(0);
  private final BlockingStore store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);

  @BeforeEach
  void makeAQueue() {
    old.must(create("/jobs", PERSISTENT), create("/jobs/", SEQUENTIAL));
  }

  @Test
  void nobodyIsAnsweredUntilZxidsAndNamesHaveJumpedAndTheOldSessionsAreOver() {
    forEachProcess(Simulation.Process::pause);
    long kept = lose(Duration.ZERO);
    int read = old.send(exists("/jobs", false));
    int write = old.send(create("/jobs/", SEQUENTIAL));
    forEachProcess(Simulation.Process::resume);
    rig.runFor(ofSeconds(1));

    assertThat(old.isConnected()).isFalse();
    assertThat(old.hasReply(read) || old.hasReply(write)).isFalse();
    Client next = rig.connect(1);
    assertThat(next.call(create("/jobs/", SEQUENTIAL)).zxid())
        .isGreaterThan(kept + Timeline.zxidsIn(Duration.ofMinutes(10)));
    assertThat(next.call(list("/jobs", false)).children())
        .hasSize(2)
        .anyMatch(name -> Long.parseLong(name) > 1_000_000);
    int lock = next.send(create("/lock", EPHEMERAL));
    rig.runFor(ofSeconds(38));
    assertThat(next.hasReply(lock)).isFalse();
    rig.runFor(ofSeconds(8));
    rig.connect(0).must(create("/other-lock", EPHEMERAL));
    assertThat(store.look(Timeline::in).orElseThrow().forks()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3000})
  void theOldPlacesInAQueueAreGoneBeforeAnybodyIsServedAndNoOldWaiterHearsOfIt(int places) {
    old.must(create("/election", PERSISTENT), create("/member-2000000000", EPHEMERAL));
    for (int i = 0; i < places; i++) {
      old.send(create("/election/n_", EPHEMERAL | SEQUENTIAL));
    }
    old.must(exists("/election/n_0000000000", true));
    forEachProcess(Simulation.Process::pause);
    lose(Duration.ZERO);
    forEachProcess(Simulation.Process::resume);
    rig.runFor(ofSeconds(1));

    Client next = rig.connect(1);
    assertThat(next.call(list("/election", false)).children()).isEmpty();
    assertThat(next.call(list("/jobs", false)).children()).hasSize(1);
    assertThat(next.call(list("/", false)).children()).contains("member-2000000000");
    assertThat(old.events()).isEmpty();
    next.must(Client.delete("/election"));
    rig.runFor(ofSeconds(60));
    assertThat(rig.connect(0).call(list("/", false)).children())
        .doesNotContain("member-2000000000");
  }

  @Test
  void noWriteOfAnOldSessionCommitsAfterIt() {
    List<Client> writers = IntStream.range(0, 20).mapToObj(i -> rig.connect(i % 2)).toList();
    rig.store.setMaxDelay(Duration.ofMillis(20));
    forEachProcess(Simulation.Process::pause);
    lose(Duration.ZERO);
    writers.forEach(it -> it.send(create("/jobs/" + it.session, PERSISTENT)));
    forEachProcess(Simulation.Process::resume);
    rig.runFor(ofSeconds(3));

    assertThat(rig.connect(1).call(list("/jobs", false)).children()).hasSize(1);
  }

  @Test
  void aServerThatHasSeenWhatWasLostEndsEvenIfAnotherHasSettledIt() {
    rig.runFor(ofSeconds(1));
    assertThatThrownBy(
            () -> {
              lose(ofSeconds(3));
              rig.runFor(ofSeconds(5));
            })
        .hasMessage(Loss.OUTLIVED);
  }

  @Test
  void aCommandTakesTheTreeForNoBranchBeforeAServerHasRun() {
    forEachProcess(Simulation.Process::kill);
    lose(Duration.ZERO);
    assertThatThrownBy(() -> store.look(Timeline::in))
        .isInstanceOf(TransferFailure.class)
        .hasMessageContaining("no server has run since");

    rig.startServer();
    rig.runFor(ofSeconds(1));
    assertThat(store.look(Timeline::in)).isPresent();
  }

  private void forEachProcess(Consumer<Simulation.Process> action) {
    for (int server = 0; server < 2; server++) {
      action.accept(rig.server(server).process());
      action.accept(rig.server(server).cleaner());
    }
  }

  /** Sets the sign as the store does, for all that commits in the coming time. */
  private long lose(Duration time) {
    long kept = store.look(view -> view.version());
    rig.runFor(time);
    // Every write depends on this group, so none that is under way commits.
    var abortAll = new Mutation.ClearRange(Range.startingWith(new Key(new byte[] {'b', 0})));
    Regions.write(store, List.of(abortAll, new Mutation.Set(new Loss(kept).key(), new byte[0])));
    return kept;
  }
}
