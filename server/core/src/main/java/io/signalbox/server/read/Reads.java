package io.signalbox.server.read;

import io.signalbox.contract.ReadResult;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.flow.Account;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.txn.RequestFailures;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of one loop's sessions. All that begin in the same turn share a trip to the
 * store, and are tried again for as long as their connections last.
 */
public final class Reads {
  /** After replies of this size a step's remaining calls are left for the next. */
  static final int MAX_REPLY_BYTES = 1 << 20;

  /**
   * One change can make thousands of sessions read in order to set a watch again. So many go at a
   * time, which the other reads do not feel, and which is enough when the store is 50 ms away.
   */
  private static final int MAX_REARMING = 192;

  /**
   * Fewer go if they list many wide directories, as after a lost rack: about so many names in all.
   * Those that list the same one in a trip count once. See
   * journal/decisions/watches/a-herd-of-wide-listings.md.
   */
  private static final int MAX_RELISTED_NAMES = 3072;

  /** No directory counts as wider, so that there is always room for 32. */
  private static final int WIDEST_NAMES = MAX_RELISTED_NAMES / 32;

  /** Each listing moves the mean width by this part of the difference. */
  private static final int SMOOTHING = 8;

  /** With more steps under way, a step's first trip has room only for nodes of the usual size. */
  private static final int MAX_GENEROUS_STEPS = 512;

  /** A read view weighs each byte of a row so many times. */
  private static final int WEIGHT_OF_A_BYTE = 3;

  private final StoreContext context;
  private final HeavyRead.Places heavy;
  private final int lightBytes;
  private final int usualBytes;
  private final int[] recent = new int[ReadBatch.RECENT_PATHS];
  private final Deque<ReadStep> herd = new ArrayDeque<>();
  private final Runnable send = this::send;

  /** What this turn has gathered for a fresh version, and for a given one. */
  private @Nullable ReadBatch fresh;

  private @Nullable ReadBatch dated;
  private long datedVersion;
  private int lastQueries;
  private int underWay;
  private int rearming;
  private int relistings;
  private double meanNames;
  private boolean isHerdHeld;

  public Reads(StoreContext context, HeavyReads onBulkLoop) {
    this.context = context;
    this.heavy =
        new HeavyRead.Places(
            new HeavyReads(context), onBulkLoop, Cursors.ofALoop(), new KeeperNotice(context));
    this.lightBytes = context.settings().tuning().lightReadBytes() / WEIGHT_OF_A_BYTE;
    this.usualBytes = context.settings().tuning().usualNodeBytes() / WEIGHT_OF_A_BYTE;
  }

  /**
   * No callback runs inside this call.
   *
   * @param version the oldest that will do, or {@link ReadView#FRESH}
   * @param rearms whether it only sets watches again, and so most likely follows an event
   */
  public void start(ReadStep step, long version, boolean rearms) {
    if (step.calls().getFirst().request() instanceof Request.Survey) {
      // A shared trip would bring it nothing.
      if (!step.account().isAccountClosed()) {
        new HeavyRead(heavy, step).start(0);
      }
    } else if (rearms && !(herd.isEmpty() && hasRoomForHerd())) {
      herd.add(step);
    } else {
      admit(step, version, rearms);
    }
  }

  /**
   * How many calls a step can answer, if their replies are like these. The rest are read in vain.
   */
  public static int callsOfAStep(List<Reply> replies) {
    long meanBytes = HeavyRead.sizeBytes(replies) / replies.size();
    return (int) Math.max(1, MAX_REPLY_BYTES / Math.max(1, meanBytes));
  }

  /** While they are held, reads that set watches again wait, and all others go on. */
  public void holdHerd(boolean isHeld) {
    isHerdHeld = isHeld;
    admitHerd();
  }

  /** The next trip's last listing does not count yet, so that others can still share it. */
  private boolean hasRoomForHerd() {
    int gathered = fresh == null ? 0 : Math.max(0, fresh.relistings().size() - 1);
    return !isHerdHeld
        && rearming < MAX_REARMING
        && (relistings + gathered) * meanNames < MAX_RELISTED_NAMES;
  }

  private void admitHerd() {
    while (hasRoomForHerd() && herd.poll() instanceof ReadStep step) {
      admit(step, ReadView.FRESH, true);
    }
  }

