package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Positive;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.tree.TreeSource;
import io.signalbox.server.schema.keys.Paths;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree ls}. */
@Command(name = "ls", description = "Prints the names of a node's children in order, one a line.")
final class LsCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "PATH",
      arity = "0..1",
      converter = NodePath.class,
      description = "The default is the root.")
  private String path = Paths.ROOT;

  @Option(names = "--after", paramLabel = "NAME", description = "Begin after this name.")
  private String typedAfter = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Positive.class,
      description = "Print only so many.")
  private int limit;

  @Override
  public void run() {
    String after = NodePath.unquoted(typedAfter);
    if (Paths.sizeBytes(Paths.child(path, after)) > Paths.MAX_PATH_BYTES + 1) {
      throw new CommandFailure("--after is longer than any name can be");
    }
    try (LiveTree tree = LiveTree.toRead(cluster.configuration());
        Output out = Output.standard()) {
      tree.require(path, false);
      TreeSource source = tree.source(false);
      long left = limit == 0 ? Long.MAX_VALUE : limit;
      var next = pageAfter(after, source);
      while (next != null) {
        var page = (TreeSource.Names) source.await(next).getFirst();
        List<String> names = page.names().subList(0, (int) Math.min(page.names().size(), left));
        left -= names.size();
        next = page.hasMore() && left > 0 ? pageAfter(names.getLast(), source) : null;
        names.forEach(name -> out.line(NodePath.shown(name)));
      }
    }
  }

  private CompletableFuture<List<TreeSource.Answer>> pageAfter(String name, TreeSource source) {
    return source.ask(List.of(new TreeSource.ChildrenOf(path, name)));
  }
}
