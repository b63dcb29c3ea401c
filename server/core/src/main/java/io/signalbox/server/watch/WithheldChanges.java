package io.signalbox.server.watch;

import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.keys.Watch;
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

  private Map<Watch, Change> byWatch = Collections.emptyMap();
  private long longAclBytes;

  boolean isEmpty() {
    return byWatch.isEmpty();
  }

  Collection<Change> all() {
    return byWatch.values();
  }

  boolean isOwed(Watch watch, Change change) {
    return byWatch.get(watch) instanceof Change owed && owed.equals(change);
  }

  boolean hasRoomFor(Watch watch, Change change) {
    return longAclBytes(change) == 0
        || byWatch.containsKey(watch)
        || longAclBytes + longAclBytes(change) <= MAX_LONG_ACL_BYTES;
  }

  void keep(Watch watch, Change change) {
    byWatch = isEmpty() ? new LinkedHashMap<>() : byWatch;
    if (byWatch.putIfAbsent(watch, change) == null) {
      longAclBytes += longAclBytes(change);
    }
  }

  void forget(Watch watch) {
    if (!isEmpty() && byWatch.remove(watch) instanceof Change change) {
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
