package io.signalbox.server.txn;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The transactions of one {@link Lane} on one loop. Clients take turns, and the lane has room for
 * twice what one of them may take. So one that floods it delays nobody else.
 */
final class LaneQueue {
  private static final int CLIENTS_AT_FULL_RATE = 2;

  private final Lane lane;
  private final CommitTime commitTime;

  /** Those that have work here, which the connections and the expirer bound. */
  private final Map<String, Client> clients = new HashMap<>();

  /** Those whose work waits, in the order of their turns. */
  private final Deque<Client> turns = new ArrayDeque<>();

  private int underWay;

  private static final class Client {
    private final Deque<Runnable> waiting = new ArrayDeque<>(2);
    private int underWay;
  }

  LaneQueue(Lane lane, CommitTime commitTime) {
    this.lane = lane;
    this.commitTime = commitTime;
  }

  void add(String name, Runnable start) {
    Client client = clients.computeIfAbsent(name, _ -> new Client());
    if (client.waiting.isEmpty()) {
      turns.add(client);
    }
    client.waiting.add(start);
  }

  boolean hasWaiting() {
    return !turns.isEmpty();
  }

  /** Starts all that there is room for. */
  void start() {
    int room = lane.room(commitTime);
    for (int passed = 0; passed < turns.size() && underWay < CLIENTS_AT_FULL_RATE * room; ) {
      Client client = turns.remove();
      Runnable next = client.underWay < room ? client.waiting.remove() : null;
      if (!client.waiting.isEmpty()) {
        turns.add(client);
      }
      if (next == null) {
        passed++;
      } else {
        passed = 0;
        client.underWay++;
        underWay++;
        next.run();
      }
    }
  }

  void leave(String name) {
    underWay--;
    clients.computeIfPresent(
        name, (_, client) -> --client.underWay == 0 && client.waiting.isEmpty() ? null : client);
  }
}
