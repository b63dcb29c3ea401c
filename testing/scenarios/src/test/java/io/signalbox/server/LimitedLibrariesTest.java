package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.check;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the stock clients do after a reconnect neither escapes a limit nor is stuck under one. */
class LimitedLibrariesTest extends WithOperator {
  private final Client admin = rig.connect(0);

  @BeforeEach
  void plant() {
    admin.must(create("/team", PERSISTENT));
  }

  @Test
  void aCacheReadsAllItsNodesOnOneConnectionAndTheWriteBehindThemIsServed() {
    Client cache = rig.connect(1);
    limit(path("/team"), 0, 50, 0, 0);
    IntStream.range(0, 600).forEach(_ -> cache.send(get("/team", false)));
    int last = cache.send(create("/leader", EPHEMERAL));

    rig.runFor(ofSeconds(10));
    assertThat(cache.hasReply(last)).isFalse();
    rig.runFor(ofSeconds(3));
    assertThat(cache.isConnected()).isTrue();
    assertThat(cache.reply(last).error()).isEqualTo(OK);
  }

  @ParameterizedTest
  @CsvSource({"multi, 600", "set, 600", "delete, 600", "multi, 3000"})
  void aWriteThatMayReleaseALockWaitsBehindReadsForAThirdOfTheTimeout(String kind, int reads) {
    admin.must(create("/lock", PERSISTENT));
    Client owner = rig.connect(1);
    limit(path("/team"), 0, 50, 0, 0);
    IntStream.range(0, reads).forEach(_ -> owner.send(get("/team", false)));
    rig.runFor(ofSeconds(1));
    owner.send(
        switch (kind) {
          case "multi" -> multi(check("/lock", 0), delete("/lock"));
          case "set" -> set("/lock", "free");
          default -> delete("/lock");
        });

    rig.runFor(ofMillis(3200));
    assertThat(owner.isConnected()).isTrue();
    rig.runFor(ofMillis(300));
    assertThat(owner.isConnected()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"600, true", "3000, true", "600, false", "3000, false"})
  void soDoesOneThatCameBeforeItsLimitApplied(int reads, boolean writes) {
    limit(user("dan"), 0, 50, 0, 0);
    Client owner = rig.connect(1);
    owner.send(auth("digest", "dan:secret"));
    IntStream.range(0, reads).forEach(_ -> owner.send(get("/team", false)));
    owner.send(writes ? set("/team", "free") : get("/team", false));
    rig.runFor(ofMillis(3500));

    assertThat(owner.isConnected()).isEqualTo(!writes);
  }

  @Test
  void aWriteThatHasBeenServedHoldsNoCacheToThatBound() {
    Client cache = rig.connect(1);
    limit(path("/team"), 0, 50, 0, 0);
    cache.send(set("/team", "v"));
    IntStream.range(0, 600).forEach(_ -> cache.send(get("/team", false)));
    rig.runFor(ofSeconds(10));

    assertThat(cache.isConnected()).isTrue();
  }

  @Test
  void anOwnerThatDoesNotPingWhileItWaitsHasHalfOfItsTimeoutToReconnect() {
    Client owner = rig.connect(1);
    owner.must(create("/lock", EPHEMERAL));
    limit(path("/team"), 0, 50, 0, 0);
    owner.pinging = false;
    IntStream.range(0, 600).forEach(_ -> owner.send(get("/team", false)));
    rig.runFor(ofMillis(5100));

    assertThat(owner.isConnected()).isFalse();
  }

  @Test
  void aReadThatCannotPassStillEndsInAHangUp() {
    admin.must(set("/team", "v".repeat(100_000)));
    Client cache = rig.connect(1);
    limit(path("/team"), 0, 0, 1000, 0);
    IntStream.range(0, 3).forEach(_ -> cache.send(get("/team", false)));
    rig.runFor(ofMillis(3500));

    assertThat(cache.isConnected()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3000})
  void callsAheadOfALateLoginCountAgainstItsUsersLimit(int calls) {
    limit(user("dan"), 20, 0, 0, 0);
    Client node = resumedNode();
    IntStream.range(0, calls).forEach(_ -> node.send(set("/team", "v")));
    rig.runFor(ofMillis(30));
    node.send(auth("digest", "dan:secret"));
    rig.runFor(ofSeconds(2));

    assertThat(admin.call(exists("/team", false)).stat().getVersion()).isBetween(30, 50);
  }

  @Test
  void soDoCallsThatTheServerReadsWithPauses() {
    limit(user("dan"), 20, 0, 0, 0);
    Client node = resumedNode();
    IntStream.range(0, 150).forEach(_ -> node.send(set("/team", "v".repeat(100_000))));
    node.send(auth("digest", "dan:secret"));
    rig.runFor(ofSeconds(3));

    assertThat(admin.call(exists("/team", false)).stat().getVersion()).isBetween(20, 70);
  }

  @Test
  void suchCallsAreServedIfNoLoginFollows() {
    limit(user("dan"), 20, 0, 0, 0);
    Client node = resumedNode();
    IntStream.range(0, 150).forEach(_ -> node.send(set("/team", "v".repeat(100_000))));
    rig.runFor(ofSeconds(4));

    assertThat(admin.call(exists("/team", false)).stat().getVersion()).isEqualTo(150);
  }

  @Test
  void oneThatHasNoLoginIsNotKeptWaitingForLong() {
    limit(user("dan"), 20, 0, 0, 0);
    Client node = resumedNode();
    IntStream.range(0, 500).forEach(_ -> node.send(set("/team", "v")));
    rig.runFor(ofMillis(400));

    assertThat(admin.call(exists("/team", false)).stat().getVersion()).isEqualTo(500);
  }

  private Client resumedNode() {
    Client node = new Client(rig, 10_000);
    node.likeGo = true;
    node.xids = -1;
    node.connect(0);
    node.must(exists("/team", false));
    node.cut();
    node.connect(1);
    return node;
  }
}
