package io.signalbox.server.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Release;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The read-only nodes from which ClickHouse learns what it may send. No row holds them, and the
 * root does not list them. They appear once every server of the cluster is sure to serve all that
 * they name. A tree that has a {@code /keeper} of its own keeps that instead, until it is deleted.
 */
public final class KeeperNodes {
  public static final String TOP = "/keeper";
  public static final String FLAGS_PATH = TOP + "/feature_flags";

  /**
   * A bit each, from the highest: filtered list, multi read, check not exists, create if not
   * exists, remove recursive, watches in a multi read, check Stat, persistent watches, create with
   * Stat, try remove, list with Stats and data, list recursive, create with a time to live,
   * containers.
   */
  private static final byte[] ALL_FLAGS = {(byte) 0b1111_1111, (byte) 0b1111_1100};

  /**
   * All but the multi read and its watches. ClickHouse does not split one by bytes, so no limit on
   * it lets through every table that its single reads do
   * (journal/bugs/clients/bug-clickhouse-could-not-read-a-large-table.md).
   */
  private static final byte[] USUAL_FLAGS = {(byte) 0b1011_1011, (byte) 0b1111_1100};

  private static final List<String> NAMES = List.of("api_version", "feature_flags");

  private static final Map<String, Node> USUAL = nodes(USUAL_FLAGS, "1");
  private static final Map<String, Node> WITH_MULTI_READ = nodes(ALL_FLAGS, "3");

  /** A write at or below them. */
  record Guarded(Operation write) implements Operation {
    @Override
    public void prefetch(Wants wants) {
      wants.node(TOP);
      write.prefetch(wants);
    }

    @Override
    public Reply apply(TreeTransaction txn, Caller caller) {
      return areServedAt(TOP, txn)
          ? Reply.refusal(ErrorCode.BAD_ARGUMENTS)
          : write.apply(txn, caller);
    }

    @Override
    public boolean isOpenEnded() {
      return write.isOpenEnded();
    }
  }

  private KeeperNodes() {}

  /** Older clients read only the version, which stands for so many of the first flags. */
  private static Map<String, Node> nodes(byte[] flags, String apiVersion) {
    return Map.of(
        TOP,
        Nodes.readOnly(new byte[0], NAMES.size()),
        TOP + "/api_version",
        Nodes.readOnly(apiVersion.getBytes(UTF_8), 0),
        FLAGS_PATH,
        Nodes.readOnly(flags, 0));
  }

  static boolean cover(String path) {
    return Paths.isAtOrUnder(path, TOP);
  }

  static boolean areWrittenBy(Request request) {
    return switch (request) {
      case Request.Create create ->
          cover(create.path()) && !(create.isSequential() && create.path().equals(TOP));
      case Request.Step step -> cover(step.path());
      case Request.SetAcl set -> cover(set.path());
      default -> false;
    };
  }

  /** It may miss. */
  static boolean areServedAt(String path, Tree tree) {
    return cover(path)
        && tree.format() >= Release.FORMAT_0_6
        && !tree.node(TOP, Aspect.EXISTENCE).exists();
  }

  /** The one at this path, if they stand in for whatever is stored there. It may miss. */
  public static Optional<Node> servedAt(String path, Tree tree) {
    return areServedAt(path, tree) ? Optional.of(node(path, tree)) : Optional.empty();
  }

  static Node node(String path, Tree tree) {
    return (tree.offersMultiRead() ? WITH_MULTI_READ : USUAL).getOrDefault(path, Node.NONE);
  }

  static List<String> childrenOf(String path) {
    return path.equals(TOP) ? NAMES : List.of();
  }
}
