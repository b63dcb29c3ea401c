package io.signalbox.store.order;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.TransactionHeaders;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far essential transactions may take the data past its high-water mark. Deletes leave their
 * events in the store for a while, and without a second mark those could run it out of memory. New
 * sessions and their locks go on until a third mark, which leaves room to repair a node
 * (journal/bugs/capacity/bug-a-crowd-of-sessions-outgrows-a-full-store.md).
 */
public final class Headroom {
  /** What an operator is told past the third mark. */
  public static final String REFUSAL =
      "so full that it refuses new sessions and ephemerals. Delete znodes with 'signalbox tree rm',"
          + " which needs no session, or raise store.memory and restart the store nodes in turn";

  private static final Logger LOG = LoggerFactory.getLogger(Headroom.class);

  /** Each is a multiple of the first mark. A node that has lost its disk copies up to 1.36. */
  private static final double SECOND_MARK = 1.2;

  private static final double THIRD_MARK = 1.3;

  /** By the fullest node. */
  enum Use {
    BELOW_SECOND_MARK,
    PAST_SECOND_MARK,
    PAST_THIRD_MARK;

    boolean refuses(TransactionHeaders transaction) {
      return this != BELOW_SECOND_MARK
          && (transaction.isDeferrable()
              || (this == PAST_THIRD_MARK && transaction.isLastResort()));
    }
  }

  private final long ownMarkBytes;

  /** Of the nodes that are full: what each held when it was first seen to be. */
  private final Map<Integer, Long> fullAtBytes = new HashMap<>();

  private boolean hasWarned;

  Headroom(long ownMarkBytes) {
    this.ownMarkBytes = ownMarkBytes;
  }

  /**
   * Whether a leader with this view refuses new sessions, by the nodes that have told their marks.
   */
  public static boolean isPastThirdMark(GossipView view) {
    return new Headroom(Long.MAX_VALUE).fullestIn(view) > THIRD_MARK;
  }

  Use useIn(GossipView view) {
    double most = fullestIn(view);
    if (most > THIRD_MARK && !hasWarned) {
      LOG.warn("The store is {}", REFUSAL);
    }
    hasWarned = most > (hasWarned ? SECOND_MARK : THIRD_MARK);
    if (most > THIRD_MARK) {
      return Use.PAST_THIRD_MARK;
    }
    return most > SECOND_MARK ? Use.PAST_SECOND_MARK : Use.BELOW_SECOND_MARK;
  }

  /** As a multiple of its first mark, or zero if no node is full. */
  private double fullestIn(GossipView view) {
    double most = 0;
    for (Map.Entry<Integer, Report> each : view.reports().entrySet()) {
      Report.Data data = each.getValue().data();
      if (view.hasFullMemory(each.getKey())) {
        long mark = markOf(each.getKey(), data, view);
        most = Math.max(most, data.usedBytes() / (double) Math.max(1, mark));
      } else {
        fullAtBytes.remove(each.getKey());
      }
    }
    return most;
  }

  /** Until a node has told its capacity, the mark is a low guess. */
  private long markOf(int node, Report.Data data, GossipView view) {
    long fullAt = fullAtBytes.computeIfAbsent(node, _ -> data.usedBytes());
    Message.Capacity told = view.capacities().byNode().get(node);
    return told == null ? Math.min(ownMarkBytes, fullAt) : told.dataBytes();
  }
}
