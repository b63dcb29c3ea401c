package io.signalbox.server.schema.nodes;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The paths at which clients' requests and cleanups keep aborting each other. They share no queue,
 * since no lock may wait for another server. So whoever has lost places a <i>hold</i>, which says
 * since when it has been <i>due</i>, and work of the other side that is due later waits for it.
 *
 * <p>Work is due from the version at which it first lost or waited, or {@link #AT_ONCE} if it is an
 * expiry with no time to spare. So each waits only for the few that came before it, and no two wait
 * for each other. No answer rests on a hold, so it may be removed at any time. The table is nearly
 * always empty.
 */
public final class Holds {
  public static final long AT_ONCE = 0;
  public static final long NEVER = Long.MAX_VALUE;

  /** Past this age anybody may remove a hold, whose server has probably died. */
  public static final Duration LIFETIME = Duration.ofSeconds(4);

  /** Of one path's holds, so many of the oldest are looked at. */
  private static final int MAX_READ = 8;

  public enum Side {
    /** Deletes ephemerals, containers or TTL nodes. It loses to a new ACL. */
    CLEANUP('a'),
    /**
     * A client's write. It loses to the delete of a child, or at {@link Quotas#TREE} to a change of
     * any quota.
     */
    REQUEST('b');

    private final char item;

    Side(char item) {
      this.item = item;
    }
  }

  private final Versionstamps versionstamps;

  public Holds(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** A cleanup's also aborts each setACL of the paths that is under way. */
  public void place(Side side, Collection<String> paths, long due, TransactionBuilder into) {
    byte[] value =
        due == AT_ONCE ? Keyspace.PRESENT : ByteBuffer.allocate(Long.BYTES).putLong(due).array();
    for (String path : paths) {
      into.add(new Mutation.SetVersionstampedKey(prefix(side, path), 0, Keyspace.PRESENT, value));
      if (side == Side.CLEANUP) {
        into.add(new Mutation.Clear(conflictKey(path)));
      }
    }
  }

  /** Removes those that the transaction with this versionstamp placed. */
  public void release(
      Side side, Collection<String> paths, long versionstamp, TransactionBuilder into) {
    for (String path : paths) {
      into.add(new Mutation.Clear(versionstamps.at(prefix(side, path), versionstamp)));
    }
  }

  /** When the first of a side's holds on the path is due, or {@link #NEVER} if it has none. */
  public RangeRead<Long> earliest(Side side, String path) {
    return new RangeRead<>(Range.startingWith(prefix(side, path)), MAX_READ, Holds::earliest);
  }

  /** Whether a side has a hold on any path. */
  public RangeRead<Boolean> any(Side side) {
    return new RangeRead<>(Range.startingWith(Keyspace.holds(side.item)), 1, it -> !it.isEmpty());
  }

  private static long earliest(List<Row> rows) {
    long due = NEVER;
    for (Row row : rows) {
      due = Math.min(due, row.valueLength() == 0 ? AT_ONCE : row.valueBuffer().getLong());
    }
    return due;
  }

  /** For a setACL. */
  public void dependOn(String path, TransactionBuilder into) {
    into.dependOn(conflictKey(path));
  }

  /** Looks at so many holds, and drafts the removal of those whose versionstamps match. */
  public RangeRead<TransactionBuilder> removal(int limit, LongPredicate hasLapsed) {
    return new RangeRead<>(
        Keyspace.through(Keyspace.holds(Side.CLEANUP.item), Side.REQUEST.item),
        limit,
        rows -> removal(rows, hasLapsed));
  }

  private TransactionBuilder removal(List<Row> rows, LongPredicate hasLapsed) {
    TransactionBuilder removal = new TransactionBuilder();
    int versionstampAt = prefix(Side.CLEANUP, Paths.ROOT).length();
    for (Row row : rows) {
      if (hasLapsed.test(
          versionstamps.get(ByteBuffer.wrap(row.key().bytes()).position(versionstampAt)))) {
        removal.add(new Mutation.Clear(row.key()));
      }
    }
    return removal;
  }

  private static Key prefix(Side side, String path) {
    return Keyspace.withId(Keyspace.holds(side.item), Hashes.of(path));
  }

  private static Key conflictKey(String path) {
    return Keyspace.withId(Keyspace.turn("acl"), Hashes.of(path));
  }
}
