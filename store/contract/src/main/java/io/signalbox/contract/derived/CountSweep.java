package io.signalbox.contract.derived;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Trims the {@link CountRecords} that no later writer does: the last ones of each stripe. It has
 * one call under way at a time, and any number of processes may run it.
 */
public final class CountSweep {
  /** A clean stripe has one row, and of any other only the first few are needed. */
  private static final int PAGE_ROWS = 32;

  private final Loop loop;
  private final Store store;
  private final CountRecords records;

  public CountSweep(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
    this.records = new CountRecords(loop, store);
  }

  /** Call it on the loop. It goes on for as long as that runs. */
  public void start() {
    store.freshVersion(
        fresh ->
            loop.schedule(
                CountRecords.KEEP,
                () ->
                    fresh.ifPresentOrElse(
                        old -> sweep(CountRecords.ALL_STRIPES, old), this::start)));
  }

  private void sweep(Range rest, long through) {
    store.readFresh(
        List.of(new Query.Scan(rest, PAGE_ROWS)),
        result -> {
          if (result instanceof ReadResult.Found found) {
            trim(found.pages().getFirst(), through);
          } else {
            start();
          }
        });
  }

  private void trim(Page page, long through) {
    List<Mutation> trims = new ArrayList<>();
    page.rows().stream()
        .filter(row -> row.valueLength() > 0)
        .map(Row::key)
        .filter(key -> key.compareTo(records.at(stripeOf(key), through + 1)) < 0)
        .map(CountSweep::stripeOf)
        .distinct()
        .forEach(stripe -> records.trim(stripe, through, trims));
    if (trims.isEmpty()) {
      goOnAfter(page, through);
    } else {
      store.commit(Transaction.blind(trims).asEssential(), _ -> goOnAfter(page, through));
    }
  }

  private void goOnAfter(Page page, long through) {
    if (!page.more()) {
      start();
      return;
    }
    Row last = page.rows().getLast();
    Range all = CountRecords.ALL_STRIPES;
    Key nextStripe = Range.startingWith(stripeOf(last.key())).end();
    sweep(
        last.valueLength() == 0 ? all.after(last.key()) : new Range(nextStripe, all.end()),
        through);
  }

  private static Key stripeOf(Key row) {
    return new Key(Arrays.copyOf(row.bytes(), CountRecords.STRIPE_BYTES));
  }
}
