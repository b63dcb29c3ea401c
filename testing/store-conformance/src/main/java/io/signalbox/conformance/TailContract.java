package io.signalbox.conformance;

import static io.signalbox.conformance.Spelling.bytes;
import static io.signalbox.conformance.Spelling.key;
import static io.signalbox.conformance.Spelling.prefix;
import static io.signalbox.conformance.Spelling.range;
import static io.signalbox.conformance.Spelling.set;
import static io.signalbox.conformance.Spelling.versionstamp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Tails. In these tests a log's entries begin with "e", and its signal is the marker "s". */
public interface TailContract extends Fixture {
  @Test
  default void theFirstWatermarkComesUnaskedWithEveryLogsMarkers() {
    long version = bob().write(set("~a:m", "marker"), set("own:s", "rung")).version();

    Subscriber tail = new Subscriber(alice(), version, log("~a"), log("own"), log("~empty"));

    tail.await(version);
    assertThat(spell(tail.view(0).markers())).containsExactly("m=marker");
    assertThat(spell(tail.view(1).markers())).containsExactly("s=rung");
    assertThat(tail.view(2).markers()).isEmpty();
    assertThat(bob().get(tail.watermark(), key("~a:m"))).isEqualTo(bytes("marker"));
  }

  @Test
  default void aTailStartsJustAfterItsVersion() {
    long first = bob().write(entry("own", "1"), entry("~a", "1")).version();
    long second = bob().write(entry("own", "2"), entry("~a", "2")).version();

    for (int log = 0; log < 2; log++) {
      assertThat(follow(0).reach(second).values(log)).containsExactly("1", "2");
      assertThat(follow(first).reach(second).values(log)).containsExactly("2");
      assertThat(follow(second).reach(second).values(log)).isEmpty();
    }
  }

  @Test
  default void aSignalledEntryComesUnaskedEvenAfterALongSilence() {
    Subscriber tail = follow(0).await(0);
    for (Duration silence : List.of(Duration.ZERO, Limits.VERSION_LIFETIME.plusSeconds(2))) {
      alice().letPass(silence);
      tail.await(bob().write(entry("own", "x"), versionstamp("own:s")).firstVersionstamp());
      tail.await(bob().write(entry("~a", "y"), versionstamp("~a:s")).firstVersionstamp());
    }

    assertThat(tail.values(0)).containsExactly("x", "x");
    assertThat(tail.values(1)).containsExactly("y", "y");
  }

  @Test
  default void anEntryComesUnaskedWithNoMoreSignalThanTheStoreSaysThatItNeeds() {
    String marker = alice().needsSignals() ? ":s" : "-another-group:s";
    Subscriber tail = follow(0).await(0);
    for (Duration silence : List.of(Duration.ZERO, Limits.VERSION_LIFETIME.plusSeconds(2))) {
      alice().letPass(silence);
      tail.await(bob().write(entry("own", "x"), versionstamp("own" + marker)).firstVersionstamp());
      tail.await(bob().write(entry("~a", "y"), versionstamp("~a" + marker)).firstVersionstamp());
    }

    assertThat(tail.values(0)).containsExactly("x", "x");
    assertThat(tail.values(1)).containsExactly("y", "y");
  }

  @Test
  default void aWantedVersionIsReachedWithoutAnySignalEvenIfItHasExpired() {
    Tail.Log silent = new Tail.Log(key("own:e"), Optional.empty());
    Subscriber tail = new Subscriber(alice(), 0, silent).await(0);
    long expiring = bob().write(entry("own", "1")).version();
    bob().write(set("elsewhere:key", ""));
    alice().letPass(Limits.VERSION_LIFETIME.plusSeconds(2));

    assertThat(tail.reach(expiring).values(0)).containsExactly("1");
    assertThat(tail.reach(bob().write(entry("own", "2")).version()).values(0)).hasSize(2);
    tail.reach(bob().write(set("elsewhere:key", "")).version());
    tail.reach(bob().freshVersion());
    tail.reach(expiring);
  }

