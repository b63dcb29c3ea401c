package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients that keep sending do not ping, and leave after two thirds of a timeout of silence. */
class BusyCrowdTest {
  private static final Duration PATIENCE = ofMillis(6600);
  private static final int BACKLOG = 20;

  @Test
  void overSlowDisksItIsServedInTime() {
    Rig rig = rigWithHeap(2048);
    List<Client> crowd = crowd(rig, 3000);
    slowDown(rig);

    assertThat(longestSilence(rig, crowd, BACKLOG, 15, it -> set(pathOf(it), "v")))
        .isLessThan(PATIENCE);
    assertThat(rig.count("requests.refused")).isZero();
  }

  @Test
  void withoutTheMemoryForThatItIsRefusedInTimeAndKeepsItsConnections() {
    Rig rig = rigWithHeap(64);
    List<Client> crowd = crowd(rig, 800);
    slowDown(rig);

    assertThat(longestSilence(rig, crowd, BACKLOG, 15, it -> set(pathOf(it), "v")))
        .isLessThan(PATIENCE);

    assertThat(rig.count("requests.refused")).isPositive();
    rig.store.setSyncTime(ofMillis(1));
    rig.runFor(ofSeconds(2));
    for (Client client : crowd) {
      assertThat(client.answered).isEqualTo(client.asked);
      List<ErrorCode> outcomes =
          IntStream.range(2, 2 + BACKLOG + 15).mapToObj(it -> client.reply(it).error()).toList();
      assertThat(outcomes).isSubsetOf(ErrorCode.OK, ErrorCode.OPERATION_TIMEOUT);
      assertThat(client.call(exists(pathOf(client), false)).stat().getVersion())
          .isEqualTo(outcomes.stream().filter(ErrorCode.OK::equals).count());
    }
  }

  @Test
  void thoseWhoLeaveAmidLongWritesGiveTheirTurnsBack() {
    Rig rig = rigWithHeap(2048);
    List<Client> crowd = crowd(rig, 41);
    slowDown(rig);
    String value = "v".repeat(900_000);

    for (Client leaver : crowd.subList(1, crowd.size())) {
      leaver.send(set(pathOf(leaver), value));
      rig.runFor(ofMillis(100));
      leaver.cut();
      rig.runFor(ofMillis(900));
    }

    Client last = crowd.getFirst();
    int call = last.send(set(pathOf(last), value));
    rig.runFor(ofSeconds(5));
    assertThat(last.hasReply(call)).isTrue();
    assertThat(last.reply(call).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void butThoseWhoWaitAndPingAreNotRefused() {
    Rig rig = rigWithHeap(64);
    List<Client> crowd = crowd(rig, 800);
    slowDown(rig);

    crowd.forEach(it -> Stream.of(times(8, _ -> set(pathOf(it), "v"))).forEach(it::send));
    rig.runFor(ofSeconds(30));

    assertThat(crowd).allMatch(it -> it.reply(9).error() == ErrorCode.OK);
  }

  /** Each spends its watches, which brings its session chores and tallies. */
  @Test
  void itsCallsWaitBehindNoUpkeep() {
    Rig rig = rigWithHeap(2048);
    List<Client> crowd = crowd(rig, 4000);
    crowd.forEach(it -> it.must(exists(pathOf(it), true), set(pathOf(it), "v")));
    slowDown(rig);
    Function<Client, Op> calls =
        it -> it.asked.size() % 4 == 0 ? exists(pathOf(it), true) : set(pathOf(it), "v");

    assertThat(longestSilence(rig, crowd, BACKLOG, 30, calls)).isLessThan(PATIENCE);
  }

  @Test
  @ExpectedToFail(value = "A long write's turn has no deadline", withExceptions = KnownBug.class)
  void norDoesACrowdWaitTooLongWithLongWrites() {
    Rig rig = rigWithHeap(2048);
    List<Client> crowd = crowd(rig, 1200);
    slowDown(rig);
    String value = "v".repeat(33_000);

    Duration silence = longestSilence(rig, crowd, 0, 8, it -> set(pathOf(it), value));

    KnownBug.showsIn(() -> assertThat(silence).isLessThan(PATIENCE));
  }

  private static void slowDown(Rig rig) {
    rig.store.letFreshVersionsAwaitSyncs();
    rig.store.setSyncTime(ofMillis(400));
  }

  private static Rig rigWithHeap(long megabytes) {
    var memory = new MemoryShares(1 << 30, 256 << 20, 64 << 20, megabytes << 20);
    return new Rig(
        1, 1, ServerSettings.DEFAULTS.withLimits(ClientLimits.DEFAULTS.withMemory(memory)));
  }

  private static List<Client> crowd(Rig rig, int size) {
    List<Client> crowd = IntStream.range(0, size).mapToObj(_ -> new Client(rig, 10_000)).toList();
    for (Client client : crowd) {
      client.connect(0);
      client.must(create(pathOf(client), PERSISTENT));
    }
    return crowd;
  }

  private static String pathOf(Client client) {
    return "/" + client.session;
  }

  /** Each begins with a backlog of writes, and adds one in each second. */
  private static Duration longestSilence(
      Rig rig, List<Client> crowd, int backlog, int seconds, Function<Client, Op> write) {
    Duration began = rig.now();
    Duration longest = Duration.ZERO;
    for (Client client : crowd) {
      client.pinging = false;
      for (int i = 0; i < backlog; i++) {
        client.send(write.apply(client));
      }
    }
    for (int tick = 0; tick < 5 * seconds; tick++) {
      rig.runFor(ofMillis(200));
      for (Client client : crowd) {
        Duration heard = client.lastHeard.compareTo(began) > 0 ? client.lastHeard : began;
        Duration silence = rig.now().minus(heard);
        longest = silence.compareTo(longest) > 0 ? silence : longest;
        if (tick % 5 == 0) {
          client.send(write.apply(client));
        }
      }
    }
    assertThat(crowd).allMatch(Client::isConnected);
    return longest;
  }
}
