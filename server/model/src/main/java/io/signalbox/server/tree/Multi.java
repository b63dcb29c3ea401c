package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import java.util.ArrayList;
import java.util.List;

/** Applies all its steps under one zxid, or none of them. Each step sees those before it. */
record Multi(Request.Multi request, List<Operation> steps) implements Operation {
  static Multi of(Request.Multi request) {
    List<Operation> steps = new ArrayList<>(request.steps().size());
    for (Request.Step step : request.steps()) {
      steps.add(Operation.of(step));
    }
    return new Multi(request, steps);
  }

  @Override
  public void prefetch(Wants wants) {
    for (Operation step : steps) {
      step.prefetch(wants);
    }
  }

  @Override
  public Reply apply(TreeTransaction txn, Caller caller) {
    txn.keepUndoLog();
    List<Reply> results = new ArrayList<>(steps.size());
    long maxEffort = caller.effort() + Caller.MAX_EFFORT;
    for (Operation step : steps) {
      long misses = txn.view().misses();
      Reply result =
          caller.effort() > maxEffort || !txn.builder().fits()
              ? Reply.refusal(ErrorCode.BAD_ARGUMENTS)
              : step.apply(txn, caller);
      if (!result.isOk() && !request.steps().get(results.size()).tolerates(result.error())) {
        if (step.isOpenEnded() && txn.view().misses() != misses) {
          lookAhead(results.size() + 1, txn, caller, maxEffort);
        }
        txn.rollBack();
        return Reply.ofFailedMulti(steps.size(), results.size(), result.error());
      }
      results.add(result);
    }
    return Reply.ofMulti(request.steps(), results);
  }

  /** This run will be repeated. The later walks ask for their next levels in the same trip. */
  private void lookAhead(int first, TreeTransaction txn, Caller caller, long maxEffort) {
    for (Operation step : steps.subList(first, steps.size())) {
      if (caller.effort() > maxEffort || txn.view().isOverweight() || !txn.builder().fits()) {
        return;
      } else if (step.isOpenEnded()) {
        step.apply(txn, caller);
      }
    }
  }

  @Override
  public boolean isOpenEnded() {
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i).isOpenEnded()) {
        return true;
      }
    }
    return false;
  }
}
