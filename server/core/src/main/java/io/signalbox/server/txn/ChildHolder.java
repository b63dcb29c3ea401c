package io.signalbox.server.txn;

import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.schema.ChildHolds;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.tree.TreeTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * One loop's use of {@link ChildHolds}. Clients' writes that abort each other meet in one owner's
 * queue, but cleanups and reapings do not go there, since no lock may wait for another server. So
 * requests that have lost to them for a while hold the children of their nodes until one commits.
 *
 * <p>Neither side can starve the other. A hold is short and is followed by a rest, each transaction
 * gives way only once, and an expiry does so only while it has time to spare.
 */
public final class ChildHolder {
  /** For how long requests lose before they place a hold, and so the rest between two holds. */
  private static final Duration REST = Duration.ofMillis(500);

  /** A hold takes a commit, as does its release, and up to three attempts lie between them. */
  private static final int COMMITS_IN_A_HOLD = 5;

  /** On top of those, for the expiries that were decided early, and so have not seen it. */
  private static final Duration MARGIN = ExpiryIndex.SLACK;

  private static final Duration POLL = Duration.ofMillis(20);

  /** The requests that have lost at one node, since the last of them committed. */
  private static final class Losses {
    private final long sinceNanos;
    private boolean includeSetAcl;
    private boolean isHeld;

    Losses(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final GroupCommit.Context context;
  private final CommitTime commitTime;

  /** Bounded by the transactions that have been aborted in the last seconds. */
  private final Map<String, Losses> byPath = new HashMap<>();

  ChildHolder(GroupCommit.Context context, CommitTime commitTime) {
    this.context = context;
    this.commitTime = commitTime;
  }

  /**
   * Takes the attempt that follows an aborted one. A multi may lose at another node each time, so a
   * loss at one counts for all that have children.
   */
  void onRetry(TreeTransaction txn, long abortedVersion) {
    List<String> paths = txn.dependsOnChildrenOf().toList();
    if (paths.stream().anyMatch(path -> txn.stored(path).children().pzxid() > abortedVersion)) {
      List<String> parents =
          paths.stream().filter(path -> txn.stored(path).children().pzxid() > 0).toList();
      noteLoss(parents, false, txn.view().version());
    }
  }

  /** A setACL has had to wait for a cleanup. Unless later cleanups wait, their holds overlap. */
  public void onAclHeld(String path, long version) {
    noteLoss(List.of(path), true, version);
  }

  void onCommitted(TreeTransaction txn) {
    if (!byPath.isEmpty()) {
      forget(
          txn.dependsOnChildrenOf()
              .filter(
                  path ->
                      byPath.get(path) instanceof Losses losses
                          && (!losses.includeSetAcl || !txn.keepsAcl(path)))
              .toList());
    }
  }

  boolean holdsFor(TreeTransaction txn) {
    return txn.dependsOnChildrenOf()
        .anyMatch(path -> byPath.get(path) instanceof Losses losses && losses.isHeld);
  }

  private void noteLoss(List<String> paths, boolean isOfSetAcl, long version) {
    long nowNanos = context.loop().nowNanos();
    Map<String, Losses> begun = new HashMap<>();
    Map<String, Losses> held = new HashMap<>();
    for (String path : paths) {
      Losses losses = byPath.get(path);
      if (losses == null) {
        losses = new Losses(nowNanos);
        begun.put(path, losses);
      } else if (!losses.isHeld && nowNanos - losses.sinceNanos >= REST.toNanos()) {
        losses.isHeld = true;
        held.put(path, losses);
      }
      losses.includeSetAcl |= isOfSetAcl;
    }
    byPath.putAll(begun);
    forgetLater(begun, false, REST.plus(lifetime()));
    forgetLater(held, true, lifetime());
    if (!held.isEmpty()) {
      TransactionBuilder holds = new TransactionBuilder();
      held.keySet().forEach(path -> ChildHolds.place(path, holds));
      // A release that was sent meanwhile may have overtaken it.
      commit(holds, version, () -> release(held.keySet().stream().filter(this::isFree).toList()));
    }
  }

  private boolean isFree(String path) {
    return !(byPath.get(path) instanceof Losses losses && losses.isHeld);
  }

  /** Those that are then still in this state. Their requests may have gone elsewhere. */
  private void forgetLater(Map<String, Losses> some, boolean isHeld, Duration delay) {
    if (!some.isEmpty()) {
      Runnable forget =
          () -> {
            some.entrySet()
                .removeIf(
                    each ->
                        byPath.get(each.getKey()) != each.getValue()
                            || each.getValue().isHeld != isHeld);
            forget(List.copyOf(some.keySet()));
          };
      context.loop().schedule(delay, forget);
    }
  }

  private void forget(List<String> paths) {
    release(paths.stream().filter(path -> !isFree(path)).toList());
    paths.forEach(byPath::remove);
  }

  /**
   * Goes on once the children of the first node are free, or there is no more time to spare. Holds
   * that outlive their use have lost their server, and are removed.
   */
  void giveWay(List<String> held, BooleanSupplier hasTime, Runnable then) {
    poll(held, context.loop().nowNanos() + lifetime().toNanos(), hasTime, then);
  }

  private void poll(List<String> held, long untilNanos, BooleanSupplier hasTime, Runnable then) {
    if (context.loop().nowNanos() - untilNanos >= 0) {
      release(held);
      then.run();
    } else if (!hasTime.getAsBoolean()) {
      then.run();
    } else {
      ReadView view = new ReadView(context.store(), context.tables(), ReadView.FRESH);
      var isHeld = ChildHolds.isHeld(held.getFirst());
      view.want(isHeld);
      Runnable again = () -> poll(held, untilNanos, hasTime, then);
      view.load(
          () -> {
            if (view.get(isHeld)) {
              context.loop().schedule(POLL.plusNanos(commitTime.nanos() / 8), again);
            } else {
              then.run();
            }
          },
          then);
    }
  }

  private Duration lifetime() {
    return MARGIN.plusNanos(COMMITS_IN_A_HOLD * commitTime.nanos());
  }

  private void release(List<String> paths) {
    if (!paths.isEmpty()) {
      TransactionBuilder release = new TransactionBuilder();
      paths.forEach(path -> ChildHolds.release(path, release));
      commit(release, 0, () -> {});
    }
  }

  /** If it fails, the hold is placed anew after its lifetime, or is removed by whoever meets it. */
  private void commit(TransactionBuilder builder, long version, Runnable then) {
    if (builder.fits()) {
      context.store().commit(builder.toTransaction(version, 1), _ -> then.run());
    }
  }
}
