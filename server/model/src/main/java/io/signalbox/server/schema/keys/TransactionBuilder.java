package io.signalbox.server.schema.keys;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.server.schema.events.BackupChangeLog;
import io.signalbox.server.schema.nodes.NodeCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects one transaction's mutations, and the keys and ranges on which it must conflict. */
public final class TransactionBuilder {
  private final ArrayList<Key> keys = new ArrayList<>();
  private final ArrayList<Range> ranges = new ArrayList<>();
  private final ArrayList<Mutation> mutations = new ArrayList<>();

  /** Null if no backup will want to know. */
  private final @Nullable List<ItemId> changed;

  private boolean changesItems;
  private long sizeBytes;
  private long writtenBytes;
  private boolean grows;
  private boolean isOversized;

  /** Those of the mutations that it can do without, and their part of its size. */
  private List<Mutation> dispensable = List.of();

  private long dispensableBytes;

  /** What it leaves in the store besides nodes. */
  private long leftBytes;

  private long freedBytes;

  private boolean addsForGood;

  /** Where among the mutations the change to the {@link NodeCounts} is, or -1. */
  private int nodeCountAt = -1;

  /** What has no room in it, and must be committed first. Nearly always null. */
  private @Nullable TransactionBuilder ahead;

  public TransactionBuilder() {
    this(true);
  }

  public TransactionBuilder(boolean listsChanges) {
    changed = listsChanges ? new ArrayList<>() : null;
  }

  /** A transaction that changes nothing that matters, and that a full store refuses. */
  public static TransactionBuilder probeForRoom() {
    TransactionBuilder probe = new TransactionBuilder();
    probe.add(new Mutation.Clear(Keyspace.turn("room")));
    probe.grow();
    return probe;
  }

  /** A transaction that changes nothing, and is not blind, so that its version may be too old. */
  public static TransactionBuilder probeForAge() {
    TransactionBuilder probe = new TransactionBuilder();
    probe.takeTurn(Keyspace.turn("age"));
    return probe;
  }

  /** Makes room for what so many requests usually add. */
  public void expect(int requests) {
    keys.ensureCapacity(4 + 4 * requests);
    ranges.ensureCapacity(2 + 2 * requests);
    mutations.ensureCapacity(4 + 5 * requests);
  }

  /**
   * Whatever adds a client's data says so here, and a full store then refuses the transaction. All
   * else is essential: it frees space, or keeps sessions and their watches going.
   */
  public void grow() {
    grows = true;
  }

  public boolean grows() {
    return grows;
  }

  /** All that it adds has room in a full store. */
  public void excuseGrowth() {
    grows = false;
  }

  /**
   * Whatever an essential transaction leaves in the store for a while, such as events, is counted
   * here, against what it {@linkplain #free frees}.
   */
  public void leave(long bytes) {
    leftBytes += bytes;
  }

  public void free(long bytes) {
    freedBytes += bytes;
  }

  /**
   * Whether a store that is far past full may refuse it. A quarter more than it frees lets a lock
   * go whatever strangers watch, and keeps a heap whose every node is deleted so at two thirds.
   */
  public boolean isDeferrable() {
    return !grows && leftBytes > freedBytes + freedBytes / 4;
  }

  /** It adds a session or an ephemeral, of which there is no bound to the number. */
  public void addForGood() {
    addsForGood = true;
  }

  /** Whether a store that is about to run out of room may refuse it. */
  public boolean isLastResort() {
    return !grows && addsForGood;
  }

  /** Makes it count as too large, though a store might take it. */
  public void markOversized() {
    isOversized = true;
  }

  public boolean fits() {
    return !isOversized && sizeBytes - dispensableBytes <= Limits.MAX_TRANSACTION_BYTES;
  }

  public void dependOn(Key key) {
    keys.add(key);
    sizeBytes += Transaction.sizeBytes(key);
  }

