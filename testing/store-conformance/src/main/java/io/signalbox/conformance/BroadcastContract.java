package io.signalbox.conformance;

import static io.signalbox.conformance.Spelling.bytes;
import static io.signalbox.conformance.Spelling.key;
import static io.signalbox.conformance.Spelling.number;
import static io.signalbox.conformance.Spelling.prefix;
import static io.signalbox.conformance.Spelling.range;
import static io.signalbox.conformance.Spelling.set;
import static io.signalbox.conformance.Spelling.versionstamp;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Restart;
import io.signalbox.contract.Row;
import io.signalbox.contract.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Broadcast groups cost more than others, and must differ from them in nothing else. */
public interface BroadcastContract extends Fixture {
  @Test
  default void eachMutationOfABroadcastGroupIsAppliedOnceInItsOrder() {
    Outcome.Committed outcome =
        alice()
            .write(
                set("~a:gone", ""),
                new Mutation.Add(key("~a:sum"), 100),
                new Mutation.ClearRange(prefix("~a:")),
                new Mutation.Add(key("~a:sum"), 1),
                set("plain:key", ""),
                new Mutation.Add(key("~a:sum"), 2),
                versionstamp("~a:stamp"));

    for (Caller reader : List.of(alice(), bob())) {
      assertThat(reader.keys(prefix("~"))).containsExactly(key("~a:stamp"), key("~a:sum"));
      assertThat(reader.get(key("~a:sum"))).isEqualTo(number(3));
      assertThat(reader.get(key("~a:stamp")))
          .isEqualTo(reader.versionstamps().encode(outcome.firstVersionstamp()));
    }
  }

  @Test
  default void aScanAcrossGroupsShowsEachBroadcastRowOnce() {
    List<Key> keys = writeKeysAroundTheBroadcastGroups();

    for (int limit : List.of(1, 2, 1000)) {
      assertThat(bob().scan(bob().freshVersion(), range("", "\u00ff"), limit))
          .map(Row::key)
          .isEqualTo(keys);
    }
  }

  @Test
  default void aClearAcrossGroupsTakesBroadcastRowsAndSparesWhatFollowsIt() {
    for (Range cleared :
        List.of(
            range("", "\u00ff"),
            range("a:2", "~a:2"),
            range("~a:2", "~b:2"),
            range("~b:2", "\u0080:2"),
            range("a", "~"))) {
      List<Key> keys = writeKeysAroundTheBroadcastGroups();
      List<Key> again = List.of(key("}:1"), key("~b:1"));

      alice()
          .write(
              set("~a:2", "before"),
              new Mutation.ClearRange(cleared),
              set("}:1", ""),
              set("~b:1", ""));

      List<Key> left =
          keys.stream().filter(k -> !cleared.contains(k) || again.contains(k)).toList();
      assertThat(bob().keys(range("", "\u00ff"))).isEqualTo(left);
      for (Key key : keys) {
        assertThat(alice().get(key) != null).as("%s is left", key).isEqualTo(left.contains(key));
      }
    }
  }

  @Test
  default void noConflictOnABroadcastGroupIsMissed() {
    List<Mutation> write = List.of(set("elsewhere:key", ""));
    for (Mutation rival :
        List.of(set("~a:key", ""), new Mutation.ClearRange(range("a", "\u0080")))) {
      long version = alice().write(set("~a:key", "old")).version();
      bob().write(rival);

      for (Transaction stale :
          List.of(
              new Transaction(version, List.of(key("~a:key")), List.of(), write, 1),
              new Transaction(version, List.of(), List.of(prefix("~a:")), write, 1),
              new Transaction(version, List.of(), List.of(range("z", "~b")), write, 1))) {
        assertThat(alice().commit(stale)).isEqualTo(Outcome.Aborted.CONFLICT);
      }
    }
  }

  @Test
  default void aBroadcastKeyCanBeWatched() {
    long version = alice().freshVersion();
    CompletableFuture<Long> fired =
        alice().start((store, done) -> store.watch(key("~a:key"), null, version, done::accept));

    bob().write(versionstamp("~a:key"));

    assertThat(alice().await(fired)).isGreaterThanOrEqualTo(version);
  }

  @Test
  default void broadcastGroupsSurviveACrash() {
    List<Key> keys = writeKeysAroundTheBroadcastGroups();
    alice().write(new Mutation.Add(key("~a:1"), 1));

    subject().crash();
    subject().restart();

    assertThat(bob().keys(range("", "\u00ff")))
        .filteredOn(it -> !Restart.KEYS.contains(it))
        .isEqualTo(keys);
    assertThat(bob().get(key("~a:1"))).isEqualTo(number(1));
  }

  private List<Key> writeKeysAroundTheBroadcastGroups() {
    List<Key> keys =
        Stream.of("a", "}", "~", "~a", "~b", "~~", "\u007f", "\u0080")
            .flatMap(group -> Stream.of(key(group), key(group + ":1"), key(group + ":2")))
            .toList();
    alice().write(1, keys.stream().<Mutation>map(key -> new Mutation.Set(key, bytes(""))).toList());
    return keys;
  }
}
