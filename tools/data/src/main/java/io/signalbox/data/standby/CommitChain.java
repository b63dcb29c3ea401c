package io.signalbox.data.standby;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Replica}'s transactions that are not yet known to have committed. Each commits only if
 * the one before it does, so a group need not wait for the sync of the last
 * (journal/decisions/recovery/a-standby-overlaps-its-commits.md). After one has failed, every wait
 * throws {@link TransferFailure}.
 */
final class CommitChain {
  /** Each group keeps the nodes that it changes in memory. */
  private static final int MAX_GROUPS = 8;

  /** A group joins others only up to this size, so that it commits while its version lasts. */
  private static final int MAX_BYTES = 16 << 20;

  /**
   * @param failure has the outcome of the first of its transactions that fails
   */
  private record Group(
      long bytes, CompletableFuture<Optional<Outcome>> failure, Runnable committed) {}

  private final BlockingStore store;
  private final Deque<Group> groups = new ArrayDeque<>();

  /** The last transaction that was sent. It belongs to the store's loop. */
  private Store.@Nullable Pending last;

  CommitChain(BlockingStore store) {
    this.store = store;
  }

  /** Waits until these may be sent as a group. */
  void makeRoom(List<TransactionBuilder> group) {
    long bytes = sizeBytes(group);
    collect();
    while (!groups.isEmpty()
        && (groups.size() >= (store.overlapsDependentCommits() ? MAX_GROUPS : 1)
            || groups.stream().mapToLong(Group::bytes).sum() + bytes > MAX_BYTES)) {
      awaitOldest();
    }
  }

  /**
   * The builders then belong to the store's loop.
   *
   * @param committed runs in a later call, once these and all before them have committed
   */
  void send(List<TransactionBuilder> group, long version, Runnable committed) {
    boolean followsOthers = !groups.isEmpty();
    groups.add(
        new Group(
            sizeBytes(group),
            store.begin(
                (handle, done) -> commitInOrder(handle, followsOthers, group, version, done)),
            committed));
  }

  /** Takes the outcomes that have come, and waits for no other. */
  void collect() {
    while (!groups.isEmpty() && groups.getFirst().failure.isDone()) {
      awaitOldest();
    }
  }

  /** Waits until all that was sent has committed. */
  void flush() {
    while (!groups.isEmpty()) {
      awaitOldest();
    }
  }

  private static long sizeBytes(List<TransactionBuilder> group) {
    return group.stream().mapToLong(TransactionBuilder::sizeBytes).sum();
  }

  private void awaitOldest() {
    if (store.await(groups.getFirst().failure).orElse(null) instanceof Outcome failure) {
      throw new TransferFailure(
          failure == Outcome.Aborted.FULL
              ? "the standby's store is full: give it as much room as the primary's, and a third more"
              : "a commit to the standby's store failed");
    }
    groups.removeFirst().committed.run();
  }

  /** The first call of {@code done} counts. */
  private void commitInOrder(
      Store handle,
      boolean followsOthers,
      List<TransactionBuilder> group,
      long version,
      Consumer<Optional<Outcome>> done) {
    for (int i = 0; i < group.size(); i++) {
      Transaction transaction = group.get(i).toTransaction(version, 1);
      boolean isLast = i == group.size() - 1;
      Consumer<Outcome> told =
          outcome -> {
            if (!(outcome instanceof Outcome.Committed)) {
              done.accept(Optional.of(outcome));
            } else if (isLast) {
              done.accept(Optional.empty());
            }
          };
      last =
          i > 0 || followsOthers
              ? handle.commitAfter(requireNonNull(last), transaction, told)
              : handle.commit(transaction, told);
    }
  }
}
