package io.signalbox.layer.tree;

import io.signalbox.layer.data.Paths;
import io.signalbox.layer.data.Receipt;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tallies;
import io.signalbox.wire.Call;
import io.signalbox.wire.Reply;
import io.signalbox.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The second half of {@link SetData}. The version in a reply was worked out from the transaction's
 * snapshot, and must be raised by the sets that others committed after that: see {@link Tallies}.
 */
public final class Corrections {
  private Corrections() {}

  /** Asks for what {@link #apply} will read, given the versions around the calls' transaction. */
  public static void prefetch(
      List<Call> calls, long readVersion, long doneVersion, Snapshot snapshot) {
    for (Call call : calls) {
      for (Request.Step step : steps(call.request())) {
        if (needsCorrection(step) && Paths.isValid(step.path())) {
          snapshot.want(snapshot.tables().tallies().since(step.path(), readVersion, doneVersion));
        }
      }
    }
  }

  /** The receipt's replies, corrected. The result is empty if it is too late to tell. */
  public static Optional<List<Reply>> apply(
      List<Call> calls, Receipt receipt, long doneVersion, Snapshot snapshot) {
    Tallies tallies = snapshot.tables().tallies();
    List<Reply> corrected = new ArrayList<>(receipt.replies().size());
    boolean known = true;
    for (Reply reply : receipt.replies()) {
      List<Request.Step> steps = steps(calls.get(corrected.size()).request());
      int[] missed = new int[reply.statOffsets().length];
      // A refusal has no Stats. Otherwise there is one for each step that has one, in order.
      for (int step = 0, stat = 0; step < steps.size() && stat < missed.length; step++) {
        String path = steps.get(step).path();
        // A node that the transaction itself created has had no other writer.
        if (needsCorrection(steps.get(step)) && reply.czxid(stat) <= receipt.readVersion()) {
          var since = snapshot.get(tallies.since(path, receipt.readVersion(), doneVersion));
          OptionalInt sets = tallies.between(path, since, receipt.firstStamp());
          known &= sets.isPresent();
          missed[stat] = sets.orElse(0);
        }
        stat += hasStat(steps.get(step)) ? 1 : 0;
      }
      corrected.add(reply.addToVersions(missed));
    }
    return known ? Optional.of(corrected) : Optional.empty();
  }

  private static List<Request.Step> steps(Request request) {
    return switch (request) {
      case Request.Multi multi -> multi.steps();
      case Request.Step step -> List.of(step);
      default -> List.of();
    };
  }

  private static boolean needsCorrection(Request.Step step) {
    return step instanceof Request.SetData set && set.version() == Request.ANY_VERSION;
  }

  private static boolean hasStat(Request.Step step) {
    return step instanceof Request.SetData
        || (step instanceof Request.Create create && create.withStat());
  }
}
