package io.signalbox.server.schema;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;

/**
 * What all copies of one tree have in common. A store keeps it from its first backup on, and it
 * passes through each backup to the store that is restored from that.
 *
 * <p>Its year fixes a <i>ceiling</i>, which starts at zero on that 1 January, and rises faster than
 * any store's zxids. Every restore starts at the ceiling of its day. So it starts above all that
 * any copy has given out, whichever backups were restored before it.
 *
 * @param tree tells unrelated trees apart
 * @param branch tells its copies apart: the zxid above which this one was restored, or zero. A
 *     planned move keeps it
 * @param namesSkipped the sum of the counters' margins in the restores that led to this copy
 */
public record Ancestry(long tree, long branch, int year, long namesSkipped) {
  public static final int BYTES = Integer.BYTES + 3 * Long.BYTES;

  /** FoundationDB's zxids rise the fastest, at 63% of this. */
  private static final long ZXIDS_A_DAY = 1L << 50;

  /** For clocks that differ, and for the 100 s that FoundationDB skips at each recovery. */
  private static final Duration SLACK = Duration.ofHours(1);

  /** That of a tree which has none yet, and had this zxid at this time. */
  public static Ancestry first(long zxid, Instant time) {
    Ancestry ancestry = ofYear(time.atOffset(ZoneOffset.UTC).getYear(), zxid, time);
    while (ancestry.ceilingAt(time.minus(SLACK)) < zxid) {
      ancestry = ofYear(ancestry.year - 1, zxid, time);
    }
    return ancestry;
  }

  /** The same, with this year's ceiling. */
  public static Ancestry ofYear(int year, long zxid, Instant time) {
    return new Ancestry(Long.reverse(zxid) ^ Long.rotateLeft(time.toEpochMilli(), 20), 0, year, 0);
  }

  /** That of the copy which a restore makes. */
  public Ancestry restored(long aboveZxid, long counterMargin, Instant time) {
    return new Ancestry(tree, aboveZxid, year, namesSkipped + counterMargin)
        .covering(aboveZxid, time);
  }

  public boolean isOfTheSameCopyAs(Ancestry other) {
    return tree == other.tree && branch == other.branch;
  }

  /** More than any store gives out in that time, or else the highest long. */
  public static long zxidsIn(Duration time) {
    return (long) (time.toMillis() / (double) Duration.ofDays(1).toMillis() * ZXIDS_A_DAY);
  }

  public long ceilingAt(Instant time) {
    return zxidsIn(
        Duration.between(LocalDate.of(year, 1, 1).atStartOfDay().toInstant(ZoneOffset.UTC), time));
  }

  /** This one, unless an operator has lifted the tree's zxids over its ceiling. */
  public Ancestry covering(long zxid, Instant time) {
    return zxid <= ceilingAt(time.plus(SLACK))
        ? this
        : new Ancestry(tree, branch, first(zxid, time).year, namesSkipped);
  }

  public static RangeRead<Optional<Ancestry>> stored() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.ancestry()),
        1,
        rows -> rows.stream().findFirst().map(row -> decode(row.valueBuffer())));
  }

  public void write(TransactionBuilder into) {
    into.dependOn(Keyspace.ancestry());
    into.add(new Mutation.Set(Keyspace.ancestry(), encode()));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(tree)
        .putLong(branch)
        .putInt(year)
        .putLong(namesSkipped)
        .array();
  }

  public static Ancestry decode(ByteBuffer in) {
    return new Ancestry(in.getLong(), in.getLong(), in.getInt(), in.getLong());
  }
}
