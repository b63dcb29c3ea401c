package io.signalbox.foundationdb;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Whether the cluster has room for more. FoundationDB refuses nothing, but stops all transactions
 * once any process has no <i>operating space</i> left, deletes too. So we call it full while a
 * reserve of that space is left. One thread gives it each status, and any may ask.
 *
 * <p>Writes take ten seconds to show in that space, in which one client can send more than a small
 * cluster's reserve. So growth waits while what is on its way could use up half of the reserve.
 */
final class OperatingSpace {
  /** Several seconds of all that other processes may write. */
  private static final long MAX_RESERVE_BYTES = 1_000_000_000;

  /** The memory engine has only a gigabyte in all, by default. */
  private static final int RESERVE_SHARE = 10;

  /** What the fullest process of one role has left, and how much of that is to be kept. */
  private record Space(long leftBytes, long reserveBytes) {
    long bytesAbove(double shareOfReserve) {
      return leftBytes - (long) (shareOfReserve * reserveBytes);
    }
  }

  /** Of all the transactions that were not essential. */
  private final AtomicLong sentBytes = new AtomicLong();

  private volatile long maxSentBytes = Long.MAX_VALUE;
  private volatile boolean isFull;
  private volatile boolean isOverfull;
  private volatile boolean isExhausted;

  /** What had been sent at the last status, and so shows in the next. */
  private long shownBytes;

  /** Why the transaction may not be sent, if it may not. Otherwise it counts as sent. */
  Optional<Outcome.Aborted> refusalOf(Transaction transaction) {
    if ((isFull && !transaction.essential())
        || (isOverfull && transaction.deferrable())
        || (isExhausted && transaction.lastResort())) {
      return Optional.of(Outcome.Aborted.FULL);
    } else if (transaction.essential()) {
      return Optional.empty();
    } else if (sentBytes.get() > maxSentBytes) {
      return Optional.of(Outcome.Aborted.REFUSED);
    }
    sentBytes.addAndGet(Transaction.sizeBytes(List.of(), List.of(), transaction.mutations()));
    return Optional.empty();
  }

  /**
   * Takes the {@code cluster} of a status. In a recovery that may not tell, and changes nothing.
   */
  void note(JsonObject cluster) {
    if (spaceOf("storage", cluster).orElse(null) instanceof Space storage
        && spaceOf("log", cluster).orElse(null) instanceof Space log) {
      long queuedBytes = number(cluster, "qos", "worst_queue_bytes_storage_server").orElse(0);
      isFull = Math.min(storage.bytesAbove(1), log.bytesAbove(1)) < 0;
      isOverfull = Math.min(storage.bytesAbove(0.25), log.bytesAbove(0.25)) < 0;
      isExhausted = Math.min(storage.bytesAbove(0.2), log.bytesAbove(0.2)) < 0;
      maxSentBytes =
          shownBytes + Math.min(storage.bytesAbove(0.5) - queuedBytes, log.bytesAbove(0.5));
      shownBytes = sentBytes.get();
    }
  }

  private static Optional<Space> spaceOf(String role, JsonObject cluster) {
    OptionalLong left = number(cluster, "data", "least_operating_space_bytes_" + role + "_server");
    OptionalLong smallest = smallestBytes(role, cluster.getAsJsonObject("processes"));
    if (left.isEmpty() || smallest.isEmpty()) {
      return Optional.empty();
    }
    long reserve = Math.min(MAX_RESERVE_BYTES, smallest.getAsLong() / RESERVE_SHARE);
    return Optional.of(new Space(left.getAsLong(), reserve));
  }

  private static OptionalLong number(JsonObject cluster, String section, String name) {
    JsonElement found = cluster.has(section) ? cluster.getAsJsonObject(section).get(name) : null;
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.getAsLong());
  }

  private static OptionalLong smallestBytes(String role, @Nullable JsonObject processes) {
    return processes == null
        ? OptionalLong.empty()
        : processes.asMap().values().stream()
            .flatMap(process -> StatusMonitor.roles(role, process.getAsJsonObject()))
            .filter(it -> it.has("kvstore_total_bytes"))
            .mapToLong(it -> it.get("kvstore_total_bytes").getAsLong())
            .filter(bytes -> bytes > 0)
            .min();
  }
}
