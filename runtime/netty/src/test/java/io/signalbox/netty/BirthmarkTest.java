package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.runtime.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BirthmarkTest {
  @TempDir private Path root;

  @Test
  void theOriginalIsNoCopyThoughItIsMovedOrGetsOtherPermissions() throws IOException {
    Path data = Files.createDirectory(root.resolve("data"));
    assertThat(open(data).isDiskACopy()).isFalse();
    Files.setPosixFilePermissions(
        data.toFile().listFiles()[0].toPath(), PosixFilePermissions.fromString("rw-rw----"));
    Path moved = Files.move(data, root.resolve("moved"));

    assertThat(open(moved).isDiskACopy()).isFalse();
    assertThat(moved.toFile().list()).hasSize(1);
  }

  @Test
  void aCopyIsOneUntilItIsAdopted() throws IOException {
    Files.writeString(root.resolve(Birthmark.PREFIX), "1000\n");
    assertThat(open(root).isDiskACopy()).isTrue();
    Mark next = open(root);
    assertThat(next.isDiskACopy()).isTrue();

    next.adoptDisk();

    assertThat(open(root).isDiskACopy()).isFalse();
  }

  @Test
  void soIsOneOfTheSameRunThatIsWrittenOverTheOriginal() throws IOException {
    Birthmark running = open(root);
    Path file = root.resolve(Birthmark.PREFIX);
    String copy = Files.readString(file);
    for (int i = 0; i < 1_000_000 && Files.readString(file).equals(copy); i++) {
      running.renew();
    }

    Files.writeString(file, copy);

    assertThat(open(root).isDiskACopy()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "0.4 left no birthmark", withExceptions = KnownBug.class)
  void soIsOneThatWasMadeUnderAnEarlierRelease() throws IOException {
    Path original = Files.writeString(root.resolve("identity"), "of 0.4");
    Path copy = Files.createDirectory(root.resolve("copy"));
    Files.copy(original, copy.resolve("identity"));

    KnownBug.showsIn(() -> assertThat(open(copy).isDiskACopy()).isTrue());
  }

  private static Birthmark open(Path directory) {
    return new Birthmark(Mark.inHeap(), directory);
  }
}
