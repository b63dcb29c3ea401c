package io.signalbox.foundationdb;

import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.MutationType;
import com.apple.foundationdb.tuple.ByteArrayUtil;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One commit. It is sent at most once, and called aborted only if FoundationDB guarantees that. */
final class FdbCommit {
  /** The option first_in_batch, for which the binding has no method. */
  private static final int FIRST_IN_BATCH = 710;

  private final Context context;
  private final Prefix prefix;
  private final FreshVersions versions;
  private final FreshVersions checkedVersions;
  private final SoloCommits solos;
  private final Transaction transaction;
  private final Consumer<Outcome> done;

  /**
   * Whether it claims to write every key, in place of naming each a second and third time. That
   * aborts all that is under way, so it is only for what would not fit otherwise.
   */
  private boolean sweeping;

  /** If that is not enough, these become coarser. */
  private ReadConflicts conflicts;

  FdbCommit(
      Context context,
      FreshVersions versions,
      FreshVersions checkedVersions,
      SoloCommits solos,
      Transaction transaction,
      Consumer<Outcome> done) {
    this.context = context;
    this.prefix = context.prefix();
    this.versions = versions;
    this.checkedVersions = checkedVersions;
    this.solos = solos;
    this.transaction = transaction;
    this.done = done;
    this.conflicts = ReadConflicts.of(transaction);
  }

  void run(Brake brake) {
    if (context.status().room().refusalOf(transaction).orElse(null) instanceof Outcome refusal) {
      context.afterPause(() -> done.accept(refusal));
      return;
    }
    brake.admit(transaction, this::findVersion, () -> done.accept(Outcome.Aborted.REFUSED));
  }

  private void findVersion() {
    if (!transaction.isBlind()) {
      send(transaction.readVersion());
      return;
    }
    // An old version would do, but FoundationDB throttles by withholding fresh ones. If ticks got
    // past that, sessions would grow older while their clients could not reconnect.
    checkedVersions.get(
        version -> version.ifPresentOrElse(this::send, () -> done.accept(Outcome.Aborted.REFUSED)));
  }

  private void send(long readVersion) {
    if (mayShareBatch(readVersion)) {
      send(readVersion, () -> {});
    } else {
      solos.await(
          Brake.isUrgent(transaction) || transaction.isBlind(),
          new SoloCommits.Commit(
              () -> mayShareBatch(readVersion),
              () -> send(readVersion, solos::leave),
              () -> done.accept(Outcome.Aborted.REFUSED)));
    }
  }

  private boolean mayShareBatch(long readVersion) {
    return context.status().areBatchesBounded(context.mapping().versionOf(readVersion));
  }

  private void send(long readVersion, Runnable answered) {
    com.apple.foundationdb.Transaction sent = context.beginAt(readVersion);
    if (!mayShareBatch(readVersion)) {
      // That makes the cluster far slower, but a place too late in a batch could not be taken back.
      sent.options().getOptionConsumer().setOption(FIRST_IN_BATCH, null);
    }
    // It was checked with the reads that this rests on, or else with its fresh version.
    sent.addReadConflictKey(prefix.header());
    for (Key key : conflicts.keys()) {
      sent.addReadConflictKey(prefix.wrap(key));
    }
    for (Range range : conflicts.ranges()) {
      sent.addReadConflictRange(prefix.wrap(range.begin()), prefix.wrap(range.end()));
    }
    if (sweeping) {
      sent.addWriteConflictRange(prefix.data().begin, prefix.data().end);
    }
    for (Mutation mutation : transaction.mutations()) {
      if (sweeping) {
        sent.options().setNextWriteNoWriteConflictRange();
      }
      apply(mutation, sent);
    }
    long newestBefore = versions.newest();
    CompletableFuture<byte[]> versionstamp = sent.getVersionstamp();
    context.when(
        sent.commit().thenCompose(_ -> versionstamp),
        spelling -> {
          sent.close();
          answered.run();
          VersionstampMapping mapping = context.mapping();
          long firstVersionstamp = mapping.firstVersionstamp(spelling);
          long version = mapping.through(mapping.versionOf(firstVersionstamp));
          versions.learn(version, newestBefore + 1);
          done.accept(new Outcome.Committed(firstVersionstamp, version));
        },
        error -> {
          sent.close();
          answered.run();
          if (error.getCode() == Errors.TOO_LARGE && shrink()) {
            send(readVersion);
          } else {
            fail(error);
          }
        });
  }

  /** Tells whether it can be made smaller. */
  private boolean shrink() {
    if (!sweeping) {
      sweeping = true;
      return true;
    }
    Optional<ReadConflicts> coarser = conflicts.coarser();
    conflicts = coarser.orElse(conflicts);
    return coarser.isPresent();
  }

  private void fail(FDBException error) {
    // To FoundationDB no transaction is blind: it gives each a key to conflict with itself on.
    boolean hasRead = !transaction.isBlind();
    if (error.getCode() == Errors.NOT_COMMITTED && hasRead) {
      done.accept(Outcome.Aborted.CONFLICT);
    } else if (error.getCode() == Errors.TOO_OLD && hasRead) {
      done.accept(Outcome.Aborted.TOO_OLD);
    } else if (error.getCode() == Errors.TOO_LARGE) {
      done.accept(Outcome.Aborted.TOO_LARGE);
    } else {
      // A timeout is as unknown as commit_unknown_result, and may even be followed by the commit.
      Outcome outcome =
          error.isRetryableNotCommitted() ? Outcome.Aborted.REFUSED : new Outcome.Unknown();
      context.afterPause(() -> done.accept(outcome));
    }
  }

  private void apply(Mutation mutation, com.apple.foundationdb.Transaction sent) {
    switch (mutation) {
      case Mutation.Set(Key key, byte[] value) -> sent.set(prefix.wrap(key), value);
      case Mutation.Clear(Key key) -> sent.clear(prefix.wrap(key));
      // FoundationDB drops an empty clear, and gives no versionstamp to a transaction without
      // writes.
      case Mutation.ClearRange(Range range) when range.begin().equals(range.end()) ->
          sent.addWriteConflictKey(prefix.everything().begin);
      case Mutation.ClearRange(Range range) ->
          sent.clear(prefix.wrap(range.begin()), prefix.wrap(range.end()));
      case Mutation.Add(Key key, long delta) ->
          sent.mutate(MutationType.ADD, prefix.wrap(key), ByteArrayUtil.encodeInt(delta));
      case Mutation.Count _ ->
          throw new IllegalStateException("counts have become count records by now");
      case Mutation.SetVersionstampedKey(Key before, int slot, byte[] suffix, byte[] value) ->
          sent.mutate(
              MutationType.SET_VERSIONSTAMPED_KEY,
              aroundVersionstamp(prefix.wrap(before), slot, suffix),
              value);
      case Mutation.SetVersionstampedValue(Key key, int slot, byte[] suffix) ->
          sent.mutate(
              MutationType.SET_VERSIONSTAMPED_VALUE,
              prefix.wrap(key),
              aroundVersionstamp(new byte[0], slot, suffix));
    }
  }

  /** The last four bytes tell FoundationDB where the versionstamp goes, and are then dropped. */
  private static byte[] aroundVersionstamp(byte[] before, int slot, byte[] after) {
    byte[] versionstamp = VersionstampMapping.incomplete(slot);
    return ByteBuffer.allocate(before.length + versionstamp.length + after.length + Integer.BYTES)
        .put(before)
        .put(versionstamp)
        .put(after)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(before.length + VersionstampMapping.VERSIONSTAMP_OFFSET)
        .array();
  }
}
