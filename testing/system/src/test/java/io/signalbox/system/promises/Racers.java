package io.signalbox.system.promises;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/** Four stock clients, dealt out to the servers, each of which waits for its every answer. */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
final class Racers implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 20_000;

  private static final int CLIENTS = 4;
  private static final Duration HEAT = Duration.ofMillis(300);
  private static final long MAX_PAUSE_NANOS = 2_000_000;

  private final List<String> servers;
  private final List<ZooKeeper> clients = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** What one client does again and again. */
  interface Move {
    void make(ZooKeeper client) throws Exception;
  }

  Racers(List<String> servers) throws IOException {
    this.servers = servers;
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(new ZooKeeper(servers.get(i % servers.size()), TIMEOUT_MILLIS, _ -> {}));
    }
  }

  /** The one that makes this move of the next race. */
  ZooKeeper client(int move) {
    return clients.get(move);
  }

  String anyServer() {
    return servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
  }

  void changePlaces() {
    Collections.shuffle(clients);
  }

  /** Each move has a client. All end with the first that throws, and a wrong answer goes first. */
  void race(Move... moves) throws Exception {
    long endNanos = System.nanoTime() + HEAT.toNanos();
    AtomicBoolean isOver = new AtomicBoolean();
    List<Future<?>> running = new ArrayList<>();
    for (Move move : moves) {
      ZooKeeper client = clients.get(running.size());
      running.add(
          threads.submit(
              () -> {
                try {
                  do {
                    move.make(client);
                  } while (!isOver.get() && System.nanoTime() - endNanos < 0);
                } finally {
                  isOver.set(true);
                }
                return null;
              }));
    }
    KeeperException lost = null;
    for (Future<?> each : running) {
      try {
        each.get();
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof KeeperException cause && isLoss(cause))) {
          throw new AssertionError(failure.getCause());
        }
        lost = cause;
      }
    }
    if (lost != null) {
      throw lost;
    }
  }

  /** Whether it is what a fault may cause, and so no wrong answer. */
  static boolean isLoss(KeeperException failure) {
    return switch (failure.code()) {
      case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED -> true;
      default -> false;
    };
  }

  /** For up to about the time of a write, so that the next call may meet any step of another's. */
  static void pause() {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_PAUSE_NANOS));
  }

  @Override
  public void close() throws InterruptedException {
    threads.shutdownNow();
    for (ZooKeeper client : clients) {
      client.close();
    }
  }
}
