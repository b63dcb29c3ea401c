package io.signalbox.netty.cores;

import java.util.function.Consumer;

/**
 * Decides once a second whether a process's cores are so idle that its loops may spend some on
 * polling. That takes some of the idle time itself, so it takes more to begin than to go on.
 */
final class SpareCores {
  private static final double IDLE_TO_BEGIN = 0.7;
  private static final double IDLE_TO_GO_ON = 0.5;

  /** With fewer, one loop that polled would end the polling. */
  private static final int MIN_CORES = 4;

  private final int cores;
  private final Consumer<Boolean> listener;
  private boolean areLeft;

  /** The listener hears each decision. */
  SpareCores(int cores, Consumer<Boolean> listener) {
    this.cores = cores;
    this.listener = listener;
  }

  /** Takes the part of the last second in which the cores were idle. */
  void after(double idle) {
    areLeft = cores >= MIN_CORES && idle >= (areLeft ? IDLE_TO_GO_ON : IDLE_TO_BEGIN);
    listener.accept(areLeft);
  }
}
