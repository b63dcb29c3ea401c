package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.util.List;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a reconnect Node.js sends its waiting calls, then its login, and then its list. */
class ReadAheadOfLoginTest extends MovingWatcher {
  private static final Op CREATE_PROTECTED =
      new Op(
          OpCode.CREATE,
          new CreateRequest("/new", new byte[0], List.of(AclTest.ANN_ALL), PERSISTENT));

  private Op list;

  @BeforeEach
  void setAWatchAheadOfTheLogin() {
    beginLike(Library.NODE);
    watcher.must(AclTest.AS_ANN, get("/a", true));
    watcher.cut();
    watcher.connect(2);
    list = watcher.setWatches(List.of("/a"), NONE, NONE);
    watcher.reply(watcher.send(exists("/new", true)));
  }

  @Test
  void theWatchGetsAProtectedEventThatFollowsTheLogin() {
    watcher.must(AclTest.AS_ANN, list);
    writer.must(CREATE_PROTECTED);
    watcher.must(get("/new", false));

    assertThat(watcher.events()).containsExactly("CREATED /new");
  }

  @Test
  void andOneThatCameJustBeforeIt() {
    writer.must(CREATE_PROTECTED);
    rig.runFor(ofMillis(300));
    watcher.must(AclTest.AS_ANN, list, get("/new", false));

    assertThat(watcher.events()).containsExactly("CREATED /new");
  }

  @Test
  void itNeedsNoListAndNoCallAfterTheLogin() {
    watcher.pinging = false;
    writer.must(CREATE_PROTECTED);
    rig.runFor(ofMillis(300));
    watcher.must(AclTest.AS_ANN);
    rig.runFor(ofMillis(300));

    assertThat(watcher.events()).containsExactly("CREATED /new");
  }

  @Test
  void itIsTheFirstChangeAndComesOnlyOnceAndOnlyForTheRightLogin() {
    long created = writer.call(CREATE_PROTECTED).zxid();
    writer.must(set("/new", "v"));
    rig.runFor(ofMillis(300));
    watcher.must(Client.auth("digest", "bob:secret"), exists("/", false));
    assertThat(watcher.events()).isEmpty();

    watcher.must(AclTest.AS_ANN, Client.auth("digest", "cy:secret"), list, exists("/", false));

    assertThat(watcher.frames.stream().filter(Client.Frame::isEvent).map(Client.Frame::zxid))
        .containsExactly(created);
  }

  /** That login counts as soon as it arrives, so the read is let through. */
  @Test
  void itPrecedesAReadThatWaitsAheadOfTheLogin() {
    writer.must(CREATE_PROTECTED);
    rig.runFor(ofMillis(300));
    watcher.call(exists("/", false));
    int read = watcher.send(get("/new", false));
    watcher.must(AclTest.AS_ANN, list);

    assertThat(watcher.transcript()).containsSubsequence("CREATED /new", "reply " + read);
  }

  @Test
  void aSessionsFirstConnectionLosesNoneEither() {
    Client node = new Client(rig, 10_000);
    node.likeGo = true;
    node.connect(1);
    node.call(exists("/new", true));
    writer.must(CREATE_PROTECTED);
    rig.runFor(ofMillis(300));
    node.must(AclTest.AS_ANN, exists("/", false));

    assertThat(node.events()).containsExactly("CREATED /new");
  }

  @Test
  void anOlderWatchGetsItsDeletionAheadOfTheCallsOfMoreThanATimeout() {
    int first = deleteAheadOfCallsThatSetTheWatchAgain(15);

    assertThat(watcher.events()).containsExactly("DELETED /a");
    assertThat(watcher.transcript()).containsSubsequence("DELETED /a", "reply " + first);
  }

  /** Node.js keeps the watch that {@code exists} has set through a {@code DELETED}. */
  @Test
  void andStillGetsItOnceThoseCouldWaitNoLonger() {
    deleteAheadOfCallsThatSetTheWatchAgain(45);
    assertThat(watcher.events()).containsExactly("DELETED /a");

    writer.must(Client.create("/a", PERSISTENT));
    watcher.must(exists("/", false));
    assertThat(watcher.events()).containsExactly("DELETED /a", "CREATED /a");
  }

  private int deleteAheadOfCallsThatSetTheWatchAgain(int seconds) {
    watcher.pinging = false;
    writer.must(Client.setAcl("/a", AclTest.ANN_ALL), Client.delete("/a"));
    int first = watcher.send(exists("/a", false));
    for (int second = 0; second < seconds; second++) {
      watcher.send(exists("/", false));
      rig.runFor(ofMillis(1000));
    }
    watcher.send(exists("/a", true));
    rig.runFor(ofMillis(300));
    watcher.must(AclTest.AS_ANN, list, exists("/", false));
    return first;
  }
}
