package io.signalbox.foundationdb;

import com.apple.foundationdb.Transaction;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a process to the tree that it opened. An operator can clear a prefix, and the next tree
 * there has another {@link VersionstampMapping}. No {@linkplain Headers header} comes twice, so one
 * that is intact at some version has been so at all before. Any thread may call this.
 */
final class HeaderCheck {
  private static final CompletableFuture<Void> PASSED = CompletableFuture.completedFuture(null);

  private final Prefix prefix;
  private final byte[] header;
  private final AtomicLong intactThrough = new AtomicLong();

  HeaderCheck(Prefix prefix, VersionstampMapping mapping) {
    this.prefix = prefix;
    this.header = Headers.encode(mapping);
  }

  /** Fails with a {@link FoundationDbException} if the transaction would see another tree. */
  CompletableFuture<Void> at(long version, Transaction transaction) {
    if (version <= intactThrough.get()) {
      return PASSED;
    }
    return transaction
        .snapshot()
        .get(prefix.header())
        .thenAccept(
            found -> {
              if (!Arrays.equals(found, header)) {
                throw new FoundationDbException(
                    "the tree under the prefix '%s' has been cleared or replaced:".formatted(prefix)
                        + " start again once FoundationDB has the tree that is wanted");
              }
              intactThrough.accumulateAndGet(version, Math::max);
            });
  }
}
