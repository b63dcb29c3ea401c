package io.signalbox.server.write;

import java.util.Arrays;

/**
 * The zxids of a session's last few write batches, by which it tells others' changes from its own.
 */
final class OwnWrites {
  private static final int BATCHES = 6;

  /** For each batch, its first zxid and the one after its last. */
  private final long[] ranges = new long[2 * BATCHES];

  /** It knows all of the session's changes after this. */
  private long since;

  private int next;

  OwnWrites(long since) {
    this.since = since;
    Arrays.fill(ranges, since);
  }

  void add(long firstZxid, int count) {
    since = Math.max(since, ranges[next + 1]);
    ranges[next] = firstZxid;
    ranges[next + 1] = firstZxid + count;
    next = (next + 2) % ranges.length;
  }

  /** False if the change is too old to tell. */
  boolean isAnothers(long zxid) {
    for (int at = 0; at < ranges.length; at += 2) {
      if (ranges[at] <= zxid && zxid < ranges[at + 1]) {
        return false;
      }
    }
    return zxid > since;
  }
}
