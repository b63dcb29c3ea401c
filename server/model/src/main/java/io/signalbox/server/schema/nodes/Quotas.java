package io.signalbox.server.schema.nodes;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Snapshot;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The quotas in the store. As in ZooKeeper, a client puts a quota on {@code /a} by creating the
 * node {@code /zookeeper/quota/a/zookeeper_limits}. The transaction that writes such a node also
 * keeps a list of all quotas, and sets a marker that every server's tail brings. So writers know
 * the quotas without reading anything.
 *
 * <p>A quota's {@link Usage} is the sum of several counters, to which writers add atomically. No
 * transaction that reads at a fresh version conflicts on them, unless they have refused it.
 */
public final class Quotas {
  /** With the next, this bounds the list that every loop holds: 6 MB at worst. */
  public static final int MAX_QUOTAS = 10_000;

  public static final int MAX_PATH_CHARS = 256;

  /** So that no one group of the store takes a write from every transaction under a busy quota. */
  private static final int STRIPES = 8;

  /** Twice what the four limits can take. Longer data set none. */
  public static final int MAX_LIMITS_BYTES = 256;

  public static final String TREE = "/zookeeper/quota";
  private static final String LIMITS = "/zookeeper_limits";
  private static final String STATS = "/zookeeper_stats";

  private final Versionstamps versionstamps;
  private final UsageLogs logs;
  private final Key marker = Keyspace.registrations(Keyspace.QUOTAS_CHANGED);

  public Quotas(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
    this.logs = new UsageLogs(versionstamps);
  }

  public UsageLogs logs() {
    return logs;
  }

  /**
   * When a quota's counters were last cleared or corrected.
   *
   * @param versionstamp zero if there is no such quota
   * @param isCounted whether its whole subtree has been counted since the quota was set or doubted
   */
  public record Baseline(long versionstamp, boolean isCounted) {}

  /** The path that has a quota if this node exists. Any other node gives nothing. */
  public static Optional<String> limitedBy(String nodePath) {
    return subject(nodePath, LIMITS);
  }

  /** The node that holds the limits on this path. */
  public static String limitsNodeOf(String path) {
    return TREE + path + LIMITS;
  }

  /** The path whose usage this node shows. Any other node gives nothing. */
  public static Optional<String> reportedBy(String nodePath) {
    return subject(nodePath, STATS);
  }

  /** As in ZooKeeper, the root and {@code /zookeeper} can have no quota. */
  private static Optional<String> subject(String nodePath, String name) {
    if (!nodePath.startsWith(TREE + "/") || !nodePath.endsWith(name)) {
      return Optional.empty();
    }
    String path = nodePath.substring(TREE.length(), nodePath.length() - name.length());
    return path.isEmpty() || (path + "/").startsWith("/zookeeper/")
        ? Optional.empty()
        : Optional.of(path);
  }

  /** Has servers drop their copies of a list that the same transaction clears. */
  public void forget(TransactionBuilder into) {
    into.add(new Mutation.Clear(marker));
  }

  /**
   * The versionstamp of the last change to the list, from the markers of the {@link
   * PersistentWatchRegistry#log}.
   */
  public long changedAt(List<Row> markers) {
    for (Row row : markers) {
      if (row.key().equals(marker)) {
        return versionstamps.get(ByteBuffer.wrap(row.value()));
      }
    }
    return 0;
  }

  /** The text of each quota's limits, by the path that it is on. */
  public RangeRead<Map<String, String>> list() {
    Key prefix = Keyspace.quotas();
    return new RangeRead<>(
        Range.startingWith(prefix),
        MAX_QUOTAS,
        rows -> {
          Map<String, String> limits = new LinkedHashMap<>();
          for (Row row : rows) {
            limits.put(
                Keyspace.textAfter(prefix.length(), row.key()), new String(row.value(), UTF_8));
          }
          return limits;
        });
  }

  /** One entry of the {@link #list}, if there is a quota on the path. */
  public RangeRead<Optional<String>> limitsOn(String path) {
    Key entry = entry(path);
    return new RangeRead<>(
        new Range(entry, entry.successor()),
        1,
        rows -> rows.stream().findFirst().map(row -> new String(row.value(), UTF_8)));
  }

  /**
   * Makes a transaction conflict with any change to a quota that could cover the path.
   *
   * @param topLevel the {@link Paths#topLevel} of that path
   */
  public void dependOnLimits(String topLevel, TransactionBuilder into) {
    into.dependOn(conflictKey(topLevel));
  }

