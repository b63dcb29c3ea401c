package io.signalbox.chaos;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Rolls a cluster forward to the next release, back, and forward again, one node at a time and in
 * any order. Then it confirms the upgrade. Its steps take turns with the other faults. On the way
 * it tries what must be refused: to confirm too early, and to roll back too late.
 */
final class RollingUpgrade implements Callable<List<String>> {
  private final Cluster cluster;
  private final Recording recording;
  private final Path older;
  private final Path newer;
  private final List<Lock> turns;
  private final RandomGenerator random;
  private final Consumer<String> progress;

  /**
   * @param newer the next release's launcher
   * @param turns are all held during each step
   */
  RollingUpgrade(
      Cluster cluster,
      Recording recording,
      Path newer,
      List<Lock> turns,
      RandomGenerator random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.recording = recording;
    this.older = cluster.launcher();
    this.newer = newer;
    this.turns = turns;
    this.random = random;
    this.progress = progress;
  }

  /** Throws at the first step that goes wrong. */
  @Override
  public List<String> call() {
    rollTo(newer, "upgrade");
    rollTo(older, "roll back");
    // Another fault may have added a node meanwhile.
    do {
      rollTo(newer, "upgrade");
    } while (!inTurn(this::confirmIfAllAreNew));
    inTurn(
        () -> {
          cluster.storeNodes().stream().limit(1).forEach(this::rollBackTooLate);
          cluster.serverNodes().stream().limit(1).forEach(this::rollBackTooLate);
          return true;
        });
    // Each must now start from what was written in the new format.
    for (String node : nodes()) {
      inTurn(() -> nodes().contains(node) && restart(node, newer, "restart"));
    }
    return List.of();
  }

  private void rollTo(Path launcher, String verb) {
    while (inTurn(() -> restartAnotherOn(launcher, verb))) {
      // The other faults have their turns between two nodes.
    }
  }

  private boolean restartAnotherOn(Path launcher, String verb) {
    List<String> left = nodesNotOn(launcher);
    if (left.isEmpty()) {
      return false;
    }
    Collections.shuffle(left, random);
    if (left.size() == 1 && launcher.equals(newer)) {
      confirmTooEarly(left.getFirst());
    }
    return restart(left.getFirst(), launcher, verb);
  }

  private boolean restart(String node, Path launcher, String verb) {
    return whileStopped(node, verb, () -> cluster.startOn(launcher, node));
  }

  private boolean whileStopped(String node, String verb, Runnable start) {
    if (!cluster.storeNodes().isEmpty() && !cluster.awaitWholeStore()) {
      throw new ChaosFailure("the store was not whole in time to " + verb + " " + node);
    }
    String how = random.nextBoolean() ? "stop" : "kill";
    String what = "%s %s (%s)".formatted(verb, node, how);
    progress.accept(what);
    recording.faultBegan(what, 0, List.of(node));
    cluster.local(how, node);
    start.run();
    recording.faultEnded(what);
    return true;
  }

  private void confirmTooEarly(String old) {
    Cluster.Result result = cluster.confirmUpgrade(newer);
    progress.accept("too early: " + result.output().strip());
    if (result.status() == 0) {
      throw new ChaosFailure("the upgrade was confirmed while " + old + " ran the old release");
    }
  }

  private boolean confirmIfAllAreNew() {
    if (!nodesNotOn(newer).isEmpty()) {
      return false;
    }
    Cluster.Result result = cluster.confirmUpgrade(newer);
    if (result.status() != 0) {
      throw new ChaosFailure("the upgrade could not be confirmed: " + result.output().strip());
    }
    progress.accept("confirmed: " + result.output().strip());
    cluster.setLauncher(newer);
    return true;
  }

  private void rollBackTooLate(String node) {
    whileStopped(
        node,
        "try to roll back",
        () -> {
          progress.accept("too late: " + cluster.refusalOf(older, node));
          cluster.startOn(newer, node);
        });
  }

  private List<String> nodes() {
    return List.copyOf(cluster.zones().keySet());
  }

  private List<String> nodesNotOn(Path launcher) {
    List<String> nodes = new ArrayList<>(nodes());
    nodes.removeIf(node -> cluster.launcherOf(node).equals(launcher));
    return nodes;
  }

  private boolean inTurn(Supplier<Boolean> step) {
    turns.forEach(Lock::lock);
    try {
      return step.get();
    } finally {
      turns.forEach(Lock::unlock);
    }
  }
}
