package io.signalbox.server.recovery;

import io.signalbox.contract.Store;
import io.signalbox.server.schema.SubtreeWalk;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Goes through a tree that serves nobody, with only a few thousand paths in memory at a time. */
final class TreePass extends SubtreeWalk.Part<TreePass> {
  /** Of the paths that are read at once, each of which is in several keys. */
  private static final int PORTION_CHARS = 40_000;

  private static final int PORTION_NODES = 1024;

  private final TransferAccess access;
  private final Store store;
  private final SubtreeWalk<TreePass> walk;
  private final List<String> due = new ArrayList<>();

  /** It is good for one pass. */
  TreePass(TransferAccess access, Store store) {
    this.access = access;
    this.store = store;
    this.walk = new SubtreeWalk<>(access.tables(), Paths.ROOT, this);
  }

  /** Finds the latest mtime, which is zero if no client has written. */
  void findLastWrite(LongConsumer done) {
    AtomicLong newest = new AtomicLong();
    forEachNode(
        (_, it) -> newest.accumulateAndGet(it.content().mtime(), Math::max),
        Runnable::run,
        () -> done.accept(newest.get()));
  }

  /**
   * @param afterPortion is given what goes on with the pass
   */
  void forEachNode(BiConsumer<String, Node> visit, Consumer<Runnable> afterPortion, Runnable done) {
    forEachPortion(
        (paths, next) ->
            access.lookAfresh(
                view -> paths.stream().map(view::node).toList(),
                nodes -> {
                  for (int i = 0; i < paths.size(); i++) {
                    if (nodes.get(i).exists()) {
                      visit.accept(paths.get(i), nodes.get(i));
                    }
                  }
                  afterPortion.accept(next);
                }),
        done);
  }

  private void forEachPortion(BiConsumer<List<String>, Runnable> visit, Runnable done) {
    Runnable next = () -> forEachPortion(visit, done);
    if (due.size() < PORTION_NODES && walk.hasBatch()) {
      var batch = walk.nextBatch();
      store.readFresh(
          batch.queries(),
          result -> {
            batch.take(result);
            access.refresh(next);
          });
    } else if (due.isEmpty()) {
      done.run();
    } else {
      List<String> paths = new ArrayList<>();
      for (int chars = 0;
          chars < PORTION_CHARS && paths.size() < PORTION_NODES && !due.isEmpty(); ) {
        paths.add(due.removeLast());
        chars += paths.getLast().length();
      }
      visit.accept(paths, next);
    }
  }

  @Override
  protected boolean count(String path, byte[] acl, int dataBytes) {
    due.add(path);
    return true;
  }

  @Override
  protected TreePass partOf(String child) {
    return this;
  }
}
