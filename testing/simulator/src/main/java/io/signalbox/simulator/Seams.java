package io.signalbox.simulator;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Network;
import java.util.function.UnaryOperator;

/**
 * Where a test can plant a defect without knowing the servers' code.
 *
 * @param store comes between each loop of a server and the store
 * @param wire comes between the recorded clients and the servers
 */
record Seams(UnaryOperator<Store> store, UnaryOperator<Network> wire) {
  static final Seams SOUND = new Seams(store -> store, network -> network);
}
