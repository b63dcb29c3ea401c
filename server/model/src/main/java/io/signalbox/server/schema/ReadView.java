package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.TreeSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of what has been read from the store at one version.
 *
 * <p>It lets a decision be a plain function that never waits. A range that has not been read yet
 * looks empty, and counts as a <i>miss</i>. Whoever runs the function throws away a result that had
 * misses, {@linkplain #load loads} all that was missed in one batch, and runs it again.
 *
 * <p>A {@linkplain #FRESH fresh} read view gets its version with its first batch, in the same trip.
 *
 * <p>Clients choose how large rows are. So a function may be {@linkplain #weigh given an
 * allowance}, which its scans share as their limits in bytes. One that needs more is found out by
 * the sizes of the rows that did not fit, before they have been read.
 */
public final class ReadView implements TreeSnapshot {
  /** In place of a version: one that includes all that anyone has seen before the first load. */
  public static final long FRESH = -1;

  /** Enough for the deepest pipeline in one trip. */
  private static final int MAX_QUERIES = 4096;

  /**
   * A larger batch is sent in portions, one after another, so that no store has to refuse it. It is
   * interrupted after so much, so that its owner can give up on it.
   */
  private static final int PORTION_QUERIES = 1024;

  private static final long PORTIONS_BYTES = 32 << 20;

  /** A row's bytes are held as they were read, as what they mean, and in a reply. */
  static final int COPIES = 3;

  /** What a child's name is taken to weigh before it has been read. */
  private static final int NAME_WEIGHT_BYTES = 200;

  private static final int NODE_WEIGHT_BYTES = 1400;

  private static final long NO_ALLOWANCE = Long.MAX_VALUE;

  private record Below(String path) {}

  private final Store store;
  private final Tables tables;
  private long version;
  private boolean isFresh;
  private boolean isTooOld;
  private boolean isAging;

  /** By range read, but a {@link Site} by its path. */
  private final Chain<CachedRange> readings = new Chain<>();

  private @Nullable Map<Object, Object> remembered;
  private List<CachedRange> wanted = new ArrayList<>();

  /** The one that the next load takes further, once no range is wanted. */
  private @Nullable DescendantCount counting;

  private long misses;
  private long loadedBytes;

  private boolean hasHadPartialPage;

  /** Counts the looks that have been weighed. The other four are about the one that is running. */
  private int weighings;

  private List<CachedRange> lacking = List.of();
  private long allowanceBytes = NO_ALLOWANCE;
  private long touchedBytes;
  private long expectedBytes;

  public ReadView(Store store, Tables tables, long version) {
    this.store = store;
    this.tables = tables;
    this.version = version;
    this.isFresh = version == FRESH;
  }

  public Tables tables() {
    return tables;
  }

  /** As {@link Store#needsSignals}. */
  public boolean needsSignals() {
    return store.needsSignals();
  }

  /** As {@link Store#hasDearReads}. */
  public boolean hasDearReads() {
    return store.hasDearReads();
  }

  /** Until a fresh read view has been loaded this is zero, and counts as a miss. */
  @Override
  public long version() {
    if (version == FRESH) {
      misses++;
      return 0;
    }
    return version;
  }

  /** Before the first load: takes a fresh version in place of the one that it was given. */
  public void makeFresh() {
    Invariant.check(loadedBytes == 0, "a read view has one version");
    version = FRESH;
    isFresh = true;
  }

  /** Whether its version is, or will be, a {@linkplain #FRESH fresh} one. */
  public boolean isFresh() {
    return isFresh;
  }

  /** Whether the last load failed because the version can no longer be read. */
  public boolean isTooOld() {
    return isTooOld;
  }

  public void noteAging() {
    isAging = true;
  }

  /** Whether so much of its version's life has passed that optional reads should be left out. */
  public boolean isAging() {
    return isAging;
  }

  /** About what the rows that it has read take in the heap, once they have been used. */
  public long loadedBytes() {
    return loadedBytes;
  }

  /** Whether some part did not come whole with its first page. */
  public boolean hasHadPartialPage() {
    return hasHadPartialPage;
  }

  /** Whether there is anything to {@link #load}. */
  public boolean needsLoading() {
    return version == FRESH || !wanted.isEmpty() || counting != null;
  }

  /** How many the next load will ask for. */
  public int wantedRanges() {
    return wanted.size();
  }

  @Override
  public long misses() {
    return misses;
  }

  /**
   * Runs a look that may use only so much memory. Past that it is given nothing more, and is over:
   * it has no result, and no misses to load. Otherwise what it missed is loaded only as far as its
   * allowance goes.
   */
  public <T> WeighedResult<T> weigh(long allowance, Function<ReadView, T> look) {
    long missesBefore = misses;
    weighings++;
    lacking = new ArrayList<>();
    allowanceBytes = allowance;
    touchedBytes = 0;
    expectedBytes = 0;
    T result;
    boolean isOverweight;
    try {
      result = look.apply(this);
      isOverweight = isOverweight();
    } finally {
      allowanceBytes = NO_ALLOWANCE;
    }
    if (!isOverweight && !lacking.isEmpty()) {
      long shareBytes = Math.max(1, (allowance - touchedBytes) / COPIES / lacking.size());
      lacking.forEach(reading -> grant(reading, reading.nextRowBytes + shareBytes));
    }
    lacking = List.of();
    misses = isOverweight ? missesBefore : misses;
    return new WeighedResult<>(version(), isOverweight ? null : result, weightBytes());
  }

  /** Tells ahead of reading that the running look will answer with so much, to stop it early. */
  public void expect(long weightBytes) {
    expectedBytes += weightBytes;
  }

  /** About the size of the replies that the running look has {@linkplain #expect told} of. */
  public long expectedReplyBytes() {
    return expectedBytes / COPIES;
  }

  /** What so much data and so many children's names are taken to weigh. */
  public static long weightOf(long dataBytes, long names) {
    return COPIES * dataBytes + NAME_WEIGHT_BYTES * names;
  }

  /** What so many small nodes are taken to weigh, with their names. */
  public static long weightOfNodes(long nodes) {
    return NODE_WEIGHT_BYTES * nodes;
  }

  /** What the running look weighs so far. */
  public long weightBytes() {
    return Math.max(touchedBytes, expectedBytes);
  }

  /** Whether the running look is past its allowance, and so might as well stop. */
  public boolean isOverweight() {
    return weightBytes() > allowanceBytes;
  }

  @Override
  public void want(RangeRead<?> rangeRead) {
    reading(rangeRead);
  }

  @Override
  public <T> T get(RangeRead<T> rangeRead) {
    return reading(rangeRead).meaning(tables);
  }

  /** What may be read about any string at all, or null if no node can be there. It asks nothing. */
  public @Nullable Site site(String path) {
    if (readings.find(path) instanceof Site known) {
      return known;
    }
    Key key = Nodes.key(path);
    return Keyspace.isValid(path, key) ? begin(new Site(path, key)) : null;
  }

  /** As {@link #want}, for the node at any string at all. */
  public void wantNode(String path) {
    if (site(path) instanceof Site site) {
      site.isWantedWhole = true;
      touch(site);
    }
  }

  /** The same, but its data may then not be {@linkplain Node.Content#isAtHand at hand}. */
  public void wantNodeWithoutData(Site site) {
    site.isWantedWithoutData = true;
    touch(site);
  }

  /** The node at any string at all. */
  @Override
  public Node node(String path) {
    return site(path) instanceof Site site ? node(site) : Node.NONE;
  }

  public Node node(Site site) {
    return touch(site).meaning(tables);
  }

  public boolean has(RangeRead<?> rangeRead) {
    return readings.find(rangeRead) instanceof CachedRange reading && reading.complete;
  }

  public boolean hasNode(String path) {
    return readings.find(path) instanceof CachedRange reading && reading.complete;
  }

  /** The first subscribers that are listed with the node. All who ask must give the same limit. */
  public List<WatchTables.Subscriber> subscribers(Site site, Watch.Kind oneShot, int limit) {
    touch(site);
    List<WatchTables.Subscriber> found =
        site.subscribers(Keyspace.itemOfSubscribers(oneShot), limit);
    return found != null
        ? found
        : get(tables.watchTables().subscribers(site.key(), oneShot, limit));
  }

  /** The stored nodes below a valid path. It is a miss until they have all been counted. */
  public DescendantCount countBelow(String path) {
    DescendantCount count =
        remember(new Below(path), () -> new DescendantCount(path, store.hasDearReads()));
    if (!count.isDone()) {
      misses++;
      if (counting == null || counting == count) {
        counting = count;
        expect(count.weightBytes());
      }
    }
    return count;
  }

  /** Works out the answer to a question about this read view, unless that has been done. */
  @SuppressWarnings("unchecked") // Equal questions have the same answer.
  public <T> T remember(Object question, Supplier<T> answer) {
    remembered = remembered == null ? new HashMap<>() : remembered;
    T known = (T) remembered.get(question);
    if (known == null) {
      long before = misses;
      known = answer.get();
      if (misses == before && !isOverweight()) {
        remembered.put(question, known);
      }
    }
    return known;
  }

  /** Reads a page of each range that is wanted, then runs one of the two callbacks. */
  public void load(Runnable loaded, Runnable failed) {
    int maxQueries = wanted.size() <= MAX_QUERIES ? MAX_QUERIES : PORTION_QUERIES;
    load(maxQueries, loadedBytes + PORTIONS_BYTES, loaded, failed);
  }

  /** The same, with so many queries at a time, and no more once it holds so many bytes. */
  public void load(int maxQueries, long maxBytes, Runnable loaded, Runnable failed) {
    List<CachedRange> all = wanted;
    DescendantCount count = counting;
    wanted = new ArrayList<>(0);
    counting = null;
    if (all.isEmpty() && count != null) {
      ask(count.batch(), count::take, loaded, failed);
    } else {
      load(all, maxQueries, maxBytes, loaded, failed);
    }
  }

  private void load(
      List<CachedRange> all, int maxQueries, long maxBytes, Runnable loaded, Runnable failed) {
    int count = Math.min(all.size(), maxQueries);
    List<Query> queries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      queries.add(all.get(i).nextPage());
    }
    ask(
        queries,
        pages -> takeIn(all, pages),
        () -> {
          if (count == all.size()) {
            loaded.run();
          } else if (loadedBytes > maxBytes) {
            wanted.addAll(all.subList(count, all.size()));
            loaded.run();
          } else {
            load(all.subList(count, all.size()), maxQueries, maxBytes, loaded, failed);
          }
        },
        failed);
  }

  private void ask(List<Query> queries, Consumer<List<Page>> take, Runnable then, Runnable failed) {
    Consumer<ReadResult> done =
        result -> {
          if (result instanceof ReadResult.Found(long readAt, List<Page> pages)) {
            version = readAt;
            take.accept(pages);
            then.run();
          } else {
            isTooOld = result == ReadResult.Failed.TOO_OLD;
            failed.run();
          }
        };
    if (version == FRESH) {
      store.readFresh(queries, done);
    } else {
      store.read(version, queries, done);
    }
  }

  private void takeIn(List<CachedRange> batch, List<Page> pages) {
    for (int i = 0; i < pages.size(); i++) {
      CachedRange reading = batch.get(i);
      loadedBytes += reading.add(pages.get(i));
      hasHadPartialPage |= !reading.hasAllThatWasAsked();
      // A multi stops at its first miss, so left to itself it would ask for the rest of its short
      // pages one round trip at a time.
      if (reading.grantedBytes > 0) {
        wanted.add(reading);
      }
    }
  }

  private CachedRange reading(RangeRead<?> rangeRead) {
    return touch(
        readings.find(rangeRead) instanceof CachedRange known
            ? known
            : begin(new CachedRange(rangeRead, rangeRead.range(), rangeRead.limit())));
  }

  private <R extends CachedRange> R begin(R reading) {
    if (!isOverweight()) {
      readings.add(reading);
    }
    return reading;
  }

  private CachedRange touch(CachedRange reading) {
    misses += reading.complete ? 0 : 1;
    if (allowanceBytes == NO_ALLOWANCE) {
      grant(reading, Query.Scan.ANY_BYTES);
    } else if (reading.lastWeighing != weighings) {
      reading.lastWeighing = weighings;
      touchedBytes += reading.weightBytes + (long) COPIES * reading.nextRowBytes;
      if (!reading.complete) {
        lacking.add(reading);
      }
    }
    return reading;
  }

  /** Has the next load read up to so much of a part, unless it has all been read. */
  private void grant(CachedRange reading, long bytes) {
    if (!reading.complete) {
      if (reading.grantedBytes == 0) {
        wanted.add(reading);
      }
      reading.grantedBytes = Math.clamp(bytes, reading.grantedBytes, Query.Scan.ANY_BYTES);
    }
  }
}
