package io.signalbox.server.watch;

import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.WatchTables.Run;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Packs the part of a session's log that has been sent, and is kept only in case it has not
 * arrived. So minutes of a busy listener's events take less of the store than seconds of new ones.
 * A log reads the same packed or not, so the session waits only for each commit, which would
 * conflict with its own writes. It also weighs what it leaves, whether it may pack or not. Only the
 * log itself shows what the client was not let see, or was not listening for.
 */
public final class LogPacker {
  private static final int MIN_ROWS = 16;

  /** A handful of entries is not worth a commit. */
  private static final int MIN_PACKED_BYTES = 1000;

  private final StoreContext context;
  private final KeptLog kept;
  private final Fence connection;
  private final BooleanSupplier wanted;
  private final Runnable wake;
  private final PageSize pageSize;
  private LogPosition packed = new LogPosition.EndOf(0);
  private long throughZxid;
  private boolean isPacking;
  private int packBytes;

  /** The entries of the next pack, once they have been read. */
  private List<Change> ready = List.of();

  /** Few long entries fill a pack, and the rest of a page would be read again. */
  private int maxRows = Integer.MAX_VALUE;

  /** The task is run when a pack is ready. */
  public LogPacker(
      StoreContext context, Fence connection, KeptLog kept, BooleanSupplier wanted, Runnable wake) {
    this.kept = kept;
    this.wake = wake;
    this.context = context;
    this.connection = connection;
    this.wanted = wanted;
    this.pageSize = new PageSize(context.settings().tuning().catchUpRows());
  }

  /** Takes a version that shows the connection attached, or zero to pack nothing. */
  public void packThrough(long zxid) {
    if (zxid > throughZxid) {
      throughZxid = zxid;
      if (!isPacking) {
        isPacking = true;
        readOn();
      }
    }
  }

  private void readOn() {
    long through = throughZxid;
    var next =
        context
            .tables()
            .watchTables()
            .run(connection.session(), packed, through, Math.min(maxRows, pageSize.items()));
    context
        .readRunner()
        .readWithin(
            pageSize.allowanceBytes(),
            through,
            wanted,
            view -> view.get(next),
            page -> {
              pageSize.adaptTo(page);
              if (!page.isOverweight() && page.result().isPresent()) {
                take(page.result().get());
              } else if (page.isOverweight() || through < throughZxid) {
                readOn();
              } else {
                isPacking = false;
              }
            });
  }

  private void take(Run run) {
    packed = run.last();
    maxRows = 2 * Math.max(MIN_ROWS, run.entries().size());
    if (run.entries().size() < 2 || run.storedBytes() < MIN_PACKED_BYTES) {
      kept.add(packed.zxid(), run.storedBytes());
      readOn();
    } else {
      ready = run.entries();
      wake.run();
    }
  }

  public boolean isReady() {
    return !ready.isEmpty();
  }

  /** Commits the pack that is ready, and then reads on. */
  public void commit(long version, LongConsumer done) {
    List<Change> entries = ready.stream().filter(it -> it.zxid() > kept.trimmedZxid()).toList();
    ready = List.of();
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                connection,
                version,
                entries.stream().mapToInt(it -> it.path().length() + it.acl().length).sum(),
                wanted,
                (_, into) ->
                    packBytes =
                        entries.isEmpty()
                            ? 0
                            : context
                                .tables()
                                .watchTables()
                                .pack(connection.session(), entries, into),
                committed -> {
                  kept.add(packed.zxid(), packBytes);
                  readOn();
                  done.accept(committed);
                }));
  }
}
