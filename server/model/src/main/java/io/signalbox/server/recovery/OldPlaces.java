package io.signalbox.server.recovery;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.ToolTransactions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Deletes the sequential ephemerals of a tree that has lost writes, before it serves again. A
 * lock's recipe would go on with its old node in its next session, and hold the lock until that
 * expired. The grace period covers the holders instead.
 */
final class OldPlaces {
  private record Decision(long version, TransactionBuilder transaction) {}

  private final TransferAccess access;
  private final Store store;
  private final NameOffsets offsets;
  private final BiPredicate<ReadView, TransactionBuilder> isUnsettled;
  private final long nowMillis;
  private final QuotaCache quotas;
  private final List<String> noted = new ArrayList<>();

  /**
   * @param isUnsettled makes the transaction depend on its answer, since a tree that serves again
   *     has new owners
   */
  OldPlaces(
      TransferAccess access,
      Store store,
      QuotaCache quotas,
      NameOffsets offsets,
      BiPredicate<ReadView, TransactionBuilder> isUnsettled,
      long nowMillis) {
    this.access = access;
    this.store = store;
    this.offsets = offsets;
    this.isUnsettled = isUnsettled;
    this.nowMillis = nowMillis;
    this.quotas = quotas;
  }

  void note(String path, Node node) {
    if (node.identity().owner() != 0 && Paths.looksNumbered(path)) {
      noted.add(path);
    }
  }

  /** Those that were noted since the last call. A store with no room for that keeps them. */
  void delete(Runnable done) {
    List<String> paths = List.copyOf(noted);
    noted.clear();
    if (paths.isEmpty()) {
      done.run();
    } else {
      delete(paths, done);
    }
  }

  private void delete(List<String> paths, Runnable done) {
    access.lookAfresh(
        view -> {
          TransactionBuilder transaction = decide(paths, view);
          return new Decision(view.version(), transaction);
        },
        decision -> {
          TransactionBuilder it = decision.transaction;
          if (!it.fits()) {
            follow(Outcome.Aborted.TOO_LARGE, paths, done);
          } else if (it.changeNothing()) {
            done.run();
          } else {
            it.send(
                it.toTransaction(decision.version, 1),
                store,
                null,
                outcome -> follow(outcome, paths, done));
          }
        });
  }

  private void follow(Outcome outcome, List<String> paths, Runnable done) {
    int half = paths.size() / 2;
    if (outcome == Outcome.Aborted.TOO_LARGE && half > 0) {
      delete(paths.subList(0, half), () -> delete(paths.subList(half, paths.size()), done));
    } else if (outcome instanceof Outcome.Committed
        || outcome == Outcome.Aborted.FULL
        || outcome == Outcome.Aborted.TOO_LARGE) {
      done.run();
    } else {
      delete(paths, done);
    }
  }

  private TransactionBuilder decide(List<String> paths, ReadView view) {
    long misses = view.misses();
    TransactionBuilder guards = new TransactionBuilder();
    List<String> places = paths.stream().filter(path -> wasGivenOut(path, view)).toList();
    if (!isUnsettled.test(view, guards) || places.isEmpty() || view.misses() != misses) {
      return new TransactionBuilder();
    }
    TransactionBuilder transaction =
        ToolTransactions.deleteEphemerals(places, nowMillis, view, quotas);
    transaction.addAll(guards);
    return transaction;
  }

  private boolean wasGivenOut(String path, ReadView view) {
    Node parent = view.node(Paths.parent(path));
    return parent.exists() && SequentialName.isBelow(path, parent.nextName() + offsets.highest());
  }
}
