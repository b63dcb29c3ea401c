package io.signalbox.fakes;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Restart;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.contract.derived.PollingTail;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The store contract in virtual time, as simple as it can be and as awkward as the contract allows:
 * long versionstamps with gaps between them, few slots, versions that several transactions share or
 * that rise with no commit, calls that overtake each other, and short pages. It fails only when
 * told to. A call that breaks the contract, such as a read at a number that was never a version,
 * throws.
 */
public final class ModelStore {
  private static final Duration MAX_BATCH_WAIT = Duration.ofMillis(1);
  private static final int MAX_VERSIONSTAMP_GAP = 1000;
  private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();

  /** What can go wrong with one call. See {@link #setProbability}. */
  public enum Fault {
    UNKNOWN_BUT_COMMITTED,
    UNKNOWN_AND_LOST,
    /** The transaction reaches the store up to two version lifetimes after "unknown" was said. */
    UNKNOWN_AND_LATE,
    FALSE_CONFLICT,
    /** A dependent commit is aborted although the one that it follows has committed. */
    FALSE_PREDECESSOR_FAILURE,
    REFUSED_COMMIT,
    /** A read, or a request for a fresh version, finds the store unavailable. */
    FAILED_READ,
    SPURIOUS_WATCH
  }

  /** What has reached the store so far. */
  public record Counts(long aborts, long reads, long largestTransactionBytes) {}

  final Simulation simulation;
  final Delays delays;
  private final RandomGenerator random;
  private final ReadableVersions versions;
  private final WideVersionstamps versionstamps = new WideVersionstamps();
  private final VersionedMap data = new VersionedMap(versionstamps);
  private final Map<Fault, Double> probabilities = new EnumMap<>(Fault.class);
  private final List<ModelCommit> batch = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final ModelPages pages;
  private final ModelWatches watches;
  private final CountHistory countHistory;
  private GroupConflicts groupConflicts;

  private Predicate<Key> unreadable = _ -> false;
  private Predicate<Key> unwritable = _ -> false;
  private long syncNanos;
  private boolean freshAwaitsSync;
  private long versionsAheadOfTime;
  private boolean outage;
  private boolean full;
  private boolean overfull;
  private boolean exhausted;
  private long aborts;
  private long reads;
  private long largestTransactionBytes;
  private boolean refusesWhatMayBeTooLarge;

  public ModelStore(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random();
    delays = new Delays(random);
    countHistory = new CountHistory(simulation);
    versions = new ReadableVersions(simulation, random.nextLong(1L << 40, 1L << 50));
    pages = new ModelPages(data, random);
    watches = new ModelWatches(simulation, delays, data, versions);
  }

  public Handle connect(Loop loop) {
    return new Handle(loop);
  }

  public VersionstampFormat versionstamps() {
    return versionstamps;
  }

  /** In an outage calls fail, answers are lost and watches wait. */
  public void setOutage(boolean outage) {
    this.outage = outage;
  }

  /**
   * An outage of some keys, which fails every call that touches one. A replica set without a
   * majority stops writes, and a shard of FoundationDB without its storage servers stops reads.
   */
  public void setPartialOutage(Predicate<Key> unreadable, Predicate<Key> unwritable) {
    this.unreadable = unreadable;
    this.unwritable = unwritable;
  }

  /** Syncs follow each other and take this long, so a commit takes between one and two of them. */
  public void setSyncTime(Duration time) {
    syncNanos = time.toNanos();
  }

  /** From now on a fresh version waits for the sync under way, as the built-in store's does. */
  public void letFreshVersionsAwaitSyncs() {
    freshAwaitsSync = true;
  }

  /** A full store takes only essential transactions. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** A store that is full and overfull also refuses deferrable transactions. */
  public void setOverfull(boolean overfull) {
    this.overfull = overfull;
  }

  /** One that is full and exhausted also refuses last resorts. */
  public void setExhausted(boolean exhausted) {
    this.exhausted = exhausted;
  }

  /** From now on its versions go by time, as FoundationDB's do, and jump ahead by so much. */
  public void goByTime(Duration jump) {
    versionstamps.setPerSecond(NANOS_PER_SECOND);
    versionsAheadOfTime = versions.newest() - simulation.nowNanos() + jump.toNanos();
  }

  public void setProbability(Fault fault, double probability) {
    probabilities.put(fault, probability);
  }

