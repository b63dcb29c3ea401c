package io.signalbox.data.standby;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.item.LoadedQuotas;
import io.signalbox.data.stream.StreamReader.Batch;
import io.signalbox.runtime.Release;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StandbyTable.State;
import io.signalbox.server.schema.cluster.StandbyTable.Unfinished;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.tree.TreeTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A standby's store, for as long as one holder of its import lock meets no failure.
 *
 * <p>Each transaction takes the tree from one position in the stream to another, and says so. It
 * commits only after the one before it, and only while the lock has not changed hands. A
 * transaction of the primary that needs several here is stored first, and whoever takes the lock
 * finishes it. So each holder starts with a whole tree, which nothing that is still under way can
 * change. That is also the way on after a {@link TransferFailure}.
 */
final class Replica {
  /** A transaction is no larger, unless one of the primary was. */
  private static final int TRANSACTION_BYTES = 900_000;

  /** A heavier one is spread over several. It may take five times its weight, and still fit. */
  private static final int MAX_WHOLE_BYTES = 2 * TRANSACTION_BYTES;

  private static final int CHUNKS_A_TRANSACTION = 10;

  /** So many full transactions share one version, and commit well within its life. */
  private static final int STREAMED_AT_ONCE = 8;

  /** Holds the lock once a promotion has given up, until a standby's process takes it. */
  static final long NOBODY = -1;

  /** Nodes or sessions in one read, and sessions in one transaction. */
  static final int PORTION = 2048;

  /** A new quota that takes more steps to count holds up no change, but waits for a promotion. */
  private static final int QUOTA_STEPS = 32;

  /** What its transactions rest on. */
  record Seen(
      long version,
      int format,
      ImportLock.State importLock,
      Optional<State> state,
      StreamPosition confirmed) {
    static Seen in(ReadView view) {
      return in(view, StreamPosition.START);
    }

    /** The position had committed before the view's version was asked for. */
    static Seen in(ReadView view, StreamPosition confirmed) {
      return new Seen(
          view.version(),
          StoredFormat.check(view).orElse(0),
          view.get(view.tables().importLock().state()),
          StandbyTable.state(view),
          confirmed);
    }
  }

  private final BlockingStore store;
  private BlockingStore reads;
  private final CommitChain commits;
  private final long loader;
  private final Owners owners;
  private final Paces paces;
  private LoadedQuotas quotas;
  private final Draft draft = new Draft();

  /** Null unless an order has been drafted, and is in no transaction yet. */
  private NodeChange.@Nullable RulesSet rules;

  /** Its store's, as last seen. */
  private int format;

  /** As of all that has been drafted. */
  private State state;

  /** As of all that is known to have committed. */
  private State durable;

