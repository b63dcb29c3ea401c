package io.signalbox.history.check;

import io.signalbox.history.Entry;
import io.signalbox.history.Reach;
import io.signalbox.history.check.Node.Change;
import io.signalbox.history.check.Spans.Span;
import io.signalbox.history.check.Transcript.Fault;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All the time that the checker does not hold against the cluster, and why.
 *
 * <p>A gap between acknowledged writes is an excuse only if a fault can have caused it. In a
 * history that does not say that its machines are {@linkplain Entry.Undisturbed undisturbed} any
 * long gap may have a cause which is not on record, such as a busy disk or a starved recorder.
 */
final class Excuses {
  /** If no write is acknowledged for this long, it may be that none could be. */
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** A cleanup is promised for commits of up to this long. */
  private static final long SLOW_COMMIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** An outage stays on record for this long after its end, while its last failures arrive. */
  private static final long AFTERMATH_NANOS = Duration.ofMillis(500).toNanos();

  /** For nodes to find each other and to elect leaders, once a fault has been undone. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(3).toNanos();

  /** The store's recovery takes some twenty syncs. */
  private static final int RECOVERY_SYNCS = 24;

  private final Transcript transcript;
  private final List<Fault> outages;
  private final List<Fault> cutOvers;

  /** When the clock by which sessions age may have stood still. */
  private final Spans clockStops;

  private final Excused excused;

  /** For each server, when it may have been unable to serve. */
  private final Map<String, Spans> stalls = new HashMap<>();

  private final Map<String, Spans> deafness = new HashMap<>();

  Excuses(Transcript transcript) {
    this.transcript = transcript;
    outages =
        transcript.faults.stream()
            .filter(it -> transcript.outages.contains(it.began.what()))
            .toList();
    cutOvers =
        transcript.faults.stream()
            .filter(it -> transcript.cutOvers.contains(it.began.what()))
            .toList();
    Longs acknowledgedNanos = new Longs();
    Map<String, Longs> byServer = new HashMap<>();
    transcript.connections().forEach(it -> byServer.putIfAbsent(it.opened.server(), new Longs()));
    for (Call call : transcript.calls) {
      if (call.isAcknowledgedWrite()) {
        acknowledgedNanos.add(call.answeredNanos);
        byServer.get(call.connection.opened.server()).add(call.answeredNanos);
      }
    }
    Spans storeDown = under(fault -> fault.reach().store());
    Spans allServersDown = Spans.ALWAYS;
    Spans allServersStruck = Spans.ALWAYS;
    Spans waits = Spans.NONE;
    for (Map.Entry<String, Longs> server : byServer.entrySet()) {
      Spans down = under(fault -> fault.reach().touches(server.getKey()));
      // A backup is on record as the reads of a server that takes no writes.
      if (server.getValue().size() > 0) {
        Spans struck = during(fault -> fault.reach().touches(server.getKey()));
        allServersDown = allServersDown.and(down);
        allServersStruck = allServersStruck.and(struck);
        waits = waits.or(waitsOfWrites(server.getKey()).without(struck));
      }
      Spans gaps = Spans.gaps(server.getValue(), STALL_NANOS);
      Spans silences = transcript.isUndisturbed ? gaps.and(storeDown.or(down)) : gaps;
      stalls.put(
          server.getKey(), silences.or(under(fault -> surelyStalls(fault, server.getKey()))));
      deafness.put(
          server.getKey(),
          silences.or(
              during(
                  fault ->
                      fault.reach().touches(server.getKey())
                          || surelyStalls(fault, server.getKey()))));
    }
    Spans gaps = Spans.gaps(acknowledgedNanos, STALL_NANOS);
    Spans stops =
        transcript.isUndisturbed
            ? gaps.and(storeDown.or(allServersDown))
            : gaps.and(under(fault -> !fault.reach().onlySlows()))
                .or(Spans.gaps(acknowledgedNanos, SLOW_COMMIT_NANOS));
    // Some writes may get through an outage of a part of the store, but nothing ages then.
    clockStops = stops.or(Spans.of(outages.stream().map(Fault::span)));

    long runNanos = acknowledgedNanos.size() == 0 ? 0 : acknowledgedNanos.max();
    Spans run = Spans.of(Stream.of(new Span(0, runNanos)));
    Spans struck =
        during(fault -> fault.reach().store() || fault.reach().syncNanos() > 0)
            .or(allServersStruck);
    Spans recoveries = storeDown.or(allServersDown).without(struck).and(run);
    Spans lost = stops.and(waits).without(struck);
    excused =
        new Excused(
            clockStops.and(struck).and(run).nanos(),
            lost.and(recoveries).nanos(),
            recoveries.nanos(),
            lost.without(recoveries).nanos(),
            runNanos);
  }

  Excused total() {
    return excused;
  }

  /** Without these, a gap may only mean that no client had anything to write. */
  private Spans waitsOfWrites(String server) {
    return Spans.of(
        transcript.calls.stream()
            .filter(it -> it.request.isWrite() && it.connection.opened.server().equals(server))
            .map(it -> new Span(it.sentNanos, it.waitedUntilNanos())));
  }

