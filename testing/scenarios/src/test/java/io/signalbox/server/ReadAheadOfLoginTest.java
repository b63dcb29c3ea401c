package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.util.List;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(value = "The withheld change spends the watch", withExceptions = KnownBug.class)
  void andOneThatCameJustBeforeIt() {
    writer.must(CREATE_PROTECTED);
    rig.runFor(ofMillis(300));
    watcher.must(AclTest.AS_ANN, list, get("/new", false));

    KnownBug.showsIn(() -> assertThat(watcher.events()).containsExactly("CREATED /new"));
  }
}
