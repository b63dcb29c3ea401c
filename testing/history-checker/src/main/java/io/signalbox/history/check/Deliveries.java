package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Request.WatchList;
import io.signalbox.history.Watch;
import io.signalbox.history.check.Connection.Notice;
import io.signalbox.history.check.Node.Change;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Follows what one session received, holding its watches as its client does: <i>ordered</i>,
 * <i>event-first</i> and <i>resumable</i>. The rebuilt tree tells which event each watch is owed.
 */
final class Deliveries {
  /** A session that only pings must still get its events. This is far beyond any normal delay. */
  private static final long IDLE_DELIVERY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Session session;
  private final Tree tree;
  private final Guards guards;
  private final Timeline timeline;
  private final Excuses excuses;
  private final Verdict verdict;
  private final Map<Watch, Held> held = new LinkedHashMap<>();
  private final PriorityQueue<Held> byDueZxid =
      new PriorityQueue<>(Comparator.comparingLong(watch -> watch.owed().zxid()));

  /** Watches that the server may hold though the client does not. Their events do no harm. */
  private final Map<Watch, Integer> strays = new HashMap<>();

  private final Set<Watch> everAsked = new HashSet<>();

  /** Those of earlier connections that have not fired on this one. */
  private final Set<Watch> inDoubt = new HashSet<>();

  private final Set<Event> received = new HashSet<>();
  private final List<Fired> firedAtRelay = new ArrayList<>();
  private final PersistentDeliveries persistent;
  private Connection connection;

  /** That of the last event on this connection that an earlier one had too. */
  private long repeatZxid;

  private long replyZxid;
  private long eventZxid;
  private long eventZxidAtReconnect;
  private long lastAnsweredNanos;
  private int eventsSinceReply;

  Deliveries(
      Session session,
      Tree tree,
      Guards guards,
      Timeline timeline,
      Excuses excuses,
      Verdict verdict) {
    this.session = session;
    this.tree = tree;
    this.guards = guards;
    this.timeline = timeline;
    this.excuses = excuses;
    this.verdict = verdict;
    this.persistent = new PersistentDeliveries(session, tree, guards, excuses, verdict);
  }

  void check() {
    for (Connection next : session.connections) {
      connection = next;
      reconnect();
      eventZxidAtReconnect = eventZxid;
      for (Connection.Arrival arrival : connection.arrivals) {
        switch (arrival) {
          case Notice notice -> onEvent(notice);
          case Call call when call.isPlaced() -> onReply(call);
          case Call call when call.request.op() == OpCode.PING -> onPong(call);
          case Call _ -> {}
        }
      }
      for (Call call : connection.calls) {
        if (!call.isPlaced()) {
          Watch.askedBy(call.request).ifPresent(this::stray);
        }
      }
    }
  }

  private void reconnect() {
    repeatZxid = 0;
    inDoubt.addAll(everAsked);
    long pieces = connection.calls.stream().filter(call -> call.request.watches() != null).count();
    if (pieces > 1) {
      verdict.count("watch lists in several packets");
    }
    if (pieces > 0 && connection.calls.stream().noneMatch(Call::isPlaced)) {
      verdict.count("connections lost while catching up");
    }
    if (connection.opened.kind() == ClientKind.KAZOO) {
      held.keySet().forEach(this::stray);
      held.clear();
    } else if (connection.opened.kind() == ClientKind.OFFICIAL) {
      undoWhatWasNeverRead();
    }
  }

  /** The client's handshake and watch list tell how much of the last connection it had read. */
  private void undoWhatWasNeverRead() {
    long seenZxid = connection.handshake.getLastZxidSeen();
    Set<Watch> listed = new HashSet<>();
    boolean isWholeList = false;
    for (Call call : connection.calls) {
      if (call.request.watches() instanceof WatchList list) {
        list.data().forEach(path -> listed.add(new Watch(path, false)));
        list.exist().forEach(path -> listed.add(new Watch(path, false)));
        list.children().forEach(path -> listed.add(new Watch(path, true)));
      } else {
        isWholeList = true;
      }
    }
    for (Held watch : List.copyOf(held.values())) {
      if (watch.zxid() > seenZxid || (isWholeList && !listed.contains(watch.watch()))) {
        held.remove(watch.watch());
        stray(watch.watch());
      }
    }
    firedAtRelay.removeIf(
        fired -> fired.event().zxid() <= seenZxid || fired.watch().zxid() > seenZxid);
    for (Fired fired : List.copyOf(firedAtRelay)) {
      if (listed.contains(fired.watch().watch())) {
        hold(fired.watch());
        received.remove(fired.event());
        firedAtRelay.remove(fired);
      }
    }
    replyZxid = Math.min(replyZxid, seenZxid);
    eventZxid = Math.min(eventZxid, seenZxid);
  }

