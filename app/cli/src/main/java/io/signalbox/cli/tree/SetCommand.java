package io.signalbox.cli.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.tree.Editor;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.tree.Edit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree set}. */
@Command(name = "set", description = "Replaces a node's data, or creates a node.")
final class SetCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(
      index = "0",
      paramLabel = "PATH",
      converter = NodePath.class,
      description = "The node.")
  private String path = Paths.ROOT;

  @Parameters(index = "1", arity = "0..1", paramLabel = "TEXT", description = "Its new data.")
  private @Nullable String text;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Take the data from this file, or with - from the standard input.")
  private @Nullable Path file;

  @Option(names = "--version", paramLabel = "N", description = "Only if the node has this version.")
  private int version = -1;

  @Option(names = "--create", description = "Create the node if it is missing, open to anyone.")
  private boolean creates;

  @Option(names = "--dry-run", description = "Say what would be done, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    LiveTree.requireWritable(path);
    if (creates && version != -1) {
      throw new CommandFailure("give --create or --version, but not both");
    }
    Configuration configuration = cluster.configuration();
    int maxBytes = configuration.get(ClientSettings.SERVER_MAX_REQUEST_BYTES);
    byte[] data = data(maxBytes);
    DumpLine.requireRoom(path, data, maxBytes);
    try (LiveTree tree = LiveTree.toChange(configuration)) {
      var run = Changes.newRun("treeSet", path, isDryRun, 0);
      var editor =
          new Editor(
              tree.store(), run, InstantSource.system(), TransferReport.aside()::say, (_, _) -> {});
      String size = "%,d byte%s".formatted(data.length, data.length == 1 ? "" : "s");
      Edit edit = creates ? Edit.setOrCreate(path, data) : Edit.set(path, data, version);
      String name = NodePath.shown(path);
      String verb =
          switch (editor.apply(edit, size)) {
            case SET -> isDryRun ? "Would set" : "Set";
            case CREATED -> isDryRun ? "Would create" : "Created";
            case NO_NODE ->
                throw new CommandFailure("there is no node %s: --create makes it".formatted(name));
            case NO_PARENT ->
                throw new CommandFailure(
                    "the parent of %s is missing or ephemeral".formatted(name));
            case BAD_VERSION ->
                throw new CommandFailure("%s does not have version %d".formatted(name, version));
            case OVER_QUOTA -> throw new CommandFailure("a hard quota has no room for " + name);
            default -> throw new CommandFailure(name + " is read-only");
          };
      System.out.printf("%s %s, with %s.%n", verb, name, size);
    }
  }

  private byte[] data(int maxBytes) {
    if (text != null && file == null) {
      return text.getBytes(UTF_8);
    } else if (file == null || text != null) {
      throw new CommandFailure("give the data either as TEXT or with --file");
    }
    try (InputStream in = DumpReader.open(file)) {
      return in.readNBytes(maxBytes + 1);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    }
  }
}
