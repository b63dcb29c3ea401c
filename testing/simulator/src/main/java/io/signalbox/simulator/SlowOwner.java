package io.signalbox.simulator;

import io.signalbox.runtime.SlowSender;
import java.time.Duration;

/**
 * A server is slow enough to withdraw, while all clients keep rushing at one parent. So batches are
 * on their way to it, and committing there, as its nodes pass to another.
 */
record SlowOwner(World world, Episodes episodes, Runnable rush) {
  private static final Duration AFTERMATH = Duration.ofMillis(500);
  private static final Duration RUSH_INTERVAL = Duration.ofMillis(300);

  /** They last until the server has withdrawn. */
  private static final int RUSHES = 8;

  void strike(ServerMachine server) {
    if (server.claimed) {
      return;
    }
    server.claimed = true;
    Duration delay = world.dice().millis(20, 250);
    Duration length = world.dice().millis(2000, 6000);
    boolean isLink = world.dice().oneIn(2);
    if (isLink) {
      world.network().setSlowSender(server.name, new SlowSender(delay, 0));
    } else {
      Duration period = delay.plus(world.dice().millis(10, 300));
      for (long pause = 0; pause < length.dividedBy(period); pause++) {
        world.simulation().after(period.multipliedBy(pause), server.process()::pause);
        world.simulation().after(period.multipliedBy(pause).plus(delay), server.process()::resume);
      }
    }
    for (int i = 0; i < RUSHES; i++) {
      world.simulation().after(RUSH_INTERVAL.multipliedBy(i), rush);
    }
    episodes.begin(
        "slow owner",
        "%s by %s of %d ms".formatted(server.name, isLink ? "a link" : "pauses", delay.toMillis()),
        server.reach(),
        0,
        length,
        AFTERMATH,
        () -> {
          world.network().setSlowSender(server.name, SlowSender.NONE);
          server.claimed = false;
        });
  }
}
