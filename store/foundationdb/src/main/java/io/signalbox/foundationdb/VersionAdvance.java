package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.apple.foundationdb.Range;
import com.apple.foundationdb.Transaction;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Raises the cluster's version, as {@code fdbcli}'s advanceversion and {@code fdbrestore} do, but
 * only in a cluster that holds nothing else. It would stall every neighbour for a recovery, and
 * take years from another tree's zxids.
 */
final class VersionAdvance {
  /** A jump costs a recovery, so ten seconds' worth is waited for. */
  private static final long MAX_AWAITED_VERSIONS = 10_000_000;

  private static final byte[] LEAST_VERSION =
      "\u00ff\u00ff/management/min_required_commit_version".getBytes(ISO_8859_1);

  private static final byte[] END_OF_USER_KEYS = {(byte) 0xff};

  private VersionAdvance() {}

  /** Answers with the version from before the jump. */
  static void past(long versionstamp, long fresh, Context context, Consumer<OptionalLong> done) {
    Runnable answer = () -> context.afterPause(() -> done.accept(OptionalLong.of(fresh)));
    long from = context.mapping().versionOf(fresh);
    long to = context.mapping().versionOf(versionstamp) + 1;
    if (to - from <= MAX_AWAITED_VERSIONS) {
      answer.run();
      return;
    }
    Transaction transaction = context.begin();
    transaction.setReadVersion(from);
    Runnable end =
        () -> {
          transaction.close();
          answer.run();
        };
    context.when(
        isAlone(transaction, context.prefix()),
        alone -> {
          if (!alone) {
            throw new FoundationDbException(
                "zxids under the prefix '%s' cannot be raised above 0x%x without harm to the others"
                        .formatted(context.prefix(), versionstamp)
                    + " who use this FoundationDB. Restore under a new foundationdb.prefix, and"
                    + " start its servers afterwards. A standby needs a FoundationDB of its own");
          }
          raise(transaction, to, context, end);
        },
        _ -> end.run());
  }

  private static CompletableFuture<Boolean> isAlone(Transaction transaction, Prefix prefix) {
    Range ours = prefix.everything();
    return transaction
        .getRange(new byte[0], ours.begin, 1)
        .asList()
        .thenCombine(
            transaction.getRange(ours.end, END_OF_USER_KEYS, 1).asList(),
            (before, after) -> before.isEmpty() && after.isEmpty());
  }

  private static void raise(Transaction transaction, long to, Context context, Runnable end) {
    transaction.options().setSpecialKeySpaceEnableWrites();
    transaction.set(LEAST_VERSION, Long.toString(to).getBytes(ISO_8859_1));
    context.when(
        transaction.commit(),
        _ -> end.run(),
        error -> {
          if (error.getCode() == Errors.MANAGEMENT_REFUSED) {
            throw new FoundationDbException(
                "FoundationDB will not raise its version to "
                    + to
                    + ": it needs 'versionepoch disable'");
          }
          // The recovery that it causes usually leaves its own outcome unknown.
          end.run();
        });
  }
}
