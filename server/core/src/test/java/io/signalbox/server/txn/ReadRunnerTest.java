package io.signalbox.server.txn;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Store;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadRunnerTest {
  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();
  private final Store store = new ModelStore(simulation).connect(loop);
  private final ReadRunner runner =
      new ReadRunner(loop, store, Tables.of(store.versionstamps()), 1 << 20);
  private final List<String> answered = new ArrayList<>();

  @Test
  void aHeldHerdHoldsUpNobodyElseAndGoesOnWhenItIsLetGo() {
    loop.execute(
        () -> {
          runner.holdLowPriority(true);
          runner.readAtLowPriority(ReadRunner.FRESH, () -> true, _ -> "herd", answered::add);
          runner.read(ReadRunner.FRESH, () -> true, _ -> "bystander", answered::add);
        });
    simulation.runFor(ofSeconds(1));
    assertThat(answered).containsExactly("bystander");

    loop.execute(() -> runner.holdLowPriority(false));
    simulation.runFor(ofSeconds(1));
    assertThat(answered).containsExactly("bystander", "herd");
  }

  @Test
  void aHerdIsLetInAPartAtATime() {
    Map<ReadView, Set<Integer>> sharing = new LinkedHashMap<>();
    for (int i = 0; i < 1000; i++) {
      int number = i;
      runner.readAtLowPriority(
          ReadRunner.FRESH,
          () -> true,
          view -> sharing.computeIfAbsent(view, _ -> new HashSet<>()).add(number),
          _ -> {});
    }
    simulation.runFor(ofSeconds(1));
    assertThat(sharing.values().iterator().next()).hasSize(192);
  }
}
