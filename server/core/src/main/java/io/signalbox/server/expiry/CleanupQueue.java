package io.signalbox.server.expiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sessions that one server is about to clear up after. It decides who goes first, and at what
 * pace. None of that bears on safety.
 *
 * <p>A heartbeat does not say whether its session owns a node, so that is read before the session
 * is due. Owners, empty sessions and leftover watches then wait in separate lines. Anybody can
 * leave a million empty sessions behind, and no lock waits for them. Whoever may create can leave
 * as many owners. So those that are overdue take turns by the host that they came from, and within
 * that by where their first node lies. A host has turns apart for those whose first node is small,
 * and for those whose first node is watched, as a lock's is if anybody waits for it.
 *
 * <p>A line ends a few sessions at a time, and more only to keep the even pace that meets its
 * deadline. So on a quick store other clients hardly feel a lost rack, and on a slow one all of it
 * goes in one round of commits. A rack is read and decided while it is past its timeout but not yet
 * due, so that only its commits are left to go at that pace.
 */
final class CleanupQueue {
  private static final Logger LOG = LoggerFactory.getLogger(CleanupQueue.class);

  /** Sessions that are looked into in one trip, at one path each. */
  private static final int SORTED_AT_ONCE = 256;

  /** What a node with about a kilobyte of data weighs in a read. */
  private static final int LIGHT_NODE_BYTES = 4096;

  /** So that one which waits holds up no other. */
  private static final int FEW = 2;

  /** On a slower store, a line has as many under way as keep up this rate, up to a crowd. */
  private static final int LEAST_A_SECOND = 50;

  private static final int CROWD = 24;

  /** So many are decided early even on a quick store, since a busy machine needs seconds for it. */
  private static final int RACK = 200;

  /** A session that is due this soon is past its timeout, and so hardly ever comes back. */
  private static final long EARLY_NANOS = ExpiryIndex.SLACK.toNanos();

  /** Of the 3.5 s after a session is due, a late heartbeat may take two, and the clock a little. */
  private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(1250);

  /** The last session begins this many commits before the deadline. */
  private static final int COMMITS_TO_END = 3;

  /** From a crowd's timeout until its nodes must have gone. */
  private static final long ALONE_NANOS = SECONDS.toNanos(5);

  /** More than any pace calls for. To line up a million at once would hold up the ticks. */
  private static final int MAX_LINED_UP = 16_384;

  private final StoreContext context;
  private final StoreClock clock;
  private final CommitTime commitTime;
  private final Counter expirations;
  private final List<Slice> slices = Stream.generate(Slice::new).limit(ExpiryIndex.SLICES).toList();
  private final DueQueue<Entry> unsorted;
  private final Line owners;
  private final Line empties;

  /** These are due 1.5 s after their session has ended, when a rack's ephemerals have gone. */
  private final Line watches;

  /** Terminations that were decided before they were due. The scheduler bounds them. */
  private List<Runnable> awaitingTick = new ArrayList<>();

  private int sortsUnderWay;

  /** It shows every scan. */
  private long version;

  /** When the other lines last began to give way to owners. */
  private long crowdNanos;

  CleanupQueue(StoreContext context, StoreClock clock) {
    this.crowdNanos = context.loop().nowNanos() - 2 * ALONE_NANOS;
    this.context = context;
    this.clock = clock;
    this.unsorted = new DueQueue<>(clock);
    this.owners = new Line(Lane.FEW_NODES, Integer.MAX_VALUE);
    this.empties = new Line(Lane.NO_NODES, MAX_LINED_UP);
    this.watches = new Line(Lane.NO_NODES, MAX_LINED_UP);
    this.commitTime = context.transactionRunner().commitTime();
    this.expirations = context.meters().counter("signalbox.sessions.expired");
  }

