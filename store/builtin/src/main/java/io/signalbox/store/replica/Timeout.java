package io.signalbox.store.replica;

/**
 * How many ticks to wait for a large answer, learned from the answers so far. With a fixed wait, a
 * narrow link fills with copies of what is still on its way, and then delivers nothing in time.
 */
final class Timeout {
  private final int leastTicks;
  private final int mostTicks;
  private int ticks;

  Timeout(int leastTicks, int mostTicks) {
    this.leastTicks = leastTicks;
    this.mostTicks = mostTicks;
    this.ticks = leastTicks;
  }

  int ticks() {
    return ticks;
  }

  void onExpired() {
    ticks = Math.min(mostTicks, 2 * ticks);
  }

  /** It falls slowly, because a quick answer may only have been a small one. */
  void onAnswered(long tookTicks) {
    long wanted = Math.max(2 * Math.min(tookTicks, ticks), ticks * 7L / 8);
    ticks = Math.clamp(wanted, leastTicks, mostTicks);
  }
}
