package io.signalbox.layer.data;

import io.signalbox.wire.EventType;
import java.util.List;

/**
 * An entry of a log: something that happened to a node. Changes sort in commit order.
 *
 * @param ordinal orders the changes that share a zxid, such as those of a multi
 */
public record Change(long zxid, int ordinal, EventType type, String path)
    implements Comparable<Change> {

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
