package io.signalbox.layer;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.session.Admission;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.time.InstantSource;
import java.util.random.RandomGenerator;

/**
 * Serves ZooKeeper's clients on one loop. It keeps nothing that matters, and shares nothing with
 * other loops. A process runs several of these, and one {@link io.signalbox.layer.expiry.Cleaner}.
 */
public final class Server {
  private final Admission admission;

  /** The wall clock only fills in Stats. Passwords are drawn from the random source. */
  public Server(
      Loop loop,
      Store store,
      LayerSettings settings,
      InstantSource wallClock,
      RandomGenerator random,
      MeterRegistry meters) {
    this.admission = new Admission(Access.of(loop, store, settings, wallClock, meters), random);
  }

  /** Takes a client's link, which must belong to this server's loop. */
  public Link.Receiver accept(Link link) {
    return admission.accept(link);
  }
}
