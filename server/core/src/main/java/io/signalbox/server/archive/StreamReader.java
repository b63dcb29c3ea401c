package io.signalbox.server.archive;

import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.transfer.BlockingStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Merges the stripes of the store's {@link ChangeStream} into the one order of commits. */
public final class StreamReader {
  /** A stripe is read no further than this, once it has given a whole transaction. */
  private static final int STRIPE_BYTES = 96 << 10;

  private static final int STRETCH_BYTES = 32 << 20;
  private static final int PAGE_BYTES = 2 * STRIPE_BYTES;
  private static final int PAGE_ROWS = 10_000;

  /**
   * All the changes from one zxid through another, which is never inside a transaction.
   *
   * @param bytes what they weigh in the store
   */
  public record Stretch(List<NodeChange> changes, long throughZxid, long bytes) {}

  /** The entries of one transaction. */
  public record Commit(long versionstamp, List<Row> entries) {}

  /** A stretch that has yet to be decoded. */
  public record Fetched(List<Commit> commits, long throughZxid) {}

  private final BlockingStore store;
  private final ChangeStream stream;

  public StreamReader(BlockingStore store) {
    this.store = store;
    this.stream = store.tables().stream();
  }

  /**
   * The changes after the zxid, through the version unless those are too many. The result is empty
   * if the store did not answer, or has dropped the stream meanwhile.
   *
   * @param version at which the store still has them all
   */
  public Optional<Stretch> read(long afterZxid, long version) {
    return store.await(fetch(afterZxid, version)).flatMap(this::decode);
  }

  /** The first half of {@link #read}, which does not wait. */
  public CompletableFuture<Optional<Fetched>> fetch(long afterZxid, long version) {
    List<Stripe> stripes =
        IntStream.range(0, ChangeStream.STRIPES)
            .mapToObj(number -> new Stripe(stream.entriesAfter(number, afterZxid)))
            .toList();
    return store.begin((handle, done) -> readOn(handle, version, stripes, done));
  }

  /** The second half. */
  public Optional<Stretch> decode(Fetched fetched) {
    List<NodeChange> changes = new ArrayList<>();
    long bytes = 0;
    for (Commit commit : fetched.commits) {
      if (bytes > STRETCH_BYTES) {
        return Optional.of(new Stretch(changes, commit.versionstamp - 1, bytes));
      }
      List<Row> rows = commit.entries;
      bytes += ChangeStream.weightBytes(rows);
      var parcel = ChangeStream.parcelOf(rows.getFirst());
      if (parcel.isPresent()) {
        rows = store.look(view -> view.get(parcel.get()));
        bytes += ChangeStream.weightBytes(rows);
      }
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      ChangeStream.decode(rows, commit.versionstamp, changes);
    }
    return Optional.of(new Stretch(changes, fetched.throughZxid, bytes));
  }

  private static void readOn(
      Store handle, long version, List<Stripe> stripes, Consumer<Optional<Fetched>> done) {
    List<Stripe> open = stripes.stream().filter(Stripe::needsMore).toList();
    if (open.isEmpty()) {
      done.accept(Optional.of(merge(stripes, version)));
      return;
    }
    handle.read(
        version,
        open.stream().map(Stripe::nextPage).toList(),
        result -> {
          if (result instanceof ReadResult.Found found) {
            for (int i = 0; i < open.size(); i++) {
              open.get(i).add(found.pages().get(i));
            }
            readOn(handle, version, stripes, done);
          } else {
            done.accept(Optional.empty());
          }
        });
  }

  private static Fetched merge(List<Stripe> stripes, long version) {
    List<Commit> commits = new ArrayList<>();
    long through = version;
    for (Stripe stripe : stripes) {
      commits.addAll(stripe.commits);
      if (stripe.hasMore) {
        through = Math.min(through, stripe.commits.getLast().versionstamp - 1);
      }
    }
    commits.sort(Comparator.comparingLong(Commit::versionstamp));
    while (!commits.isEmpty() && commits.getLast().versionstamp > through) {
      commits.removeLast();
    }
    return new Fetched(commits, through);
  }

  private final class Stripe {
    /** While it has more, the last may lack entries. */
    private final List<Commit> commits = new ArrayList<>();

    private Range rest;
    private boolean hasMore = true;
    private long bytes;

    Stripe(Range range) {
      rest = range;
    }

    Query nextPage() {
      return new Query.Scan(rest, PAGE_ROWS, PAGE_BYTES);
    }

    boolean needsMore() {
      return hasMore && (bytes < STRIPE_BYTES || commits.size() < 2);
    }

    void add(Page page) {
      for (Row row : page.rows()) {
        long versionstamp = stream.versionstampOf(row);
        if (commits.isEmpty() || commits.getLast().versionstamp != versionstamp) {
          commits.add(new Commit(versionstamp, new ArrayList<>(1)));
        }
        commits.getLast().entries.add(row);
        bytes += ChangeStream.weightBytes(List.of(row));
      }
      hasMore = page.more();
      rest = page.rows().isEmpty() ? rest : rest.after(page.rows().getLast().key());
    }
  }
}
