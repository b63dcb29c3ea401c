package io.signalbox.server.txn;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.ReadWindow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps one loop's queries within a {@link ReadWindow}, so that their backlog is here and not in
 * the store, where ticks and tails would stand behind it. A wide read goes in portions.
 *
 * <p>A fresh read waits before it gets its version, where waiting costs nothing. Of the others the
 * oldest version goes first, so that work which has begun ends. The scheduler bounds both lines.
 */
final class PacedStore extends ForwardingStore {
  /** How often it looks for stuck queries, in the time that makes one stuck. */
  private static final int CHECKS = 4;

  /** Reads get their versions while those ahead fill the window no more than so many times. */
  private static final int WINDOWS_AHEAD = 2;

  private final Loop loop;
  private final ReadWindow window;
  private final LongConsumer onVersion;
  private final Queue<Read> fresh = new ArrayDeque<>();
  private final Queue<Read> dated =
      new PriorityQueue<>(
          Comparator.<Read>comparingLong(it -> it.version).thenComparingLong(it -> it.arrival));

  /** The oldest first. */
  private final SequencedSet<Portion> underWay = new LinkedHashSet<>();

  private int queriesUnderWay;

  /** Of the reads that have a version, or have asked for one. */
  private long queriesUnsent;

  /** When the portion that was answered last had been sent. */
  private long answeredSentNanos;

  private long triedNanos;
  private long arrivals;
  private boolean isCheckScheduled;

  /**
   * @param onVersion hears of each fresh version while its rows are still to be read
   */
  PacedStore(Loop loop, Store store, ReadWindow window, LongConsumer onVersion) {
    super(store);
    this.loop = loop;
    this.window = window;
    this.onVersion = onVersion;
    this.answeredSentNanos = loop.nowNanos();
    this.triedNanos = answeredSentNanos;
  }

  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    long askedNanos = loop.nowNanos();
    store.freshVersion(
        version -> {
          if (version.isPresent()) {
            window.noteVersion(loop.nowNanos() - askedNanos);
          }
          done.accept(version);
        });
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    queriesUnsent += queries.size();
    new Read(queries, done).beginAt(version);
    advance();
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    fresh.add(new Read(queries, done));
    advance();
  }

  private void advance() {
    long nowNanos = loop.nowNanos();
    if (underWay.isEmpty()) {
      window.noteEmpty(nowNanos);
    }
    forgetStuck(nowNanos);
    int room = window.room(nowNanos);
    while (queriesUnderWay < room && dated.peek() instanceof Read read) {
      read.sendPortion(nowNanos);
    }
    while (queriesUnderWay + queriesUnsent < (long) WINDOWS_AHEAD * window.size()
        && fresh.poll() instanceof Read read) {
      queriesUnsent += read.queries.size();
      freshVersion(version -> onFresh(read, version));
    }
    boolean hasWaiting = !dated.isEmpty() || !fresh.isEmpty();
    window.setWaiting(hasWaiting);
    if (hasWaiting && !isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(Duration.ofNanos(window.stuckNanos() / CHECKS), this::check);
    }
  }

  /** Slow ones may only be in a long line. Unless others pass them, one goes to find that out. */
  private void forgetStuck(long nowNanos) {
    while (!underWay.isEmpty() && nowNanos - underWay.getFirst().sentNanos >= window.stuckNanos()) {
      if (underWay.getFirst().sentNanos - answeredSentNanos >= 0 && !store.hasUnreadableKeys()) {
        if (nowNanos - triedNanos < window.stuckNanos()) {
          return;
        }
        triedNanos = nowNanos;
      }
      queriesUnderWay -= underWay.removeFirst().count;
    }
  }

  private void check() {
    isCheckScheduled = false;
    advance();
  }

  private void onFresh(Read read, OptionalLong version) {
    if (version.isPresent()) {
      onVersion.accept(version.getAsLong());
      read.beginAt(version.getAsLong());
    } else {
      // Each would take as long to find that the store is out.
      List<Read> behind = List.copyOf(fresh);
      fresh.clear();
      read.fail(ReadResult.Failed.UNAVAILABLE);
      behind.forEach(it -> it.done.accept(ReadResult.Failed.UNAVAILABLE));
    }
    advance();
  }

  private final class Read {
    private final List<Query> queries;
    private final Consumer<ReadResult> done;
    private final Page[] pages;
    private final long arrival = arrivals++;
    private long version;
    private int sent;
    private int answered;
    private boolean hasFailed;

    Read(List<Query> queries, Consumer<ReadResult> done) {
      this.queries = queries;
      this.done = done;
      this.pages = new Page[queries.size()];
    }

    void beginAt(long given) {
      version = given;
      dated.add(this);
    }

    /** It is the first in line. */
    void sendPortion(long nowNanos) {
      int count = Math.min(queries.size() - sent, window.portion(nowNanos));
      Portion portion = new Portion(sent, count, nowNanos);
      sent += count;
      if (sent == queries.size()) {
        dated.remove();
      }
      queriesUnsent -= count;
      queriesUnderWay += count;
      underWay.add(portion);
      store.read(version, queries.subList(portion.from, sent), result -> take(portion, result));
    }

    private void take(Portion portion, ReadResult result) {
      queriesUnderWay -= underWay.remove(portion) ? portion.count : 0;
      if (result instanceof ReadResult.Found found) {
        if (portion.count > 0) {
          answeredSentNanos = portion.sentNanos;
          window.noteAnswer(portion.sentNanos, loop.nowNanos(), queriesUnderWay + portion.count);
        }
        for (int i = 0; i < portion.count; i++) {
          pages[portion.from + i] = found.pages().get(i);
        }
        answered += portion.count;
        if (answered == pages.length) {
          done.accept(new ReadResult.Found(version, Arrays.asList(pages)));
        }
      } else if (!hasFailed) {
        dated.remove(this);
        fail(result);
      }
      advance();
    }

    void fail(ReadResult failure) {
      hasFailed = true;
      queriesUnsent -= queries.size() - sent;
      done.accept(failure);
    }
  }

  /** Some of a read's queries, which travel together. */
  private static final class Portion {
    private final int from;
    private final int count;
    private final long sentNanos;

    Portion(int from, int count, long sentNanos) {
      this.from = from;
      this.count = count;
      this.sentNanos = sentNanos;
    }
  }
}
