package io.signalbox.server.flow;

/**
 * The rule by which clients share a pool. Its first half goes to whoever asks. After that, the more
 * a client has, the sooner it is refused: each halving of its holding opens another thirty-second
 * of the pool to it. So it takes thousands of greedy clients to shut out a modest one, and nobody
 * has to know how many clients there are.
 */
public final class FairShare {
  private static final int HALVINGS = 16;

  private FairShare() {}

  /** Whether a client may have so much, while the pool's clients have so much in all. */
  public static boolean admits(long own, long used, long capacity) {
    if (used < capacity / 2) {
      return true;
    }
    int halvings = Long.SIZE - 1 - Long.numberOfLeadingZeros(capacity / Math.max(1, own));
    return used < capacity / 2 + capacity / 2 * Math.clamp(halvings, 0, HALVINGS) / HALVINGS;
  }
}
