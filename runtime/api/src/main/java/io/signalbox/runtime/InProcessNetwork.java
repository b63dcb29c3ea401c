package io.signalbox.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A network whose links to its own ports pass no socket, and so no TLS either. Those ports are open
 * to other processes as usual. Any loop may use it. See
 * journal/decisions/operations/one-process-for-both-roles.md.
 */
public final class InProcessNetwork implements Network {
  private record Port(int maxFrameBytes, List<Acceptor> acceptors, AtomicInteger accepted) {}

  private final Network real;
  private final Map<Address, Port> ports = new ConcurrentHashMap<>();

  public InProcessNetwork(Network real) {
    this.real = real;
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    Listener listener = real.listen(address, maxFrameBytes, acceptors);
    Address name = new Address(address.host(), listener.address().port());
    Port port = new Port(maxFrameBytes, acceptors, new AtomicInteger());
    ports.put(name, port);
    return new Listener() {
      @Override
      public Address address() {
        return listener.address();
      }

      @Override
      public Room room() {
        return listener.room();
      }

      @Override
      public void close() {
        ports.remove(name, port);
        listener.close();
      }
    };
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    if (!(ports.get(address) instanceof Port port)) {
      return real.connect(loop, address, maxFrameBytes, receiver);
    }
    int turn = Math.floorMod(port.accepted.getAndIncrement(), port.acceptors.size());
    return InProcessLink.connect(
        loop, address, maxFrameBytes, receiver, port.acceptors.get(turn), port.maxFrameBytes);
  }
}
