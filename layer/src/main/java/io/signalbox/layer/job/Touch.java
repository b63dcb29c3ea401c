package io.signalbox.layer.job;

import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Paths;
import io.signalbox.wire.Call;
import io.signalbox.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** A way in which an order could get in the way of other writers of a node, or they in its. */
record Touch(String path, Role role) {
  enum Role {
    /** It may depend on anything about the node. */
    WHOLE,
    /** It creates a sequential child, and so depends on every other create. */
    NUMBERS_CHILD,
    /** It creates a plain child. Nothing disturbs it, but it disturbs the two above. */
    ADDS_CHILD,
    /** It deletes a child, which disturbs only those who depend on the whole node. */
    REMOVES_CHILD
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
      case Request.Multi multi -> multi.steps().forEach(step -> collect(step, into));
      case Request.Step step -> into.add(new Touch(step.path(), Role.WHOLE));
      case Request.SetAcl set -> into.add(new Touch(set.path(), Role.WHOLE));
      case Request.Sync _ -> {}
      case Request.Read read -> into.add(new Touch(read.path(), Role.WHOLE));
      default -> throw new IllegalArgumentException(request + " does not concern the tree");
    }
  }

  /** Whether it must go where the mark says. */
  boolean honours(Node.Mark mark) {
    return mark.whole() || role != Role.REMOVES_CHILD;
  }

  /** Whether a change since that version could have aborted it. */
  boolean wasDisturbed(Node node, long sinceVersion) {
    return switch (role) {
      case WHOLE -> Math.max(node.content().mzxid(), node.pzxid()) > sinceVersion;
      case NUMBERS_CHILD -> node.pzxid() > sinceVersion;
      case ADDS_CHILD, REMOVES_CHILD -> false;
    };
  }
}
