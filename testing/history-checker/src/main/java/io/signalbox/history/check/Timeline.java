package io.signalbox.history.check;

import java.util.List;

/** Relates real time to zxids, and to faults. */
final class Timeline {
  private final List<Transcript.Fault> faults;
  private final List<Call> placedCalls;
  private final long[] leastZxidFrom;

  Timeline(Transcript transcript) {
    faults = transcript.faults;
    placedCalls = transcript.calls.stream().filter(Call::isPlaced).toList();
    leastZxidFrom = new long[placedCalls.size() + 1];
    leastZxidFrom[placedCalls.size()] = Long.MAX_VALUE;
    for (int i = placedCalls.size() - 1; i >= 0; i--) {
      leastZxidFrom[i] = Math.min(leastZxidFrom[i + 1], placedCalls.get(i).reply.zxid());
    }
  }

  /** A zxid no lower than that of anything committed by this time. */
  long zxidCeilingAt(long nanos) {
    return leastZxidFrom[Search.firstAbove(placedCalls, call -> call.sentNanos, nanos)];
  }

  /** The last call to be sent that was answered as of this zxid or an earlier one, or null. */
  Call lastCallThrough(long zxid) {
    int count = Search.firstAbove(placedCalls.size(), index -> leastZxidFrom[index], zxid);
    return count == 0 ? null : placedCalls.get(count - 1);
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

  boolean isUnderFault(long nanos) {
    return faults.stream().anyMatch(fault -> fault.began.nanos() < nanos && nanos < fault.endNanos);
  }

  boolean hasFaultAfter(long nanos) {
    return faults.stream().anyMatch(fault -> nanos < fault.endNanos);
  }
}