  /** Takes the sessions that a scan of the slice has found silent, in place of the last scan's. */
  void replace(int number, List<Heartbeat> silent, long scanVersion) {
    version = Math.max(version, scanVersion);
    Slice slice = slices.get(number);
    Map<Long, Entry> kept = new HashMap<>();
    for (Heartbeat heartbeat : silent) {
      if (slice.waiting.get(heartbeat.session()) instanceof Entry known
          && known.heartbeat.equals(heartbeat)) {
        kept.put(heartbeat.session(), known);
      } else if (!slice.begun.contains(heartbeat.session())) {
        Entry entry = new Entry(slice, heartbeat, scanVersion);
        kept.put(heartbeat.session(), entry);
        if (heartbeat.hasOnlyWatches()) {
          watches.add(entry);
        } else {
          unsorted.add(entry);
        }
      }
    }
    slice.waiting = kept;
    sort();
    startDue();
  }

  /** Leaves to another server what has not been begun. */
  void drop(int number) {
    slices.get(number).waiting.clear();
  }

  /** Whether another server would have to repeat work if it took the slice now. */
  boolean isBusyWith(int number) {
    Slice slice = slices.get(number);
    return !slice.begun.isEmpty()
        || (!slice.waiting.isEmpty() && (unsorted.size() > 0 || hasCrowd()));
  }

  boolean hasCrowd() {
    return owners.underWay + owners.overdue.size() >= CROWD;
  }

  /** The clock has moved. */
  void onTick() {
    List<Runnable> decided = awaitingTick;
    awaitingTick = new ArrayList<>();
    decided.forEach(Runnable::run);
    startDue();
  }

  private void startDue() {
    owners.startDue(false);
    boolean givesWay = ownersGoAlone();
    empties.startDue(givesWay);
    watches.startDue(givesWay);
  }

  /**
   * A crowd has the store almost to itself, but no longer than a rack needs, nor twice in a row.
   */
  private boolean ownersGoAlone() {
    long nowNanos = context.loop().nowNanos();
    if (hasCrowd() && nowNanos - crowdNanos >= 2 * ALONE_NANOS) {
      crowdNanos = nowNanos;
    }
    return hasCrowd() && nowNanos - crowdNanos < ALONE_NANOS;
  }

  private void sort() {
    while (sortsUnderWay < ExpiryIndex.SLICES && unsorted.peek() != null) {
      sortsUnderWay++;
      List<Entry> batch = new ArrayList<>();
      while (batch.size() < SORTED_AT_ONCE && unsorted.poll(Long.MAX_VALUE) instanceof Entry next) {
        batch.add(next);
      }
      context
          .readRunner()
          .read(
              Math.max(version, context.tail().watermark()),
              () -> true,
              view -> batch.stream().map(it -> groupsOf(it.heartbeat.session(), view)).toList(),
              groups -> onSorted(batch, groups));
    }
  }

  /** Those that it takes turns in, from the outermost in. Without a node it has none. */
  private List<Integer> groupsOf(long session, ReadView view) {
    List<String> first = view.get(view.tables().nodes().ephemerals(session, "", 1));
    if (first.isEmpty()) {
      return List.of();
    }
    int origin = view.get(view.tables().sessions().state(session)).origin();
    String path = first.getFirst();
    boolean isLight = !view.weigh(LIGHT_NODE_BYTES, at -> at.node(path)).isOverweight();
    boolean isAwaited =
        view.tables()
            .watchTables()
            .hasSubscribers(Watch.data(path), context.tail().subscriberLayout(), view);
    String parent = Paths.parent(path);
    return List.of(
        Objects.hash(origin, isLight, isAwaited),
        Paths.topLevel(parent).hashCode(),
        parent.hashCode());
  }

  private void onSorted(List<Entry> batch, List<List<Integer>> groups) {
    sortsUnderWay--;
    for (int i = 0; i < batch.size(); i++) {
      Entry entry = batch.get(i);
      if (entry.isWaiting()) {
        entry.groups = groups.get(i);
        (entry.groups.isEmpty() ? empties : owners).add(entry);
      }
    }
    sort();
    startDue();
  }

