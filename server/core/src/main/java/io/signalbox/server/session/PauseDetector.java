package io.signalbox.server.session;

import io.signalbox.server.schema.ClusterView;
import io.signalbox.server.schema.HeartbeatDate;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that one loop has been paused or cut off from the store, and so tells whether a frame
 * still shows that its client is alive.
 *
 * <p>A heartbeat counts from when it was sent. If a server committed one for a frame that had
 * waited for it, a dead client would keep its locks for that much longer. So a frame is stale if it
 * may have been sent over two seconds ago, unless sessions have not aged since: nobody loses a
 * connection because the whole store, or every server, was away.
 */
final class PauseDetector {
  /**
   * A heartbeat may be this late. Ephemerals are promised to go within 5 s of the timeout, and an
   * expiry begins 1.5 s after it, so this leaves 1.5 s for the cleanup.
   */
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  /** After an absence, what waited in sockets and in the queue of new links comes in this long. */
  private static final Duration QUARANTINE = Duration.ofSeconds(1);

  /** An older tick says too little about how far sessions have aged by now. */
  private static final Duration RECENT = Duration.ofSeconds(1);

  /** With no tick for this long, the loop asks the store itself whether it is in touch. */
  private static final Duration CHECK = Duration.ofMillis(250);

  /** A shorter absence is a lapse, if it is this long. It adds to any later delay of a frame. */
  private static final Duration MIN_LAPSE = Duration.ofMillis(500);

  /** After a lapse, what waited in sockets comes in this long. */
  private static final Duration LAPSE_QUARANTINE = Duration.ofMillis(100);

  /** A handshake counts as a heartbeat from no later than this after its arrival. */
  static final Duration MAX_HANDSHAKE_DELAY = Duration.ofMillis(1500);

  /** A date is this much too late, so that a heartbeat which is on time counts from its commit. */
  private static final Duration TOLERANCE = Duration.ofMillis(250);

  /** A handshake's date leaves it this long to be answered, or a commit's time and a half. */
  private static final Duration LEAST_ANSWER_TIME = Duration.ofSeconds(2);

  enum Verdict {
    FRESH,
    STALE,
    /** Ask again {@linkplain #afterContact after the next contact}. */
    UNKNOWN
  }

  private record Contact(long nanos, long version) {}

  private record Lapse(long fromNanos, long toNanos) {}

  /** The loop was running, and so cut off, for {@code cutNanos} of it. */
  private record Absence(long fromNanos, long toNanos, long cutNanos) {
    boolean quarantines(long arrivedNanos) {
      return arrivedNanos - toNanos < QUARANTINE.toNanos();
    }

    /** TCP doubles its pauses, so a frame from a cut can come as long after it as it lasted. */
    boolean mayHaveHeldUp(long arrivedNanos) {
      return arrivedNanos - fromNanos > 0
          && (quarantines(arrivedNanos) || arrivedNanos - toNanos < cutNanos);
    }
  }

  private final StoreContext context;
  private final long server;

  /** The ticks since which sessions have hardly aged, oldest first: a second or two of them. */
  private final Deque<Contact> youngTicks = new ArrayDeque<>();

  private final RecentTicks recentTicks = new RecentTicks();

  /** Those that ended within {@link #MAX_DELAY} of the last, oldest first. */
  private final Deque<Lapse> lapses = new ArrayDeque<>();

  /** Bounded by the connections: each has one heartbeat or handshake under way. */
  private List<Runnable> waiters = new ArrayList<>();

  private Contact last;
  private long tickSentNanos;
  private long checksSinceContact;
  private boolean asking;

  /** The last absence during which sessions may have aged, or null. */
  private @Nullable Absence absence;

  PauseDetector(StoreContext context, long server) {
    this.context = context;
    this.server = server;
    this.last = new Contact(context.loop().nowNanos(), 0);
    context.loop().execute(this::check);
  }

  /** A version that existed at the last contact with the store, or zero. */
  long version() {
    return last.version;
  }

  /** A version that existed at that time, or zero. */
  long versionAt(long nanos) {
    return nanos - last.nanos >= 0 ? last.version : recentTicks.versionSeenBy(nanos);
  }

  /**
   * Makes a heartbeat fail if other servers find this one silent before it commits. Otherwise it
   * could wait out a cut in some buffer, where nobody can take it back.
   */
  void guard(TransactionBuilder heartbeat) {
    context.tables().expiry().dependOnMembership(server, heartbeat);
  }

  long server() {
    return server;
  }

  /** Judges a frame of a connection that was admitted at the given time. */
  Verdict ofFrame(long admittedNanos, long arrivedNanos) {
    if (arrivedNanos - last.nanos > MIN_LAPSE.toNanos()) {
      return ofSignFrom(last.nanos);
    }
    if (absence != null
        && admittedNanos - absence.toNanos < 0
        && absence.mayHaveHeldUp(arrivedNanos)) {
      return ofSignFrom(absence.fromNanos);
    }
    for (Lapse lapse : lapses) {
      if (arrivedNanos - lapse.fromNanos > 0
          && arrivedNanos - lapse.toNanos < LAPSE_QUARANTINE.toNanos()) {
        return ofSignFrom(lapse.fromNanos);
      }
    }
    return ofSignFrom(arrivedNanos);
  }

