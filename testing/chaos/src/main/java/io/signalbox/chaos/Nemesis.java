package io.signalbox.chaos;

import io.signalbox.history.Entry.FaultBegan;
import io.signalbox.history.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Does one fault after another to some nodes, and undoes each. Faults are dealt from a shuffled
 * deck, so that even a short run has many kinds. A run has one of these for the servers and one for
 * the store, each on its own thread, so that their faults overlap.
 */
final class Nemesis {
  private static final Duration MIN_GAP = Duration.ofSeconds(2);
  private static final Duration MAX_EXTRA_GAP = Duration.ofSeconds(10);

  /** Longer than feeds and count records are kept for a server that is away. */
  private static final Duration MIN_STALL = Duration.ofSeconds(11);

  private static final List<String> DIRECTIONS = List.of("both", "both", "incoming", "outgoing");

  private final Cluster cluster;
  private final Processes processes;
  private final Recording recording;
  private final Supplier<List<String>> currentNodes;
  private final LayoutFaults layoutFaults;
  private final Duration maxLength;
  private final RandomGenerator random;
  private final Consumer<String> progress;
  private final List<String> complaints = new ArrayList<>();
  private List<String> nodes;

  Nemesis(
      Cluster cluster,
      Processes processes,
      Recording recording,
      Supplier<List<String>> currentNodes,
      LayoutFaults layoutFaults,
      Duration maxLength,
      RandomGenerator random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.processes = processes;
    this.recording = recording;
    this.currentNodes = currentNodes;
    this.layoutFaults = layoutFaults;
    this.nodes = currentNodes.get();
    this.maxLength = maxLength;
    this.random = random;
    this.progress = progress;
  }

  /**
   * Returns what went wrong that the clients cannot see, such as a node that stopped by itself.
   *
   * @param turn is held during each fault
   */
  List<String> run(List<Fault> faults, long endNanos, Lock turn) throws InterruptedException {
    List<Fault> deck = new ArrayList<>();
    while (!faults.isEmpty()) {
      Duration gap = MIN_GAP.plus(upTo(MAX_EXTRA_GAP));
      if (System.nanoTime() + gap.toNanos() > endNanos) {
        break;
      }
      Thread.sleep(gap);
      if (deck.isEmpty()) {
        deck.addAll(faults);
        Collections.shuffle(deck, random);
      }
      turn.lock();
      try {
        restartCrashedNodes();
        inflict(deck.removeLast(), nodes.get(random.nextInt(nodes.size())));
      } finally {
        turn.unlock();
      }
    }
    Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
    turn.lock();
    try {
      restartCrashedNodes();
    } finally {
      turn.unlock();
    }
    return complaints;
  }

  private void inflict(Fault fault, String node) throws InterruptedException {
    if ((fault.losesDisk() || fault.concernsLayout()) && !awaitWholeStore()) {
      return;
    }
    if (fault.onlySlows()) {
      slowDown(fault, node);
      return;
    }
    // Half are over before anybody gives up on the node, and half outlast some timeout.
    Duration length = upTo(random.nextBoolean() ? maxLength.dividedBy(6) : maxLength);
    if (fault.concernsLayout()) {
      layoutFaults.inflict(fault, length);
      nodes = currentNodes.get();
      return;
    }
    boolean hitsAll = fault == Fault.KILL_ALL_SERVERS || fault == Fault.KILL_ALL_STORES;
    List<String> victims = hitsAll ? nodes : List.of(node);
    String way = DIRECTIONS.get(random.nextInt(DIRECTIONS.size()));
    String what = fault + " " + String.join(" ", victims);
    progress.accept(
        what + (fault == Fault.CUT_SERVER || fault == Fault.CUT_STORE ? " " + way : ""));
    switch (fault) {
      case PAUSE_SERVER, PAUSE_STORE -> pause(what, node, length);
      case CUT_SERVER, CUT_STORE -> cut(what, node, way, length);
      case STALL_SERVER -> {
        if (random.nextBoolean()) {
          pause(what, node, MIN_STALL.plus(length));
        } else {
          cut(what, node, way, MIN_STALL.plus(length));
        }
      }
      case DRAIN_SERVER, DRAIN_STORE -> {
        recordStop(what, 0, victims);
        cluster.local("stop", node);
        Thread.sleep(length);
        processes.start(node);
      }
      default -> {
        if (fault == Fault.OLD_DISK) {
          saveDiskAndLetItAge(node);
        }
        recordStop(what, 0, victims);
        crash(fault, victims, length);
      }
    }
    recording.faultEnded(what);
  }