  private static final class Slice {
    private Map<Long, Entry> waiting = new HashMap<>();
    private final Set<Long> begun = new HashSet<>();
  }

  private final class Line {
    private final Lane lane;

    /** How many may be nearly due, and how many overdue. Owners must all be, to take turns. */
    private final int maxLinedUp;

    /** An entry goes through these three. One that waits no more is dropped on the way. */
    private final DueQueue<Entry> distant = new DueQueue<>(clock);

    private final DueQueue<Entry> nearlyDue = new DueQueue<>(clock);
    private final FairQueue<Entry> overdue = new FairQueue<>();

    /** How many are under way in each group. */
    private final Map<List<Integer>, Integer> underWayIn = new HashMap<>();

    private int underWay;

    /** How many of those were begun early, and have yet to be let go. */
    private int ahead;

    /** Lets go of each of those that is decided and due. They take turns with the overdue. */
    private final Queue<Runnable> decided = new ArrayDeque<>();

    private boolean isTurnOfDecided;

    /** That of the first to fall due since none was overdue, which stands for them all. */
    private long deadlineNanos;

    /** How many more should have been begun by {@link #pacedNanos}. */
    private double behind;

    private long pacedNanos;

    Line(Lane lane, int maxLinedUp) {
      this.lane = lane;
      this.maxLinedUp = maxLinedUp;
    }

    void add(Entry entry) {
      distant.add(entry);
    }

    void startDue(boolean givesWay) {
      long nowNanos = context.loop().nowNanos();
      while (nearlyDue.size() < maxLinedUp && distant.poll(EARLY_NANOS) instanceof Entry entry) {
        nearlyDue.add(entry);
      }
      while (overdue.size() < maxLinedUp && nearlyDue.poll(0) instanceof Entry entry) {
        noteDue(entry);
        overdue.add(entry.groups, entry);
      }
      long leftNanos = deadlineNanos - COMMITS_TO_END * commitTime.nanos() - nowNanos;
      long passedNanos = nowNanos - pacedNanos;
      double part = leftNanos <= 0 ? 1 : passedNanos / (double) (passedNanos + leftNanos);
      behind += (overdue.size() + decided.size() - behind) * part;
      pacedNanos = nowNanos;
      int room = givesWay ? 1 : lane.room(commitTime);
      int round = round();
      int few = commitTime.roomFor(LEAST_A_SECOND, FEW, CROWD);
      while ((!decided.isEmpty() || mayBegin(room))
          && (underWay - ahead < few + round || behind >= 1)) {
        behind = Math.max(0, behind - 1);
        isTurnOfDecided = !decided.isEmpty() && !(isTurnOfDecided && mayBegin(room));
        if (isTurnOfDecided) {
          decided.remove().run();
        } else {
          overdue.remove().start(this, false);
        }
      }
      // Reading a rack's nodes takes seconds, which a slow store's commits do not leave.
      // Nor do they leave time to lose two races to setACLs, which an early hold prevents.
      // One with no timeout has ended, and another server is at work on it.
      int early =
          commitTime.nanos() > SessionTermination.NO_TIME_TO_RETRY.toNanos()
              ? Math.max(round, CROWD)
              : round;
      if (nearlyDue.size() + underWay >= RACK) {
        // The rest of the room is for those that turn up late.
        early = Math.max(early, room * 3 / 4);
      }
      while (this == owners
          && underWay < Math.min(early, room)
          && nearlyDue.peek() instanceof Entry first
          && first.heartbeat.timeoutMillis() > 0) {
        nearlyDue.poll(Long.MAX_VALUE);
        first.start(this, true);
      }
    }

    private boolean mayBegin(int room) {
      return !overdue.isEmpty() && underWay < room;
    }

