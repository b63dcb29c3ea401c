package io.signalbox.server.tenants;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.flow.Reach;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the calls that only delete their session's own ephemerals, which no limit delays. One that
 * would fail does not count, since it could be repeated without end.
 */
final class OwnDeletes {
  /** After so many it looks at no further call. Each node may bring 16 kB. */
  static final int MAX_NODES = 256;

  private OwnDeletes() {}

  static boolean mayHaveOpCode(int opCode) {
    return opCode == OpCode.DELETE
        || opCode == OpCode.TRY_REMOVE
        || opCode == OpCode.REMOVE_RECURSIVE
        || opCode == OpCode.MULTI;
  }

  static boolean mayBeginWith(Call call) {
    return nodesOf(call) > 0;
  }

  /** How many it deletes, or zero if it does anything else. */
  static int nodesOf(Call call) {
    return deletesOf(call).size();
  }

  /** How many of the calls, from the first on, are such. It may miss. */
  static int count(List<Call> calls, Caller caller, ReadView view) {
    if (!willSucceed(deletesOf(calls.getFirst()).getFirst(), caller, view)) {
      return 0;
    }
    Set<String> paths = new HashSet<>();
    int count = 0;
    boolean areAllOwn = true;
    for (int i = 0;
        i < calls.size() && mayBeginWith(calls.get(i)) && paths.size() < MAX_NODES;
        i++) {
      for (Request.Step delete : deletesOf(calls.get(i))) {
        // It goes on after a miss, so that all the nodes are read in one trip.
        areAllOwn &=
            paths.add(delete.path())
                && paths.size() <= 2 * MAX_NODES
                && willSucceed(delete, caller, view);
      }
      count += areAllOwn ? 1 : 0;
    }
    return count;
  }

  /** None if it does anything else. */
  private static List<Request.Step> deletesOf(Call call) {
    List<? extends Request> steps = Reach.stepsOf(call.request());
    for (int i = 0; i < steps.size(); i++) {
      if (!(steps.get(i) instanceof Request.Step step && removes(step))) {
        return List.of();
      }
    }
    return steps.stream().map(Request.Step.class::cast).toList();
  }

  private static boolean removes(Request.Step step) {
    return switch (step) {
      case Request.Delete _, Request.TryRemove _, Request.RemoveRecursive _ -> true;
      case Request.Create _, Request.SetData _, Request.Condition _ -> false;
    };
  }

  /** Whether its own conditions let it take this ephemeral. */
  private static boolean takes(Request.Step step, Node node, Caller caller) {
    return switch (step) {
      case Request.Delete(_, int version) -> hasVersion(node, version);
      case Request.TryRemove(_, int version) -> hasVersion(node, version);
      case Request.RemoveRecursive(_, int limit) ->
          limit > 0 && node.allows(Permission.DELETE, caller);
      case Request.Create _, Request.SetData _, Request.Condition _ -> false;
    };
  }

  private static boolean hasVersion(Node node, int version) {
    return version == Request.ANY_VERSION || version == node.content().version();
  }

  private static boolean willSucceed(Request.Step delete, Caller caller, ReadView view) {
    if (!Paths.isValid(delete.path())) {
      return false;
    }
    Node node = view.node(delete.path());
    Node parent = view.node(Paths.parent(delete.path()));
    return node.exists()
        && parent.exists()
        && node.identity().owner() == caller.session()
        && takes(delete, node, caller)
        && parent.allows(Permission.DELETE, caller);
  }
}
