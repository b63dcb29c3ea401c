package io.signalbox.cli.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Drafts;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.item.Item;
import io.signalbox.server.schema.keys.Paths;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree dump}. */
@Command(
    name = "dump",
    description = "Writes a subtree as JSON, one node a line. Unlike a backup it is no snapshot.")
final class DumpCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "PATH",
      arity = "0..1",
      converter = NodePath.class,
      description = "The default is the root.")
  private String path = Paths.ROOT;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write to this file, which appears only once it is whole.")
  private @Nullable Path file;

  @Override
  public void run() {
    try (LiveTree tree = LiveTree.toRead(cluster.configuration())) {
      Stream<Item.Node> nodes = tree.nodesToDump(path);
      if (file == null) {
        write(nodes, Output.standard());
      } else {
        System.out.printf("Wrote %s to %s.%n", Counter.nodes(save(nodes, file)), file);
      }
    }
  }

  private static long save(Stream<Item.Node> nodes, Path file) {
    try {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw new CommandFailure(file + " is no plain file: leave --output out, and redirect");
      }
      Path folder = requireNonNull(file.toAbsolutePath().getParent());
      Path draft = Drafts.newFile(folder, "." + file.getFileName());
      long count;
      try (OutputStream out = Files.newOutputStream(draft)) {
        count = write(nodes, new Output(out));
      }
      PrivateFiles.putInPlace(draft, file);
      return count;
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }

  private static long write(Stream<Item.Node> nodes, Output out) {
    try (out) {
      Counter counter = new Counter("Dumped");
      nodes.forEach(
          node -> {
            out.line(DumpLine.of(node));
            counter.add();
          });
      return counter.count();
    }
  }
}
