package io.signalbox.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.Bytes;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads for a session's next write while its last reply is on the way, so that the write takes one
 * trip to the store. It expects a write to the node that the session last wrote, as in a loop of
 * sets or at a lock's release, and only after a kind of call that such a write has lately followed
 * at once. A wrong guess costs a read. See journal/decisions/requests/a-few-clients-that-wait.md.
 *
 * <p>It is for a loop with a few clients. Many gain more by sharing their trips and transactions.
 */
public final class WritePrefetcher {
  /** With more sessions that write in turn, each is forgotten before it comes back. */
  private static final int MAX_SESSIONS = 8;

  /** Older rows risk more in conflicts than a trip costs. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(2).toNanos();

  /** So many guesses may follow a right one. A lock's waiter lists twice before it releases. */
  private static final int GUESSES = 3;

  private final StoreContext context;
  private final Habit[] habits = new Habit[MAX_SESSIONS];

  /** The place of the next session that has none. */
  private int nextPlace;

  private enum Kind {
    SET,
    CREATE,
    DELETE,
    LIST,
    OTHER;

    static Kind of(Request request) {
      return switch (request) {
        case Request.SetData _ -> SET;
        case Request.Create create when !create.isSequential() -> CREATE;
        case Request.Delete _ -> DELETE;
        case Request.GetChildren _ -> LIST;
        default -> OTHER;
      };
    }

    boolean isExpected() {
      return this == SET || this == CREATE || this == DELETE;
    }

    @SuppressWarnings("EnumOrdinal") // It is not stored.
    int index() {
      return ordinal();
    }
  }

  private static final class Habit {
    /** How many more guesses are to be made after each kind of call. */
    final int[] guesses = new int[Kind.values().length];

    long session;
    String writtenPath = "";

    /** Whether the last write to a node just written was a create or a delete. */
    boolean changesParent;

    Kind answered = Kind.OTHER;
    long answeredNanos;
    @Nullable EarlyTrip trip;
  }

  WritePrefetcher(StoreContext context) {
    this.context = context;
    Arrays.setAll(habits, _ -> new Habit());
  }

  /** The session has answered its only call, at a version that the watermark has reached. */
  public void noteAnswered(long session, Request request, Reply reply, long version) {
    if (context.loop().patienceNanos() > 0) {
      return;
    }
    String written = writtenPath(request, reply);
    Habit habit = find(session);
    if (habit == null && written == null) {
      return;
    }
    habit = habit == null ? begin(session) : habit;
    habit.writtenPath = written == null ? habit.writtenPath : written;
    habit.answered = Kind.of(request);
    habit.answeredNanos = context.loop().nowNanos();
    habit.trip = null;
    if (habit.guesses[habit.answered.index()] > 0) {
      habit.guesses[habit.answered.index()]--;
      String path = habit.writtenPath;
      boolean changesParent = habit.changesParent;
      habit.trip =
          new EarlyTrip(
              context.transactionRunner(), version, wants -> wants.write(path, changesParent));
      habit.trip.send();
    }
  }

  /** The trip that has set out for this batch, if one has. */
  @Nullable EarlyTrip claim(WriteBatch batch) {
    List<Call> calls = batch.calls();
    if (context.loop().patienceNanos() > 0
        || calls.size() != 1
        || !(find(batch.id().session()) instanceof Habit habit)) {
      return null;
    }
    EarlyTrip trip = habit.trip;
    habit.trip = null;
    Request request = calls.getFirst().request();
    Kind kind = Kind.of(request);
    if (!kind.isExpected()
        || !((Request.Step) request).path().equals(habit.writtenPath)
        || context.loop().nowNanos() - habit.answeredNanos > MAX_PAUSE_NANOS) {
      return null;
    }
    habit.guesses[habit.answered.index()] = GUESSES;
    boolean hasEnough = habit.changesParent || kind == Kind.SET;
    habit.changesParent = kind != Kind.SET;
    return hasEnough ? trip : null;
  }

  private @Nullable Habit find(long session) {
    for (Habit habit : habits) {
      if (habit.session == session) {
        return habit;
      }
    }
    return null;
  }

  private Habit begin(long session) {
    Habit habit = habits[nextPlace];
    nextPlace = (nextPlace + 1) % habits.length;
    habit.session = session;
    Arrays.fill(habit.guesses, 0);
    return habit;
  }

  /** Null unless the request has changed one node. */
  private static @Nullable String writtenPath(Request request, Reply reply) {
    if (!reply.isOk()) {
      return null;
    } else if (request instanceof Request.Create create && create.isSequential()) {
      return new String(reply.body(), Integer.BYTES, Bytes.getInt(reply.body(), 0), UTF_8);
    }
    return Kind.of(request).isExpected() ? ((Request.Step) request).path() : null;
  }
}
