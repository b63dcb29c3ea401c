package io.signalbox.chaos;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An operator who sets one limit on the clients' rates after another, and removes each. */
record Limiter(
    Cluster cluster,
    Recording recording,
    int movesPerSecond,
    RandomGenerator random,
    long endNanos,
    Consumer<String> progress)
    implements Callable<List<String>> {
  private static final List<String> SUBTREES = List.of("", "", "/hot", "/locks", "/members");
  private static final Duration MAX_LENGTH = Duration.ofSeconds(10);

  @Override
  public List<String> call() throws InterruptedException {
    String root = recording.declareLimited();
    boolean hasLimited = false;
    while (System.nanoTime() < endNanos) {
      String path = "--path=" + root + SUBTREES.get(random.nextInt(SUBTREES.size()));
      String rate = (random.nextBoolean() ? "--writes=" : "--reads=") + someRate();
      if (cluster.limit("set", path, rate)) {
        hasLimited = true;
        progress.accept("limit " + path + " " + rate);
      }
      Thread.sleep(Duration.ofNanos(random.nextLong(MAX_LENGTH.toNanos())));
      // One that stays must not keep the clients from being served either.
      var _ = cluster.limit("remove", path);
    }
    return hasLimited ? List.of() : List.of("no limit could be set");
  }

  private int someRate() {
    return 1 + random.nextInt(movesPerSecond / 3, movesPerSecond + 1);
  }
}
