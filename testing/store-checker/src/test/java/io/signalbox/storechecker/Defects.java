package io.signalbox.storechecker;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Ways to break a store, each with the rule that must catch it. */
final class Defects {
  private Defects() {}

  record Defect(String name, Rule rule, UnaryOperator<Store> plant) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Defect> ofCommits() {
    return List.of(
        commits(
            "acknowledges what it never wrote",
            Rule.DURABLE,
            (store, asked, done) -> store.commit(with(asked, List.of(clearOfNothing())), done)),
        commits(
            "sends a commit twice",
            Rule.AT_MOST_ONCE,
            (store, asked, done) -> store.commit(asked, _ -> store.commit(asked, done))),
        commits(
            "never answers", Rule.COMPLETION, (store, asked, _) -> store.commit(asked, _ -> {})),
        commits(
            "answers twice",
            Rule.COMPLETION,
            (store, asked, done) -> store.commit(asked, done.andThen(done))),
        commits(
            "answers inside the call",
            Rule.COMPLETION,
            (store, asked, done) -> {
              done.accept(Outcome.Aborted.REFUSED);
              return store.commit(with(asked, List.of(clearOfNothing())), _ -> {});
            }),
        outcomes("says refused of a commit", Rule.AT_MOST_ONCE, (_, _) -> Outcome.Aborted.REFUSED),
        outcomes("aborts a blind write", Rule.BLIND_WRITES, (_, _) -> Outcome.Aborted.CONFLICT),
        outcomes(
            "reports the wrong versionstamp",
            Rule.DURABLE,
            (versionstamp, version) -> new Outcome.Committed(versionstamp - 1, version)));
  }

  static List<Defect> ofTransactions() {
    return List.of(
        rewrites(
            "misses phantoms",
            Rule.NO_MISSED_CONFLICT,
            t ->
                new Transaction(
                    t.readVersion(), t.readKeys(), List.of(), t.mutations(), t.slots())),
        rewrites(
            "misses conflicts on keys",
            Rule.NO_MISSED_CONFLICT,
            t ->
                new Transaction(
                    t.readVersion(), List.of(), t.readRanges(), t.mutations(), t.slots())),
        rewrites(
            "applies part of a transaction",
            Rule.EXACT_READS,
            t -> with(t, t.mutations().subList(1, t.mutations().size()))),
        mutations(
            "adds wrongly",
            m -> m instanceof Mutation.Add a ? new Mutation.Add(a.key(), a.delta() + 1) : m),
        mutations(
            "versionstamps a value with the wrong slot",
            m ->
                m instanceof Mutation.SetVersionstampedValue s
                    ? new Mutation.SetVersionstampedValue(s.key(), 0, s.suffix())
                    : m),
        mutations(
            "skips a range clear", m -> m instanceof Mutation.ClearRange ? clearOfNothing() : m),
        new Defect("gives out too few versionstamps", Rule.ONE_NUMBER_LINE, OneSlot::new));
  }

  static List<Defect> ofReadsAndWatches() {
    return List.of(
        new Defect("gives a stale version as fresh", Rule.FRESH, StaleVersion::new),
        new Defect("reads at another version", Rule.EXACT_READS, LatestRead::new),
        pages("hides the rest of a range", page -> new Page(page.rows(), false)),
        pages(
            "misstates the row that did not fit",
            page -> new Page(page.rows(), page.more(), 2 * page.nextRowBytes())),
        pages(
            "skips a row",
            page -> new Page(page.rows().stream().skip(1).toList(), page.rows().size() > 1)),
        watches("loses a watch", _ -> _ -> {}),
        watches("fires a watch twice", fired -> fired.andThen(fired)),
        new Defect("misses a change made before the watch", Rule.WATCHES, LateWatch::new),
        new Defect("ignores a cancellation", Rule.WATCHES, NoCancel::new));
  }

  private interface Committer {
    Store.Pending commit(Store store, Transaction asked, Consumer<Outcome> done);
  }

  private static Defect commits(String name, Rule rule, Committer faulty) {
    return new Defect(
        name,
        rule,
        store ->
            new WithoutFigures(store) {
              @Override
              public Pending commit(Transaction asked, Consumer<Outcome> done) {
                return (strikes() ? faulty : (Committer) Store::commit).commit(sound, asked, done);
              }
            });
  }

  private static Defect outcomes(String name, Rule rule, BiFunction<Long, Long, Outcome> lie) {
    return commits(
        name,
        rule,
        (store, asked, done) ->
            store.commit(
                asked,
                outcome ->
                    done.accept(
                        outcome instanceof Outcome.Committed(long versionstamp, long version, _)
                            ? lie.apply(versionstamp, version)
                            : outcome)));
  }

  private static Defect rewrites(String name, Rule rule, UnaryOperator<Transaction> rewrite) {
    return commits(name, rule, (store, asked, done) -> store.commit(rewrite.apply(asked), done));
  }

