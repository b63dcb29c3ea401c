package io.signalbox.cli.local;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.netty.cores.CoreShare;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a local cluster, which {@code up} saves for the other verbs. From the first port on
 * come the servers' client ports, then their peer ports, then the store nodes' ports, and last the
 * HTTP ports of the servers and of the store nodes. A node that is added takes the ports after
 * those.
 *
 * @param removed the nodes that it once had, whose names are never used again
 */
record LocalPlan(int firstPort, String javaOptions, List<Slot> slots, List<Slot> removed) {
  static final String HOST = "127.0.0.1";

  private static final int PORTS = 100;
  private static final int COMBINED_PORTS = 4;
  private static final String TOO_MANY =
      "a local cluster has 100 ports: two a store node, three a server, four with --combined";

  /** What a node is. */
  enum Kind {
    STORE,
    SERVER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One node's place.
   *
   * @param zone empty if the cluster has none
   * @param offsets of its ports from the first: its own, that for HTTP, and a server's peer port. A
   *     store node with a server inside has all those, and then the port for clients
   * @param isWithoutData whether it is a store node that keeps only the order log
   */
  record Slot(Kind kind, int number, String zone, List<Integer> offsets, boolean isWithoutData) {
    String name() {
      return kind + "-" + number;
    }

    boolean isCombined() {
      return offsets.size() == COMBINED_PORTS;
    }

    boolean hasServer() {
      return kind == Kind.SERVER || isCombined();
    }
  }

  LocalPlan {
    if (firstPort < 1 || firstPort > 0x10000 - PORTS) {
      throw new CommandFailure("--port must be from 1 to " + (0x10000 - PORTS));
    }
  }

  /**
   * What {@code up} is asked for.
   *
   * @param withoutData how many of the last store nodes of a new cluster hold no data
   * @param zones zero for none
   */
  record Requested(
      int stores,
      int withoutData,
      boolean isCombined,
      int servers,
      int zones,
      int firstPort,
      String javaOptions) {
    private static final int MAX_ZONES = 26;

    Requested {
      if (stores < 0
          || servers < 0
          || (isCombined ? COMBINED_PORTS : 2L) * stores + 3L * servers > PORTS) {
        throw new CommandFailure(TOO_MANY);
      }
      if (withoutData < 0 || (withoutData > 0 && withoutData >= stores)) {
        throw new CommandFailure("--without-data must be from 0 to less than --stores");
      }
      if (zones < 0 || zones > MAX_ZONES) {
        throw new CommandFailure("--zones must be from 0 to " + MAX_ZONES);
      }
    }

    private String zoneOf(int index) {
      return zones == 0 ? "" : Character.toString('a' + index % zones);
    }
  }

  /**
   * Lays out a cluster.
   *
   * @param earlier the plan of the data that is there. Its store nodes keep their names and ports,
   *     since a disk may not take another member's address, and their zones unless the request has
   *     some.
   */
  static LocalPlan of(Requested requested, Optional<LocalPlan> earlier) {
    List<Slot> kept =
        earlier.stream()
            .flatMap(it -> it.slots(Kind.STORE).stream())
            .map(it -> withPorts(it, it.offsets.subList(0, 2)))
            .toList();
    Iterator<Integer> free = IntStream.range(0, PORTS).filter(it -> !takes(kept, it)).iterator();
    int newStores = requested.stores - kept.size();
    List<Integer> combinedPorts = take(free, requested.isCombined ? requested.stores : 0);
    List<Integer> clientPorts = take(free, requested.servers);
    List<Integer> peerPorts = take(free, requested.servers);
    List<Integer> storePorts = take(free, newStores);
    List<Integer> serverHttpPorts = take(free, requested.servers);
    List<Integer> storeHttpPorts = take(free, newStores);

    List<Slot> slots = new ArrayList<>();
    for (Slot old : kept) {
      String zone = requested.zones == 0 ? old.zone : requested.zoneOf(slots.size());
      slots.add(new Slot(Kind.STORE, old.number, zone, old.offsets, old.isWithoutData));
    }
    for (int i = 0; i < newStores; i++) {
      List<Integer> offsets = List.of(storePorts.get(i), storeHttpPorts.get(i));
      boolean isWithoutData = i >= newStores - requested.withoutData;
      slots.add(new Slot(Kind.STORE, i + 1, requested.zoneOf(i), offsets, isWithoutData));
    }
    for (int i = 0; i < combinedPorts.size(); i++) {
      List<Integer> offsets = new ArrayList<>(slots.get(i).offsets);
      offsets.addAll(take(free, 1));
      offsets.add(combinedPorts.get(i));
      slots.set(i, withPorts(slots.get(i), offsets));
    }
    for (int i = 0; i < requested.servers; i++) {
      List<Integer> offsets = List.of(clientPorts.get(i), serverHttpPorts.get(i), peerPorts.get(i));
      slots.add(new Slot(Kind.SERVER, i + 1, requested.zoneOf(i), offsets, false));
    }
    return new LocalPlan(
        requested.firstPort,
        requested.javaOptions,
        slots,
        earlier.map(LocalPlan::removed).orElse(List.of()));
  }