  public void dependOn(Range range) {
    ranges.add(range);
    sizeBytes += range.sizeBytes();
  }

  /** Of the transactions that take a turn at one key from the same version, only one commits. */
  public void takeTurn(Key turn) {
    dependOn(turn);
    add(new Mutation.Clear(turn));
  }

  public void add(Mutation mutation) {
    mutations.add(mutation);
    int bytes = mutation.sizeBytes();
    sizeBytes += bytes;
    writtenBytes += bytes;
  }

  /** A transaction that is too large only by such mutations goes without all of them. */
  public void addIfRoom(Mutation mutation) {
    add(mutation);
    dispensable = dispensable.isEmpty() ? new ArrayList<>() : dispensable;
    dispensable.add(mutation);
    dispensableBytes += mutation.sizeBytes();
  }

  /** Any stripe will do, so all of a transaction's changes go to the first that it names. */
  public void countNodes(Key stripe, long change) {
    if (nodeCountAt >= 0) {
      var earlier = (Mutation.Add) mutations.get(nodeCountAt);
      mutations.set(nodeCountAt, new Mutation.Add(earlier.key(), earlier.delta() + change));
    } else {
      nodeCountAt = mutations.size();
      add(new Mutation.Add(stripe, change));
    }
  }

  /** Whatever changes what a backup holds says so here, for the {@link BackupChangeLog}. */
  public void change(ItemId itemId) {
    changesItems = true;
    if (changed != null) {
      changed.add(itemId);
    }
  }

  public void change(String path) {
    changesItems = true;
    if (changed != null) {
      changed.add(new ItemId.Path(path));
    }
  }

  public boolean changesItems() {
    return changesItems;
  }

  public boolean listsChanges() {
    return changed != null;
  }

  public List<ItemId> changed() {
    return requireNonNull(changed);
  }

  public int mutationCount() {
    return mutations.size();
  }

  /** Moves so many of its first mutations behind the others. */
  public void putLast(int count) {
    Collections.rotate(mutations, -count);
    nodeCountAt = -1;
  }

  /** Adds the other's conflicts and mutations after these. */
  public void addAll(TransactionBuilder other) {
    keys.addAll(other.keys);
    ranges.addAll(other.ranges);
    mutations.addAll(other.mutations);
    other.changed().forEach(this::change);
    sizeBytes += other.sizeBytes;
    writtenBytes += other.writtenBytes;
    grows |= other.grows;
    isOversized |= other.isOversized;
    leftBytes += other.leftBytes;
    freedBytes += other.freedBytes;
    addsForGood |= other.addsForGood;
  }

  public boolean changeNothing() {
    return mutations.isEmpty() && !isOversized;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** The part of its size that is mutations. */
  public long writtenBytes() {
    return writtenBytes;
  }

  public void follow(TransactionBuilder first) {
    ahead = first;
  }

  /**
   * Commits the transaction that it has made.
   *
   * @param earlier a commit that must succeed first, or null
   */
  public Store.Pending send(
      Transaction made, Store store, Store.@Nullable Pending earlier, Consumer<Outcome> done) {
    Store.Pending last =
        ahead == null
            ? earlier
            : ahead.send(ahead.toTransaction(made.readVersion(), 1), store, earlier, _ -> {});
    return last == null ? store.commit(made, done) : store.commitAfter(last, made, done);
  }

  public Transaction toTransaction(long readVersion, int slots) {
    return new Transaction(
        readVersion, keys, ranges, fitted(), slots, !grows, isDeferrable(), isLastResort());
  }

  private List<Mutation> fitted() {
    if (sizeBytes <= Limits.MAX_TRANSACTION_BYTES) {
      return mutations;
    }
    Set<Mutation> left = Collections.newSetFromMap(new IdentityHashMap<>());
    left.addAll(dispensable);
    return mutations.stream().filter(it -> !left.contains(it)).toList();
  }
}
