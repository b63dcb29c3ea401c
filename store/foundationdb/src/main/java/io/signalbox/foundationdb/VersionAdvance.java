package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.apple.foundationdb.KeyValue;
import com.apple.foundationdb.Range;
import com.apple.foundationdb.ReadTransaction;
import com.apple.foundationdb.Transaction;
import com.apple.foundationdb.tuple.ByteArrayUtil;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Raises the cluster's version, as {@code fdbcli}'s advanceversion and {@code fdbrestore} do, but
 * only in a cluster that holds nothing else. It would stall every neighbour for a recovery, and
 * take years from another tree's zxids. A bare header is no neighbour: any command leaves one, even
 * if it is refused or its prefix is misspelt.
 */
final class VersionAdvance {
  /** A jump costs a recovery, so ten seconds' worth is waited for. */
  private static final long MAX_AWAITED_VERSIONS = 10_000_000;

  private static final byte[] LEAST_VERSION =
      "\u00ff\u00ff/management/min_required_commit_version".getBytes(ISO_8859_1);

  private static final byte[] END_OF_USER_KEYS = {(byte) 0xff};

  private static final int MAX_BARE_HEADERS = 64;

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
        keyOfNeighbour(transaction, context.prefix()),
        key -> {
          if (key.isPresent()) {
            throw new FoundationDbException(
                "zxids under the prefix '%s' cannot be raised above 0x%x without harm to the others"
                        .formatted(context.prefix(), versionstamp)
                    + " who use this FoundationDB, with keys such as %.100s."
                        .formatted(ByteArrayUtil.printable(key.get()))
                    + " Restore under a new foundationdb.prefix, and"
                    + " start its servers afterwards. A standby needs a FoundationDB of its own");
          }
          raise(transaction, to, context, end);
        },
        _ -> end.run());
  }

  static CompletableFuture<Optional<byte[]>> keyOfNeighbour(
      ReadTransaction transaction, Prefix prefix) {
    Range ours = prefix.everything();
    return firstKeyInUse(transaction, new Range(new byte[0], ours.begin))
        .thenCombine(
            firstKeyInUse(transaction, new Range(ours.end, END_OF_USER_KEYS)),
            (before, after) -> before.or(() -> after));
  }

  private static CompletableFuture<Optional<byte[]>> firstKeyInUse(
      ReadTransaction transaction, Range range) {
    return transaction
        .getRange(range, MAX_BARE_HEADERS + 1)
        .asList()
        .thenApply(
            rows ->
                rows.stream()
                    .filter(
                        row ->
                            rows.size() > MAX_BARE_HEADERS
                                || !Prefix.isHeader(row.getKey())
                                || Headers.decode(row.getValue()).isEmpty())
                    .map(KeyValue::getKey)
                    .findFirst());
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
