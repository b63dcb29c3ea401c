package io.signalbox.data.stream;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.ChangeStream.Cursor;
import io.signalbox.server.schema.events.ChangeStream.Readers;
import io.signalbox.server.schema.events.ChangeStream.Role;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.keys.RangeRead;
import java.util.List;
import java.util.Optional;

/**
 * Gives the cursor with which a store {@linkplain ChangeStream#start starts} its stream when it
 * takes the place of one that had an archiver. So the archive gets the changes from before its
 * archiver's start there
 * (journal/bugs/recovery/bug-the-archive-missed-a-move-and-a-second-fork.md).
 */
public final class ArchiverHandover {
  private ArchiverHandover() {}

  /** How much a store keeps for its archiver, or zero if it has none. */
  public static long maxBacklogBytes(Readers readers) {
    return served(readers).map(Cursor::maxBacklogBytes).orElse(0L);
  }

  /**
   * For the copy of a store that has stopped at the zxid. The stream keeps its name. Its position
   * tells an archive whether it has all the old store's changes. It may miss.
   */
  public static Optional<Cursor> forMove(long zxid, ReadView view) {
    ChangeStream stream = view.tables().stream();
    return served(stream.readers(view))
        .map(
            old -> {
              boolean isLevel = true;
              for (int stripe = 0; stripe < ChangeStream.STRIPES; stripe++) {
                var unread = stream.entriesAfter(stripe, old.position());
                isLevel &= view.get(new RangeRead<>(unread, 1, List::isEmpty));
              }
              // The cursor of a store that is only idle goes on past the zxid.
              var reached = StreamPosition.ofVersion(isLevel ? Math.min(old.zxid(), zxid) : zxid);
              return old.moved(Cursor.UNCLAIMED, reached, old.millis(), 0, old.maxBacklogBytes());
            });
  }

  /** A promotion raises counters outside the stream, so that gets a new name. */
  public static Cursor forPromotion(long stream, long nowMillis, long maxBacklogBytes) {
    return Cursor.first(Role.ARCHIVER, stream, Cursor.UNCLAIMED, nowMillis, maxBacklogBytes);
  }

  private static Optional<Cursor> served(Readers readers) {
    return readers.of(Role.ARCHIVER).filter(it -> !it.isDropped());
  }
}
