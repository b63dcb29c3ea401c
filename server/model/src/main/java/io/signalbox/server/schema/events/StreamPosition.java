package io.signalbox.server.schema.events;

/**
 * A place in the {@link ChangeStream} between two transactions. Only from such a place can it be
 * read or trimmed, since all the changes of a transaction lie under its first zxid. So a change's
 * zxid is no position (journal/bugs/recovery/bug-standby-skips-writes.md).
 */
public final class StreamPosition implements Comparable<StreamPosition> {
  /** Before every change. */
  public static final StreamPosition START = new StreamPosition(0);

  private final long zxid;

  public StreamPosition(long zxid) {
    this.zxid = zxid;
  }

  /** For a version at which the store was read, or a position that a file has recorded. */
  public static StreamPosition ofVersion(long version) {
    return new StreamPosition(version);
  }

  /** The changes through this come before it. */
  public long zxid() {
    return zxid;
  }

  public boolean isBefore(StreamPosition other) {
    return zxid < other.zxid;
  }

  @Override
  public int compareTo(StreamPosition other) {
    return Long.compare(zxid, other.zxid);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StreamPosition position && position.zxid == zxid;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(zxid);
  }

  @Override
  public String toString() {
    return "zxid 0x%x".formatted(zxid);
  }
}
