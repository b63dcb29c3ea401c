package io.signalbox.server.limits;

import io.signalbox.server.flow.FairShare;
import java.util.HashMap;
import java.util.Map;

/**
 * Room beyond a pool, for sessions that the pool has refused. The pool is shared by session, so one
 * address with many sessions can fill it. This is shared by address. Any loop may use it.
 */
final class AddressReserve {
  private record Loan(String address, long bytes) {}

  private final long capacityBytes;
  private final Map<Long, Loan> bySession = new HashMap<>();
  private final Map<String, Long> byAddress = new HashMap<>();
  private volatile long usedBytes;

  AddressReserve(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  boolean isEmpty() {
    return usedBytes == 0;
  }

  /** Whether the session may have so much in all. Its loan stays with the address that began it. */
  synchronized boolean lend(long session, String address, long bytes) {
    Loan loan = bySession.getOrDefault(session, new Loan(address, 0));
    long more = bytes - loan.bytes;
    if (more <= 0) {
      return true;
    }
    long own = byAddress.getOrDefault(loan.address, 0L) + more;
    if (!FairShare.admits(own, usedBytes + more, capacityBytes)) {
      return false;
    }
    bySession.put(session, new Loan(loan.address, bytes));
    byAddress.put(loan.address, own);
    usedBytes += more;
    return true;
  }

  synchronized void takeBack(long session) {
    if (bySession.remove(session) instanceof Loan loan) {
      byAddress.computeIfPresent(
          loan.address, (_, own) -> own == loan.bytes ? null : own - loan.bytes);
      usedBytes -= loan.bytes;
    }
  }
}
