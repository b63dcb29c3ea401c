package io.signalbox.server.archive;

import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.schema.Node;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Items;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node as a {@link Subtree} has replayed it so far.
 *
 * @param creator null if it comes from a base
 */
record PastNode(Node state, @Nullable Author creator) {
  /** The highest numbers that a path has had. Versions go on through the negative ones. */
  record Highest(int version, int aversion, long counter) {
    static final Highest NONE = new Highest(0, 0, 0);

    Highest max(Highest other) {
      return new Highest(
          later(version, other.version),
          later(aversion, other.aversion),
          Math.max(counter, other.counter));
    }

    Highest next() {
      return new Highest(
          Node.nextVersion(version), Node.nextVersion(aversion), counter == 0 ? 0 : counter + 1);
    }

    private static int later(int one, int other) {
      return Integer.compareUnsigned(one, other) > 0 ? one : other;
    }
  }

  PastNode with(Node later) {
    return new PastNode(later, creator);
  }

  Node.Identity identity() {
    return state.identity();
  }

  boolean isEphemeral() {
    return identity().owner() != 0;
  }

  /** Its counter must stay zero: any other says that it has had a child, and has it reaped. */
  boolean isUnusedContainer() {
    return identity().lifespan().equals(Lifespan.CONTAINER) && state.children().created() == 0;
  }

  Highest numbers() {
    return new Highest(
        state.content().version(), identity().aversion(), state.children().created());
  }

  PastNode numbered(Highest numbers) {
    Node.Content content = state.content();
    long names = numbers.counter - state.children().created();
    return with(
        state
            .with(identity().withAcl(identity().acl(), numbers.aversion))
            .with(Node.Content.of(content.mzxid(), content.mtime(), numbers.version, data()))
            .with(state.children().skipping(names, state.pzxid())));
  }

  boolean hasDataAndAclOf(PastNode other) {
    return Arrays.equals(data(), other.data())
        && Arrays.equals(identity().acl(), other.identity().acl());
  }

  byte @Nullable [] data() {
    return state.content().data();
  }

  Item toItem(String path) {
    return Items.of(path, state, data());
  }
}
