package io.signalbox.server.expiry;

import io.micrometer.core.instrument.Counter;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sessions that one server is about to clear up after. It decides who goes first, and how many
 * go at once. None of that bears on safety.
 *
 * <p>A heartbeat does not say whether its session owns a node, so that is read before the session
 * is due. Owners, empty sessions and leftover watches then wait in separate lines, and the slices
 * take turns in each. Anybody can leave a million empty sessions behind, and no lock waits for
 * them. Whoever may create can leave as many owners. So those that are overdue take turns by the
 * host that they came from, and within that by where their first node lies.
 *
 * <p>Each line starts as few at once as will be done by its deadline, at the measured time of a
 * commit. So on a quick store other clients hardly feel a lost rack, and on a slow one all of it
 * goes in one round of commits.
 */
final class CleanupQueue {
  private static final Logger LOG = LoggerFactory.getLogger(CleanupQueue.class);

  /** Sessions of one slice that are looked into in one trip, at one path each. */
  private static final int SORTED_AT_ONCE = 256;

  /** A session that is due this soon is past its timeout, and so hardly ever comes back. */
  private static final long EARLY_NANOS = ExpiryIndex.SLACK.toNanos();

  /** From a crowd's timeout until its nodes must have gone. */
  private static final long ALONE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Comparator<Entry> SOONEST_FIRST =
      Comparator.comparingLong(Entry::leftNanos).thenComparingLong(it -> it.heartbeat.session());

  private enum Kind {
    /** Of the 3.5 s that are left, a late heartbeat may have had two. 24 hide the round trips. */
    OWNER(Lane.FEW_NODES, 24, Duration.ofSeconds(1)),
    EMPTY(Lane.NO_NODES, 24, Duration.ofSeconds(1)),

    /** These are due 1.5 s after their session has ended, when a rack's ephemerals have gone. */
    ONLY_WATCHES(Lane.NO_NODES, 4, Duration.ofSeconds(2));

    private final Lane lane;
    private final int fewest;
    private final long deadlineNanos;

    Kind(Lane lane, int fewest, Duration deadline) {
      this.lane = lane;
      this.fewest = fewest;
      this.deadlineNanos = deadline.toNanos();
    }
  }

  /** A session, and how long it had left at its slice's scan. */
  private record Entry(Heartbeat heartbeat, long leftNanos) {}

  /** What a look at a session has shown: its line, and the groups that it takes turns in. */
  private record Sort(Kind kind, List<Integer> groups) {
    static final Sort EMPTY = new Sort(Kind.EMPTY, List.of());
    static final Sort ONLY_WATCHES = new Sort(Kind.ONLY_WATCHES, List.of());
  }

  private record Sorted(Entry entry, Sort sort) {}

  private final StoreContext context;
  private final StoreClock clock;
  private final CommitTime commitTime;
  private final Counter expirations;
  private final Map<Kind, Line> lines = new EnumMap<>(Kind.class);
  private final List<Slice> slices =
      IntStream.range(0, ExpiryIndex.SLICES).mapToObj(_ -> new Slice()).toList();

  /** Terminations that were decided before they were due. The budget for reads bounds them. */
  private List<Runnable> awaitingTick = new ArrayList<>();

  /** When the other lines last began to give way to owners. */
  private long crowdNanos;

  CleanupQueue(StoreContext context, StoreClock clock) {
    this.crowdNanos = context.loop().nowNanos() - 2 * ALONE_NANOS;
    this.context = context;
    this.clock = clock;
    this.commitTime = context.transactionRunner().commitTime();
    this.expirations = context.meters().counter("signalbox.sessions.expired");
  }

  /** Takes a scan of the slice in place of the last, and keeps those that are due so soon. */
  void replace(int slice, List<Heartbeat> heartbeats, long withinNanos, long version) {
    slices.get(slice).replace(heartbeats, withinNanos, version);
    startDue();
  }

  /** Leaves to another server what has not been begun. */
  void drop(int slice) {
    slices.get(slice).clear();
  }

  /** Whether another server would have to repeat work if it took the slice now. */
  boolean isBusyWith(int slice) {
    return slices.get(slice).isBusy();
  }

  /** Whether as many owners are being ended as a quick store gets at once. */
  boolean hasCrowd() {
    return line(Kind.OWNER).underWay >= Kind.OWNER.fewest;
  }

  /** The clock has moved. */
  void onTick() {
    List<Runnable> decided = awaitingTick;
    awaitingTick = new ArrayList<>();
    decided.forEach(Runnable::run);
    startDue();
  }

  private void startDue() {
    for (Kind kind : Kind.values()) {
      line(kind).startDue();
    }
  }

