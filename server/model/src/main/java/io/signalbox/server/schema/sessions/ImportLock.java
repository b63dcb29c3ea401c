package io.signalbox.server.schema.sessions;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps clients out while an import or a restore fills the store. Only the loader that took the
 * lock releases it, and only when all is there, so what an interrupted one leaves is never served.
 */
public final class ImportLock {
  private final Versionstamps versionstamps;

  public ImportLock(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /**
   * Who is loading, and what has been loaded.
   *
   * @param loader the id of whoever may load, or zero if the import lock is free
   * @param loadedZxid the zxid, in their old service, that the loaded data show
   * @param everLocked whether any load has begun
   */
  public record State(long loader, long loadedZxid, boolean everLocked) {
    /**
     * The epoch of a session that was loaded without its watches, or with a limit, until its client
     * comes.
     */
    public static final long LOADED_EPOCH = 0;

    /**
     * The first epoch of a session that came with its watches. The true one would pass for a moment
     * in this store's time.
     */
    public static final long BEFORE_A_MOVE = 1;

    /** Whether the session was loaded, and its client has not come since. */
    public boolean awaitsClientOf(SessionState session) {
      return session.epoch() <= loadedZxid;
    }

    public boolean isLocked() {
      return loader != 0;
    }

    /** Whether a server may answer a handshake, given whether it must wait for a load. */
    public boolean admitsClients(boolean awaitImport) {
      return !isLocked() && (everLocked || !awaitImport);
    }

    /**
     * Whether a loaded session's client has seen more than was loaded. It may believe in a lock
     * that is not here, so it must not resume. In the {@link #LOADED_EPOCH}, its heartbeat has the
     * zxid of the first load that the session went through.
     */
    public boolean hasLostWhatWasSeen(
        SessionState session, List<ExpiryIndex.Heartbeat> heartbeat, long lastZxidSeen) {
      return (awaitsClientOf(session) && lastZxidSeen > loadedZxid)
          || (session.epoch() == LOADED_EPOCH
              && heartbeat.stream().anyMatch(loaded -> lastZxidSeen > loaded.limit()));
    }
  }

  public RangeRead<State> state() {
    return new RangeRead<>(Range.startingWith(Keyspace.importLock()), 1, ImportLock::decode);
  }

  public void dependOn(TransactionBuilder into) {
    into.dependOn(Keyspace.importLock());
  }

  /**
   * Removes every node and session, and takes the import lock. It may take a full store some
   * seconds.
   */
  public void emptyAndLock(long loader, long loadedZxid, TransactionBuilder into) {
    into.add(new Mutation.ClearRange(Keyspace.contents()));
    into.add(new Mutation.Clear(Keyspace.registrations(Keyspace.BACKING_UP)));
    write(new State(loader, loadedZxid, true), into);
  }

  /** Takes the import lock from its holder, whose transactions under way then never commit. */
  public void takeOver(long loader, State held, TransactionBuilder into) {
    dependOn(into);
    write(new State(loader, held.loadedZxid, true), into);
  }

  public void open(long loadedZxid, boolean isRestore, TransactionBuilder into) {
    write(new State(0, loadedZxid, true), into);
    byte[] kind = isRestore ? new byte[] {1} : Keyspace.PRESENT;
    into.add(new Mutation.SetVersionstampedValue(Keyspace.opened(), 0, kind));
  }

  /** Whether the last load is known to have come from a backup. */
  public RangeRead<Boolean> wasRestore() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.opened()),
        1,
        rows -> rows.stream().anyMatch(this::marksRestore));
  }

  private boolean marksRestore(Row opened) {
    ByteBuffer value = ByteBuffer.wrap(opened.value());
    versionstamps.get(value);
    return value.hasRemaining();
  }

  /** The versionstamp at which the last load ended, or zero if that is not known. */
  public RangeRead<Long> opened() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.opened()),
        1,
        rows -> rows.isEmpty() ? 0 : versionstamps.get(ByteBuffer.wrap(rows.getFirst().value())));
  }

  /** How many batches one of the loader's streams has committed. */
  public RangeRead<Long> batches(int stream) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.loaded(stream)),
        1,
        rows -> rows.isEmpty() ? 0 : ByteBuffer.wrap(rows.getFirst().value()).getLong());
  }

  /** Counts a batch, and conflicts with any other attempt to. */
  public void writeBatches(int stream, long batches, TransactionBuilder into) {
    Key key = Keyspace.loaded(stream);
    into.dependOn(key);
    into.add(new Mutation.Set(key, ByteBuffer.allocate(Long.BYTES).putLong(batches).array()));
  }

  private static void write(State state, TransactionBuilder into) {
    ByteBuffer value = ByteBuffer.allocate(2 * Long.BYTES);
    value.putLong(state.loader).putLong(state.loadedZxid);
    into.add(new Mutation.Set(Keyspace.importLock(), value.array()));
  }

  private static State decode(List<Row> rows) {
    if (rows.isEmpty()) {
      return new State(0, 0, false);
    }
    ByteBuffer value = ByteBuffer.wrap(rows.getFirst().value());
    return new State(value.getLong(), value.getLong(), true);
  }
}
