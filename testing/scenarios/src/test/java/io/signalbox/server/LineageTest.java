package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.set;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.data.snapshot.Lineage;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.cluster.Timeline.Cause;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which store's backup may take the place of a good one. */
class LineageTest {
  private static final Instant NOW = Instant.parse("2027-06-01T00:00:00Z");
  private static final Timeline ROOT = Timeline.first(1, NOW);

  private final Rig rig = new Rig(1, 1);
  private Client client;
  private Copy older;
  private Copy good;

  @BeforeEach
  void backUpTwice() {
    client = rig.connect(0);
    client.must(create("/routes", PERSISTENT), create("/routes/1", PERSISTENT));
    older = new Copy(rig).finish();
    client.must(set("/routes/1", "a"), set("/routes/1", "b"), create("/lock", EPHEMERAL));
    good = new Copy(rig).finish();
  }

  @Test
  void theSameStoresMayWhateverHasChanged() {
    assertThat(objectionTo(rig)).isEmpty();

    client.must(delete("/lock"), delete("/routes/1"), create("/routes/1", PERSISTENT));
    assertThat(objectionTo(rig)).isEmpty();
  }

  @Test
  void soMayThatOfAStoreThatWasRestoredFromIt() {
    Rig restored = laterStore();
    assertThat(good.load(restored)).isCompleted();
    restored.connect(0).must(set("/routes/1", "c"));

    assertThat(objectionTo(restored)).isEmpty();
  }

  @Test
  void anEmptyStoresMayNotThoughClientsHaveMadeTheSamePathsAgain() {
    Rig other = laterStore();
    assertThat(objectionTo(other)).isPresent();

    other.connect(0).must(create("/routes", PERSISTENT), create("/routes/1", PERSISTENT));
    assertThat(objectionTo(other).orElseThrow()).contains("empty or another");
  }

  @Test
  void norMayThatOfAStoreThatWasRestoredFromAnOlderOne() {
    Rig restored = laterStore();
    assertThat(older.load(restored)).isCompleted();
    assertThat(objectionTo(restored)).isPresent();

    restored.connect(0).must(set("/routes/1", "c"), create("/lock", EPHEMERAL));
    assertThat(objectionTo(restored).orElseThrow()).contains("/routes/1");
  }

  @Test
  void norIfAllThatItLacksIsInAQueueThatHasGoneOn() {
    client.must(create("/jobs", PERSISTENT));
    older = new Copy(rig).finish();
    client.must(create("/jobs/lost-", SEQUENTIAL));
    good = new Copy(rig).finish();
    Rig restored = laterStore();
    assertThat(older.load(restored)).isCompleted();
    restored.connect(0).must(create("/jobs/new-", SEQUENTIAL));
    long loaded = older.zxid.join();
    Timeline branch = ROOT.forked(loaded, Cause.LOSS, good.zxid.join(), 0, NOW);
    Timeline withoutForks = new Timeline(branch.tree(), branch.branch(), branch.year(), 0);

    assertThat(objectionTo(restored, true, branch, loaded)).isPresent();
    assertThat(objectionTo(restored, true, withoutForks, loaded)).isPresent();
    assertThat(objectionTo(restored, false, branch, loaded)).isPresent();
  }

  @ParameterizedTest
  @EnumSource
  void aStoreThatTookOverMayReplaceALaterBackupOfTheOneThatItLeftIdle(Cause cause) {
    long loaded = good.zxid.join();
    Rig next = laterStore();
    assertThat(good.load(next)).isCompleted();
    rig.runFor(Duration.ofSeconds(30));
    good = new Copy(rig).finish();

    assertThat(objectionTo(next, true, ROOT.forked(loaded, cause, loaded, 0, NOW), loaded))
        .isEmpty();
  }

  @Test
  void butNotIfAnAclWasSetThere() {
    long loaded = good.zxid.join();
    Rig next = laterStore();
    assertThat(good.load(next)).isCompleted();
    client.must(Client.setAcl("/routes"));
    good = new Copy(rig).finish();

    assertThat(objectionTo(next, true, ROOT.forked(loaded, Cause.LOSS, loaded, 0, NOW), loaded))
        .hasValueSatisfying(why -> assertThat(why).contains("/routes"));
  }

  /** An empty one, whose zxids have passed the good backup's. */
  private Rig laterStore() {
    Rig later = new Rig(2, 1);
    later.store.connect(later.clientLoop).skipPast(good.zxid.join(), _ -> {});
    later.runFor(Duration.ofSeconds(1));
    return later;
  }

  private Optional<String> objectionTo(Rig store) {
    return objectionTo(store, false, ROOT, 0);
  }

  private Optional<String> objectionTo(
      Rig store, boolean hasNote, Timeline timeline, long loadedZxid) {
    var file = new ByteArrayOutputStream();
    BackupWriter writer =
        hasNote
            ? new BackupWriter(file, good.zxid.join(), new BackupNote(NOW, true, ROOT))
            : new BackupWriter(file, good.zxid.join());
    good.items.values().forEach(writer::add);
    writer.finish();
    Lineage lineage = new Lineage(new BackupReader(new ByteArrayInputStream(file.toByteArray())));
    Copy next = new Copy(store).finish();
    next.items.values().forEach(lineage::add);
    return lineage.objection(timeline, next.zxid.join(), loadedZxid);
  }
}
