package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.signalbox.runtime.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class SharedMarkTest {
  private static final int SLOT = Mark.SLOTS - 1;

  @TempDir(factory = InMemory.class)
  private Path memory;

  @TempDir private Path data;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
    }
  }

  @Test
  void theNextHolderOfTheSameNameFindsWhatWasStored() throws IOException {
    leave("a", data);

    assertThat(read("b", 0)).isZero();
    assertThat(read("a", 1000)).isEqualTo(7);
  }

  @Test
  void itHasOneHolderAtATime() throws IOException {
    try (var _ = SharedMark.open(memory, "a", data, 0)) {
      assertThatIOException().isThrownBy(() -> read("a", 0)).withMessageContaining("holds");
    }
  }

  @Test
  void itIsVoidForGoodOnceTheMachineHasLostTime() throws IOException {
    leave("a", data);

    assertThat(read("a", 60_000)).isZero();
    assertThat(read("a", 0)).isZero();
  }

  @Test
  void oneFromAnotherBootIsVoid() throws IOException {
    leave("a", data);
    byte[] bytes = Files.readAllBytes(directory().resolve("a"));
    bytes[Mark.SLOTS * Long.BYTES]++;
    Files.write(directory().resolve("a"), bytes);

    assertThat(read("a", 0)).isZero();
  }

  @Test
  void oneIsDeletedOnlyIfItIsOldAndFreeAndItsDataIsGone() throws IOException {
    leave("kept", data);
    leave("left-over", data.resolve("gone"));
    try (var _ = SharedMark.open(memory, "held", data.resolve("gone"), 0)) {
      assertThat(directory().resolve("left-over")).exists();
      for (String name : List.of("kept", "left-over", "held")) {
        Files.setLastModifiedTime(directory().resolve(name), FileTime.fromMillis(1000));
      }
      for (int i = 0; i <= SharedMark.MARKS_KEPT; i++) {
        leave("new-" + i, data);
      }
    }

    assertThat(directory().toFile().list())
        .hasSize(SharedMark.MARKS_KEPT + 3)
        .contains("kept", "held")
        .doesNotContain("left-over");
  }

  @Test
  void aDirectoryThatOthersCanWriteIsRefused() throws IOException {
    leave("a", data);
    Files.setPosixFilePermissions(directory(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException().isThrownBy(() -> read("a", 0)).withMessageContaining("alone");
  }

  @Test
  void aLinkToADiskIsRefused() throws IOException {
    Files.createSymbolicLink(directory(), data);

    assertThatIOException().isThrownBy(() -> read("a", 0)).withMessageContaining("alone");
  }

  @Test
  void aPlaceThatIsNotInMemoryIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> SharedMark.open(Path.of("/proc"), "a", data, 0))
        .withMessageContaining("not in memory");
  }

  private Path directory() throws IOException {
    return memory.resolve("signalbox-" + Files.getAttribute(memory, "unix:uid"));
  }

  private void leave(String name, Path dataDirectory) throws IOException {
    try (SharedMark mark = SharedMark.open(memory, name, dataDirectory, 0)) {
      mark.set(SLOT, 7);
    }
  }

  private long read(String name, long bootMillis) throws IOException {
    try (SharedMark mark = SharedMark.open(memory, name, data, bootMillis)) {
      return mark.get(SLOT);
    }
  }
}