  public void setProbabilityOfEveryFault(double probability) {
    for (Fault fault : Fault.values()) {
      probabilities.put(fault, probability);
    }
  }

  /** The usual bound on a trip to or from the store. One in fifty takes up to ten times that. */
  public void setMaxDelay(Duration maxDelay) {
    delays.setUsualBound(maxDelay);
  }

  /**
   * From now on, finds all the false conflicts that {@link Key} allows within a group. Tests of
   * starvation want them. Tests of safety do not, since they hide a dependency that is missing.
   */
  public void conflictByGroup() {
    groupConflicts = new GroupConflicts();
  }

  /** From now on, finds every transaction too large that the contract lets a store refuse. */
  public void refuseWhatMayBeTooLarge() {
    refusesWhatMayBeTooLarge = true;
  }

  /**
   * From now on, gives whole values to a scan that needs only their start, as FoundationDB does.
   */
  public void neverAbridge() {
    pages.neverAbridge();
  }

  /** Stops the next matching commit on its way to the store. */
  public Hold holdNext(Predicate<Transaction> matches) {
    Hold hold = new Hold(matches);
    holds.add(hold);
    return hold;
  }

  /** As after a cold start: nobody sees a version between the last one and the sign. */
  public void signRestart(int number) {
    Set<Key> written = new LinkedHashSet<>();
    long last = versions.newest();
    data.apply(List.of(new Restart(last).sign(number)), last + 1, written::add);
    advanceTo(last + 1);
    written.forEach(watches::onWritten);
  }

  /** A copy of everything that the store holds now. */
  public NavigableMap<Key, byte[]> contents() {
    NavigableMap<Key, byte[]> contents = new TreeMap<>();
    data.rows(versions.newest()).forEach(row -> contents.put(row.key(), row.value()));
    return contents;
  }

  /** What the key holds now, or null. */
  public byte[] get(Key key) {
    return data.get(key, versions.newest());
  }

  public long newestVersion() {
    return versions.newest();
  }

  /** The size of all the keys and values that scans have returned. */
  public long scannedBytes() {
    return pages.scannedBytes();
  }

  public Counts counts() {
    return new Counts(aborts, reads, largestTransactionBytes);
  }

  /** How many watches are waiting. */
  public int watchCount() {
    return watches.count();
  }

  /** Returns whether a hold has stopped the commit. */
  boolean catchInHold(ModelCommit commit) {
    Hold hold =
        holds.stream().filter(h -> h.matches.test(commit.transaction)).findFirst().orElse(null);
    if (hold != null) {
      holds.remove(hold);
      hold.caught = commit;
    }
    return hold != null;
  }

  boolean cannotWrite(Transaction transaction) {
    return transaction.mutations().stream().map(Mutation::leastKey).anyMatch(unwritable);
  }

  void sync(ModelCommit commit) {
    if (syncNanos == 0) {
      enqueue(commit);
    } else {
      long nanos = 2 * syncNanos - simulation.nowNanos() % syncNanos;
      simulation.after(Duration.ofNanos(nanos), () -> enqueue(commit));
    }
  }

  void enqueue(ModelCommit commit) {
    if (batch.isEmpty()) {
      simulation.after(delays.upTo(MAX_BATCH_WAIT), this::commitBatch);
    }
    batch.add(commit);
  }

  private void commitBatch() {
    Set<Key> written = new LinkedHashSet<>();
    List<Runnable> answers = new ArrayList<>();
    long lastVersionstamp = versions.newest();
    if (versionstamps.perSecond().isPresent()) {
      lastVersionstamp = Math.max(lastVersionstamp, simulation.nowNanos() + versionsAheadOfTime);
    }
    // A verdict adds the dependents that were waiting for it to this batch.
    for (int i = 0; i < batch.size(); i++) {
      ModelCommit commit = batch.get(i);
      if (commit.parkUntilPredecessorIsJudged()) {
        continue;
      }
      Transaction transaction = commit.transaction;
      Outcome.Aborted refusal =
          commit.hasFailedPredecessor()
              ? Outcome.Aborted.PREDECESSOR_FAILED
              : refusalOf(transaction);
      commit.judge(refusal == null);
      if (refusal != null) {
        aborts++;
        commit.answer(refusal);
        continue;
      }
      long firstVersionstamp = lastVersionstamp + 1 + gap();
      lastVersionstamp = firstVersionstamp + transaction.slots() - 1;
      data.apply(transaction.mutations(), firstVersionstamp, written::add);
      if (groupConflicts != null) {
        groupConflicts.note(transaction.mutations(), firstVersionstamp);
      }
      List<Long> counted = countHistory.commit(transaction, firstVersionstamp);
      answers.add(
          () ->
              commit.answer(new Outcome.Committed(firstVersionstamp, versions.newest(), counted)));
    }
    batch.clear();
    advanceTo(Math.max(versions.newest() + 1, lastVersionstamp + gap()));
    answers.forEach(Runnable::run);
    written.forEach(watches::onWritten);
  }

