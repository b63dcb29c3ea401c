package io.signalbox.bench.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The order in which one client tries the servers. A stock client shuffles its list once and then
 * goes round it. So a lost server's sessions scatter, and none tries a dead server a second time
 * before it has tried them all.
 */
final class ServerOrder {
  private final List<Integer> order;
  private int place;

  ServerOrder(int servers, int first, RandomGenerator random) {
    order = new ArrayList<>(IntStream.range(0, servers).boxed().toList());
    Collections.shuffle(order, random);
    place = order.indexOf(first);
  }

  int current() {
    return order.get(place);
  }

  void advance() {
    place = (place + 1) % order.size();
  }
}
