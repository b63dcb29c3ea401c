package io.signalbox.system.store;

import io.signalbox.suite.StoreSuite;
import io.signalbox.suite.StoreUnderTest;

/** The contract, on four nodes with two lanes in real time. */
class ClusterOnSocketsTest extends StoreSuite {
  @Override
  protected StoreUnderTest startEmptyStore() {
    return new HostedStore(4, 2);
  }
}
