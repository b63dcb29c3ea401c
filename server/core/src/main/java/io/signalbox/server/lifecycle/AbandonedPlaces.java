package io.signalbox.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Bytes;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.lifecycle.PlaceSurvey.Silence;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.serve.Check;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.tree.Read;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one loop's new sessions from finding a place in a lock's queue that their clients took in
 * an earlier session (journal/bugs/sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md).
 *
 * <p>Curator gives a session up by its own clock, which runs through outages, and opens another. A
 * waiter then lists the queue again, and takes the lock if its old node is first, though that is
 * about to expire. Nothing links the two sessions. So a listing waits while it would show a place
 * that is <i>abandoned</i>: when the lister came, the owner had been silent for long enough to have
 * given up. It goes on when the owner has spoken or the place is gone, and at the latest when
 * sessions have aged for so long that any abandoned place would be.
 *
 * <p>A client that has just taken a place lists the queue for that one's sake, and one with another
 * timeout is another client. These wait only for a place that an outage has kept past its time.
 */
final class AbandonedPlaces {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedPlaces.class);

  /** A place is promised to go within half of this after its owner's timeout. */
  private static final Duration CLEANUP = Duration.ofSeconds(10);

  /** Of a longer wait for sessions to age, the rest may have been an outage. */
  private static final Duration MAX_STEP = Duration.ofMillis(500);

  /** For how long a survey's finding is shared, and so how often a listing that waits looks. */
  private static final Duration SHARED_FOR = Duration.ofMillis(250);

  /** A session remembers so many directories that it may list. */
  private static final int MAX_CLEARED = 8;

  /** And so many places that it has taken, and whose queues it has yet to list. */
  private static final int MAX_JOINS = 256;

  private static final class Survey {
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Collection<Silence> silences;
  }

  /**
   * @param queueHash that of the directory's path
   * @param lastXid the calls through this one were made before the client knew of its place
   */
  private record Join(int queueHash, int lastXid) {}

  private final StoreContext context;
  private final PauseDetector detector;
  private final Map<String, Survey> surveys = new HashMap<>();
  private long agedThrough;
  private long agedAtNanos;

  /**
   * For how long sessions have aged since this loop began, and what that was at the last outage.
   */
  private long ageNanos;

  private long outageAgeNanos;

  AbandonedPlaces(StoreContext context, PauseDetector detector) {
    this.context = context;
    this.detector = detector;
    this.agedAtNanos = context.loop().nowNanos();
  }

  /** Whether it has the mark by which Curator finds a node again, which begins with a UUID. */
  private static boolean hasMark(String name) {
    return name.startsWith("_c_") && name.startsWith("-", "_c_01234567".length());
  }

  static boolean isPlace(String name) {
    return hasMark(name) && Paths.looksNumbered(name);
  }

  private static boolean showsPlace(byte[] listing) {
    for (int left = Bytes.getInt(listing, 0), at = Integer.BYTES; left > 0; left--) {
      int length = Bytes.getInt(listing, at);
      at += Integer.BYTES;
      if (listing[at] == '_' && isPlace(new String(listing, at, length, UTF_8))) {
        return true;
      }
      at += length;
    }
    return false;
  }

  void onTick(ClusterView.Tick tick) {
    if (tick.agedThrough() > agedThrough) {
      long stepNanos = context.loop().nowNanos() - agedAtNanos;
      ageNanos += Math.min(stepNanos, MAX_STEP.toNanos());
      outageAgeNanos = stepNanos > MAX_STEP.toNanos() ? ageNanos : outageAgeNanos;
      agedThrough = tick.agedThrough();
      agedAtNanos += stepNanos;
    }
  }

  /** Whether the places of a session that was silent from that age on have surely gone. */
  private boolean hasOutlasted(long sinceAgeNanos, int timeoutMillis) {
    return ageNanos - sinceAgeNanos > Deadlines.timeout(timeoutMillis) + CLEANUP.toNanos();
  }

  private boolean mayHaveKeptPlaces(int timeoutMillis) {
    return context.loop().nowNanos() - agedAtNanos > MAX_STEP.toNanos()
        || !hasOutlasted(outageAgeNanos, timeoutMillis);
  }

  private Survey surveyOf(String directory) {
    if (surveys.get(directory) instanceof Survey known) {
      return known;
    }
    Survey survey = new Survey();
    surveys.put(directory, survey);
    new PlaceSurvey(
            context,
            detector,
            directory,
            silences -> {
              survey.silences = silences;
              context.loop().schedule(SHARED_FOR, () -> surveys.remove(directory));
              survey.waiting.forEach(context.loop()::execute);
            })
        .start();
    return survey;
  }

  /** A connection whose client may still have places from an earlier session. */
  final class Newcomer implements Check {
    private final Connection connection;
    private final long firstEpoch;
    private final long grantedAgeNanos = ageNanos;
    private final List<String> cleared = new ArrayList<>(0);
    private final List<Join> joins = new ArrayList<>(0);

    /** The listing that waits, or the last that did. */
    private @Nullable Call held;

    private boolean isWaiting;

    Newcomer(Connection connection, long firstEpoch) {
      this.connection = connection;
      this.firstEpoch = firstEpoch;
    }

    private int timeoutMillis() {
      return connection.lease().timeoutMillis();
    }

    /** Whether an earlier session, which had the same timeout, has surely lost its nodes. */
    @Override
    public boolean isOver() {
      return !isWaiting && hasOutlasted(grantedAgeNanos, timeoutMillis());
    }

    @Override
    public int admit(List<Call> calls) {
      return isWaiting ? 0 : calls.size();
    }

    /** A listing may have to be made again. */
    @Override
    public boolean admitsSecond(Call first, Call second) {
      return !(first.request() instanceof Request.GetChildren);
    }

    @Override
    public int admitReplies(List<Call> calls, List<Reply> replies) {
      int count = 0;
      while (count < replies.size() && maySee(calls.get(count), replies.get(count))) {
        count++;
      }
      if (count == 0 && !replies.isEmpty()) {
        hold(calls.getFirst());
      }
      return count;
    }

    @Override
    public void noteAnswer(Request request, Reply reply) {
      if (request instanceof Request.GetChildren listing) {
        joins.remove(joinBefore(requireNonNull(connection.nextCall()), listing));
        held = null;
      } else if (request instanceof Request.Create create
          && reply.isOk()
          && create.isEphemeral()
          && hasMark(Paths.name(create.path()))) {
        var join = new Join(Paths.parent(create.path()).hashCode(), connection.lastCall().xid());
        remember(join, joins, MAX_JOINS);
      }
    }

    private @Nullable Join joinBefore(Call call, Request.GetChildren listing) {
      for (Join join : joins) {
        if (join.queueHash == listing.path().hashCode() && call.xid() - join.lastXid > 0) {
          return join;
        }
      }
      return null;
    }

    /** Whether the reply may be sent without a look at the owners. */
    @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
    private boolean maySee(Call call, Reply reply) {
      return !(call.request() instanceof Request.GetChildren listing)
          || !reply.isOk()
          || call == held
          || cleared.contains(new Read(listing).path())
          || (joinBefore(call, listing) != null && !mayHaveKeptPlaces(timeoutMillis()))
          || !showsPlace(reply.body());
    }

    /** Holds back a call whose reply it might not see, until that is worth reading again. */
    private void hold(Call call) {
      var listing = (Request.GetChildren) call.request();
      held = call;
      isWaiting = true;
      check(new Read(listing).path(), joinBefore(call, listing) != null, false);
    }

    private void check(String queue, boolean hasJoined, boolean hasWaited) {
      if (!connection.isOpen()) {
        return;
      }
      Survey survey = surveyOf(queue);
      Collection<Silence> silences = survey.silences;
      if (silences == null) {
        survey.waiting.add(() -> check(queue, hasJoined, hasWaited));
      } else if (!(abandoned(silences, hasJoined) instanceof Silence silence)) {
        release(queue, abandoned(silences, false) == null);
      } else if (hasOutlasted(
          grantedAgeNanos, Math.max(timeoutMillis(), silence.timeoutMillis()))) {
        LOG.warn(
            "Session 0x{} is shown {} after all. Session 0x{} still has a node there, though its"
                + " client seems to hear no answers",
            Long.toHexString(connection.lease().session()),
            queue,
            Long.toHexString(silence.owner()));
        release(queue, true);
      } else {
        if (!hasWaited) {
          LOG.info(
              "Session 0x{} waits to list {}, until session 0x{} has spoken or lost its node there",
              Long.toHexString(connection.lease().session()),
              queue,
              Long.toHexString(silence.owner()));
        }
        context.loop().schedule(SHARED_FOR, () -> check(queue, hasJoined, true));
      }
    }

    /** A later connection goes by its own beginning, which can only make it wait more often. */
    private @Nullable Silence abandoned(Collection<Silence> silences, boolean hasJoined) {
      for (Silence silence : silences) {
        int itsMillis = silence.timeoutMillis();
        boolean mayBeOwn = !hasJoined && itsMillis == timeoutMillis();
        long mostNanos = mayBeOwn ? Deadlines.patience(itsMillis) : Deadlines.lifetime(itsMillis);
        if (silence.sinceVersion() < firstEpoch
            && connection.lease().grantedNanos() - silence.sinceNanos() > mostNanos) {
          return silence;
        }
      }
      return null;
    }

    private void release(String queue, boolean isForGood) {
      if (isForGood) {
        remember(queue, cleared, MAX_CLEARED);
      }
      isWaiting = false;
      connection.flush();
    }
  }

  private static <T> void remember(T item, List<T> latest, int most) {
    if (latest.size() == most) {
      latest.removeFirst();
    }
    latest.add(item);
  }
}
