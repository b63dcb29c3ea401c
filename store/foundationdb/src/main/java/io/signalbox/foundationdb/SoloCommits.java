package io.signalbox.foundationdb;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * One handle's commits that would each need a batch of their own, because no status has shown the
 * proxies since a recovery. A proxy makes few batches a second, so only a few such commits are
 * under way. The rest wait here, where what keeps sessions alive can pass them.
 */
final class SoloCommits {
  private static final int MAX_UNDER_WAY = 2;

  /** So many urgent ones go before one other does. */
  private static final int URGENT_IN_A_ROW = 3;

  /** Its version has then too little life left, and its caller may have better things to send. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** How soon those that wait learn of a status. */
  private static final Duration CHECK = Duration.ofMillis(50);

  /**
   * @param mayShare whether it no longer needs a batch of its own
   * @param send must lead to a call of {@link #leave}
   */
  record Commit(BooleanSupplier mayShare, Runnable send, Runnable refuse) {}

  private record Waiter(Commit commit, long sinceNanos) {}

  private final Loop loop;
  private final Deque<Waiter> urgent = new ArrayDeque<>();
  private final Deque<Waiter> ordinary = new ArrayDeque<>();
  private int underWay;
  private int urgentInARow;
  private boolean isCheckScheduled;

  SoloCommits(Loop loop) {
    this.loop = loop;
  }

  void await(boolean isUrgent, Commit commit) {
    (isUrgent ? urgent : ordinary).add(new Waiter(commit, loop.nowNanos()));
    advance();
  }

  void leave() {
    underWay--;
    advance();
  }

  private void advance() {
    release(urgent);
    release(ordinary);
    while (underWay < MAX_UNDER_WAY && hasWaiting()) {
      boolean isUrgent =
          ordinary.isEmpty() || (!urgent.isEmpty() && urgentInARow < URGENT_IN_A_ROW);
      urgentInARow = isUrgent ? Math.min(URGENT_IN_A_ROW, urgentInARow + 1) : 0;
      send((isUrgent ? urgent : ordinary).remove());
    }
    if (hasWaiting() && !isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(CHECK, this::check);
    }
  }

  private void release(Deque<Waiter> line) {
    while (line.peek() instanceof Waiter first) {
      if (first.commit.mayShare.getAsBoolean()) {
        send(line.remove());
      } else if (loop.nowNanos() - first.sinceNanos >= PATIENCE.toNanos()) {
        loop.execute(line.remove().commit.refuse);
      } else {
        return;
      }
    }
  }

  private void send(Waiter waiter) {
    underWay++;
    waiter.commit.send.run();
  }

  private boolean hasWaiting() {
    return !urgent.isEmpty() || !ordinary.isEmpty();
  }

  private void check() {
    isCheckScheduled = false;
    advance();
  }
}
