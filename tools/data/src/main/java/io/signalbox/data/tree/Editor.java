package io.signalbox.data.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.stream.StreamState;
import io.signalbox.data.tree.EditReceipts.Receipt;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.rules.Order;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.tree.Edit;
import io.signalbox.server.tree.Edit.Result;
import io.signalbox.server.tree.StoreRoom;
import io.signalbox.server.tree.ToolTransactions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits one command's edits in small transactions, several at a time, and records the command for
 * the audit logs. It has fewer under way once they wait in the store's queues, where clients'
 * requests would wait too. It throws {@link TransferFailure} if it cannot go on.
 */
public final class Editor {
  /** Of one transaction. That is some 250 small nodes, which hold the store up for about 1 ms. */
  static final int BATCH_BYTES = 128 * 1024;

  private static final int MAX_BATCHES = 8;

  /** A transaction that takes so much longer than the quickest has waited in a queue. */
  private static final Duration SLOW = Duration.ofMillis(15);

  /** Outlasts a failover of either store. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** How much of its limit a reader's backlog may take. */
  private static final double MAX_FULLNESS = 0.5;

  /** The backlogs are looked at after edits of this weight, or sooner if they have little room. */
  private static final long BYTES_A_LOOK = 4 << 20;

  private static final Duration READERS_DELAY = Duration.ofMillis(200);

  /** After so many failures, an edit no longer depends on who watches its node. */
  private static final int FAILURES_BEFORE_SHARING = 4;

  /**
   * One run of a command.
   *
   * @param id is drawn at random, and stands for a session in the change stream
   * @param nodesASecond zero for no limit but the store's
   */
  public record Run(
      long id,
      String user,
      String host,
      String operation,
      String target,
      boolean isDry,
      int nodesASecond) {}

  /**
   * One attempt. It has no outcome if there was nothing to commit, or only its receipt has told.
   */
  private record Attempt(
      Receipt receipt,
      List<Edit> edits,
      List<Result> results,
      @Nullable Outcome outcome,
      boolean grows,
      long nanos) {
    boolean hasWorked() {
      return outcome == null || outcome instanceof Outcome.Committed;
    }
  }

  /** A loop on which transactions are decided and encoded. */
  private record Writer(BlockingStore store, ToolTransactions transactions) {}

  private final BlockingStore store;
  private final Run run;
  private final InstantSource clock;
  private final Consumer<String> news;
  private final BiConsumer<String, Result> listener;
  private final Deque<Writer> writers = new ArrayDeque<>();
  private final QuotaForecast forecast;
  private final EditReceipts receipts;
  private final Deque<CompletableFuture<Attempt>> underWay = new ArrayDeque<>();
  private final Map<Result, Long> counts = new EnumMap<>(Result.class);
  private LongConsumer counterListener = _ -> {};
  private StoreRoom room = StoreRoom.AMPLE;
  private double allowedBatches = 1;
  private long leastNanos = Long.MAX_VALUE;
  private long dueNanos;
  private int orders;
  private long bytesUntilLook = BATCH_BYTES;

  /** The listener is told what has become of each node. */
  public Editor(
      BlockingStore store,
      Run run,
      InstantSource clock,
      Consumer<String> news,
      BiConsumer<String, Result> listener) {
    this.news = news;
    this.store = store;
    this.run = run;
    this.clock = clock;
    this.listener = listener;
    writeThrough(store);
    this.forecast = new QuotaForecast(store);
    this.receipts = new EditReceipts(store, run.id, clock.instant());
    this.dueNanos = store.nowNanos();
    if (store.look(StreamState::in).format() == 0) {
      throw new TransferFailure("this store is new: start a server on it first");
    }
  }

  /** Gives it one more handle on the same store, whose loop then takes its turn with the others. */
  public void writeThrough(BlockingStore handle) {
    // As a client's, its deletions can be undone from an archive.
    var author = new Author(Author.Kind.CLIENT, run.id, run.user, run.host);
    writers.add(new Writer(handle, new ToolTransactions(handle.newQuotaCache(), author)));
  }

