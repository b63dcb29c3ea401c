package io.signalbox.server.maintenance;

import io.micrometer.core.instrument.Gauge;
import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says how far behind the archiver is, and drops the {@link ChangeStream} before it can fill the
 * store. While the stream is off it reads nothing.
 */
final class StreamMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StreamMonitor.class);

  /** An archiver that is further behind gets no room in a store that is full. */
  private static final Duration MAX_LAG_WHEN_FULL = Duration.ofSeconds(2);

  /** To drop less than this would not help such a store. */
  private static final long NEGLIGIBLE_BYTES = 64 << 10;

  private record Observation(
      long version, boolean isOn, Optional<ChangeStream.Cursor> cursor, long appendedBytes) {}

  private final StoreContext context;
  private final InstantSource wallClock;
  private volatile double lagSeconds;
  private volatile long backlogBytes;
  private boolean looking;

  StreamMonitor(StoreContext context, InstantSource wallClock) {
    this.context = context;
    this.wallClock = wallClock;
    Gauge.builder("signalbox.archive.lag", () -> lagSeconds)
        .description("How far the archive is behind, or 0 if there is none")
        .baseUnit("seconds")
        .register(context.meters());
    Gauge.builder("signalbox.archive.backlog", () -> backlogBytes)
        .description("The changes that the store keeps until the archiver has them")
        .baseUnit("bytes")
        .register(context.meters());
  }

  void onTick(long version) {
    if (context.tail().streamMode() == ChangeStream.Mode.OFF) {
      lagSeconds = 0;
      backlogBytes = 0;
    } else if (!looking) {
      looking = true;
      context.readRunner().read(version, () -> true, StreamMonitor::look, this::act);
    }
  }

  private static Observation look(ReadView view) {
    return new Observation(
        view.version(),
        ChangeStream.mode(view.get(ChangeStream.markers())) == ChangeStream.Mode.ON,
        view.get(ChangeStream.cursor()),
        ChangeStream.appendedBytes(view));
  }

  private void act(Observation seen) {
    looking = false;
    ChangeStream.Cursor cursor = seen.cursor.orElse(null);
    if (cursor == null) {
      return;
    }
    lagSeconds = Math.max(0, wallClock.millis() - cursor.millis()) / 1e3;
    backlogBytes = seen.isOn ? seen.appendedBytes - cursor.bytes() : 0;
    if (backlogBytes > cursor.maxBacklogBytes()) {
      drop(cursor, seen.version);
    } else if (backlogBytes > NEGLIGIBLE_BYTES && lagSeconds > MAX_LAG_WHEN_FULL.toSeconds()) {
      context
          .store()
          .commit(
              TransactionBuilder.probeForRoom().toTransaction(0, 1),
              outcome -> {
                if (outcome == Outcome.Aborted.FULL) {
                  drop(cursor, seen.version);
                }
              });
    }
  }

  private void drop(ChangeStream.Cursor cursor, long version) {
    TransactionBuilder drop = new TransactionBuilder();
    ChangeStream.drop(cursor, drop);
    context
        .store()
        .commit(
            drop.toTransaction(version, 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed) {
                LOG.warn(
                    "The archiver is too far behind, and its changes are dropped. The archive will"
                        + " have a gap from {} until it runs again",
                    Instant.ofEpochMilli(cursor.millis()));
              }
            });
  }
}
