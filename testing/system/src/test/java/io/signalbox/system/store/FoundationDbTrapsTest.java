package io.signalbox.system.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.foundationdb.FoundationDbException;
import io.signalbox.localfdb.LocalFoundationDb;
import io.signalbox.storechecker.Client;
import io.signalbox.system.Eventually;
import io.signalbox.system.NeedsFoundationDb;
import io.signalbox.system.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is peculiar to FoundationDB, and so not in the contract's suite. */
@NeedsFoundationDb
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FoundationDbTrapsTest {
  private static final String NODE = "fdbserver-1";

  /** With these only its size closes a batch, as under a load that no test could make. */
  private static final String[] SLOW_BATCHES = {
    "--knob_commit_transaction_batch_interval_from_idle=0.3",
    "--knob_commit_transaction_batch_interval_min=0.3",
    "--knob_commit_transaction_batch_interval_max=0.3"
  };

  private static final String BIG_BATCHES = "--knob_commit_transaction_batch_bytes_max=5000000";
  private static final String BIG_FROM_THE_START =
      "--knob_commit_transaction_batch_bytes_min=5000000";

  private final PortBlock ports = PortBlock.reserve();
  @TempDir Path directory;
  private LocalFoundationDb cluster;

  @AfterEach
  void stop() {
    cluster.close();
    ports.close();
  }

  @Test
  void itKeepsToItsPrefixAndLeavesAnothersKeysAlone() {
    up();
    cluster.command("writemode on; set a theirs; set \\x02taken\\x00\\x01 theirs; set z theirs");
    Range all = new Range(new Key(new byte[0]), new Key(new byte[] {-1, -1}));
    try (var one = new HostedFoundationDb(cluster, "one");
        var longer = new HostedFoundationDb(cluster, "one-more")) {
      write(longer.connect(), new Mutation.Set(key("k"), "kept".getBytes(UTF_8)));
      write(one.connect(), new Mutation.ClearRange(all));
    }

    assertThat(cluster.command("getrange \"\" \\xff").lines().filter(line -> line.startsWith("`")))
        .map(line -> line.replaceFirst("' is .*", "").substring(1))
        .containsExactly(
            "\\x02one\\x00\\x14",
            "\\x02one-more\\x00\\x14",
            "\\x02one-more\\x00\\x15\\x01k",
            "\\x02taken\\x00\\x01",
            "a",
            "z");
    assertThatThrownBy(() -> new HostedFoundationDb(cluster, "taken"))
        .isInstanceOf(FoundationDbException.class)
        .hasMessageContaining("foundationdb.prefix");
  }

  @Test
  void withDefaultSizesTheFullestBatchFitsInAZxid() {
    up(SLOW_BATCHES);
    try (var store = new HostedFoundationDb(cluster, "p")) {
      List<Long> places =
          flood(store.connect()).stream()
              .map(
                  outcome -> (((Outcome.Committed) outcome.join()).firstVersionstamp() >> 5) & 0xff)
              .toList();

      long fullest = places.stream().max(Long::compare).orElseThrow() + 1;
      System.out.println("The fullest batch had " + fullest + " transactions");
      assertThat(fullest).as("the batches were full").isGreaterThan(100);
    }
  }

  @Test
  void aClusterThatIsBehindHoldsALargeWriteBackBeforeAnEssentialOne() throws Exception {
    up(
        "--knob_target_bytes_per_storage_server_batch=1",
        "--knob_spring_bytes_storage_server_batch=1");
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      List<Mutation> sets = Collections.nCopies(3, new Mutation.Set(key("big"), new byte[50_000]));

      Eventually.holds(
          () -> {
            var large =
                new Transaction(freshVersion(client), List.of(key("r")), List.of(), sets, 1);
            assertThat(commit(client, large.asEssential()).join())
                .isInstanceOf(Outcome.Committed.class);
            assertThat(commit(client, large).join()).isEqualTo(Outcome.Aborted.REFUSED);
          });
    }
  }

  @Test
  void knobsThatAllowLargerBatchesAreRefusedAtTheStartAndDoNoHarmLater() {
    up();
    try (var store = new HostedFoundationDb(cluster, "p")) {
      cluster.kill(NODE);
      cluster.start(
          NODE,
          Stream.concat(Stream.of(SLOW_BATCHES), Stream.of(BIG_BATCHES, BIG_FROM_THE_START))
              .toArray(String[]::new));
      assertThatThrownBy(() -> new HostedFoundationDb(cluster, "p"))
          .isInstanceOf(FoundationDbException.class)
          .hasMessageContaining("--knob_commit_transaction_batch_count_max=256");

      Client client = store.connect();
      freshVersion(client);
      CompletableFuture<?>[] outcomes = flood(client).toArray(CompletableFuture<?>[]::new);
      CompletableFuture.allOf(outcomes).orTimeout(60, TimeUnit.SECONDS).join();

      assertThat(Stream.of(outcomes).<Object>map(CompletableFuture::join))
          .filteredOn(Outcome.Committed.class::isInstance)
          .hasSizeGreaterThan(256)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aHandleNeitherReadsNorWritesAPrefixThatWasCleared(boolean isClaimedAgain, boolean writes) {
    up();
    cluster.awaitSettled();
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      write(client, new Mutation.Set(key("old"), new byte[1]));
      cluster.command("writemode on; clearrange \\x02p\\x00 \\x02p\\x01");
      if (isClaimedAgain) {
        new HostedFoundationDb(cluster, "p").close();
      }

      CompletableFuture<?> answer =
          writes
              ? commit(client, Transaction.blind(List.of(new Mutation.Add(key("stray"), 1))))
              : FoundationDbTrapsTest.<ReadResult>call(
                  client, (s, done) -> s.readFresh(List.of(new Query.Get(key("old"))), done));

      assertThat(store.awaitStop()).hasMessageContaining("cleared or replaced");
      assertThat(answer).isNotDone();
      assertThat(cluster.command("getrange \"\" \\xff")).doesNotContain("stray");
    }
  }

  @Test
  void aVersionTooFarOnStopsHandlesAndIsRefusedAtTheStart() {
    up();
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      cluster.command("advanceversion " + (1L << 51));
      client.loop().execute(() -> askForEver(client.store()));

      assertThat(store.awaitStop()).hasMessageContaining("versionepoch");
    }
    assertThatThrownBy(() -> new HostedFoundationDb(cluster, "p"))
        .hasMessageContaining("versionepoch");
    try (var later = new HostedFoundationDb(cluster, "begun-later")) {
      assertThat(freshVersion(later.connect())).isBetween(1L << 52, (1L << 52) + (1L << 45));
    }
  }

  @Test
  void keysCopiedFromAnOlderClusterAreRefused() {
    up();
    // The header of a tree that began at version 2^56.
    cluster.command(
        "writemode on; set \\x02p\\x00\\x14 \\x15\\x02\\x1c\\x01" + "\\x00".repeat(7) + "\\x14");

    assertThatThrownBy(() -> new HostedFoundationDb(cluster, "p"))
        .hasMessageContaining("copied from another cluster");
  }

  /** A watch that FoundationDB refused would be tried again and again, and so still fire. */
  @Test
  void moreWatchesWaitInTheClusterThanItsClientAllowsByDefault() throws IOException {
    up();
    // The default is 10,000 for each of the two network threads.
    int count = 22_000;
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      long version = freshVersion(client);
      List<CompletableFuture<Long>> watches =
          IntStream.range(0, count)
              .mapToObj(
                  i ->
                      FoundationDbTrapsTest.<Long>call(
                          client, (s, done) -> s.watch(key("" + i), null, version, done::accept)))
              .toList();
      while (mostWatchesHeld() < count) {
        store.runUntil(new CompletableFuture<>(), Duration.ofMillis(500));
      }
      assertThat(watches).noneMatch(CompletableFuture::isDone);

      write(
          client,
          IntStream.range(0, count)
              .mapToObj(i -> new Mutation.SetVersionstampedValue(key("" + i), 0, new byte[0]))
              .toArray(Mutation[]::new));

      watches.forEach(fired -> assertThat(fired.join()).isGreaterThan(version));
    }
  }

  @Test
  void aCommitThatAFrozenClusterHoldsIsUnknownAndNotAborted() {
    up();
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      long version = write(client, new Mutation.Clear(key("warm"))).version();
      var add = List.<Mutation>of(new Mutation.Add(key("n"), 1));
      cluster.pause(NODE);

      Outcome outcome =
          commit(client, new Transaction(version, List.of(key("r")), List.of(), add, 1)).join();
      cluster.resume(NODE);

      assertThat(outcome).isEqualTo(new Outcome.Unknown());
    }
  }

  @Test
  void veryManyKeysStillConflictAndYetMoreAreTooLarge() {
    up();
    try (var store = new HostedFoundationDb(cluster, "p")) {
      Client client = store.connect();
      long version = freshVersion(client);
      // Too many for FoundationDB to be told of a conflict on each.
      assertThat(commit(client, clears(130_000)).join()).isInstanceOf(Outcome.Committed.class);
      var stale = new Transaction(version, List.of(key("7")), List.of(), clears(1).mutations(), 1);

      assertThat(commit(client, stale).join())
          .isIn(Outcome.Aborted.CONFLICT, Outcome.Aborted.TOO_OLD);
      assertThat(commit(client, clears(400_000)).join()).isEqualTo(Outcome.Aborted.TOO_LARGE);
    }
  }

  private static Transaction clears(int count) {
    return Transaction.blind(
        IntStream.range(0, count)
            .<Mutation>mapToObj(i -> new Mutation.Clear(key("" + i)))
            .toList());
  }

  private void up(String... options) {
    cluster = LocalFoundationDb.up(directory, ports.first(), 1, options);
  }

  /** Only its trace, every five seconds, says how many watches a storage server has. */
  private int mostWatchesHeld() throws IOException {
    Path trace = Directories.list(directory.resolve(NODE), "trace.*xml").getLast();
    return Pattern.compile("ActiveWatches=\"([0-9]+)")
        .matcher(Files.readString(trace))
        .results()
        .mapToInt(found -> Integer.parseInt(found.group(1)))
        .max()
        .orElse(0);
  }

  /** The smallest transactions there can be, all at once. */
  private static List<CompletableFuture<Outcome>> flood(Client client) {
    Transaction tiny = Transaction.blind(List.of(new Mutation.Clear(key(""))));
    return IntStream.range(0, 3000).mapToObj(_ -> commit(client, tiny)).toList();
  }

  private static void askForEver(Store store) {
    store.freshVersion(_ -> askForEver(store));
  }

  private static long freshVersion(Client client) {
    return Stream.generate(
            () -> FoundationDbTrapsTest.<OptionalLong>call(client, Store::freshVersion).join())
        .flatMapToLong(OptionalLong::stream)
        .findFirst()
        .orElseThrow();
  }

  private static Outcome.Committed write(Client client, Mutation... mutations) {
    freshVersion(client);
    return (Outcome.Committed) commit(client, Transaction.blind(List.of(mutations))).join();
  }

  private static CompletableFuture<Outcome> commit(Client client, Transaction transaction) {
    return call(client, (store, done) -> store.commit(transaction, done));
  }

  private static <T> CompletableFuture<T> call(Client client, BiConsumer<Store, Consumer<T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    client.loop().execute(() -> call.accept(client.store(), answer::complete));
    return answer;
  }

  private static Key key(String text) {
    return new Key(text.getBytes(UTF_8));
  }
}
