package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Query;
import io.signalbox.store.protocol.GroupName;

/** A client's call to one partition. */
public sealed interface Lookup {
  long id();

  int partition();

  /** The one group that it looks at, or null. */
  default GroupName group() {
    return null;
  }

  record Read(long id, int partition, long version, GroupName group, Query query)
      implements Lookup {}

  record Watch(long id, int partition, long version, GroupName group, Key key, byte[] value)
      implements Lookup {}

  /** Withdraws the watch with this id. */
  record Cancel(long id, int partition) implements Lookup {}
}
