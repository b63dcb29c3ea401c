package io.signalbox.chaos;

import io.signalbox.history.Entry.FaultBegan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What concerns the store's layout: nodes that come and go, and the failures of several nodes that
 * it is laid out to survive. Each begins on a store that is whole, and complains if the store does
 * not serve in the middle of it.
 */
final class LayoutFaults {
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(60);
  private static final Duration MAX_TIME_INTO_MOVE = Duration.ofSeconds(8);

  private final Cluster cluster;
  private final Recording recording;
  private final int usualSize;
  private final Lock servers;
  private final RandomGenerator random;
  private final Consumer<String> progress;

  /** Whoever harms the servers holds the lock meanwhile. */
  LayoutFaults(
      Cluster cluster,
      Recording recording,
      int usualSize,
      Lock servers,
      RandomGenerator random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.recording = recording;
    this.usualSize = usualSize;
    this.servers = servers;
    this.random = random;
    this.progress = progress;
  }

  void inflict(Fault fault, Duration length) throws InterruptedException {
    List<String> stores = new ArrayList<>(cluster.storeNodes());
    Collections.shuffle(stores, random);
    switch (fault) {
      case RESIZE_STORE -> resize(stores, length);
      case REPLACE_STORE -> replace(stores.getFirst());
      case LOSE_ZONE -> loseZone(cluster.zones().get(stores.getFirst()), length);
      case RESTART_SECOND_STORE -> restartSecond(stores.get(0), stores.get(1), length);
      case KILL_TWO_STORES -> killTwo(stores.subList(0, 2), length);
      default -> throw new IllegalArgumentException(fault + " is no fault of the layout");
    }
  }

  /**
   * Grows by up to three nodes at once, or shrinks back. That is not recorded as a fault, and so
   * excuses nothing. Half of the time a node that stays is killed in the middle.
   */
  private void resize(List<String> stores, Duration length) throws InterruptedException {
    List<List<String>> commands = new ArrayList<>();
    if (stores.size() > usualSize) {
      Map<String, String> zones = cluster.zones();
      while (stores.size() > usualSize) {
        String victim = inFullestZone(stores, zones);
        stores.remove(victim);
        commands.add(List.of("remove", victim));
      }
    } else {
      commands.addAll(Collections.nCopies(random.nextInt(1, 4), List.of("add", "store")));
    }
    progress.accept(Fault.RESIZE_STORE + " " + commands);
    List<CompletableFuture<String>> running =
        commands.stream()
            .map(
                it ->
                    CompletableFuture.supplyAsync(
                        () -> cluster.local(it.getFirst(), it.getLast()),
                        Thread.ofPlatform()::start))
            .toList();
    if (random.nextBoolean()) {
      Thread.sleep(Duration.ofNanos(random.nextLong(MAX_TIME_INTO_MOVE.toNanos())));
      String what = begin(Fault.KILL_STORE, stores.subList(0, 1));
      cluster.kill(stores.getFirst());
      Thread.sleep(length);
      cluster.start(stores.getFirst());
      recording.faultEnded(what);
    }
    running.forEach(CompletableFuture::join);
    progress.accept("the store has " + cluster.storeNodes());
  }

  /** So that any one zone can still be lost afterwards. */
  private static String inFullestZone(List<String> stores, Map<String, String> zones) {
    List<String> theirZones = stores.stream().map(zones::get).toList();
    return Collections.max(
        stores, Comparator.comparingInt(it -> Collections.frequency(theirZones, zones.get(it))));
  }

  /** The node never comes back. */
  private void replace(String node) {
    String zone = cluster.zones().get(node);
    String what = begin(Fault.REPLACE_STORE, List.of(node));
    cluster.kill(node);
    requireService(what);
    recording.faultEnded(what);
    cluster.local("add", "store", "--zone=" + zone);
    cluster.local("remove", node);
    progress.accept("the store has " + cluster.storeNodes());
  }

  private void loseZone(String zone, Duration length) throws InterruptedException {
    servers.lock();
    try {
      Map<String, String> zones = cluster.zones();
      List<String> victims =
          zones.keySet().stream().filter(it -> zones.get(it).equals(zone)).toList();
      String what = begin(Fault.LOSE_ZONE, victims);
      victims.parallelStream().forEach(cluster::kill);
      requireService(what);
      Thread.sleep(length);
      victims.parallelStream().forEach(cluster::start);
      recording.faultEnded(what);
    } finally {
      servers.unlock();
    }
  }

  private void restartSecond(String dead, String second, Duration length)
      throws InterruptedException {
    String what = begin(Fault.RESTART_SECOND_STORE, List.of(dead, second));
    cluster.kill(dead);
    requireService(what);
    cluster.local("stop", second);
    cluster.start(second);
    requireService(what);
    Thread.sleep(length);
    cluster.start(dead);
    recording.faultEnded(what);
  }

  /** Each comes back with its own disk, an empty one or an old one. */
  private void killTwo(List<String> victims, Duration length) throws InterruptedException {
    List<String> old = victims.stream().filter(_ -> random.nextInt(3) == 0).toList();
    for (String node : old) {
      String what = "pause to copy the disk of " + node;
      recording.faultBegan(what, FaultBegan.UNTIL_IT_ENDS, List.of(node));
      cluster.pause(node);
      cluster.saveDisk(node);
      cluster.resume(node);
      recording.faultEnded(what);
      Thread.sleep(length);
    }
    String what = begin(Fault.KILL_TWO_STORES, victims);
    victims.parallelStream().forEach(cluster::kill);
    for (String node : victims) {
      if (old.contains(node)) {
        cluster.restoreDisk(node);
      } else if (random.nextBoolean()) {
        cluster.local("wipe", node);
      }
    }
    requireService(what);
    Thread.sleep(length);
    victims.parallelStream().forEach(cluster::start);
    recording.faultEnded(what);
  }

  private String begin(Fault fault, List<String> victims) {
    String what = fault + " " + String.join(" ", victims);
    progress.accept(what);
    recording.faultBegan(what, 0, victims);
    return what;
  }

  private void requireService(String during) {
    long endNanos = System.nanoTime() + MAX_OUTAGE.toNanos();
    while (!cluster.isStoreServing()) {
      if (System.nanoTime() - endNanos > 0) {
        throw new ChaosFailure("the store did not serve during " + during);
      }
    }
  }
}
