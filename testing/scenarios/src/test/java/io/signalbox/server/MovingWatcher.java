package io.signalbox.server;

import static io.signalbox.server.AclTest.AS_ANN;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/**
 * What the tests of watches across reconnects share: a client that watches, and one that writes.
 */
abstract class MovingWatcher {
  static final List<String> NONE = List.of();

  final Rig rig;
  final Client writer;
  final Client watcher;

  MovingWatcher() {
    this(new Rig(3));
  }

  MovingWatcher(Rig rig) {
    this.rig = rig;
    this.writer = rig.connect(0);
    this.watcher = rig.connect(1);
  }

  @BeforeEach
  void createNodes() {
    writer.must(AS_ANN, create("/a", PERSISTENT), create("/b", PERSISTENT));
  }

  /** It is served no more, and is told only when it is true, a timeout after its last answer. */
  void assertExpiresAt(Op list) {
    watcher.cut();
    assertThat(watcher.connect(2)).isTrue();
    watcher.send(list);
    Duration listed = rig.now();
    rig.await(() -> !watcher.isConnected());
    watcher.beginToConnect(1);
    rig.runFor(listed.plusMillis(9900).minus(rig.now()));
    assertThat(watcher.wasAnswered()).isFalse();
    writer.must(exists("/lock", true));
    watcher.cut();
    watcher.beginToConnect(0);
    rig.runFor(ofSeconds(4));
    assertThat(writer.events()).containsExactly("DELETED /lock");
    assertThat(watcher.wasAnswered()).isTrue();
    assertThat(watcher.isConnected()).isFalse();
    assertThat(watcher.connect(0)).isFalse();
  }

  /** Gives the watcher a new session, whose first frames show the server which library it is. */
  void beginLike(Library library) {
    openSessionLike(library);
    watcher.must(exists("/", false));
  }

  /** The same, but its first connection ends before any server has seen a call. */
  void beginOnASecondConnection(Library library, int lostCalls) {
    openSessionLike(library);
    watcher.cut();
    watcher.lastZxid = 0;
    watcher.xids += lostCalls;
    assertThat(watcher.connect(1)).isTrue();
  }

  /** Sends the piece behind a read, and expects a prompt hang-up with neither event nor reply. */
  void assertAHangUpAt(Op piece) {
    watcher.frames.clear();
    watcher.send(Client.get("/b", false));
    watcher.send(piece);
    rig.runFor(Duration.ofMillis(500));
    assertThat(watcher.isConnected()).isFalse();
    assertThat(watcher.transcript()).isEmpty();
  }

  private void openSessionLike(Library library) {
    watcher.cut();
    watcher.session = 0;
    watcher.likeGo = true;
    watcher.xids = library == Library.NODE ? -1 : 0;
    assertThat(watcher.connect(1)).isTrue();
  }

  enum Library {
    GO,
    NODE
  }

  void moveWith(Op list) {
    watcher.cut();
    assertThat(watcher.connect(2)).isTrue();
    watcher.must(list, exists("/", false));
  }

  /** Each of the watcher's handshakes is a heartbeat, and it gets nothing else through. */
  void flap(Duration time, Runnable meanwhile) {
    for (Duration end = rig.now().plus(time); rig.now().compareTo(end) < 0; ) {
      rig.runFor(ofSeconds(5));
      assertThat(watcher.connect(1)).isTrue();
      watcher.cut();
      meanwhile.run();
    }
  }

  void crowd(int size, Op... requests) {
    IntStream.range(0, size).forEach(i -> rig.connect(i % 3).outcomes(requests));
  }

  void loseTheConnection(boolean crashes) {
    rig.runFor(ofMillis(crashes ? 2500 : 100));
    if (crashes) {
      rig.server(1).kill();
    }
    watcher.cut();
  }

  static long distinctEvents(Client client) {
    return client.frames.stream()
        .filter(Client.Frame::isEvent)
        .map(Client.Frame::zxid)
        .distinct()
        .count();
  }

  List<String> logOf(Client client) {
    return rig.keys(key -> key.startsWith("l%016x".formatted(client.session)));
  }
}
