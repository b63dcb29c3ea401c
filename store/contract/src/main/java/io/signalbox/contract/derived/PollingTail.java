package io.signalbox.contract.derived;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A tail made of range reads and key watches. Whenever a version beyond the watermark is wanted, or
 * a signal key changes, it <i>polls</i>: it scans every log at that version, from its last entry to
 * the end of its markers. The version then becomes the watermark.
 *
 * <p>A few polls may be under way, so that a want need not wait for an earlier one's trip. A later
 * poll finds all that an earlier one would, or else the marker of a trim, so its first answer
 * cancels the earlier ones. If a version cannot be read, polling goes on at a fresh one.
 */
public final class PollingTail implements Tail {
  private static final int PAGE_ROWS = 1000;

  /** Polls that overlap read the same entries, so each one more costs the store a little. */
  private static final int MAX_POLLS = 3;

  /** Every handshake and every cleanup waits for a watermark, so a poll is hedged as they are. */
  private static final int MAX_COPIES = 4;

  private static final long NONE = -1;

  private final Loop loop;
  private final Store store;
  private final Listener listener;
  private final List<Cursor> cursors = new ArrayList<>();

  /** Those under way, by rising version. */
  private final Deque<Poll> polls = new ArrayDeque<>();

  private long watermark = NONE;
  private long wanted = NONE;
  private boolean awaitingFreshVersion;
  private boolean pollScheduled;
  private boolean closed;

  private PollingTail(Loop loop, Store store, Listener listener) {
    this.loop = loop;
    this.store = new HedgedStore(loop, store, MAX_COPIES);
    this.listener = listener;
  }

  /** As {@link Store#tail}, using only the store's versions, reads and watches. */
  public static PollingTail start(
      Loop loop, Store store, List<Log> logs, long afterVersion, Listener listener) {
    Tail.requireFollowable(logs);
    PollingTail tail = new PollingTail(loop, store, listener);
    for (Log log : logs) {
      tail.cursors.add(tail.new Cursor(tail.cursors.size(), log, afterVersion));
    }
    tail.pollAtFreshVersion();
    return tail;
  }

  @Override
  public void want(long version) {
    wanted = Math.max(wanted, version);
    if (!pollScheduled && shouldPoll()) {
      pollScheduled = true;
      // Later in this turn of the loop, so that one poll serves a whole batch of outcomes.
      loop.execute(
          () -> {
            pollScheduled = false;
            if (shouldPoll()) {
              poll(wanted);
            }
          });
    }
  }

