package io.signalbox.data.tree;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.item.Items;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Site;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.tree.KeeperNodes;
import io.signalbox.server.tree.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The tree in a store, as a client who may read everything would see it. */
public record StoreTree(BlockingStore store, boolean readsData) implements TreeSource {
  private static final Answer MISSING = new Missing();

  @Override
  public CompletableFuture<List<Answer>> ask(List<Question> questions) {
    return store.beginToLook(
        view -> {
          long misses = view.misses();
          Tree tree = Tree.of(view, VersionSkips.NONE, StoredFormat.check(view).orElse(0));
          VersionSkips skips = VersionSkips.in(view.get(ChangeStream.markers()));
          List<Answer> answers = new ArrayList<>(questions.size());
          for (Question question : questions) {
            answers.add(
                switch (question) {
                  case NodeAt at -> node(at, skips, tree);
                  case ChildrenOf of -> names(of, tree);
                });
          }
          return view.misses() == misses ? answers : List.of();
        });
  }

  @Override
  public <T> T await(CompletableFuture<T> asked) {
    return store.await(asked);
  }

  private Answer node(NodeAt at, VersionSkips skips, Tree tree) {
    ReadView view = tree.view();
    String path = at.path();
    if (!(view.site(path) instanceof Site site)) {
      return MISSING;
    } else if (!readsData) {
      view.wantNodeWithoutData(site);
    }
    Node stored = KeeperNodes.servedAt(path, tree).orElseGet(() -> view.node(site));
    if (!stored.exists()) {
      return MISSING;
    }
    Node node = QuotaLedger.shown(path, stored, view);
    int dataBytes = Math.max(0, node.content().length());
    byte[] data = null;
    if (readsData && node.content().isAtHand()) {
      data = node.content().data();
    } else if (readsData && at.isWhole()) {
      data = view.get(view.tables().nodes().bigData(path, node.content()));
    } else if (readsData) {
      return new TooLarge(dataBytes);
    }
    return new Found(Items.of(path, skips.shown(node), data), dataBytes, nextName(node, view));
  }

  private static Answer names(ChildrenOf of, Tree tree) {
    List<String> names = tree.childrenAfter(of.path(), of.after(), PAGE_NAMES);
    Node parent = Node.NONE;
    if (tree.view().site(of.path()) instanceof Site site) {
      tree.view().wantNodeWithoutData(site);
      parent = tree.view().node(site);
    }
    return new Names(names, names.size() == PAGE_NAMES, nextName(parent, tree.view()));
  }

  private static long nextName(Node node, ReadView view) {
    return !node.exists() || node.nextName() == 0
        ? 0
        : NameOffsets.in(view.get(ChangeStream.markers())).nextName(node);
  }
}
