package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
