package io.signalbox.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.cli.transfer.Target;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Starts some of a local cluster's nodes, and waits for them. */
final class Startup {
  /** Enough for a dozen JVMs on two busy cores, or for one to replay a long log. */
  private static final Duration MAX_DELAY = Duration.ofMinutes(3);

  /** After this, {@code signalbox status} can say more about a node than more waiting would. */
  private static final Duration MAX_CATCH_UP_DELAY = Duration.ofMinutes(1);

  /** How long to hope for service from a cluster that has faults, and so may be right to refuse. */
  private static final Duration MAX_DELAY_WITH_FAULTS = Duration.ofSeconds(5);

  /** Twice what an expiry may take beyond the session's timeout. */
  private static final Duration MAX_EXPIRY_DELAY = Duration.ofSeconds(10);

  private final Cluster cluster;
  private final Map<LocalNode, Process> launched = new LinkedHashMap<>();
  private boolean passesOverRemoved;

  Startup(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Starts every node and waits until all serve. If one fails, none is left running. */
  void startAll() {
    passesOverRemoved = true;
    try {
      cluster.nodes().forEach(node -> launch(node, "--with-all"));
      cluster.nodes().forEach(node -> require(node, LocalNode::isListening));
      cluster.nodes().forEach(node -> require(node, _ -> serves(node) || isShutOut(node)));
      awaitAbandonedProbes();
      for (LocalNode node : cluster.nodes()) {
        if (hasBeenRemoved(node)) {
          System.out.printf(
              "%s has been removed from the store: 'local remove %1$s' forgets it.%n", node.name());
        }
      }
    } catch (CommandFailure | TransferFailure failure) {
      launched.values().forEach(process -> process.destroyForcibly().onExit().join());
      throw failure;
    }
  }

  /**
   * Starts one node, and tells whether it came to serve. Not to is no failure, because it may be
   * right: of three dead nodes, the first to come back can only listen.
   */
  boolean start(LocalNode node) {
    startListening(node);
    List<LocalNode> stores = cluster.nodes().stream().filter(LocalNode::isStore).toList();
    Predicate<LocalNode> faultless =
        _ -> node.isUnharmed() && stores.stream().allMatch(LocalNode::isUnharmed);
    if (Files.exists(node.log().resolveSibling(FaultFile.TO_PRIMARY))
        && faultless.test(node)
        && isShutOut(node)) {
      return false;
    }
    await(node, faultless.negate().or(this::serves), MAX_CATCH_UP_DELAY);
    boolean serves =
        node.isUnharmed()
            && (stores.isEmpty()
                || stores.stream().filter(LocalNode::isUnharmed).count() > stores.size() / 2)
            && await(node, this::serves, MAX_DELAY_WITH_FAULTS);
    // It may seem harmed because it has only just stopped by itself, which this then reports.
    await(node, LocalNode::isRunning, MAX_DELAY_WITH_FAULTS);
    return serves;
  }

  void startListening(LocalNode node) {
    launch(node);
    require(node, LocalNode::isListening);
  }

  /** Throws, with its last words, if a node that this has started has stopped. */
  void checkAlive() {
    launched.forEach(
        (node, process) -> {
          if (!process.isAlive() && !(passesOverRemoved && hasBeenRemoved(node))) {
            throw stopped(node);
          }
        });
  }

  /** Only such a node ends by itself with a status of zero. */
  private boolean hasBeenRemoved(LocalNode node) {
    return node.isStore()
        && launched.get(node) instanceof Process process
        && !process.isAlive()
        && process.exitValue() == 0;
  }

  private void launch(LocalNode node, String... options) {
    launched.put(node, node.launch(cluster.plan(), options));
  }

  private boolean serves(LocalNode node) {
    return (!node.isStore() || hasCaughtUp(node))
        && (!node.hasServer()
            || SessionProbe.succeeds(
                cluster.plan().clientAddress(node.slot()), cluster.configuration()));
  }

  private boolean hasCaughtUp(LocalNode node) {
    StoreStatus status = StoreQuestion.ask(StoreOperator::status, cluster.configuration());
    return status.health() != StoreStatus.Health.UNAVAILABLE
        && status.nodeAt(node.address()).filter(status::hasCaughtUp).isPresent();
  }

  /** Such a cluster must stay up, or there would be no way to finish the import or restore. */
  private boolean isShutOut(LocalNode node) {
    if (!node.hasServer() || (node.isStore() && !hasCaughtUp(node))) {
      return false;
    }
    try (Target target = new Target(cluster.configuration())) {
      boolean shut = target.awaitsLoad();
      if (shut) {
        System.out.println(
            node.name()
                + " turns clients away until an import or a restore has finished, or a promotion.");
      }
      return shut;
    }
  }

  /**
   * A probe that gives up on a slow handshake leaves a session, for which an import or a restore
   * would refuse the store. One that outlasts the wait is a client's.
   */
  private void awaitAbandonedProbes() {
    if (cluster.nodes().stream().noneMatch(LocalNode::hasServer)) {
      return;
    }
    Duration timeout = cluster.configuration().get(ClientSettings.SESSION_MIN_TIMEOUT);
    try (Target target = new Target(cluster.configuration())) {
      Waiting.until(() -> !target.holdsOnlySessions(), timeout.plus(MAX_EXPIRY_DELAY));
    }
  }

  private void require(LocalNode node, Predicate<LocalNode> condition) {
    if (!await(node, condition, MAX_DELAY)) {
      throw new CommandFailure(node.name() + " still does not serve: see " + node.log());
    }
  }

  private boolean await(LocalNode node, Predicate<LocalNode> condition, Duration limit) {
    return Waiting.until(
        () -> {
          checkAlive();
          return (passesOverRemoved && hasBeenRemoved(node)) || condition.test(node);
        },
        limit);
  }

  private static CommandFailure stopped(LocalNode node) {
    try {
      String lastWords = lastWords(new String(Files.readAllBytes(node.log()), UTF_8));
      return new CommandFailure(
          node.name() + " stopped: " + lastWords + " (see " + node.log() + ")");
    } catch (IOException failure) {
      return new CommandFailure(node.name() + " stopped, and " + node.log() + " is lost", failure);
    }
  }

  /** Other threads may still log after the error that stops a node. */
  static String lastWords(String log) {
    List<String> lines = log.lines().filter(line -> !line.startsWith("\t")).toList().reversed();
    return lines.stream()
        .dropWhile(line -> line.matches("\\S+ (INFO|WARN) .*"))
        .findFirst()
        .filter(line -> line.matches("\\S+ ERROR .*|signalbox: .*"))
        .or(() -> lines.stream().findFirst())
        .orElse("")
        .replaceFirst("^signalbox: ", "");
  }
}
