package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.txn.StoreContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends for the rows of a write batch together with the reads that it waits behind, so that a
 * session which is behind pays one trip for both. It decides nothing. The batch begins in its turn
 * like any other, or never. See journal/decisions/requests/a-session-that-is-behind.md.
 */
public final class ReadAhead {
  /** A loop has a trip for so many bytes of its budget, which by default makes 64. */
  private static final int BUDGET_BYTES_A_TRIP = 2 << 20;

  private static final int MAX_WEIGHT_BYTES = 64 << 10;

  /** Older rows risk more in conflicts than a trip costs. */
  private static final int MAX_TICKS = 10;

  /** The calls of a batch, and the trip that has set out for them. */
  public record Rows(List<Call> calls, EarlyTrip trip, long tick) {}

  private final KnownRoutes routes;
  private final StoreContext context;
  private final Map<Long, Rows> bySession = new HashMap<>();
  private long ticks;

  ReadAhead(StoreContext context, KnownRoutes routes) {
    this.routes = routes;
    this.context = context;
  }

  /** Such a batch shares no transaction, which a loop that is full cannot afford. */
  public boolean hasRoom() {
    Scheduler scheduler = context.scheduler();
    return bySession.size() * (long) BUDGET_BYTES_A_TRIP < scheduler.budgetBytes()
        && !scheduler.hasBacklog()
        && !scheduler.hasWaitingQueries();
  }

  /** Given that it has room. Tells whether the batch was worth it. */
  public boolean send(long session, List<Call> calls, long version) {
    if (Batching.weightBytes(calls) > MAX_WEIGHT_BYTES) {
      return false;
    }
    BatchPlan plan = BatchPlan.of(calls);
    if (!plan.isSmall()
        || plan.isHeavy(context.settings().tuning())
        || routes.guess(plan.accesses()) instanceof Route.Owned) {
      return false;
    }
    var trip =
        new EarlyTrip(
            context.transactionRunner(),
            version,
            wants -> new Allowance(context).prefetch(plan, wants));
    bySession.put(session, new Rows(calls, trip, ticks));
    trip.send();
    return true;
  }

  /** What was last sent for, if it begins with this call. It is forgotten either way. */
  @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
  public @Nullable Rows claim(long session, Call first) {
    return bySession.remove(session) instanceof Rows rows && rows.calls.getFirst() == first
        ? rows
        : null;
  }

  void onTick() {
    ticks++;
    bySession.values().removeIf(rows -> ticks - rows.tick > MAX_TICKS);
  }
}