  private void onReply(Call call) {
    long zxid = call.reply.zxid();
    if (call.sentNanos < lastAnsweredNanos) {
      verdict.exercised(Promise.ORDERED);
    }
    for (; eventsSinceReply > 0; eventsSinceReply--) {
      verdict.exercised(Promise.EVENT_FIRST);
    }
    if (zxid < eventZxid || zxid < replyZxid + (call.isAcknowledgedWrite() ? 1 : 0)) {
      report(Promise.ORDERED, call, "came after " + position());
    }
    replyZxid = zxid;
    lastAnsweredNanos = call.answeredNanos;
    persistent.onReply(call);
    while (firstOwed() instanceof Held watch && watch.owed().zxid() <= zxid) {
      miss(watch, call, "came before the event for " + watch);
    }
    Watch.setBy(call.request, call.reply)
        .filter(watch -> !held.containsKey(watch) && !watch.path().equals("/"))
        .ifPresent(watch -> hold(new Held(watch, zxid, firstChange(watch, zxid), connection)));
  }

  private void onPong(Call ping) {
    long longAgoNanos = ping.sentNanos - 2 * IDLE_DELIVERY_NANOS;
    if (connection.handshakeNanos < longAgoNanos && isOverdue(longAgoNanos, ping)) {
      persistent.requireThrough(timeline.zxidSeenBy(longAgoNanos), ping);
    }
    if (firstOwed() instanceof Held watch) {
      long owedNanos =
          Math.max(connection.handshakeNanos, timeline.committedByNanos(watch.owed().zxid()));
      if (isOverdue(owedNanos, ping)) {
        miss(watch, ping, "was answered" + stuckBefore(ping) + ", and still no event for " + watch);
      }
    }
  }

  /** After an import, a node that came and went shows nothing. Any other change does. */
  private void miss(Held watch, Call call, String complaint) {
    if (isJudgedByItsNode(watch)
        && watch.owed().type() == EventType.CREATED
        && tree.changesFor(watch.watch().path(), false).stream()
            .filter(it -> it.type() == EventType.DELETED && it.zxid() > watch.owed().afterZxid())
            .anyMatch(it -> excuses.wasUnlogged(session, watch.zxid(), it))) {
      verdict.count("events missed across an import");
    } else {
      report(promiseOf(watch), call, complaint);
    }
    held.remove(watch.watch());
    stray(watch.watch());
  }

  private boolean isJudgedByItsNode(Held watch) {
    return watch.owed() != null && excuses.wasUnlogged(session, watch.zxid(), watch.owed());
  }

  private boolean isOverdue(long owedNanos, Call ping) {
    long fromNanos = excuses.deliveredByNanos(connection, Math.min(owedNanos, ping.sentNanos));
    return excuses.servingNanos(connection, fromNanos, ping.sentNanos) > IDLE_DELIVERY_NANOS;
  }

  /** Events wait their turn among the replies, so a request that starves holds them up. */
  private String stuckBefore(Call ping) {
    return connection.calls.stream()
        .filter(call -> call.sentNanos < ping.sentNanos)
        .filter(call -> call.reply == null || call.answeredNanos > ping.answeredNanos)
        .findFirst()
        .map(call -> " while " + call + " waited")
        .orElse("");
  }

  private void onEvent(Notice notice) {
    Event event = notice.event();
    List<Held> fired =
        Watch.firedBy(event).stream().filter(held::containsKey).map(held::remove).toList();
    boolean isRepeat = event.zxid() > 0 && !received.add(event);
    boolean isWanted = persistent.wants(event);
    if (isWanted && event.zxid() < 0 && excuses.hasImport()) {
      // It tells of a change that no persistent watch is owed.
      isWanted = false;
      if (fired.isEmpty()) {
        return;
      }
    }
    // An earlier connection, which had another login, may have had later events but not this one.
    boolean wasPassedOver =
        guards.isEverReserved(event.path()) && event.zxid() < eventZxidAtReconnect;
    if (isWanted && (persistent.onEvent(notice) || wasPassedOver) && fired.isEmpty()) {
      onRepeat(notice);
      return;
    }
    if (fired.isEmpty() && !isWanted) {
      onUnwantedEvent(notice, isRepeat);
      return;
    }
    inDoubt.removeAll(fired.stream().map(Held::watch).toList());
    eventsSinceReply++;
    verdict.exercised(Promise.ORDERED);
    long zxid = event.zxid();
    for (Held watch : fired) {
      checkIsOwed(notice, watch);
      if (connection.opened.kind() == ClientKind.OFFICIAL) {
        firedAtRelay.add(new Fired(watch, event));
      }
      if (event.zxid() <= 0
          && watch.owed() != null
          && watch.owed().isExact()
          && !isJudgedByItsNode(watch)) {
        zxid = watch.owed().zxid();
      }
    }
    if (zxid > 0 && (zxid <= replyZxid || zxid < eventZxid)) {
      report(Promise.ORDERED, notice, "is for zxid " + zxid + ", and came after " + position());
    }
    eventZxid = Math.max(eventZxid, zxid);
  }

