package io.signalbox.store.replica;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Caller;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GroupName;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A loop and the partitions that it owns. It applies complete rounds to them, and answers reads and
 * watches at any version that it has reached. Its methods may be called from any loop.
 */
public final class Shard {
  /** A call waits this long for its version, and is then better off at another replica. */
  private static final Duration MAX_WAIT = Duration.ofMillis(100);

  /** More lookups than this are worth the wake-up that lets the shards work side by side. */
  private static final int MAX_EAGER_LOOKUPS = 256;

  /** Small calls can have large answers. Past this, the rest of a frame's calls are sent back. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private final Loop loop;
  private final Layout layout;
  private final List<Integer> numbers;

  /** By number: null for another shard's, and for all while they are not loaded. */
  private final Partition[] partitions;

  private final Prefetch prefetch = new Prefetch();
  private final Watches watches = new Watches();

  /** Where answers are put together, since nobody can tell their size beforehand. */
  private final Writer scratch = new Writer(1024);

  private List<Waiting> waiting = new ArrayList<>();
  private boolean timerIsSet;
  private long appliedRound;

  /** The lookups of one frame that have yet to be answered, and the answers to the others. */
  private record Waiting(
      Caller caller,
      List<Lookup> lookups,
      ByteBuffer answers,
      Consumer<ByteBuffer> done,
      long sinceNanos) {}

  /** Mutations from a transaction that committed: of one group, or else clears of wide ranges. */
  private record Run(Partition partition, GroupName group, ByteBuffer mutations, long firstStamp) {
    boolean isAppend() {
      return mutations.get(0) == Codec.SET_STAMPED_KEY;
    }

    void apply() {
      long round = Rounds.ofVersion(firstStamp);
      if (round <= partition.firstRound) {
        return;
      }
      if (group != null) {
        partition.apply(group, mutations, firstStamp);
      } else {
        while (mutations.hasRemaining()) {
          partition.clearWide(((Mutation.ClearRange) Codec.mutation(mutations)).range(), round);
        }
      }
    }
  }

  public Shard(Loop loop, Layout layout, List<Integer> numbers) {
    this.loop = loop;
    this.layout = layout;
    this.numbers = numbers;

    this.partitions = new Partition[layout.partitions()];
  }

  /** The numbers of its partitions. */
  public List<Integer> numbers() {
    return numbers;
  }

  /** Calls back once, on the shard's loop. Watches that fire later go straight to the caller. */
  public void serve(Caller caller, List<Lookup> lookups, Consumer<ByteBuffer> done) {
    Runnable task =
        () -> serve(new Waiting(caller, lookups, Calls.answers(0).finish(), done, loop.nowNanos()));
    if (lookups.size() > MAX_EAGER_LOOKUPS || lookups.stream().anyMatch(Shard::isWide)) {
      loop.execute(task);
    } else {
      loop.executeEagerly(task);
    }
  }

  /** The caller's link has closed. */
  public void forget(Caller caller) {
    loop.execute(
        () -> {
          waiting.removeIf(calls -> calls.caller == caller);
          watches.cancelAll(caller);
        });
  }

  /** Applies all the batches through a round, and then calls back on the shard's loop. */
  void apply(List<Judged> batches, long round, Runnable applied) {
    loop.execute(
        () -> {
          batches.forEach(this::apply);
          appliedRound = round;
          applied.run();
          watches.fire(Rounds.version(round));
          serveWaiting();
          for (int number : numbers) {
            partitions[number].forget(Rounds.oldestAlive(round));
          }
        });
  }

  /**
   * Replaces its partitions with their checkpoints, to go on from a round: with empty ones, if that
   * is zero. Calls back on the shard's loop.
   */
  void load(Disk disk, long round, Consumer<Optional<Damage>> done) {
    loop.execute(
        () -> {
          Arrays.fill(partitions, null);
          watches.returnAll();
          appliedRound = round;
          try {
            numbers.forEach(number -> partitions[number] = load(disk, number, round));
            done.accept(Optional.empty());
          } catch (Damage damage) {
            done.accept(Optional.of(damage));
          }
        });
  }

  /** Calls back on the shard's loop, where the file's blocks must be made too. */
  void beginCheckpoint(int number, int blockBytes, Consumer<PartitionFile> begun) {
    loop.execute(
        () -> {
          Partition partition = partitions[number];
          long round = Math.max(appliedRound, partition.firstRound);
          begun.accept(new PartitionFile(partition, round, blockBytes));
        });
  }

  Loop loop() {
    return loop;
  }

  private static boolean isWide(Lookup lookup) {
    return lookup instanceof Lookup.Read && lookup.group() == null;
  }

