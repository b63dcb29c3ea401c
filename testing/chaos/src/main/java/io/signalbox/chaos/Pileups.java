package io.signalbox.chaos;

import io.signalbox.history.Reach;
import io.signalbox.history.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Troubles that come together, beside whatever the {@link Nemesis} does: each disk is slow by its
 * own amount and a node loses packets, while the clients build a backlog, all reconnect, and lose a
 * rack. Nothing is down, so none of that excuses anything.
 */
record Pileups(
    Cluster cluster,
    Recording recording,
    RandomGenerator random,
    long endNanos,
    Consumer<String> progress)
    implements Callable<List<String>> {
  private static final int MAX_GAP_MILLIS = 20_000;
  private static final int MAX_ONSET_MILLIS = 1000;

  /** Long enough for a late cleanup to show. */
  private static final Duration LENGTH = Duration.ofSeconds(15);

  @Override
  public List<String> call() throws InterruptedException {
    while (true) {
      Duration gap = Duration.ofMillis(random.nextInt(MAX_GAP_MILLIS));
      if (System.nanoTime() + gap.toNanos() > endNanos) {
        return List.of();
      }
      Thread.sleep(gap);
      strike();
    }
  }

  private void strike() throws InterruptedException {
    List<String> nodes = List.copyOf(cluster.zones().keySet());
    List<Slowing> slowings = new ArrayList<>();
    nodes.stream()
        .filter(node -> node.startsWith("store-"))
        .forEach(node -> slowings.add(new Slowing("slow-disk", node, "millis", upTo(500))));
    int syncMillis = slowings.stream().mapToInt(Slowing::amount).max().orElse(0);
    slowings.add(
        new Slowing("lose-packets", nodes.get(random.nextInt(nodes.size())), "percent", upTo(10)));
    String what = "pile-up " + slowings;
    progress.accept(what);
    recording.faultBegan(what, 0, Reach.slowDisks(Duration.ofMillis(syncMillis)));
    slowings.parallelStream().forEach(slowing -> set(slowing, slowing.amount));
    List<Consumer<Workload>> troubles =
        new ArrayList<>(
            List.of(Workload::buildBacklog, Workload::cutEveryConnection, Workload::loseRack));
    Collections.shuffle(troubles, random);
    for (Consumer<Workload> trouble : troubles) {
      Thread.sleep(random.nextInt(MAX_ONSET_MILLIS));
      recording.trouble(trouble);
    }
    Thread.sleep(LENGTH);
    // To heal a node would end its other faults too.
    slowings.parallelStream().forEach(slowing -> set(slowing, 0));
    recording.faultEnded(what);
  }

  private void set(Slowing slowing, int amount) {
    try {
      cluster.local(slowing.verb, slowing.node, "--" + slowing.option + "=" + amount);
    } catch (ChaosFailure failure) {
      // A resize may have removed it meanwhile.
      if (cluster.zones().containsKey(slowing.node)) {
        throw failure;
      }
    }
  }

  /** Small amounts are the likeliest. */
  private int upTo(int most) {
    return (int) Math.round(Math.pow(most, random.nextDouble()));
  }

  private record Slowing(String verb, String node, String option, int amount) {
    @Override
    public String toString() {
      return "%s %s --%s=%d".formatted(verb, node, option, amount);
    }
  }
}
