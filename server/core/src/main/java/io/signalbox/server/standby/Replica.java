package io.signalbox.server.standby;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.server.schema.ImportLock;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StandbyTable;
import io.signalbox.server.schema.StandbyTable.State;
import io.signalbox.server.schema.StoredFormat;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.transfer.BlockingStore;
import io.signalbox.server.transfer.LoadedQuotas;
import io.signalbox.server.transfer.TransferFailure;
import io.signalbox.server.tree.TreeTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A standby's store, for as long as one holder of its import lock meets no failure.
 *
 * <p>Each transaction takes the tree from one zxid of the primary to another, and says so. It
 * commits only after the one before it, and only while the lock has not changed hands. So whoever
 * takes the lock finds a whole tree, which nothing that is still under way can change. That is also
 * the way on after a {@link TransferFailure}.
 */
final class Replica {
  /** A transaction is no larger, unless one request of the primary was. */
  private static final int TRANSACTION_BYTES = 900_000;

  /**
   * While one part is worked out, the one before commits and the next one's nodes are read. This
   * bounds the nodes in memory, each of which may bring 16 kB.
   */
  private static final int PART_CHANGES = 8192;

  /** Nodes or sessions in one read, and sessions in one transaction. */
  static final int PORTION = 2048;

  /** A new quota that takes more steps to count holds up no change, but waits for a promotion. */
  private static final int QUOTA_STEPS = 32;

  private record Seen(long version, ImportLock.State importLock, Optional<State> state) {
    static Seen in(ReadView view) {
      var _ = StoredFormat.check(view);
      return new Seen(
          view.version(), view.get(view.tables().importLock().state()), StandbyTable.state(view));
    }
  }

  private record Reading(Draft.Part part, List<CompletableFuture<List<Node>>> portions) {}

  private final BlockingStore store;
  private final long loader;
  private final Owners owners;
  private LoadedQuotas quotas;
  private final Draft draft = new Draft();

  /** Null unless a part is not yet known to have committed. */
  private Draft.@Nullable Part sentPart;

  /** As of all that has been drafted. */
  private State state;

  /** As of all that has been sent. */
  private State sent;

  /** As of all that is known to have committed. */
  private State durable;

  /** Has the outcome of the first of the transactions under way that fails. */
  private CompletableFuture<Optional<Outcome>> committing =
      CompletableFuture.completedFuture(Optional.empty());

  /** For the loader that has the lock, and has nothing under way. */
  Replica(BlockingStore store, long loader) {
    this.store = store;
    this.loader = loader;
    this.owners = new Owners(store.look(view -> view.get(StandbyTable.owners())));
    this.state = requireOwn(store.look(Seen::in)).state.orElseThrow();
    this.sent = state;
    this.durable = state;
    countQuotas(state.phase() == StandbyTable.Phase.LOADING ? 0 : Integer.MAX_VALUE);
  }

  /**
   * Takes the lock.
   *
   * @param loader not zero, and never used before
   * @param check is given the holder and the state, and throws if it is not to be taken from those
   */
  static Replica take(BlockingStore store, long loader, BiConsumer<Long, State> check) {
    store.transact(
        Seen::in,
        (seen, into) -> {
          if (seen.importLock.loader() != loader) {
            check.accept(seen.importLock.loader(), seen.state.orElseThrow(Replica::takenOver));
            if (!seen.importLock.isLocked()) {
              throw takenOver();
            }
            store.tables().importLock().takeOver(loader, seen.importLock, into);
          }
        });
    return new Replica(store, loader);
  }

  static TransferFailure takenOver() {
    return new TransferFailure("another command has taken this standby over");
  }

  static <T> List<List<T>> portions(List<T> all) {
    return all.stream().gather(Gatherers.windowFixed(PORTION)).toList();
  }

  long loader() {
    return loader;
  }

  State state() {
    return state;
  }

  State durable() {
    if (committing.isDone()) {
      flush();
    }
    return durable;
  }

  Owners owners() {
    return owners;
  }

  /**
   * Sends some changes to the store, and does not wait for the last of them.
   *
   * @param end the state after them all
   * @param last adds to the transaction that reaches that state
   */
  void apply(List<NodeChange> changes, State end, Consumer<TransactionBuilder> last) {
    int to = endOfPart(changes, 0);
    Reading next = beginToRead(changes.subList(0, to));
    while (next != null) {
      Reading current = next;
      int from = to;
      to = endOfPart(changes, from);
      next = to == from ? null : beginToRead(changes.subList(from, to));
      List<Node> stored = new ArrayList<>();
      current.portions.forEach(portion -> stored.addAll(store.await(portion)));
      current.part.take(stored);
      var looking = store.beginToLook(Seen::in);
      List<TransactionBuilder> transactions = new ArrayList<>();
      fold(current.part, end.millis(), transactions);
      TransactionBuilder rest = new TransactionBuilder(false);
      if (next == null) {
        state = end;
        last.accept(rest);
      }
      transactions.add(finish(rest));
      send(transactions, looking);
      sentPart = current.part;
    }
    if (quotas.isOutdated()) {
      flush();
      countQuotas(QUOTA_STEPS);
    }
  }

