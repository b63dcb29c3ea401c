package io.signalbox.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final int MEGABYTE = 1 << 20;

  private final Backpressure backpressure = new Backpressure();
  private final Loop loop = new Simulation(1).newProcess().newLoop();
  private final BufferBudget budget =
      new BufferBudget(loop, 1 << 30, backpressure, new SimpleMeterRegistry());
  private final List<ClientAccount> accounts =
      Stream.generate(() -> new ClientAccount(budget, () -> {})).limit(100).toList();

  @Test
  void aFloodOfUnfinishedFramesIsBackpressureLongBeforeThePoolIsFull() {
    accounts.forEach(account -> account.hold(MEGABYTE, 0, 0, 0));

    assertThat(backpressure.count()).isPositive();
  }

  @Test
  void framesThatEndOrWhoseConnectionsCloseAreNoBackpressure() {
    for (ClientAccount account : accounts.subList(0, 50)) {
      account.hold(MEGABYTE, 0, 0, 0);
      account.hold(0, MEGABYTE, 0, 0);
    }
    for (ClientAccount account : accounts.subList(50, 100)) {
      account.hold(MEGABYTE, 0, 0, 0);
      account.close();
    }

    assertThat(backpressure.count()).isZero();
  }
}
