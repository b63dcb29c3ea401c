package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.tree.Operation;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import java.util.ArrayList;
import java.util.List;

/**
 * What can be told of a batch's calls without reading the store. It is worked out once, by the loop
 * that has just decoded them, and is immutable.
 *
 * @param operations one for each call
 * @param weightBytes a guess at what they add to a transaction
 */
record BatchPlan(
    List<Operation> operations,
    List<NodeAccess> accesses,
    int weightBytes,
    boolean concernsQuotas) {
  /** A batch with no more accesses than this reads no more than a read may. */
  private static final int MAX_UNWEIGHED_ACCESSES = 2;

  /** A batch with more gains little by sharing a transaction, and would keep the others waiting. */
  private static final int MAX_SHARING_ACCESSES = 32;

  /** So many nodes with the longest ACLs weigh as much as a serving loop may read. */
  private static final int MAX_SERVING_NODES = 160;

  private record Refusal(Reply reply) implements Operation {
    @Override
    public void prefetch(Wants wants) {}

    @Override
    public Reply apply(TreeTransaction txn, Caller caller) {
      return reply;
    }
  }

  static BatchPlan of(List<Call> calls) {
    List<Operation> operations = new ArrayList<>(calls.size());
    for (int i = 0; i < calls.size(); i++) {
      operations.add(Operation.of(calls.get(i).request()));
    }
    List<NodeAccess> accesses = NodeAccess.of(calls);
    return new BatchPlan(
        operations, accesses, Batching.weightBytes(calls), NodeAccess.concernQuotas(accesses));
  }

  BatchPlan refused(Reply reply) {
    return new BatchPlan(List.of(new Refusal(reply)), List.of(), weightBytes, false);
  }

  /** Whether its calls do not tell how much it reads. */
  boolean isOpenEnded() {
    for (int i = 0; i < operations.size(); i++) {
      if (operations.get(i).isOpenEnded()) {
        return true;
      }
    }
    return false;
  }

  boolean isRefused() {
    return operations.size() == 1 && operations.getFirst() instanceof Refusal;
  }

  void prefetch(Wants wants) {
    for (int i = 0; i < operations.size(); i++) {
      operations.get(i).prefetch(wants);
    }
  }

  boolean isSmall() {
    return accesses.size() <= MAX_SHARING_ACCESSES;
  }

  boolean mustBeWeighed() {
    return accesses.size() > MAX_UNWEIGHED_ACCESSES || concernsQuotas;
  }

  /**
   * Whether it is one multi that must not even be tried on a serving loop. Its allowance there
   * would be large, and other sessions' requests share its read view and links.
   */
  boolean isWideMulti() {
    return operations.size() == 1
        && accesses.size() > MAX_SERVING_NODES
        && accesses.stream()
            .map(NodeAccess::path)
            .distinct()
            .skip(MAX_SERVING_NODES)
            .findAny()
            .isPresent();
  }

  /** Whether it belongs on the bulk loop. */
  boolean isHeavy(ServerTuning tuning) {
    return accesses.size() > tuning.lightAccesses()
        || isWideMulti()
        || concernsQuotas
        || isOpenEnded();
  }
}
