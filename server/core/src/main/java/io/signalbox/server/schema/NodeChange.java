package io.signalbox.server.schema;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One committed change to one node, as the {@link ChangeStream} has it. The steps of a multi share
 * a zxid. A parent's counters follow from its children's changes, and are not recorded.
 *
 * @param millis when it was decided, by a wall clock
 */
public record NodeChange(long zxid, long millis, Author author, String path, Effect effect) {
  /** What was done. */
  public sealed interface Effect {}

  /** Only a restore creates a node whose versions or counter are not zero. */
  public record Created(
      Data data,
      byte[] acl,
      long owner,
      Lifespan lifespan,
      int version,
      int aversion,
      long childrenCreated)
      implements Effect {}

  /**
   * Sets that name no version do not see each other, so a set says only how far it moved the
   * version.
   *
   * @param skippedVersions how many lie between the old version and the new; only a restore skips
   */
  public record DataSet(Data data, int skippedVersions) implements Effect {}

  public record AclSet(byte[] acl, int aversion) implements Effect {}

  public record Deleted(boolean wasEphemeral) implements Effect {}

  /** A restore has skipped so many of the node's sequential names. */
  public record CounterRaised(long by) implements Effect {}

  /**
   * A node's data.
   *
   * @param length -1 if they are null
   */
  public record Data(int length, byte @Nullable [] bytes) {
    public static Data of(byte @Nullable [] bytes) {
      return new Data(bytes == null ? -1 : bytes.length, bytes);
    }
  }

  /** The data that it wrote, if any. */
  public Optional<Data> data() {
    return switch (effect) {
      case Created created -> Optional.of(created.data);
      case DataSet set -> Optional.of(set.data);
      default -> Optional.empty();
    };
  }

  public NodeChange at(long otherMillis) {
    return otherMillis == millis ? this : new NodeChange(zxid, otherMillis, author, path, effect);
  }
}