  private Partition load(Disk disk, int number, long round) {
    if (round == 0) {
      return new Partition(0, 0, watches);
    }
    Partition partition = PartitionFile.load(disk, number, layout, watches);
    if (partition.firstRound < round) {
      throw new Damage(PartitionFile.name(number), "it is older than the rest of its checkpoint");
    }
    return partition;
  }

  private void apply(Judged judged) {
    long round = judged.batch().round();
    List<Run> runs = new ArrayList<>();
    var cursor = new BatchFormat.Runs(judged.batch(), number -> partitions[number] != null);
    while (cursor.next()) {
      if (judged.verdicts()[cursor.position()] != Calls.COMMITTED) {
        continue;
      }
      long stamp = Rounds.stamp(round, judged.lane(), cursor.position());
      if (cursor.partition() == BatchFormat.EVERY_PARTITION) {
        cursor.group();
        ByteBuffer clears = cursor.mutations();
        numbers.forEach(
            number -> runs.add(new Run(partitions[number], null, clears.slice(), stamp)));
      } else if (partitions[cursor.partition()] instanceof Partition partition) {
        runs.add(new Run(partition, layout.group(cursor.group()), cursor.mutations(), stamp));
      }
    }
    prefetch.forEach(runs, Run::partition, Run::group, Run::isAppend, Run::apply);
  }

  private void serve(Waiting calls) {
    boolean mayWait = loop.nowNanos() - calls.sinceNanos < MAX_WAIT.toNanos();
    Writer out = scratch;
    out.clear();
    out.put(calls.answers);
    List<Lookup> early = new ArrayList<>();
    prefetch.forEach(
        calls.lookups,
        lookup -> partitions[lookup.partition()],
        Lookup::group,
        _ -> false,
        lookup -> {
          if (lookup instanceof Lookup.Cancel) {
            watches.cancel(calls.caller, lookup.id());
            withdraw(calls.caller, lookup.id(), early);
          } else if (out.size() > MAX_ANSWER_BYTES) {
            out.putLong(lookup.id()).putByte(Calls.BUSY);
          } else if (!tryAnswer(calls.caller, lookup, out)) {
            if (mayWait) {
              early.add(lookup);
            } else {
              out.putLong(lookup.id()).putByte(Calls.ELSEWHERE);
            }
          }
        });
    if (early.isEmpty()) {
      calls.done.accept(out.copy());
    } else {
      waiting.add(new Waiting(calls.caller, early, out.copy(), calls.done, calls.sinceNanos));
      setTimer();
    }
  }

  /** A watch may be cancelled while it still waits for its version. */
  private void withdraw(Caller caller, long id, List<Lookup> early) {
    early.removeIf(lookup -> lookup.id() == id);
    for (Waiting calls : waiting) {
      if (calls.caller == caller) {
        calls.lookups.removeIf(lookup -> lookup.id() == id);
      }
    }
  }

  private void serveWaiting() {
    if (!waiting.isEmpty()) {
      List<Waiting> before = waiting;
      waiting = new ArrayList<>();
      before.forEach(this::serve);
    }
  }

  private void setTimer() {
    if (!timerIsSet) {
      timerIsSet = true;
      loop.schedule(
          MAX_WAIT.dividedBy(4),
          () -> {
            timerIsSet = false;
            serveWaiting();
          });
    }
  }

  /** Tells whether the partition has come far enough. */
  private boolean tryAnswer(Caller caller, Lookup lookup, Writer out) {
    Partition partition = partitions[lookup.partition()];
    if (partition == null || partition.firstRound > appliedRound) {
      return false;
    }
    if (lookup instanceof Lookup.Read read && Rounds.ofVersion(read.version()) <= appliedRound) {
      answer(partition, read, out.putLong(read.id()));
      return true;
    }
    if (lookup instanceof Lookup.Watch watch && Rounds.ofVersion(watch.version()) <= appliedRound) {
      if (!Arrays.equals(watch.value(), partition.get(watch.group(), watch.key(), appliedRound))) {
        out.putLong(watch.id()).putByte(Calls.VERSION).putLong(Rounds.version(appliedRound));
      } else if (!watches.add(caller, watch)) {
        out.putLong(watch.id()).putByte(Calls.BUSY);
      }
      return true;
    }
    return false;
  }

  private void answer(Partition partition, Lookup.Read read, Writer out) {
    long round = Rounds.ofVersion(read.version());
    if (round < Math.max(partition.firstRound, Rounds.oldestAlive(appliedRound))) {
      out.putByte(Calls.TOO_OLD);
      return;
    }
    switch (read.query()) {
      case Query.Get get ->
          Codec.putValueOrNull(
              out.putByte(Calls.VALUE), partition.get(read.group(), get.key(), round));
      case Query.Scan(Range range, int limit) ->
          partition.scan(read.group(), range, limit, round, out.putByte(Calls.ROWS));
    }
  }
}