    private void noteDue(Entry entry) {
      if (overdue.isEmpty() && decided.isEmpty()) {
        pacedNanos = context.loop().nowNanos();
        deadlineNanos = pacedNanos + entry.leftNanos() + DEADLINE_NANOS;
      }
    }

    /** How many must share a round of commits, if the store is so slow that they are a crowd. */
    private int round() {
      long rounds = DEADLINE_NANOS / Math.max(1, 2 * commitTime.nanos());
      int all = nearlyDue.size() + overdue.size() + underWay;
      int sessions = Math.ceilDiv(all, Math.clamp(rounds, 1, Integer.MAX_VALUE));
      return sessions > CROWD ? sessions : 0;
    }

    /** Gives the sum of the groups' counts. */
    int count(List<Integer> groups, int change) {
      underWay += change;
      int sum = 0;
      for (int depth = 1; depth <= groups.size(); depth++) {
        List<Integer> group = groups.subList(0, depth);
        sum += underWayIn.merge(group, change, Integer::sum);
        underWayIn.remove(group, 0);
      }
      return sum;
    }
  }

  private final class Entry implements DueQueue.Item {
    private final Slice slice;
    private final Heartbeat heartbeat;

    /** It shows the heartbeat, or the last step in removing watches. */
    private final long seenVersion;

    private List<Integer> groups = List.of();

    /** The line in which it is under way. */
    private @Nullable Line place;

    private boolean isAhead;

    Entry(Slice slice, Heartbeat heartbeat, long seenVersion) {
      this.seenVersion = seenVersion;
      this.slice = slice;
      this.heartbeat = heartbeat;
    }

    @Override
    public long leftNanos() {
      return heartbeat.nanosLeft(clock::nanosSince);
    }

    @Override
    public boolean isWaiting() {
      return slice.waiting.get(heartbeat.session()) == this;
    }

    void start(Line in, boolean isEarly) {
      if (!isWaiting()) {
        return;
      }
      slice.waiting.remove(heartbeat.session());
      slice.begun.add(heartbeat.session());
      place = in;
      isAhead = isEarly;
      in.ahead += isEarly ? 1 : 0;
      int rank = in.count(groups, 1);
      if (in == watches) {
        new WatchRemoval(context, heartbeat.session(), seenVersion, this::onWatchesRemoved)
            .submit();
        return;
      }
      Silence silence =
          new Silence(
              heartbeat.session(),
              clock,
              in == owners ? EARLY_NANOS : 0,
              task -> awaitingTick.add(task),
              this::sendInTurn,
              () -> in.underWay >= in.lane.room(commitTime));
      SessionTermination.expire(
          context, silence, seenVersion, in == empties, rank, this::leavePlace, this::onEnded);
    }

    private void sendInTurn(Runnable send) {
      if (!isAhead) {
        send.run();
        return;
      }
      owners.noteDue(this);
      owners.decided.add(
          () -> {
            letGo();
            send.run();
          });
      owners.startDue(false);
    }

    private void letGo() {
      owners.ahead -= isAhead ? 1 : 0;
      isAhead = false;
    }

    private void onWatchesRemoved(long stepVersion, boolean finished) {
      if (!finished) {
        Entry rest = new Entry(slice, heartbeat, stepVersion);
        slice.waiting.put(heartbeat.session(), rest);
        watches.add(rest);
      }
      onEnded(OptionalLong.empty());
    }

    private void onEnded(OptionalLong expired) {
      if (expired.isPresent()) {
        LOG.debug("Session 0x{} has expired", Long.toHexString(heartbeat.session()));
        expirations.increment();
      }
      slice.begun.remove(heartbeat.session());
      leavePlace();
    }

    /** A large cleanup does so early, and is then bounded only by what it reads. */
    private void leavePlace() {
      letGo();
      if (place != null) {
        place.count(groups, -1);
        place = null;
      }
      startDue();
    }
  }
}
