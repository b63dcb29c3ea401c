package io.signalbox.cli.roll;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.runtime.Address;
import io.signalbox.server.inspect.ServerRestarts;
import io.signalbox.server.inspect.ServerRestarts.Look;
import io.signalbox.server.inspect.ServerRestarts.Server;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restarts a cluster a node at a time. For each it waits until the node may stop, has it restarted,
 * sees that it was, and waits until it is back. See
 * journal/decisions/operations/rolling-a-cluster.md.
 */
public final class Roll {
  /** Well under the time that a node takes to start, so that its absence is seen. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A server that has not answered for so long is not merely slow. */
  private static final Duration MAX_ABSENCE = Duration.ofSeconds(30);

  /** A balancer takes a server back only after some checks: by default two, 2 s apart. */
  private static final Duration TIME_FOR_BALANCERS = Duration.ofSeconds(5);

  private final Lookout lookout;
  private final RollOptions options;
  private final Path file;
  private final Consumer<Node> restart;

  /** The servers' processes from before their restarts. One that was only paused is not back. */
  private final Set<ServerMember> oldProcesses = new HashSet<>();

  private int moved;

  private Roll(Lookout lookout, RollOptions options, Path file, Consumer<Node> restart) {
    this.lookout = lookout;
    this.options = options;
    this.file = file;
    this.restart = restart;
  }

  /**
   * Returns once every node has been restarted and is back.
   *
   * @param file keeps its progress until then
   * @param job says what is done to the nodes. Only the same job carries on from that file.
   * @param restart restarts a node, running or not, or throws a {@link CommandFailure}
   */
  public static void run(
      Configuration cluster, RollOptions options, Path file, String job, Consumer<Node> restart) {
    var _ = options.patience();
    String where =
        "%s at %s: "
            .formatted(cluster.get(Settings.CLUSTER_NAME), cluster.get(Settings.STORE_NODES));
    String outcome =
        Lookout.lend(cluster, it -> new Roll(it, options, file, restart).run(where, job));
    System.out.println(outcome);
  }

