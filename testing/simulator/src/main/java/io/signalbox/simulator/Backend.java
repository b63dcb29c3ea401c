package io.signalbox.simulator;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.slow.SlowLog;
import java.util.List;
import java.util.function.Function;

/** The store under the servers. */
interface Backend {
  /** A way to the store for one loop of the named host. */
  Store connect(String host, Loop loop);

  /** The same by a network of the caller's choice, if the store has any. */
  default Store connect(String host, Network network, Loop loop) {
    return connect(host, loop);
  }

  /** Ways for the given loop of the host and for others, whose calls it may carry. */
  default Function<Loop, Store> connectThrough(String host, Network network, Loop carrier) {
    return loop -> connect(host, loop);
  }

  /** How a server's slow log asks what held the store up. */
  default SlowLog.Examiner examiner(Network network, Loop loop) {
    return SlowLog.Examiner.NONE;
  }

  /** Its nodes, which suffer what every machine does. The list changes as they come and go. */
  List<StoreMachine> machines();

  /** The faults that only this kind of store has. */
  List<Fault> faults(Episodes episodes);

  /** Whether every node was lately seen to be up, to have caught up and to carry its share. */
  boolean isWhole();
}
