package io.signalbox.server.write;

import io.signalbox.contract.Key;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Receipt;
import io.signalbox.server.schema.Versionstamps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * Completes a batch's replies once it has committed. A reply is drafted before its transaction
 * commits, so its Stats lack two things. Their zxids are pending until the transaction has its
 * versionstamp. And sets of one node do not conflict, so the version that a set made must be raised
 * by those that others committed between its read and its commit, which the store has counted.
 */
final class Resolution {
  private Resolution() {}

  /**
   * Makes drafted replies ready to send, in place.
   *
   * @param counted the sum of each of the {@link #countedKeys}, unless it is zero
   */
  static void resolve(
      List<Call> calls, List<Reply> replies, long firstVersionstamp, Map<Key, Long> counted) {
    for (int call = 0; call < replies.size(); call++) {
      Reply reply = replies.get(call);
      reply.resolveZxids(Versionstamps::resolve, firstVersionstamp);
      if (!counted.isEmpty()) {
        forEachCountedSet(
            calls.get(call),
            reply,
            (key, stat) -> reply.raiseVersion(stat, counted.getOrDefault(key, 0L).intValue()));
      }
    }
  }

  /** The keys whose counts the receipt's replies depend on. */
  static Set<Key> countedKeys(List<Call> calls, Receipt receipt) {
    Set<Key> keys = new LinkedHashSet<>();
    for (int call = 0; call < receipt.replies().size(); call++) {
      forEachCountedSet(calls.get(call), receipt.replies().get(call), (key, _) -> keys.add(key));
    }
    return keys;
  }

  /** Names each set that may have had rivals: its node's counter, and its Stat in the reply. */
  private static void forEachCountedSet(Call call, Reply reply, ObjIntConsumer<Key> action) {
    List<Request.Step> steps =
        switch (call.request()) {
          case Request.Multi multi -> multi.steps();
          case Request.Step step -> List.of(step);
          default -> List.of();
        };
    // A refusal has no Stats. Otherwise there is one for each step that has one, in order.
    for (int i = 0, stat = 0; i < steps.size() && stat < reply.statOffsets().length; i++) {
      Request.Step step = steps.get(i);
      // A node whose czxid is pending was created by this transaction, and has no other writer.
      if (isUnconditionalSet(step) && reply.czxid(stat) >= 0) {
        action.accept(Nodes.versionKey(step.path()), stat);
      }
      stat += hasStat(step) ? 1 : 0;
    }
  }

  private static boolean isUnconditionalSet(Request.Step step) {
    return step instanceof Request.SetData set && set.version() == Request.ANY_VERSION;
  }

  private static boolean hasStat(Request.Step step) {
    return step instanceof Request.SetData
        || (step instanceof Request.Create create && create.withStat());
  }
}
