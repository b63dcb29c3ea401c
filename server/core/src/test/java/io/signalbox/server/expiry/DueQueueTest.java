package io.signalbox.server.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.clock.StoreClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** However many sessions are nearly due, to ask for the next costs little. */
class DueQueueTest {
  private static final long MILLI = 1_000_000;
  private static final int CROWD = 10_000;

  private final StoreClock clock = new StoreClock(Duration.ofSeconds(10));
  private final DueQueue<Silent> queue = new DueQueue<>(clock);
  private long version;
  private long nowNanos;
  private int looks;

  @Test
  void aCrowdGetsNewPlacesOnlyOnceAfterAStall() {
    tickAfter(100);
    for (int i = 0; i < CROWD; i++) {
      queue.add(new Silent(501));
    }
    tickAfter(2000);
    looks = 0;

    for (int i = 0; i < 100; i++) {
      assertThat(queue.poll(0)).isNull();
    }

    assertThat(looks).isLessThan(3 * CROWD);
    tickAfter(1);
    for (int i = 0; i < CROWD; i++) {
      assertThat(queue.poll(0)).isNotNull();
    }
  }

  @Test
  void oneThatAStallHasSparedHoldsUpNoLaterOne() {
    tickAfter(100);
    queue.add(new Silent(2000));
    tickAfter(2000);
    Silent later = new Silent(100);
    queue.add(later);
    tickAfter(100);

    assertThat(queue.poll(0)).isSameAs(later);
    assertThat(queue.poll(0)).isNull();
    assertThat(queue.poll(1400 * MILLI)).isNotNull();
  }

  @Test
  void oneThatWaitsNoMoreIsDropped() {
    tickAfter(100);
    Silent first = new Silent(100);
    Silent second = new Silent(200);
    queue.add(second);
    queue.add(first);
    assertThat(queue.peek()).isSameAs(first);

    first.isWaiting = false;

    assertThat(queue.peek()).isSameAs(second);
    assertThat(queue.size()).isOne();
  }

  private void tickAfter(int millis) {
    nowNanos += millis * MILLI;
    clock.tick(++version, nowNanos);
  }

  private final class Silent implements DueQueue.Item {
    private final long heartbeat = version;
    private final long lifetimeNanos;
    private boolean isWaiting = true;

    Silent(int lifetimeMillis) {
      this.lifetimeNanos = lifetimeMillis * MILLI;
    }

    @Override
    public long leftNanos() {
      looks++;
      return lifetimeNanos - clock.nanosSince(heartbeat);
    }

    @Override
    public boolean isWaiting() {
      return isWaiting;
    }
  }
}
