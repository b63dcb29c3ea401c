package io.signalbox.server.limits;

import io.micrometer.core.instrument.Counter;
import io.signalbox.server.limits.SizeQueues.SizeClass;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does a server's large reads, on a loop and over links of their own, a few at a time.
 *
 * <p>A read's size is not known until it is done. So it starts in the queue for what it was found
 * to weigh so far, and starts again in a later one if it outgrows that. Its turn lasts until its
 * serving loop has room for the replies. Reads that ask the same question share a turn and a read
 * view, so a herd that lists one huge directory costs one listing.
 */
public final class BulkReader {
  /** Takes in a node of a megabyte. */
  private static final SizeClass MEDIUM = new SizeClass(4 << 20, 8);

  /** Takes in any listing that a stock client accepts. */
  private static final SizeClass LARGE = new SizeClass(32 << 20, 2);

  /** The most that is asked of the store at once, before it is known how large the answers are. */
  private static final int MAX_QUERIES = 256;

  /** The same for a read that has outlasted its version, and so must make fewer trips. */
  private static final int MAX_QUERIES_IN_HASTE = 2048;

  /** A read that has outlasted so many versions is refused, like one that is too large. */
  private static final int MAX_OUTLASTED_VERSIONS = 3;

  private final StoreContext context;
  private final long maxBytes;
  private final SizeQueues queues;
  private final Counter served;
  private final Counter refused;

  BulkReader(StoreContext context, long maxBytes, Backpressure backpressure) {
    this.context = context;
    this.maxBytes = Math.max(maxBytes, 2 * LARGE.maxBytes());
    this.queues =
        new SizeQueues(
            context.loop(), backpressure, List.of(MEDIUM, LARGE, new SizeClass(this.maxBytes, 1)));
    this.served = context.meters().counter("signalbox.reads.large");
    this.refused = context.meters().counter("signalbox.reads.refused");
  }

  /**
   * Reads at a fresh version. Any loop may call this.
   *
   * @param question is equal only for reads whose large replies are one object, or is null
   * @param look runs on the bulk loop, so it may use only what is immutable
   * @param done runs on the bulk loop too. Its result is over its allowance if it is too large for
   *     this server
   * @return a task, for any loop, that must be run once the result is taken or no longer wanted
   */
  <T> Runnable read(
      @Nullable Object question,
      long weightBytes,
      Function<ReadView, T> look,
      Consumer<WeighedResult<T>> done) {
    Reading<T> reading = new Reading<>(question, look, done);
    context.loop().execute(() -> queues.join(weightBytes, reading));
    return () -> context.loop().execute(reading::release);
  }

  private final class Reading<T> implements SizeQueues.Turn {
    private final @Nullable Object question;
    private final Function<ReadView, T> look;
    private final Consumer<WeighedResult<T>> done;

    /** Null while it waits. */
    private @Nullable Group group;

    private int outlastedVersions;

    Reading(
        @Nullable Object question, Function<ReadView, T> look, Consumer<WeighedResult<T>> done) {
      this.question = question;
      this.look = look;
      this.done = done;
    }

    @Override
    public void begin(long allowanceBytes, Runnable endTurn) {
      Group all = new Group(allowanceBytes, endTurn);
      all.add(this);
      if (question != null) {
        queues
            .takeWaiting(turn -> turn instanceof Reading<?> it && question.equals(it.question))
            .forEach(turn -> all.add((Reading<?>) turn));
      }
      all.start();
    }

    /** Tells whether the read view had all that it needs, or all that it may have. */
    boolean attempt(ReadView view, long allowanceBytes) {
      long misses = view.misses();
      WeighedResult<T> seen = view.weigh(allowanceBytes, look);
      if (view.misses() != misses) {
        return false;
      }
      if (seen.isOverweight() && allowanceBytes < maxBytes) {
        retry(seen.bytes());
      } else {
        (seen.isOverweight() ? refused : served).increment();
        done.accept(seen);
      }
      return true;
    }

    /** Goes to the back of the queue, so that a read which keeps failing does not keep its turn. */
    void retry(long allowanceBytes) {
      release();
      queues.join(allowanceBytes, this);
    }

    void onFailure(ReadView view, long allowanceBytes) {
      if (view.isTooOld() && ++outlastedVersions == MAX_OUTLASTED_VERSIONS) {
        refused.increment();
        done.accept(new WeighedResult<>(view.version(), null, maxBytes + 1));
      } else {
        retry(allowanceBytes);
      }
    }

    void release() {
      if (group == null) {
        queues.leave(this);
      } else {
        group.remove(this);
        group = null;
      }
    }
  }

  /** The readings that share a turn. */
  private final class Group {
    private final long allowanceBytes;
    private final Runnable endTurn;
    private final Set<Reading<?>> members = new LinkedHashSet<>();
    private final Set<Reading<?>> unfinished = new LinkedHashSet<>();

    Group(long allowanceBytes, Runnable endTurn) {
      this.endTurn = endTurn;
      this.allowanceBytes = allowanceBytes;
    }

    void add(Reading<?> reading) {
      reading.group = this;
      members.add(reading);
      unfinished.add(reading);
    }

    void remove(Reading<?> reading) {
      unfinished.remove(reading);
      if (members.remove(reading) && members.isEmpty()) {
        endTurn.run();
      }
    }

    void start() {
      context
          .store()
          .freshVersion(
              fresh ->
                  fresh.ifPresentOrElse(
                      version -> attempt(new ReadView(context.store(), context.tables(), version)),
                      () -> takeUnfinished().forEach(it -> it.retry(allowanceBytes))));
    }

    /** They all need the same, so the others are tried only once the first has it. */
    private void attempt(ReadView view) {
      for (Reading<?> reading : new ArrayList<>(unfinished)) {
        if (!reading.attempt(view, allowanceBytes)) {
          view.load(
              reading.outlastedVersions == 0 ? MAX_QUERIES : MAX_QUERIES_IN_HASTE,
              allowanceBytes,
              () -> attempt(view),
              () -> takeUnfinished().forEach(it -> it.onFailure(view, allowanceBytes)));
          return;
        }
        unfinished.remove(reading);
      }
    }

    private List<Reading<?>> takeUnfinished() {
      List<Reading<?>> taken = new ArrayList<>(unfinished);
      unfinished.clear();
      return taken;
    }
  }
}