  @Test
  default void entriesOfOneTransactionComeInKeyOrderAsItLeftThem() {
    Subscriber tail = follow(0).await(0);
    List<Mutation> mutations = new ArrayList<>();
    for (String group : List.of("own", "~a")) {
      mutations.add(entry(group, 0, "z", "cleared at once"));
      mutations.add(new Mutation.ClearRange(prefix(group + ":e")));
      mutations.add(entry(group, 2, "a", "4"));
      mutations.add(entry(group, 0, "b", "overwritten"));
      mutations.add(entry(group, 1, "", "3"));
      mutations.add(entry(group, 0, "a", "1"));
      mutations.add(entry(group, 0, "b", "2"));
    }

    tail.reach(bob().write(3, mutations).version());

    assertThat(tail.values(0)).containsExactly("1", "2", "3", "4");
    assertThat(tail.values(1)).containsExactly("1", "2", "3", "4");
  }

  @Test
  default void aTailShowsNothingOfOtherKeysOrOfAbortedTransactions() {
    long stale = alice().freshVersion();
    Subscriber tail = follow(stale).await(stale);
    for (String group : List.of("own", "~a")) {
      bob()
          .write(
              set(group, "the group's own name"),
              set(group + ":d", "before the entries"),
              new Mutation.SetVersionstampedKey(
                  key(group + ":d"), 0, bytes(""), bytes("another log")),
              set(group + "\1:m", "the next group"),
              entry(group + "x", "a longer name"));
      List<Mutation> lost = List.of(entry(group, "aborted"), set(group + ":m", "aborted"));
      assertThat(bob().commit(new Transaction(stale, List.of(key(group)), List.of(), lost, 1)))
          .isEqualTo(Outcome.Aborted.CONFLICT);
    }

    tail.reach(bob().freshVersion());

    for (int log = 0; log < 2; log++) {
      assertThat(tail.view(log).entries()).isEmpty();
      assertThat(tail.view(log).markers()).isEmpty();
    }
  }

  @Test
  default void noMarkerIsMissedAmongVeryMany() {
    Subscriber early = follow(0).await(0);
    Mutation[] many = new Mutation[1500];
    Arrays.setAll(many, i -> set("own:m" + (1000 + i), "v".repeat(300)));
    long version = bob().write(many).version();
    List<Subscriber> tails = List.of(early, follow(0));
    tails.forEach(tail -> assertThat(tail.reach(version).view(0).markers().size()).isEqualTo(1500));

    long later = bob().write(new Mutation.ClearRange(range("own:m1", "own:m2"))).version();

    tails.forEach(tail -> assertThat(tail.reach(later).view(0).markers().size()).isEqualTo(500));
  }

  @Test
  default void markersFollowEveryKindOfChange() {
    Subscriber tail = follow(0).await(0);
    for (int log = 0; log < 2; log++) {
      String group = log == 0 ? "own" : "~a";
      for (Mutation change :
          List.of(
              set(group + ":f", "the least marker"),
              set(group + ":\u00ff", ""),
              set(group + ":f", "changed"),
              new Mutation.Add(key(group + ":n"), 7),
              new Mutation.Count(key(group + ":n"), 1),
              versionstamp(group + ":s"),
              new Mutation.SetVersionstampedKey(key(group + ":t"), 0, bytes(""), bytes("stamped")),
              new Mutation.Clear(key(group + ":f")),
              new Mutation.ClearRange(range(group + ":n", group + ":t")),
              new Mutation.ClearRange(prefix(group + ":")))) {
        tail.reach(bob().count(bob().freshVersion(), change).version());

        assertMarkersAreWhatAReadFinds(tail.view(log), log(group));
      }
      assertThat(tail.view(log).markers()).isEmpty();
    }
  }

  @Test
  default void aClearAcrossGroupsReachesTheMarkersOfEveryLogInIt() {
    List<String> groups = List.of("own", "~a", "~b", "~c");
    Subscriber tail =
        new Subscriber(alice(), 0, groups.stream().map(TailContract::log).toArray(Tail.Log[]::new));
    for (Range cleared : List.of(range("~a:n", "~c:n"), range("a", "~b:"), range("", "\u00ff"))) {
      for (String group : groups) {
        tail.reach(bob().write(set(group + ":m", "1"), set(group + ":n", "2")).version());
      }

      Mutation after = set("~b:o", "set after the clear");
      tail.reach(bob().write(new Mutation.ClearRange(cleared), after).version());

      for (int log = 0; log < groups.size(); log++) {
        assertMarkersAreWhatAReadFinds(tail.view(log), log(groups.get(log)));
        assertThat(tail.view(log).markers())
            .noneMatch(row -> cleared.contains(row.key()) && !row.key().equals(after.leastKey()));
      }
      assertThat(spell(tail.view(2).markers())).contains("o=set after the clear");
    }
  }