  /** Has it tell of each sequential counter, before any edit that may set that. */
  public void tellOfCounters(LongConsumer listener) {
    counterListener = listener;
  }

  void noteCounter(long nextName) {
    counterListener.accept(nextName);
  }

  public long count(Result result) {
    return counts.getOrDefault(result, 0L);
  }

  /** Makes one edit exactly once, together with its record if it changes anything. */
  public Result apply(Edit edit, String detail) {
    Order order = newOrder(detail);
    Instant giveUp = clock.instant().plus(PATIENCE);
    Result unknown = Result.UNCHANGED;
    for (int failures = 0; ; failures++) {
      Attempt attempt = store.await(begin(List.of(edit), failures, order, unknown));
      if (attempt.hasWorked()) {
        return attempt.results.getFirst();
      }
      unknown = attempt.outcome instanceof Outcome.Unknown ? attempt.results.getFirst() : unknown;
      prepareRetry(attempt, giveUp);
    }
  }

  /** Does the run's work, and has the audit logs say that it has begun, and how it has ended. */
  void perform(String beginning, Runnable work, Supplier<String> account) {
    if (!run.isDry) {
      news.accept("This is run 0x%x".formatted(run.id));
    }
    record(beginning);
    try {
      work.run();
    } catch (RuntimeException failure) {
      try {
        countThoseUnderWay();
        record("failed, %s: %.200s".formatted(account.get(), failure.getMessage()));
      } catch (RuntimeException another) {
        failure.addSuppressed(another);
      }
      throw failure;
    }
    record("ended, " + account.get());
  }

  /** None is tried again. */
  private void countThoseUnderWay() {
    while (!underWay.isEmpty()) {
      Attempt attempt = store.await(underWay.remove());
      if (attempt.outcome instanceof Outcome.Committed) {
        noteAll(attempt);
      }
    }
  }

  private void record(String detail) {
    if (run.isDry) {
      return;
    }
    Order order = newOrder(detail);
    store.transact(
        view -> {
          TransactionBuilder draft = new TransactionBuilder();
          if (!Order.isRecorded(order.id(), view)) {
            receipts.clear(draft);
            Order.requireLoaded(view, draft);
            order.record(view, draft);
          }
          return draft;
        },
        (draft, into) -> into.addAll(draft));
  }

  /** The most edits that one batch may have. */
  int maxEdits() {
    return run.nodesASecond == 0 ? Integer.MAX_VALUE : Math.max(1, run.nodesASecond / 10);
  }

  /** Begins edits that need none of those under way. */
  void submit(List<Edit> edits) {
    if (!edits.isEmpty()) {
      makeRoomFor(edits);
      underWay.add(begin(edits, 0, null, Result.UNCHANGED));
    }
  }

  /** The same, and waits for them, but not for the others. */
  void commit(List<Edit> edits) {
    for (int from = 0, to = 0; from < edits.size(); from = to) {
      for (int bytes = 0; to < edits.size() && bytes < BATCH_BYTES && to - from < maxEdits(); ) {
        bytes += edits.get(to++).weightBytes();
      }
      List<Edit> batch = edits.subList(from, to);
      makeRoomFor(batch);
      finish(await(begin(batch, 0, null, Result.UNCHANGED)));
    }
  }

  /** Waits for all that are under way. */
  void drain() {
    while (!underWay.isEmpty()) {
      finish(await(underWay.remove()));
    }
  }

  /** Counts a node that needs no transaction. */
  void note(String path, Result result) {
    counts.merge(result, 1L, Long::sum);
    listener.accept(path, result);
  }

  boolean isDry() {
    return run.isDry;
  }

  private Order newOrder(String detail) {
    String operator = run.host.isEmpty() ? run.user : run.user + "@" + run.host;
    String text = "run 0x%x: %s".formatted(run.id, detail);
    return new Order(
        run.id + orders++, new AuditEvent.Ordered(operator, run.operation, run.target, text), 0);
  }

