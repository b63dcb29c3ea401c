package io.signalbox.server.serve;

import io.signalbox.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The calls of one connection for which its loop had no room, and which wait for their turn to be
 * told so. Only their xids are kept, in runs, so a client can go on sending and be heard.
 */
final class RefusedCalls {
  /** With its place in the queue. */
  private static final int RUN_BYTES = 32;

  /** Calls with consecutive xids and equal replies. */
  private static final class Run {
    private final Reply reply;
    private int firstXid;
    private int count;

    Run(int firstXid, Reply reply) {
      this.firstXid = firstXid;
      this.reply = reply;
    }
  }

  private final Deque<Run> runs = new ArrayDeque<>(2);
  private long heldBytes;

  void add(int xid, Reply reply) {
    if (!(runs.peekLast() instanceof Run last
        && last.firstXid + last.count == xid
        && last.reply.error() == reply.error()
        && Arrays.equals(last.reply.body(), reply.body()))) {
      runs.add(new Run(xid, reply));
      heldBytes += bytesOf(runs.getLast());
    }
    runs.getLast().count++;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  Reply oldestReply() {
    return runs.getFirst().reply;
  }

  /** Takes out the oldest, and gives its xid. */
  int remove() {
    Run first = runs.getFirst();
    if (--first.count == 0) {
      heldBytes -= bytesOf(runs.remove());
    }
    return first.firstXid++;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Only a multi's reply is an object of its own. */
  private static int bytesOf(Run run) {
    int bodyBytes = run.reply.body().length;
    return bodyBytes == 0 ? RUN_BYTES : 2 * RUN_BYTES + bodyBytes;
  }
}
