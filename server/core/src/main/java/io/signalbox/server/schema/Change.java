package io.signalbox.server.schema;

import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Frames;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Permission;
import java.util.List;

/**
 * An entry of a log: something that happened to a node. Changes sort in commit order.
 *
 * @param ordinal orders the changes that share a zxid, such as those of a multi
 * @param acl the node's at that moment, as {@link Acls} encodes it. In the shared feed it may be a
 *     reference, which {@link LongAcls} resolves before a session sees the change.
 */
public record Change(long zxid, int ordinal, EventType type, String path, byte[] acl)
    implements LogPosition {

  /** The ordinal of a change that is in no log, but shows in the node. It sorts last. */
  public static final int INFERRED = Integer.MAX_VALUE;

  private static final int OVERHEAD_BYTES = 100;

  public boolean isVisibleTo(Credentials watcher) {
    return Acls.allow(acl, Permission.READ, watcher);
  }

  public Change withAcl(byte[] other) {
    return new Change(zxid, ordinal, type, path, other);
  }

  /** Its event's frame, less the header. The caller must not change it. */
  public byte[] eventBody() {
    return Frames.eventBody(type, path);
  }

  /** About what it takes in the heap. */
  public int weightBytes() {
    return OVERHEAD_BYTES + path.length() + acl.length;
  }

  /** The one-shot watches that it fires. */
  public List<Watch> watches() {
    return Watch.firedBy(type, path);
  }
}