  private void makeRoomFor(List<Edit> edits) {
    while (underWay.size() >= (int) allowedBatches) {
      finish(await(underWay.remove()));
    }
    if (bytesUntilLook <= 0 && !run.isDry) {
      bytesUntilLook = awaitReaders();
    }
    edits.forEach(edit -> bytesUntilLook -= edit.weightBytes());
    if (run.nodesASecond > 0) {
      long nowNanos = store.nowNanos();
      if (dueNanos - nowNanos > 0) {
        store.sleep(Duration.ofNanos(dueNanos - nowNanos));
      } else {
        dueNanos = nowNanos;
      }
      dueNanos += Duration.ofSeconds(edits.size()).toNanos() / run.nodesASecond;
    }
  }

  /**
   * Returns how much more the backlogs may take. A full one would refuse clients' writes, or have a
   * standby copy everything again.
   */
  private long awaitReaders() {
    Instant giveUp = clock.instant().plus(PATIENCE);
    long mostBytes = store.look(Editor::spareBytes);
    if (mostBytes <= 0) {
      news.accept("Waiting for the archiver or the standby to catch up");
    }
    while (mostBytes <= 0) {
      store.sleep(READERS_DELAY);
      long bytes = store.look(Editor::spareBytes);
      if (bytes > mostBytes) {
        mostBytes = bytes;
        giveUp = clock.instant().plus(PATIENCE);
      } else if (clock.instant().isAfter(giveUp)) {
        throw new TransferFailure(
            ("the backlog of the archiver or the standby is half full, and has not shrunk for %d s:"
                    + " start that process, or turn it off with --off")
                .formatted(PATIENCE.toSeconds()));
      }
    }
    return mostBytes;
  }

  private static long spareBytes(ReadView view) {
    ChangeStream.Readers readers = view.tables().stream().readers(view);
    return readers.cursors().stream()
        .filter(it -> !it.isUnclaimed() && !it.isDropped())
        .mapToLong(
            it -> (long) (MAX_FULLNESS * it.maxBacklogBytes()) - readers.backlogBytes(it.role()))
        .reduce(BYTES_A_LOOK, Math::min);
  }

  private void finish(Attempt attempt) {
    leastNanos =
        attempt.outcome instanceof Outcome.Committed
            ? Math.min(leastNanos, attempt.nanos)
            : leastNanos;
    boolean isSlow = !attempt.hasWorked() || attempt.nanos - SLOW.toNanos() > leastNanos;
    allowedBatches =
        Math.clamp(allowedBatches + (isSlow ? -1 : 1) / allowedBatches, 1, MAX_BATCHES);
    settle(attempt);
  }

  /** An attempt that has not worked by then never will. */
  private Attempt await(CompletableFuture<Attempt> begun) {
    Attempt it = store.await(begun);
    boolean hasLanded = it.outcome instanceof Outcome.Unknown && receipts.hasCommitted(it.receipt);
    receipts.release(it.receipt);
    return hasLanded ? new Attempt(it.receipt, it.edits, it.results, null, it.grows, it.nanos) : it;
  }

  /** Edits that have failed go again in halves, so that one busy node holds up no others. */
  private void settle(Attempt first) {
    Instant giveUp = clock.instant().plus(PATIENCE);
    Attempt attempt = first;
    for (int failures = 1; !attempt.hasWorked(); failures++) {
      prepareRetry(attempt, giveUp);
      List<Edit> edits = attempt.edits;
      if (edits.size() > 1 && isOfItsEdits(attempt.outcome)) {
        for (var half :
            List.of(
                edits.subList(0, edits.size() / 2),
                edits.subList(edits.size() / 2, edits.size()))) {
          settle(await(begin(half, 0, null, Result.UNCHANGED)));
        }
        return;
      }
      attempt = await(begin(edits, failures, null, Result.UNCHANGED));
    }
    if (noteAll(attempt) instanceof Edit refused) {
      throw new TransferFailure("a hard quota has no room for " + refused.path());
    }
  }

