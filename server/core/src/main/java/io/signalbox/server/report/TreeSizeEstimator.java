package io.signalbox.server.report;

import io.signalbox.contract.Query;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.SubtreeWalk;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Measures the tree. Its {@link NodeCounts} are read from the store, and are exact. No write can
 * keep the size of its data, since a set does not read what it replaces. So that is estimated from
 * the mean size of a node, which a slow walk finds after somebody has asked. The estimate is exact
 * for a tree that has stood still through a whole walk. It belongs to one loop.
 */
public final class TreeSizeEstimator {
  /** The walk rests this long for each node: 2,000 a second at most. */
  private static final Duration REST_EACH = Duration.ofNanos(500_000);

  /** Over dear reads, four servers at that rate would keep a core of the store busy. */
  private static final Duration DEAR_REST_EACH = Duration.ofMillis(10);

  /** How long an asker waits for a walk or the store. A small tree is walked by then. */
  private static final Duration MAX_WAIT = Duration.ofMillis(250);

  /**
   * The tree's size.
   *
   * @param bytes of paths and data
   */
  public record Size(long nodes, long ephemerals, long bytes) {}

  private static final class Walked extends SubtreeWalk.Part<Walked> {
    private long nodes;
    private long bytes;

    @Override
    protected boolean count(String path, byte[] acl, int dataBytes) {
      nodes++;
      bytes += path.length() + dataBytes;
      return true;
    }

    @Override
    protected Walked partOf(String child) {
      return this;
    }
  }

  private final StoreContext context;

  private final List<Consumer<Optional<Size>>> askers = new ArrayList<>();
  private Optional<NodeCounts> counts = Optional.empty();
  private Optional<Walked> lastWalk = Optional.empty();
  private Walked soFar = new Walked();
  private boolean walking;
  private boolean counting;
  private boolean awaitingWalk;
  private Loop.Timer patience = () -> {};

  public TreeSizeEstimator(StoreContext context) {
    this.context = context;
  }

  /**
   * Answers with fresh counts, or if the store is slow with the last that it gave. The answer is
   * empty only if it has never given any.
   */
  public void measure(Consumer<Optional<Size>> done) {
    if (askers.isEmpty()) {
      patience = context.loop().schedule(MAX_WAIT, this::answer);
    }
    askers.add(done);
    if (!counting) {
      counting = true;
      context.readRunner().read(ReadRunner.FRESH, () -> true, NodeCounts::in, this::onCounts);
    }
    if (!walking) {
      walking = true;
      awaitingWalk = true;
      soFar = new Walked();
      step(new SubtreeWalk<>(context.tables(), Paths.ROOT, soFar));
    }
  }

  private void onCounts(NodeCounts fresh) {
    counts = Optional.of(fresh);
    counting = false;
    if (!awaitingWalk) {
      answer();
    }
  }

  private void answer() {
    patience.cancel();
    awaitingWalk = false;
    Walked sample = lastWalk.orElse(soFar);
    double meanBytes = (double) sample.bytes / Math.max(1, sample.nodes);
    Optional<Size> size =
        counts.map(it -> new Size(it.nodes(), it.ephemerals(), Math.round(it.nodes() * meanBytes)));
    List<Consumer<Optional<Size>>> answered = List.copyOf(askers);
    askers.clear();
    answered.forEach(asker -> asker.accept(size));
  }

  private void step(SubtreeWalk<Walked> walk) {
    SubtreeWalk<Walked>.Batch batch = walk.nextBatch();
    List<Query> queries = batch.queries();
    context
        .store()
        .readFresh(
            queries,
            result -> {
              batch.take(result);
              if (walk.hasBatch()) {
                Duration each = context.store().hasDearReads() ? DEAR_REST_EACH : REST_EACH;
                context.loop().schedule(each.multipliedBy(queries.size()), () -> step(walk));
              } else {
                endWalk();
              }
            });
  }

  private void endWalk() {
    lastWalk = Optional.of(soFar);
    walking = false;
    awaitingWalk = false;
    if (!counting) {
      answer();
    }
  }
}
