package io.signalbox.server.tree;

import io.signalbox.contract.Row;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.NodeRows;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a read can ask of the tree. A read on its own looks at the tree {@linkplain #of as it is
 * stored}, and a read among writes looks at their {@link TreeTransaction}. Any of these calls may
 * miss.
 */
public abstract sealed class Tree implements Read.Source permits TreeTransaction, Tree.Stored {
  /** The tree that the read view holds. It keeps nothing, so it costs a read nothing to make. */
  public static Tree of(ReadView view, VersionSkips skips, int format) {
    return of(view, skips, format, false);
  }

  public static Tree of(ReadView view, VersionSkips skips, int format, boolean offersMultiRead) {
    return new Stored(view, skips, format, offersMultiRead);
  }

  public abstract ReadView view();

  /** The cluster's, which tells what all its servers can do. */
  abstract int format();

  /** Whether the {@link KeeperNodes} say so. No read of those is ever among writes. */
  boolean offersMultiRead() {
    return false;
  }

  public final Tables tables() {
    return view().tables();
  }

  /** Asks ahead of need for a node. */
  public final void want(String path) {
    view().wantNode(path);
    if (KeeperNodes.cover(path)) {
      view().wantNode(KeeperNodes.TOP);
    }
  }

  /** The node at any string at all. The caller may rely only on the aspect that it names. */
  abstract Node node(String path, Aspect aspect);

  /** All of the node at any string, as a read finds it. */
  final Node visible(String path) {
    return KeeperNodes.areServedAt(path, this)
        ? KeeperNodes.node(path, this)
        : node(path, Aspect.EVERYTHING);
  }

  /** The children that no row lists, in order. */
  final List<String> builtInChildren(String path) {
    return KeeperNodes.areServedAt(path, this)
        ? KeeperNodes.childrenOf(path)
        : Nodes.builtInChildren(path);
  }

  /** From the same rows as a {@link #listing}. */
  final List<String> allChildren(String path) {
    List<String> names = new ArrayList<>(builtInChildren(path));
    names.addAll(Nodes.names(view().get(NodeRows.children(path)), 0));
    return names;
  }

  /** The first children after a name, which may be empty, in the order of their bytes. */
  public final List<String> childrenAfter(String path, String after, int limit) {
    List<String> created = view().get(tables().nodes().createdChildNames(path, after, limit));
    List<String> builtIn = builtInChildren(path);
    // Java's order differs only for characters that no path may have.
    return builtIn.isEmpty()
        ? created
        : Stream.concat(builtIn.stream().filter(it -> it.compareTo(after) > 0), created.stream())
            .sorted()
            .limit(limit)
            .toList();
  }

  /** No listing is ever among writes, so it need show none of theirs. */
  @Override
  public final byte[] listing(String path, int spareBytes) {
    return NodeRows.listing(builtInChildren(path), view().get(NodeRows.children(path)), spareBytes);
  }

  @Override
  public final void copyBigData(String path, Node node, byte[] to, int at) {
    int length = node.content().length();
    if (Nodes.isBig(length)) {
      List<Row> chunks = new ArrayList<>();
      NodeRows.chunks(path, length).forEach(piece -> chunks.addAll(view().get(piece)));
      NodeRows.copyChunks(chunks, length, to, at);
    } else {
      unabridged(path).copyData(to, at);
    }
  }

  /** Asks ahead of need for data that are not at hand. */
  final void wantData(String path, Node.Content content) {
    if (Nodes.isBig(content.length())) {
      NodeRows.chunks(path, content.length()).forEach(view()::want);
    } else {
      view().want(tables().nodes().node(path));
    }
  }

  private Node.Content unabridged(String path) {
    Node stored = view().get(tables().nodes().node(path));
    return stored.exists() ? stored.content() : Node.Content.of(0, 0, 0, null);
  }

  /** The data of a node that has been looked at. */
  final byte @Nullable [] data(String path, Node node) {
    Node.Content content = node.content();
    if (content.isAtHand()) {
      return content.data();
    }
    return Nodes.isBig(content.length())
        ? view().get(tables().nodes().bigData(path, content))
        : unabridged(path).data();
  }

  static final class Stored extends Tree {
    private final ReadView view;
    private final VersionSkips skips;
    private final int format;
    private final boolean offersMultiRead;

    private Stored(ReadView view, VersionSkips skips, int format, boolean offersMultiRead) {
      this.offersMultiRead = offersMultiRead;
      this.format = format;
      this.view = view;
      this.skips = skips;
    }

    @Override
    public VersionSkips versionSkips() {
      return skips;
    }

    @Override
    boolean offersMultiRead() {
      return offersMultiRead;
    }

    @Override
    int format() {
      return format;
    }

    @Override
    public ReadView view() {
      return view;
    }

    @Override
    Node node(String path, Aspect aspect) {
      return view.node(path);
    }
  }
}
