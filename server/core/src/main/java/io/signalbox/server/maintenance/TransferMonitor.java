package io.signalbox.server.maintenance;

import io.micrometer.core.instrument.Gauge;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.jobs.PeriodicJob;
import io.signalbox.server.jobs.Poll;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.events.BackupChangeLog;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.txn.StoreContext;
import java.time.InstantSource;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects what a dead import, restore or backup leaves behind. It stops a change log that nobody
 * reads, which would otherwise grow for ever, and says in the log why clients are turned away.
 */
public final class TransferMonitor implements PeriodicJob {
  private static final Logger LOG = LoggerFactory.getLogger(TransferMonitor.class);

  /** About once a second. */
  private static final int TICKS_FOR_EACH_LOOK = 10;

  private record Observation(
      long version,
      boolean locked,
      BackupChangeLog.Signs backups,
      Optional<StandbyTable.State> standby,
      boolean isEmbargoOver,
      Registrar.Finding registration) {}

  private final StoreContext context;
  private final Poll poll;
  private final StoreClock clock;
  private final StreamMonitor stream;
  private final Registrar registrar;
  private long ticks;
  private boolean locked;
  private volatile long lastBackupMillis;

  public TransferMonitor(StoreContext context, StoreClock clock, InstantSource wallClock) {
    this.stream = new StreamMonitor(context, wallClock);
    this.context = context;
    this.poll = new Poll(context);
    this.clock = clock;
    this.registrar = new Registrar(context, wallClock);
    clock.extendHorizon(BackupChangeLog.MAX_SILENCE.toNanos());
    Gauge.builder("signalbox.backup.age", () -> backupAgeMillis(wallClock) / 1e3)
        .description("How long ago this cluster's newest backup was begun, or 0 if it has had none")
        .baseUnit("seconds")
        .register(context.meters());
  }

  private long backupAgeMillis(InstantSource wallClock) {
    return lastBackupMillis == 0 ? 0 : Math.max(1, wallClock.millis() - lastBackupMillis);
  }

  @Override
  public void onTick(ClusterView cluster, ServerStatus status) {
    stream.onTick(status.version());
    if (ticks++ % TICKS_FOR_EACH_LOOK == 0 || context.tail().hasEmbargo()) {
      poll.read(status.version(), this::look, this::act);
    }
  }

  /** Adds the date, for whoever must tell how much a loss has taken. */
  public void writeDate(TransactionBuilder tick) {
    registrar.writeDate(tick);
  }

  public boolean isLocked() {
    return locked;
  }

  private Observation look(ReadView view) {
    ImportLock.State importLock = view.get(context.tables().importLock().state());
    return new Observation(
        view.version(),
        !importLock.admitsClients(context.settings().migration().awaitImport()),
        view.get(context.tables().changeLog().signs()),
        importLock.isLocked() ? StandbyTable.state(view) : Optional.empty(),
        context.tail().hasEmbargo() && Failover.isEmbargoOver(view),
        registrar.look(view));
  }

  private void act(Observation observation) {
    lastBackupMillis = observation.backups.storedMillis();
    stream.noteOwnState(observation.standby);
    registrar.act(observation.registration, !observation.locked);
    if (observation.isEmbargoOver) {
      context.commitOnce(observation.version, Failover::liftEmbargo);
    }

    if (observation.standby.isPresent() && !locked) {
      LOG.info("Turning clients away, since this cluster is a standby, until 'signalbox promote'");
    } else if (observation.locked && !locked) {
      LOG.warn(
          "Turning clients away until the import or restore of this store has finished."
              + " If it was interrupted, run it again.{}",
          context.settings().migration().awaitImport()
              ? " If none is to come, unset cluster.await-import."
              : "");
    } else if (locked && !observation.locked) {
      LOG.info("The store is loaded, and clients are admitted");
    }
    locked = observation.locked;
    if (observation.backups.lease() != 0
        && clock.nanosSince(observation.backups.lease()) >= BackupChangeLog.MAX_SILENCE.toNanos()) {
      LOG.warn("Giving up on a backup that has fallen silent");
      context.commitOnce(observation.version, into -> context.tables().changeLog().stop(into));
    }
  }
}
