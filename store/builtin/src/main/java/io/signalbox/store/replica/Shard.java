package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Query;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GroupName;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Section;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A loop and the partitions that it owns. It applies committed entries to them, and answers reads
 * and watches at any version that it has reached. Others reach it through {@link Shards}.
 */
final class Shard {
  /** A call waits this long for its version, and is then better off at another replica. */
  private static final Duration MAX_WAIT = Duration.ofMillis(100);

  /** Small calls can have large answers. Past this, the rest of a frame's calls are sent back. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /**
   * To visit every partition costs more than a small round does. So old versions are dropped, and
   * the heap is added up, only this often, or once so large a part of it may be new.
   */
  private static final long SWEEP_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private static final int HEAP_PER_UNSWEPT_BYTE = 256;

  private final Loop loop;
  private final KeyHasher hasher;
  private final boolean[] isOwn;

  /** By number, with null for those that are not loaded here. */
  private final @Nullable Partition[] partitions;

  /** The writes to each partition that is being copied, since that began. */
  private final Map<Integer, List<Run>> awaitingCopy = new HashMap<>();

  private final Prefetch prefetch = new Prefetch();
  private final ShardWatches watches = new ShardWatches();

  /** Where answers are put together, since nobody can tell their size beforehand. */
  private final ByteWriter scratch = new ByteWriter(1024);

  private List<Waiting> waiting = new ArrayList<>();
  private boolean timerIsSet;
  private boolean isSweepDue;
  private long sweptNanos;
  private long unsweptBytes;

  /** As it was last added up. */
  private long heapBytes;

  private Position applied = Position.START;

  /** What the new tails found, of those logs that lie here. */
  record Applied(Map<TailCursor, TailCursor.Found> tails, long heapBytes) {}

  /** Lookups of one frame whose versions have not been reached. */
  private record Waiting(ClientHandle caller, List<Lookup> lookups, long sinceNanos) {}

  /** Mutations from a transaction that committed: of one group, or else clears of wide ranges. */
  private record Run(
      int partition, Section.Run run, boolean isWide, long round, long firstVersionstamp) {
    boolean isAppend() {
      return run.mutations().get(0) == Codec.SET_VERSIONSTAMPED_KEY;
    }

    @Nullable GroupName group() {
      return isWide ? null : run.group();
    }
  }

  Shard(Loop loop, KeyHasher hasher, int partitionCount, IntPredicate owns) {
    this.loop = loop;
    this.hasher = hasher;
    this.partitions = new Partition[partitionCount];
    this.isOwn = new boolean[partitionCount];
    for (int number = 0; number < partitionCount; number++) {
      isOwn[number] = owns.test(number);
    }
  }

  Loop loop() {
    return loop;
  }

  Applied apply(List<ApplyStep> steps, Position through, List<TailCursor> cursors) {
    List<Run> runs = new ArrayList<>();
    steps.forEach(step -> step.parts.forEach(part -> collect(step, part, runs)));
    prefetch.forEach(
        runs, run -> partitions[run.partition], Run::group, Run::isAppend, this::apply);
    applied = through;
    Map<TailCursor, TailCursor.Found> tails = new HashMap<>();
    for (TailCursor cursor : cursors) {
      if (isOwn[cursor.partition]) {
        tails.put(cursor, cursor.read(current(cursor.partition), applied.round()));
      }
    }
    isSweepDue |=
        unsweptBytes > heapBytes / HEAP_PER_UNSWEPT_BYTE
            || Math.abs(loop.nowNanos() - sweptNanos) >= SWEEP_PAUSE_NANOS;
    return new Applied(tails, isSweepDue ? heapBytes() : heapBytes);
  }

  long heapBytes() {
    heapBytes = 0;
    for (Partition partition : partitions) {
      heapBytes += partition == null ? 0 : partition.heapBytes();
    }
    return heapBytes;
  }

  /** What need not hold up the data loop. */
  void afterApply() {
    watches.fire(Rounds.version(applied.round()));
    serveWaiting();
    if (isSweepDue) {
      sweep();
    }
  }

