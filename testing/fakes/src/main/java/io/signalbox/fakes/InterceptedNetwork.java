package io.signalbox.fakes;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Puts somebody between its user and each link that the user opens.
 *
 * @param senders gives, for a new link and its loop, what is called in place of the link's send
 */
public record InterceptedNetwork(
    Network network, BiFunction<Loop, Link, Consumer<ByteBuffer>> senders) implements Network {
  /** Sends each frame as ever, and then shows the tap the frame and its link. */
  public static Network tapping(Network network, BiConsumer<Link, ByteBuffer> tap) {
    return new InterceptedNetwork(
        network,
        (_, link) ->
            frame -> {
              link.send(frame);
              tap.accept(link, frame);
            });
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    Link link = network.connect(loop, address, maxFrameBytes, receiver);
    return new InterceptedLink(link, senders.apply(loop, link));
  }

  private record InterceptedLink(Link link, Consumer<ByteBuffer> sender) implements Link {
    @Override
    public void send(ByteBuffer frame) {
      sender.accept(frame);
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

    @Override
    public boolean hasConnected() {
      return link.hasConnected();
    }
  }
}