  private Outcome.Aborted refusalOf(Transaction transaction) {
    if (refusesWhatMayBeTooLarge && TransactionSizes.mayBeTooLarge(transaction)) {
      return Outcome.Aborted.TOO_LARGE;
    } else if (full
        && (!transaction.essential()
            || (overfull && transaction.deferrable())
            || (exhausted && transaction.lastResort()))) {
      return Outcome.Aborted.FULL;
    } else if (transaction.isBlind()) {
      return null;
    } else if (!versions.isReadable(transaction.readVersion())) {
      return Outcome.Aborted.TOO_OLD;
    }
    boolean conflict =
        data.conflicts(transaction)
            || data.overlapsClearedRange(transaction)
            || (groupConflicts != null && groupConflicts.abort(transaction));
    return conflict || strikes(Fault.FALSE_CONFLICT) ? Outcome.Aborted.CONFLICT : null;
  }

  private void advanceTo(long version) {
    versions.advanceTo(version);
    data.forgetBefore(versions.oldest());
  }

  private long giveFreshVersion() {
    if (random.nextInt(4) == 0) {
      advanceTo(versions.newest() + 1 + gap());
    }
    return versions.newest();
  }

  private ReadResult readAt(long version, List<Query> queries) {
    reads++;
    return versions.isReadable(version)
        ? new ReadResult.Found(
            version, queries.stream().map(q -> pages.answer(q, version)).toList())
        : ReadResult.Failed.TOO_OLD;
  }

  boolean strikes(Fault fault) {
    double probability = probabilities.getOrDefault(fault, 0.0);
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Often nothing, so that callers meet both cases. */
  private int gap() {
    return random.nextBoolean() ? 0 : random.nextInt(MAX_VERSIONSTAMP_GAP);
  }

  /** One loop's way to the store. What it has sent still arrives if its process dies. */
  public final class Handle implements Store {
    private final Loop loop;
    private boolean cut;
    private boolean outlastsVersions;
    private Predicate<Key> outOfReach = _ -> false;
    private Duration patience = Duration.ZERO;
    private Duration extraDelay = Duration.ZERO;
    private long nanosPerByte;
    private long busyUntilNanos;

    private Handle(Loop loop) {
      this.loop = loop;
    }

    /** Every read ends as if it had taken longer than a version lasts, even a fresh one. */
    public void setOutlastsVersions(boolean outlastsVersions) {
      this.outlastsVersions = outlastsVersions;
    }

    /** An outage for this handle alone. */
    public void setCut(boolean cut) {
      this.cut = cut;
    }

    /**
     * Its reads of some keys fail, after this long. That is a client of FoundationDB which is cut
     * off from one shard's storage servers.
     */
    public void setOutOfReach(Predicate<Key> keys, Duration patience) {
      this.outOfReach = keys;
      this.patience = patience;
    }

    @Override
    public boolean hasUnreadableKeys() {
      return patience.isPositive();
    }

    /** Holds up every answer to this handle. */
    public void setExtraDelay(Duration delay) {
      extraDelay = delay;
    }

    /** The rows that it scans come one after another at this rate, as over one link. */
    public void setBandwidth(long bytesPerSecond) {
      nanosPerByte = Duration.ofSeconds(1).toNanos() / bytesPerSecond;
    }

    @Override
    public void freshVersion(Consumer<OptionalLong> done) {
      whenFresh(() -> ask(OptionalLong.empty(), done, () -> OptionalLong.of(giveFreshVersion())));
    }

    private void whenFresh(Runnable call) {
      if (freshAwaitsSync && syncNanos > 0) {
        loop.schedule(Duration.ofNanos(syncNanos - simulation.nowNanos() % syncNanos), call);
      } else {
        call.run();
      }
    }

    @Override
    public void skipPast(long versionstamp, Consumer<OptionalLong> done) {
      Invariant.check(
          versionstamp <= Limits.MAX_SKIPPED_VERSIONSTAMP, "a jump leaves half of the line");
      simulation.after(
          delays.trip(),
          () -> {
            if (!isUnreachable() && versions.newest() <= versionstamp) {
              advanceTo(versionstamp + 1 + gap());
            }
          });
      freshVersion(done);
    }

    @Override
    public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
      read(queries, done, () -> version);
    }

    @Override
    public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
      whenFresh(() -> read(queries, done, ModelStore.this::giveFreshVersion));
    }

