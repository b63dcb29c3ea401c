package io.signalbox.cli.warm;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a scratch store's nodes know each other's addresses before they listen. Each address stands
 * for some free port on loopback, so they can reach nobody but each other.
 */
public final class ScratchNetwork implements Network {
  /** To listen here takes a free port, and to connect here fails. */
  private static final Address NO_PORT = new Address("127.0.0.1", 0);

  private final Network real;
  private final Map<Address, Address> bound = new ConcurrentHashMap<>();

  public ScratchNetwork(Network real) {
    this.real = real;
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    Listener listener = real.listen(NO_PORT, maxFrameBytes, acceptors);
    bound.put(address.port() == 0 ? listener.address() : address, listener.address());
    return listener;
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    return real.connect(loop, bound.getOrDefault(address, NO_PORT), maxFrameBytes, receiver);
  }
}
