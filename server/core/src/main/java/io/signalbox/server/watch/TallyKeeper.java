package io.signalbox.server.watch;

import io.signalbox.protocol.Handshake;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Tally;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Tally} of the session's last connection, and leaves one for its next. Only a
 * client that may list its watches late needs any, and only if it has spent one. It is left when
 * the connection ends, and, since a server that crashes cannot do that, when the client falls idle.
 */
public final class TallyKeeper {
  /** A client that is going to set a watch again has done so by then. */
  private static final Duration IDLE = Duration.ofSeconds(1);

  /** The last connection's server may learn of its end only from this one. The pause doubles. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

  private static final Duration LAST_PAUSE = Duration.ofSeconds(5);

  private final StoreContext context;
  private final Fence connection;
  private final long previousEpoch;
  private final long lastZxidSeen;
  private final SessionWatches watches;
  private final boolean mayListLate;

  /** So an idle client's tallies cost no more than its heartbeats. */
  private final long minIntervalNanos;

  private long notedChanges;
  private long nextAllowedNanos;
  private long version;
  private long attachedZxid = Long.MAX_VALUE;
  private Loop.@Nullable Timer timer;
  private boolean isClosed;

  /** One that has been read, and has yet to be acted on. */
  private @Nullable Tally inherited;

  private Loop.Timer nextReading = () -> {};

  public TallyKeeper(
      StoreContext context,
      Fence connection,
      long previousEpoch,
      SessionWatches watches,
      Handshake handshake,
      long timeoutNanos) {
    this.context = context;
    this.connection = connection;
    this.previousEpoch = previousEpoch;
    this.lastZxidSeen = handshake.lastZxidSeen();
    this.watches = watches;
    this.mayListLate = !handshake.hasReadOnlyByte();
    this.minIntervalNanos = timeoutNanos / 3;
    this.nextAllowedNanos = context.loop().nowNanos();
  }

  /** Looks for what an earlier connection has left, and runs the task after each look. */
  void read(Runnable wake) {
    read(FIRST_PAUSE, wake);
  }

  private void read(Duration pause, Runnable wake) {
    var row = context.tables().unconfirmed().tally(connection.session());
    context
        .readRunner()
        .forHandshakes()
        .read(
            ReadRunner.FRESH,
            () -> !isClosed,
            view -> view.get(row),
            found -> {
              inherited =
                  found
                      .filter(it -> it.epoch() <= previousEpoch)
                      .flatMap(it -> it.asOf(lastZxidSeen))
                      .orElse(inherited);
              boolean isLast =
                  found.filter(it -> it.isFinal() && it.epoch() == previousEpoch).isPresent();
              if (!isClosed && !isLast && pause.compareTo(LAST_PAUSE) < 0) {
                nextReading = context.loop().schedule(pause, () -> readAgain(pause, wake));
              }
              wake.run();
            });
  }

  private void readAgain(Duration pause, Runnable wake) {
    if (watches.hasUnlisted()) {
      read(pause.multipliedBy(2), wake);
    }
  }

  /** Stops waiting for the watches that a new tally shows to be spent. Tells if there were any. */
  boolean ruleOutSpent() {
    Tally tally = inherited;
    inherited = null;
    return tally != null && watches.ruleOutSpent(tally);
  }

  /** No earlier connection has sent a reply with this zxid or a later one. */
  public void noteAttached(long zxid) {
    attachedZxid = zxid;
  }

  /** The session has perhaps sent something, through the version. */
  public void noteProgress(long throughVersion) {
    version = throughVersion;
    if (timer == null && !isClosed && watches.progress() != notedChanges && isOfUse()) {
      notedChanges = watches.progress();
      long waitNanos = Math.max(IDLE.toNanos(), nextAllowedNanos - context.loop().nowNanos());
      timer = context.loop().schedule(Duration.ofNanos(waitNanos), this::writeIfIdle);
    }
  }

  private void writeIfIdle() {
    timer = null;
    if (watches.progress() == notedChanges) {
      nextAllowedNanos = context.loop().nowNanos() + minIntervalNanos;
      write(false);
    }
    noteProgress(version);
  }

  /** The connection has ended. Only the first call counts. */
  public void close(boolean mayComeBack) {
    nextReading.cancel();
    if (timer != null) {
      timer.cancel();
    }
    if (!isClosed && mayComeBack) {
      write(true);
    }
    isClosed = true;
  }

  /** Until its first reply, this connection knows no more than the store's tally says. */
  private boolean isOfUse() {
    return mayListLate
        && watches.subscriptions().size() > watches.count()
        && (!watches.hasUnlisted() || watches.knownZxid() != lastZxidSeen);
  }

  private void write(boolean isFinal) {
    if (!isOfUse()) {
      return;
    }
    long answered = watches.knownZxid();
    List<Watch> mayBeHeld = new ArrayList<>();
    List<Tally.Gone> gone = new ArrayList<>();
    Watch anchor = null;
    for (var entry : watches.subscriptions().entrySet()) {
      LocalSubscription local = entry.getValue();
      if (local.mayBeHeldAt(answered)) {
        mayBeHeld.add(entry.getKey());
      } else if (local.goneAt > lastZxidSeen) {
        gone.add(new Tally.Gone(entry.getKey(), local.goneAt));
      }
      anchor = local.stored && (anchor == null || local.isHeld()) ? entry.getKey() : anchor;
    }
    if (anchor != null) {
      var earlier = Tally.Earlier.of(lastZxidSeen, attachedZxid, gone);
      byte[] filter = Tally.filterOf(mayBeHeld, earlier.gone().size());
      Tally tally = new Tally(connection.epoch(), isFinal, answered, filter, earlier);
      long session = connection.session();
      Consumer<TransactionBuilder> note =
          into -> context.tables().unconfirmed().noteTally(session, tally, into);
      context.transactionRunner().submit(new PartingNote(session, anchor, version, note, () -> {}));
    }
  }
}
