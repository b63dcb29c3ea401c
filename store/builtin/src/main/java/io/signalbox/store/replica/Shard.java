package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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

  /** So are all calls while so many answers of all the shards wait for the links to take them. */
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  /**
   * Past this, answers leave as a message of their own. Their buffer then need not grow, and the
   * client need not copy rows out of it. See journal/decisions/requests/tls-and-large-values.md.
   */
  private static final int FULL_MESSAGE_BYTES = 96 << 10;

  private static final int MAX_SPARES = 8;

  /** Takes in a message that ends with the largest page. */
  private static final int MAX_SPARE_BYTES = 512 << 10;

  private final Loop loop;
  private final KeyHasher hasher;
  private final AtomicLong unsentBytes;
  private final boolean[] isOwn;

  /** By number, with null for those that are not loaded here. */
  private final @Nullable Partition[] partitions;

  private final Map<Integer, Copy> copies = new TreeMap<>();

  /** The checkpoints and copies that are being read from it, and some that have ended. */
  private final List<PartitionFile> readers = new ArrayList<>();

  private final Slabs slabs;
  private final List<Lane> lanes = new ArrayList<>();
  private final Prefetch prefetch;

  /** For the partitions of all the lanes. */
  private final RunWindow window;

  private final ShardWatches watches = new ShardWatches();

  /** Buffers for answers, which the links give back from their own loops. */
  private final Queue<ByteWriter> spares = new ConcurrentLinkedQueue<>();

  private List<Waiting> waiting = new ArrayList<>();
  private boolean timerIsSet;
  private Loaded loaded = new Loaded(Map.of(), List.of());
  private Position applied = Position.START;

  /** Any loop may read it. */
  private volatile Usage usage = Usage.NONE;

  private boolean isTidyDue;

  /**
   * Where each checkpoint is from. A damaged one is from the start, and stays on disk: it may be
   * the only copy, and need not be beyond repair.
   */
  record Loaded(Map<Integer, Position> files, List<CorruptionException> damage) {}

  /**
   * What its memory is taken by.
   *
   * @param usedBytes the partitions, and the versions that clients can read
   * @param pinnedBytes older versions, which are kept for checkpoints and for peers' copies
   * @param missedBytes the writes that wait for a copy to arrive
   */
  record Usage(long usedBytes, long pinnedBytes, long missedBytes) {
    static final Usage NONE = new Usage(0, 0, 0);
  }

  /**
   * Some of its partitions, with memory of their own, so that a load or a replay can have a thread
   * for each lane. See journal/decisions/store/replaying-on-every-core.md.
   */
  private record Lane(boolean[] isOwn, Pages pages, RunWindow window) {}

  /** Lookups of one frame whose versions have not been reached. */
  private record Waiting(ClientHandle caller, List<Lookup> lookups, long sinceNanos) {}

  /** What has come of a partition that is being copied, and the writes to it since that began. */
  private final class Copy {
    final Tape missed = new Tape(slabs);
    @Nullable Partition partition;
  }

  Shard(
      Loop loop,
      Slabs slabs,
      AtomicLong unsentBytes,
      KeyHasher hasher,
      int partitionCount,
      int laneCount,
      IntPredicate owns) {
    this.loop = loop;
    this.slabs = slabs;
    this.hasher = hasher;
    this.unsentBytes = unsentBytes;
    this.partitions = new Partition[partitionCount];
    this.isOwn = new boolean[partitionCount];
    int[] own = IntStream.range(0, partitionCount).filter(owns).toArray();
    for (int lane = 0; lane < laneCount; lane++) {
      boolean[] isInLane = new boolean[partitionCount];
      for (int i = lane; i < own.length; i += laneCount) {
        isOwn[own[i]] = true;
        isInLane[own[i]] = true;
      }
      Pages pages = new Pages(slabs);
      lanes.add(
          new Lane(
              isInLane, pages, new RunWindow(pages.prefetch, partitions, isInLane, this::apply)));
    }
    this.prefetch = lanes.getFirst().pages.prefetch;
    this.window = new RunWindow(prefetch, partitions, isOwn, this::apply);
  }

  Loop loop() {
    return loop;
  }

  /**
   * Then notes what the new tails find, of those logs that lie here.
   *
   * @param isLarge whether the steps are worth a thread for each lane
   */
  void apply(
      List<ApplyStep> steps,
      boolean isLarge,
      Position through,
      List<TailCursor> cursors,
      Map<TailCursor, TailCursor.Found> tails) {
    // Watches are all that the lanes would change together.
    if (isLarge && watches.isEmpty()) {
      inEachLane(lane -> lane.window.apply(steps));
    } else {
      window.apply(steps);
    }
    applied = through;
    for (TailCursor cursor : cursors) {
      if (isOwn[cursor.partition]) {
        tails.put(cursor, cursor.read(current(cursor.partition), applied.round()));
      }
    }
  }

  Usage usage() {
    return usage;
  }

  /** What need not hold up the data loop. */
  void afterApply() {
    watches.fire(Rounds.version(applied.round()));
    serveWaiting();
    tidy();
  }

  private void tidy() {
    long aliveRound = Rounds.oldestAlive(applied.round());
    long missedBytes = 0;
    for (Copy copy : copies.values()) {
      missedBytes += copy.missed.usedBytes();
    }
    long bytes = 0;
    long pinnedBytes = 0;
    boolean isFreeing = false;
    for (Lane lane : lanes) {
      lane.pages.tidy(aliveRound);
      long used = lane.pages.usedBytes();
      bytes += used;
      pinnedBytes += Math.min(used, lane.pages.pinnedBytes(aliveRound));
      isFreeing |= lane.pages.isFreeing();
    }
    usage = new Usage(bytes - pinnedBytes, pinnedBytes, missedBytes);
    if (isFreeing && !isTidyDue) {
      isTidyDue = true;
      loop.execute(
          () -> {
            isTidyDue = false;
            tidy();
          });
    }
  }

  Loaded loaded() {
    return loaded;
  }

  /** Replaces its partitions with their checkpoints. */
  void load(Disk disk) {
    IntStream.range(0, partitions.length).forEach(this::drop);
    applied = Position.START;
    Set<String> names = Set.copyOf(disk.list());
    Map<Integer, CorruptionException> damage = new ConcurrentSkipListMap<>();
    inEachLane(lane -> load(disk, names, lane, damage));
    loaded = new Loaded(new TreeMap<>(), List.copyOf(damage.values()));
    damage.keySet().forEach(number -> loaded.files.put(number, Position.START));
    for (int number = 0; number < partitions.length; number++) {
      if (partitions[number] instanceof Partition partition) {
        setFirstRound(number, partition.firstRound);
        loaded.files.put(number, partition.first);
      }
    }
    tidy();
  }

  private void load(
      Disk disk, Set<String> names, Lane lane, Map<Integer, CorruptionException> damage) {
    do {
      lane.pages.tidy(Long.MAX_VALUE);
    } while (lane.pages.isFreeing());
    for (int number = 0; number < partitions.length; number++) {
      if (lane.isOwn[number] && names.contains(PartitionFile.name(number))) {
        try {
          partitions[number] = PartitionFile.load(disk, number, lane.pages, hasher);
        } catch (CorruptionException found) {
          damage.put(number, found);
        }
      }
    }
  }

  private void inEachLane(Consumer<Lane> work) {
    loop.runSideBySide(lanes.stream().<Runnable>map(lane -> () -> work.accept(lane)).toList());
  }

  private Lane laneOf(int number) {
    return lanes.stream().filter(lane -> lane.isOwn[number]).findFirst().orElseThrow();
  }

  private void setFirstRound(int number, long round) {
    window.setFirstRound(number, round);
    laneOf(number).window.setFirstRound(number, round);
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
    if (copies.remove(number) instanceof Copy copy) {
      copy.missed.expire(Long.MAX_VALUE);
      if (copy.partition != null) {
        copy.partition.release();
      }
    }
    if (partitions[number] instanceof Partition partition) {
      partition.release();
      partitions[number] = null;
      setFirstRound(number, 0);
      watches.returnAll();
    }
    tidy();
  }

  void awaitCopy(int number) {
    Invariant.check(partitions[number] == null, "only a missing partition is copied");
    Invariant.check(copies.put(number, new Copy()) == null, "one copy ends before the next");
  }

  /** Takes in the next blocks of a copy, unless that has been given up. */
  void restore(int number, List<ByteBuffer> blocks) {
    if (copies.get(number) instanceof Copy copy) {
      for (ByteBuffer block : blocks) {
        if (copy.partition == null) {
          copy.partition = new Partition(laneOf(number).pages, PartitionFile.positionIn(block));
        } else {
          PartitionFile.restore(copy.partition, block, hasher);
        }
      }
      tidy();
    }
  }

  void install(int number) {
    Copy copy = requireNonNull(copies.remove(number));
    partitions[number] = requireNonNull(copy.partition);
    Run run = new Run();
    run.partition = number;
    while (copy.missed.usedBytes() > 0) {
      apply(run.restore(copy.missed));
    }
  }

  void create(int number) {
    drop(number);
    partitions[number] = new Partition(laneOf(number).pages, Position.START);
  }

  Optional<PartitionFile> snapshot(int number, long leastRound, int blockBytes) {
    Optional<PartitionFile> reader =
        Optional.ofNullable(partitions[number])
            .filter(partition -> Math.max(applied.round(), partition.firstRound) >= leastRound)
            .map(
                it ->
                    new PartitionFile(
                        it, it.firstRound > applied.round() ? it.first : applied, blockBytes));
    readers.removeIf(PartitionFile::isClosed);
    reader.ifPresent(readers::add);
    return reader;
  }

  /** Closes the reader that keeps the most versions, unless clients can still read those. */
  void giveUpOldestReader() {
    readers.removeIf(PartitionFile::isClosed);
    readers.stream()
        .filter(it -> it.position().round() < Rounds.oldestAlive(applied.round()))
        .min(Comparator.comparingLong(it -> it.position().round()))
        .ifPresent(PartitionFile::close);
    tidy();
  }

  /** Gives the last answers that it has now. All others, and watches, go straight to the caller. */
  ByteWriter serve(ClientHandle caller, List<Lookup> lookups) {
    return serve(new Waiting(caller, lookups, loop.nowNanos()));
  }

  /** Any loop may call this. */
  void send(ClientHandle caller, ByteWriter answers) {
    if (answers.size() == 0) {
      recycle(answers);
    } else {
      caller.send(new Message.Answers(answers.finish()), () -> recycle(answers));
    }
  }

  private void recycle(ByteWriter answers) {
    unsentBytes.addAndGet(-answers.size());
    if (answers.array().length <= MAX_SPARE_BYTES && spares.size() < MAX_SPARES) {
      spares.add(answers);
    }
  }

  void forget(ClientHandle caller) {
    waiting.removeIf(calls -> calls.caller == caller);
    watches.cancelAll(caller);
  }

  private void apply(Run run) {
    if (partitions[run.partition] instanceof Partition partition) {
      if (run.round > partition.firstRound) {
        run.applyTo(partition, watches);
      }
    } else if (copies.get(run.partition) instanceof Copy copy) {
      run.save(copy.missed);
    }
  }

  private ByteWriter serve(Waiting calls) {
    boolean mayWait = Math.abs(loop.nowNanos() - calls.sinceNanos) < MAX_WAIT.toNanos();
    ByteWriter out = emptyWriter();
    long room = Math.min(MAX_ANSWER_BYTES, MAX_UNSENT_BYTES - unsentBytes.get());
    List<Lookup> early = new ArrayList<>();
    Lookup[] lookups = calls.lookups.toArray(new Lookup[0]);
    for (int i = 0; i < lookups.length; i++) {
      if (i % Prefetch.WINDOW == 0) {
        prefetch.fetch(lookups, i, Math.min(lookups.length, i + Prefetch.WINDOW), partitions);
      }
      if (out.size() >= FULL_MESSAGE_BYTES) {
        room -= out.size();
        unsentBytes.addAndGet(out.size());
        send(calls.caller, out);
        out = emptyWriter();
      }
      Lookup lookup = lookups[i];
      if (lookup.kind == LookupFormat.CANCEL) {
        watches.cancel(calls.caller, lookup.id);
        withdraw(calls.caller, lookup.id, early);
      } else if (out.size() > room) {
        out.putLong(lookup.id).putByte(LookupFormat.BUSY);
      } else if (!tryAnswer(calls.caller, lookup, out)) {
        if (mayWait && partitions[lookup.partition] != null) {
          early.add(lookup);
        } else {
          out.putLong(lookup.id).putByte(LookupFormat.ELSEWHERE);
        }
      }
    }
    if (!early.isEmpty()) {
      waiting.add(new Waiting(calls.caller, early, calls.sinceNanos));
      setTimer();
    }
    unsentBytes.addAndGet(out.size());
    return out;
  }

  private ByteWriter emptyWriter() {
    ByteWriter out = spares.poll() instanceof ByteWriter spare ? spare : new ByteWriter(1024);
    out.clear();
    return out;
  }

  /** A watch may be cancelled while it still waits for its version. */
  private void withdraw(ClientHandle caller, long id, List<Lookup> early) {
    early.removeIf(lookup -> lookup.id == id);
    for (Waiting calls : waiting) {
      if (calls.caller == caller) {
        calls.lookups.removeIf(lookup -> lookup.id == id);
      }
    }
  }

  private void serveWaiting() {
    if (!waiting.isEmpty()) {
      List<Waiting> before = waiting;
      waiting = new ArrayList<>();
      for (Waiting calls : before) {
        send(calls.caller, serve(calls));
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
    Partition partition = partitions[lookup.partition];
    if (partition == null || Math.max(partition.firstRound, lookup.round) > applied.round()) {
      return false;
    }
    if (lookup.kind != LookupFormat.WATCH) {
      answer(partition, lookup, out.putLong(lookup.id));
    } else if (!partition.isUnchanged(lookup)) {
      out.putLong(lookup.id).putByte(LookupFormat.VERSION).putLong(Rounds.version(applied.round()));
    } else if (!watches.add(caller, lookup)) {
      out.putLong(lookup.id).putByte(LookupFormat.BUSY);
    }
    return true;
  }

  private void answer(Partition partition, Lookup read, ByteWriter out) {
    // What was said of uncommitted entries holds only if their leader's log is the one applied.
    boolean isOfAnotherLog = read.isLatest() && read.term != applied.term();
    if (read.round < Math.max(partition.firstRound, Rounds.oldestAlive(applied.round()))
        || isOfAnotherLog) {
      out.putByte(LookupFormat.TOO_OLD);
      return;
    }
    if (read.isLatest()) {
      out.putByte(LookupFormat.UNCHANGED).putNumber(read.term);
      out.putNumber(Math.max(read.firstRound, partition.firstRound)).putNumber(read.lastRound);
    }
    if (read.limit == 0) {
      partition.get(read, read.round, out.putByte(LookupFormat.VALUE));
    } else {
      partition.scan(read, read.round, out.putByte(LookupFormat.ROWS));
    }
  }
}
