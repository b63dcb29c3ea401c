package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import java.util.ArrayList;
import java.util.List;

/** Applies all its steps under one zxid, or none of them. Each step sees those before it. */
record Multi(Request.Multi request) implements Operation {
  @Override
  public void prefetch(Wants wants) {
    request.steps().forEach(step -> Operation.of(step).prefetch(wants));
  }

  @Override
  public Reply apply(TreeTransaction txn, Caller caller) {
    List<Request.Step> steps = request.steps();
    List<Reply> results = new ArrayList<>(steps.size());
    long maxEffort = caller.effort() + Caller.MAX_EFFORT;
    for (Request.Step step : steps) {
      Reply result =
          caller.effort() > maxEffort
              ? Reply.refusal(ErrorCode.BAD_ARGUMENTS)
              : Operation.of(step).apply(txn, caller);
      if (!result.isOk()) {
        txn.rollBack();
        return Reply.ofFailedMulti(steps.size(), results.size(), result.error());
      }
      results.add(result);
    }
    return Reply.ofMulti(steps, results);
  }
}
