package io.signalbox.data.cutover;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Row;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Report;
import io.signalbox.data.item.Item;
import io.signalbox.data.load.Opening;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.runtime.Release;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.sessions.StoreTime.DatedVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An empty store as the {@link Destination} of a backup or an archive. Its items are changed on
 * their way in, so it is the jump that fills it.
 */
public final class Restore extends Load {
  /**
   * What the copy has.
   *
   * @param source what a planned move takes along from the old store
   * @param watchRows absent unless the backup has all the watches of its sessions
   */
  public record Contents(
      Iterable<Item> items,
      Optional<BackupNote.Source> source,
      Optional<Iterable<Row>> watchRows) {}

  private final Contents contents;
  private final Optional<BackupNote.Source> moved;
  private final Iterable<Item> served;
  private final Report report;
  private Plan plan;
  private @Nullable Inventory expected;
  private @Nullable RaisedItems raised;

  public Restore(
      BlockingStore store, Contents contents, Plan plan, RandomGenerator random, Report report) {
    super(store, random, report);
    this.contents = contents;
    this.moved = contents.source.filter(_ -> plan.isWhole());
    this.served =
        plan.isWhole()
            ? contents.items
            : new WithoutClients(contents.items, plan.copy().timeline().nameOffsets(), random);
    this.plan = plan;
    this.report = report;
  }

  /** The zxid that the store must be able to go on from. */
  public static long lastZxid(Plan plan) {
    long zxid = Math.max(plan.zxid(), plan.counterJump().aboveZxid());
    TransferAccess.requireRoomAbove(zxid);
    return zxid;
  }

  /** It also checks the items, so that no old store is stopped for a copy that cannot be loaded. */
  @Override
  public Cutover.Phase claim(Instant now) {
    Cutover.Phase phase = super.claim(now);
    fit(store.look(ReadView::version), now);
    // The inventory keeps the items' own zxid, by which sessions are judged.
    expected = Inventory.of(plan.zxid(), raise());
    if (plan.isWhole() && contents.watchRows.isEmpty() && !expected.liveSessions().isEmpty()) {
      report.warnOf(
          "this backup is incomplete for a move: versions before 0.6 leave watches and events out."
              + " A client may miss events from before it is back, and one whose events had no"
              + " room expires. To carry them all, take the backup with this version");
    }
    return phase;
  }

  @Override
  public Plan plan(Instant now) {
    return plan;
  }

  @Override
  public Optional<Timeline> jump(Plan made) {
    raised = raise();
    fill(requireNonNull(expected), raised, lastZxid(made));
    return Optional.of(branch());
  }

  @Override
  public void keepSessions() {
    Listeners listeners = moved.map(BackupNote.Source::listeners).orElse(Listeners.NONE);
    take(it -> it.startSessions(listeners, contents.watchRows.orElse(List.of())));
  }

  @Override
  public void open(Optional<Timeline> branch, int graceMillis) {
    boolean mayKeepChanges = store.look(StoredFormat::check).orElse(0) >= Release.FORMAT_0_6;
    var opening =
        new Opening(
            branch,
            Optional.of(new DatedVersion(lastZxid(plan), plan.date().toEpochMilli())),
            graceMillis,
            moved.flatMap(BackupNote.Source::archiver).filter(_ -> mayKeepChanges),
            moved.map(BackupNote.Source::seats).orElse(TakenSeats.NONE),
            true);
    take(it -> it.open(opening));
    if (!plan.isWhole()) {
      requireNonNull(raised).explain(report);
      report.say(
          "Old sessions cannot resume. Their sequential ephemerals are left out, and the others stay for their timeouts");
    }
    if (graceMillis > 0) {
      report.say(
          "Creates of ephemerals wait for about %d s, since a client may still trust a lock that was lost"
              .formatted(graceMillis / 1000));
    }
  }

  private Timeline branch() {
    return plan.counterJump().skippingNames(plan.timeline(), NameOffsets.EVERY_PARENT);
  }

  private RaisedItems raise() {
    return new RaisedItems(served.iterator(), plan, branch().nameOffsets());
  }

  /** Later restores must know if the store begins above all others, as beside an old neighbour. */
  private void fit(long reached, Instant now) {
    long usual = Math.max(lastZxid(plan), plan.copy().timeline().leadAt(plan.date()));
    if (reached
        > CounterJump.over(usual, Duration.between(plan.date(), now).plusSeconds(5)).aboveZxid()) {
      report.warnOf(
          ("this store's zxids are at 0x%x already. To restore an earlier backup later, from another directory on another"
                  + " machine, give this cluster's last zxid with --above")
              .formatted(reached));
      plan = plan.above(reached);
    }
  }
}
