package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Leap;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say what came after a backup. Without any, the cluster is taken to have served
 * on until now, and to have been lost.
 */
public final class Recovery {
  /** Two machines' clocks may differ by this much unremarked. */
  private static final Duration MAX_SKEW = Duration.ofMinutes(5);

  /** No version of Signalbox is older, and so no backup is. */
  private static final Instant FIRST_RELEASE = Instant.parse("2027-01-01T00:00:00Z");

  /**
   * Keeps every Stat and counter as it is, and the sessions in an export. It is off because no file
   * can show what was served after it was written. Give it when the servers stopped for good before
   * the backup. Nothing was measured. See journal/restoring-above-what-was-lost.md.
   */
  @Option(
      names = "--planned-move",
      description =
          "The servers were stopped before the backup, and nothing has been served since, here or"
              + " elsewhere. Raises no zxid and no counter.")
  private boolean isPlannedMove;

  @Option(
      names = "--above",
      paramLabel = "ZXID",
      converter = Zxid.class,
      description = "Start above this zxid, if it is higher than what the backup's age gives.")
  private @Nullable Long aboveZxid;

  @Option(
      names = "--counter-margin",
      paramLabel = "N",
      description =
          "Raise the counters of sequential names by N. Default: a million, and 1,000 for each"
              + " second of the backup's age.")
  private @Nullable Long counterMargin;

  public boolean isPlannedMove() {
    return isPlannedMove;
  }

  public boolean isGiven() {
    return isPlannedMove || aboveZxid != null || counterMargin != null;
  }

  /** How far to jump ahead of the backup. It reads one that has no date to its end. */
  public Leap leap(BackupReader backup, Instant now) {
    return isPlannedMove ? ofAMove(backup) : ofALoss(backup, now);
  }

  private Leap ofAMove(BackupReader backup) {
    if (aboveZxid != null || counterMargin != null) {
      throw new CommandFailure(
          "--planned-move raises nothing, so it takes no --above or --counter-margin");
    }
    if (backup.note().filter(BackupNote::sawServers).isPresent()) {
      throw new CommandFailure(
          "a server ran during this backup, so later writes may be missing: stop every server and"
              + " back up again, or leave out --planned-move");
    }
    return Leap.NONE;
  }

  private Leap ofALoss(BackupReader backup, Instant now) {
    if (counterMargin != null && counterMargin < 0) {
      throw new CommandFailure("--counter-margin must not be negative");
    }
    Instant taken = backup.note().map(BackupNote::begun).orElseGet(() -> earliestDate(backup, now));
    boolean isFuture = taken.isAfter(now.plus(MAX_SKEW));
    Leap byAge = Leap.over(backup.zxid(), isFuture ? Duration.ZERO : Duration.between(taken, now));
    boolean fits = byAge.aboveZxid() <= Zxid.highestAbove(backup.zxid());
    if (aboveZxid == null && (isFuture || !fits)) {
      throw new CommandFailure(
          "the backup dates from %s, which %s. Give the lost cluster's last zxid, or more, with --above"
              .formatted(
                  taken,
                  isFuture
                      ? "is ahead of this machine's clock"
                      : "is too long ago to skip all the zxids that may have followed"));
    }
    return new Leap(
        Math.max(
            Zxid.above(backup.zxid(), aboveZxid == null ? 0 : aboveZxid),
            fits ? byAge.aboveZxid() : 0),
        counterMargin == null ? byAge.counterMargin() : counterMargin);
  }

  /**
   * A backup is no older than its newest node, nor than Signalbox, which imported nodes may be. The
   * second says nothing to a clock that is behind that date.
   */
  private static Instant earliestDate(BackupReader backup, Instant now) {
    long newestMillis = 0;
    while (backup.hasNext()) {
      if (backup.next() instanceof Item.Node node) {
        newestMillis = Math.max(newestMillis, node.mtime());
      }
    }
    Instant newest = Instant.ofEpochMilli(newestMillis);
    return newest.isBefore(FIRST_RELEASE) && now.isAfter(FIRST_RELEASE) ? FIRST_RELEASE : newest;
  }
}
