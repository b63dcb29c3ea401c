package io.signalbox.server.archive;

import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoredFormat;
import java.util.Optional;

/** What a store says of its {@link ChangeStream} at one version. */
public record StreamState(
    long version,
    int format,
    boolean isLoading,
    ChangeStream.Mode mode,
    Optional<ChangeStream.Cursor> cursor) {
  /** It may miss. */
  public static StreamState in(ReadView view) {
    return new StreamState(
        view.version(),
        StoredFormat.check(view).orElse(0),
        view.get(view.tables().importLock().state()).isLocked(),
        ChangeStream.mode(view.get(ChangeStream.markers())),
        view.get(ChangeStream.cursor()));
  }

  /** Whether that is the stream to which writers append. */
  boolean records(long stream) {
    return mode == ChangeStream.Mode.ON && cursor.filter(it -> it.stream() == stream).isPresent();
  }

  /** Whether the store has all of that stream's changes after the zxid. */
  boolean hasAllAfter(long stream, long zxid) {
    return records(stream) && cursor.orElseThrow().zxid() <= zxid && zxid <= version;
  }
}
