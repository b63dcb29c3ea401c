package io.signalbox.server.transfer;

import io.signalbox.contract.Limits;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.Failover;
import io.signalbox.server.schema.NameOffsets;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoredFormat;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;

/**
 * Begins a branch in a store that has lost the end of its own history. Move the store past {@link
 * #aboveZxid}, and then {@link #write} this, before anybody is served.
 *
 * @param ancestry that of the new branch
 */
public record Branching(Leap leap, Ancestry ancestry, int longestTimeoutMillis) {
  /** So many fit a transaction even with the longest paths. */
  private static final int NODES_AT_ONCE = 100;

  public long aboveZxid() {
    return leap.aboveZxid();
  }

  /**
   * It may miss.
   *
   * @param keptZxid through which the history is whole
   */
  public static Branching afterLoss(ReadView view, long keptZxid, Instant now) {
    return afterLoss(view, keptZxid, now, (_, alone) -> alone);
  }

  private static Branching afterLoss(
      ReadView view, long keptZxid, Instant now, BiFunction<Ancestry, Leap, Leap> widen) {

    long keptMillis =
        view.get(view.tables().expiry().membership()).ticks().stream()
            .filter(tick -> tick.versionstamp() <= keptZxid)
            .flatMapToLong(tick -> tick.wallMillis().stream())
            .max()
            .orElse(now.toEpochMilli());

    // A tree that has no name yet must get the same one each time that it is set back to here.
    long tree = Ancestry.ofYear(0, keptZxid, Instant.ofEpochMilli(keptMillis)).tree();
    Ancestry old =
        view.get(Ancestry.stored())
            .orElseGet(() -> new Ancestry(tree, 0, Ancestry.first(keptZxid, now).year(), 0));
    Duration lost = Duration.ofMillis(Math.max(0, now.toEpochMilli() - keptMillis));
    long ceiling = old.covering(keptZxid, now).ceilingAt(now);
    // An hour more, since a server that ticks on leaves no sign of when the history ends.
    Leap byAge = Leap.over(keptZxid, lost.plusHours(1));
    long above =
        Math.max(
            Leap.zxidsAfter(keptZxid, lost),
            ceiling <= Limits.MAX_SKIPPED_VERSIONSTAMP ? ceiling : 0);
    Leap leap =
        widen.apply(
            old, new Leap(Math.min(above, Limits.MAX_SKIPPED_VERSIONSTAMP), byAge.counterMargin()));
    int format = StoredFormat.check(view.get(ChangeStream.markers()));
    return new Branching(
        leap,
        leap.skippingNames(
            leap.branch(old, keptZxid, Ancestry.Cause.LOSS, now), NameOffsets.EVERY_PARENT, format),
        Failover.longestTimeoutMillis(view));
  }

  /**
   * Does it all for a store that an operator has set back, and on which no server has run since.
   *
   * @param zxidsWentBack false if the store's versions have gone on rising, as after fdbrestore
   * @param clear gives the leap that also clears what else has been served of that tree
   */
  public static void afterSetBack(
      BlockingStore store,
      boolean zxidsWentBack,
      int maxTimeoutMillis,
      Instant now,
      BiFunction<Ancestry, Leap, Leap> clear) {
    long keptZxid = store.look(Move.Standing::in).lastSign();
    // Servers that drained have left no tick to tell how old the store is.
    List<String> paths = new ArrayList<>();
    AtomicLong newestMillis = new AtomicLong();
    store.forEachNode(
        node -> {
          paths.add(node.path());
          newestMillis.accumulateAndGet(node.mtime(), Math::max);
        });
    long ageMillis = newestMillis.get() == 0 ? 0 : now.toEpochMilli() - newestMillis.get();
    Leap byNodes =
        new Leap(0, Leap.over(0, Duration.ofMillis(ageMillis).plusHours(1)).counterMargin());
    Branching branching =
        store.look(
            view -> {
              boolean isDated = !view.get(view.tables().expiry().membership()).ticks().isEmpty();
              return afterLoss(
                  view,
                  keptZxid,
                  now,
                  (old, alone) -> clear.apply(old, isDated ? alone : alone.atLeast(byNodes)));
            });
    int format = store.look(StoredFormat::check).orElse(Release.CURRENT.newestFormat());
    if (format < Release.FORMAT_0_5) {
      paths.stream()
          .gather(Gatherers.windowFixed(NODES_AT_ONCE))
          .forEach(some -> branching.raiseCounters(some, store));
    }
    if (zxidsWentBack) {
      store.skipPast(branching.aboveZxid());
    }
    store.transact(
        view -> view,
        (view, into) -> {
          branching.write(view, maxTimeoutMillis, into);
          // A new mark ends any server that was only paused.
          StoredFormat.mark(format, into);
        });
  }

  /** For a format without offsets. To do it twice only skips more names. */
  private void raiseCounters(List<String> paths, BlockingStore store) {
    Nodes nodes = store.tables().nodes();
    store.transact(
        view -> paths.stream().map(path -> view.get(nodes.node(path))).toList(),
        (found, into) -> {
          for (int i = 0; i < paths.size(); i++) {
            Node node = found.get(i);
            long step = node.exists() ? leap.stepAt(paths.get(i), node) : 0;
            if (step > 0) {
              nodes.write(
                  paths.get(i),
                  node,
                  node.with(node.children().skipping(step, node.pzxid())),
                  into);
            }
          }
        });
  }

  /**
   * No session from before it can be resumed, and no ephemeral is created until the clients of the
   * lost history have stopped trusting theirs.
   *
   * @param view the transaction's, from after the store was moved
   * @param maxTimeoutMillis the longest that this server grants
   */
  public void write(ReadView view, int maxTimeoutMillis, TransactionBuilder into) {
    ancestry.write(into);
    Failover.endSessionsThrough(view.version(), into);
    int embargoMillis = Math.max(maxTimeoutMillis, longestTimeoutMillis);
    Failover.imposeEmbargo(view.version(), embargoMillis, view.tables(), into);
  }
}
