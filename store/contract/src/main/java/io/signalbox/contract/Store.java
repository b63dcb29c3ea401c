package io.signalbox.contract;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A strictly serializable, ordered key-value store. It offers nothing that cannot be built on
 * FoundationDB.
 *
 * <p><b>Versionstamps and versions.</b> Every commit gets versionstamps: positive longs that rise
 * in commit order and never go back. A version is a number on the same scale, and a read at version
 * V sees exactly the transactions whose versionstamps are at most V. Only a number that the store
 * gave out as a version may be read at, since it never falls inside a transaction. It stays
 * readable for about {@link Limits#VERSION_LIFETIME} after the last moment at which it was the
 * newest, or for up to {@link Limits#MAX_IDLE_AGE} less if nothing was being committed then.
 *
 * <p><b>Threads.</b> A handle belongs to one loop, which makes all calls and gets all callbacks. No
 * callback runs inside a call, and calls complete in any order. Calls made close together travel
 * together, so callers need not batch for the store's sake.
 *
 * <p><b>Failure.</b> Every call but {@link #watch} and {@link #tail} completes exactly once, within
 * a few seconds (for a dependent commit, of the one that it follows). An answer that says "not now"
 * comes after a pause, so a caller may try again at once.
 */
public interface Store {
  /**
   * Gets a version that includes every transaction that anyone had seen committed when this was
   * called, and is no lower than any version given out by then. The result is empty if the store
   * cannot be reached.
   */
  void freshVersion(Consumer<OptionalLong> done);

  /**
   * Asks the store's versions to jump past a versionstamp, for data that bring another store's
   * versionstamps with them. It then answers as {@link #freshVersion} does, perhaps before the
   * jump: ask until the version is high enough. A jump may make every earlier version too old at
   * once.
   *
   * @param versionstamp at most {@link Limits#MAX_SKIPPED_VERSIONSTAMP}
   */
  void skipPast(long versionstamp, Consumer<OptionalLong> done);

  /** Answers all the queries at one version. The list is taken over, not copied. */
  void read(long version, List<Query> queries, Consumer<ReadResult> done);

  /**
   * As {@link #freshVersion} and then {@link #read} at that version, but in one trip where the
   * store can. The result names the version, which can then be used like any other.
   */
  void readFresh(List<Query> queries, Consumer<ReadResult> done);

  /**
   * Applies all of the transaction or none of it, at most once, and durably.
   *
   * @return a name for this commit, of use only to {@link #commitAfter}
   */
  Pending commit(Transaction transaction, Consumer<Outcome> done);

  /**
   * As {@link #commit}, but only if an earlier commit succeeds, and then with later versionstamps.
   * A caller can so send the second of two ordered writes without waiting for the first.
   *
   * <p>Otherwise the outcome is {@link Outcome.Aborted#PREDECESSOR_FAILED}. That can be false, as
   * when the earlier outcome is unknown or the store has changed its leader. The earlier
   * transaction is in conflict with this one as any other would be, and the two outcomes may be
   * reported in either order.
   *
   * @param earlier a commit of this handle, whether or not it has ended
   */
  Pending commitAfter(Pending earlier, Transaction transaction, Consumer<Outcome> done);

  /**
   * Gives anybody the sum of a {@link Mutation.Count}, for at least {@link Limits#COUNT_LIFETIME}
   * after its commit. This is for when the outcome was unknown, or its receiver has died. The
   * caller must know that a transaction with this read version and a count of this key committed at
   * this versionstamp.
   */
  void counted(Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done);

  /**
   * Waits for a key to change. It fires once, with a version at which to look. It may fire when
   * nothing has changed, and may miss a change that is undone, so write versionstamps to a watched
   * key. It outlasts any outage of the store.
   *
   * @param value what the key held at {@code version}, or null if it was absent
   * @param version need not be readable any more; the watch fires with this one or a later one
   */
  Watch watch(Key key, byte @Nullable [] value, long version, LongConsumer fired);

  /**
   * Follows some logs, from just after a version. A handle should have few tails.
   *
   * @param logs all but at most one must be in {@linkplain Key broadcast groups}
   * @param afterVersion a version, which need not be readable any more, or zero; no watermark is
   *     below it
   */
  Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener);

  /**
   * If not, every entry comes to a {@link Tail} unasked, and writers may leave signal keys alone.
   */
  default boolean needsSignals() {
    return true;
  }

  /**
   * If not, a {@linkplain #commitAfter dependent commit} begins only when the earlier has ended.
   */
  default boolean overlapsDependentCommits() {
    return false;
  }

  /**
   * If so, it answers only thousands of queries a second, in one line, and turns none away. The
   * caller must then bound those under way, or its urgent ones wait behind the rest.
   */
  default boolean hasDearReads() {
    return false;
  }

  /** How this store writes versionstamps into keys and values. */
  VersionstampFormat versionstamps();

  /** Whether some keys are known to be out of reach, in a store that can commit without them. */
  default boolean hasUnreadableKeys() {
    return false;
  }

  /** A commit that has been asked for, which a later one can follow. It has nothing to show. */
  interface Pending {}

  /** A watch that is waiting. */
  interface Watch {
    /** Makes sure that the watch will not fire. Harmless if it already has. */
    void cancel();
  }
}
