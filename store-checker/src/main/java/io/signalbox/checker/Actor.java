package io.signalbox.checker;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** One caller that does one random thing after another. It judges nothing: the history does. */
final class Actor {
  /** Watches are left to wait for as long as they like, but an actor keeps no more than this. */
  private static final int MAX_WATCHES = 4;

  /** How long an actor may keep a version: past its lifetime, so that both sides are met. */
  private static final Duration MAX_VERSION_AGE = Duration.ofSeconds(8);

  private final Loop loop;
  private final Store store;
  private final History history;
  private final RandomCalls calls;
  private final RandomGenerator random;
  private final Duration meanPause;
  private long keptVersion;
  private long keepUntilNanos;
  private int watchCount;
  private Runnable onStopped;

  Actor(
      Loop loop,
      Store store,
      History history,
      Keyspace keyspace,
      RandomGenerator random,
      RecordedRun.Load load) {
    this.loop = loop;
    this.store = store;
    this.history = history;
    this.random = random;
    meanPause = load.meanPause();
    calls = new RandomCalls(keyspace, random, load.acrossGroups());
  }

  void start() {
    pause();
  }

  /** Finishes what it is doing, and then runs the callback. */
  void stop(Runnable onStopped) {
    this.onStopped = onStopped;
  }

  /** Stamps the bells, trying until the store says that it has. */
  static void ring(Store store, List<Key> bells, Runnable done) {
    List<Mutation> stamps =
        bells.stream()
            .<Mutation>map(bell -> new Mutation.SetStampedValue(bell, 0, new byte[0]))
            .toList();
    store.commit(
        Transaction.blind(stamps),
        outcome -> {
          if (outcome instanceof Outcome.Committed) {
            done.run();
          } else {
            ring(store, bells, done);
          }
        });
  }

  private void pause() {
    loop.schedule(Duration.ofNanos(random.nextLong(2 * meanPause.toNanos() + 1)), this::act);
  }

  private void act() {
    int draw = random.nextInt(100);
    if (onStopped != null) {
      onStopped.run();
    } else if (draw < 25) {
      withFreshVersion(version -> store.read(version, calls.queries(), _ -> pause()));
    } else if (draw < 50) {
      withFreshVersion(this::readAndCommit);
    } else if (draw < 65 || history.highestVersion() == 0) {
      store.commit(calls.transaction(0, List.of()), _ -> pause());
    } else if (draw < 85) {
      // Most likely another client's version, which this client's node may not have reached.
      readAndCommit(history.highestVersion());
    } else if (draw < 92) {
      readAndCommit(oldVersion());
    } else if (draw < 96) {
      watchAndRingOnce();
    } else if (watchCount < MAX_WATCHES) {
      watch(random.nextInt(4) == 0 ? oldVersion() : history.highestVersion());
    } else {
      pause();
    }
  }

  private void withFreshVersion(LongConsumer next) {
    store.freshVersion(version -> version.ifPresentOrElse(next, this::pause));
  }

  private long oldVersion() {
    if (keptVersion == 0 || loop.nowNanos() - keepUntilNanos > 0) {
      keptVersion = history.highestVersion();
      keepUntilNanos = loop.nowNanos() + random.nextLong(MAX_VERSION_AGE.toNanos());
    }
    return keptVersion;
  }

  /** Commits even if the read failed: the check of an old version must not rest on the read's. */
  private void readAndCommit(long version) {
    List<Query> queries = calls.queries();
    store.read(
        version, queries, _ -> store.commit(calls.transaction(version, queries), _ -> pause()));
  }

  /** A shared bell rings so often that the next ring would hide a lost one. */
  private void watchAndRingOnce() {
    Key bell = calls.privateBell();
    store.watch(bell, null, history.highestVersion(), _ -> {});
    loop.schedule(
        meanPause.multipliedBy(random.nextInt(3)), () -> ring(store, List.of(bell), this::pause));
  }

  private void watch(long version) {
    Key bell = calls.bell();
    store.read(
        version,
        List.of(new Query.Get(bell)),
        result -> {
          if (result instanceof ReadResult.Found found) {
            new BellWatch(bell, found.pages().getFirst().value(), version);
          }
          pause();
        });
  }

  /** A watch that looks at the version with which it fires, unless it is cancelled first. */
  private final class BellWatch {
    private boolean ended;

    BellWatch(Key bell, byte[] value, long version) {
      watchCount++;
      Store.Watch watch =
          store.watch(
              bell,
              value,
              version,
              firedAt -> {
                end();
                if (onStopped == null) {
                  store.read(firedAt, List.of(new Query.Get(bell)), _ -> {});
                }
              });
      if (random.nextInt(5) == 0) {
        loop.schedule(
            meanPause.multipliedBy(random.nextInt(4)),
            () -> {
              watch.cancel();
              end();
            });
      }
    }

    private void end() {
      if (!ended) {
        ended = true;
        watchCount--;
      }
    }
  }
}