  /**
   * Repeats are in order too. None may be of an event that the client has shown that it had, by the
   * zxid in its handshake.
   */
  private void onRepeat(Notice notice) {
    long zxid = notice.event().zxid();
    long shownZxid = Math.max(replyZxid, connection.handshake.getLastZxidSeen());
    if (zxid <= shownZxid || zxid < repeatZxid) {
      report(
          Promise.ORDERED,
          notice,
          "came after a reply at " + shownZxid + " and a repeat at " + repeatZxid);
    }
    repeatZxid = zxid;
  }

  /** Most clients ignore it, but Go shows it, and the promise is about the wire. */
  private void onUnwantedEvent(Notice notice, boolean isRepeat) {
    boolean resumed = connection != session.connections.getFirst();
    Watch stray =
        Watch.firedBy(notice.event()).stream().filter(strays::containsKey).findAny().orElse(null);
    if (isForced(notice)) {
      verdict.count("spent watches fired again for want of a list");
      persistent.checkHasACause(notice);
      onRepeat(notice);
    } else if (isRepeat || (stray == null && !notice.event().path().equals("/"))) {
      report(
          resumed ? Promise.RESUMABLE : Promise.EVENT_FIRST,
          notice,
          isRepeat ? "is a repeat" : "is for no watch that the session had");
    } else if (stray != null) {
      strays.computeIfPresent(stray, (_, count) -> count == 1 ? null : count - 1);
      verdict.count("events for stray watches");
    }
  }

  /** A server that cannot tell whether a watch is spent must fire it, or it might lose an event. */
  private boolean isForced(Notice notice) {
    return notice.event().zxid() > Math.max(replyZxid, connection.handshake.getLastZxidSeen())
        && connection.leftItsListInDoubtBy(notice.nanos())
        && (inDoubt.removeAll(Watch.firedBy(notice.event())) || onceAddedAWatchFor(notice.event()));
  }

  private boolean onceAddedAWatchFor(Event event) {
    return session.connections.stream()
        .takeWhile(it -> it != connection)
        .flatMap(it -> it.calls.stream())
        .filter(it -> it.request.op() == OpCode.ADD_WATCH)
        .anyMatch(it -> PersistentWatch.of(it.request).isFiredBy(event.type(), event.path()));
  }

  private void checkIsOwed(Notice notice, Held watch) {
    Event event = notice.event();
    Change owed = watch.owed();
    if (watch.connection() != connection) {
      verdict.exercised(Promise.RESUMABLE);
      countChangesUndoneWhileAway(watch);
    }
    boolean isOwed =
        owed != null
            && owed.type() == event.type()
            && (event.zxid() <= 0 || event.zxid() == owed.zxid());
    if (!isOwed && isJudgedByItsNode(watch)) {
      verdict.count("later changes told across an import");
    } else if (!isOwed) {
      report(promiseOf(watch), notice, "fired " + watch);
    }
  }

  /** These are what a server that only compares the present state gets wrong. */
  private void countChangesUndoneWhileAway(Held watch) {
    Change first = watch.owed();
    if (first == null || watch.watch().onChildren() || first.type() == EventType.DATA_CHANGED) {
      return;
    }
    Change second = firstChange(watch.watch(), first.zxid());
    if (second != null
        && second.type() != EventType.DATA_CHANGED
        && timeline.committedByNanos(second.zxid()) < connection.handshakeNanos) {
      verdict.count(
          first.type() == EventType.CREATED
              ? "create-then-delete while away"
              : "delete-then-create while away");
    }
  }

  private Change firstChange(Watch watch, long afterZxid) {
    List<Change> changes = tree.changesFor(watch.path(), watch.onChildren());
    for (int i = Search.firstAbove(changes, Change::zxid, afterZxid); i < changes.size(); i++) {
      if (changes.get(i).afterZxid() >= afterZxid) {
        return changes.get(i);
      }
    }
    return null;
  }

  /** The watch whose event is due soonest, or null. */
  private Held firstOwed() {
    while (!byDueZxid.isEmpty() && held.get(byDueZxid.peek().watch()) != byDueZxid.peek()) {
      byDueZxid.remove();
    }
    return byDueZxid.peek();
  }

  private void hold(Held watch) {
    held.put(watch.watch(), watch);
    everAsked.add(watch.watch());
    if (watch.owed() != null) {
      byDueZxid.add(watch);
    }
  }

  private void stray(Watch watch) {
    strays.merge(watch, 1, Integer::sum);
    everAsked.add(watch);
  }

  private Promise promiseOf(Held watch) {
    return watch.connection() == connection ? Promise.EVENT_FIRST : Promise.RESUMABLE;
  }

  private String position() {
    return "a reply at zxid " + replyZxid + " and an event at " + eventZxid;
  }

  private void report(Promise promise, Connection.Arrival arrival, String complaint) {
    verdict.violated(promise, Node.nanosOf(arrival), arrival + " " + complaint);
  }

  /** A watch, the zxid of the read that set it, and the first change after that, or null. */
  private record Held(Watch watch, long zxid, Change owed, Connection connection) {
    @Override
    public String toString() {
      return "the %s, set at zxid %d on connection %d and owed %s"
          .formatted(watch, zxid, connection.opened.connection(), owed == null ? "nothing" : owed);
    }
  }

  private record Fired(Held watch, Event event) {}
}