  private void countQuotas(int maxSteps) {
    quotas = store.countQuotas(maxSteps);
    commitForEach(quotas.counted(), quotas::correct);
  }

  /** Commits a new state with whatever else, and waits for it. */
  void commit(State next, Consumer<TransactionBuilder> more) {
    apply(List.of(), next, more);
    flush();
  }

  /** Commits something for each of any number of sessions or quotas, and waits for it. */
  <T> void commitForEach(Collection<T> all, BiConsumer<T, TransactionBuilder> write) {
    List<TransactionBuilder> transactions = new ArrayList<>();
    for (List<T> portion : portions(List.copyOf(all))) {
      TransactionBuilder builder = new TransactionBuilder(false);
      portion.forEach(it -> write.accept(it, builder));
      transactions.add(finish(builder));
    }
    if (!transactions.isEmpty()) {
      send(transactions, store.beginToLook(Seen::in));
    }
    flush();
  }

  /** Waits until all that was sent has committed. */
  void flush() {
    if (store.await(committing).orElse(null) instanceof Outcome failure) {
      throw new TransferFailure(
          failure == Outcome.Aborted.FULL
              ? "the standby's store is full: give it as much room as the primary's, and a third more"
              : "a commit to the standby's store failed");
    }
    durable = sent;
    if (sentPart != null) {
      sentPart.release();
      sentPart = null;
    }
  }

  private Reading beginToRead(List<NodeChange> changes) {
    Draft.Part part = draft.newPart(changes);
    return new Reading(
        part,
        portions(part.unread()).stream()
            .map(paths -> store.beginToLook(view -> paths.stream().map(view::node).toList()))
            .toList());
  }

  /** Applies the changes to the draft, and cuts off a transaction whenever one is full. */
  private void fold(Draft.Part part, long latestMillis, List<TransactionBuilder> full) {
    List<NodeChange> changes = part.changes();
    long bytes = 0;
    for (int from = 0; from < changes.size(); ) {
      List<NodeChange> request = changes.subList(from, endOfRequest(changes, from));
      long more = 0;
      for (NodeChange change : request) {
        more += weightBytes(change);
      }
      if (bytes > 0 && bytes + more > TRANSACTION_BYTES) {
        full.add(finish(new TransactionBuilder(false)));
        bytes = 0;
      }
      for (NodeChange change : request) {
        part.apply(from++);
        if (change.effect() instanceof NodeChange.Created created) {
          owners.note(created.owner());
        }
      }
      state =
          state.at(request.getLast().zxid(), Math.min(request.getLast().millis(), latestMillis));
      bytes += more;
    }
  }

  private static int endOfPart(List<NodeChange> changes, int from) {
    return changes.size() - from <= PART_CHANGES
        ? changes.size()
        : endOfRequest(changes, from + PART_CHANGES - 1);
  }

  /** The steps of a multi share a zxid. */
  private static int endOfRequest(List<NodeChange> changes, int from) {
    int to = from + 1;
    while (to < changes.size() && changes.get(to).zxid() == changes.get(from).zxid()) {
      to++;
    }
    return to;
  }

  private static int weightBytes(NodeChange change) {
    return TreeTransaction.weightBytes(change.path())
        + switch (change.effect()) {
          case NodeChange.Created it -> it.data().length() + it.acl().length;
          case NodeChange.DataSet it -> it.data().length();
          case NodeChange.AclSet it -> it.acl().length;
          case NodeChange.Deleted _, NodeChange.CounterRaised _ -> 0;
        };
  }

  private TransactionBuilder finish(TransactionBuilder builder) {
    draft.write(store.tables().nodes(), quotas, builder);
    quotas.write(builder);
    owners.write(builder);
    StandbyTable.write(state, builder);
    store.tables().importLock().dependOn(builder);
    return builder;
  }

  private void send(List<TransactionBuilder> transactions, CompletableFuture<Seen> looking) {
    flush();
    sent = state;
    long version = requireOwn(store.await(looking)).version;
    List<Transaction> chain =
        transactions.stream().map(it -> it.toTransaction(version, 1)).toList();
    committing = store.begin((handle, done) -> commitInOrder(handle, chain, done));
  }

  /** The first call of {@code done} counts. */
  private static void commitInOrder(
      Store handle, List<Transaction> chain, Consumer<Optional<Outcome>> done) {
    Store.Pending earlier = null;
    for (int i = 0; i < chain.size(); i++) {
      boolean isLast = i == chain.size() - 1;
      Consumer<Outcome> told =
          outcome -> {
            if (!(outcome instanceof Outcome.Committed)) {
              done.accept(Optional.of(outcome));
            } else if (isLast) {
              done.accept(Optional.empty());
            }
          };
      earlier =
          earlier == null
              ? handle.commit(chain.get(i), told)
              : handle.commitAfter(earlier, chain.get(i), told);
    }
  }

  private Seen requireOwn(Seen seen) {
    if (seen.importLock.loader() != loader) {
      throw takenOver();
    }
    return seen;
  }
}