  /** For the loader that has the lock, and has nothing under way. */
  Replica(BlockingStore store, long loader) {
    this.store = store;
    this.reads = store;
    this.commits = new CommitChain(store);
    this.loader = loader;
    this.owners = new Owners(store.look(view -> view.get(StandbyTable.owners())));
    this.paces = new Paces(store.look(view -> view.get(StandbyTable.paces())));
    this.state = requireOwn(store.look(Seen::in)).state.orElseThrow();
    this.durable = state;
    if (state.standing().partlyApplied() > 0) {
      countQuotas(0);
      Unfinished whole = store.look(view -> view.get(StandbyTable.unfinished()));
      List<NodeChange> rest =
          whole.changes().subList(state.standing().partlyApplied(), whole.changes().size());
      applyOwn(List.of(new Batch(rest, whole.end())));
      flush();
    }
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

  /** A standby's process has positive ids, and waits for a holder that has one of these. */
  static long loaderOfPromotion(RandomGenerator random) {
    return random.nextLong(Long.MIN_VALUE, NOBODY);
  }

  /** Lets a standby's process go on at once, if that loader still has the lock. */
  static void giveBack(BlockingStore store, long loader) {
    var _ =
        store.await(
            store.beginToTry(
                Seen::in,
                (seen, into) -> {
                  if (seen.importLock.loader() == loader) {
                    store.tables().importLock().takeOver(NOBODY, seen.importLock, into);
                  }
                }));
  }

  static TransferFailure takenOver() {
    return new TransferFailure("another command has taken this standby over");
  }

  static <T> List<List<T>> portions(List<T> all) {
    return all.stream().gather(Gatherers.windowFixed(PORTION)).toList();
  }

  /** From now on it reads the nodes of changes through that handle of the same store. */
  void readOn(BlockingStore other) {
    reads = other;
  }

  long loader() {
    return loader;
  }

  State state() {
    return state;
  }

  State durable() {
    commits.collect();
    return durable;
  }

  Owners owners() {
    return owners;
  }

  Paces paces() {
    return paces;
  }

  /** If no server of the primary has told its limit, it is taken to be the usual one. */
  int longestTimeoutMillis() {
    int told = state.longestTimeoutMillis();
    int limit = told > 0 ? told : (int) ServerSettings.DEFAULTS.maxSessionTimeout().toMillis();
    return owners.timeouts().values().stream().reduce(limit, Math::max);
  }

  /** Lets a promotion without the primary know whether that had an archiver. */
  void noteArchiver(long maxBacklogBytes, TransactionBuilder into) {
    if (format >= Release.FORMAT_0_6) {
      StandbyTable.writeArchiveBacklogBytes(maxBacklogBytes, into);
    }
  }

  /**
   * Sends some changes to the store, and does not wait for the last of them.
   *
   * @param latestMillis no change is taken to be later
   * @param end makes the last state from the one after them all
   * @param last adds to the transaction that reaches that state
   */
  void apply(
      List<Batch> batches,
      long latestMillis,
      UnaryOperator<State> end,
      Consumer<TransactionBuilder> last)
      throws Contradiction {
    for (ReadAhead parts = new ReadAhead(reads, draft, batches, () -> beginToLook(reads));
        parts.hasNext(); ) {
      ReadAhead.Reading current = parts.next();
      List<TransactionBuilder> transactions = new ArrayList<>();
      fold(current, latestMillis, transactions);
      TransactionBuilder rest = new TransactionBuilder(false);
      if (!parts.hasNext()) {
        state = end.apply(state);
        last.accept(rest);
      }
      transactions.add(finish(rest));
      send(transactions, current::look, current.part::release);
    }
    if (quotas.isOutdated()) {
      flush();
      countQuotas(QUOTA_STEPS);
    }
  }

  /** Sends changes that are known to follow from this tree, and leaves its time as it is. */
  void applyOwn(List<Batch> batches) {
    long millis = state.millis();
    try {
      apply(batches, millis, it -> it.at(it.position(), millis), _ -> {});
    } catch (Contradiction _) {
      throw takenOver();
    }
  }

  /** Stores what has contradicted the tree. After that this replica is of no more use. */
  void note(Contradiction contradiction) {
    flush();
    store.transact(
        Seen::in,
        (seen, into) -> {
          State stored = requireOwn(seen).state.orElseThrow();
          store.tables().importLock().dependOn(into);
          StandbyTable.write(stored.with(stored.standing().judged(contradiction.verdict())), into);
        });
  }

  private void countQuotas(int maxSteps) {
    quotas = store.countQuotas(maxSteps);
    commitForEach(quotas.counted(), quotas::correct);
  }

  /**
   * Commits a new state with whatever else, and waits for it. It conflicts with all that has come
   * since just before {@code more} was called.
   */
  void commit(State next, Consumer<TransactionBuilder> more) {
    flush();
    Seen seen = store.await(beginToLook(store));
    TransactionBuilder builder = new TransactionBuilder(false);
    more.accept(builder);
    state = next;
    send(List.of(finish(builder)), CompletableFuture.completedFuture(seen));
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
    flush();
    if (!transactions.isEmpty()) {
      send(transactions, beginToLook(store));
    }
    flush();
  }

  /**
   * The same for more things than a heap holds. Some are committing while the source gives the
   * next.
   */
  <T> void commitStream(Consumer<Consumer<T>> source, BiConsumer<T, TransactionBuilder> write) {
    List<TransactionBuilder> chain = new ArrayList<>(List.of(new TransactionBuilder(false)));
    Runnable sendChain =
        () -> {
          flush();
          send(chain.stream().map(this::finish).toList(), beginToLook(store));
          chain.clear();
        };
    source.accept(
        thing -> {
          write.accept(thing, chain.getLast());
          if (chain.getLast().sizeBytes() >= TRANSACTION_BYTES) {
            if (chain.size() == STREAMED_AT_ONCE) {
              sendChain.run();
            }
            chain.add(new TransactionBuilder(false));
          }
        });
    sendChain.run();
    flush();
  }

  /** Waits until all that was sent has committed. */
  void flush() {
    commits.flush();
  }

  /** Applies the changes to the draft, and cuts off a transaction whenever one is full. */
  private void fold(ReadAhead.Reading reading, long latestMillis, List<TransactionBuilder> full)
      throws Contradiction {
    long bytes = 0;
    for (Batch batch : reading.batches) {
      long more = 0;
      for (NodeChange change : batch.changes()) {
        more += weightBytes(change);
      }
      if (bytes > 0 && bytes + more > TRANSACTION_BYTES) {
        full.add(finish(new TransactionBuilder(false)));
        bytes = 0;
      }
      NodeChange last = batch.changes().getLast();
      long millis = Math.min(last.millis(), latestMillis);
      State after =
          state.at(batch.end(), millis).with(state.standing().changedAt(last.zxid(), millis));
      if (state.standing().partlyApplied() > 0
          || (more > MAX_WHOLE_BYTES && batch.changes().size() > 1)) {
        spread(batch, reading.part, after, full);
      } else {
        for (NodeChange change : batch.changes()) {
          applyNext(change, reading.part, millis);
        }
        state = after;
        bytes += more;
      }
    }
  }

  /** Once the changes are stored, even a full store takes the rest, or it could not be promoted. */
  private void spread(Batch batch, Draft.Part part, State after, List<TransactionBuilder> full)
      throws Contradiction {
    int applied = state.standing().partlyApplied();
    if (applied == 0) {
      var writes = StandbyTable.writesOf(new Unfinished(batch.changes(), batch.end()));
      for (var some :
          writes.stream().gather(Gatherers.windowFixed(CHUNKS_A_TRANSACTION)).toList()) {
        TransactionBuilder builder = new TransactionBuilder(false);
        some.forEach(write -> write.accept(builder));
        builder.grow();
        full.add(finish(builder));
      }
    }
    int first = full.size();
    long bytes = 0;
    for (NodeChange change : batch.changes()) {
      if (bytes > 0 && bytes + weightBytes(change) > TRANSACTION_BYTES) {
        state = state.with(state.standing().partly(applied));
        full.add(finish(new TransactionBuilder(false)));
        bytes = 0;
      }
      applyNext(change, part, after.millis());
      applied++;
      bytes += weightBytes(change);
    }
    state = after;
    TransactionBuilder last = new TransactionBuilder(false);
    StandbyTable.forgetUnfinished(last);
    full.add(finish(last));
    full.subList(first, full.size()).forEach(TransactionBuilder::excuseGrowth);
  }

  private void applyNext(NodeChange change, Draft.Part part, long millis) throws Contradiction {
    part.applyNext();
    rules = change.effect() instanceof NodeChange.RulesSet set ? set : rules;
    if (change.effect() instanceof NodeChange.Created created) {
      owners.note(created.owner());
      if (Paths.looksNumbered(change.path())) {
        paces.noteChild(Paths.parent(change.path()), millis);
      }
    }
  }

  private static int weightBytes(NodeChange change) {
    return TreeTransaction.weightBytes(change.path())
        + switch (change.effect()) {
          case NodeChange.Created it -> it.data().length() + it.acl().length;
          case NodeChange.DataSet it -> it.data().length();
          case NodeChange.AclSet it -> it.acl().length;
          case NodeChange.RulesSet it -> it.rules().length;
          case NodeChange.Deleted _,
              NodeChange.CounterRaised _,
              NodeChange.MadePersistent _,
              NodeChange.FirstNameSet _ ->
              0;
        };
  }

  private TransactionBuilder finish(TransactionBuilder builder) {
    draft.write(store.tables(), quotas, builder);
    quotas.write(builder);
    owners.write(builder);
    paces.write(builder);
    if (rules != null) {
      RuleTable.writeRules(rules.rules(), builder);
      rules = null;
    }
    StandbyTable.write(state, builder);
    store.tables().importLock().dependOn(builder);
    return builder;
  }

  private void send(List<TransactionBuilder> transactions, CompletableFuture<Seen> looking) {
    send(transactions, () -> store.await(looking), () -> {});
  }

  private void send(
      List<TransactionBuilder> transactions, Supplier<Seen> look, Runnable committed) {
    commits.makeRoom(transactions);
    State sent = state;
    long version = requireOwn(look.get()).version;
    commits.send(
        transactions,
        version,
        () -> {
          durable = sent;
          committed.run();
        });
  }

  private CompletableFuture<Seen> beginToLook(BlockingStore handle) {
    StreamPosition confirmed = durable().position();
    return handle.beginToLook(view -> Seen.in(view, confirmed));
  }

  private Seen requireOwn(Seen seen) {
    if (seen.importLock.loader() != loader) {
      throw takenOver();
    } else if (seen.state.filter(it -> it.position().isBefore(seen.confirmed)).isPresent()) {
      // The next transaction would overwrite the only sign of that.
      throw new TransferFailure("the standby's store has lost writes that it had confirmed");
    }
    format = seen.format;
    return seen;
  }
}
