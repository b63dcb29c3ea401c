package io.signalbox.cli.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Says what each of a server's counters means, and starts it at zero. Logic finds a counter by its
 * name, often only when it first has something to count, and Prometheus would miss that first rise.
 */
public final class ServerMeters {
  /** A name, and then its meaning. A test holds the names to those that the sources use. */
  private static final String COUNTERS =
      """
      absences: Times that this server came back from a pause, or from being cut off from the store.
      audit.lost: Events that could not be written to the audit log.
      auth.failed: Logins that failed, and requests that were refused for lack of one.
      batches.abandoned: Batches of writes that were sent again because their first try was given up.
      batches.forwarded: Batches of writes sent to the other server that owns a contended node.
      batches.redirected: Batches of writes that found their node contended, and were routed anew.
      changes.replayed: Changes read from the event logs of sessions that had reconnected.
      commit.ahead: Transactions for a contended node that were prepared while the one before committed.
      commit.attempts: Transactions that this server has asked the store to commit, retries included.
      commit.conflicts: Transactions that the store refused because another had changed what they read.
      commit.grouped: Batches of writes that shared a transaction with another, by group commit.
      commit.pipelined: Transactions that committed without having waited for the one before.
      connections.banned: Connections closed or turned away because of a ban.
      connections.overrun: Connections closed because they held too much of the server's memory.
      connections.shed: Connections closed so that their clients would move to another server.
      contention.reroutes: Times that a contended node's writes were routed to a new place.
      feeds.missed: Connections closed because this server fell too far behind the change feeds.
      feeds.trimmed: Old entries dropped from the change feed that all servers share.
      nodes.reaped: Empty containers and expired TTL nodes that this server has deleted.
      owner.returns: Times that this server took its share of contended nodes again after a withdrawal.
      owner.withdrawals: Times that this server left contended nodes to the others, because it was far slower.
      quotas.exceeded: Writes refused by a hard quota, and recounts that found a subtree over its quota.
      reads.large: Reads so large that they were served on a thread apart from the others.
      requests.refused: Requests refused in an overload, because those that wait had filled their memory.
      reads.refused: Reads refused because their answers were too large for the server's memory.
      replies.forgotten: Writes whose replies were lost for good, so that their connections were closed.
      requests.crashed: Requests that met an exception inside the server, and whose connections were closed. The log has the cause.
      replies.recovered: Writes whose outcome was unknown, and whose replies were rebuilt from the store.
      requests.oversized: Connections closed for a request longer than server.max-request-bytes.
      sessions.expired: Sessions that this server has expired, whichever server their clients had used.
      sessions.garbage.collections: Times that a session's event log was trimmed, or its unused watches dropped.
      sessions.termination.steps: Further transactions that ended sessions needed for their ephemerals.
      sessions.watch.removals: Transactions that removed the watches of ended sessions.
      store.queries: Keys and ranges that this server has read from the store.
      watches.refused: Requests for watches that were refused for want of memory.
      writes.large: Batches of writes so large that they were decided on a thread apart from the others.
      """;

  private ServerMeters() {}

  /** Call it before the server starts: the first to name a meter describes it. */
  public static void register(MeterRegistry meters) {
    COUNTERS
        .lines()
        .map(line -> line.split(": ", 2))
        .forEach(it -> Counter.builder("signalbox." + it[0]).description(it[1]).register(meters));
    DistributionSummary.builder("signalbox.commit.bytes")
        .description("The size of each transaction that has committed.")
        .register(meters);
  }
}
