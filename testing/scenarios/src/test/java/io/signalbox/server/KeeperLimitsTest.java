package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.multi;
import static io.signalbox.wireclient.Extensions.listRecursive;
import static io.signalbox.wireclient.Extensions.listWith;
import static io.signalbox.wireclient.Extensions.removeRecursive;
import static io.signalbox.wireclient.Extensions.tryRemove;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.wireclient.Extensions;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeper's requests pay for what they reach under a limit, and release a lock as a delete does. */
class KeeperLimitsTest extends WithOperator {
  private final Client client = rig.connect(0);

  @BeforeEach
  void plant() {
    client.make("/teams", "/teams/other");
    client.must(create("/teams/reports", new byte[5000], PERSISTENT));
    for (int day = 0; day < 40; day++) {
      client.makeDirectory("/teams/reports/" + day, 9);
    }
  }

  static Stream<Op> listings() {
    return Stream.of(
        listRecursive("/teams", 9999),
        listRecursive("/", 9999),
        listWith("/teams", false, Extensions.ALL, true, true));
  }

  @ParameterizedTest
  @MethodSource("listings")
  void aListingFromAbovePaysForItsBytes(Op listing) {
    limit(path("/teams/reports"), 0, 0, 20_000, 0);
    Hammer reader = new Hammer(rig, 0, _ -> listing);

    Hammer.run(rig, List.of(reader), ofSeconds(10));

    assertThat(reader.replies.stream().mapToInt(it -> it.body().remaining()).sum())
        .isBetween(150_000, 260_000);
  }

  @Test
  void andForEachDirectory() {
    limit(path("/teams/reports"), 0, 100, 0, 0);
    Hammer reader = new Hammer(rig, 0, _ -> listRecursive("/teams", 9999));

    Hammer.run(rig, List.of(reader), ofSeconds(10));

    assertThat(41 * reader.replies.size()).isBetween(750, 1300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipelineOfRecursiveRemovesPaysForEachNode(boolean inMultis) {
    limit(path("/teams/reports"), 200, 0, 0, 0);
    Duration start = rig.now();

    client.must(
        Client.times(
            40,
            day -> {
              Op remove = removeRecursive("/teams/reports/" + day, 1000);
              return inMultis ? multi(remove) : remove;
            }));

    assertThat(rig.now().minus(start)).isBetween(ofMillis(1200), ofMillis(2600));
  }

  @Test
  void aRemoveFromAbovePaysOnlyWhereItHasReached() {
    limit(path("/teams/reports"), 200, 0, 0, 0);
    limit(path("/teams/other"), 200, 0, 0, 0);
    client.must(removeRecursive("/teams", 1000));
    Duration start = rig.now();

    client.make("/teams", "/teams/other");
    assertThat(rig.now().minus(start)).isLessThan(ofMillis(300));
    client.make("/teams/reports");
    assertThat(rig.now().minus(start)).isBetween(ofMillis(1200), ofMillis(2600));
  }

  @Test
  void aTeamThatIsOverItsLimitHoldsUpNobodyAbove() {
    limit(path("/teams/reports"), 0, 10, 0, 0);
    for (int hog = 0; hog < 80; hog++) {
      rig.connect(0).send(Client.get("/teams/reports", false));
    }
    rig.runFor(ofMillis(100));
    Duration start = rig.now();

    client.must(listWith("/teams", false, Extensions.ALL, true, true));
    client.must(listRecursive("/teams", 9999));

    assertThat(rig.now().minus(start)).isLessThan(ofMillis(300));
  }

  static Stream<Op> releases() {
    return Stream.of(
        tryRemove("/teams/lock", -1),
        removeRecursive("/teams/lock", 1),
        multi(tryRemove("/teams/lock", 0)));
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aSessionReleasesItsLockAtOnceButCannotRepeatThat(Op release) {
    client.must(create("/teams/lock", EPHEMERAL));
    limit(path("/teams"), 10, 0, 0, 0);
    rig.connect(0).must(multi(Client.times(1000, _ -> Client.set("/teams/other", ""))));
    Duration start = rig.now();

    client.must(release);
    assertThat(rig.now().minus(start)).isLessThan(ofMillis(100));
    int again = client.send(release);
    rig.runFor(ofSeconds(1));
    assertThat(client.hasReply(again)).isFalse();
  }
}
