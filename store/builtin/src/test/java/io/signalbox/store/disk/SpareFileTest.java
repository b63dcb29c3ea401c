package io.signalbox.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** All blocks here have one size, so that every old one lies just where a new one belongs. */
class SpareFileTest {
  private static final String DRAFT = "spare" + BlockFile.TEMP_SUFFIX;
  private static final int HEAD_BYTES = 28;
  private static final int BLOCK_BYTES = 16;
  private static final int BLOCKS = 6;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);
  private SpareFile spare = new SpareFile(disk, "spare", 1);

  @Test
  void aSeriesOfFilesTakesTheRoomOfOneMore() {
    Set<Disk.File> everyFile = new HashSet<>();
    for (long value = 0; value < 30; value++) {
      int blocks = 1 + random.nextInt(BLOCKS);
      write("file-" + value % 3, value, blocks);

      assertThat(read("file-" + value % 3)).isEqualTo(Collections.nCopies(blocks, value));
      disk.list().forEach(name -> everyFile.add(disk.open(name)));
    }

    assertThat(everyFile).hasSize(4);
  }

  /** A disk that has confirmed a write may lose it, and then shows what lay there. */
  @Test
  void whatALostWriteLeavesIsDamage() {
    for (String former : List.of("a", "b")) {
      write("a", 1, BLOCKS);
      write("b", 1, BLOCKS);
      write(former, 2, BLOCKS);
      byte[] old = bytesOf(DRAFT);
      write("a", 3, BLOCKS);
      byte[] sound = bytesOf("a");

      for (int from = 0; from < old.length; from += from == 0 ? HEAD_BYTES : BLOCK_BYTES) {
        for (int to = Math.max(HEAD_BYTES, from + BLOCK_BYTES); to <= old.length; to += 8) {
          // That is the same file as it once was, as on an old disk.
          if (former.equals("a") && to - from == old.length) {
            continue;
          }
          byte[] mixed = sound.clone();
          System.arraycopy(old, from, mixed, from, to - from);
          disk.create("a").append(ByteBuffer.wrap(mixed));

          assertThatThrownBy(() -> read("a")).isInstanceOf(CorruptionException.class);
        }
      }
    }
  }

  @Test
  void afterAPowerFailureAtAnyStepAFileIsWhollyOldOrWhollyNew() {

    int finished = 0;
    for (long value = 0; value < 500; value++) {
      write("other", -1, BLOCKS);
      write("file", value, BLOCKS);
      List<Long> before = read("file");
      int blocks = 1 + random.nextInt(BLOCKS);
      List<Long> after = Collections.nCopies(blocks, value + 1000);
      List<List<Long>> allowed = List.of(after);
      disk.failAfterChanges(random.nextInt(blocks + 8));
      try {
        write("file", value + 1000, blocks);
        finished++;
      } catch (DiskException powerFailure) {
        allowed = List.of(before, after);
      }
      disk.losePower();
      spare = new SpareFile(disk, "spare", value);

      assertThat(read("file")).isIn(allowed);
      assertThat(read("other")).isEqualTo(Collections.nCopies(BLOCKS, -1L));
    }
    assertThat(finished).isBetween(50, 450);
  }

  @Test
  void aFileWithoutSaltIsNeverWrittenOver() {
    BlockFile.write(disk, "a", List.of(ByteBuffer.allocate(Long.BYTES)));
    Disk.File unsalted = disk.open("a");
    write("a", 1, BLOCKS);
    write("b", 2, BLOCKS);

    assertThat(disk.list()).map(disk::open).doesNotContain(unsalted);
  }

  @Test
  void aSpareThatIsTooLongIsGivenUp() {
    write("a", 1, 100);
    Disk.File tooLong = disk.open("a");
    write("a", 2, 1);
    write("b", 3, 1);

    assertThat(disk.list()).map(disk::open).doesNotContain(tooLong);
  }

  private void write(String name, long value, int blocks) {
    BlockFile.TempFile file = spare.begin(name, 50 * BLOCK_BYTES);
    for (int i = 0; i < blocks; i++) {
      file.add(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
    }
    file.finish();
    file.publish();
  }

  private List<Long> read(String name) {
    List<Long> values = new ArrayList<>();
    try (BlockFile.Reader reader = new BlockFile.Reader(disk, name)) {
      for (ByteBuffer block = reader.next(); block.hasRemaining(); block = reader.next()) {
        values.add(block.getLong());
      }
    }
    return values;
  }

  private byte[] bytesOf(String name) {
    byte[] bytes = new byte[(int) disk.open(name).size()];
    disk.open(name).read(0, bytes.length).get(bytes);
    return bytes;
  }
}
