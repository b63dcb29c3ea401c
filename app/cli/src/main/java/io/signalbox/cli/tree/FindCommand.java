package io.signalbox.cli.tree;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.common.Positive;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.data.tree.Walk;
import io.signalbox.server.schema.keys.Paths;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree find}. */
@Command(name = "find", description = "Prints the paths in a subtree that meet every condition.")
final class FindCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "PATH",
      arity = "0..1",
      converter = NodePath.class,
      description = "The default is the root.")
  private String path = Paths.ROOT;

  @Option(
      names = "--name",
      paramLabel = "PATTERN",
      description = "Its name matches this, where * stands for any characters and ? for one.")
  private @Nullable String name;

  @Option(names = "--contains", paramLabel = "TEXT", description = "Its data contain this.")
  private @Nullable String text;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description = "It is persistent, ephemeral, container or ttl.")
  private @Nullable NodeType type;

  @Option(
      names = "--older-than",
      paramLabel = "TIME",
      converter = Spans.class,
      description = "Its data have not been set for so long, as in 30m, 1h or 7d.")
  private @Nullable Duration age;

  @Option(
      names = "--min-bytes",
      paramLabel = "N",
      converter = Positive.class,
      description = "It has at least so much data.")
  private int minBytes;

  @Option(
      names = "--min-children",
      paramLabel = "N",
      converter = Positive.class,
      description = "It has at least so many children.")
  private int minChildren;

  @Option(
      names = "--max-depth",
      paramLabel = "N",
      converter = Positive.class,
      description = "It is at most so many levels below PATH.")
  private int maxDepth = Integer.MAX_VALUE;

  @Override
  public void run() {
    Predicate<Found> isWanted = conditions();
    try (LiveTree tree = LiveTree.toRead(cluster.configuration());
        Output out = Output.standard()) {
      tree.require(path, false);
      Counter counter = new Counter("Looked at", out);
      new Walk(tree.source(text != null), path, maxDepth)
          .forEachRemaining(
              found -> {
                if (isWanted.test(found)) {
                  out.line(NodePath.shown(found.node().path()));
                }
                counter.add();
              });
    }
  }

  private Predicate<Found> conditions() {
    Predicate<Found> all = it -> it.dataBytes() >= minBytes && it.node().children() >= minChildren;
    if (name != null) {
      Pattern pattern = patternOf(name);
      all = all.and(it -> pattern.matcher(Paths.name(it.node().path())).matches());
    }
    if (text != null) {
      String bytes = new String(text.getBytes(UTF_8), ISO_8859_1);
      all =
          all.and(
              it ->
                  it.node().data() instanceof byte[] data
                      && new String(data, ISO_8859_1).contains(bytes));
    }
    if (type != null) {
      all = all.and(it -> NodeType.of(it.node()) == type);
    }
    if (age != null) {
      long limitMillis = Instant.now().minus(age).toEpochMilli();
      all = all.and(it -> it.node().mtime() < limitMillis);
    }
    return all;
  }

  /** Each star but the last takes as little as it can, for good, so no name takes long. */
  static Pattern patternOf(String glob) {
    String[] parts = glob.split("\\*", -1);
    StringBuilder regex = new StringBuilder();
    for (int i = 0; i < parts.length; i++) {
      String part = Pattern.quote(parts[i]).replace("?", "\\E.\\Q");
      regex.append(i == 0 ? part : i == parts.length - 1 ? ".*" + part : "(?>.*?" + part + ")");
    }
    return Pattern.compile(regex.toString(), Pattern.DOTALL);
  }
}
