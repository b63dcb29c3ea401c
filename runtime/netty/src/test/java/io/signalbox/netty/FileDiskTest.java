package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
  @TempDir private Path directory;

  @Test
  void aDirectoryHasOneOwnerAtATime() {
    FileDisk first = FileDisk.open(directory);
    assertThatThrownBy(() -> FileDisk.open(directory))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("in use");
    first.close();
    FileDisk.open(directory).close();
  }

  @Test
  void aNoteOutlivesItsWriterAndJunkIsNone() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      assertThat(disk.lastNote()).isZero();
      disk.note(7);
    }
    try (FileDisk disk = FileDisk.open(directory)) {
      assertThat(disk.lastNote()).isEqualTo(7);
      assertThat(disk.list()).isEmpty();
      Files.writeString(directory.resolve("lock"), "what a power failure left");
      assertThat(disk.lastNote()).isZero();
    }
  }

  @Test
  void theFoldersOfANewVolumeAreNotAmongItsFiles() throws IOException {
    Files.createDirectory(directory.resolve("lost+found"));
    try (FileDisk disk = FileDisk.open(directory)) {
      disk.create("log").close();

      assertThat(disk.list()).containsExactly("log");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anExchangeKeepsTheFileThatItReplaces() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      Files.writeString(directory.resolve("draft"), "first");
      disk.exchange("draft", "file");
      assertThat(disk.list()).containsExactly("file");

      Files.writeString(directory.resolve("draft"), "second");
      disk.exchange("draft", "file");
      assertThat(directory.resolve("file")).hasContent("second");
      assertThat(directory.resolve("draft")).hasContent("first");
    }
  }

  @ParameterizedTest
  @CsvSource({"90000, 100000", "50000, 50000"})
  void aFileThatIsUsedAgainKeepsALittleSpareRoom(int written, long kept) throws IOException {
    Files.write(directory.resolve("old"), new byte[100_000]);
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File file = disk.open("old")) {
      file.rewind();
      file.append(ByteBuffer.allocate(written));
      file.sync();
    }

    assertThat(directory.resolve("old")).hasSize(kept);
  }

  @Test
  void onlyItsOwnerCanReadAFile() throws IOException {
    Path own = directory.resolve("new");
    try (FileDisk disk = FileDisk.open(own)) {
      disk.create("log").close();
    }

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(own.resolve("log"))))
        .isEqualTo("rw-------");
  }

  /** So whichever sectors of a block a loss of power leaves old or new, they have those bytes. */
  @Test
  void aSyncWritesTheSyncedBytesOfItsFirstBlockAgainJustAsTheyWere() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File file = disk.create("log")) {
      byte[] synced = {};
      for (int i = 0; i < 20; i++) {
        byte[] more = new byte[random.nextInt(1, 3000)];
        random.nextBytes(more);
        file.append(ByteBuffer.wrap(more));
        file.sync();

        byte[] now = Files.readAllBytes(directory.resolve("log"));
        assertThat(Arrays.copyOf(now, synced.length)).isEqualTo(synced);
        synced = Arrays.copyOf(now, (int) file.size());
      }
    }
  }

  /** As happens to the finished files of a checkpoint's copy that is given up. */
  @Test
  void aFileMayBeClosedAgainAndThenDeleted() {
    try (FileDisk disk = FileDisk.open(directory)) {
      Disk.File file = disk.create("draft");
      file.append(bytes(1, 2, 3));
      file.sync();
      file.close();

      file.close();

      assertThat(disk.open("draft").read(0, 3)).isEqualTo(bytes(1, 2, 3));
      disk.delete("draft");
      assertThat(disk.list()).isEmpty();
    }
  }

  @Test
  void appendsGoToTheEndAfterACutAndAfterReopening() {
    try (FileDisk disk = FileDisk.open(directory.resolve("made/on/demand"))) {
      Disk.File file = disk.create("draft");
      file.append(bytes(1, 2), bytes(3, 4));
      file.truncate(3);
      file.append(bytes(5));
      file.close();
      disk.rename("draft", "final");
      file = disk.open("final");
      file.append(bytes(6));
      file.close();
      file = disk.open("final");

      assertThat(disk.list()).containsExactly("final");
      assertThat(disk.open("final").read(1, 4)).isEqualTo(bytes(2, 3, 5, 6));
      assertThatThrownBy(() -> disk.open("final").read(1, 5)).isInstanceOf(DiskException.class);
      disk.delete("final");
      assertThat(file.read(0, 1)).isEqualTo(bytes(1));
    }
  }

  @Test
  void freeingALargeFileByStepsHarmsNeitherItsReadersNorItsSuccessor() {
    int size = 8 << 20;
    try (FileDisk disk = FileDisk.open(directory)) {
      List<Disk.File> readers = new ArrayList<>();
      for (int version = 0; version < 3; version++) {
        Disk.File draft = disk.create("draft");
        draft.append(ByteBuffer.allocate(size - 1), bytes(version));
        draft.sync();
        disk.rename("draft", "file");
        draft.close();
        if (version > 0) {
          readers.add(disk.open("file"));
        }
      }
      disk.open("file").close();
      Disk.File other = disk.open("file");
      disk.delete("file");
      other.close();

      assertThat(readers)
          .extracting(file -> file.read(size - 1, 1))
          .containsExactly(bytes(1), bytes(2));
    }
  }

  @Test
  void bytesComeBackWhereverAppendsSyncsAndCutsFallAmongTheBlocks() {
    SplittableRandom random = new SplittableRandom(1);
    ByteBuffer expected = ByteBuffer.allocate(64 << 20);
    try (FileDisk disk = FileDisk.open(directory)) {
      Disk.File file = disk.create("file");
      for (int step = 0; step < 600; step++) {
        int size = expected.position();
        switch (random.nextInt(8)) {
          case 0 -> file.sync();
          case 1 -> file.truncate(expected.position(random.nextInt(size / 2, size + 1)).position());
          case 2 -> {
            file.close();
            file = disk.open("file");
          }
          case 3 -> {
            int offset = random.nextInt(size + 1);
            int length = random.nextInt(size - offset + 1);
            assertThat(file.read(offset, length)).isEqualTo(expected.slice(offset, length));
          }
          default -> {
            int length = random.nextInt(1 << random.nextInt(21));
            byte[] bytes =
                new byte[random.nextBoolean() ? length : length + (-(size + length) & 4095)];
            random.nextBytes(bytes);
            file.append(ByteBuffer.wrap(bytes));
            expected.put(bytes);
          }
        }
        assertThat(file.size()).isEqualTo(expected.position());
      }
    }
  }

  private static ByteBuffer bytes(int... values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length);
    for (int value : values) {
      bytes.put((byte) value);
    }
    return bytes.flip();
  }
}
