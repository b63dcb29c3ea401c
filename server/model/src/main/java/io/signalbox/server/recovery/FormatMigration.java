package io.signalbox.server.recovery;

import io.signalbox.contract.Store;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Raises a stopped tree of an older release to the oldest format that this one writes. Only the
 * mark changes, since every older row can still be read. An older server that was merely paused
 * stops when it sees the mark. See journal/decisions/operations/migrating-a-stopped-cluster.md.
 */
public final class FormatMigration {
  private FormatMigration() {}

  /**
   * Call it on the loop. It does nothing to any other tree, and several may run at once. It fails
   * with a {@link FormatMismatch} if a server runs, and otherwise if the store does not serve.
   */
  public static CompletableFuture<Void> run(Loop loop, Store store) {
    CompletableFuture<Boolean> isDue = new CompletableFuture<>();
    new TransferAccess(loop, store, isDue)
        .lookAfresh(StoredFormat::stored, it -> isDue.complete(StoredFormat.awaitsMigration(it)));
    return isDue.thenCompose(
        due ->
            due
                ? ServerLookout.post(loop, store)
                    .thenCompose(ServerLookout::hasSeenOne)
                    .thenCompose(hasServer -> raise(loop, store, hasServer))
                : CompletableFuture.completedFuture(null));
  }

  private static CompletableFuture<Void> raise(Loop loop, Store store, boolean hasServer) {
    CompletableFuture<Void> raised = new CompletableFuture<>();
    new TransferAccess(loop, store, raised)
        .transact(
            StoredFormat::stored, format -> decide(format, hasServer), () -> raised.complete(null));
    return raised;
  }

  /** A server of this release shows itself only after the raise, so any other is an older one. */
  private static TransactionBuilder decide(OptionalInt format, boolean hasServer) {
    TransactionBuilder into = new TransactionBuilder();
    if (StoredFormat.awaitsMigration(format)) {
      if (hasServer) {
        throw Release.CURRENT.refusalToMigrate(
            "the tree", format.orElseThrow(), "an older server runs on it");
      }
      StoredFormat.mark(Release.CURRENT.oldestFormat(), into);
    }
    return into;
  }
}
