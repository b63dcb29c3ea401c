package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.LatencyModel;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The trips that a client in a hurry waits for, and what becomes of its write if the rows that were
 * read for it are out of date. The store's times are exact, so a latency tells which were made.
 */
class PrefetchTest {
  private static final Duration READ = Duration.ofNanos(1_400_000);
  private static final Duration COMMIT = ofMillis(4);

  /** The client's own two hops, and the wait for the store's next round. */
  private static final Duration MARGIN = Duration.ofNanos(600_000);

  private static final Duration HOP = Duration.ofNanos(10_000);

  /** What the client takes to make its next call. */
  private static final Duration PAUSE = Duration.ofNanos(1_500_000);

  private final Rig rig = new Rig(2, new LatencyModel.Latencies(READ, READ, COMMIT, 0));
  private final Client client = rig.connect(0);
  private final Client other = rig.connect(1);

  @BeforeEach
  void makeAHabit() {
    rig.network.setDelay(HOP, HOP);
    client.must(create("/a", PERSISTENT));
    client.must(create("/b", PERSISTENT));
    client.must(set("/a", "1"));
    client.must(set("/a", "2"));
  }

  @Test
  void aSetOfTheSameNodeTakesOne() {
    for (int i = 0; i < 10; i++) {
      assertTakes(COMMIT, set("/a", "v"));
    }
  }

  @Test
  void aSetOfAnotherOrAfterAWhileTakesTwo() {
    assertTakes(READ.plus(COMMIT), set("/b", "v"));
    rig.runFor(ofMillis(3));
    assertTakes(READ.plus(COMMIT), set("/b", "v"));
  }

  @Test
  void aLockIsTakenInThreeAndReleasedInOne() {
    client.must(delete(lock()));
    for (int i = 0; i < 10; i++) {
      rig.runFor(PAUSE);
      String place = assertTakes(READ.plus(COMMIT), newPlace()).path();
      assertTakes(READ, list("/b", false));
      assertTakes(COMMIT, delete(place));
    }
  }

  @Test
  void aReleaseStillTellsTheWaiterThatCameAfterItsRowsWereRead() {
    client.must(delete(lock()));
    String place = client.call(newPlace()).path();
    other.send(get(place, true));
    client.must(list("/b", false));
    double conflicts = rig.count("commit.conflicts");

    client.must(delete(place));
    rig.runFor(ofMillis(5));

    assertThat(other.events()).containsExactly("DELETED " + place);
    assertThat(rig.count("commit.conflicts") - conflicts).as("it had the old rows").isOne();
  }

  @Test
  void aSetCountsThoseThatCameAfterItsRowsWereRead() {
    rig.runFor(PAUSE);
    int xid = client.send(set("/a", "3"));
    rig.runFor(ofMillis(1));
    other.send(set("/a", "4"));
    client.reply(xid);

    assertThat(assertTakes(COMMIT, set("/a", "5")).stat().getVersion()).isEqualTo(5);
  }

  @Test
  void andItFailsIfItsNodeHasGone() {
    double conflicts = rig.count("commit.conflicts");
    client.must(get("/a", false));
    client.must(set("/a", "3"));
    other.send(delete("/a"));
    client.must(get("/a", false));

    assertThat(client.call(set("/a", "v")).error()).isEqualTo(ErrorCode.NO_NODE);
    assertThat(rig.count("commit.conflicts") - conflicts).as("it had the old rows").isOne();
  }

  @Test
  void guessingStopsAfterThreeWrongGuesses() {
    client.must(get("/a", false));
    client.must(set("/a", "v"));
    rig.runFor(PAUSE);
    long scans = rig.timedStore.load().scans();
    for (int i = 0; i < 20; i++) {
      client.must(get("/a", false));
    }

    assertThat(rig.timedStore.load().scans() - scans).isEqualTo(20 + 3);
  }

  private String lock() {
    String place = client.call(newPlace()).path();
    client.must(list("/b", false));
    return place;
  }

  private static Op newPlace() {
    return create("/b/lock-", SEQUENTIAL + EPHEMERAL);
  }

  private Client.Frame assertTakes(Duration expected, Op request) {
    rig.runFor(PAUSE);
    Duration start = rig.now();
    Client.Frame reply = client.call(request);
    assertThat(reply.error()).isEqualTo(ErrorCode.OK);
    assertThat(rig.now().minus(start)).isCloseTo(expected, MARGIN);
    return reply;
  }
}
