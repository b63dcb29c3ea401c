package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Query;

/** A client's call to one partition. */
public sealed interface Lookup {
  long id();

  int partition();

  record Read(long id, int partition, long version, Query query) implements Lookup {}

  record Watch(long id, int partition, long version, Key key, byte[] value) implements Lookup {}

  /** Withdraws the watch with this id. */
  record Cancel(long id, int partition) implements Lookup {}
}