  /** The time between two moments in which the expiry clock surely ran without starting anew. */
  long agingNanos(long fromNanos, long toNanos) {
    long longestNanos = 0;
    long startNanos = fromNanos;
    for (Fault cutOver : cutOvers) {
      if (cutOver.endNanos > startNanos && cutOver.began.nanos() < toNanos) {
        long stopNanos = Math.max(startNanos, cutOver.began.nanos());
        longestNanos = Math.max(longestNanos, clockStops.nanosOutside(startNanos, stopNanos));
        startNanos = Math.min(toNanos, cutOver.endNanos);
      }
    }
    return Math.max(longestNanos, clockStops.nanosOutside(startNanos, toNanos));
  }

  /** The time between two moments in which nothing kept a connection's server from serving. */
  long servingNanos(Connection connection, long fromNanos, long toNanos) {
    return stalls.get(connection.opened.server()).nanosOutside(fromNanos, toNanos);
  }

  boolean hasImport() {
    return transcript.importZxid > 0;
  }

  /**
   * Whether an import has left a watch behind, so that nothing logged a change for it. The session
   * had listed its watches again by its first reply from after the import.
   */
  boolean wasUnlogged(Session session, long setZxid, Change change) {
    long importZxid = transcript.importZxid;
    return setZxid <= importZxid
        && session.connections.stream()
            .flatMap(it -> it.calls.stream())
            .filter(Call::isPlaced)
            .mapToLong(it -> it.reply.zxid())
            .noneMatch(zxid -> zxid > importZxid && zxid <= change.afterZxid());
  }

  /** For each server, when it was away, and so may have missed a sign of life. */
  Map<String, Spans> deafness() {
    return deafness;
  }

  /**
   * The latest that a frame can have reached a connection's server, if it was sent at this time.
   */
  long deliveredByNanos(Connection connection, long sentNanos) {
    long latestNanos = sentNanos;
    // They are in the order of their beginnings, so one may hand a frame on to the next.
    for (Fault fault : transcript.faults) {
      Reach reach = fault.began.reach();
      if (reach.clients()
          && reach.touches(connection.opened.server())
          && fault.began.nanos() <= latestNanos + STALL_NANOS
          && fault.endNanos > latestNanos) {
        latestNanos =
            Math.max(latestNanos, Math.min(fault.endNanos, sentNanos + fault.began.maxHoldNanos()));
      }
    }
    return latestNanos;
  }

  /** The latest that work which a server began at this time can have been held up until. */
  long heldUntilNanos(long nanos) {
    long latestNanos = nanos;
    for (Fault fault : transcript.faults) {
      if (fault.began.nanos() <= nanos) {
        latestNanos =
            Math.max(latestNanos, Math.min(fault.endNanos, nanos + fault.began.maxHoldNanos()));
      }
    }
    return latestNanos;
  }

  /** The time between two moments in which the store was surely out. Outages do not overlap. */
  long outageNanos(long fromNanos, long toNanos) {
    long nanos = 0;
    for (Fault outage : outages) {
      long firstNanos = Math.max(fromNanos, outage.began.nanos());
      nanos += Math.max(0, Math.min(toNanos, outage.endNanos - AFTERMATH_NANOS) - firstNanos);
    }
    return nanos;
  }

  /** A pause or a cut can hold up one request for as long as it lasts, while others are served. */
  private static boolean surelyStalls(Entry.FaultBegan fault, String server) {
    return fault.maxHoldNanos() == Entry.FaultBegan.UNTIL_IT_ENDS
        && (fault.reach().store() || fault.reach().touches(server));
  }

  private Spans during(Predicate<Entry.FaultBegan> matters) {
    return Spans.of(
        transcript.faults.stream().filter(fault -> matters.test(fault.began)).flatMap(this::harm));
  }

  private Spans under(Predicate<Entry.FaultBegan> matters) {
    return Spans.of(
        transcript.faults.stream()
            .filter(fault -> matters.test(fault.began))
            .flatMap(fault -> harm(fault).map(span -> withRecovery(fault, span))));
  }

  /** A store that keeps its majority is held up only as the node goes, and as it comes back. */
  private Stream<Span> harm(Fault fault) {
    return fault.began.reach().leavesAMajority() && !meetsAnotherOfTheStore(fault)
        ? LongStream.of(fault.began.nanos(), fault.endNanos - 1)
            .mapToObj(nanos -> new Span(nanos, nanos + 1))
        : Stream.of(fault.span());
  }

  private boolean meetsAnotherOfTheStore(Fault fault) {
    return Spans.of(
            transcript.faults.stream()
                .filter(other -> other != fault && other.began.reach().store())
                .map(other -> withRecovery(other, other.span())))
        .meet(fault.began.nanos(), fault.endNanos);
  }

  private Span withRecovery(Fault fault, Span span) {
    long syncNanos =
        transcript.faults.stream()
            .filter(other -> other.began.nanos() - RECOVERY_NANOS < span.toNanos())
            .filter(other -> span.toNanos() < other.endNanos)
            .mapToLong(other -> other.began.reach().syncNanos())
            .max()
            .orElse(0);
    return span.prolonged(
        RECOVERY_NANOS + (fault.began.reach().store() ? RECOVERY_SYNCS * syncNanos : 0));
  }
}
