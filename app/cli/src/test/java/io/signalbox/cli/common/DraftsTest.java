package io.signalbox.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftsTest {
  @TempDir Path folder;

  @Test
  void aNewDraftDeletesThoseOfKilledCommandsAndNothingElse() throws IOException {
    Path inUse = Drafts.newFile(folder, "one.bak.");
    Path foreign = Files.createFile(folder.resolve("notes.1.partial"));
    Path killed = Files.createDirectory(folder.resolve("signalbox-1"));
    Files.createFile(killed.resolve("download"));
    Path lock = Files.createFile(folder.resolve(".signalbox-1.signalbox-draft"));

    Path next = Drafts.newFolder(folder, "signalbox-");

    assertThat(killed).doesNotExist();
    assertThat(lock).doesNotExist();
    assertThat(new Path[] {inUse, foreign, next}).allMatch(Files::exists);
  }
}
