package io.signalbox.foundationdb;

import com.apple.foundationdb.KeyValue;
import com.apple.foundationdb.StreamingMode;
import com.apple.foundationdb.Transaction;
import com.apple.foundationdb.async.AsyncIterator;
import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One read: all its queries at once, in a transaction that is never committed. */
final class FdbRead {
  /** A page ends with the row that takes it past this. It is a dozen round trips' worth. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final Context context;
  private final long version;
  private final Transaction transaction;

  FdbRead(Context context, long version) {
    this.context = context;
    this.version = version;
    transaction = context.beginAt(version);
  }

  void run(List<Query> queries, Consumer<ReadResult> done) {
    List<CompletableFuture<Page>> pages = queries.stream().map(this::ask).toList();
    context.when(
        CompletableFuture.allOf(
            context.header().at(version),
            CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))),
        _ -> {
          transaction.close();
          done.accept(
              new ReadResult.Found(version, pages.stream().map(CompletableFuture::join).toList()));
        },
        error -> {
          for (int i = 0; i < pages.size() && error.getCode() == Errors.TIMED_OUT; i++) {
            if (pages.get(i).isCompletedExceptionally()) {
              context.status().deadShards().report(queries.get(i));
            }
          }
          transaction.close();
          if (error.getCode() == Errors.TOO_OLD) {
            done.accept(ReadResult.Failed.TOO_OLD);
          } else {
            context.afterPause(() -> done.accept(ReadResult.Failed.UNAVAILABLE));
          }
        });
  }

  private CompletableFuture<Page> ask(Query query) {
    return switch (query) {
      case Query.Get(Key key) -> get(key);
      case Query.Scan(Range range, _, int maxBytes, _)
          when range.end().equals(range.begin().successor()) ->
          get(range.begin()).thenApply(page -> page.within(maxBytes));
      case Query.Scan(Range range, int limit, int maxBytes, _) ->
          new Scan(range, limit, maxBytes).gather();
    };
  }

  private CompletableFuture<Page> get(Key key) {
    return transaction
        .snapshot()
        .get(context.prefix().wrap(key))
        .thenApply(
            value -> value == null ? Page.EMPTY : new Page(List.of(new Row(key, value)), false));
  }

  private final class Scan {
    private final AsyncIterator<KeyValue> found;
    private final int limit;
    private final int maxBytes;
    private final List<Row> rows = new ArrayList<>();
    private int bytes;

    Scan(Range range, int limit, int maxBytes) {
      this.maxBytes = maxBytes;
      this.limit = limit;
      Prefix prefix = context.prefix();
      // The default mode starts with a few rows, and takes many round trips over a directory.
      found =
          transaction
              .snapshot()
              .getRange(
                  prefix.wrap(range.begin()),
                  prefix.wrap(range.end()),
                  limit,
                  false,
                  StreamingMode.WANT_ALL)
              .iterator();
    }

    CompletableFuture<Page> gather() {
      while (rows.size() < limit && bytes < MAX_PAGE_BYTES) {
        CompletableFuture<Boolean> hasNext = found.onHasNext();
        if (!hasNext.isDone() || hasNext.isCompletedExceptionally()) {
          return hasNext.thenCompose(_ -> gather());
        }
        if (!hasNext.join()) {
          return CompletableFuture.completedFuture(new Page(rows, false));
        }
        KeyValue next = found.next();
        Row row = new Row(context.prefix().unwrap(next.getKey()), next.getValue());
        bytes += row.sizeBytes();
        if (bytes > maxBytes) {
          // The client library has no limit in bytes, so up to one of its batches was read in vain.
          found.cancel();
          return CompletableFuture.completedFuture(new Page(rows, true, row.sizeBytes()));
        }
        rows.add(row);
      }
      return CompletableFuture.completedFuture(new Page(rows, true));
    }
  }
}