  /**
   * A crowd has the store almost to itself, but no longer than a rack needs, nor twice in a row.
   */
  private boolean ownersGoAlone() {
    if (!hasCrowd()) {
      return false;
    }
    long nowNanos = context.loop().nowNanos();
    if (nowNanos - crowdNanos >= 2 * ALONE_NANOS) {
      crowdNanos = nowNanos;
    }
    return nowNanos - crowdNanos < ALONE_NANOS;
  }

  private Line line(Kind kind) {
    return lines.computeIfAbsent(kind, Line::new);
  }

  private long nanosLeft(Heartbeat heartbeat) {
    return heartbeat.nanosLeft(clock::nanosSince);
  }

  /** The sessions of one kind, in all slices. */
  private final class Line {
    private final Kind kind;
    private int waiting;
    private int underWay;
    private int turn;

    /** How many are under way in each group, which is named from the outermost in. */
    private final Map<List<Integer>, Integer> underWayIn = new HashMap<>();

    Line(Kind kind) {
      this.kind = kind;
    }

    void startDue() {
      for (int passed = 0; passed < slices.size() && waiting > 0; ) {
        Slice slice = slices.get(turn);
        turn = (turn + 1) % slices.size();
        Entry first = slice.waiting(kind).soonest();
        if (first != null && mayStart(first.heartbeat)) {
          passed = 0;
          waiting--;
          slice.start(slice.waiting(kind).remove());
        } else {
          passed++;
        }
      }
    }

    /** Reading a rack's nodes takes seconds, which a slow store's commits do not leave. */
    private boolean mayStart(Heartbeat heartbeat) {
      long leftNanos = nanosLeft(heartbeat);
      int room = room(Math.max(0, -leftNanos));
      // A session with no timeout has ended, and another server is at work on it.
      boolean mayBeEarly =
          kind == Kind.OWNER && room > kind.fewest && heartbeat.timeoutMillis() > 0;
      return underWay < room && leftNanos <= (mayBeEarly ? EARLY_NANOS : 0);
    }

    boolean isFull() {
      return underWay >= kind.lane.room(commitTime);
    }

    private int room(long overdueNanos) {
      if (kind != Kind.OWNER && ownersGoAlone()) {
        return 1;
      }
      long rounds = (kind.deadlineNanos - overdueNanos) / Math.max(1, commitTime.nanos());
      int needed = Math.ceilDiv(waiting + underWay, Math.clamp(rounds, 1, Integer.MAX_VALUE));
      return Math.clamp(needed, kind.fewest, kind.lane.room(commitTime));
    }
  }

  /** The sessions of one kind in one slice. */
  private final class Waiting {
    private final Queue<Sorted> notDue =
        new PriorityQueue<>(Comparator.comparing(Sorted::entry, SOONEST_FIRST));
    private final FairQueue<Sorted> overdue = new FairQueue<>();

    /** The first to fall due since none was overdue, whose deadline stands for theirs. */
    private @Nullable Entry oldest;

    private int size;

    void add(Sorted sorted) {
      notDue.add(sorted);
      size++;
    }

    @Nullable Entry soonest() {
      while (notDue.peek() instanceof Sorted first && nanosLeft(first.entry.heartbeat) <= 0) {
        oldest = overdue.isEmpty() ? first.entry : oldest;
        overdue.add(first.sort.groups, notDue.remove());
      }
      return !overdue.isEmpty() ? oldest : notDue.isEmpty() ? null : notDue.element().entry;
    }

    Sorted remove() {
      size--;
      return overdue.isEmpty() ? notDue.remove() : overdue.remove();
    }
  }

  private final class Slice {
    private final Map<Kind, Waiting> waiting = new EnumMap<>(Kind.class);
    private final Queue<Entry> unsorted = new PriorityQueue<>(SOONEST_FIRST);
    private final Set<Long> sessionsBeingEnded = new HashSet<>();

    /** What is known of the last scan's sessions. A new heartbeat makes it unknown again. */
    private Map<Heartbeat, Sort> sorts = new HashMap<>();

    private boolean isSorting;
    private long version;

    Waiting waiting(Kind kind) {
      return waiting.computeIfAbsent(kind, _ -> new Waiting());
    }

    boolean isBusy() {
      return !sessionsBeingEnded.isEmpty() || unsorted.size() > SORTED_AT_ONCE;
    }

    void clear() {
      unsorted.clear();
      waiting.forEach((kind, entries) -> line(kind).waiting -= entries.size);
      waiting.clear();
    }

