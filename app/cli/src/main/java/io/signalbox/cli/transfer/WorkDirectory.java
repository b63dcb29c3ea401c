package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Drafts;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says where a backup lies on its way to or from S3. */
final class WorkDirectory {
  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "For s3://, where the local copy goes. Default: $TMPDIR, or else /tmp.")
  private @Nullable Path directory;

  /** Only its owner can enter it. It goes at the exit, with all that is in it. */
  Path newScratch() {
    String usual = System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
    Path parent = directory == null ? Path.of(usual) : directory;
    try {
      return Drafts.newFolder(parent, "signalbox-");
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to the work directory " + parent, failure);
    }
  }
}
