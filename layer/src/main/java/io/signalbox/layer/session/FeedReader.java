package io.signalbox.layer.session;

import io.signalbox.contract.Store;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.access.Reader;
import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.Feeds;
import io.signalbox.layer.data.Feeds.Fence;
import io.signalbox.layer.data.Feeds.News;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Watch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Tails one loop's {@linkplain Feeds feed} and the shared one, and hands what it finds to the
 * sessions that it concerns. So through its {@link #tail}, a session that has heard nothing is
 * still live, still here, and owed no event.
 *
 * <p>It keeps no entries: a session starts to listen before it asks for the version at which it
 * will arm a watch, so all that it missed is older than that.
 */
final class FeedReader {
  /** Reads overlap, so that no step waits for one that began before it. Past this, they merge. */
  private static final int MAX_READS = 32;

  /**
   * Even with no news the tail must move, or a trimmed feed would look as if it had been missed.
   */
  private static final Duration KEEP_UP = Duration.ofSeconds(2);

  /**
   * A backlog is read at one version, which does not last, and each new attempt finds more. So a
   * loop that has been stuck for this long skips a backlog that is not small, as if it were
   * trimmed.
   */
  private static final Duration MAX_STUCK = Duration.ofSeconds(10);

  /** One page, and more than gathers while loops come back one by one from a store's outage. */
  private static final int SMALL_BACKLOG_ROWS = 10_000;

  /** A herd is told a millisecond's worth at a time, so that other sessions get their turns. */
  private static final int MAX_TOLD_AT_ONCE = 64;

  interface Listener {
    /** Takes a change to a watch, and tells whether it wants to hear of the next one too. */
    boolean offer(Watch watch, Change change);

    /** The changes that it took are all that there are, through this version. */
    void offeredThrough(long version);

    /** Its session has ended or moved, or may have: news was trimmed before it had been read. */
    void dismissed();
  }

  private record Waiter(long version, Runnable then) {}

  private record Seen(long version, News own, News shared) {}

  /** A read of what follows the one before it. */
  private static final class Stretch {
    private Seen seen;
  }

  private final Access access;
  private final int feed;
  private final Bell ownBell;
  private final Bell sharedBell;
  private final Map<Fence, Listener> sessions = new LinkedHashMap<>();
  private final Map<Watch, Set<Listener>> listeners = new HashMap<>();
  private final SequencedSet<Listener> untold = new LinkedHashSet<>();
  private final Deque<Stretch> reads = new ArrayDeque<>();

  /** Bounded by the sessions: each takes one step at a time, and has one heartbeat under way. */
  private List<Waiter> waiters = new ArrayList<>();

  /** Everything through here has been handed out. Negative until the first client comes. */
  private long tail = -1;

  private long asked;
  private long wanted;
  private long movedNanos;
  private long skippedThrough;

  FeedReader(Access access, int feed) {
    this.access = access;
    this.feed = feed;
    this.ownBell = new Bell(feed);
    this.sharedBell = new Bell(Feeds.SHARED);
  }

  /** Begins at a fresh version, unless it has begun. */
  void begin(long freshVersion) {
    if (tail < 0) {
      tail = freshVersion;
      asked = freshVersion;
      wanted = freshVersion;
      movedNanos = access.loop().nowNanos();
      read();
      // Reading ahead of need saves each step a round trip.
      access.reader().onEachVersion(this::readThrough);
      keepUp();
    }
  }

  int feed() {
    return feed;
  }

  long tail() {
    return tail;
  }

  /** From the tail on, the listener will be dismissed if this fence comes. */
  void enrol(Fence fence, Listener listener) {
    sessions.put(fence, listener);
  }

  void withdraw(Fence fence) {
    sessions.remove(fence);
  }

  void listen(Watch watch, Listener listener) {
    listeners.computeIfAbsent(watch, _ -> new LinkedHashSet<>(2)).add(listener);
  }

  void stopListening(Watch watch, Listener listener) {
    listeners.computeIfPresent(
        watch, (_, each) -> each.remove(listener) && each.isEmpty() ? null : each);
  }

  /** Dismisses, in a later task, a listener that cannot keep up. */
  void giveUpOn(Listener listener) {
    access.loop().execute(listener::dismissed);
  }

  /** Runs the task, perhaps inside this call, once the tail has reached the version. */
  void whenThrough(long version, Runnable then) {
    if (version <= tail) {
      then.run();
    } else {
      waiters.add(new Waiter(version, then));
      readThrough(version);
    }
  }

  private void keepUp() {
    access
        .reader()
        .read(
            Reader.FRESH,
            () -> true,
            Snapshot::version,
            _ -> access.loop().schedule(KEEP_UP, this::keepUp));
  }

  private void readThrough(long version) {
    wanted = Math.max(wanted, version);
    if (wanted > asked && reads.size() < MAX_READS) {
      read();
    }
  }

  private void read() {
    long after = asked;
    Stretch stretch = new Stretch();
    reads.add(stretch);
    asked = wanted;
    access
        .reader()
        .read(
            asked,
            () -> true,
            at -> new Seen(at.version(), news(feed, after, at), news(Feeds.SHARED, after, at)),
            seen -> {
              stretch.seen = seen;
              handOutInOrder();
            });
  }

  private News news(int of, long after, Snapshot at) {
    Feeds feeds = at.tables().feeds();
    long from = Math.max(after, skippedThrough);
    boolean stuck = access.loop().nowNanos() - movedNanos > MAX_STUCK.toNanos();
    if (stuck && at.get(feeds.hasAfter(of, from, SMALL_BACKLOG_ROWS))) {
      return new News(
          List.of(), List.of(), at.get(feeds.after(of, at.version())).bell(), at.version());
    }
    return at.get(feeds.after(of, from));
  }

  private void handOutInOrder() {
    while (!reads.isEmpty() && reads.getFirst().seen != null) {
      Seen seen = reads.remove().seen;
      if (seen.version >= tail) {
        handOut(seen);
      }
    }
    readThrough(wanted);
    ownBell.listen();
    sharedBell.listen();
  }

  private void handOut(Seen seen) {
    if (Math.max(seen.own.trimmedThrough(), seen.shared.trimmedThrough()) > tail) {
      access.meters().counter("signalbox.shared.missed").increment(sessions.size());
      List.copyOf(sessions.values()).forEach(Listener::dismissed);
      skippedThrough = seen.version;
    }
    for (Fence fence : seen.own.fences()) {
      if (sessions.get(fence) instanceof Listener listener) {
        listener.dismissed();
      }
    }
    Set<Listener> told = new LinkedHashSet<>();
    offer(seen.own, told);
    offer(seen.shared, told);
    tail = seen.version;
    asked = Math.max(asked, tail);
    movedNanos = access.loop().nowNanos();
    ownBell.value = seen.own.bell();
    sharedBell.value = seen.shared.bell();
    access.committer().prefer(tail);
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    waiting.forEach(waiter -> whenThrough(waiter.version, waiter.then));
    boolean telling = !untold.isEmpty();
    untold.addAll(told);
    if (!telling) {
      tellSome();
    }
  }

  private void tellSome() {
    for (int i = 0; i < MAX_TOLD_AT_ONCE && !untold.isEmpty(); i++) {
      untold.removeFirst().offeredThrough(tail);
    }
    if (!untold.isEmpty()) {
      access.loop().execute(this::tellSome);
    }
  }

  private void offer(News news, Set<Listener> told) {
    for (Feeds.Entry entry : news.entries()) {
      // The read before this one may have been at a later version than it asked for.
      if (entry.change().zxid() > tail) {
        listeners.computeIfPresent(
            entry.watch(),
            (watch, each) -> {
              each.removeIf(listener -> !listener.offer(watch, entry.change()));
              told.addAll(each);
              return each.isEmpty() ? null : each;
            });
      }
    }
  }

  /** Wakes a loop that has no other reason to read. */
  private final class Bell {
    private final int of;
    private Store.Watch watch;

    /** As it was at the tail. */
    private byte[] value;

    Bell(int of) {
      this.of = of;
    }

    void listen() {
      if (watch == null && reads.isEmpty()) {
        watch = access.store().watch(Feeds.bell(of), value, tail, this::rang);
      }
    }

    private void rang(long version) {
      watch = null;
      readThrough(version);
      listen();
    }
  }
}
