package io.signalbox.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void appendsGoToTheEndAfterACutAndAfterReopening() {
    try (FileDisk disk = FileDisk.open(directory.resolve("made/on/demand"))) {
      Disk.File file = disk.create("draft");
      file.append(bytes(1, 2), bytes(3, 4));
      file.truncate(3);
      file.append(bytes(5));
      disk.rename("draft", "final");
      disk.open("final").append(bytes(6));

      assertThat(disk.list()).containsExactly("final");
      assertThat(disk.open("final").read(1, 4)).isEqualTo(bytes(2, 3, 5, 6));
      assertThatThrownBy(() -> disk.open("final").read(1, 5)).isInstanceOf(DiskException.class);
      disk.delete("final");
      assertThat(file.read(0, 1)).isEqualTo(bytes(1));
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