  private void admit(ReadStep step, long version, boolean rearms) {
    Account account = step.account();
    if (account.isAccountClosed()) {
      return;
    }
    if (account.tryRead(step.calls().size())) {
      gather(step, version, rearms);
    } else {
      account.awaitRead(
          step.calls().size(),
          calls -> {
            step.keepFirst(calls);
            gather(step, ReadView.FRESH, rearms);
          });
    }
  }

  private void gather(ReadStep step, long version, boolean rearms) {
    if (fresh == null && dated == null) {
      context.loop().execute(send);
    }
    ReadBatch batch = version == ReadView.FRESH ? fresh : dated;
    if (batch == null) {
      batch =
          new ReadBatch(
              context.tables().nodes(),
              context.tail().versionSkips(),
              recent,
              version == ReadView.FRESH ? lastQueries : 1);
      fresh = version == ReadView.FRESH ? batch : fresh;
      dated = version == ReadView.FRESH ? dated : batch;
    }
    datedVersion = Math.max(datedVersion, version);
    rearming += rearms ? 1 : 0;
    int spareBytes = underWay++ < MAX_GENEROUS_STEPS ? lightBytes - usualBytes : 0;
    batch.add(step, rearms, Math.max(1, usualBytes + spareBytes / step.calls().size()));
  }

  private void send() {
    long sentNanos = context.loop().nowNanos();
    if (fresh instanceof ReadBatch batch) {
      relistings += batch.relistings().size();
      lastQueries = batch.queries().size();
      context.store().readFresh(batch.queries(), result -> take(batch, sentNanos, result));
    }
    if (dated instanceof ReadBatch batch) {
      relistings += batch.relistings().size();
      context.store().read(datedVersion, batch.queries(), result -> take(batch, sentNanos, result));
    }
    fresh = null;
    dated = null;
  }

  private void take(ReadBatch batch, long sentNanos, ReadResult result) {
    List<ReadStep> steps = batch.steps();
    underWay -= steps.size();
    rearming -= batch.rearming();
    relistings -= batch.relistings().size();
    if (!batch.relistings().isEmpty() && result instanceof ReadResult.Found found) {
      for (int query : batch.relistings()) {
        int names = Math.min(WIDEST_NAMES, found.pages().get(query).rows().size());
        meanNames += (names - meanNames) / SMOOTHING;
      }
    }
    long nowNanos = context.loop().nowNanos();
    int firstCall = 0;
    for (int i = 0; i < steps.size(); i++) {
      ReadStep step = steps.get(i);
      int calls = step.calls().size();
      step.account().finishRead(calls, result instanceof ReadResult.Failed, sentNanos, nowNanos);
      if (!(result instanceof ReadResult.Found found)) {
        retry(step);
      } else if (!step.account().isAccountClosed()) {
        answer(step, batch, firstCall, found);
      }
      firstCall += calls;
    }
    admitHerd();
  }

  /** One key of a shard that is down would fail the same trip for as long as that lasts. */
  private void retry(ReadStep step) {
    boolean goesAlone = context.store().hasUnreadableKeys();
    if (goesAlone) {
      send();
    }
    admit(step, ReadView.FRESH, false);
    if (goesAlone) {
      send();
    }
  }

  private void answer(ReadStep step, ReadBatch batch, int firstCall, ReadResult.Found found) {
    List<Reply> replies = List.of();
    long weightBytes = 0;
    try {
      replies = batch.answer(step, firstCall, found.pages());
      weightBytes = replies.isEmpty() ? batch.weightBytes(step, firstCall, found.pages()) : 0;
    } catch (RuntimeException e) {
      // It comes again in a heavy read, which is the one place to contain it.
      RequestFailures.passOnIfInvariant(e);
    }
    long bytes = HeavyRead.sizeBytes(replies);
    if (!step.mayBeHeavy()) {
      step.answered(found.version(), bytes <= usualBytes ? replies : List.of());
    } else if (!replies.isEmpty() && step.account().tryReply(bytes)) {
      step.answered(found.version(), replies);
    } else {
      new HeavyRead(heavy, step)
          .start(
              replies.isEmpty() ? weightBytes : batch.weightBytes(step, firstCall, found.pages()));
    }
  }
}
