package io.signalbox.foundationdb;

import com.apple.foundationdb.Database;
import com.apple.foundationdb.Transaction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process to the tree that it opened. An operator can clear a prefix, and the next tree
 * there has another {@link VersionstampMapping}. No {@linkplain Headers header} comes twice, so one
 * that is intact at some version has been so at all before. So one look serves all who wait for an
 * earlier version. Any thread may call this.
 */
final class HeaderCheck {
  private static final CompletableFuture<Void> PASSED = CompletableFuture.completedFuture(null);

  /**
   * Past these, callers share the next. So a busy process makes few more looks than an idle one.
   */
  private static final int MAX_LOOKS = 3;

  private final Supplier<Database> databases;
  private final Prefix prefix;
  private final VersionstampMapping mapping;
  private final byte[] header;

  /** By rising version. */
  private final Deque<Look> underWay = new ArrayDeque<>();

  private @Nullable Look next;
  private volatile long intactThrough;

  private static final class Look {
    private final CompletableFuture<Void> passed = new CompletableFuture<>();
    private long version;
  }

  HeaderCheck(Supplier<Database> databases, Prefix prefix, VersionstampMapping mapping) {
    this.databases = databases;
    this.prefix = prefix;
    this.mapping = mapping;
    this.header = Headers.encode(mapping);
  }

  /**
   * Fails with a {@link FoundationDbException} if a read at the version would see another tree. It
   * may complete on a network thread.
   */
  CompletableFuture<Void> at(long version) {
    if (version <= intactThrough) {
      return PASSED;
    }
    CompletableFuture<Void> passed = lookFor(version).passed;
    sendNext();
    return passed;
  }

  private synchronized Look lookFor(long version) {
    for (Look look : underWay) {
      if (look.version >= version) {
        return look;
      }
    }
    next = next == null ? new Look() : next;
    next.version = Math.max(next.version, version);
    return next;
  }

  private synchronized @Nullable Look takeNext() {
    Look look = underWay.size() < MAX_LOOKS ? next : null;
    if (look != null) {
      underWay.add(look);
      next = null;
    }
    return look;
  }

  private synchronized void end(Look look, boolean isIntact) {
    underWay.remove(look);
    intactThrough = Math.max(intactThrough, isIntact ? look.version : 0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It completes the look's own.
  private void sendNext() {
    if (takeNext() instanceof Look look) {
      CompletableFuture.completedFuture(look.version)
          .thenCompose(this::read)
          .thenAccept(this::requireIntact)
          .whenComplete(
              (_, failure) -> {
                end(look, failure == null);
                var _ =
                    failure == null
                        ? look.passed.complete(null)
                        : look.passed.completeExceptionally(failure);
                sendNext();
              });
    }
  }

  /** On no loop, since a busy one would hold up all the others. */
  private CompletableFuture<byte[]> read(long version) {
    Transaction transaction = databases.get().createTransaction(Runnable::run);
    transaction.options().setReadYourWritesDisable();
    transaction.setReadVersion(mapping.versionOf(version));
    return transaction.snapshot().get(prefix.header()).whenComplete((_, _) -> transaction.close());
  }

  private void requireIntact(byte @Nullable [] found) {
    if (!Arrays.equals(found, header)) {
      throw new FoundationDbException(
          "the tree under the prefix '%s' has been cleared or replaced:".formatted(prefix)
              + " start again once FoundationDB has the tree that is wanted");
    }
  }
}
