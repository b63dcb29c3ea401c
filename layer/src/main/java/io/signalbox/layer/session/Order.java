package io.signalbox.layer.session;

import io.signalbox.layer.data.JobId;
import io.signalbox.layer.data.Paths;
import io.signalbox.layer.data.Watch;
import io.signalbox.layer.tree.Draft;
import io.signalbox.wire.Call;
import io.signalbox.wire.Request;
import java.util.List;

/**
 * What a session wants from its next transaction.
 *
 * @param minVersion shows the session's previous job
 * @param calls consecutive reads and writes, or none
 */
record Order(JobId id, long minVersion, List<Call> calls, Upkeep upkeep) {
  /** Changes to the session's follows and its log. A zero trims nothing. */
  record Upkeep(List<Watch> follow, List<Watch> unfollow, long trimThrough) {
    static Upkeep following(List<Watch> watches) {
      return new Upkeep(watches, List.of(), 0);
    }
  }

  /** The path on which it is most likely to meet other writers, or null if it writes none. */
  String focus() {
    return calls.isEmpty() ? null : focus(calls.getFirst().request());
  }

  private static String focus(Request request) {
    return switch (request) {
      case Request.Create create -> Paths.parent(create.path());
      case Request.Step step -> step.path();
      case Request.SetAcl set -> set.path();
      case Request.Multi multi when !multi.steps().isEmpty() -> focus(multi.steps().getFirst());
      default -> null;
    };
  }

  int weightBytes() {
    int bytes = 0;
    for (Call call : calls) {
      bytes += weightBytes(call);
    }
    return bytes;
  }

  static int weightBytes(Call call) {
    return call.sizeBytes()
        + switch (call.request()) {
          case Request.Step step -> Draft.weightBytes(step.path());
          case Request.Multi multi ->
              multi.steps().stream().mapToInt(step -> Draft.weightBytes(step.path())).sum();
          default -> 3 * call.sizeBytes();
        };
  }
}