  @Test
  default void aTailCatchesUpOverManyPagesFromAnExpiredVersionWhileWritesGoOn() {
    long start = bob().write(entry("own", "before"), entry("~a", "before")).version();
    List<String> expected = new ArrayList<>();
    for (int batch = 0; batch < 20; batch++) {
      append(expected, 300, 10);
    }
    alice().letPass(Limits.VERSION_LIFETIME.plusSeconds(2));

    Subscriber tail = follow(start);
    for (int batch = 0; batch < 20; batch++) {
      tail.want(append(expected, 3, 10));
    }

    tail.reach(bob().freshVersion());
    assertThat(tail.values(0)).isEqualTo(expected);
    assertThat(tail.values(1)).isEqualTo(expected);
  }

  @Test
  default void bigEntriesComeInBoundedPagesBothLiveAndInCatchingUp() {
    Subscriber live = follow(0).await(0);
    List<String> expected = new ArrayList<>();
    long version = 0;
    for (int batch = 0; batch < 25; batch++) {
      version = append(expected, 4, Limits.MAX_VALUE_BYTES);
    }

    for (Subscriber tail : List.of(live, follow(0))) {
      tail.reach(version);
      assertThat(tail.values(0).equals(expected) && tail.values(1).equals(expected)).isTrue();
      assertThat(tail.largestPageBytes()).isLessThan(5_000_000);
    }
  }

  @Test
  default void aTailThatStartsBeforeATrimFindsTheRestAndTheMarker() {
    long trimmed = bob().write(entry("own", "1"), entry("~a", "1")).version();
    bob().write(entry("own", "2"), entry("~a", "2"));
    bob().write(trim("own", trimmed), trim("~a", trimmed), set("own:t", "1"), set("~a:t", "1"));
    alice().letPass(Limits.VERSION_LIFETIME.plusSeconds(2));

    Subscriber tail = follow(0).reach(bob().freshVersion());

    for (int log = 0; log < 2; log++) {
      assertThat(tail.values(log)).isIn(List.of("2"), List.of("1", "2"));
      assertThat(spell(tail.view(log).markers())).containsExactly("t=1");
    }
  }

  /** The reader's one defence: a watermark never passes a missing entry without the marker. */
  @Test
  default void anEntryIsMissingOnlyWhereTheMarkerAtThatWatermarkSaysItWasTrimmed() {
    List<String> written = new ArrayList<>();
    List<Long> versions = new ArrayList<>();
    for (int batch = 0; batch < 30; batch++) {
      versions.add(append(written, 100, 10));
    }

    Subscriber tail = follow(0);
    for (int batch = 0; batch < 25; batch++) {
      String count = String.valueOf(100 * (batch + 1));
      long version = versions.get(batch);
      bob()
          .write(
              trim("own", version), trim("~a", version), set("own:t", count), set("~a:t", count));
      if (batch % 8 == 7) {
        for (int log = 0; log < 2; log++) {
          Subscriber.View view = tail.await(versions.getLast()).view(log);
          int trimmed =
              view.markers().isEmpty()
                  ? 0
                  : Integer.parseInt(Spelling.text(view.markers().getFirst().value()));
          assertThat(view.entries().stream().map(row -> Spelling.text(row.value())).toList())
              .endsWith(written.subList(trimmed, written.size()).toArray(String[]::new));
        }
        tail.close();
        tail = follow(0);
      }
      tail.want(versions.getLast());
    }
  }

  @Test
  default void aTailOutlastsAnOutageWithNothingLostOrRepeated() {
    List<String> expected = new ArrayList<>();
    Subscriber before = follow(0).reach(append(expected, 5, 10));
    long unsignalled = append(expected, 5, 10);

    subject().crash();
    Subscriber during = follow(0);
    during.want(unsignalled);
    alice().letPass(Limits.VERSION_LIFETIME.plusSeconds(2));
    subject().restart();

    assertThat(during.await(unsignalled).values(0)).isEqualTo(expected);
    bob().freshVersion();
    append(expected, 5, 10);
    long signalled = bob().write(versionstamp("own:s")).firstVersionstamp();
    for (Subscriber tail : List.of(before, during)) {
      assertThat(tail.await(signalled).values(0)).isEqualTo(expected);
      assertThat(tail.values(1)).isEqualTo(expected);
    }
  }

