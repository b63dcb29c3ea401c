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
import io.signalbox.store.protocol.Section;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /**
   * By one more than the partition of a run, the round after which it concerns this shard. Half of
   * what a node replays is in its checkpoints already.
   */
  private final long[] concernsAfter;

  /** The numbers of such runs, in a part of a section. */
  private final int[] picked = new int[256];

  /** By number, with null for those that are not loaded here. */
  private final @Nullable Partition[] partitions;

  private final Map<Integer, Copy> copies = new TreeMap<>();

  /** The checkpoints and copies that are being read from it, and some that have ended. */
  private final List<PartitionFile> readers = new ArrayList<>();

  private final Pages pages;
  private final Prefetch prefetch;

  /** The first so many of these are the next runs to apply. */
  private final Run[] window = Stream.generate(Run::new).limit(Prefetch.WINDOW).toArray(Run[]::new);

  private int runCount;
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

  /** Lookups of one frame whose versions have not been reached. */
  private record Waiting(ClientHandle caller, List<Lookup> lookups, long sinceNanos) {}

  /** What has come of a partition that is being copied, and the writes to it since that began. */
  private final class Copy {
    final Tape missed = new Tape(pages.slabs);
    @Nullable Partition partition;
  }

  Shard(
      Loop loop,
      Slabs slabs,
      AtomicLong unsentBytes,
      KeyHasher hasher,
      int partitionCount,
      IntPredicate owns) {
    this.loop = loop;
    this.pages = new Pages(slabs);
    this.prefetch = pages.prefetch;
    this.hasher = hasher;
    this.unsentBytes = unsentBytes;
    this.partitions = new Partition[partitionCount];
    this.isOwn = new boolean[partitionCount];
    this.concernsAfter = new long[partitionCount + 1];
    for (int number = 0; number < partitionCount; number++) {
      isOwn[number] = owns.test(number);
      concernsAfter[number + 1] = isOwn[number] ? 0 : Long.MAX_VALUE;
    }
  }

  Loop loop() {
    return loop;
  }

  /** Then notes what the new tails find, of those logs that lie here. */
  void apply(
      List<ApplyStep> steps,
      Position through,
      List<TailCursor> cursors,
      Map<TailCursor, TailCursor.Found> tails) {
    for (ApplyStep step : steps) {
      for (ApplyStep.Part part : step.parts) {
        collect(step, part);
      }
    }
    applyWindow();
    for (int i = 0; i < window.length && window[i].bytes != Access.NOTHING; i++) {
      window[i].close();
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
    pages.tidy(aliveRound);
    long missedBytes = 0;
    for (Copy copy : copies.values()) {
      missedBytes += copy.missed.usedBytes();
    }
    long bytes = pages.usedBytes();
    long pinnedBytes = Math.min(bytes, pages.pinnedBytes(aliveRound));
    usage = new Usage(bytes - pinnedBytes, pinnedBytes, missedBytes);
    if (pages.isFreeing() && !isTidyDue) {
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
    do {
      pages.tidy(Long.MAX_VALUE);
    } while (pages.isFreeing());
    applied = Position.START;
    loaded = new Loaded(new TreeMap<>(), new ArrayList<>());
    Set<String> names = Set.copyOf(disk.list());
    for (int number = 0; number < partitions.length; number++) {
      if (isOwn[number] && names.contains(PartitionFile.name(number))) {
        try {
          Partition partition = PartitionFile.load(disk, number, pages, hasher);
          partitions[number] = partition;
          concernsAfter[number + 1] = partition.firstRound;
          loaded.files.put(number, partition.first);
        } catch (CorruptionException damage) {
          loaded.damage.add(damage);
          loaded.files.put(number, Position.START);
        }
      }
    }
    tidy();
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
      concernsAfter[number + 1] = 0;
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
          copy.partition = new Partition(pages, PartitionFile.positionIn(block));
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
    partitions[number] = new Partition(pages, Position.START);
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

  private void collect(ApplyStep step, ApplyStep.Part part) {
    Section section = part.section.orElseThrow();
    BitSet aborted = part.bundle.aborted();
    long round = step.round();
    long versionstamp = step.versionstampOf(part.bundle);
    for (int first = 0; first < section.runCount(); first += picked.length) {
      for (int k = 0, count = pick(section, first, round); k < count; k++) {
        int i = picked[k];
        int number = section.partition(i);
        int each = Math.max(0, number);
        do {
          // A wide clear is in every section, and must not reach a later write of another's.
          if (isOwn[each] && part.isFor(each, number == Section.EVERY_PARTITION)) {
            Run run = window[runCount];
            run.partition = each;
            run.hash = section.groupHash(i);
            run.round = round;
            int transaction = run.open(section.bytes(), section.start(i), versionstamp);
            if (!aborted.get(transaction) && ++runCount == Prefetch.WINDOW) {
              applyWindow();
            }
          }
        } while (number == Section.EVERY_PARTITION && ++each < partitions.length);
      }
    }
  }

  /** It has no branch, which the processor would guess wrong for each run. */
  private int pick(Section section, int first, long round) {
    int count = 0;
    for (int i = first, end = Math.min(section.runCount(), first + picked.length); i < end; i++) {
      picked[count] = i;
      count += (int) ((concernsAfter[section.partition(i) + 1] - round) >>> (Long.SIZE - 1));
    }
    prefetch.fetchRuns(section, picked, count);
    return count;
  }

  private void applyWindow() {
    prefetch.fetch(window, 0, runCount, partitions);
    for (int i = 0; i < runCount; i++) {
      apply(window[i]);
    }
    runCount = 0;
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
