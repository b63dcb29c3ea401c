package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.AclTest.AS_ANN;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listeners that share a burst of events and only ping, so that each must keep all of it. */
class SharedFoldTest extends MovingWatcher {
  private static final String PATH = "/a/" + "x".repeat(200);

  SharedFoldTest() {
    var memory = new MemoryShares(32 << 20, 32 << 20, 64 << 20);
    super(
        new Rig(
            1, 3, ServerSettings.DEFAULTS.withLimits(ClientLimits.DEFAULTS.withMemory(memory))));
  }

  @BeforeEach
  void createTheBusyNode() {
    writer.must(create(PATH, PERSISTENT));
  }

  @Test
  void aLoopReadsItsListenersEventsOnceToKeepThem() {
    List<Client> crowd = listeners(40);
    burst(50, () -> {});
    rig.runFor(ofSeconds(30));
    List<Key> pagesOfHistory = new ArrayList<>();
    Predicate<Key> noted =
        key -> key.toString().matches("(?s)[KL]/a.*") && !pagesOfHistory.add(key);
    rig.store.setPartialOutage(noted, _ -> false);

    rig.runFor(ofMinutes(6));

    assertThat(pagesOfHistory.size()).as("of 240").isBetween(1, 120);
    assertThat(sharedRows()).isZero();
    assertThat(crowd.getFirst().events()).hasSize(5000);
    crowd.forEach(it -> assertGetsTheSameAgain(it, "/a"));
  }

  @Test
  void eachKeepsItsOwnEventsAmongThem() {
    List<Client> crowd = listeners(12);
    crowd.getFirst().must(addWatch("/b", true));
    burst(20, () -> {});
    burst(20, () -> writer.must(set("/b", "v")));
    List<Client> later = listeners(3);
    burst(30, () -> rig.runFor(ofSeconds(1)));

    rig.runFor(ofMinutes(6));

    assertThat(sharedRows()).isZero();
    assertThat(crowd.getFirst().events()).hasSize(7020);
    assertGetsTheSameAgain(crowd.getFirst(), "/a", "/b");
    assertGetsTheSameAgain(crowd.getLast(), "/a");
    assertThat(later.getFirst().events()).hasSize(3000);
    later.forEach(it -> assertGetsTheSameAgain(it, "/a"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void andOnlyThoseThatItMaySee(int furtherAclEntries) {
    ACL[] acl =
        Stream.concat(
                Stream.of(ANN_ALL),
                IntStream.range(0, furtherAclEntries)
                    .mapToObj(i -> new ACL(AclTest.READ, new Id("digest", "user" + i + ":x"))))
            .toArray(ACL[]::new);
    writer.must(create("/a/secret", PERSISTENT), setAcl("/a/secret", acl));
    List<Client> crowd = listeners(12);
    Client ann = crowd.getFirst();
    ann.must(AS_ANN, exists("/", false));
    burst(15, () -> {});
    burst(10, () -> writer.must(set("/a/secret", "v")));
    burst(15, () -> {});

    rig.runFor(ofMinutes(6));

    assertThat(ann.events()).hasSize(4010);
    assertThat(crowd.getLast().events()).hasSize(4000);
    assertGetsTheSameAgain(crowd.getLast(), "/a");
    List<String> heard = eventsOf(ann);
    reconnect(ann);
    ann.must(AS_ANN, ann.setPersistentWatches(NONE, List.of("/a")), exists("/", false));
    assertThat(eventsOf(ann)).isEqualTo(heard);
  }

  /** Its rounds after the first are offered nothing new, but send what the shared feed brought. */
  @Test
  void aListenerThatIsRoundsBehindKeepsWhatABusyFeedMakesRoomFor() {
    String other = "/b/" + "y".repeat(8000);
    writer.must(create(other, PERSISTENT));
    List<Client> others = Stream.generate(() -> rig.connect(0)).limit(9).toList();
    others.forEach(it -> it.must(addWatch("/b", true)));
    Client slow = listeners(9).getFirst();
    slow.throttleReplies(15_000);
    burst(50, () -> {});

    for (int second = 0; second < 200; second++) {
      writer.must(times(30, _ -> set(other, "v")));
      rig.runFor(ofSeconds(1));
      for (Client client : others) {
        client.frames.clear();
        client.send(exists("/", false));
      }
    }

    assertThat(slow.events()).hasSize(5000);
    assertGetsTheSameAgain(slow, "/a");
  }

  /** Two packs for each would be more than their loop's 32 MB. */
  @Test
  void aCrowdOnSlowLinksGetsThemAgainWithinItsLoopsMemory() {
    List<Client> crowd = listeners(300);
    burst(12, () -> {});
    rig.runFor(ofMinutes(3));
    for (Client listener : crowd) {
      reconnect(listener);
      listener.throttleReplies(10_000);
    }

    crowd.forEach(it -> it.send(it.setPersistentWatches(NONE, List.of("/a"))));
    rig.runFor(ofMinutes(1));

    assertThat(rig.count("connections.overrun")).isZero();
    assertThat(crowd.stream().map(it -> it.events().size())).containsOnly(1200);
  }

  private List<Client> listeners(int count) {
    List<Client> crowd = Stream.generate(() -> rig.connect(1)).limit(count).toList();
    crowd.forEach(it -> it.must(addWatch("/a", true)));
    return crowd;
  }

  private void burst(int hundreds, Runnable between) {
    for (int i = 0; i < hundreds; i++) {
      writer.must(multi(times(100, _ -> set(PATH, "v"))));
      between.run();
    }
  }

  private void assertGetsTheSameAgain(Client listener, String... paths) {
    List<String> heard = eventsOf(listener);
    reconnect(listener);
    listener.must(listener.setPersistentWatches(NONE, List.of(paths)), exists("/", false));
    List<String> again = eventsOf(listener);
    assertThat(again.size()).isEqualTo(heard.size());
    assertThat(again).isEqualTo(heard);
  }

  private static void reconnect(Client listener) {
    assertThat(listener.isConnected()).isTrue();
    listener.cut();
    listener.frames.clear();
    assertThat(listener.connect(2)).isTrue();
  }

  private static List<String> eventsOf(Client listener) {
    return listener.frames.stream()
        .filter(Client.Frame::isEvent)
        .map(it -> it.zxid() + " " + it)
        .toList();
  }

  private int sharedRows() {
    return rig.keys(key -> key.matches("(H|J|~z256\\\\x00l).*")).size();
  }
}
