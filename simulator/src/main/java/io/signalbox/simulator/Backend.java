package io.signalbox.simulator;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The store under the servers. */
interface Backend {
  /** A way to the store for one loop of the named host. */
  Store connect(String host, Loop loop);

  /** Ways for several loops of the host, which may share a loop that is made for the purpose. */
  default Function<Loop, Store> connectTogether(String host, Supplier<Loop> newLoop) {
    return loop -> connect(host, loop);
  }

  /** Its nodes, which suffer what every machine does. */
  List<StoreMachine> machines();

  /** The faults that only this kind of store has. */
  List<Fault> faults(Episodes episodes);

  /** Whether every node was lately seen to be up and to have caught up. */
  boolean isWhole();
}
