package io.signalbox.contract;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A strictly serializable, ordered key-value store. It offers nothing that FoundationDB lacks.
 *
 * <p><b>One number line.</b> Every commit gets stamps: positive longs that rise in commit order and
 * never go back. A version is a point on the same line, and a read at version V sees exactly the
 * transactions whose stamps are at most V. Only a number that the store gave out as a version may
 * be read at, since it never falls inside a transaction. It stays readable for about {@link
 * Limits#VERSION_LIFETIME} after the last moment at which it was the newest, or for up to {@link
 * Limits#MAX_IDLE_AGE} less if nothing was being committed then.
 *
 * <p><b>Threads.</b> A handle belongs to one loop, which makes all calls and gets all callbacks. No
 * callback runs inside a call, and calls complete in any order. Calls made close together travel
 * together, so callers need not batch for the store's sake.
 *
 * <p><b>Failure.</b> Every call but {@link #watch} completes exactly once, within a few seconds. An
 * answer that says "not now" comes after a pause, so a caller may try again at once.
 */
public interface Store {
  /**
   * Gets a version that includes every transaction that anyone had seen committed when this was
   * called, and is no lower than any version given out by then. The result is empty if the store
   * cannot be reached.
   */
  void freshVersion(Consumer<OptionalLong> done);

  /**
   * Asks the number line to jump past a stamp, for data that bring the stamps of another line with
   * them. It then answers as {@link #freshVersion} does, perhaps before the jump: ask until the
   * version is high enough. A jump may make every earlier version too old at once.
   *
   * @param stamp at most {@link Limits#MAX_SKIPPED_STAMP}
   */
  void skipPast(long stamp, Consumer<OptionalLong> done);

  /** Answers all the queries at one version. */
  void read(long version, List<Query> queries, Consumer<ReadResult> done);

  /** Applies all of the transaction or none of it, at most once, and durably. */
  void commit(Transaction transaction, Consumer<Outcome> done);

  /**
   * Waits for a key to change. It fires once, with a version at which to look. It may fire when
   * nothing has changed, and may miss a change that is undone, so write stamps to a watched key. It
   * outlasts any outage of the store.
   *
   * @param value what the key held at {@code version}, or null if it was absent
   * @param version need not be readable any more; the watch fires with this one or a later one
   */
  Watch watch(Key key, byte[] value, long version, LongConsumer fired);

  /** How this store writes stamps into keys and values. */
  StampFormat stamps();

  /** A watch that is waiting. */
  interface Watch {
    /** Makes sure that the watch will not fire. Harmless if it already has. */
    void cancel();
  }
}
