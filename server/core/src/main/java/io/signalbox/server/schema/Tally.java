package io.signalbox.server.schema;

import java.util.Collection;
import java.util.stream.IntStream;

/**
 * What a connection knew of its client's watches, which tells the next one what list to expect. It
 * is of use only if the client comes back with the same zxid.
 *
 * @param isFinal the connection had ended, and so fired no watch afterwards
 * @param answeredZxid that of the last reply
 * @param held how many watches had not fired, or {@link #UNKNOWN}
 * @param openLists how many connections in a row had ended before their lists did
 * @param filter a Bloom filter of the watches that had not fired, or whose events no reply had
 *     followed
 */
public record Tally(
    long epoch, boolean isFinal, long answeredZxid, int held, int openLists, byte[] filter) {
  public static final int UNKNOWN = -1;

  /** So one spent watch in 25,000 passes for held, which can only make its client wait. */
  private static final int BYTES_A_WATCH = 3;

  private static final int PROBES = 8;
  private static final int MAX_FILTER_BYTES = 64 * 1024;

  public static byte[] filterOf(Collection<Watch> watches) {
    byte[] filter = new byte[Math.min(MAX_FILTER_BYTES, BYTES_A_WATCH * (watches.size() + 1))];
    for (Watch watch : watches) {
      bitsOf(watch, filter)
          .forEach(bit -> filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE)));
    }
    return filter;
  }

  /** Whether the connection never learned which of its predecessors' watches were held. */
  public boolean isPartial() {
    return held == UNKNOWN;
  }

  /** False only if the client cannot hold it. */
  public boolean mayHold(Watch watch) {
    return bitsOf(watch, filter)
        .allMatch(bit -> ((filter[bit / Byte.SIZE] >> (bit % Byte.SIZE)) & 1) == 1);
  }

  private static IntStream bitsOf(Watch watch, byte[] filter) {
    long fingerprint = WatchFilter.fingerprint(watch);
    return IntStream.range(0, PROBES)
        .map(probe -> Math.floorMod(Hashes.mix(fingerprint + probe), filter.length * Byte.SIZE));
  }
}
