package io.signalbox.fakes;

import io.signalbox.fakes.Simulation.Process;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.SlowSender;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * TCP between named hosts, in a {@link Simulation}. Frames take a seeded time and keep their order
 * within a link. A cut is silent: nothing is lost or reported, and what waited arrives after the
 * heal. A killed process's ports and links close, as its operating system would close them; for a
 * machine that vanishes, {@link #isolate} it first.
 */
public final class SimulatedNetwork {
  /** TCP notices a heal only when it next retransmits. */
  private static final Duration MAX_RETRANSMIT_DELAY = Duration.ofMillis(200);

  private static final int PACKET_BYTES = 1400;

  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final Simulation simulation;
  private final Map<Address, Port> ports = new HashMap<>();
  private final Set<SimulatedLink> links = new LinkedHashSet<>();
  private final Set<Process> watched = new HashSet<>();
  private final Set<Route> cuts = new HashSet<>();
  private final Set<Route> narrow = new HashSet<>();
  private final Set<String> isolated = new HashSet<>();
  private final Map<Route, Duration> distances = new HashMap<>();
  private final Map<String, SlowSender> slowSenders = new HashMap<>();
  private final Map<String, Duration> intakeDelays = new HashMap<>();
  private final Map<String, Link.Place> places = new HashMap<>();
  private long minDelayNanos = Duration.ofNanos(50_000).toNanos();
  private long maxDelayNanos = Duration.ofNanos(500_000).toNanos();
  private int ephemeralPortsUsed;

  public SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** The network as the processes of one host see it. They listen on addresses with its name. */
  public Network host(String name) {
    return new HostView(name);
  }

  /** Sets the range of one-way delays for what is sent from now on: at first, 0.05 to 0.5 ms. */
  public void setDelay(Duration min, Duration max) {
    minDelayNanos = min.toNanos();
    maxDelayNanos = max.toNanos();
  }

  /** Adds so much to the delay between two hosts from now on, each way. */
  public void setDistance(String one, String other, Duration delay) {
    distances.put(new Route(one, other), delay);
    distances.put(new Route(other, one), delay);
  }

  /** Delays or loses what a host sends to others from now on. Healing does not end this. */
  public void setSlowSender(String host, SlowSender fault) {
    slowSenders.put(host, fault);
  }

  /** From now on a host takes in each new link only after this long, as behind a flood of them. */
  public void delayNewLinks(String host, Duration delay) {
    intakeDelays.put(host, delay);
  }

  /** From now on that is all the room that a host has for a link. */
  public void setPlace(String host, Link.Place place) {
    places.put(host, place);
  }

  Link.Place placeAt(String host) {
    return places.getOrDefault(host, Link.Place.ORDINARY);
  }

  /** For good, a frame that fills a packet stops its link in one direction, as a wrong MTU does. */
  public void loseLargePackets(String from, String to) {
    narrow.add(new Route(from, to));
  }

  /**
   * Limits what one end of one link sends: to nothing with zero, and not at all with {@link
   * Long#MAX_VALUE}. Healing does not end this.
   */
  public void throttle(Link link, long bytesPerSecond) {
    ((SimulatedLink) link).throttle(bytesPerSecond);
  }

  /** The same for what the other end sends. */
  public void throttleIncoming(Link link, long bytesPerSecond) {
    throttle(((SimulatedLink) link).other(), bytesPerSecond);
  }

  /** Lets the other end's kernel hold all that it sends, so that it stays writable. */
  public void bufferIncoming(Link link) {
    ((SimulatedLink) link).other().enlargeBuffer();
  }

  /** Stops all traffic between two hosts. */
  public void cut(String one, String other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  /** Stops frames in one direction, and new links in both, since a handshake needs both. */
  public void cutOneWay(String from, String to) {
    cuts.add(new Route(from, to));
  }

  /** Stops all traffic between a host and every other. */
  public void isolate(String host) {
    isolated.add(host);
  }

  /** Ends the cuts between two hosts. */
  public void heal(String one, String other) {
    cuts.remove(new Route(one, other));
    cuts.remove(new Route(other, one));
    retransmit();
  }

  /** Ends a host's isolation, and every cut to or from it. */
  public void heal(String host) {
    isolated.remove(host);
    cuts.removeIf(route -> route.from().equals(host) || route.to().equals(host));
    retransmit();
  }

  public void healAll() {
    isolated.clear();
    cuts.clear();
    retransmit();
  }

  /** Breaks a link. Frames in flight are lost in both directions, and both ends are told. */
  public void reset(Link link) {
    ((SimulatedLink) link).reset();
  }

  /** Resets every link between two hosts. */
  public void reset(String one, String other) {
    select(link -> link.local().host().equals(one) && link.peer().host().equals(other))
        .forEach(SimulatedLink::reset);
  }

  /** The open ends of links on a host, oldest first. */
  public List<Link> linksOf(String host) {
    return List.copyOf(select(link -> link.isOpen() && link.local().host().equals(host)));
  }

  long nextDelayNanos(Address from, Address to) {
    long nanos = simulation.random().nextLong(minDelayNanos, maxDelayNanos + 1);
    if (!distances.isEmpty()) {
      nanos += distances.getOrDefault(new Route(from.host(), to.host()), Duration.ZERO).toNanos();
    }
    SlowSender fault = from.host().equals(to.host()) ? null : slowSenders.get(from.host());
    return fault == null ? nanos : nanos + fault.nextDelayNanos(simulation.random());
  }

  Duration intakeDelay(Address at) {
    return intakeDelays.getOrDefault(at.host(), Duration.ZERO);
  }

  boolean isCut(Address from, Address to) {
    return !(isolated.isEmpty() && cuts.isEmpty())
        && !from.host().equals(to.host())
        && (isolated.contains(from.host())
            || isolated.contains(to.host())
            || cuts.contains(new Route(from.host(), to.host())));
  }

  /** Who takes the next link to this address, or null if nobody listens there. */
  boolean loses(Address from, Address to, int frameBytes) {
    return frameBytes > PACKET_BYTES && narrow.contains(new Route(from.host(), to.host()));
  }

  Acceptance acceptAt(Address address) {
    Port port = ports.get(address);
    return port == null ? null : port.next();
  }

  void forget(SimulatedLink link) {
    links.remove(link);
  }

  private void retransmit() {
    for (SimulatedLink link : select(SimulatedLink::isStalled)) {
      link.retransmitAfter(simulation.random().nextLong(MAX_RETRANSMIT_DELAY.toNanos()));
    }
  }

  private List<SimulatedLink> select(Predicate<SimulatedLink> wanted) {
    return links.stream().filter(wanted).toList();
  }

  private SimulatedLoop watch(Loop loop) {
    SimulatedLoop simulated = (SimulatedLoop) loop;
    Process process = simulated.process();
    if (watched.add(process)) {
      process.onKill(
          () -> {
            watched.remove(process);
            ports.values().removeIf(port -> port.belongsTo(process));
            select(link -> link.belongsTo(process)).forEach(SimulatedLink::die);
          });
    }
    return simulated;
  }

  private int nextEphemeralPort() {
    return FIRST_EPHEMERAL_PORT + ephemeralPortsUsed++ % FIRST_EPHEMERAL_PORT;
  }

  record Acceptance(Network.Acceptor acceptor, int maxFrameBytes) {}

  private record Route(String from, String to) {}

  private final class HostView implements Network {
    private final String name;

    HostView(String name) {
      this.name = name;
    }

    @Override
    public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
      Address bound = address.port() == 0 ? new Address(name, nextEphemeralPort()) : address;
      if (!address.host().equals(name) || ports.containsKey(bound)) {
        throw new UncheckedIOException(new BindException(name + " cannot listen on " + address));
      }
      acceptors.forEach(acceptor -> watch(acceptor.loop()));
      Port port = new Port(bound, maxFrameBytes, List.copyOf(acceptors));
      ports.put(bound, port);
      return port;
    }

    @Override
    public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
      Address local = new Address(name, nextEphemeralPort());
      SimulatedLink near = new SimulatedLink(simulation, SimulatedNetwork.this, local);
      SimulatedLink far = new SimulatedLink(simulation, SimulatedNetwork.this, address);
      links.add(near);
      links.add(far);
      near.connect(far, watch(loop), maxFrameBytes, receiver);
      return near;
    }
  }

  private final class Port implements Network.Listener {
    private final Address address;
    private final int maxFrameBytes;
    private final List<Network.Acceptor> acceptors;
    private int accepted;

    Port(Address address, int maxFrameBytes, List<Network.Acceptor> acceptors) {
      this.address = address;
      this.maxFrameBytes = maxFrameBytes;
      this.acceptors = acceptors;
    }

    Acceptance next() {
      return new Acceptance(acceptors.get(accepted++ % acceptors.size()), maxFrameBytes);
    }

    boolean belongsTo(Process process) {
      return ((SimulatedLoop) acceptors.getFirst().loop()).process() == process;
    }

    @Override
    public Address address() {
      return address;
    }

    @Override
    public void close() {
      ports.remove(address, this);
    }
  }
}
