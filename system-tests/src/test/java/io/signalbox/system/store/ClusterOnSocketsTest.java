package io.signalbox.system.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.signalbox.checker.Client;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.suite.StoreSuite;
import io.signalbox.suite.StoreUnderTest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The contract, on four nodes with two lanes in real time. */
class ClusterOnSocketsTest extends StoreSuite {
  /** On a busy machine a rival deposed a new lane's first leader up to a third of this later. */
  private static final Duration SETTLED = Duration.ofMillis(350);

  private static final Transaction NO_CHANGE =
      Transaction.blind(List.of(new Mutation.Clear(new Key(new byte[] {'?'}))));

  /**
   * The suite expects commits to succeed, but one that meets a change of leader rightly ends as
   * unknown. So it gets a store whose first elections are over.
   */
  @Override
  protected StoreUnderTest startEmptyStore() {
    HostedStore store = new HostedStore(4, 2);
    Client client = store.connect();
    CompletableFuture<Void> settled = new CompletableFuture<Void>().orTimeout(60, SECONDS);
    client.loop().execute(() -> commitUntilSettled(client, null, settled));
    settled.join();
    return store;
  }

  /** {@code sinceNanos} is when the present run of successes began, or null. */
  private static void commitUntilSettled(
      Client client, Long sinceNanos, CompletableFuture<Void> settled) {
    client
        .store()
        .commit(
            NO_CHANGE,
            outcome -> {
              long nowNanos = client.loop().nowNanos();
              if (!(outcome instanceof Outcome.Committed)) {
                commitUntilSettled(client, null, settled);
              } else if (sinceNanos == null) {
                commitUntilSettled(client, nowNanos, settled);
              } else if (nowNanos - sinceNanos < SETTLED.toNanos()) {
                commitUntilSettled(client, sinceNanos, settled);
              } else {
                settled.complete(null);
              }
            });
  }
}