  /** Returns the first edit for which a quota has no room, if any. */
  private @Nullable Edit noteAll(Attempt attempt) {
    Edit refused = null;
    for (int i = 0; i < attempt.edits.size(); i++) {
      Edit edit = attempt.edits.get(i);
      Result result = attempt.results.get(i);
      if (result == Result.OVER_QUOTA
          || (run.isDry && result == Result.CREATED && !forecast.admits(edit))) {
        refused = refused == null ? edit : refused;
      } else {
        note(edit.path(), result);
      }
    }
    return refused;
  }

  private static boolean isOfItsEdits(@Nullable Outcome outcome) {
    return outcome == Outcome.Aborted.CONFLICT
        || outcome == Outcome.Aborted.TOO_LARGE
        || outcome == Outcome.Aborted.TOO_OLD;
  }

  private void prepareRetry(Attempt failed, Instant giveUp) {
    String path = failed.edits.getFirst().path();
    if (failed.outcome == Outcome.Aborted.TOO_LARGE && failed.edits.size() == 1) {
      throw new TransferFailure(path + " is too large for one transaction");
    } else if (failed.outcome == Outcome.Aborted.FULL && failed.grows) {
      throw new TransferFailure("the store is full");
    } else if (clock.instant().isAfter(giveUp)) {
      throw new TransferFailure(
          "the store has taken no change of %s for %d s".formatted(path, PATIENCE.toSeconds()));
    } else if (failed.outcome == Outcome.Aborted.FULL) {
      room = room == StoreRoom.AMPLE ? StoreRoom.OVERFULL : StoreRoom.EXHAUSTED;
    }
    if (!isOfItsEdits(failed.outcome)) {
      store.sleep(RETRY_DELAY);
    }
  }

  /**
   * @param order is committed with the one edit, in place of a receipt
   * @param ifRecorded what that came to, if an earlier attempt turns out to have committed
   */
  private CompletableFuture<Attempt> begin(
      List<Edit> edits, int failures, @Nullable Order order, Result ifRecorded) {
    record Seen(long version, ToolTransactions.@Nullable Decision decision) {}
    long startNanos = store.nowNanos();
    long nowMillis = clock.millis();
    StoreRoom found = room;
    boolean shareAll = failures >= FAILURES_BEFORE_SHARING;
    Receipt receipt = receipts.take();
    Writer writer = writers.remove();
    writers.add(writer);
    return writer
        .store
        .beginToLook(
            view -> {
              if (order != null && Order.isRecorded(order.id(), view)) {
                var done =
                    new ToolTransactions.Decision(new TransactionBuilder(), List.of(ifRecorded));
                return new Seen(view.version(), done);
              }
              TransactionBuilder guards = new TransactionBuilder();
              Order.requireLoaded(view, guards);
              var decision = writer.transactions.decide(edits, nowMillis, found, shareAll, view);
              if (decision != null) {
                decision.transaction().addAll(guards);
              }
              if (order != null && decision != null && decision.transaction().changesItems()) {
                order.record(view, decision.transaction());
              } else if (decision != null) {
                receipts.write(receipt, decision.transaction());
              }
              return new Seen(view.version(), decision);
            })
        .thenCompose(
            seen -> {
              var decision = requireNonNull(seen.decision);
              TransactionBuilder txn = decision.transaction();
              Function<@Nullable Outcome, Attempt> ending =
                  outcome ->
                      new Attempt(
                          receipt,
                          edits,
                          decision.results(),
                          outcome,
                          txn.grows(),
                          store.nowNanos() - startNanos);
              if (!txn.fits()) {
                return CompletableFuture.completedFuture(ending.apply(Outcome.Aborted.TOO_LARGE));
              } else if (run.isDry || !txn.changesItems()) {
                return CompletableFuture.completedFuture(ending.apply(null));
              }
              return writer
                  .store
                  .<Outcome>begin(
                      (to, done) -> txn.send(txn.toTransaction(seen.version, 1), to, null, done))
                  .thenApply(ending);
            });
  }
}