  @Override
  public void close() {
    closed = true;
    polls.clear();
    for (Cursor cursor : cursors) {
      if (cursor.watch != null) {
        cursor.watch.cancel();
      }
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** A poll of many pages is left to finish, or later ones could cancel it for ever. */
  private boolean shouldPoll() {
    if (closed || awaitingFreshVersion) {
      return false;
    }
    return polls.isEmpty()
        ? wanted > watermark
        : wanted > polls.getLast().version
            && polls.size() < MAX_POLLS
            && !polls.getFirst().answered;
  }

  /**
   * A fresh version covers all that was wanted, unless that was no version and is best forgotten.
   */
  private void pollAtFreshVersion() {
    polls.clear();
    wanted = NONE;
    awaitingFreshVersion = true;
    store.freshVersion(
        fresh -> {
          if (closed) {
            return;
          } else if (fresh.isEmpty()) {
            pollAtFreshVersion();
            return;
          }
          awaitingFreshVersion = false;
          if (fresh.getAsLong() > watermark) {
            poll(fresh.getAsLong());
          }
          want(wanted);
        });
  }

  private void poll(long version) {
    Poll poll = new Poll(version);
    polls.add(poll);
    poll.read(poll.scans);
  }

  /** A reading of every log at one version. */
  private final class Poll {
    final long version;
    final List<LogScan> scans = cursors.stream().map(LogScan::new).toList();
    boolean answered;

    Poll(long version) {
      this.version = version;
    }

    void read(List<LogScan> unfinished) {
      store.read(
          version,
          unfinished.stream().<Query>map(scan -> new Query.Scan(scan.unread, PAGE_ROWS)).toList(),
          result -> {
            if (result instanceof ReadResult.Found found && polls.contains(this)) {
              take(unfinished, found.pages());
            } else if (polls.peekLast() == this) {
              pollAtFreshVersion();
            } else {
              polls.remove(this);
            }
          });
    }

    private void take(List<LogScan> asked, List<Page> pages) {
      answered = true;
      polls.removeIf(other -> other.version < version);
      List<LogScan> unfinished = new ArrayList<>();
      for (int i = 0; i < asked.size() && !closed; i++) {
        asked.get(i).take(pages.get(i).rows());
        if (pages.get(i).more()) {
          unfinished.add(asked.get(i));
        }
      }
      if (unfinished.isEmpty()) {
        finish();
      } else {
        read(unfinished);
      }
    }

    private void finish() {
      Invariant.check(version > watermark, "a poll is at a version beyond the watermark");
      watermark = version;
      polls.remove(this);
      for (int i = 0; i < scans.size() && !closed; i++) {
        scans.get(i).cursor.onWatermark(scans.get(i).markers);
      }
      if (!closed) {
        listener.onWatermark(version);
      }
      want(wanted);
    }
  }

  /** One poll's way through one log. */
  private final class LogScan {
    final Cursor cursor;
    final List<Row> markers = new ArrayList<>();
    Range unread;

    LogScan(Cursor cursor) {
      this.cursor = cursor;
      this.unread = new Range(cursor.nextEntry, cursor.markerKeys.end());
    }

    void take(List<Row> rows) {
      List<Row> entries = new ArrayList<>();
      for (Row row : rows) {
        if (cursor.markerKeys.contains(row.key())) {
          markers.add(row);
        } else if (row.key().compareTo(cursor.nextEntry) >= 0) {
          entries.add(row);
        }
      }
      if (!rows.isEmpty()) {
        unread = unread.after(rows.getLast().key());
      }
      if (!entries.isEmpty()) {
        cursor.nextEntry = entries.getLast().key().successor();
        listener.onEntries(cursor.index, entries);
      }
    }
  }

  /** What the listener has been told of one log. */
  private final class Cursor {
    final int index;
    final Range markerKeys;
    final Optional<Key> signal;

    /** Every entry before this key has been given, or had been cleared. */
    Key nextEntry;

    /** As they are at the watermark, or null before the first. */
    @Nullable List<Row> markers;

    Store.@Nullable Watch watch;

    Cursor(int index, Log log, long afterVersion) {
      this.index = index;
      this.markerKeys = log.markers();
      this.signal = log.signal();
      this.nextEntry = log.prefix().append(store.versionstamps().encode(afterVersion + 1));
    }

    void onWatermark(List<Row> found) {
      boolean changed = markers == null || !areSame(markers, found);
      markers = List.copyOf(found);
      watchSignal();
      if (changed) {
        listener.onMarkers(index, markers);
      }
    }

    /** A watch that is still waiting stays: if the signal has changed, it is about to fire. */
    private void watchSignal() {
      if (watch == null && signal.isPresent()) {
        Key key = signal.get();
        Optional<Row> row =
            requireNonNull(markers).stream().filter(marker -> marker.key().equals(key)).findAny();
        watch = store.watch(key, row.map(Row::value).orElse(null), watermark, this::onSignal);
      }
    }

    private void onSignal(long version) {
      watch = null;
      if (version > watermark) {
        want(version);
      } else {
        watchSignal();
      }
    }
  }

  private static boolean areSame(List<Row> some, List<Row> others) {
    boolean same = some.size() == others.size();
    for (int i = 0; same && i < some.size(); i++) {
      Row one = some.get(i);
      Row other = others.get(i);
      same = one.key().equals(other.key()) && Arrays.equals(one.value(), other.value());
    }
    return same;
  }
}
