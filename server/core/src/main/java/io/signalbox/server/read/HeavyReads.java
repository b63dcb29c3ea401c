package io.signalbox.server.read;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.Reply;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.txn.RequestFailures;
import io.signalbox.server.txn.StoreContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link HeavyRead}s on one loop, each in its turn and at a fresh version. Those that wait
 * with the same question share a turn and a read view, so a herd that lists one huge directory
 * costs one listing.
 */
public final class HeavyReads {
  /** The weight of a read that keeps outlasting its version. */
  static final long TOO_SLOW = Long.MAX_VALUE;

  private static final int MAX_OUTLASTED_VERSIONS = 3;

  /** The most that is asked of the store at once, before it is known how large the answers are. */
  private static final int MAX_QUERIES = 256;

  /** The same for a read that has outlasted its version, and so must make fewer trips. */
  private static final int MAX_QUERIES_IN_HASTE = 2048;

  private record Name(Lane lane, Object question) {}

  private final StoreContext context;
  private final Map<Name, Group> waiting = new HashMap<>();
  private final Counter large;
  private final Counter refused;

  public HeavyReads(StoreContext context) {
    this.context = context;
    this.large = context.meters().counter("signalbox.reads.large");
    this.refused = context.meters().counter("signalbox.reads.refused");
  }

  StoreContext context() {
    return context;
  }

  void noteLarge() {
    large.increment();
  }

  void noteRefused() {
    refused.increment();
  }

  /**
   * Any loop may call this, and run the task that it returns. That must be done once the result is
   * taken or no longer wanted.
   *
   * @param deadlineNanos if it has to wait until after then, only its first few calls are answered
   */
  Runnable read(
      HeavyRead.Question question,
      Lane lane,
      long allowanceBytes,
      long deadlineNanos,
      Consumer<WeighedResult<List<Reply>>> done) {
    Member member = new Member(question, deadlineNanos, done);
    Name name = new Name(lane, question.common());
    context
        .loop()
        .execute(
            () -> waiting.computeIfAbsent(name, _ -> new Group(name, allowanceBytes)).add(member));
    return () -> context.loop().execute(member::leave);
  }

  private static final class Member {
    private HeavyRead.Question question;
    private final long deadlineNanos;
    private final Consumer<WeighedResult<List<Reply>>> done;
    private @Nullable Group group;

    Member(
        HeavyRead.Question question,
        long deadlineNanos,
        Consumer<WeighedResult<List<Reply>>> done) {
      this.question = question;
      this.deadlineNanos = deadlineNanos;
      this.done = done;
    }

    void leave() {
      if (group != null) {
        group.remove(this);
        group = null;
      }
    }
  }

  private final class Group {
    private final Name name;
    private final long allowanceBytes;
    private final SequencedSet<Member> unanswered = new LinkedHashSet<>();
    private Turn turn;
    private boolean hasWaited;
    private int members;
    private int outlastedVersions;

    Group(Name name, long allowanceBytes) {
      this.name = name;
      this.allowanceBytes = allowanceBytes;
      this.turn = awaitTurn();
    }

    void add(Member member) {
      member.group = this;
      if (++members > 1 && name.lane != Lane.LIGHT_READS) {
        context.scheduler().noteHeldBack();
      }
      unanswered.add(member);
    }

    void remove(Member member) {
      unanswered.remove(member);
      if (--members == 0) {
        waiting.remove(name, this);
        turn.end();
      }
    }

    private Turn awaitTurn() {
      Turn next = context.scheduler().await(name.lane, "", 0, allowanceBytes, _ -> start());
      hasWaited = !next.isInShare();
      return next;
    }

    private void start() {
      waiting.remove(name, this);
      for (Member member : unanswered) {
        if (hasWaited && member.deadlineNanos - context.loop().nowNanos() <= 0) {
          member.question = member.question.cutShort();
        }
      }
      attempt(new ReadView(context.store(), context.tables(), ReadView.FRESH));
    }

    private void load(ReadView view) {
      int maxQueries = outlastedVersions == 0 ? MAX_QUERIES : MAX_QUERIES_IN_HASTE;
      view.load(maxQueries, allowanceBytes, () -> attempt(view), () -> onFailure(view));
    }

    /** They all need the same, so the others are tried only once the first has it. */
    private void attempt(ReadView view) {
      while (!unanswered.isEmpty()) {
        long misses = view.misses();
        WeighedResult<List<Reply>> seen;
        try {
          seen = view.weigh(allowanceBytes, unanswered.getFirst().question::execute);
        } catch (RuntimeException e) {
          // Even this reply needs a version.
          misses = view.misses();
          seen =
              new WeighedResult<>(view.version(), List.of(Reply.refusal(RequestFailures.ERROR)), 0);
          if (view.misses() == misses) {
            RequestFailures.contain(e, context.meters());
          }
        }
        if (view.misses() != misses) {
          load(view);
          return;
        }
        unanswered.removeFirst().done.accept(seen);
      }
    }

    /** Goes to the back of the line, so that a read which keeps failing does not keep its turn. */
    private void onFailure(ReadView view) {
      // A first trip that is too slow is the store's fault, and leaves no version for a refusal.
      boolean hasVersion = view.version() > 0;
      if (view.isTooOld() && hasVersion && ++outlastedVersions == MAX_OUTLASTED_VERSIONS) {
        var refusal = new WeighedResult<List<Reply>>(view.version(), null, TOO_SLOW);
        unanswered.forEach(member -> member.done.accept(refusal));
      } else if (!unanswered.isEmpty()) {
        turn.end();
        turn = awaitTurn();
      }
    }
  }
}