  private void sweep() {
    isSweepDue = false;
    unsweptBytes = 0;
    sweptNanos = loop.nowNanos();
    for (Partition partition : partitions) {
      if (partition != null) {
        partition.forget(Rounds.oldestAlive(applied.round()));
      }
    }
  }

  /**
   * Replaces its partitions with their checkpoints, and tells where each of those is from. A
   * damaged one is from the start, and stays on disk: it may be the only copy, and need not be
   * beyond repair.
   */
  Map<Integer, Position> load(Disk disk, Consumer<CorruptionException> onDamage) {
    isSweepDue = true;
    Arrays.fill(partitions, null);
    awaitingCopy.clear();
    watches.returnAll();
    applied = Position.START;
    Map<Integer, Position> files = new TreeMap<>();
    Set<String> names = Set.copyOf(disk.list());
    for (int number = 0; number < partitions.length; number++) {
      if (isOwn[number] && names.contains(PartitionFile.name(number))) {
        try {
          PartitionFile.Loaded loaded = PartitionFile.load(disk, number, hasher);
          partitions[number] = loaded.partition();
          files.put(number, loaded.position());
        } catch (CorruptionException damage) {
          onDamage.accept(damage);
          files.put(number, Position.START);
        }
      }
    }
    return files;
  }

  /** Of each partition that it owns, loaded or not. */
  Map<Integer, Partition.Size> sizes() {
    Map<Integer, Partition.Size> sizes = new HashMap<>();
    for (int number = 0; number < partitions.length; number++) {
      if (isOwn[number]) {
        sizes.put(
            number, partitions[number] instanceof Partition it ? it.size() : Partition.Size.NONE);
      }
    }
    return sizes;
  }

  void drop(int number) {
    isSweepDue = true;
    awaitingCopy.remove(number);
    if (partitions[number] != null) {
      partitions[number] = null;
      watches.returnAll();
    }
  }

  void awaitCopy(int number) {
    Invariant.check(partitions[number] == null, "only a missing partition is copied");
    awaitingCopy.put(number, new ArrayList<>());
  }

  void install(int number, Partition partition) {
    isSweepDue = true;
    partitions[number] = partition;
    if (awaitingCopy.remove(number) instanceof List<Run> missed) {
      missed.forEach(this::apply);
    }
  }

  Optional<PartitionFile> snapshot(int number, long leastRound, int blockBytes) {
    return Optional.ofNullable(partitions[number])
        .filter(partition -> Math.max(applied.round(), partition.firstRound) >= leastRound)
        .map(
            it ->
                new PartitionFile(
                    it, it.firstRound > applied.round() ? it.first : applied, blockBytes));
  }

  /** Gives the answers that it has now. The others, and watches, go straight to the caller. */
  ByteBuffer serve(ClientHandle caller, List<Lookup> lookups) {
    return serve(new Waiting(caller, lookups, loop.nowNanos()));
  }

  void forget(ClientHandle caller) {
    waiting.removeIf(calls -> calls.caller == caller);
    watches.cancelAll(caller);
  }

  private void collect(ApplyStep step, ApplyStep.Part part, List<Run> runs) {
    Section section = part.section.orElseThrow();
    BitSet aborted = part.bundle.aborted();
    for (int i = 0; i < section.runCount(); i++) {
      int number = section.partition(i);
      boolean isWide = number == Section.EVERY_PARTITION;
      int end = isWide ? partitions.length : number + 1;
      for (int each = Math.max(0, number); each < end; each++) {
        // A wide clear is in every section, and must not reach a later write of another's.
        if (isOwn[each] && step.sets.setOf(each) == part.id.set() && !part.without.contains(each)) {
          Section.Run run = section.run(i);
          long versionstamp =
              Rounds.versionstamp(step.round(), part.bundle.firstPosition() + run.firstSlot());
          if (!aborted.get(run.transaction())) {
            runs.add(new Run(each, run, isWide, step.round(), versionstamp));
          }
        }
      }
    }
  }

