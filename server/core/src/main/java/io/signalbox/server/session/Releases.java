package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * Finds the {@link OwnDeletes} among the calls of a connection that a limit delays, wherever they
 * are in its queue. Calls are numbered from the handshake on, and each is looked up once.
 */
final class Releases {
  private final StoreContext context;
  private final Connection connection;
  private final Runnable onFound;
  private final NavigableSet<Long> found = new TreeSet<>();
  private long firstUnseen;
  private boolean mayHaveUnseen = true;
  private boolean isLooking;

  Releases(StoreContext context, Connection connection, Runnable onFound) {
    this.context = context;
    this.connection = connection;
    this.onFound = onFound;
  }

  void noteDecoded(Call call) {
    mayHaveUnseen |= OwnDeletes.mayBeginWith(call);
  }

  /** Whether any that it has found is unanswered. */
  boolean areWaiting() {
    return !found.isEmpty() && found.last() >= connection.answeredCalls();
  }

  boolean isLooking() {
    return isLooking;
  }

  boolean isNext() {
    return found.contains(connection.answeredCalls());
  }

  /** The oldest calls, through the last release, given that one is waiting. */
  List<Call> withCallsAhead() {
    return callsThroughLast(_ -> true);
  }

  /** The same without the releases. */
  List<Call> callsAhead() {
    return callsThroughLast(number -> !found.contains(number));
  }

  private List<Call> callsThroughLast(LongPredicate isWanted) {
    List<Call> wanted = new ArrayList<>();
    Iterator<Call> calls = connection.calls();
    for (long number = connection.answeredCalls(); number <= found.last(); number++) {
      Call call = calls.next();
      if (isWanted.test(number)) {
        wanted.add(call);
      }
    }
    return wanted;
  }

  /** Looks up the deletes that have come since it last did. */
  void look() {
    if (isLooking || !mayHaveUnseen) {
      return;
    }
    Map<Long, Call> deletes = takeUnseen();
    if (deletes.isEmpty()) {
      return;
    }
    isLooking = true;
    Caller caller = new Caller(connection.liveness().session(), connection.credentials());
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            connection::isOpen,
            view ->
                deletes.entrySet().stream()
                    .filter(it -> OwnDeletes.count(List.of(it.getValue()), caller, view) > 0)
                    .map(Map.Entry::getKey)
                    .toList(),
            own -> {
              isLooking = false;
              found.headSet(connection.answeredCalls()).clear();
              found.addAll(own);
              if (!own.isEmpty()) {
                onFound.run();
              }
              connection.flush();
            });
  }

  private Map<Long, Call> takeUnseen() {
    Map<Long, Call> deletes = new LinkedHashMap<>();
    Iterator<Call> calls = connection.calls();
    long number = connection.answeredCalls();
    for (int nodes = 0; calls.hasNext() && nodes < OwnDeletes.MAX_NODES; number++) {
      Call call = calls.next();
      if (number >= firstUnseen && OwnDeletes.mayBeginWith(call)) {
        deletes.put(number, call);
        nodes += OwnDeletes.nodesOf(call);
      }
    }
    firstUnseen = number;
    mayHaveUnseen = calls.hasNext();
    return deletes;
  }
}
