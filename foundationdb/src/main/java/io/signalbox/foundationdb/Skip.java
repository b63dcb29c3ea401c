package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.apple.foundationdb.Transaction;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Raises the cluster's version, as {@code fdbcli}'s advanceversion and {@code fdbrestore} do. */
final class Skip {
  /** A jump costs all the cluster's users a recovery, so ten seconds' worth is waited for. */
  private static final long MAX_AWAITED_VERSIONS = 10_000_000;

  private static final byte[] LEAST_VERSION =
      "\u00ff\u00ff/management/min_required_commit_version".getBytes(ISO_8859_1);

  private Skip() {}

  /** Answers with the version from before the jump. */
  static void past(long stamp, long fresh, Context context, Consumer<OptionalLong> done) {
    Runnable answer = () -> context.afterPause(() -> done.accept(OptionalLong.of(fresh)));
    long from = context.line().versionOf(fresh);
    long to = context.line().versionOf(stamp) + 1;
    if (to - from <= MAX_AWAITED_VERSIONS) {
      answer.run();
      return;
    }
    Transaction transaction = context.begin();
    transaction.setReadVersion(from);
    transaction.options().setSpecialKeySpaceEnableWrites();
    transaction.set(LEAST_VERSION, Long.toString(to).getBytes(ISO_8859_1));
    Runnable end =
        () -> {
          transaction.close();
          answer.run();
        };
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