    void replace(List<Heartbeat> heartbeats, long withinNanos, long scanVersion) {
      clear();
      version = scanVersion;
      Map<Heartbeat, Sort> known = sorts;
      sorts = new HashMap<>();
      for (Heartbeat heartbeat : heartbeats) {
        long leftNanos = nanosLeft(heartbeat);
        if (leftNanos <= withinNanos && !sessionsBeingEnded.contains(heartbeat.session())) {
          Sort sort = heartbeat.hasOnlyWatches() ? Sort.ONLY_WATCHES : known.get(heartbeat);
          if (sort == null) {
            unsorted.add(new Entry(heartbeat, leftNanos));
          } else {
            sorts.put(heartbeat, sort);
            add(sort, new Entry(heartbeat, leftNanos));
          }
        }
      }
      sort();
    }

    private void add(Sort sort, Entry entry) {
      waiting(sort.kind).add(new Sorted(entry, sort));
      line(sort.kind).waiting++;
    }

    private void sort() {
      if (isSorting || unsorted.isEmpty()) {
        return;
      }
      isSorting = true;
      List<Entry> batch =
          Stream.generate(unsorted::remove)
              .limit(Math.min(SORTED_AT_ONCE, unsorted.size()))
              .toList();
      // They stay in the queue, which a scan may replace before the answer comes.
      unsorted.addAll(batch);
      context
          .readRunner()
          .read(
              Math.max(version, context.tail().watermark()),
              () -> true,
              view -> sortsOf(batch, view),
              this::onSorted);
    }

    private Map<Heartbeat, Sort> sortsOf(List<Entry> batch, ReadView view) {
      Map<Heartbeat, Sort> found = new HashMap<>();
      batch.forEach(entry -> found.put(entry.heartbeat, sortOf(entry.heartbeat.session(), view)));
      return found;
    }

    private static Sort sortOf(long session, ReadView view) {
      List<String> first = view.get(view.tables().nodes().ephemerals(session, "", 1));
      if (first.isEmpty()) {
        return Sort.EMPTY;
      }
      int origin = view.get(view.tables().sessions().state(session)).origin();
      String parent = Paths.parent(first.getFirst());
      String top = Paths.ancestor(parent, Math.min(1, Paths.depth(parent)));
      return new Sort(Kind.OWNER, List.of(origin, top.hashCode(), parent.hashCode()));
    }

    private void onSorted(Map<Heartbeat, Sort> found) {
      isSorting = false;
      sorts.putAll(found);
      while (unsorted.peek() instanceof Entry first
          && sorts.get(first.heartbeat) instanceof Sort sort) {
        add(sort, unsorted.remove());
      }
      sort();
      startDue();
    }

    void start(Sorted sorted) {
      Entry entry = sorted.entry;
      Kind kind = sorted.sort.kind;
      if (sessionsBeingEnded.add(entry.heartbeat.session())) {
        Place place = new Place(line(kind), sorted.sort.groups);
        if (kind == Kind.ONLY_WATCHES) {
          removeWatches(entry, place);
        } else {
          expire(entry.heartbeat.session(), kind, place);
        }
      }
    }

    private void expire(long session, Kind kind, Place place) {
      long earlyNanos = kind == Kind.OWNER ? EARLY_NANOS : 0;
      SessionTermination.expire(
          context,
          new Silence(
              session, clock, earlyNanos, task -> awaitingTick.add(task), line(kind)::isFull),
          version,
          kind == Kind.EMPTY,
          place.rank,
          place::leave,
          gone -> {
            if (gone.isPresent()) {
              LOG.debug("Session 0x{} has expired", Long.toHexString(session));
              expirations.increment();
            }
            sessionsBeingEnded.remove(session);
            place.leave();
          });
    }

    private void removeWatches(Entry entry, Place place) {
      long session = entry.heartbeat.session();
      WatchRemoval.Listener listener =
          (stepped, finished) -> {
            sessionsBeingEnded.remove(session);
            version = Math.max(version, stepped);
            if (!finished) {
              add(Sort.ONLY_WATCHES, entry);
            }
            place.leave();
          };
      new WatchRemoval(context, session, version, listener).submit();
    }
  }

  /** A large cleanup leaves its place early, and is then bounded only by what it reads. */
  private final class Place {
    private final Line line;
    private final List<Integer> groups;

    /** How crowded its groups were. Thousands may have a place, and still wait to read. */
    private final int rank;

    private boolean isTaken = true;

    Place(Line line, List<Integer> groups) {
      this.line = line;
      this.groups = groups;
      this.rank = count(1);
    }

    void leave() {
      if (isTaken) {
        isTaken = false;
        count(-1);
      }
      startDue();
    }

    /** Gives the sum of its groups' counts. */
    private int count(int change) {
      line.underWay += change;
      int sum = 0;
      for (int depth = 1; depth <= groups.size(); depth++) {
        List<Integer> group = groups.subList(0, depth);
        sum += line.underWayIn.merge(group, change, Integer::sum);
        line.underWayIn.remove(group, 0);
      }
      return sum;
    }
  }
}