  static LocalPlan read(Path file) {
    try {
      return Json.parse(Files.readString(file), LocalPlan.class);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    }
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(file, Json.of(this));
  }

  List<Slot> slots(Kind kind) {
    return slots.stream().filter(slot -> slot.kind == kind).toList();
  }

  /**
   * Empty on FoundationDB, whose processes would not keep to the store's share, or if one has both
   * roles.
   */
  Optional<CoreShare> coreShare(Slot slot) {
    List<Slot> servers = slots(Kind.SERVER);
    if (slots.stream().anyMatch(Slot::isCombined)) {
      return Optional.empty();
    } else if (slot.kind == Kind.STORE) {
      return Optional.of(CoreShare.STORE);
    }
    return servers.size() == slots.size() ? Optional.empty() : Optional.of(CoreShare.SERVERS);
  }

  List<Address> addresses(Kind kind) {
    return slots(kind).stream().map(this::address).toList();
  }

  Address address(Slot slot) {
    return at(slot.offsets.get(0));
  }

  List<Address> clientAddresses() {
    return slots.stream().filter(Slot::hasServer).map(this::clientAddress).toList();
  }

  /** For a slot that has a server. */
  Address clientAddress(Slot slot) {
    return slot.isCombined() ? at(slot.offsets.getLast()) : address(slot);
  }

  Address httpAddress(Slot slot) {
    return at(slot.offsets.get(1));
  }

  Address peerAddress(Slot slot) {
    return at(slot.offsets.get(2));
  }

  /** A place for one more node. It takes a removed node's ports only once the others run out. */
  Slot newSlot(Kind kind, Optional<String> zone, boolean isWithoutData) {
    int highest =
        Stream.concat(slots.stream(), removed.stream())
            .filter(slot -> slot.kind == kind)
            .mapToInt(Slot::number)
            .max()
            .orElse(0);
    Iterator<Integer> free =
        IntStream.range(0, PORTS)
            .boxed()
            .sorted(Comparator.comparing(it -> takes(removed, it)))
            .filter(it -> !takes(slots, it) && isFree(at(it)))
            .iterator();
    List<Integer> offsets = take(free, kind == Kind.STORE ? 2 : 3);
    return new Slot(
        kind, highest + 1, zone.orElseGet(() -> emptiestZone(kind)), offsets, isWithoutData);
  }

  LocalPlan with(Slot slot) {
    return new LocalPlan(
        firstPort, javaOptions, Stream.concat(slots.stream(), Stream.of(slot)).toList(), removed);
  }

  LocalPlan without(String name) {
    List<Slot> gone = slots.stream().filter(slot -> slot.name().equals(name)).toList();
    return new LocalPlan(
        firstPort,
        javaOptions,
        slots.stream().filter(slot -> !gone.contains(slot)).toList(),
        Stream.concat(removed.stream(), gone.stream()).toList());
  }

  private String emptiestZone(Kind kind) {
    return Stream.concat(slots.stream(), removed.stream())
        .map(Slot::zone)
        .filter(zone -> !zone.isEmpty())
        .sorted()
        .min(
            Comparator.comparingLong(
                zone -> slots(kind).stream().filter(slot -> slot.zone.equals(zone)).count()))
        .orElse("");
  }

  private Address at(int offset) {
    return new Address(HOST, firstPort + offset);
  }

  private static Slot withPorts(Slot slot, List<Integer> offsets) {
    return new Slot(slot.kind, slot.number, slot.zone, offsets, slot.isWithoutData);
  }

  private static boolean takes(List<Slot> some, int offset) {
    return some.stream().anyMatch(slot -> slot.offsets.contains(offset));
  }

  private static List<Integer> take(Iterator<Integer> free, int count) {
    List<Integer> taken = new ArrayList<>();
    while (taken.size() < count) {
      if (!free.hasNext()) {
        throw new CommandFailure(TOO_MANY);
      }
      taken.add(free.next());
    }
    return taken;
  }

  /** Something else may have been put on the ports that {@code up} left free. */
  private static boolean isFree(Address address) {
    try (var _ = new ServerSocket(address.port(), 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
