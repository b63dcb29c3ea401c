package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.container;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.data.archive.When;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.quota.ArchiveBacklog;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.wireclient.Op;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However long an archiver is away, it gets every write that was acknowledged meanwhile. */
class ArchiveBacklogTest {
  private static final int LIMIT_BYTES = 2_000_000;

  private final Rig rig = new Rig(2);
  private final Client client = rig.connect(0);
  private final Archiving archiving = new Archiving(rig);
  private final List<Long> acknowledged = new ArrayList<>();

  @BeforeEach
  void startAnArchiverThatDies() throws IOException {
    archiving.maxBacklogBytes = LIMIT_BYTES;
    archiving.start().awaitBase();
    assertThat(write(create("/data", PERSISTENT))).isTrue();
  }

  @Test
  void pastTheLimitSetsAreRefusedAndLocksGoOnUntilItIsBack() throws IOException {
    fillTheBacklog();

    assertThat(write(create("/job", new byte[10], PERSISTENT))).isFalse();
    assertThat(rig.connect(1).call(set("/data", bigText())).error())
        .isEqualTo(ErrorCode.SYSTEM_ERROR);
    assertThat(rig.meters.get("signalbox.store.full").gauge().value()).isOne();
    assertThat(rig.server(1).admin().archiveBacklog().refusal().orElseThrow()).contains("--off");
    client.must(get("/data", true));
    assertThat(write(create("/locks", new byte[0], PERSISTENT))).isTrue();
    assertThat(write(container("/locks/a"))).isTrue();
    assertThat(write(create("/locks/a/mine", EPHEMERAL))).isTrue();
    assertThat(write(delete("/locks/a/mine"))).isTrue();

    assertThatItGetsEveryWrite();
  }

  @Test
  @ExpectedToFail(value = "Only the store keeps a backlog", withExceptions = KnownBug.class)
  void setsGoOnPastTheLimit() {
    fillTheBacklog();

    boolean isTaken = write(set("/data", bigText()));

    KnownBug.showsIn(() -> assertThat(isTaken).isTrue());
  }

  @Test
  void locksAloneTakeItToTwiceTheLimitAndAreStillReleased() throws IOException {
    assertThat(write(create("/held", EPHEMERAL))).isTrue();
    for (int i = 0; i < 3000 && write(create("/lock", new byte[1900], EPHEMERAL)); i++) {
      assertThat(write(delete("/lock"))).isTrue();
    }

    assertThat(rig.meters.get("signalbox.archive.backlog").gauge().value())
        .isBetween(1.9 * LIMIT_BYTES, 2.1 * LIMIT_BYTES);
    assertThat(write(delete("/held"))).isTrue();
    assertThatItGetsEveryWrite();
  }

  @Test
  void aFullStoreKeepsItAndTakesNoLockOnceItIsFarPastFull() throws IOException {
    for (int i = 0; i < 12; i++) {
      assertThat(write(set("/data", bigText()))).isTrue();
    }
    rig.store.setFull(true);
    rig.runFor(Duration.ofSeconds(5));
    assertThat(write(create("/held", EPHEMERAL))).isTrue();
    rig.store.setOverfull(true);

    assertThat(write(create("/lock", EPHEMERAL))).isFalse();
    assertThat(write(delete("/held"))).isTrue();
    rig.store.setFull(false);
    assertThatItGetsEveryWrite();
  }

  @Test
  void newLocksGetTheirParentsForAsLongAsTheOperatorIsToldSo() {
    fillTheBacklog();

    for (int i = 0; write(create("/" + "x".repeat(100) + i, new byte[0], PERSISTENT)); i++) {
      assertThat(i).isLessThan(50_000);
    }

    assertThat(rig.server(0).admin().archiveBacklog().refusal().orElseThrow()).contains("parents");
    assertThat(write(create("/data/lock", EPHEMERAL))).isTrue();
  }

  @Test
  void alsoIfTheBacklogHasFilledTheStore() {
    fillTheBacklog();
    rig.store.setFull(true);
    rig.runFor(Duration.ofSeconds(5));

    assertThat(write(create("/locks", new byte[0], PERSISTENT))).isTrue();
  }

  @Test
  void theOperatorIsWarnedBeforeAnythingIsRefused() throws IOException {
    rig.runFor(Duration.ofSeconds(15));
    assertThat(warning().orElseThrow()).contains("15 s BEHIND");

    archiving.start().catchUp();
    rig.runFor(Duration.ofSeconds(1));
    assertThat(warning()).isEmpty();
  }

  private Optional<String> warning() {
    return ArchiveBacklog.warning(
        archiving.store.look(view -> view.tables().stream().readers(view)),
        archiving.clock.millis());
  }

  @Test
  void turningItOffEndsTheRefusals() {
    fillTheBacklog();

    rig.commit(ChangeStream::turnOff);
    rig.runFor(Duration.ofMillis(500));

    assertThat(write(set("/data", bigText()))).isTrue();
  }

  private void fillTheBacklog() {
    int sets = 0;
    for (; sets < 40 && write(set("/data", bigText())); sets++) {
      rig.runFor(Duration.ofMillis(200));
    }
    assertThat(sets).isEqualTo(LIMIT_BYTES / bigText().length());
  }

  private void assertThatItGetsEveryWrite() throws IOException {
    archiving.start().catchUp();
    List<Long> archived = new ArrayList<>();
    archiving
        .archive()
        .read(When.zxid(0), When.zxid(Long.MAX_VALUE), it -> archived.add(it.zxid()));
    assertThat(archiving.archive().gapsAfter(0)).isEmpty();
    assertThat(archived).isEqualTo(acknowledged);
    rig.runFor(Duration.ofMillis(500));
    assertThat(write(set("/data", bigText()))).isTrue();
  }

  private boolean write(Op op) {
    var reply = client.call(op);
    assertThat(reply.error()).isIn(ErrorCode.OK, ErrorCode.SYSTEM_ERROR);
    return reply.error() == ErrorCode.OK && acknowledged.add(reply.zxid());
  }

  private static String bigText() {
    return "x".repeat(100_000);
  }
}
