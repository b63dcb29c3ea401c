package io.signalbox.data.stream;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.keys.RangeRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Merges the stripes of the store's {@link ChangeStream} into the one order of commits.
 *
 * <p>The order is known only as far as the stripe that is furthest behind, and large transactions
 * leave the stripes very uneven. So it keeps what it has read beyond that, and reads on while its
 * caller is busy (journal/decisions/recovery/keeping-up.md). Its state belongs to the store's loop.
 */
public final class StreamReader {
  /** More than the busiest store writes in a round trip, or a reader would never catch up. */
  private static final int STRETCH_BYTES = 16 << 20;

  /** It holds no more than this, except to complete the very next transaction. */
  private static final int MAX_HELD_BYTES = 64 << 20;

  /** A page of each stripe still leaves a store node room for its answers to others. */
  private static final int PAGE_BYTES = 192 << 10;

  private static final int PAGE_ROWS = 10_000;

  /** A read is as slow as its slowest page, so only a few that will be full share one. */
  private static final int FULL_PAGES_A_READ = 8;

  /** What one transaction changed, and a position at which it was the last. */
  public record Batch(List<NodeChange> changes, StreamPosition end) {}

  /**
   * All the changes from one position through another.
   *
   * @param batches the same, by their transactions
   * @param bytes what they weigh in the store
   */
  public record Stretch(
      List<NodeChange> changes, List<Batch> batches, StreamPosition through, long bytes) {
    /**
     * For one that has changes. It has the whole of each transaction, so the last of them ends one.
     */
    public StreamPosition afterLastChange() {
      return StreamPosition.ofVersion(changes.getLast().zxid());
    }
  }

  /** The entries of one transaction. */
  public record Commit(long versionstamp, List<Row> entries) {}

  /** A stretch that has yet to be decoded. */
  public record Fetched(List<Commit> commits, StreamPosition through) {}

  private final BlockingStore store;
  private final ChangeStream stream;
  private @Nullable Merge merge;

  public StreamReader(BlockingStore store) {
    this.store = store;
    this.stream = store.tables().stream();
  }

  /**
   * The changes after one position, through the other unless those are too many. The result is
   * empty if the store did not answer, or has dropped the stream meanwhile.
   *
   * @param end a version at which the store still has them all
   */
  public Optional<Stretch> read(StreamPosition after, StreamPosition end) {
    return store.await(fetch(after, end)).flatMap(this::decode);
  }

  /** The first half of {@link #read}, which does not wait. Only one may be under way. */
  public CompletableFuture<Optional<Fetched>> fetch(StreamPosition after, StreamPosition end) {
    return store.begin(
        (handle, done) -> {
          if (merge == null || !merge.givenThrough.equals(after) || end.isBefore(merge.end)) {
            merge = new Merge(handle, after);
          }
          merge.fetch(end, done);
        });
  }

  /** As {@link #read}, but all on the store's loop. */
  public CompletableFuture<Optional<Stretch>> beginToRead(
      StreamPosition after, StreamPosition end) {
    return fetch(after, end)
        .thenCompose(
            fetched -> store.beginToLook(view -> fetched.flatMap(it -> decode(it, view::get))));
  }

  /** The second half of {@link #read}. */
  public Optional<Stretch> decode(Fetched fetched) {
    return decode(fetched, parcel -> store.look(view -> view.get(parcel)));
  }

  private Optional<Stretch> decode(
      Fetched fetched, Function<RangeRead<List<Row>>, List<Row>> parcels) {
    List<NodeChange> changes = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    long bytes = 0;
    for (Commit commit : fetched.commits) {
      List<Row> rows = commit.entries;
      bytes += ChangeStream.weightBytes(rows);
      var parcel = ChangeStream.parcelOf(rows.getFirst());
      if (parcel.isPresent()) {
        rows = parcels.apply(parcel.get());
        bytes += ChangeStream.weightBytes(rows);
      }
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      List<NodeChange> own = new ArrayList<>();
      ChangeStream.decode(rows, commit.versionstamp, own);
      changes.addAll(own);
      int next = batches.size() + 1;
      batches.add(
          new Batch(
              own,
              next < fetched.commits.size() ? before(fetched.commits.get(next)) : fetched.through));
    }
    return Optional.of(new Stretch(changes, batches, fetched.through, bytes));
  }

  /** The last position that lies before all its changes. */
  public StreamPosition startOf(Fetched fetched) {
    return fetched.commits.isEmpty() ? fetched.through : before(fetched.commits.getFirst());
  }

  private StreamPosition before(Commit commit) {
    return stream.before(commit.entries.getFirst());
  }

  /** Lasts while each fetch begins where the last one ended. */
  private final class Merge {
    private final Store handle;
    private final List<Stripe> stripes = new ArrayList<>();

    /** Every transaction after {@link #givenThrough}, and through {@link #mergedThrough}. */
    private final Deque<Commit> merged = new ArrayDeque<>();

    private StreamPosition givenThrough;
    private StreamPosition mergedThrough;
    private long mergedBytes;

    /** Of all that it has not given yet. A page that has been asked for counts as full. */
    private long heldBytes;

