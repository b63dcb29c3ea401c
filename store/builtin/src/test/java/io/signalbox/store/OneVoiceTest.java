package io.signalbox.store;

import static io.signalbox.store.SimulatedCluster.address;
import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Mark;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Member;
import io.signalbox.storechecker.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second process is started as a member whose first has not ended. Only one may count. */
class OneVoiceTest {
  private static final Address ELSEWHERE = new Address("copy", 2281);

  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;
  private final Map<String, Simulation.Process> processes = new HashMap<>();
  private final Map<String, SimulatedDisk> disks = new HashMap<>();
  private final Map<String, String> stops = new TreeMap<>();

  /** The hosts for which the original's name leads to the second process. */
  private final Set<String> redirected = new HashSet<>();

  private int original;
  private String ahead;
  private String behind;

  enum Second {
    COPY_AT_A_NEW_ADDRESS,
    COPY_UNDER_THE_SAME_NAME,
    EMPTY_DISK_UNDER_THE_SAME_NAME
  }

  @Test
  void aCopyThatHearsTheOriginalRefusesToRunAndDisturbsNobody() {
    begin(true);
    int term = story.view().leadersLog().term();
    startSecond(Second.COPY_AT_A_NEW_ADDRESS);
    story.letPass(3000);

    assertThat(stops).containsOnlyKeys("copy");
    assertThat(stops.get("copy")).contains("which is running at " + address(original));
    assertThat(story.view().leadersLog().term()).isEqualTo(term);
    assertThat(story.view().layout().memberAt(ELSEWHERE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "COPY_AT_A_NEW_ADDRESS, false",
    "COPY_AT_A_NEW_ADDRESS, true",
    "COPY_UNDER_THE_SAME_NAME, false",
    "COPY_UNDER_THE_SAME_NAME, true",
    "EMPTY_DISK_UNDER_THE_SAME_NAME, false"
  })
  void anOriginalThatWakesMakesNoMajorityWithAVoterThatLags(Second second, boolean led) {
    begin(led);
    replaceAndWriteWithoutOneVoter(second);
    wakeBesideTheVoterThatLags();

    assertThatTheyNeitherReadNorWrite();
  }

  @Test
  void norDoesItOnceEveryOtherProcessHasRestarted() {
    begin(false);
    // So its number is higher than any that the others would count up to, if they forgot it.
    restartOriginal(3);
    replaceAndWriteWithoutOneVoter(Second.COPY_UNDER_THE_SAME_NAME);
    for (String host : List.of(ahead, behind, "copy")) {
      processes.get(host).kill();
      disks.get(host).losePower();
    }
    cluster.network.healAll();
    cluster.seeds.stream().filter(it -> !it.equals(address(original))).forEach(this::start);
    start("copy", address(original));
    story.letPass(3000);
    writeWithoutOneVoter();
    wakeBesideTheVoterThatLags();

    assertThatTheyNeitherReadNorWrite();
  }

  /** Each restart draws the original a higher number. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void norDoesOneThatSleptThroughTheUpgrade(int restarts) {
    story.foundInTheFormatOf02();
    begin(false);
    restartOriginal(restarts);
    processes.get(host(original)).pause();
    startSecond(Second.COPY_UNDER_THE_SAME_NAME);
    story.letPass(5000);
    assertThat(story.view().layout().format()).isEqualTo(Release.CURRENT.oldestFormat());
    redirected.add("upgrader");
    new StoreOperator(story.client.loop(), networkOf("upgrader"), "test", cluster.seeds)
        .raiseFormat(Release.CURRENT.newestFormat(), _ -> {});
    story.letPass(3000);
    assertThat(story.view().layout().format()).isEqualTo(Release.CURRENT.newestFormat());
    writeWithoutOneVoter();
    wakeBesideTheVoterThatLags();

    assertThatTheyNeitherReadNorWrite();
  }

  @Test
  void theUpgradeDisturbsNoNodeThatHasOneProcess() {
    story.foundInTheFormatOf02();
    begin(true);
    int term = story.view().leadersLog().term();
    assertThat(story.view().layout().format()).isEqualTo(Release.CURRENT.oldestFormat());
    story.raiseFormat(Release.CURRENT.newestFormat());
    story.write(50);

    assertThat(story.view().layout().format()).isEqualTo(Release.CURRENT.newestFormat());
    assertThat(story.view().leadersLog().term()).isEqualTo(term);
    story.assertNothingLost();
  }

  /** Nobody can tell the original, and only the client hears both. */
  @ParameterizedTest
  @EnumSource(Second.class)
  void aClientTakesNoVersionFromTheOriginalAndAVoterThatLags(Second second) {
    begin(false);
    replaceAndWriteWithoutOneVoter(second);
    cluster.network.cut(host(original), behind);
    wakeBesideTheVoterThatLags();

    assertThat(story.tryFreshVersion()).isEmpty();
  }

  @Test
  void theOriginalTakesItsPlaceBackOnceTheOtherHasGone() {
    begin(false);
    replaceAndWriteWithoutOneVoter(Second.COPY_UNDER_THE_SAME_NAME);
    processes.get("copy").kill();
    redirected.clear();
    cluster.network.healAll();
    processes.get(host(original)).resume();
    story.letPass(3000);
    story.awaitCaughtUp();

    processes.get(ahead).kill();
    story.letPass(1000);
    story.write(5);
    story.assertNothingLost();
    assertThat(stops).isEmpty();
  }

  @Test
  void anOriginalThatWakesAfterItsNodeHasMovedStops() {
    begin(false);
    replaceAndWriteWithoutOneVoter(Second.COPY_AT_A_NEW_ADDRESS);
    cluster.network.healAll();
    processes.get(host(original)).resume();
    story.letPass(3000);

    assertThat(stops).containsOnlyKeys(host(original));
    assertThat(stops.get(host(original))).contains("which is running at " + ELSEWHERE);
    story.write(5);
    story.assertNothingLost();
  }

  /** Each hears one peer, so neither can join, but the peers are a majority without them. */
  @Test
  void twoThatShareANameDoNotKeepTheOthersFromServing() {
    begin(true);
    redirected.add(ahead);
    disks.put("copy", disks.get(host(original)).copy());
    start("copy", address(original));
    cluster.network.reset(ahead, host(original));
    story.letPass(5000);

    for (int second = 0; second < 10; second++) {
      story.write(5);
      story.letPass(1000);
    }
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesMayMove(int count) {
    begin(false);
    List<Address> next =
        IntStream.range(0, 3)
            .mapToObj(node -> node < count ? new Address(host(node), 3000) : address(node))
            .toList();
    IntStream.range(0, count).forEach(node -> processes.get(host(node)).kill());
    next.subList(0, count).forEach(it -> start(it.host(), it, next));
    story.letPass(5000);

    story.client = connect("later", next);
    story.write(5);
    story.assertNothingLost();
    StoreStatus[] status = new StoreStatus[1];
    new StoreOperator(story.client.loop(), cluster.network.host("later"), "test", next)
        .status(it -> status[0] = it);
    story.letPass(3000);
    assertThat(status[0].layout().members()).map(Member::address).isEqualTo(next);
    assertThat(status[0].health()).isEqualTo(StoreStatus.Health.REDUNDANT);
  }

  @Test
  void aRunningClientAndOperatorFindNodesThatHaveAllMovedOnceTheyAreListed() {
    begin(false);
    List<Address> listed = new ArrayList<>(cluster.seeds);
    Loop loop = cluster.simulation.newProcess().newLoop();
    Network network = cluster.network.host("running");
    Supplier<List<Address>> latest = () -> List.copyOf(listed);
    story.client =
        new Client(loop, new StoreClient(loop, network, "test", cluster.seeds, latest, ""));
    var operator = new StoreOperator(loop, network, "test", cluster.seeds, latest);
    story.write(5);

    List<Address> next = IntStream.range(0, 3).mapToObj(it -> new Address(host(it), 3000)).toList();
    next.forEach(it -> processes.get(it.host()).kill());
    next.forEach(it -> start(it.host(), it, next));
    story.letPass(5000);
    listed.clear();
    listed.addAll(next);
    story.letPass(2000);

    story.write(5);
    story.assertNothingLost();
    List<StoreStatus> answers = new ArrayList<>();
    operator.status(answers::add);
    story.letPass(5000);
    assertThat(answers).map(StoreStatus::health).containsExactly(StoreStatus.Health.REDUNDANT);
  }

  /** Starts the nodes again, on a network in which a name can lead elsewhere. */
  private void begin(boolean originalLeads) {
    story.write(5);
    cluster.crash();
    IntStream.range(0, 3).forEach(node -> disks.put(host(node), cluster.disks[node]));
    cluster.seeds.forEach(this::start);
    story.awaitCaughtUp();
    original = (story.leader() + (originalLeads ? 0 : 1)) % 3;
    ahead = host((original + 2) % 3);
    behind = host((original + 1) % 3);
  }

  private void restartOriginal(int times) {
    for (int restart = 0; restart < times; restart++) {
      processes.get(host(original)).kill();
      start(address(original));
      story.awaitCaughtUp();
    }
  }

  private void replaceAndWriteWithoutOneVoter(Second second) {
    processes.get(host(original)).pause();
    startSecond(second);
    story.letPass(5000);
    writeWithoutOneVoter();
  }

  private void writeWithoutOneVoter() {
    List.of(ahead, "copy").forEach(host -> cluster.network.cut(host, behind));
    story.client = connect("writer", cluster.seeds);
    story.letPass(3000);
    story.write(5);
  }

  private void wakeBesideTheVoterThatLags() {
    List.of(ahead, "copy").forEach(cluster.network::isolate);
    redirected.clear();
    // What waited for it in its sockets might tell it the news.
    List.of(ahead, behind, "copy").forEach(host -> cluster.network.reset(host, host(original)));
    processes.get(host(original)).resume();
    story.client = connect("reader", cluster.seeds);
    story.letPass(5000);
  }

  private void assertThatTheyNeitherReadNorWrite() {
    assertThat(story.tryFreshVersion()).isEmpty();
    var set = List.<Mutation>of(new Mutation.Set(Story.key(-1), new byte[1]));
    assertThat(story.commit(Transaction.blind(set))).isNotInstanceOf(Outcome.Committed.class);

    cluster.network.healAll();
    story.letPass(10_000);
    story.assertNothingLost();
    assertThat(stops).doesNotContainKeys(ahead, behind);
  }

  private void startSecond(Second second) {
    disks.put(
        "copy",
        second == Second.EMPTY_DISK_UNDER_THE_SAME_NAME
            ? new SimulatedDisk(cluster.simulation.random())
            : disks.get(host(original)).copy());
    if (second == Second.COPY_AT_A_NEW_ADDRESS) {
      start(ELSEWHERE);
    } else {
      redirected.addAll(List.of(ahead, behind, "writer"));
      start("copy", address(original));
    }
  }

  private void start(Address address) {
    start(address.host(), address);
  }

  private void start(String host, Address address) {
    start(host, address, cluster.seeds);
  }

  private void start(String host, Address address, List<Address> seeds) {
    Simulation.Process process = cluster.simulation.newProcess();
    processes.put(host, process);
    process.onThrow(
        thrown -> {
          assertThat(thrown).isInstanceOf(DiskException.class);
          stops.put(host, thrown.getMessage());
          process.kill();
        });
    StoreNode.start(
        StoreSettings.of("test", seeds, address).withLoops(1, 1).withTuning(cluster.tuning),
        _ -> process.newLoop(),
        networkOf(host),
        disks.get(host),
        new HeapMemory(),
        _ -> Mark.inHeap(),
        cluster.simulation.random());
  }

  private Client connect(String host, List<Address> seeds) {
    Loop loop = cluster.simulation.newProcess().newLoop();
    return new Client(loop, new StoreClient(loop, networkOf(host), "test", seeds));
  }

  private Network networkOf(String host) {
    Network real = cluster.network.host(host);
    return new Network() {
      @Override
      public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
        return real.listen(new Address(host, address.port()), maxFrameBytes, acceptors);
      }

      @Override
      public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
        boolean isRedirected = redirected.contains(host) && address.equals(address(original));
        return real.connect(loop, isRedirected ? ELSEWHERE : address, maxFrameBytes, receiver);
      }
    };
  }
}
