package io.signalbox.server.maintenance;

import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.Losses;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Instant;

/**
 * Gives a tree its name, and keeps the date in it. Any state of a store may be the one that a loss
 * leaves, so each must say which tree it is of, and how old it is. Ticks will not do: a server that
 * drains takes its own away, and one that outlives a loss ticks on.
 */
final class Registrar {
  private Registrar() {}

  /** What to commit in a store that admits clients, which may be nothing. It may miss. */
  static TransactionBuilder entry(ReadView view, Instant now) {
    TransactionBuilder entry = new TransactionBuilder();
    boolean hasName = view.get(Ancestry.stored()).isPresent();
    if (Losses.unsettled(view.get(ChangeStream.markers())).isEmpty()) {
      view.tables().storeTime().writeDate(now.toEpochMilli(), entry);
      view.tables().importLock().dependOn(entry);
      if (!hasName) {
        Ancestry.first(view.version(), now).write(entry);
      }
    }
    return entry;
  }
}
