package io.signalbox.layer.job;

import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Nodes;
import io.signalbox.layer.data.Paths;
import io.signalbox.wire.Call;
import io.signalbox.wire.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * A way in which an order could get in the way of other writers of a node, or they in its.
 *
 * @param version that it expects the node to have, if it expects one
 */
record Touch(String path, Role role, int version) {
  enum Role {
    /** It may depend on anything about the node. */
    WHOLE,
    /** It sets or checks the data. Other sets either do not disturb it or make it fail. */
    DATA,
    /** It creates a sequential child, and so depends on every other create. */
    NUMBERS_CHILD,
    /** It creates a plain child. Nothing disturbs it, but it disturbs the three above. */
    ADDS_CHILD,
    /** It deletes a child, which disturbs only the first two. */
    REMOVES_CHILD;

    boolean concernsData() {
      return this == WHOLE || this == DATA;
    }
  }

  Touch(String path, Role role) {
    this(path, role, Request.ANY_VERSION);
  }

  /** The likeliest place of contention comes first. */
  static List<Touch> of(List<Call> calls) {
    List<Touch> touches = new ArrayList<>(2);
    calls.forEach(call -> collect(call.request(), touches));
    touches.removeIf(touch -> !Paths.isValid(touch.path));
    return touches;
  }

  private static void collect(Request request, List<Touch> into) {
    switch (request) {
      case Request.Create create ->
          into.add(
              new Touch(
                  Paths.parent(create.path()),
                  create.isSequential() ? Role.NUMBERS_CHILD : Role.ADDS_CHILD));
      case Request.Delete delete -> {
        into.add(new Touch(Paths.parent(delete.path()), Role.REMOVES_CHILD));
        into.add(new Touch(delete.path(), Role.WHOLE));
      }
      case Request.SetData set when set.data() != null && Nodes.isBig(set.data().length) ->
          into.add(new Touch(set.path(), Role.WHOLE));
      case Request.SetData set -> into.add(new Touch(set.path(), Role.DATA, set.version()));
      case Request.Check check -> into.add(new Touch(check.path(), Role.DATA, check.version()));
      case Request.Multi multi -> multi.steps().forEach(step -> collect(step, into));
      case Request.SetAcl set -> into.add(new Touch(set.path(), Role.WHOLE));
      case Request.Sync _ -> {}
      case Request.Read read -> into.add(new Touch(read.path(), Role.WHOLE));
      default -> throw new IllegalArgumentException(request + " does not concern the tree");
    }
  }

  /** The same for all orders that go to the same place. */
  Touch kind() {
    return version == Request.ANY_VERSION ? this : new Touch(path, role);
  }

  /** Whether it must go where the mark says. */
  boolean honours(Node.Mark mark) {
    return mark.whole() || role != Role.REMOVES_CHILD;
  }

  /** Whether a change since that version could have aborted it, and another one could again. */
  boolean wasDisturbed(Node node, long sinceVersion) {
    Node.Content content = node.content();
    boolean dataChanged = content.mzxid() > sinceVersion;
    boolean childrenChanged = node.pzxid() > sinceVersion;
    boolean staysInDoubt = version != Request.ANY_VERSION && !content.hasPassed(version);
    return switch (role) {
      case WHOLE -> childrenChanged || dataChanged;
      case DATA ->
          childrenChanged || (dataChanged && (staysInDoubt || Nodes.isBig(content.length())));
      case NUMBERS_CHILD -> childrenChanged;
      case ADDS_CHILD, REMOVES_CHILD -> false;
    };
  }
}
