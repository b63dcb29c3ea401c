package io.signalbox.server.quota;

import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.ChangeStream.Cursor;
import java.util.Optional;

/**
 * How much room the changes take that the archiver has yet to read. The store has their only copy,
 * so it refuses new ones sooner than drop them
 * (journal/bugs/recovery/bug-a-dead-archiver-lost-history.md). A backlog that no archiver has
 * claimed refuses nothing.
 */
public enum ArchiveBacklog {
  NEGLIGIBLE,

  /** Enough to matter in a store that is far past full. */
  WITHIN_LIMIT,

  /** Only what the {@link Reserve} has for locks may add to it. */
  PAST_LIMIT,

  /** By half. Locks' parents are rationed, so that a flood of empty nodes cannot stop all locks. */
  FAR_PAST_LIMIT,

  /** Only what shrinks the tree may, which cannot go on for ever. */
  PAST_TWICE_THE_LIMIT;

  private static final long NEGLIGIBLE_BYTES = 1 << 20;

  /** As for the alert SignalboxArchiveBehind. */
  private static final long MAX_LAG_MILLIS = 10_000;

  public static ArchiveBacklog of(ChangeStream.Readers readers) {
    Cursor cursor = claimed(readers).orElse(null);
    if (cursor == null) {
      return NEGLIGIBLE;
    }
    long bytes = readers.backlogBytes(cursor.role());
    long limit = cursor.maxBacklogBytes();
    if (bytes > limit) {
      return bytes - limit > limit
          ? PAST_TWICE_THE_LIMIT
          : bytes - limit > limit / 2 ? FAR_PAST_LIMIT : PAST_LIMIT;
    }
    return bytes > NEGLIGIBLE_BYTES ? WITHIN_LIMIT : NEGLIGIBLE;
  }

  /** Writes are refused once this passes one. */
  public static double fullness(ChangeStream.Readers readers) {
    return claimed(readers)
        .map(it -> readers.backlogBytes(it.role()) / (double) Math.max(1, it.maxBacklogBytes()))
        .orElse(0.0);
  }

  private static Optional<Cursor> claimed(ChangeStream.Readers readers) {
    return readers.of(ChangeStream.Role.ARCHIVER).filter(it -> !it.isUnclaimed());
  }

  /** Tells an operator of an archiver that is behind, while that does no harm yet. */
  public static Optional<String> warning(ChangeStream.Readers readers, long nowMillis) {
    return readers
        .of(ChangeStream.Role.ARCHIVER)
        .filter(
            it ->
                !it.isDropped()
                    && !of(readers).isFull()
                    && nowMillis - it.millis() > MAX_LAG_MILLIS)
        .map(
            it ->
                (it.isUnclaimed()
                        ? "The archive is %,d s BEHIND, since no archiver has come to this cluster. Its backlog has %,d MB,"
                            + " and is dropped past %,d MB. Start 'signalbox archive', or run 'signalbox archive --off'."
                        : "The archive is %,d s BEHIND, since its archiver is down or too slow. Its backlog has %,d MB,"
                            + " and writes are refused past %,d MB. Start 'signalbox archive' again.")
                    .formatted(
                        (nowMillis - it.millis()) / 1000,
                        readers.backlogBytes(it.role()) / 1_000_000,
                        it.maxBacklogBytes() / 1_000_000));
  }

  public boolean isFull() {
    return compareTo(PAST_LIMIT) >= 0;
  }

  /** Tells an operator why writes are refused, if they are, and how to end that. */
  public Optional<String> refusal() {
    return isFull()
        ? Optional.of(
            "The archive's backlog is FULL, since its archiver is down or too slow. So that no history is lost, "
                + switch (this) {
                  case PAST_LIMIT ->
                      "most creates and sets get SYSTEMERROR, while locks go on as long as the store has room.";
                  case FAR_PAST_LIMIT ->
                      "most creates and sets get SYSTEMERROR, and so may the parents of new locks, while other locks go on.";
                  default -> "creates and sets get SYSTEMERROR, and so do new locks.";
                }
                + " Start 'signalbox archive' again, or give the backlog up with 'signalbox archive --off'.")
        : Optional.empty();
  }
}
