package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.exists;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.util.List;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client still holds a watch whose event was withheld, and lists it at its next reconnect. */
class WithheldCreationTest extends MovingWatcher {
  @Test
  void itsEventThenHasNoZxidThatAReplyHasPassed() {
    long read = readAndMove();

    assertThat(watcher.frames).filteredOn(Client.Frame::isEvent).allMatch(it -> it.zxid() > read);
  }

  @Test
  @ExpectedToFail(value = "Opening an ACL fires no watch", withExceptions = KnownBug.class)
  void andPrecedesTheReadThatShowsTheNode() {
    readAndMove();

    KnownBug.showsIn(
        () -> assertThat(watcher.transcript()).containsSubsequence("CREATED /new", "reply 2"));
  }

  /** Gives the zxid of that read, which is the watcher's second call. */
  private long readAndMove() {
    watcher.call(exists("/new", true));
    var hidden = new CreateRequest("/new", new byte[0], List.of(AclTest.ANN_ALL), PERSISTENT);
    writer.must(new Op(OpCode.CREATE, hidden), Client.setAcl("/new"));
    long read = watcher.call(Client.get("/new", false)).zxid();
    writer.must(Client.set("/a", "v"));

    moveWith(watcher.setWatches(NONE, List.of("/new"), NONE));

    assertThat(watcher.events()).containsExactly("CREATED /new");
    return read;
  }
}
