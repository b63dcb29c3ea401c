package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.setAcl;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** <i>Prompt-cleanup</i> holds whatever the dead leave behind, and whatever the living do. */
class CleanupTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  private static final Duration PROMISED = TIMEOUT.plusSeconds(5);

  private final Rig rig = new Rig(2);
  private final Client dead = rig.connect(0);
  private final Client rival = rig.connect(1);

  @BeforeEach
  void makeTheParent() {
    rig.store.conflictByGroup();
    dead.must(create("/locks", PERSISTENT));
  }

  @Test
  void aLostRacksLocksGoBeforeItsWatches() {
    List<Client> rack = IntStream.range(0, 10).mapToObj(i -> rig.connect(i % 2)).toList();
    for (Client client : rack) {
      client.must(many(20, i -> create("/locks/" + client.session + "-" + i, EPHEMERAL)));
      client.must(many(300, i -> addWatch("/config/" + i, false)));
    }
    rig.runFor(ofSeconds(2));
    rack.forEach(client -> client.must(exists("/", false)));
    rack.forEach(Client::cut);
    rig.runFor(TIMEOUT);
    while (locksLeft() > 0) {
      rig.runFor(ofMillis(20));
    }

    assertThat(rig.keys(key -> key.startsWith("P/config/"))).hasSize(3000);
    rig.runFor(ofSeconds(10));
    assertThat(rig.keys(key -> key.startsWith("P/config/"))).isEmpty();
    for (Client client : rack) {
      assertThat(rig.keys(key -> key.contains("%016x".formatted(client.session)))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/locks"})
  void aPersistentWatchThatComesAndGoesDoesNotKeepLocksAlive(String path) {
    dieHolding(50);
    rival.must(addWatch("/locks/7", false));
    outrunEveryCleanup(_ -> rig.connect(1).must(addWatch(path, true), close()));

    assertThat(locksLeft()).isZero();
    assertThat(rival.events()).containsExactly("DELETED /locks/7");
  }

  /** The cleanup that commits was decided before its watch existed, and does not conflict. */
  @Test
  void aPersistentWatchThatArrivesDuringACleanupHearsOfIt() {
    dieHolding(1);
    // A second expirer's cleanup would not be held, and could commit before there is any watch.
    rig.server(0).cleaner().kill();
    List<Client> watchers = new ArrayList<>();
    outrunEveryCleanup(
        _ -> {
          if (!watchers.isEmpty()) {
            watchers.getLast().must(close());
          }
          watchers.add(rig.connect(1));
          watchers.getLast().must(addWatch("/locks", true));
        });

    assertThat(locksLeft()).isZero();
    assertThat(watchers.getLast().events()).containsExactly("DELETED /locks/0");
  }

  @Test
  void deletingSomeOfADeadSessionsNodesDoesNotKeepTheOthersAlive() {
    dieHolding(1000);
    outrunEveryCleanup(attempt -> rival.call(delete("/locks/" + attempt)));

    assertThat(locksLeft()).isZero();
  }

  /** Ten thousand locks take five steps, and each attempt that is aborted costs a commit's time. */
  @ParameterizedTest
  @ValueSource(strings = {"persistent", "one-time", "each in turn"})
  void watchesAbortACleanupOnlyOnceHoweverManyStepsItTakes(String kind) {
    dieHolding(10_000);
    double before = rig.count("commit.conflicts");

    outrunEveryCleanup(
        attempt -> {
          boolean isPersistent =
              kind.equals("persistent") || (kind.equals("each in turn") && attempt % 2 == 1);
          Client stranger = rig.connect(1);
          stranger.must(isPersistent ? addWatch("/", true) : list("/locks", true));
          stranger.must(close());
        });

    assertThat(locksLeft()).isZero();
    assertThat(rig.count("commit.conflicts") - before).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCleanupThatHasConflictedStillGoesByTheLatestAcl(boolean opens) {
    assertThat(eventsAfterNewAcl(opens, () -> rival.must(list("/locks", true))))
        .isEqualTo(opens ? List.of("DELETED /locks/0") : List.of());
  }

  @Test
  @ExpectedToFail("A cleanup that new ACLs have aborted twice stops depending on them")
  void aCleanupThatNewAclsKeepAbortingStillGoesByTheLatest() {
    Runnable abort = () -> rival.must(list("/locks", true), setAcl("/locks"));

    assertThat(eventsAfterNewAcl(true, abort, abort)).containsExactly("DELETED /locks/0");
  }

  @Test
  void aStreamOfNewAclsAbortsACleanupOnlyAFewTimesHoweverManyStepsItTakes() {
    dieHolding(10_000);
    rig.server(0).cleaner().kill();
    rival.must(addWatch("/locks", false));
    double before = rig.count("commit.conflicts");

    outrunEveryCleanup(_ -> rival.must(setAcl("/locks")));

    assertThat(locksLeft()).isZero();
    assertThat(rig.count("commit.conflicts") - before).isLessThan(5);
  }

  /** The lock's ACL is opened or closed during the attempt that follows those which are aborted. */
  private List<String> eventsAfterNewAcl(boolean opens, Runnable... aborts) {
    Client waiter = rig.connect(1);
    dieHolding(1);
    rig.server(0).cleaner().kill();
    Op shut = setAcl("/locks/0", AclTest.ANN_ALL);
    rival.must(AclTest.AS_ANN, opens ? shut : setAcl("/locks/0"));
    if (!opens) {
      waiter.must(get("/locks/0", true));
    }
    outrunEveryCleanup(
        attempt -> {
          if (attempt < aborts.length) {
            aborts[attempt].run();
          } else if (attempt == aborts.length) {
            rival.must(opens ? setAcl("/locks/0") : shut);
            waiter.call(get("/locks/0", true));
          }
        });
    assertThat(locksLeft()).isZero();
    return waiter.events();
  }

  private void dieHolding(int locks) {
    dead.must(many(locks, i -> create("/locks/" + i, EPHEMERAL)));
    dead.cut();
  }

  /** Until the promised time, has the rival act between each cleanup's read and its commit. */
  private void outrunEveryCleanup(IntConsumer act) {
    Duration end = dead.lastSent.plus(PROMISED);
    for (int attempt = 0; rig.now().compareTo(end) < 0; attempt++) {
      ModelStore.Hold cleanup =
          rig.store.holdNext(
              txn -> Rig.touching("/locks").test(txn) && !Rig.writesFor(rival).test(txn));
      if (rig.simulation.runUntil(cleanup::hasCaught, end.minus(rig.now()))) {
        act.accept(attempt);
        rig.runFor(ofMillis(10));
        cleanup.release();
      }
    }
  }

  private int locksLeft() {
    return rival.call(list("/locks", false)).children().size();
  }

  private static Op[] many(int count, IntFunction<Op> each) {
    return IntStream.range(0, count).mapToObj(each).toArray(Op[]::new);
  }
}
