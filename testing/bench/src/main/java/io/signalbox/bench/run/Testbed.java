package io.signalbox.bench.run;

import io.signalbox.bench.report.Tally;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Where a run's clients live: this machine, or a simulation. Only the script's thread calls it. */
interface Testbed extends AutoCloseable {
  Loop newLoop(String name);

  Network network();

  /** The clock of the testbed's loops. */
  long nowNanos();

  /** Lets about that much time pass. */
  void sleep(long nanos);

  /** Waits for the result of a task that one of the loops has been given. */
  <T> T await(CompletableFuture<T> result);

  /** Counts what the service has done since the last call, if that can be seen from here. */
  default void countService(Tally into) {}

  @Override
  default void close() {}

  /** Real threads, sockets and time. */
  record Real(Function<String, Loop> loops, Network network, Runnable end) implements Testbed {
    @Override
    public void close() {
      end.run();
    }

    @Override
    public Loop newLoop(String name) {
      return loops.apply(name);
    }

    @Override
    public long nowNanos() {
      return System.nanoTime();
    }

    @Override
    public void sleep(long nanos) {
      LockSupport.parkNanos(nanos);
    }

    @Override
    public <T> T await(CompletableFuture<T> result) {
      return result.join();
    }
  }
}
