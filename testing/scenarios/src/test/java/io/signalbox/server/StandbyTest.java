package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.standby.Standby;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.nodes.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby holds the primary's tree as of one zxid, whatever befalls either. */
class StandbyTest {
  private Regions regions = new Regions(1);
  private final Client client = regions.primary.connect(0);

  @Test
  void everyKindOfChangeArrivesWithItsWholeStatByTheBaseOrByTheStream() {
    changeEverything("/early");
    regions.start().catchUp();
    changeEverything("/late");
    client.must(
        set("/early/big", "small"),
        delete("/early/box/a"),
        create("/early/unused/a", PERSISTENT),
        delete("/early/mine"),
        set("/", "root"));
    regions.catchUp();

    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
    assertThat(regions.bases).isOne();
    assertThat(regions.admits("clients")).isFalse();
  }

  @Test
  void itStopsIfItsOwnStoreHasGoneBack() {
    regions.start().catchUp();
    StandbyTable.State earlier = regions.near().look(StandbyTable::state).orElseThrow();
    client.must(create("/lost", PERSISTENT));
    regions.catchUp();
    regions.second.runFor(Duration.ofMillis(100));
    regions.near().transact(StandbyTable::state, (_, into) -> StandbyTable.write(earlier, into));
    client.must(create("/later", PERSISTENT));

    assertThatThrownBy(regions::catchUp).hasMessageContaining("has lost writes");
  }

  @Test
  void aWriteThatFillsATransactionArrives() {
    regions.start().catchUp();
    client.must(
        create("/a", new byte[8_000_000], PERSISTENT),
        create("/b", new byte[8_000_000], PERSISTENT));
    regions.catchUp();

    assertThat(Regions.tree(regions.second))
        .containsKey("/b")
        .isEqualTo(Regions.tree(regions.primary));
  }

