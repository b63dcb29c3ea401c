package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.signalbox.fakes.KnownBug;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.Slowest;
import io.signalbox.server.slow.Cause;
import io.signalbox.server.slow.SlowLog;
import io.signalbox.server.slow.SlowQuery;
import io.signalbox.server.slow.SlowRequest;
import io.signalbox.server.slow.Stage;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the slow log notes, and whom it tells. {@code BlameTest} has the disks and links. */
class SlowLogTest extends WithOperator {
  private static final Credentials STRANGER = PasswordCheck.anonymous("10.0.0.1");

  private final List<SlowRequest> lines = new ArrayList<>();
  private Duration skipped = Duration.ZERO;
  private final InstantSource clock = () -> Instant.EPOCH.plus(rig.now()).plus(skipped);
  private final Inspector inspector =
      new Inspector(
          rig.clientLoop,
          rig.store.connect(rig.clientLoop),
          rig.network.host("operator"),
          clock,
          List.of());
  private final Client client = rig.connect(0);

  @BeforeEach
  void keepSlowLogs() {
    client.make("/a", "/b");
    for (int i = 0; i < 3; i++) {
      rig.server(i).admin().keepSlowLog(clock, SlowLog.Examiner.NONE, lines::add);
      rig.server(i).admin().setSlowThreshold(ofMillis(100));
    }
    rig.runFor(ofSeconds(1));
  }

  @Test
  void aSlowWriteIsNotedWithItsSessionPathAndStagesAndQuickOnesAreNot() {
    client.must(auth("digest", "alice:secret"), set("/b", "quick"), get("/b", false));
    long sentMillis = clock.millis();
    setSlowly("/a", 993);

    Slowest.Row row = slowest().requests().getFirst();

    assertThat(lines).hasSize(1);
    assertThat(row.millis()).isCloseTo(993, within(10.0));
    assertThat(row.atMillis()).isCloseTo(sentMillis + 993, within(10L));
    assertThat(row.stages().get(Stage.COMMIT)).isCloseTo(993, within(10.0));
    assertThat(row.session()).contains("0x" + Long.toHexString(client.session));
    assertThat(row.users()).containsExactly("digest:alice");
    assertThat(List.of(row.operation(), row.path().get(), row.result()))
        .containsExactly("setData", "/a", "ok");
    assertThat(row.cause()).isEqualTo(Cause.STORE);
  }

  @Test
  void eachKindOfReplyIsNamed() {
    rig.store.setSyncTime(ofMillis(150));
    client.call(delete("/b"));
    client.call(delete("/b"));
    client.call(multi(delete("/b")));
    client.call(multi(delete("/a")));
    rig.runFor(ofSeconds(10));

    assertThat(lines)
        .extracting(it -> it.operation() + " " + it.result())
        .containsExactlyInAnyOrder("delete ok", "delete no_node", "multi failed", "multi ok");
  }

  @Test
  void aLimitIsBlamedAndCrowdsNobodyElseOut() {
    limit(path("/b"), 20, 0, 0, 0);
    Client limited = rig.connect(0);
    for (int i = 0; i < 60; i++) {
      limited.send(set("/b", "x"));
    }
    rig.runFor(ofSeconds(1));
    setSlowly("/a", 150);

    List<Slowest.Row> rows = slowest().requests();

    assertThat(rows)
        .filteredOn(it -> it.path().get().equals("/b"))
        .hasSizeGreaterThan(10)
        .allMatch(
            it -> it.cause() == Cause.LIMIT && it.stages().get(Stage.LIMIT) > 0.9 * it.millis());
    assertThat(rows).filteredOn(it -> it.cause() == Cause.STORE).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A call that a limit holds behind one that is under way seems to wait for that one",
      withExceptions = KnownBug.class)
  void aLimitIsBlamedThoughItHasRoomAgainAfterEachCommit() {
    limit(path("/b"), 150, 0, 0, 0);
    Client limited = rig.connect(0);
    rig.store.setSyncTime(ofMillis(30));
    for (int i = 0; i < 300; i++) {
      limited.send(set("/b", "x"));
    }
    rig.runFor(ofSeconds(3));

    Cause cause = slowest().requests().getFirst().cause();
    KnownBug.showsIn(() -> assertThat(cause).isEqualTo(Cause.LIMIT));
  }

