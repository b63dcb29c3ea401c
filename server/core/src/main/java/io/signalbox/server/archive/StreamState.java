package io.signalbox.server.archive;

import io.signalbox.runtime.Release;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.ChangeStream.Cursor;
import io.signalbox.server.schema.ChangeStream.Readers;
import io.signalbox.server.schema.ChangeStream.Role;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoredFormat;
import io.signalbox.server.schema.StreamPosition;
import io.signalbox.server.transfer.TransferFailure;
import java.util.Optional;
import java.util.OptionalLong;

/** What a store says of its {@link ChangeStream} at one version, to one kind of reader. */
public record StreamState(Role role, int format, boolean isLoading, Readers readers) {
  /** The archiver's. It may miss. */
  public static StreamState in(ReadView view) {
    return of(Role.ARCHIVER, view);
  }

  /** It may miss. */
  public static StreamState of(Role role, ReadView view) {
    return new StreamState(
        role,
        StoredFormat.check(view).orElse(0),
        view.get(view.tables().importLock().state()).isLocked(),
        view.tables().stream().readers(view));
  }

  public long version() {
    return readers.version();
  }

  public StreamPosition end() {
    return readers.end();
  }

  public Optional<Cursor> cursor() {
    return readers.of(role);
  }

  /** Whether the store keeps changes for a reader of this kind. */
  public boolean isOn() {
    return cursor().filter(it -> !it.isDropped()).isPresent();
  }

  /** Throws {@link TransferFailure} unless the stream can be turned on. */
  public void requireUsable() {
    String store = role == Role.ARCHIVER ? "this store" : "the primary";
    if (isLoading) {
      throw new TransferFailure(
          "the import or restore of %s has not finished, or it is a standby".formatted(store));
    } else if (format == 0) {
      throw new TransferFailure("no server has used %s yet: start one first".formatted(store));
    } else if (format < Release.FORMAT_0_4) {
      throw new TransferFailure(
          (role == Role.ARCHIVER ? "an archive" : "a standby's primary")
              + " needs the format of 0.4: confirm the upgrade with 'signalbox upgrade'");
    }
  }

  /** Whether that is the stream to which writers append. */
  public boolean records(long stream) {
    return isOn() && cursor().filter(it -> it.stream() == stream).isPresent();
  }

  /** Whether the store has all of that stream's changes after the position. */
  public boolean hasAllAfter(long stream, StreamPosition position) {
    return records(stream)
        && !position.isBefore(cursor().orElseThrow().position())
        && !end().isBefore(position);
  }

  /**
   * If the store has gone back behind what a reader has seen of it, as on an old disk, the zxid
   * through which it surely still has the same changes.
   *
   * @param cursorZxid where the reader has seen its cursor
   */
  public OptionalLong setBackTo(long stream, StreamPosition reached, long cursorZxid) {
    Optional<Cursor> own = cursor().filter(it -> it.stream() == stream);
    return own.isPresent() && (end().isBefore(reached) || own.get().zxid() < cursorZxid)
        ? OptionalLong.of(own.get().zxid())
        : OptionalLong.empty();
  }
}