  private void recordStop(String what, long maxHoldNanos, List<String> victims) {
    if (victims.size() == 1
        && victims.getFirst().startsWith("store-")
        && nodes.size() >= 3
        && cluster.isStoreWhole()) {
      recording.faultBegan(what, maxHoldNanos, Reach.ONE_STORE_NODE);
    } else {
      recording.faultBegan(what, maxHoldNanos, victims);
    }
  }

  /** Nothing is down. It lasts long enough for a late expiry to show. */
  private void slowDown(Fault fault, String node) throws InterruptedException {
    List<String> victims = fault == Fault.SLOW_DISKS ? someNodes() : List.of(node);
    int syncMillis = fault == Fault.SLOW_DISKS ? random.nextInt(70, 501) : 0;
    List<String> command =
        switch (fault) {
          case SLOW_DISKS -> List.of("slow-disk", "--millis=" + syncMillis);
          case SLOW_SERVER_LINK, SLOW_STORE_LINK -> List.of("slow-link", "--millis=30");
          default -> List.of("lose-packets", "--percent=" + random.nextInt(1, 11));
        };
    String what = fault + " " + String.join(" ", victims) + " " + command.getLast();
    progress.accept(what);
    if (fault == Fault.LOSSY_SERVER_LINK || fault == Fault.LOSSY_STORE_LINK) {
      // A packet that is lost several times over is held up for seconds.
      recording.faultBegan(what, 0, victims);
    } else {
      recording.faultBegan(what, 0, Reach.slowDisks(Duration.ofMillis(syncMillis)));
    }
    victims.parallelStream()
        .forEach(each -> cluster.local(command.getFirst(), each, command.getLast()));
    Thread.sleep(maxLength.dividedBy(2).plus(upTo(maxLength.dividedBy(2))));
    victims.parallelStream().forEach(each -> cluster.local("heal", each));
    recording.faultEnded(what);
  }

  /** From one of them to all. */
  private List<String> someNodes() {
    List<String> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(nodes.size()));
  }

  private void pause(String what, String node, Duration length) throws InterruptedException {
    recordStop(what, FaultBegan.UNTIL_IT_ENDS, List.of(node));
    processes.pause(node);
    Thread.sleep(length);
    processes.resume(node);
  }

  private void cut(String what, String node, String way, Duration length)
      throws InterruptedException {
    recording.faultBegan(what, FaultBegan.UNTIL_IT_ENDS, List.of(node));
    cluster.local("cut", node, "--direction=" + way);
    Thread.sleep(length);
    cluster.local("heal", node);
  }

  private void saveDiskAndLetItAge(String node) throws InterruptedException {
    String what = "pause to copy the disk of " + node;
    recording.faultBegan(what, FaultBegan.UNTIL_IT_ENDS, List.of(node));
    processes.pause(node);
    cluster.saveDisk(node);
    processes.resume(node);
    recording.faultEnded(what);
    Thread.sleep(MIN_GAP.plus(upTo(MAX_EXTRA_GAP)));
  }

  private void crash(Fault fault, List<String> victims, Duration length)
      throws InterruptedException {
    victims.parallelStream().forEach(node -> processes.kill(node));
    if (fault == Fault.EMPTY_DISK) {
      cluster.local("wipe", victims.getFirst());
    } else if (fault == Fault.OLD_DISK) {
      cluster.restoreDisk(victims.getFirst());
    }
    Thread.sleep(length);
    victims.parallelStream().forEach(node -> processes.start(node));
  }

  /** Losing a disk while the last one is still being refilled could lose every copy. */
  private boolean awaitWholeStore() {
    boolean isWhole = cluster.awaitWholeStore();
    if (!isWhole) {
      complain(
          "the store was not whole "
              + Cluster.MAX_CATCH_UP.toSeconds()
              + " s after its last fault");
    }
    return isWhole;
  }

  private void restartCrashedNodes() {
    for (String node : processes.stoppedNodes()) {
      if (nodes.contains(node)) {
        complain(node + " stopped by itself: see " + processes.log(node));
        processes.start(node);
      }
    }
  }

  private void complain(String complaint) {
    progress.accept(complaint);
    complaints.add(complaint);
  }

  private Duration upTo(Duration limit) {
    return Duration.ofNanos(random.nextLong(limit.toNanos()));
  }
}
