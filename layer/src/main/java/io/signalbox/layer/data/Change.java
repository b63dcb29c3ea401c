package io.signalbox.layer.data;

import io.signalbox.layer.auth.Credentials;
import io.signalbox.layer.auth.Permission;
import io.signalbox.wire.EventType;
import java.util.List;

/**
 * An entry of a log: something that happened to a node. Changes sort in commit order.
 *
 * @param ordinal orders the changes that share a zxid, such as those of a multi
 * @param acl the node's at that moment, as {@link Acls} encodes it
 */
public record Change(long zxid, int ordinal, EventType type, String path, byte[] acl)
    implements Comparable<Change> {

  public boolean isVisibleTo(Credentials watcher) {
    return Acls.allow(acl, Permission.READ, watcher);
  }

  public List<Watch> watches() {
    return Watch.firedBy(type, path);
  }

  @Override
  public int compareTo(Change other) {
    return zxid != other.zxid
        ? Long.compare(zxid, other.zxid)
        : Integer.compare(ordinal, other.ordinal);
  }
}