  public void dependOnUsage(String path, TransactionBuilder into) {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      into.dependOn(stripe(path, stripe).range());
    }
  }

  public void dependOnNodes(String path, TransactionBuilder into) {
    dependOnCounter(path, Keyspace.NODES_USED, into);
  }

  public void dependOnBytes(String path, TransactionBuilder into) {
    dependOnCounter(path, Keyspace.BYTES_USED, into);
  }

  private static void dependOnCounter(String path, char counter, TransactionBuilder into) {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      into.dependOn(Keyspace.usage(path, stripe, counter));
    }
  }

  /** Makes a transaction conflict with a change to any quota. */
  public void dependOnList(TransactionBuilder into) {
    into.dependOn(marker);
  }

  /** Asks ahead of need for a quota's usage. */
  public void wantUsage(String path, Snapshot view) {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      view.want(stripe(path, stripe));
    }
  }

  /** It may miss. */
  public Usage usage(String path, Snapshot view) {
    Usage sum = Usage.ZERO;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      sum = sum.plus(view.get(stripe(path, stripe)));
    }
    return sum;
  }

  /** Any number will do to choose the stripe, as long as transactions differ in it. */
  public void add(String path, Usage change, int stripeHash, TransactionBuilder into) {
    int stripe = Math.floorMod(stripeHash, STRIPES);
    if (change.nodes() != 0) {
      into.add(new Mutation.Add(Keyspace.usage(path, stripe, Keyspace.NODES_USED), change.nodes()));
    }
    if (change.bytes() != 0) {
      into.add(new Mutation.Add(Keyspace.usage(path, stripe, Keyspace.BYTES_USED), change.bytes()));
    }
  }

  public RangeRead<Baseline> baseline(String path) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.baseline(path)),
        1,
        rows -> {
          if (rows.isEmpty()) {
            return new Baseline(0, false);
          }
          ByteBuffer value = ByteBuffer.wrap(rows.getFirst().value());
          return new Baseline(versionstamps.get(value), value.get() == 1);
        });
  }

  /** Adds what a recount found to be missing. It conflicts with any change to the baseline. */
  public void correct(String path, Usage error, TransactionBuilder into) {
    into.dependOn(Keyspace.baseline(path));
    setBaseline(path, true, into);
    add(path, error, 0, into);
  }

  /** Says that the counters may be wrong. It conflicts with nothing. */
  public void doubt(String path, TransactionBuilder into) {
    setBaseline(path, false, into);
  }

  /** The log stays open for as long as the baseline stays the same. */
  public void openLog(String path, TransactionBuilder into) {
    into.dependOn(Keyspace.baseline(path));
    logs.open(path, into);
    logs.changeState(path, into);
    announce(into);
  }

  /** The same transaction must change the baseline. It conflicts with any other that does. */
  public void closeLog(String path, TransactionBuilder into) {
    into.dependOn(Keyspace.baseline(path));
    logs.close(path, into);
    logs.changeState(path, into);
    announce(into);
  }

  private static void setBaseline(String path, boolean isCounted, TransactionBuilder into) {
    byte[] value = {(byte) (isCounted ? 1 : 0)};
    into.add(new Mutation.SetVersionstampedValue(Keyspace.baseline(path), 0, value));
  }

  private void announce(TransactionBuilder into) {
    into.add(new Mutation.SetVersionstampedValue(marker, 0, Keyspace.PRESENT));
  }

  /** Keeps the list in step with the nodes that hold the limits. */
  public void noteChange(String nodePath, Node before, Node after, TransactionBuilder into) {
    String path = limitedBy(nodePath).filter(it -> it.length() <= MAX_PATH_CHARS).orElse(null);
    boolean isSameQuota = before.isSameNodeAs(after);
    if (path == null || (isSameQuota && before.sharesContentWith(after))) {
      return;
    }
    if (!isSameQuota) {
      logs.close(path, into);
      for (int stripe = 0; stripe < STRIPES; stripe++) {
        into.add(new Mutation.ClearRange(stripe(path, stripe).range()));
      }
      into.add(
          after.exists()
              ? new Mutation.SetVersionstampedValue(Keyspace.baseline(path), 0, new byte[] {0})
              : new Mutation.Clear(Keyspace.baseline(path)));
    }
    Key entry = entry(path);
    into.add(after.exists() ? new Mutation.Set(entry, limits(after)) : new Mutation.Clear(entry));
    announce(into);
    into.add(new Mutation.Clear(conflictKey(Paths.topLevel(path))));
  }

  private static Key entry(String path) {
    return Keyspace.quotas().append(path.getBytes(UTF_8));
  }

  private static Key conflictKey(String topLevel) {
    return Keyspace.turn("quota " + Integer.toHexString(topLevel.hashCode()));
  }

  /** The text of the limits that a node holds, as it goes into the list. */
  public static byte[] limits(Node node) {
    byte[] data = node.content().data();
    return data == null || data.length > MAX_LIMITS_BYTES ? Keyspace.PRESENT : data;
  }

  private static RangeRead<Usage> stripe(String path, int stripe) {
    return new RangeRead<>(
        Keyspace.through(Keyspace.usage(path, stripe, Keyspace.NODES_USED), Keyspace.BYTES_USED),
        RangeRead.ALL,
        rows -> {
          Usage sum = Usage.ZERO;
          for (Row row : rows) {
            long count = ByteBuffer.wrap(row.value()).order(LITTLE_ENDIAN).getLong();
            boolean isNodes = Keyspace.item(row.key()) == Keyspace.NODES_USED;
            sum = sum.plus(isNodes ? new Usage(count, 0) : new Usage(0, count));
          }
          return sum;
        });
  }
}
