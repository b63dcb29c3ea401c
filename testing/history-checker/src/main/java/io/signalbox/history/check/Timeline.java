package io.signalbox.history.check;

import java.time.Duration;
import java.util.List;

/** Relates real time to zxids, and knows when the cluster was stalled or under a fault. */
final class Timeline {
  /** If no client has a write acknowledged for this long, the store may have been unable to. */
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** A cleanup is promised for commits of up to this long, so slow disks excuse no shorter gap. */
  private static final long SLOW_COMMIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a session may age at either end of an outage, before servers can know of it. */
  private static final long OUTAGE_EDGE_NANOS = Duration.ofMillis(750).toNanos();

  private final List<Transcript.Fault> faults;
  private final List<Transcript.Fault> outages;
  private final List<Call> placedCalls;
  private final long[] leastZxidFrom;
  private final Longs acknowledgedNanos = new Longs();
  private final long[] stalledNanosBefore;

  /** The same, less the gaps that were only slow commits. */
  private final long[] outNanosBefore;

  Timeline(Transcript transcript) {
    faults = transcript.faults;
    outages = faults.stream().filter(it -> transcript.outages.contains(it.began.what())).toList();
    placedCalls = transcript.calls.stream().filter(Call::isPlaced).toList();
    leastZxidFrom = new long[placedCalls.size() + 1];
    leastZxidFrom[placedCalls.size()] = Long.MAX_VALUE;
    acknowledgedNanos.add(0);
    for (int i = placedCalls.size() - 1; i >= 0; i--) {
      Call call = placedCalls.get(i);
      leastZxidFrom[i] = Math.min(leastZxidFrom[i + 1], call.reply.zxid());
      if (call.isAcknowledgedWrite()) {
        acknowledgedNanos.add(call.answeredNanos);
      }
    }
    stalledNanosBefore = new long[acknowledgedNanos.size()];
    outNanosBefore = new long[acknowledgedNanos.size()];
    List<Transcript.Fault> harms =
        faults.stream().filter(it -> !it.began.onlySlowsDisks()).toList();
    for (int i = 1; i < stalledNanosBefore.length; i++) {
      long gapNanos = acknowledgedNanos.get(i) - acknowledgedNanos.get(i - 1);
      stalledNanosBefore[i] = stalledNanosBefore[i - 1] + (gapNanos > STALL_NANOS ? gapNanos : 0);
      boolean isOut = mayBeOutage(acknowledgedNanos.get(i - 1), acknowledgedNanos.get(i), harms);
      outNanosBefore[i] = outNanosBefore[i - 1] + (isOut ? gapNanos : 0);
    }
  }

  private static boolean mayBeOutage(long fromNanos, long toNanos, List<Transcript.Fault> harms) {
    long gapNanos = toNanos - fromNanos;
    return gapNanos > SLOW_COMMIT_NANOS
        || (gapNanos > STALL_NANOS
            && harms.stream()
                .anyMatch(it -> it.began.nanos() < toNanos && fromNanos < it.endNanos));
  }

  /** A zxid no lower than that of anything committed by this time. */
  long zxidCeilingAt(long nanos) {
    return leastZxidFrom[Search.firstAbove(placedCalls, call -> call.sentNanos, nanos)];
  }

  /** The highest zxid that any client had seen by this time. */
  long zxidSeenBy(long nanos) {
    int index = Search.firstAbove(placedCalls, call -> call.sentNanos, nanos);
    return index == 0 ? 0 : placedCalls.get(index - 1).floorZxid;
  }

  /** A time by which this zxid had been committed, or {@link Session#NEVER}. */
  long committedByNanos(long zxid) {
    int index = Search.firstAbove(placedCalls, call -> call.floorZxid, zxid - 1);
    return index == placedCalls.size() ? Session.NEVER : placedCalls.get(index).sentNanos;
  }

  /** The time between two moments in which the store could surely commit. */
  long workingNanos(long fromNanos, long toNanos) {
    return nanosBetween(fromNanos, toNanos, stalledNanosBefore);
  }

  private long nanosBetween(long fromNanos, long toNanos, long[] gapNanosBefore) {
    return nanosBefore(toNanos, gapNanosBefore) - nanosBefore(fromNanos, gapNanosBefore);
  }

  /**
   * The time between two moments in which the expiry clock surely ran. Some writes may get through
   * an outage of a part of the store, but nothing may age then.
   */
  long agingNanos(long fromNanos, long toNanos) {
    long nanos = 0;
    long resumedNanos = fromNanos;
    for (Transcript.Fault outage : outages) {
      if (outage.began.nanos() < toNanos && outage.endNanos > resumedNanos) {
        nanos +=
            nanosBetween(
                resumedNanos, Math.max(resumedNanos, outage.began.nanos()), outNanosBefore);
        resumedNanos = Math.min(outage.endNanos, toNanos);
      }
    }
    return nanos + nanosBetween(resumedNanos, toNanos, outNanosBefore);
  }

  /** The latest that a heartbeat can have reached the store, if it left a server in this span. */
  long heldUntilNanos(long fromNanos, long toNanos) {
    long latestNanos = fromNanos;
    for (Transcript.Fault fault : faults) {
      long holdNanos = fault.began.maxHoldNanos();
      if (holdNanos > 0 && fault.began.nanos() <= toNanos && fault.endNanos > fromNanos) {
        latestNanos = Math.max(latestNanos, Math.min(fault.endNanos, toNanos + holdNanos));
      }
    }
    return latestNanos;
  }

  /** The time between two moments in which the store was surely out. Outages do not overlap. */
  long outageNanos(long fromNanos, long toNanos) {
    long nanos = 0;
    for (Transcript.Fault outage : outages) {
      long firstNanos = Math.max(fromNanos, outage.began.nanos() + OUTAGE_EDGE_NANOS);
      nanos += Math.max(0, Math.min(toNanos, outage.endNanos - OUTAGE_EDGE_NANOS) - firstNanos);
    }
    return nanos;
  }

  boolean isUnderFault(long nanos) {
    return faults.stream().anyMatch(fault -> fault.began.nanos() < nanos && nanos < fault.endNanos);
  }

  boolean hasFaultAfter(long nanos) {
    return faults.stream().anyMatch(fault -> nanos < fault.endNanos);
  }

  private long nanosBefore(long nanos, long[] gapNanosBefore) {
    int last = acknowledgedNanos.countUpTo(nanos) - 1;
    long lastNanos = acknowledgedNanos.get(last);
    boolean stalled =
        last + 1 == acknowledgedNanos.size() || gapNanosBefore[last + 1] > gapNanosBefore[last];
    return (stalled ? lastNanos : nanos) - gapNanosBefore[last];
  }
}
