package io.signalbox.server;

import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.LatencyModel;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a session pays for a backlog of mixed calls. The store is far away, and time is virtual. */
class BusySessionTest {
  private static final int SERVERS = 3;
  private static final Duration READ = ofMillis(20);
  private static final Duration COMMIT = ofMillis(50);
  private static final int ROUNDS = 40;

  private final Rig rig =
      new Rig(SERVERS, new LatencyModel.Latencies(READ, ofMillis(35), COMMIT, 0));
  private final Client client = rig.connect(0);
  private final List<Hammer> rivals = new ArrayList<>();

  @BeforeEach
  void createNodes() {
    client.make("/own", "/hot", "/cold", "/q");
  }

  @Test
  void aSwitchFromWritesToReadsAndBackTakesOneReadAndOneCommit() {
    Duration took = time(times(2 * ROUNDS, i -> i % 2 == 0 ? set("/own", "") : list("/q", false)));

    assertThat(took).isLessThan(READ.plus(COMMIT).plusMillis(5).multipliedBy(ROUNDS));
  }

  @Test
  void readsOfABusyNodeAbortNoWritesOnceThatIsKnown() {
    IntStream.range(0, 8).forEach(_ -> rivals.add(new Hammer(rig, 1, _ -> set("/hot", ""))));
    List<Op> round =
        List.of(set("/own", ""), get("/cold", false), set("/own", ""), get("/hot", false));
    Duration took = time(times(round.size() * ROUNDS, i -> round.get(i % round.size())));

    assertThat(rig.count("commit.conflicts")).isLessThan(3);
    assertThat(took).isLessThan(READ.plus(COMMIT).plusMillis(10).multipliedBy(ROUNDS));
  }

  @Test
  void itsOwnWritesMakeNoNodeSeemBusy() {
    Duration took = time(times(4000, i -> i % 2 == 0 ? get("/own", false) : set("/own", "")));

    assertThat(took).isLessThan(ofSeconds(2));
  }

  @Test
  void aCreateInABusyQueueDoesNotWaitForTheGroupAheadToCommit() {
    fillTheQueue();
    for (int i = 0; i < ROUNDS; i++) {
      Hammer.run(rig, rivals, ofMillis(7));
      assertThat(time(create("/q/", SEQUENTIAL))).isLessThan(READ.plus(COMMIT).plusMillis(25));
    }
  }

  @Test
  void itsReadsDoNotAbortTheOthersAtAnOwner() {
    fillTheQueue();
    IntStream.range(0, 4).forEach(_ -> rivals.add(new Hammer(rig, 1, _ -> set("/hot", ""))));
    Hammer.run(rig, rivals, ofSeconds(1));
    time(set("/own", ""), get("/hot", false), set("/own", ""));
    double conflicts = rig.count("commit.conflicts");
    List<Op> round = List.of(create("/q/", SEQUENTIAL), get("/hot", false), set("/own", ""));
    time(times(round.size() * ROUNDS, i -> round.get(i % round.size())));

    assertThat(rig.count("commit.conflicts") - conflicts).isLessThan(4);
  }

  private void fillTheQueue() {
    for (int i = 0; i < 12; i++) {
      rivals.add(new Hammer(rig, i % SERVERS, _ -> create("/q/", SEQUENTIAL)));
      Hammer.run(rig, rivals, ofMillis(130));
    }
    time(create("/q/", SEQUENTIAL));
  }

  private Duration time(Op... ops) {
    Duration start = rig.now();
    int last = 0;
    for (Op op : ops) {
      last = client.send(op);
    }
    while (!client.hasReply(last)) {
      assertThat(client.isConnected()).isTrue();
      Hammer.run(rig, rivals, ofMillis(1));
    }
    return rig.now().minus(start);
  }
}