  /**
   * Each multi sets 20 nodes, and is so large that a transaction of the standby holds only a few.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void itIsAlwaysThePrimaryAtOneZxidThoughItIsKilledAndBothStoresFail(long seed)
      throws IOException {
    regions = new Regions(seed);
    RandomGenerator random = regions.primary.simulation.random();
    Client writer = regions.primary.connect(0);
    NavigableMap<Long, Integer> versions = new TreeMap<>();
    versions.put(writer.call(multi(Client.times(20, i -> create("/" + i, PERSISTENT)))).zxid(), 0);
    Archiving archiving = new Archiving(regions.primary).start().awaitBase();
    regions.start().catchUp();
    BlockingStore observer =
        ChangeStreamTest.blockingStore(regions.second, regions.second.clientLoop);
    regions.primary.store.setProbabilityOfEveryFault(0.02);
    regions.second.store.setProbabilityOfEveryFault(0.1);
    Set<Integer> seen = new HashSet<>();
    for (int round = 0; round < 25; round++) {
      for (int i = random.nextInt(12); i > 0; i--) {
        Client.Frame reply =
            writer.call(
                multi(
                    Client.times(
                        21,
                        n ->
                            n == 20
                                ? create("/0/", SEQUENTIAL)
                                : set("/" + n, "x".repeat(13_000)))));
        versions.put(reply.zxid(), versions.size());
      }
      regions.lifeLeft = random.nextInt(50);
      assertThatThrownBy(
              () -> {
                regions.start();
                while (true) {
                  regions.stepPastFailures();
                }
              })
          .isInstanceOf(Regions.Killed.class);
      List<Long> shown =
          observer.look(
              view ->
                  Stream.concat(
                          StandbyTable.state(view).stream().map(StandbyTable.State::zxid),
                          IntStream.range(0, 20)
                              .mapToObj(n -> view.node("/" + n))
                              .filter(Node::exists)
                              .map(it -> (long) it.content().version()))
                      .toList());
      int version = versions.floorEntry(shown.getFirst()).getValue();
      assertThat(shown.subList(1, 21)).containsOnly((long) version);
      seen.add(version);
      if (random.nextBoolean()) {
        archiving.catchUp();
      }
    }
    regions.primary.store.setProbabilityOfEveryFault(0);
    regions.second.store.setProbabilityOfEveryFault(0);
    regions.start().catchUp();

    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
    assertThat(seen).hasSizeGreaterThan(5);
    assertThat(regions.bases).isOne();
    assertThat(archiving.warnings).isEmpty();
  }

  @Test
  void aFirstStartThatIsKilledAtAnyPointLeavesNothingToPromoteOrAWholeTree() {
    client.must(Client.times(3, i -> create("/" + i, new byte[600_000], EPHEMERAL)));
    int life = 0;
    for (boolean isKilled = true; isKilled; life++) {
      regions = new Regions(regions.primary);
      Standby.turnOff(regions.far());
      regions.lifeLeft = life;
      try {
        regions.start().standby.step();
        isKilled = false;
        regions.lifeLeft = Integer.MAX_VALUE;
      } catch (Regions.Killed _) {
        regions.primary.runFor(ofSeconds(1));
      }
      if (!Regions.tree(regions.second).equals(Regions.tree(regions.primary))) {
        assertThatThrownBy(() -> regions.force(Duration.ZERO))
            .hasMessageMatching(".*(no standby|no whole tree).*");
      }
      regions.start().catchUp();
      assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
    }
    assertThat(life).isGreaterThan(20);
  }

  @Test
  void aDeadStandbyIsDroppedWithoutTheArchiverAndCopiesTheTreeAgain() throws IOException {
    Archiving archiving = new Archiving(regions.primary).start().awaitBase();
    regions.maxBacklogBytes = 500_000;
    regions.start().catchUp();
    assertThat(lag(regions.primary)).isLessThan(1);
    for (int i = 0; i < 20; i++) {
      client.must(create("/" + i, new byte[100_000], PERSISTENT));
      archiving.catchUp();
    }

    assertThat(backlog()).isEmpty();
    assertThat(lag(regions.primary)).isGreaterThan(3);
    assertThat(lag(regions.second)).isGreaterThan(3);
    assertThat(archiving.warnings).isEmpty();
    assertThatThrownBy(regions::promote).hasMessageContaining("has not kept the changes");
    client.must(delete("/0"));
    regions.start().catchUp();
    assertThat(regions.warnings).singleElement().asString().contains("copied again");
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
  }

  @Test
  void anArchiverThatThePreviousVersionDropsGoesWithoutTheStandby() throws IOException {
    regions.start().catchUp();
    Archiving archiving = new Archiving(regions.primary);

    archiving.start().awaitBase();
    for (int i = 0; i < 10; i++) {
      client.must(create("/" + i, new byte[100_000], PERSISTENT));
      if (i == 5) {
        archiving.dropBacklog();
      }
      regions.catchUp();
    }
    assertThat(backlog()).isEmpty();
    archiving.start().awaitBase();
    client.must(delete("/0"));
    regions.catchUp();

    assertThat(archiving.warnings).singleElement().asString().contains("gap");
    assertThat(regions.bases).isOne();
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
  }

  @Test
  void oneThatIsTurnedOffEndsAndLeavesNothingInThePrimary() {
    regions.start().catchUp();
    Standby.turnOff(regions.far());
    client.must(create("/a", PERSISTENT));

    assertThat(awaitEnd()).isEqualTo(Standby.End.TURNED_OFF);
    assertThat(regions.primary.keys(key -> key.startsWith("S"))).isEmpty();
  }

  @Test
  void ofTwoProcessesTheLaterGoesOn() {
    Standby first = regions.start().catchUp().standby;
    client.must(create("/a", PERSISTENT), set("/a", "once"));
    Standby later = regions.start().catchUp().standby;
    regions.standby = first;
    assertThat(awaitEnd()).isEqualTo(Standby.End.TAKEN_OVER);

    regions.standby = later;
    client.must(set("/a", "twice"));
    for (int i = 0; i < 20; i++) {
      assertThat(regions.stepPastFailures()).isEmpty();
    }
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
  }

  @Test
  void theWrongClusterOnEitherSideIsRefusedAndLeftAsItIs() {
    client.must(create("/a", PERSISTENT));
    Rig other = regions.primary.neighbour();
    assertThatThrownBy(new Regions(other, other)::start).hasMessageContaining("the same cluster");
    other.connect(0).must(create("/other", PERSISTENT));
    assertThatThrownBy(new Regions(regions.primary, other)::start)
        .hasMessageContaining("not empty");
    regions.start().catchUp();

    assertThatThrownBy(new Regions(other, regions.second)::start)
        .hasMessageContaining("standby of another cluster");
    assertThatThrownBy(new Regions(regions.second, regions.primary)::start)
        .hasMessageContaining("is a standby");
    assertThatThrownBy(new Regions(regions.primary)::start).hasMessageContaining("another standby");
    assertThatThrownBy(() -> regions.promotion().afterStopping(new Regions(other).far()))
        .hasMessageContaining("not this standby's primary");
    assertThatThrownBy(new Copy(other).finish().load(regions.second)::join)
        .hasMessageContaining("is a standby");
    other.connect(0).must(delete("/other"));
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(regions.primary));
  }

  private Standby.End awaitEnd() {
    return Stream.generate(regions::stepPastFailures)
        .limit(50)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow();
  }

  private List<String> backlog() {
    return regions.primary.keys(key -> key.matches("S\\d+\\\\x00l.*"));
  }

  private static double lag(Rig rig) {
    return rig.meters.get("signalbox.standby.lag").gauge().value();
  }

  private void changeEverything(String top) {
    client.must(
        create(top, PERSISTENT),
        create(top + "/null", null, PERSISTENT),
        create(top + "/big", new byte[200_000], PERSISTENT),
        create(top + "/mine", EPHEMERAL),
        create(top + "/n-", SEQUENTIAL),
        Client.container(top + "/box"),
        Client.container(top + "/unused"),
        create(top + "/box/a", PERSISTENT),
        create(top + "/box/b", PERSISTENT),
        Client.withTtl(top + "/ttl", Duration.ofHours(1)),
        set(top + "/ttl", "set"),
        set(top, "one"),
        set(top, "two"),
        create(top + "/again", PERSISTENT),
        set(top + "/again", "old"),
        multi(
            delete(top + "/again"),
            create(top + "/again", PERSISTENT),
            create(top + "/again/a", PERSISTENT),
            delete(top + "/again/a")),
        Client.setAcl(top + "/null"));
  }
}
