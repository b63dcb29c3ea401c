package io.signalbox.server.watch;

import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LongAcls;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * For each one-shot watch, the first change that an ACL has kept from it while a login may have
 * been on its way. The client still holds that watch, so the change stays owed until the watch
 * fires or is given up, however often it is set again.
 */
final class WithheldChanges {
  /** No budget counts them, and a client can choose their size. */
  private static final int MAX_LONG_ACL_BYTES = 64 * 1024;

  private Map<LocalSubscription, Change> byWatch = Collections.emptyMap();
  private long longAclBytes;

  boolean isEmpty() {
    return byWatch.isEmpty();
  }

  Collection<Change> all() {
    return byWatch.values();
  }

  boolean isOwed(LocalSubscription local, Change change) {
    return byWatch.get(local) instanceof Change owed && owed.equals(change);
  }

  boolean hasRoomFor(LocalSubscription local, Change change) {
    return longAclBytes(change) == 0
        || byWatch.containsKey(local)
        || longAclBytes + longAclBytes(change) <= MAX_LONG_ACL_BYTES;
  }

  void keep(LocalSubscription local, Change change) {
    byWatch = isEmpty() ? new LinkedHashMap<>() : byWatch;
    if (byWatch.putIfAbsent(local, change) == null) {
      longAclBytes += longAclBytes(change);
    }
  }

  void forget(LocalSubscription local) {
    if (!isEmpty() && byWatch.remove(local) instanceof Change change) {
      longAclBytes -= longAclBytes(change);
    }
  }

  void clear() {
    byWatch = Collections.emptyMap();
    longAclBytes = 0;
  }

  private static int longAclBytes(Change change) {
    return change.acl().length > LongAcls.MAX_INLINE_BYTES ? change.acl().length : 0;
  }
}
