package io.signalbox.storechecker;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random load on a store from several clients, recorded for checking. It runs in simulated or real
 * time, and knows nothing of faults: cause any you like between {@link #start} and {@link #finish},
 * so long as the clients themselves are spared and the store comes back in the end.
 */
public final class RecordedRun {
  /**
   * How long the last watches and tails get to fire: enough to notice a dead node and ask another.
   */
  private static final Duration WATCH_PATIENCE = Duration.ofSeconds(10);

  private static final Duration WATCH_POLL = Duration.ofMillis(50);

  /** Each client has so many of these, and one that tails, beside its {@link Load}'s actors. */
  private static final int PIPELINING_ACTORS = 2;

  private final Keyspace keyspace;
  private final History history;
  private final List<Client> clients;
  private final List<List<Actor>> actors = new ArrayList<>();
  private final List<RecordingStore> recorders = new ArrayList<>();

  /**
   * How hard each client works.
   *
   * @param meanPause what each actor waits between one thing and the next
   * @param acrossGroups whether some ranges span groups, which is slow beside much other data
   */
  public record Load(int actorsPerClient, Duration meanPause, boolean acrossGroups) {}

  private RecordedRun(String name, List<Client> clients, LongSupplier clockNanos) {
    this.clients = clients;
    keyspace = new Keyspace(name);
    history = new History(clockNanos);
  }

  /**
   * Starts the load.
   *
   * @param name the start of every key of this run; the store must have no such key yet
   * @param clockNanos one monotonic clock that every client's thread may read
   */
  public static RecordedRun start(
      String name, List<Client> clients, Load load, long seed, LongSupplier clockNanos) {
    RecordedRun run = new RecordedRun(name, clients, clockNanos);
    SplittableRandom random = new SplittableRandom(seed);
    for (Client client : clients) {
      run.startActors(client, load, random);
    }
    return run;
  }

  /** The highest version that any client has been given. Any thread may ask. */
  public long highestVersion() {
    return history.highestVersion();
  }

  /** How many commits have been acknowledged so far. Any thread may ask. */
  public long acknowledgedCount() {
    return history.acknowledgedCount();
  }

  /** The same, of the commits that are sent from now on. */
  public LongSupplier acknowledgedCountFromNow() {
    long nanos = history.nowNanos();
    return () -> history.acknowledgedCountOfThoseSentAfter(nanos);
  }

  /**
   * Stops the load, rings every signal key, and reads all that the run left in the store. The
   * result never completes if the store stays unavailable. Checking it is up to the caller's
   * thread.
   */
  public CompletableFuture<Recording> finish() {
    Loop loop = clients.getFirst().loop();
    CompletableFuture<Void> done =
        stopActors()
            .thenComposeAsync(_ -> writeSignals(recorders.getFirst()), loop)
            .thenComposeAsync(_ -> awaitQuiet(loop, WATCH_PATIENCE), loop)
            .thenCompose(_ -> closeTails());
    // Every client reads everything, since each may be served by another replica. Receipts come
    // last, so that they cover every version that a recorded read used.
    for (int i = 0; i < clients.size(); i++) {
      Store recorder = recorders.get(i);
      done =
          done.thenComposeAsync(
                  _ ->
                      read(recorder, RandomCalls.GROUPS, keyspace::group)
                          .thenCompose(_ -> read(recorder, Keyspace.LOGS, keyspace::logGroup)),
                  clients.get(i).loop())
              .thenAccept(_ -> {});
    }
    List<List<Keyspace.Receipt>> receipts = new ArrayList<>();
    for (Client client : clients) {
      done =
          done.thenComposeAsync(_ -> readReceipts(client.store()), client.loop())
              .thenAccept(receipts::add);
    }
    return done.thenApply(
        _ ->
            new Recording(
                history.close(), history.tails(), receipts, recorders.getFirst().versionstamps()));
  }

  /** A transaction whose outcome was unknown may land even now, but no recorded call can tell. */
  private CompletableFuture<List<Keyspace.Receipt>> readReceipts(Store store) {
    long lastVersion = history.highestVersion();
    return read(store, Keyspace.RECEIPT_GROUPS, keyspace::receipts)
        .thenApply(
            rows ->
                rows.stream()
                    .map(row -> Keyspace.parseReceipt(row.key(), store.versionstamps()))
                    .filter(receipt -> receipt.firstVersionstamp() <= lastVersion)
                    .toList());
  }

  private void startActors(Client client, Load load, SplittableRandom random) {
    RecordingStore store = new RecordingStore(client.store(), history, keyspace, recorders.size());
    Actor.Stage stage = new Actor.Stage(client.loop(), store, history, keyspace, load);
    List<Actor> ofClient = new ArrayList<>();
    for (int i = 0; i < load.actorsPerClient(); i++) {
      ofClient.add(new BasicActor(stage, random.split()));
    }
    for (int i = 0; i < PIPELINING_ACTORS; i++) {
      ofClient.add(new PipeliningActor(stage, random.split()));
    }
    ofClient.add(new TailingActor(stage, random.split()));
    recorders.add(store);
    actors.add(ofClient);
    client.loop().execute(() -> ofClient.forEach(Actor::pause));
  }

  /** Waits no longer than a call may take: one that hangs is for the check to report. */
  private CompletableFuture<Void> stopActors() {
    List<CompletableFuture<Void>> all = new ArrayList<>();
    for (int i = 0; i < clients.size(); i++) {
      Loop loop = clients.get(i).loop();
      for (Actor actor : actors.get(i)) {
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        all.add(stopped);
        loop.execute(
            () -> {
              actor.stop(() -> stopped.complete(null));
              loop.schedule(
                  CallChecker.MAX_CALL_TIME.multipliedBy(3), () -> stopped.complete(null));
            });
      }
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new));
  }

  /** After this, every watch that was not cancelled has to fire, and every open tail to move. */
  private CompletableFuture<Void> writeSignals(Store store) {
    List<Key> signalKeys =
        Stream.concat(
                IntStream.range(0, RandomCalls.GROUPS).mapToObj(keyspace::signalKey),
                IntStream.range(0, Keyspace.LOGS).mapToObj(keyspace::signal))
            .toList();
    CompletableFuture<Long> rung = new CompletableFuture<>();
    BasicActor.ring(store, signalKeys, rung::complete);
    return rung.thenAccept(history::signalledAll);
  }

  /** Entries may run ahead of every version, so none may come once the receipts are being read. */
  private CompletableFuture<Void> closeTails() {
    history.stopWaitingForTails();
    return CompletableFuture.allOf(
        IntStream.range(0, clients.size())
            .mapToObj(
                i ->
                    CompletableFuture.runAsync(
                        () -> actors.get(i).forEach(Actor::close), clients.get(i).loop()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> awaitQuiet(Loop loop, Duration patience) {
    if (!history.isWaiting() || patience.isNegative()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> tick = new CompletableFuture<>();
    loop.schedule(WATCH_POLL, () -> tick.complete(null));
    return tick.thenCompose(_ -> awaitQuiet(loop, patience.minus(WATCH_POLL)));
  }

  private static CompletableFuture<List<Row>> read(
      Store store, int groups, IntFunction<Range> range) {
    return RangeReader.readAll(store, IntStream.range(0, groups).mapToObj(range).toList());
  }
}
