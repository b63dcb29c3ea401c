package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.server.schema.keys.Paths;
import java.io.Console;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree get}. */
@Command(name = "get", description = "Prints a node's data, if they are plain text.")
final class GetCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "PATH", converter = NodePath.class, description = "The node.")
  private String path = Paths.ROOT;

  @Option(names = "--json", description = "Print its data, its ACL and its Stat, as JSON.")
  private boolean json;

  @Option(names = "--raw", description = "Write its bytes whatever they are, as into a file.")
  private boolean raw;

  @Override
  public void run() {
    if (json && raw) {
      throw new CommandFailure("give --json or --raw, but not both");
    }
    try (LiveTree tree = LiveTree.toRead(cluster.configuration());
        Output out = Output.standard()) {
      Found found = tree.require(path, true);
      Item.Node node = found.node();
      byte[] data = node.data() == null ? new byte[0] : node.data();
      if (json) {
        out.line(DumpLine.withStat(found));
      } else if (raw) {
        out.bytes(data);
      } else if (DumpLine.text(data) instanceof String text
          && Json.isHarmless(text.replace("\r\n", "").replace("\n", "").replace("\t", ""))) {
        out.bytes(data);
        if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()
            && !text.isEmpty()
            && !text.endsWith("\n")) {
          out.line("");
        }
      } else {
        throw new CommandFailure(
            "its %,d bytes are not plain text: add --json to see them, or --raw to save them"
                .formatted(data.length));
      }
    }
  }
}
