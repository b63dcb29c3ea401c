package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * While it is on, loses, repeats and reorders single messages on the links that a node makes, which
 * are those to its peers. One link never does that, but an old link and its successor can.
 */
record UnrulyNetwork(Network network, RandomGenerator random, BooleanSupplier isOn)
    implements Network {
  private static final int ONE_IN = 20;

  /** Delays are spread evenly over the powers of two up to this: two seconds, or a few terms. */
  private static final int MAX_DELAY_NANOS_BITS = 31;

  private static final int MIN_DELAY_NANOS_BITS = 18;

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    return new UnrulyLink(loop, network.connect(loop, address, maxFrameBytes, receiver), this);
  }

  private static final class UnrulyLink implements Link {
    private final Loop loop;
    private final Link link;
    private final UnrulyNetwork owner;
    private boolean greeted;

    UnrulyLink(Loop loop, Link link, UnrulyNetwork owner) {
      this.loop = loop;
      this.link = link;
      this.owner = owner;
    }

    @Override
    public void send(ByteBuffer frame) {
      boolean mayHarm = greeted && owner.isOn.getAsBoolean();
      greeted = true;
      if (!mayHarm || owner.random.nextInt(ONE_IN) > 0) {
        link.send(frame);
        return;
      }
      for (int copies = owner.random.nextInt(3); copies > 0; copies--) {
        int bits = owner.random.nextInt(MIN_DELAY_NANOS_BITS, MAX_DELAY_NANOS_BITS + 1);
        loop.schedule(Duration.ofNanos(owner.random.nextLong(1L << bits)), () -> link.send(frame));
      }
    }

    @Override
    public boolean isWritable() {
      return link.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
      link.setReading(reading);
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public Address peer() {
      return link.peer();
    }
  }
}
