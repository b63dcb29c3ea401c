package io.signalbox.server.schema.events;

import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One committed change to one node, as the {@link ChangeStream} has it. The steps of a multi share
 * a zxid. A parent's counters follow from its children's changes, and are not recorded.
 *
 * @param millis when it was decided, by a wall clock. An archive moves that into order
 * @param nodeMillis the time that it gave its node
 */
public record NodeChange(
    long zxid, long millis, Author author, String path, Effect effect, long nodeMillis) {
  public NodeChange(long zxid, long millis, Author author, String path, Effect effect) {
    this(zxid, millis, author, path, effect, millis);
  }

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

  /** A tool has skipped so many of the node's sequential names. */
  public record CounterRaised(long by) implements Effect {}

  /** A restore has made a container or a TTL node persistent. It needs the format of 0.5. */
  public record MadePersistent() implements Effect {}

  /** A restore has set a container's {@link Lifespan#firstName}. It needs the format of 0.5. */
  public record FirstNameSet(long number) implements Effect {}

  /** An operator has changed the limits and bans, and no node. It needs the format of 0.5. */
  public record RulesSet(byte[] rules) implements Effect {}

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
    return otherMillis == millis
        ? this
        : new NodeChange(zxid, otherMillis, author, path, effect, nodeMillis);
  }

  /** Whether it can have been made to that node, which may be {@link Node#NONE}. */
  public boolean followsFrom(Node node) {
    return switch (effect) {
      case Created _ -> !node.exists();
      case Deleted _ -> node.exists() && node.children().count() == 0;
      default -> node.exists();
    };
  }

  /** What it makes of a node from which it follows. Every copy of a tree is kept up by this. */
  public Node applyTo(Node node) {
    return switch (effect) {
      case Created it ->
          new Node(
              new Node.Identity(zxid, nodeMillis, it.owner, it.lifespan, it.aversion, it.acl),
              Node.Content.of(zxid, nodeMillis, it.version, it.data.bytes),
              it.childrenCreated == 0
                  ? Node.Children.NEVER_ANY
                  : Node.Children.NEVER_ANY.skipping(it.childrenCreated, zxid),
              null);
      case Deleted _ -> Node.NONE;
      case DataSet _ when path.equals(Nodes.CONFIG) -> node;
      case DataSet it -> {
        int version = Node.nextVersion(node.content().version()) + it.skippedVersions;
        yield node.with(Node.Content.of(zxid, nodeMillis, version, it.data.bytes));
      }
      case AclSet it -> node.with(node.identity().withAcl(it.acl, it.aversion));
      case RulesSet _ -> node;
      case FirstNameSet(long number) -> node.withFirstName(number);
      case MadePersistent _ -> node.with(node.identity().persistent());
      case CounterRaised(long by) -> node.with(node.children().skipping(by, zxid));
    };
  }

  public boolean changesParent() {
    return effect instanceof Created || effect instanceof Deleted;
  }

  /** For one that {@link #changesParent}. */
  public Node applyToParent(Node parent) {
    Node.Children children = parent.children();
    return parent.with(
        effect instanceof Created ? children.plusOne(zxid, false) : children.minusOne(zxid));
  }
}
