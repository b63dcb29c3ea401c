package io.signalbox.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What a standby's store holds besides the tree: whom it follows and how far, and the timeouts of
 * the sessions that own its ephemerals. Only the holder of the {@link ImportLock} writes here.
 */
public final class StandbyTable {
  private static final Key STATE = Keyspace.standby('a');
  private static final Key OWNERS = Keyspace.standby('b');
  private static final int FIXED_BYTES = 1 + Ancestry.BYTES + 4 * Long.BYTES + 2 * Integer.BYTES;

  private StandbyTable() {}

  /** Their order is part of the stored format. */
  public enum Phase {
    /** It has no whole tree. */
    LOADING,
    FOLLOWING,
    /** It takes no more changes, and the old sessions may have begun to expire. */
    PROMOTING,
    PROMOTED
  }

  /**
   * The primary.
   *
   * @param stream as in its {@link ChangeStream.Cursor}. After a break the next number follows.
   * @param location where the operator keeps its configuration
   */
  public record Source(Ancestry ancestry, long stream, String location) {}

  /**
   * What a promotion may have missed.
   *
   * @param millis for how long the primary may have served after the standby's last change
   * @param embargoMillis for how long its clients may still trust locks that they got meanwhile
   */
  public record Loss(long millis, int embargoMillis) {
    public static final Loss NONE = new Loss(0, 0);

    /** Whether every write has arrived. The primary may still have passed an embargo on. */
    public boolean isNothing() {
      return millis == 0;
    }
  }

  /**
   * How far a standby has come.
   *
   * @param zxid at which the primary had this tree
   * @param millis the time of that zxid
   * @param longestTimeoutMillis as {@link Failover#longestTimeoutMillis} of the primary
   */
  public record State(
      Phase phase, Source source, long zxid, long millis, int longestTimeoutMillis, Loss loss) {
    public State in(Phase next) {
      return new State(next, source, zxid, millis, longestTimeoutMillis, loss);
    }

    public State of(Source other) {
      return new State(phase, other, zxid, millis, longestTimeoutMillis, loss);
    }

    /** It never goes back. */
    public State at(long laterZxid, long itsMillis) {
      return laterZxid < zxid
          ? this
          : new State(phase, source, laterZxid, itsMillis, longestTimeoutMillis, loss);
    }

    public State withTimeout(int timeoutMillis) {
      return new State(
          phase, source, zxid, millis, Math.max(longestTimeoutMillis, timeoutMillis), loss);
    }

    public State promoting(Loss lost) {
      return new State(Phase.PROMOTING, source, zxid, millis, longestTimeoutMillis, lost);
    }
  }

  /** Empty unless the store is a standby, or was one. It may miss. */
  public static Optional<State> state(ReadView view) {
    return view.get(RangeRead.valueOf(STATE)).map(StandbyTable::decode);
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the bytes.
  public static void write(State state, TransactionBuilder into) {
    byte[] location = state.source.location.getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + location.length);
    out.put((byte) state.phase.ordinal()).put(state.source.ancestry.encode());
    out.putLong(state.source.stream).putLong(state.zxid).putLong(state.millis);
    out.putInt(state.longestTimeoutMillis).putLong(state.loss.millis);
    into.add(new Mutation.Set(STATE, out.putInt(state.loss.embargoMillis).put(location).array()));
  }

  /** Each owner's timeout in milliseconds, which is zero if it is not known yet. */
  public static RangeRead<Map<Long, Integer>> owners() {
    return new RangeRead<>(
        Range.startingWith(OWNERS),
        RangeRead.ALL,
        rows -> {
          Map<Long, Integer> owners = new LinkedHashMap<>();
          rows.forEach(row -> owners.put(Keyspace.lastId(row.key()), row.valueBuffer().getInt()));
          return owners;
        });
  }

  public static void writeOwner(long session, int timeoutMillis, TransactionBuilder into) {
    byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(timeoutMillis).array();
    into.add(new Mutation.Set(Keyspace.withId(OWNERS, session), value));
  }

  public static void forgetOwner(long session, TransactionBuilder into) {
    into.add(new Mutation.Clear(Keyspace.withId(OWNERS, session)));
  }

  public static void forgetOwners(TransactionBuilder into) {
    into.add(new Mutation.ClearRange(Range.startingWith(OWNERS)));
  }

  private static State decode(byte[] value) {
    ByteBuffer in = ByteBuffer.wrap(value);
    String location = new String(value, FIXED_BYTES, value.length - FIXED_BYTES, UTF_8);
    return new State(
        Phase.values()[in.get()],
        new Source(Ancestry.decode(in), in.getLong(), location),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        new Loss(in.getLong(), in.getInt()));
  }
}
