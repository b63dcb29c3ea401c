package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.InterceptedNetwork;
import io.signalbox.fakes.KnownBug;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.protocol.Message;
import io.signalbox.storechecker.Client;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where a client in zone a sends its calls, when six nodes in three zones are equally near. */
class ZoneTest {
  private Story story = new Story(new Shape(6, 3, 3, 0), Story.NO_CHECKPOINTS);
  private final List<Address> read = new ArrayList<>();
  private final Set<Address> subscribed = new HashSet<>();

  @BeforeEach
  void connect() {
    story.cluster.network.setDelay(Duration.ofNanos(100_000), Duration.ofNanos(110_000));
    Loop loop = story.cluster.simulation.newProcess().newLoop();
    Network network = InterceptedNetwork.tapping(story.cluster.network.host("zoned"), this::onSent);
    story.client =
        new Client(loop, new StoreClient(loop, network, "test", story.cluster.seeds, "a"));
    story.write(20);
  }

  @Test
  void itReadsInItsOwnZone() {
    for (int i = 0; i < 10; i++) {
      story.assertNothingLost();
    }

    assertThat(read).map(this::zoneOf).containsOnly("a");
  }

  /** The loss of a zone then delays no outcome. */
  @Test
  void itSubscribesOnceInItsOwnZoneAndOnceInAnother() {
    // It may have chosen before it had heard from every node. This makes it choose again, for
    // one subscription at a time, since both may be in its own zone.
    for (Address address : List.copyOf(subscribed)) {
      subscribed.remove(address);
      story.cluster.network.reset("zoned", address.host());
      story.write(20);
      story.letPass(5000);
    }

    assertThat(subscribed).map(this::zoneOf).hasSize(2).containsOnlyOnce("a");

    // A node that was reset is no candidate at first. This time both of its own zone are.
    Address far = subscribed.stream().filter(it -> !zoneOf(it).equals("a")).findAny().orElseThrow();
    story.letPass(5000);
    subscribed.remove(far);
    story.cluster.network.reset("zoned", far.host());
    story.write(20);

    assertThat(subscribed).map(this::zoneOf).hasSize(2).containsOnlyOnce("a");
  }

  @Test
  @ExpectedToFail(
      value = "A node that was reset is passed over, and nothing goes back to it",
      withExceptions = KnownBug.class)
  void soItDoesAfterBothAreResetAtOnce() {
    IntStream.rangeClosed(1, 60).forEach(this::resetBothSubscriptions);
  }

  private void resetBothSubscriptions(int seed) {
    story = new Story(seed, new Shape(6, 3, 3, 0), Story.NO_CHECKPOINTS);
    subscribed.clear();
    connect();
    subscribed.forEach(it -> story.cluster.network.reset("zoned", it.host()));
    subscribed.clear();
    story.write(20);
    story.letPass(5000);
    story.write(20);

    KnownBug.showsIn(
        () -> assertThat(subscribed).map(this::zoneOf).hasSize(2).containsOnlyOnce("a"));
  }

  /** The lost zone has half of the members, but only one of the voters. */
  @Test
  void aNodeRestartsCleanlyWhileTheLargestZoneIsLost() {
    Story story = new Story(new Shape(4, 3, 3, 0), SimulatedCluster.TINY);
    story.write(5);
    story.cluster.losePower(0);
    story.cluster.losePower(3);
    story.letPass(1000);
    story.write(5);

    assertThat(story.stop(1).sealed()).isTrue();
    story.cluster.start(1);
    story.letPass(3000);

    story.write(5);
    story.assertNothingLost();
  }

  /** The first node of the zone leaves, and so does a voter of the next if there are two moves. */
  @ParameterizedTest
  @CsvSource({"6, 3, 1", "6, 3, 2", "9, 5, 1"})
  void anyZoneMayBeLostWhileAVotePassesBetweenTwoNodesOfOne(int nodes, int copies, int moves) {
    for (int zone = 0; zone < 3; zone++) {
      for (int millis : List.of(0, 500, 1000, 2000)) {
        Story story = new Story(new Shape(nodes, copies, 3, 0), Story.NO_CHECKPOINTS);
        story.write(5);
        for (int node = 0; node < moves; node++) {
          story.remove(node);
          story.letPass(200);
        }
        for (int waited = 0; story.view().layout().voters().size() == copies; waited++) {
          assertThat(waited).isLessThan(3000);
          story.letPass(10);
        }
        assertThat(story.status().fatalZones()).isEmpty();
        story.letPass(millis);
        for (int node = zone; node < nodes; node += 3) {
          story.cluster.losePower(node);
        }

        story.write(5);
        story.letPass(3000);
        story.write(5);
        story.assertNothingLost();
      }
    }
  }

  private void onSent(Link link, ByteBuffer frame) {
    switch (Message.CODEC.decode(frame.duplicate())) {
      case Message.Lookups _ -> read.add(link.peer());
      case Message.Subscribe _ -> subscribed.add(link.peer());
      case Message.Unsubscribe _ -> subscribed.remove(link.peer());
      default -> {}
    }
  }

  private String zoneOf(Address address) {
    return story.cluster.shape.zoneOf(story.cluster.seeds.indexOf(address));
  }
}
