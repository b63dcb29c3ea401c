package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The paths whose ACLs must stay as they are for a moment, because new ones keep aborting a
 * cleanup. A <i>hold</i> only makes a setACL wait. No answer rests on it, so it may be removed at
 * any time. The table is new in the format 0.3, and is nearly always empty.
 */
public final class AclHolds {
  private final Versionstamps versionstamps;

  AclHolds(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** It also aborts each setACL of them that is under way. */
  public void place(Collection<String> paths, TransactionBuilder into) {
    for (String path : paths) {
      into.add(new Mutation.SetVersionstampedKey(prefix(path), 0, new byte[0], Keyspace.PRESENT));
      into.add(new Mutation.Clear(conflictKey(path)));
    }
  }

  /** Removes those that the transaction with this versionstamp placed. */
  public void release(Collection<String> paths, long versionstamp, TransactionBuilder into) {
    paths.forEach(
        path -> into.add(new Mutation.Clear(versionstamps.at(prefix(path), versionstamp))));
  }

  public RangeRead<Boolean> isHeld(String path) {
    return new RangeRead<>(Range.startingWith(prefix(path)), 1, rows -> !rows.isEmpty());
  }

  public void dependOn(String path, TransactionBuilder into) {
    into.dependOn(conflictKey(path));
  }

  /** Looks at so many holds, and drafts the removal of those whose versionstamps match. */
  public RangeRead<TransactionBuilder> removal(int limit, LongPredicate hasLapsed) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.aclHolds()), limit, rows -> removal(rows, hasLapsed));
  }

  private TransactionBuilder removal(List<Row> rows, LongPredicate hasLapsed) {
    TransactionBuilder removal = new TransactionBuilder();
    int versionstampAt = prefix(Paths.ROOT).length();
    for (Row row : rows) {
      if (hasLapsed.test(
          versionstamps.get(ByteBuffer.wrap(row.key().bytes()).position(versionstampAt)))) {
        removal.add(new Mutation.Clear(row.key()));
      }
    }
    return removal;
  }

  private static Key prefix(String path) {
    return Keyspace.withId(Keyspace.aclHolds(), Hashes.of(path));
  }

  private static Key conflictKey(String path) {
    return Keyspace.withId(Keyspace.turn("acl"), Hashes.of(path));
  }
}
