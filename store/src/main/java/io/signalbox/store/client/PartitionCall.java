package io.signalbox.store.client;

import io.signalbox.contract.Key;

/** A call that any replica of one partition can answer. */
public abstract sealed class PartitionCall extends Call permits ReadCall, WatchCall {
  static final int UNKNOWN = -1;

  /** Found when it is first sent, since only a node can tell the cluster's layout. */
  int partition = UNKNOWN;

  /** A key in the group that it concerns. */
  abstract Key key();
}