  private String run(String where, String job) {
    RollNotes notes = plan(where, where + job);
    if (options.isDryRun) {
      for (Node node : notes.left()) {
        System.out.printf("Would restart %s. %s%n", node, verdictOn(node));
      }
      return "Nothing was changed.";
    }
    notes.left().forEach(this::refuseIfNeverSpare);
    if (!notes.restarted().isEmpty()) {
      awaitReturn(notes.restarted().getLast());
    }
    boolean isFirst = true;
    while (!(notes = withLateServers(notes)).left().isEmpty()) {
      notes = step(isFirst ? notes.left().getFirst() : next(notes.left()), notes);
      isFirst = false;
    }
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      throw new CommandFailure("every node is restarted, but cannot delete " + file, failure);
    }
    return "Restarted %d nodes. The servers had %d connections as they stopped."
        .formatted(notes.restarted().size(), moved);
  }

  private RollNotes step(Node node, RollNotes earlier) {
    long number = earlier.restarted().stream().filter(options::includes).count() + 1;
    System.out.printf("[%d/%d] Restarting %s.%n", number, number - 1 + earlier.left().size(), node);
    List<String> stopping = node.isStore() ? serversOf(node) : List.of(node.address());
    if (!stopping.isEmpty()) {
      awaitServersBut(stopping);
    }
    if (!(options.allowsOutage && isNeverSpare(node))) {
      await("to be free to stop", node, () -> lookout.objectionToStopping(node));
    }
    List<Server> before =
        node.isStore() ? lookout.servers().map(Look::servers).orElse(List.of()) : List.of();
    RollNotes notes = earlier.withNext(node).writtenTo(file);
    restart(node, node.isStore() ? watchStoreNode(node) : watchServer(node, notes.restarted()));
    notes = notes.withRestarted(node).writtenTo(file);
    awaitReturn(node);
    boolean isServerNew = !node.isStore();
    for (Server server : before) {
      if (wasRestartedWith(node, server)) {
        isServerNew = true;
        moved += server.sessions();
        notes = notes.withRestarted(new Node(false, server.name())).writtenTo(file);
      }
    }
    if (isServerNew && !notes.left().isEmpty()) {
      LockSupport.parkNanos(TIME_FOR_BALANCERS.toNanos());
    }
    return notes;
  }

  private List<String> serversOf(Node storeNode) {
    return lookout
        .store()
        .filter(it -> it.health() != StoreStatus.Health.UNAVAILABLE)
        .flatMap(store -> lookout.servers().map(it -> new Cohabitation(store, it)))
        .map(it -> it.serversOf(Address.parse(storeNode.address())))
        .orElse(List.of());
  }

  /** Once nothing else is left, those are that did not answer when the plan was made. */
  private RollNotes withLateServers(RollNotes notes) {
    if (!notes.left().isEmpty() || !options.includesServers()) {
      return notes;
    }
    return notes.withLeft(
        awaitServersBut(List.of()).servers().stream().map(it -> new Node(false, it.name())));
  }

  /** Beside a missing server, all clients might end up on one that has only just started. */
  private Look awaitServersBut(List<String> excused) {
    long endNanos =
        System.nanoTime() + Math.min(MAX_ABSENCE.toNanos(), options.patience().toNanos());
    while (true) {
      Look look = lookout.servers().orElse(null);
      if (look != null && excused.containsAll(look.absent())) {
        return look;
      } else if (System.nanoTime() - endNanos > 0) {
        throw new CommandFailure(
            look == null
                ? "the store does not answer. Mend that, and run this again to carry on"
                : "there is no answer from the server %s. Start it, or run 'signalbox forget' if it is gone for good, and run this again to carry on"
                    .formatted(String.join(" or ", look.absent())));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Nodes that were added since an interruption are restarted too, and removed ones are not. */
  private RollNotes plan(String where, String job) {
    Optional<RollNotes> ofCluster =
        options.isAfresh
            ? Optional.empty()
            : RollNotes.read(file).filter(it -> it.job().startsWith(where));
    Optional<RollNotes> earlier = ofCluster.filter(it -> it.job().equals(job));
    earlier.ifPresent(
        it ->
            System.out.printf(
                "Carrying on with the roll of %s, which has restarted %d nodes.%n",
                it.begun(), it.restarted().size()));
    List<Node> nodes = new ArrayList<>(lookout.knownStore().map(Roll::nodesOf).orElse(List.of()));
    Look servers = lookout.knownServers();
    List<Node> running = servers.servers().stream().map(it -> new Node(false, it.name())).toList();
    if (running.stream().distinct().count() < running.size()) {
      throw new CommandFailure(
          "two servers go by the same address: give each its own server.advertised-host");
    }
    nodes.addAll(running);
    List<Node> interrupted =
        ofCluster.stream()
            .flatMap(RollNotes::mayHaveStopped)
            .filter(it -> !it.isStore() && !nodes.contains(it))
            .toList();
    for (String name : servers.absent()) {
      if (options.includesServers() && !interrupted.contains(new Node(false, name))) {
        System.out.printf(
            "The server %s does not answer, and the others will wait for it.%n", name);
      }
    }
    return earlier
        .orElseGet(() -> RollNotes.begin(job, List.of()))
        .withLeft(Stream.concat(interrupted.stream(), nodes.stream()).filter(options::includes));
  }

  /** Those that are out come first, since the others wait for them. The leader hands over once. */
  private static List<Node> nodesOf(StoreStatus store) {
    return store.view().orElseThrow().layout().members().stream()
        .filter(it -> !it.leaving())
        .sorted(
            Comparator.<Member, Boolean>comparing(it -> store.hasCaughtUp(it.id()))
                .thenComparing(it -> store.leader().equals(Optional.of(it.id()))))
        .map(it -> new Node(true, it.address().toString()))
        .toList();
  }

  /** The first server's clients move twice, so it is the emptiest. A spare one has none. */
  private Node next(List<Node> left) {
    if (left.getFirst().isStore()) {
      return left.getFirst();
    }
    return lookout.servers().stream()
        .flatMap(it -> it.servers().stream())
        .map(it -> new Node(false, it.name()))
        .filter(left::contains)
        .findFirst()
        .orElse(left.getFirst());
  }

  /** Waits for it if it is down, whatever the cause, or the next step might take another. */
  private boolean wasRestartedWith(Node storeNode, Server before) {
    Node server = new Node(false, before.name());
    if (!lookout.hasEnded(before.member())) {
      return false;
    }
    awaitReturn(server);
    Server now = lookout.servers().flatMap(it -> it.find(before.name())).orElse(before);
    if (now.member().equals(before.member())
        || !(storeNode.address().equals(now.storeNode())
            || server.isOnMachineOf(Address.parse(storeNode.address())))) {
      return false;
    }
    System.out.printf("      That has also restarted %s.%n", server);
    return true;
  }

  private String verdictOn(Node node) {
    return lookout
        .objectionToStopping(node)
        .map("It may not stop now: %s."::formatted)
        .orElse("It may stop now.");
  }

  private void refuseIfNeverSpare(Node node) {
    if (!options.allowsOutage && isNeverSpare(node)) {
      boolean lacksCopies =
          node.isStore()
              ? Lookout.hasOneCopy(lookout.knownStore().orElseThrow())
              : !hasLoneServer(lookout.knownServers());
      throw new CommandFailure(
          "clients would not be served while %s restarts, and nothing was changed: add %s, or give --allow-outage"
              .formatted(node, lacksCopies ? "store nodes" : "a server"));
    }
  }

  /** A node is no more spare than what shares its process. */
  private boolean isNeverSpare(Node node) {
    Optional<StoreStatus> store = lookout.knownStore();
    boolean hasOneCopy = store.filter(Lookout::hasOneCopy).isPresent();
    if (node.isStore()) {
      return hasOneCopy
          || lookout
              .servers()
              .filter(Roll::hasLoneServer)
              .filter(it -> node.address().equals(it.servers().getFirst().storeNode()))
              .isPresent();
    }
    Look look = lookout.knownServers();
    return (look.servers().size() == 1 && look.objectionToStopping(node.address()).isPresent())
        || (hasOneCopy
            && !new Cohabitation(store.orElseThrow(), look).possibleStoreNodesOf(node).isEmpty());
  }

  private static boolean hasLoneServer(Look look) {
    return look.servers().size() == 1
        && look.objectionToStopping(look.servers().getFirst().name()).isPresent();
  }

  /** Gives a test of whether its process is seen to have ended. */
  private BooleanSupplier watchStoreNode(Node node) {
    Address address = Address.parse(node.address());
    return () -> lookout.store().orElseThrow().isRestarting(address);
  }

  /** The same, which also steers its clients until then. */
  private BooleanSupplier watchServer(Node node, List<Node> restarted) {
    Look before = lookout.knownServers();
    before.processOf(node.address()).ifPresent(oldProcesses::add);
    if (!(before.find(node.address()).orElse(null) instanceof Server old)) {
      return () -> true;
    }
    moved += old.sessions();
    Map<ServerMember, Detour.Order> orders =
        ServerRestarts.detours(
            before.servers(),
            old,
            restarted.stream().map(Node::address).collect(Collectors.toSet()));
    lookout.steer(orders);
    return () -> {
      lookout.steer(orders);
      return lookout.hasEnded(old.member());
    };
  }

  /** The command may return before the node has stopped, or only when it is back. */
  private void restart(Node node, BooleanSupplier hasEnded) {
    CompletableFuture<Void> command =
        CompletableFuture.runAsync(
            () -> restart.accept(node), task -> Thread.ofPlatform().daemon().start(task));
    boolean wasSeen = false;
    while (!command.isDone() && !wasSeen) {
      wasSeen = hasEnded.getAsBoolean();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    try {
      command.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof CommandFailure cause ? cause : failure;
    }
    if (!wasSeen) {
      Optional<String> runsOn = Optional.of("the command has ended, and the old process runs on");
      await("to stop", node, () -> runsOn.filter(_ -> !hasEnded.getAsBoolean()));
    }
  }

  private void awaitReturn(Node node) {
    await("to be back", node, () -> node.isStore() ? lackOfStoreNode(node) : lackOfServer(node));
  }

  private Optional<String> lackOfStoreNode(Node node) {
    StoreStatus store = lookout.store().orElseThrow();
    Address address = Address.parse(node.address());
    boolean isRemoved = store.view().isPresent() && store.nodeAt(address).isEmpty();
    if (!isRemoved && store.nodeAt(address).filter(store::hasCaughtUp).isEmpty()) {
      return Optional.of(store.describe(address));
    }
    return Optional.of("the store is not serving")
        .filter(_ -> store.health() == StoreStatus.Health.UNAVAILABLE);
  }

  private Optional<String> lackOfServer(Node node) {
    Optional<Server> server =
        lookout
            .servers()
            .flatMap(it -> it.find(node.address()))
            .filter(it -> !oldProcesses.contains(it.member()));
    return Optional.of(server.isEmpty() ? "no answer" : "it does not serve")
        .filter(_ -> server.filter(Server::isUp).isEmpty());
  }

  private void await(String what, Node node, Supplier<Optional<String>> obstacle) {
    long startNanos = System.nanoTime();
    String printed = "";
    while (obstacle.get().orElse(null) instanceof String why) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (waited.compareTo(options.patience()) > 0) {
        throw new CommandFailure(
            "waited %d s for %s %s: %s. Mend that, and run this again to carry on"
                .formatted(options.patience().toSeconds(), node, what, why));
      }
      if (!why.equals(printed) && waited.toSeconds() > 0) {
        System.out.printf("      Waiting for it %s: %s.%n", what, why);
        printed = why;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
