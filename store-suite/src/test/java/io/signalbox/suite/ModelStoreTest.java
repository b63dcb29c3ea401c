package io.signalbox.suite;

import io.signalbox.checker.Client;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The model keeps the contract, so what is tested against it is tested against the contract. */
class ModelStoreTest extends StoreSuite {
  @Override
  protected StoreUnderTest startEmptyStore() {
    Simulation simulation = new Simulation(1);
    ModelStore store = new ModelStore(simulation);
    return new StoreUnderTest() {
      @Override
      public Client connect() {
        Loop loop = simulation.newProcess().newLoop();
        return new Client(loop, store.connect(loop));
      }

      @Override
      public void runUntil(CompletableFuture<?> future, Duration limit) {
        simulation.runUntil(future::isDone, limit);
      }

      @Override
      public long nowNanos() {
        return simulation.nowNanos();
      }

      @Override
      public void crash() {
        store.setOutage(true);
      }

      @Override
      public void restart() {
        store.setOutage(false);
      }

      @Override
      public void close() {}
    };
  }
}
