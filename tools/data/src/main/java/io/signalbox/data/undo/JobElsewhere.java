package io.signalbox.data.undo;

import io.signalbox.contract.Outcome;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.PutBack;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;

/** A job that is copied into another queue with its number. That queue must count on above it. */
final class JobElsewhere {
  /** How many names a queue has yet to skip as of a version, and its counter after that. */
  private record Lack(long version, long names, long counter) {}

  private JobElsewhere() {}

  /** For a request whose path is a job's. It does nothing unless the job is copied so. */
  static void raiseItsQueue(
      BlockingStore store, Undo.Request request, Author author, InstantSource clock) {
    long number = SequentialName.of(request.path()).number();
    if (request.isInPlace()
        || !Paths.looksNumbered(request.to())
        || SequentialName.of(request.to()).number() != number) {
      return;
    }
    String queue = Paths.parent(request.to());
    QuotaCache quotas = store.newQuotaCache();
    for (Instant giveUp = clock.instant().plus(Undo.PATIENCE); clock.instant().isBefore(giveUp); ) {
      Lack lack = store.look(view -> lackOf(queue, number + 1, view));
      if (lack.names <= 0) {
        return;
      }
      List<PutBack> raise = List.of(PutBack.raising(queue, lack.counter));
      long nowMillis = clock.millis();
      List<Outcome> outcomes =
          store.tryToCommit(
              lack.version,
              List.of(view -> PutBack.transaction(raise, author, nowMillis, view, quotas)));
      if (outcomes.contains(Outcome.Aborted.FULL)) {
        break;
      }
    }
    throw new TransferFailure("the store takes no change of %.200s".formatted(queue));
  }

  private static Lack lackOf(String queue, long nextName, ReadView view) {
    NameOffsets offsets = NameOffsets.in(view.get(ChangeStream.markers()));
    Node node = view.node(queue);
    if (!node.exists() || node.identity().owner() != 0) {
      return new Lack(view.version(), 0, 0);
    }
    long names = nextName - offsets.nextName(node);
    return new Lack(view.version(), names, node.nextName() + names);
  }
}
