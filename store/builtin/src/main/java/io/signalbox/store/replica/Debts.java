package io.signalbox.store.replica;

import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.SectionId;
import java.util.HashMap;
import java.util.Map;

/**
 * What clients' sections count against their links, which a node stops reading once too much is
 * under way. A section counts until it is synced here or has committed. So slow disks hold clients
 * back, but one that the others can do without does not, not even the leader's.
 */
final class Debts {
  private final Map<SectionId, Debt> bySection = new HashMap<>();

  private record Debt(ClientHandle caller, int cost) {}

  void add(SectionId id, ClientHandle caller, int cost) {
    settle(id);
    bySection.put(id, new Debt(caller, cost));
  }

  /** Harmless if it has been done. */
  void settle(SectionId id) {
    if (bySection.remove(id) instanceof Debt debt) {
      debt.caller.settle(debt.cost);
    }
  }
}
