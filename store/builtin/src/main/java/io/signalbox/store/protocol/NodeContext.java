package io.signalbox.store.protocol;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.store.layout.Layout;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * What one part of a node works with. The sender and the random source belong to the loop.
 *
 * @param self this node's id
 * @param firstLayout the layout that the store was born with
 */
public record NodeContext(
    int self,
    Layout firstLayout,
    KeyHasher hasher,
    StoreTuning tuning,
    Disk disk,
    Loop loop,
    PeerSender sender,
    RandomGenerator random) {
  /** How often nodes report, ask again and look for work. No call waits for a tick. */
  public static final Duration TICK = Duration.ofMillis(50);

  public NodeContext withSender(PeerSender newSender) {
    return new NodeContext(self, firstLayout, hasher, tuning, disk, loop, newSender, random);
  }
}