    @Override
    public Pending commit(Transaction transaction, Consumer<Outcome> done) {
      return send(new ModelCommit(ModelStore.this, this, null, transaction, done));
    }

    @Override
    public boolean overlapsDependentCommits() {
      return true;
    }

    @Override
    public Pending commitAfter(Pending earlier, Transaction transaction, Consumer<Outcome> done) {
      if (!(earlier instanceof ModelCommit predecessor) || predecessor.handle != this) {
        throw new IllegalArgumentException("a commit can only follow one of the same handle");
      }
      return send(new ModelCommit(ModelStore.this, this, predecessor, transaction, done));
    }

    @Override
    public void counted(
        Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
      ask(
          CountResult.Failed.UNAVAILABLE,
          done,
          () -> countHistory.counted(key, readVersion, firstVersionstamp));
    }

    @Override
    public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
      return PollingTail.start(loop, this, logs, afterVersion, listener);
    }

    @Override
    public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
      return watches.add(this, key, value, fired, strikes(Fault.SPURIOUS_WATCH));
    }

    @Override
    public VersionstampFormat versionstamps() {
      return versionstamps;
    }

    private void read(List<Query> queries, Consumer<ReadResult> done, LongSupplier version) {
      if (queries.stream().map(ModelPages::firstKey).anyMatch(unreadable)) {
        deliver(delays.failurePause(), done, ReadResult.Failed.UNAVAILABLE);
      } else if (queries.stream().map(ModelPages::firstKey).anyMatch(outOfReach)) {
        deliver(patience, done, ReadResult.Failed.UNAVAILABLE);
      } else if (outlastsVersions) {
        deliver(delays.failurePause(), done, ReadResult.Failed.TOO_OLD);
      } else {
        ask(ReadResult.Failed.UNAVAILABLE, done, () -> readAt(version.getAsLong(), queries));
      }
    }

    private Pending send(ModelCommit commit) {
      Invariant.check(
          commit.transaction.slots() <= versionstamps.maxSlots(), "a transaction's slots fit");
      largestTransactionBytes =
          Math.max(largestTransactionBytes, TransactionSizes.sizeBytes(commit.transaction));
      simulation.after(delays.trip(), commit::arrive);
      return commit;
    }

    private <T> void ask(T failure, Consumer<T> done, Supplier<T> question) {
      simulation.after(
          delays.trip(),
          () -> {
            if (isUnreachable() || strikes(Fault.FAILED_READ)) {
              deliver(delays.failurePause(), done, failure);
            } else {
              Duration trip = delays.trip();
              long bytesBefore = scannedBytes();
              T answer = question.get();
              busyUntilNanos =
                  Math.max(busyUntilNanos, simulation.nowNanos())
                      + (scannedBytes() - bytesBefore) * nanosPerByte;
              deliver(trip.plusNanos(busyUntilNanos - simulation.nowNanos()), done, answer);
            }
          });
    }

    <T> void deliver(Duration delay, Consumer<T> done, T answer) {
      simulation.after(delay.plus(extraDelay), () -> loop.execute(() -> done.accept(answer)));
    }

    boolean isUnreachable() {
      return outage || cut;
    }
  }

  /** A trap for one commit. If it is held for two seconds, its caller hears "unknown". */
  public final class Hold {
    private final Predicate<Transaction> matches;
    private ModelCommit caught;

    private Hold(Predicate<Transaction> matches) {
      this.matches = matches;
    }

    public boolean hasCaught() {
      return caught != null;
    }

    /** Tells the caller "unknown" now. The transaction stays held, and can still be released. */
    public void answerUnknown() {
      caught.answerUnknown();
    }

    /** Lets the transaction reach the store, even in an outage. */
    public void release() {
      enqueue(caught);
    }
  }
}
