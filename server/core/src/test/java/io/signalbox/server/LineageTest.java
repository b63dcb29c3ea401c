package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.set;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BackupWriter;
import io.signalbox.server.transfer.Lineage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which store's backup may take the place of a good one. */
class LineageTest {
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

  /** An empty one, whose zxids have passed the good backup's. */
  private Rig laterStore() {
    Rig later = new Rig(2, 1);
    later.store.connect(later.clientLoop).skipPast(good.zxid.join(), _ -> {});
    later.runFor(Duration.ofSeconds(1));
    return later;
  }

  private Optional<String> objectionTo(Rig store) {
    var file = new ByteArrayOutputStream();
    BackupWriter writer = new BackupWriter(file, good.zxid.join());
    good.items.values().forEach(writer::add);
    writer.finish();
    Lineage lineage = new Lineage(new BackupReader(new ByteArrayInputStream(file.toByteArray())));
    Copy next = new Copy(store).finish();
    next.items.values().forEach(lineage::add);
    return lineage.objection(next.zxid.join());
  }
}
