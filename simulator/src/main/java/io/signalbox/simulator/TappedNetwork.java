package io.signalbox.simulator;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** Shows the tap each frame that is sent on a link that its user opened, and that link. */
record TappedNetwork(Network network, BiConsumer<Link, ByteBuffer> tap) implements Network {
  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    return new TappedLink(network.connect(loop, address, maxFrameBytes, receiver), tap);
  }

  private record TappedLink(Link link, BiConsumer<Link, ByteBuffer> tap) implements Link {
    @Override
    public void send(ByteBuffer frame) {
      link.send(frame);
      tap.accept(link, frame);
    }

    @Override
    public boolean isWritable() {
      return link.isWritable();
    }

    @Override
    public long quietNanos() {
      return link.quietNanos();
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