  private void apply(Run run) {
    Partition partition = partitions[run.partition];
    ByteBuffer mutations = run.run.mutations();
    unsweptBytes += mutations.remaining();
    if (partition == null) {
      if (awaitingCopy.get(run.partition) instanceof List<Run> missed) {
        // A slice would keep its whole section, with the writes of every other partition.
        var own = new Section.Run(0, 0, run.run.group(), ByteWriter.copyOf(mutations));
        missed.add(new Run(run.partition, own, run.isWide, run.round, run.firstVersionstamp));
      }
    } else if (run.round > partition.firstRound && run.isWide) {
      while (mutations.hasRemaining()) {
        partition.clearWide(Codec.wideClear(mutations), run.round, watches);
      }
    } else if (run.round > partition.firstRound) {
      partition.apply(run.run.group(), mutations, run.round, run.firstVersionstamp, watches);
    }
  }

  private ByteBuffer serve(Waiting calls) {
    boolean mayWait = Math.abs(loop.nowNanos() - calls.sinceNanos) < MAX_WAIT.toNanos();
    ByteWriter out = scratch;
    out.clear();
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
            out.putLong(lookup.id()).putByte(LookupFormat.BUSY);
          } else if (!tryAnswer(calls.caller, lookup, out)) {
            if (mayWait && partitions[lookup.partition()] != null) {
              early.add(lookup);
            } else {
              out.putLong(lookup.id()).putByte(LookupFormat.ELSEWHERE);
            }
          }
        });
    if (!early.isEmpty()) {
      waiting.add(new Waiting(calls.caller, early, calls.sinceNanos));
      setTimer();
    }
    return out.copy();
  }

  /** A watch may be cancelled while it still waits for its version. */
  private void withdraw(ClientHandle caller, long id, List<Lookup> early) {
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
      for (Waiting calls : before) {
        ByteBuffer answers = serve(calls);
        if (answers.hasRemaining()) {
          calls.caller.send(new Message.Answers(answers));
        }
      }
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

  /** The partition, unless it is not here or has been loaded from a round yet to be reached. */
  private Optional<Partition> current(int number) {
    return Optional.ofNullable(partitions[number]).filter(it -> it.firstRound <= applied.round());
  }

  /** Tells whether the partition has come far enough. */
  private boolean tryAnswer(ClientHandle caller, Lookup lookup, ByteWriter out) {
    Partition partition = partitions[lookup.partition()];
    if (partition == null || Math.max(partition.firstRound, lookup.round()) > applied.round()) {
      return false;
    }
    switch (lookup) {
      case Lookup.Read read -> answer(partition, read, out.putLong(read.id()));
      case Lookup.Watch watch -> {
        byte[] value = partition.get(watch.group(), watch.key(), applied.round());
        if (!Arrays.equals(watch.value(), value)) {
          out.putLong(watch.id()).putByte(LookupFormat.VERSION);
          out.putLong(Rounds.version(applied.round()));
        } else if (!watches.add(caller, watch)) {
          out.putLong(watch.id()).putByte(LookupFormat.BUSY);
        }
      }
      case Lookup.Cancel _ -> throw new IllegalStateException("a cancellation has no answer");
    }
    return true;
  }

  private void answer(Partition partition, Lookup.Read read, ByteWriter out) {
    long round = read.round();
    // What was said of uncommitted entries holds only if their leader's log is the one applied.
    boolean isOfAnotherLog = read.unchanged().filter(it -> it.term() != applied.term()).isPresent();
    if (round < Math.max(partition.firstRound, Rounds.oldestAlive(applied.round()))
        || isOfAnotherLog) {
      out.putByte(LookupFormat.TOO_OLD);
      return;
    }
    if (read.unchanged().orElse(null) instanceof Lookahead.Unchanged unchanged) {
      out.putByte(LookupFormat.UNCHANGED).putNumber(unchanged.term());
      out.putNumber(Math.max(unchanged.firstRound(), partition.firstRound));
      out.putNumber(unchanged.lastRound());
    }
    switch (read.query()) {
      case Query.Get get ->
          Codec.putValueOrNull(
              out.putByte(LookupFormat.VALUE),
              partition.get(requireNonNull(read.group()), get.key(), round));
      case Query.Scan scan ->
          partition.scan(read.group(), scan, round, out.putByte(LookupFormat.ROWS));
    }
  }
}
