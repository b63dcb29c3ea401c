package io.signalbox.server.schema.cluster;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.VersionSkips.Skip;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What all copies of one tree have in common. A store gets it from its import or its first server,
 * and it passes through each backup to the store that is restored from that.
 *
 * <p>Its year fixes a <i>ceiling</i>, which starts at zero on that 1 January, and rises faster than
 * any store's zxids. A store that may have lost history jumps to the ceiling of its day. A copy
 * that takes its place starts half a year higher. So it starts above all that any other has given
 * out, whichever backups were restored before it, and an original that comes back stays below it.
 *
 * <p>Whatever forks the tree's history begins a <i>branch</i>, and a state of the tree is a branch
 * and a zxid. Only {@link #descendsFrom} says whether one state has all that another has.
 *
 * @param tree tells unrelated trees apart
 * @param branch tells its copies apart: the zxid above which this one began, or zero. That of a
 *     planned move, which skips none, is negative
 * @param namesSkipped the sum of the counters' margins in the restores that led to this copy
 * @param forks where it and its ancestors left their parents, newest first. Signalbox 0.4 kept none
 */
public record Timeline(
    long tree,
    long branch,
    int year,
    long namesSkipped,
    List<Fork> forks,
    NameOffsets nameOffsets) {
  /** Of {@link #encode}. */
  public static final int BYTES = Integer.BYTES + 3 * Long.BYTES;

  /** No version of Signalbox is older, and so no tree or backup is. */
  public static final Instant FIRST_RELEASE = Instant.parse("2027-01-01T00:00:00Z");

  /** FoundationDB's zxids rise the fastest, at 63% of this. */
  private static final long ZXIDS_A_DAY = 1L << 50;

  /** For clocks that differ, and for the 100 s that FoundationDB skips at each recovery. */
  private static final Duration SLACK = Duration.ofHours(1);

  /**
   * A copy then stays above its original for a year
   * (journal/decisions/recovery/a-copy-leads-its-original.md).
   */
  private static final Duration LEAD = Duration.ofDays(183);

  /** A branch that is further back counts as unrelated. */
  private static final int MAX_FORKS = 64;

  /** Why a branch began. The order is stored. */
  public enum Cause {
    /** A planned move, which keeps every node and session as it was. */
    MOVE,
    /** A planned promotion, which loses no write but raises the counters. */
    HANDOVER,
    /** Anything else: the parent may have served on. */
    LOSS
  }

  /** Where a branch left its parent, whose history it has through the zxid. */
  public record Fork(long parent, long lastZxid, Cause cause, Skip skip) {}

  public Timeline(long tree, long branch, int year, long namesSkipped) {
    this(tree, branch, year, namesSkipped, List.of(), NameOffsets.NONE);
  }

  /** That of a tree which has none yet, and had this zxid at this time. */
  public static Timeline first(long zxid, Instant time) {
    Timeline timeline = ofYear(time.atOffset(ZoneOffset.UTC).getYear(), zxid, time);
    while (timeline.ceilingAt(time.minus(SLACK)) < zxid) {
      timeline = ofYear(timeline.year - 1, zxid, time);
    }
    return timeline;
  }

  /** The same by a clock that may not have been set yet, and would use the ceiling up. */
  public static Timeline named(long zxid, Instant now) {
    return first(zxid, now.isAfter(FIRST_RELEASE) ? now : FIRST_RELEASE);
  }

  /** The same, with this year's ceiling. */
  public static Timeline ofYear(int year, long zxid, Instant time) {
    return new Timeline(nameOf(zxid, time), 0, year, 0);
  }

  private static long nameOf(long zxid, Instant time) {
    return Long.reverse(zxid) ^ Long.rotateLeft(time.toEpochMilli(), 20);
  }

  /** That of a new branch, which has this one's history through the last zxid. */
  public Timeline forked(
      long lastZxid, Cause cause, long aboveZxid, long counterMargin, Instant time) {
    long name = cause == Cause.MOVE ? nameOf(lastZxid, time) | Long.MIN_VALUE : aboveZxid;
    Skip skip = new Skip(lastZxid, cause == Cause.LOSS ? counterMargin : 0);
    List<Fork> all =
        Stream.concat(Stream.of(new Fork(branch, lastZxid, cause, skip)), forks.stream())
            .limit(MAX_FORKS)
            .toList();
    return new Timeline(tree, name, year, namesSkipped + counterMargin, all, nameOffsets)
        .covering(aboveZxid, time);
  }

  /**
   * For a new branch whose store may have kept more than it is known to, but none after the zxid.
   */
  public Timeline skippingVersionsThrough(long zxid) {
    List<Fork> all = new ArrayList<>(forks);
    Fork last = all.getFirst();
    all.set(
        0, new Fork(last.parent, last.lastZxid, last.cause, new Skip(zxid, last.skip.versions())));
    return new Timeline(tree, branch, year, namesSkipped, List.copyOf(all), nameOffsets);
  }

  public Timeline with(NameOffsets offsets) {
    return new Timeline(tree, branch, year, namesSkipped, forks, offsets);
  }

  /** Whether this branch at the zxid has all the history that the other had at its own. */
  public boolean descendsFrom(long zxid, Timeline other, long otherZxid) {
    return lastZxidOf(other).stream().anyMatch(last -> otherZxid <= Math.min(zxid, last));
  }

  /**
   * Through which zxid this branch has the other's history. That is the highest long if they are
   * the same, and none unless the other is known to be an ancestor.
   */
  public OptionalLong lastZxidOf(Timeline other) {
    return isOfTheSameCopyAs(other)
        ? OptionalLong.of(Long.MAX_VALUE)
        : forksSince(other).stream().mapToLong(Fork::lastZxid).min();
  }

  /**
   * Those that led here from the other, newest first. None unless it is known to be an ancestor.
   */
  public List<Fork> forksSince(Timeline other) {
    int index = forks.stream().map(Fork::parent).toList().indexOf(other.branch);
    return tree == other.tree ? forks.subList(0, index + 1) : List.of();
  }

  /** Whether that branch of its tree is this one or an ancestor. */
  public boolean hasComeThrough(long otherBranch) {
    return lastZxidOf(new Timeline(tree, otherBranch, year, 0)).isPresent();
  }

  public boolean isOfAMove() {
    return branch < 0;
  }

  public boolean isOfTheSameCopyAs(Timeline other) {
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

  /** Where a copy starts that takes the place of an original which may come back. */
  public long leadAt(Instant time) {
    return ceilingAt(time.plus(LEAD));
  }

  /** This one, unless an operator has lifted the tree's zxids over where a copy would start. */
  public Timeline covering(long zxid, Instant time) {
    return zxid <= leadAt(time.plus(SLACK))
        ? this
        : new Timeline(tree, branch, first(zxid, time).year, namesSkipped, forks, nameOffsets);
  }

  /**
   * A store's present branch, unless it has never been copied. It may miss.
   *
   * @throws Losses.Unsettled if it has left one, and has yet to begin the next
   */
  public static Optional<Timeline> in(ReadView view) {
    Losses.requireSettled(view);
    return view.get(stored());
  }

  public static RangeRead<Optional<Timeline>> stored() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.timeline()),
        1,
        rows -> rows.stream().findFirst().map(row -> decodeWhole(row.valueBuffer())));
  }

  public void write(TransactionBuilder into) {
    into.dependOn(Keyspace.timeline());
    into.add(new Mutation.Set(Keyspace.timeline(), encodeWhole()));
    nameOffsets.announce(into);
    VersionSkips.announce(versionSkips().skips(), into);
  }

  /** As the servers of this branch have them. */
  public VersionSkips versionSkips() {
    List<Skip> skips = forks.stream().map(Fork::skip).filter(it -> it.versions() > 0).toList();
    return new VersionSkips(skips, nameOffsets);
  }

  /** It begins as {@link #encode} does, so Signalbox 0.4 can read it. */
  public byte[] encodeWhole() {
    byte[] offsets = nameOffsets.encode();
    ByteBuffer out =
        ByteBuffer.allocate(BYTES + 1 + forks.size() * (4 * Long.BYTES + 1) + offsets.length);
    out.put(encode()).put((byte) forks.size());
    forks.forEach(
        it ->
            out.putLong(it.parent)
                .putLong(it.lastZxid)
                .put((byte) List.of(Cause.values()).indexOf(it.cause))
                .putLong(it.skip.lastZxid())
                .putLong(it.skip.versions()));
    return out.put(offsets).array();
  }

  /** Reads what {@link #encodeWhole} gave, or what {@link #encode} did if nothing follows. */
  public static Timeline decodeWhole(ByteBuffer in) {
    Timeline head = decode(in);
    if (!in.hasRemaining()) {
      return head;
    }
    int count = in.get();
    List<Fork> forks =
        Stream.generate(
                () ->
                    new Fork(
                        in.getLong(),
                        in.getLong(),
                        Cause.values()[in.get()],
                        new Skip(in.getLong(), in.getLong())))
            .limit(count)
            .toList();
    return new Timeline(
        head.tree, head.branch, head.year, head.namesSkipped, forks, NameOffsets.decode(in));
  }

  /** Without its forks and offsets: enough to name the branch, but not to begin another from. */
  public byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(tree)
        .putLong(branch)
        .putInt(year)
        .putLong(namesSkipped)
        .array();
  }

  public static Timeline decode(ByteBuffer in) {
    return new Timeline(in.getLong(), in.getLong(), in.getInt(), in.getLong());
  }
}