  /** How long a commit has taken at least, from shortly before that time on. No stall raises it. */
  long leastCommitNanosSince(long nanos) {
    return recentTicks.quickestNanosSince(nanos - MAX_DELAY.toNanos());
  }

  /** How old the version is at most, by any server's store clock. */
  long nanosSinceAtMost(long version) {
    return recentTicks.nanosSinceAtMost(version, context.loop().nowNanos());
  }

  /** That time as the store can keep it, if it can. */
  Optional<HeartbeatDate> date(long nanos, long epoch, long leastVersionstamp) {
    return recentTicks
        .lastSentBy(nanos)
        .map(
            tick -> {
              long afterMillis = TOLERANCE.plusNanos(nanos - tick.sentNanos()).toMillis();
              int kept = Math.clamp(afterMillis, 0, Integer.MAX_VALUE);
              return new HeartbeatDate(epoch, tick.version(), kept, leastVersionstamp);
            });
  }

  /**
   * The time from which a handshake counts as a heartbeat. That is its arrival, or a little later
   * if its lease would else be over before it is answered. A wait for the store to come back is
   * left out, since no tick was sent then that succeeded.
   */
  long timeOfHandshake(long arrivedNanos, int timeoutMillis) {
    long nowNanos = context.loop().nowNanos();
    Optional<ClusterView.Tick> next = recentTicks.firstSentFrom(arrivedNanos);
    long commitNanos = context.transactionRunner().commitTime().nanos();
    boolean mayBeUnderWay = nowNanos - arrivedNanos < MAX_HANDSHAKE_DELAY.toNanos();
    long fromNanos =
        next.map(ClusterView.Tick::sentNanos).orElse(mayBeUnderWay ? arrivedNanos : nowNanos);
    long answerNanos = nowNanos + Math.max(LEAST_ANSWER_TIME.toNanos(), commitNanos * 3 / 2);
    long neededNanos = answerNanos - Lease.lengthNanos(timeoutMillis) - fromNanos;
    long mostNanos = Math.min(nowNanos - fromNanos, MAX_HANDSHAKE_DELAY.toNanos());
    return fromNanos + Math.clamp(neededNanos, 0, mostNanos);
  }

  /**
   * A handshake that has only waited its turn is fresh, or a storm of them would never clear. It
   * has {@linkplain #timeOfHandshake a date} instead.
   */
  Verdict ofHandshake(long arrivedNanos) {
    if (isAwayAt(context.loop().nowNanos())) {
      return Verdict.UNKNOWN;
    }
    return absence != null && absence.quarantines(arrivedNanos)
        ? ofSignFrom(absence.fromNanos)
        : Verdict.FRESH;
  }

  /** Runs the task once the store has next been heard from, which is usually within 100 ms. */
  void afterContact(Runnable task) {
    waiters.add(task);
  }

  void onTick(ClusterView.Tick tick) {
    noteContact(tick.version());
    tickSentNanos = tick.sentNanos();
    recentTicks.add(tick, last.nanos);
    youngTicks.add(new Contact(last.nanos, tick.version()));
    while (youngTicks.size() > 1 && youngTicks.getFirst().version <= tick.agedThrough()) {
      youngTicks.remove();
    }
    if (absence != null && ofSignFrom(absence.fromNanos) == Verdict.FRESH) {
      absence = null;
    }
    wakeWaiters();
  }

  private boolean isAwayAt(long nanos) {
    return nanos - last.nanos > MAX_DELAY.toNanos();
  }

  Verdict ofSignFrom(long sentNanos) {
    long nowNanos = context.loop().nowNanos();
    if (nowNanos - sentNanos <= MAX_DELAY.toNanos()) {
      return Verdict.FRESH;
    } else if (youngTicks.isEmpty()) {
      return Verdict.UNKNOWN;
    } else if (sentNanos - youngTicks.getFirst().nanos < 0) {
      return Verdict.STALE;
    }
    return nowNanos - tickSentNanos <= RECENT.toNanos() ? Verdict.FRESH : Verdict.UNKNOWN;
  }

  private void check() {
    checksSinceContact++;
    if (!asking && context.loop().nowNanos() - last.nanos >= CHECK.toNanos()) {
      asking = true;
      context
          .store()
          .freshVersion(
              version -> {
                asking = false;
                if (version.isPresent()) {
                  noteContact(version.getAsLong());
                  wakeWaiters();
                }
              });
    }
    context.loop().schedule(CHECK, this::check);
  }

  private void noteContact(long version) {
    long nowNanos = context.loop().nowNanos();
    // A server that has only just found its store has no clients from before.
    if (isAwayAt(nowNanos) && last.version > 0) {
      absence = new Absence(last.nanos, nowNanos, checksSinceContact * CHECK.toNanos());
      context.meters().counter("signalbox.absences").increment();
    } else if (nowNanos - last.nanos > MIN_LAPSE.toNanos()) {
      lapses.removeIf(lapse -> nowNanos - lapse.toNanos > MAX_DELAY.toNanos());
      lapses.add(new Lapse(last.nanos, nowNanos));
    }
    checksSinceContact = 0;
    last = new Contact(nowNanos, Math.max(last.version, version));
  }

  private void wakeWaiters() {
    List<Runnable> woken = waiters;
    waiters = new ArrayList<>();
    woken.forEach(Runnable::run);
  }
}