  @Test
  void aRequestThatIsNeverAnsweredIsNotedToo() {
    rig.store.holdNext(Rig.touching("/a"));
    client.send(set("/a", "x"));
    rig.runFor(ofSeconds(2));
    client.cut();

    assertThat(slowest().requests())
        .singleElement()
        .matches(it -> it.result().equals("unanswered") && it.stages().get(Stage.COMMIT) >= 1900);
  }

  @Test
  void aReplyThatWaitsForAHeartbeatIsNoted() {
    var heartbeat = rig.store.holdNext(Rig.heartbeatOf(client));
    rig.runFor(ofSeconds(2));
    int xid = client.send(get("/a", false));
    rig.runFor(ofMillis(400));
    assertThat(client.hasReply(xid)).isFalse();
    heartbeat.release();

    assertThat(slowest().requests())
        .singleElement()
        .matches(it -> it.stages().get(Stage.HEARTBEAT) >= 390 && it.cause() == Cause.STORE);
  }

  @Test
  void aBacklogIsCountedWholeAndWrittenOnlyWithinTheBound() {
    rig.store.setSyncTime(ofMillis(150));
    for (int second = 0; second < 30; second++) {
      for (int i = 0; i < 500; i++) {
        client.send(set("/a", "x"));
      }
      client.must(set("/a", "x"));
      rig.runFor(ofSeconds(1));
    }
    long seconds = rig.now().toSeconds();

    assertThat(total(slowest())).isEqualTo(30 * 501);
    assertThat(lines).hasSizeBetween(100, 100 + 2 * (int) seconds);
    assertThat(lines.stream().mapToLong(it -> 1 + it.others()).sum()).isEqualTo(30 * 501);

    skipped = Duration.ofHours(23);
    assertThat(total(slowest())).isEqualTo(30 * 501);
    assertThat(slowest().kept()).isBetween(1, 4 * ((int) seconds / 60 + 1));
    skipped = Duration.ofHours(25);
    assertThat(slowest().counts()).isEmpty();
  }

  @Test
  void aViewerIsToldOnlyThePathsThatTheyCouldFind() {
    client.must(create("/a/secret", PERSISTENT), auth("digest", "alice:secret"));
    client.must(setAcl("/a", new ACL(31, new Id("auth", ""))));
    setSlowly("/a/secret", 400);
    setSlowly("/b", 200);

    assertThat(slowest().requests())
        .extracting(Slowest.Row::path)
        .containsExactly(Optional.empty(), Optional.of("/b"));
  }

  @Test
  void aLongPathIsCut() {
    String path = "/" + "p".repeat(3000);
    client.make(path);
    setSlowly(path, 200);
    slowest();

    assertThat(lines.getFirst().path()).hasSize(259).endsWith("p...");
  }

  @Test
  void aThresholdOfZeroNotesNothing() {
    rig.server(0).admin().setSlowThreshold(Duration.ZERO);
    rig.runFor(ofMillis(10));
    setSlowly("/a", 400);

    assertThat(slowest().counts()).isEmpty();
  }

  private void setSlowly(String path, int millis) {
    var commit = rig.store.holdNext(Rig.touching(path));
    int xid = client.send(set(path, "x"));
    rig.runFor(ofMillis(millis));
    commit.release();
    rig.await(() -> client.hasReply(xid));
  }

  private static long total(Slowest slowest) {
    return slowest.counts().values().stream().mapToLong(it -> it).sum();
  }

  private Slowest slowest() {
    rig.runFor(ofSeconds(6));
    CompletableFuture<Slowest> answer =
        inspector.slowest(STRANGER, new SlowQuery(0, Long.MAX_VALUE, null, 1000), 0);
    rig.await(answer::isDone);
    return answer.join();
  }
}
