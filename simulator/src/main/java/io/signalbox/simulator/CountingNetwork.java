package io.signalbox.simulator;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts what a store node tells its peers, which shows elections, trimming and copying. */
final class CountingNetwork implements Network {
  private final Network network;
  private final Counters counters;

  /** By a message's first byte, since decoding every one would double the cost of a run. */
  private final Map<Byte, String> names = new HashMap<>();

  CountingNetwork(Network network, Counters counters) {
    this.network = network;
    this.counters = counters;
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    return new CountingLink(network.connect(loop, address, maxFrameBytes, receiver));
  }

  private static String nameOf(ByteBuffer frame) {
    Message message = RecordCodec.decode(frame.duplicate());
    return "store message: " + message.getClass().getSimpleName();
  }

  private final class CountingLink implements Link {
    private final Link link;

    CountingLink(Link link) {
      this.link = link;
    }

    @Override
    public void send(ByteBuffer frame) {
      counters.count(names.computeIfAbsent(frame.get(frame.position()), _ -> nameOf(frame)));
      link.send(frame);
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