  @Test
  default void aTailFollowsAJumpOfTheVersions() {
    Subscriber tail = follow(0).reach(bob().write(entry("own", "1")).version());
    long far = bob().write(entry("own", "2")).version() + (1L << 40);

    tail.reach(bob().skipPast(far));

    assertThat(
            tail.await(bob().write(entry("own", "3"), versionstamp("own:s")).firstVersionstamp())
                .values(0))
        .containsExactly("1", "2", "3");
  }

  @Test
  default void aClosedTailIsSilentAndTheHandlesOthersGoOn() {
    List<String> expected = new ArrayList<>();
    long version = append(expected, 2000, 10);
    Subscriber atOnce = follow(0);
    atOnce.close();
    Subscriber fromWithin =
        new Subscriber(alice(), 0, Subscriber::closeOnLoop, log("own"), log("~a"));
    Subscriber later = follow(0).reach(version);
    Subscriber open = follow(0);
    later.close();
    later.want(append(expected, 1, 10));

    open.await(bob().write(versionstamp("own:s"), versionstamp("~a:s")).firstVersionstamp());
    alice().letPass(Duration.ofMillis(300));

    assertThat(open.values(1)).isEqualTo(expected);
    for (Subscriber closed : List.of(atOnce, fromWithin, later)) {
      assertThat(closed.watermark()).isLessThan(open.watermark());
    }
  }

  @Test
  default void everyHandleFollowsABroadcastLogBesideItsOwn() {
    List<Subscriber> tails = new ArrayList<>();
    List<Mutation> mutations = new ArrayList<>(List.of(entry("~a", "all"), versionstamp("~a:s")));
    for (int i = 0; i < 16; i++) {
      tails.add(
          new Subscriber(i % 2 == 0 ? alice() : bob(), 0, log("own" + i), log("~a")).await(0));
      mutations.add(entry("own" + i, "for " + i));
    }

    long versionstamp = bob().write(1, mutations).firstVersionstamp();

    for (int i = 0; i < tails.size(); i++) {
      assertThat(tails.get(i).await(versionstamp).values(0)).containsExactly("for " + i);
      assertThat(tails.get(i).values(1)).containsExactly("all");
    }
  }

  @Test
  default void twoLogsMayShareABroadcastGroupButNotTwoOrdinaryOnes() {
    Tail.Log earlier = new Tail.Log(key("~a:d"), Optional.empty());
    Subscriber tail = new Subscriber(alice(), 0, log("~a"), earlier).await(0);

    tail.reach(bob().write(entry("~a", "1")).version());

    assertThat(tail.values(0)).containsExactly("1");
    assertThat(tail.view(1).entries()).isEmpty();
    assertMarkersAreWhatAReadFinds(tail.view(1), earlier);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Subscriber(alice(), 0, log("own"), log("other")));
  }

  /** Log 0 is in an ordinary group, and log 1 in a broadcast group. */
  private Subscriber follow(long afterVersion) {
    return new Subscriber(alice(), afterVersion, log("own"), log("~a"));
  }

  /** Appends the same numbered entries to both logs, without a signal, and returns the version. */
  private long append(List<String> written, int count, int valueBytes) {
    List<Mutation> mutations = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String number = "%08d".formatted(written.size());
      String value = number + ".".repeat(valueBytes - number.length());
      written.add(value);
      mutations.add(entry("own", 0, number, value));
      mutations.add(entry("~a", 0, number, value));
    }
    return bob().write(1, mutations).version();
  }

  private Mutation trim(String group, long throughVersion) {
    Key prefix = key(group + ":e");
    return new Mutation.ClearRange(
        new Range(prefix, prefix.append(bob().versionstamps().encode(throughVersion + 1))));
  }

  private void assertMarkersAreWhatAReadFinds(Subscriber.View view, Tail.Log log) {
    assertThat(spell(view.markers()))
        .isEqualTo(spell(bob().scan(view.watermark(), log.markers(), 100)));
  }

  private static Tail.Log log(String group) {
    return new Tail.Log(key(group + ":e"), Optional.of(key(group + ":s")));
  }

  private static Mutation entry(String group, String value) {
    return entry(group, 0, "", value);
  }

  private static Mutation entry(String group, int slot, String suffix, String value) {
    return new Mutation.SetVersionstampedKey(key(group + ":e"), slot, bytes(suffix), bytes(value));
  }

  /** Each row as "name=value", without its group. */
  private static List<String> spell(List<Row> rows) {
    return rows.stream()
        .map(
            row ->
                Spelling.text(row.key().bytes()).substring(row.key().groupLength() + 1)
                    + "="
                    + Spelling.text(row.value()))
        .toList();
  }
}
