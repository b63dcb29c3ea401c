package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Query;

/** A client's call to one partition. */
public sealed interface Lookup {
  long id();

  int partition();

  /** A key in the group that it looks at, or null. */
  Key key();

  record Read(long id, int partition, long version, Query query) implements Lookup {
    @Override
    public Key key() {
      return switch (query) {
        case Query.Get get -> get.key();
        case Query.Scan scan -> scan.range().begin();
      };
    }
  }

  record Watch(long id, int partition, long version, Key key, byte[] value) implements Lookup {}

  /** Withdraws the watch with this id. */
  record Cancel(long id, int partition) implements Lookup {
    @Override
    public Key key() {
      return null;
    }
  }
}