    private StreamPosition end = StreamPosition.START;
    private boolean hasFailed;
    private @Nullable Consumer<Optional<Fetched>> waiting;

    Merge(Store handle, StreamPosition after) {
      this.handle = handle;
      this.givenThrough = after;
      this.mergedThrough = after;
      for (int number = 0; number < ChangeStream.STRIPES; number++) {
        stripes.add(new Stripe(stream.entriesAfter(number, after), after));
      }
    }

    void fetch(StreamPosition newEnd, Consumer<Optional<Fetched>> done) {
      end = newEnd;
      hasFailed = false;
      waiting = done;
      goOn();
    }

    private void goOn() {
      stripes.sort(Comparator.comparing(it -> it.through));
      mergeThrough(stripes.getFirst().through);
      boolean isFull = mergedBytes >= STRETCH_BYTES || (!merged.isEmpty() && isStuck());
      if (waiting != null && (mergedThrough.equals(end) || isFull || hasFailed)) {
        var done = waiting;
        waiting = null;
        done.accept(hasFailed && merged.isEmpty() ? Optional.empty() : Optional.of(take()));
      }
      if (!hasFailed && this == merge) {
        readOn();
      }
    }

    private boolean isStuck() {
      return heldBytes >= MAX_HELD_BYTES && !stripes.getFirst().isAsked;
    }

    private void mergeThrough(StreamPosition position) {
      List<Commit> more = new ArrayList<>();
      for (Stripe stripe : stripes) {
        while (!stripe.commits.isEmpty()
            && stripe.commits.getFirst().versionstamp <= position.zxid()) {
          more.add(stripe.commits.removeFirst());
          mergedBytes += ChangeStream.weightBytes(more.getLast().entries);
        }
      }
      more.sort(Comparator.comparingLong(Commit::versionstamp));
      merged.addAll(more);
      mergedThrough = position;
    }

    private Fetched take() {
      List<Commit> commits = new ArrayList<>();
      for (long bytes = 0; bytes < STRETCH_BYTES && !merged.isEmpty(); ) {
        commits.add(merged.removeFirst());
        List<Row> entries = commits.getLast().entries;
        long weightBytes = ChangeStream.weightBytes(entries);
        mergedBytes -= weightBytes;
        heldBytes -= weightBytes;
        boolean isParcel = ChangeStream.parcelOf(entries.getFirst()).isPresent();
        bytes += isParcel ? Limits.MAX_TRANSACTION_BYTES : weightBytes;
      }
      givenThrough = merged.isEmpty() ? mergedThrough : before(merged.getFirst());
      return new Fetched(commits, givenThrough);
    }

    /** What room there is goes to the stripes that are furthest behind. */
    private void readOn() {
      List<Stripe> level = new ArrayList<>();
      List<Stripe> behind = new ArrayList<>();
      for (Stripe stripe : stripes) {
        boolean isAwaited = waiting != null && stripe.through.equals(mergedThrough);
        if (!stripe.isAsked
            && stripe.through.isBefore(end)
            && (heldBytes < MAX_HELD_BYTES || isAwaited)) {
          stripe.isAsked = true;
          heldBytes += PAGE_BYTES;
          (stripe.hasMore ? behind : level).add(stripe);
        }
      }
      behind.stream().gather(Gatherers.windowFixed(FULL_PAGES_A_READ)).forEach(this::ask);
      if (!level.isEmpty()) {
        ask(level);
      }
    }

    private void ask(List<Stripe> some) {
      StreamPosition at = end;
      handle.read(
          at.zxid(),
          some.stream().map(Stripe::nextPage).toList(),
          result -> {
            for (int i = 0; i < some.size(); i++) {
              some.get(i).isAsked = false;
              heldBytes -= PAGE_BYTES;
              if (result instanceof ReadResult.Found found) {
                some.get(i).add(found.pages().get(i), at);
                heldBytes += ChangeStream.weightBytes(found.pages().get(i).rows());
              }
            }
            // An earlier fetch's version may just have become too old.
            hasFailed |= at.equals(end) && !(result instanceof ReadResult.Found);
            goOn();
          });
    }
  }

  private final class Stripe {
    /** While it has more, the last may lack entries. */
    private final Deque<Commit> commits = new ArrayDeque<>();

    private Range rest;

    /** All its entries through this have been read. */
    private StreamPosition through;

    private boolean hasMore;
    private boolean isAsked;

    Stripe(Range range, StreamPosition after) {
      rest = range;
      through = after;
    }

    Query nextPage() {
      return new Query.Scan(rest, PAGE_ROWS, PAGE_BYTES);
    }

    void add(Page page, StreamPosition end) {
      for (Row row : page.rows()) {
        long versionstamp = stream.versionstampOf(row);
        if (commits.isEmpty() || commits.getLast().versionstamp != versionstamp) {
          commits.add(new Commit(versionstamp, new ArrayList<>(1)));
        }
        commits.getLast().entries.add(row);
        through = stream.before(row);
      }
      hasMore = page.more();
      through = hasMore ? through : end;
      rest = page.rows().isEmpty() ? rest : rest.after(page.rows().getLast().key());
    }
  }
}