  private static Defect mutations(String name, UnaryOperator<Mutation> rewrite) {
    return rewrites(
        name, Rule.EXACT_READS, t -> with(t, t.mutations().stream().map(rewrite).toList()));
  }

  private static Defect pages(String name, UnaryOperator<Page> rewrite) {
    return new Defect(
        name,
        Rule.EXACT_READS,
        store ->
            new DefectiveStore(store) {
              @Override
              public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
                sound.read(
                    version,
                    queries,
                    result ->
                        done.accept(
                            result instanceof ReadResult.Found(_, List<Page> pages) && strikes()
                                ? new ReadResult.Found(
                                    version, pages.stream().map(rewrite).toList())
                                : result));
              }
            });
  }

  private static Defect watches(String name, UnaryOperator<LongConsumer> rewire) {
    return new Defect(
        name,
        Rule.WATCHES,
        store ->
            new DefectiveStore(store) {
              @Override
              public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
                return sound.watch(key, value, version, strikes() ? rewire.apply(fired) : fired);
              }
            });
  }

  private static Transaction with(Transaction t, List<Mutation> mutations) {
    return new Transaction(t.readVersion(), t.readKeys(), t.readRanges(), mutations, t.slots());
  }

  private static Mutation clearOfNothing() {
    return new Mutation.Clear(new Key(new byte[] {'?'}));
  }

  /**
   * For stores that lie about commits: the model throws if asked about a count that it never made.
   */
  private static class WithoutFigures extends DefectiveStore {
    WithoutFigures(Store sound) {
      super(sound);
    }

    @Override
    public void counted(
        Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
      sound.freshVersion(_ -> done.accept(CountResult.Failed.UNAVAILABLE));
    }
  }

  /**
   * Takes one versionstamp for a transaction that asked for more, if its mutations need no more.
   */
  private static final class OneSlot extends DefectiveStore {
    OneSlot(Store sound) {
      super(sound);
    }

    @Override
    public Pending commit(Transaction t, Consumer<Outcome> done) {
      boolean versionstamped =
          t.mutations().subList(0, t.mutations().size() - 1).stream()
              .anyMatch(
                  m ->
                      m instanceof Mutation.SetVersionstampedKey
                          || m instanceof Mutation.SetVersionstampedValue);
      int slots = versionstamped ? t.slots() : 1;
      return sound.commit(
          new Transaction(t.readVersion(), t.readKeys(), t.readRanges(), t.mutations(), slots),
          done);
    }
  }

  /** What a deposed leader does: it answers with the last version that it knew. */
  private static final class StaleVersion extends DefectiveStore {
    private OptionalLong last = OptionalLong.empty();

    StaleVersion(Store sound) {
      super(sound);
    }

    @Override
    public void freshVersion(Consumer<OptionalLong> done) {
      sound.freshVersion(
          version -> {
            last = strikes() ? last : version;
            done.accept(last);
          });
    }
  }

  /** Half of a split cluster. It takes the other half's versions to mean its own latest. */
  static final class OwnVersionsOnly extends WithoutFigures {
    OwnVersionsOnly(Store sound) {
      super(sound);
    }

    @Override
    public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
      sound.readFresh(queries, done);
    }

    @Override
    public Pending commit(Transaction t, Consumer<Outcome> done) {
      List<Mutation> uncounted =
          t.mutations().stream().filter(m -> !(m instanceof Mutation.Count)).toList();
      return sound.commit(new Transaction(0, List.of(), List.of(), uncounted, t.slots()), done);
    }

    @Override
    public Pending commitAfter(Pending earlier, Transaction t, Consumer<Outcome> done) {
      return commit(t, done);
    }

    @Override
    public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
      return new ForwardingTail(sound, logs, afterVersion, listener) {
        @Override
        public void want(long version) {}
      };
    }
  }

  private static final class LatestRead extends DefectiveStore {
    LatestRead(Store sound) {
      super(sound);
    }

    @Override
    public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
      if (strikes()) {
        sound.freshVersion(latest -> sound.read(latest.orElseThrow(), queries, done));
      } else {
        sound.read(version, queries, done);
      }
    }
  }

  /** Starts a watch from what the key holds a little later, not from what the watcher saw. */
  private static final class LateWatch extends DefectiveStore {
    LateWatch(Store sound) {
      super(sound);
    }

    @Override
    public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
      List<Watch> started = new ArrayList<>();
      AtomicBoolean cancelled = new AtomicBoolean();
      Consumer<ReadResult> start =
          read -> {
            if (read instanceof ReadResult.Found(_, List<Page> pages) && !cancelled.get()) {
              started.add(sound.watch(key, pages.getFirst().value(), version, fired));
            }
          };
      sound.freshVersion(now -> sound.read(now.orElseThrow(), List.of(new Query.Get(key)), start));
      return () -> {
        cancelled.set(true);
        started.forEach(Watch::cancel);
      };
    }
  }

  private static final class NoCancel extends DefectiveStore {
    NoCancel(Store sound) {
      super(sound);
    }

    @Override
    public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
      sound.watch(key, value, version, fired);
      return () -> {};
    }
  }
}
