package io.signalbox.simulator;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.server.schema.keys.Keyspace;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Ways to break the contract of the store, each of which does what a mistake in a server would. A
 * <i>space</i> is the first byte of a key: the servers' Keyspace lists them. Subscribers count as D
 * and C, also where they lie in their node's group.
 */
final class StoreDefects {
  private StoreDefects() {}

  /** As if the servers read these spaces without a conflict. */
  static Seams missesConflictsIn(String spaces) {
    return rewriting(
        asked ->
            with(
                asked,
                asked.readKeys().stream().filter(key -> !isIn(spaces, key)).toList(),
                asked.readRanges().stream().filter(range -> !isIn(spaces, range.begin())).toList(),
                asked.mutations()));
  }

  /** As if they wrote nothing there. */
  static Seams losesWritesIn(String spaces) {
    return losing(change -> isIn(spaces, change.leastKey()) && !isClear(change));
  }

  /** As if they cleared nothing there. */
  static Seams losesClearsIn(String spaces) {
    return losing(change -> isIn(spaces, change.leastKey()) && isClear(change));
  }

  /** As if they sent the second of two ordered writes by itself. */
  static Seams ignoresPredecessors() {
    return planting(
        sound ->
            new ForwardingStore(sound) {
              @Override
              public Pending commitAfter(
                  Pending earlier, Transaction asked, Consumer<Outcome> done) {
                return store.commit(asked, done);
              }
            });
  }

  /** As if they left the sets that raced a set out of its version. */
  static Seams countsNothing() {
    return misreporting(
        outcome ->
            outcome instanceof Outcome.Committed(long first, long version, List<Long> sums)
                ? new Outcome.Committed(first, version, sums.stream().map(_ -> 0L).toList())
                : outcome);
  }

  /** As if a loop passed over some of its feed. */
  static Seams losesEntriesOfTails() {
    return planting(
        sound ->
            new ForwardingStore(sound) {
              @Override
              public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
                return store.tail(logs, afterVersion, new ForgetfulListener(listener));
              }
            });
  }

  private static Seams losing(Predicate<Mutation> isLost) {
    // A transaction needs a mutation, so a harmless one stands in.
    Mutation nothing = new Mutation.Clear(new Key(new byte[] {'?', 0, 'a'}));
    return rewriting(
        asked ->
            with(
                asked,
                asked.readKeys(),
                asked.readRanges(),
                asked.mutations().stream().map(it -> isLost.test(it) ? nothing : it).toList()));
  }

  private static Seams rewriting(UnaryOperator<Transaction> rewrite) {
    return planting(sound -> new LyingStore(sound, rewrite, outcome -> outcome));
  }

  private static Seams misreporting(UnaryOperator<Outcome> lie) {
    return planting(sound -> new LyingStore(sound, asked -> asked, lie));
  }

  private static Seams planting(UnaryOperator<Store> defect) {
    return new Seams(defect, Seams.SOUND.wire());
  }

  private static Transaction with(
      Transaction asked, List<Key> keys, List<Range> ranges, List<Mutation> mutations) {
    return new Transaction(
        asked.readVersion(),
        keys,
        ranges,
        mutations,
        asked.slots(),
        asked.essential(),
        asked.deferrable(),
        asked.lastResort());
  }

  private static boolean isIn(String spaces, Key key) {
    return key.length() > 0 && spaces.indexOf(spaceOf(key)) >= 0;
  }

  private static int spaceOf(Key key) {
    int first = key.bytes()[0];
    return switch (first == 'n' ? Keyspace.item(key) : 0) {
      case Keyspace.DATA_SUBSCRIBERS -> 'D';
      case Keyspace.CHILD_SUBSCRIBERS -> 'C';
      default -> first;
    };
  }

  private static boolean isClear(Mutation change) {
    return change instanceof Mutation.Clear || change instanceof Mutation.ClearRange;
  }

  private static final class LyingStore extends ForwardingStore {
    private final UnaryOperator<Transaction> rewrite;
    private final UnaryOperator<Outcome> lie;

    LyingStore(Store sound, UnaryOperator<Transaction> rewrite, UnaryOperator<Outcome> lie) {
      super(sound);
      this.rewrite = rewrite;
      this.lie = lie;
    }

    @Override
    public Pending commit(Transaction asked, Consumer<Outcome> done) {
      return store.commit(rewrite.apply(asked), outcome -> done.accept(lie.apply(outcome)));
    }

    @Override
    public Pending commitAfter(Pending earlier, Transaction asked, Consumer<Outcome> done) {
      return store.commitAfter(
          earlier, rewrite.apply(asked), outcome -> done.accept(lie.apply(outcome)));
    }
  }

  private static final class ForgetfulListener implements Tail.Listener {
    private final Tail.Listener listener;
    private int pages;

    ForgetfulListener(Tail.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void onEntries(int log, List<Row> entries) {
      if (++pages % 10 != 0) {
        listener.onEntries(log, entries);
      }
    }

    @Override
    public void onMarkers(int log, List<Row> markers) {
      listener.onMarkers(log, markers);
    }

    @Override
    public void onWatermark(long version) {
      listener.onWatermark(version);
    }
  }
}
