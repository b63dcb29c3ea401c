package io.signalbox.runtime;

import java.util.List;
import java.util.function.Function;

/** Makes {@link Link}s. A frame whose length is negative or over the limit closes its link. */
public interface Network {
  /**
   * Listens until the result is closed, dealing new links out to the acceptors in turn.
   *
   * @throws java.io.UncheckedIOException if the address cannot be bound
   */
  Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors);

  /** Starts to connect, from the given loop. Frames may be sent at once: they wait their turn. */
  Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver);

  /** A loop that takes new links, and the function that it runs on each. */
  record Acceptor(Loop loop, Function<Link, Link.Receiver> accept) {}

  /** A listening port. Closing it leaves the accepted links open. */
  interface Listener extends AutoCloseable {
    /** The address that was bound, which tells the port if port 0 was asked for. */
    Address address();

    /** Any thread may ask. */
    default Room room() {
      return Room.UNBOUNDED;
    }

    @Override
    void close();
  }
}
