package io.signalbox.bench.survey;

import static io.signalbox.bench.survey.Crew.PATIENCE_SECONDS;
import static io.signalbox.bench.survey.Crew.SMALL;
import static io.signalbox.bench.survey.Crew.value;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;

/**
 * The shape of ClickHouse's load. Each client is one of a table's two replicas, and has a thousand
 * parts. A multi checks the table's metadata, adds a part, drops the oldest, and appends to the log
 * that the replicas share. A read gets a part, or lists them all.
 *
 * <p>Calls leave at random times, whatever is unanswered, and are timed from when they were due. A
 * session's calls take effect in order, so the right answer to each is known as it is sent.
 */
final class ClickHouseLoad implements Load {
  private static final int PARTS = 1000;
  private static final int REPLICAS = 2;
  private static final int LOG_ENTRY_BYTES = 200;

  /** A service that falls behind then shows as a lower rate, and not as a full heap. */
  private static final int MAX_UNANSWERED = 64;

  /** Of nine calls. The other four get a part. */
  private static final int MULTIS = 3;

  private static final int LISTINGS = 2;
  private static final int CALLS = 9;

  private final Crew crew;
  private final double meanGapNanos;
  private final Replica[] replicas;

  private ClickHouseLoad(Crew crew, int rate) {
    this.crew = crew;
    meanGapNanos = 1e9 * crew.size() / rate;
    replicas = new Replica[crew.size()];
  }

  static Load prepare(Crew crew, int rate) throws Exception {
    ClickHouseLoad load = new ClickHouseLoad(crew, rate);
    int tables = Math.ceilDiv(crew.size(), REPLICAS);
    for (String below : List.of("", "/log", "/metadata")) {
      crew.createAll(
          crew.first(), table -> load.tableOf(table) + below, tables, SMALL, OPEN_ACL_UNSAFE);
    }
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    crew.each(client -> load.replicas[client.number] = load.new Replica(client));
    return load;
  }

  @Override
  public void drive(Client client, long endNanos, Answers answers) throws Exception {
    Replica replica = replicas[client.number];
    Semaphore room = new Semaphore(MAX_UNANSWERED);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long dueNanos = System.nanoTime();
    while (true) {
      dueNanos += (long) (meanGapNanos * random.nextExponential());
      if (dueNanos - endNanos >= 0 || System.nanoTime() - endNanos >= 0) {
        break;
      }
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      await(room, 1);
      long due = dueNanos;
      replica.send(
          random.nextInt(CALLS),
          isRight -> {
            answers.add(crew.check(isRight), due);
            room.release();
          });
    }
    await(room, MAX_UNANSWERED);
  }

  private static void await(Semaphore room, int calls) throws Exception {
    if (!room.tryAcquire(calls, PATIENCE_SECONDS, SECONDS)) {
      throw new TimeoutException("a call has no answer");
    }
  }

  private String tableOf(int table) {
    return crew.root() + "/table-" + table;
  }

  private static String nameOf(int part) {
    return "202701_" + part + "_" + part + "_0";
  }

  private final class Replica {
    private final Client client;
    private final String table;

    /** Its entries in the log that it has yet to delete. */
    private final Queue<String> logged = new ConcurrentLinkedQueue<>();

    private int oldest;
    private Names parts = Names.NONE;

    Replica(Client client) throws Exception {
      this.client = client;
      table = tableOf(client.number / REPLICAS);
      crew.createAll(client.zk, this::pathOf, PARTS, SMALL, OPEN_ACL_UNSAFE);
      for (int part = 0; part < PARTS; part++) {
        parts = parts.with(nameOf(part));
      }
    }

    void send(int lot, Consumer<Boolean> isRight) {
      if (lot < MULTIS) {
        commitPart(isRight);
      } else if (lot < MULTIS + LISTINGS) {
        Names expected = parts;
        client.zk.getChildren(
            client.own,
            false,
            (code, _, _, names, _) -> isRight.accept(code == 0 && Names.of(names).equals(expected)),
            null);
      } else {
        int part = oldest + ThreadLocalRandom.current().nextInt(PARTS);
        client.zk.getData(
            pathOf(part),
            false,
            (_, _, _, data, _) -> isRight.accept(Arrays.equals(data, value(SMALL, part))),
            null);
      }
    }

    private void commitPart(Consumer<Boolean> isRight) {
      int part = oldest + PARTS;
      List<Op> ops = new ArrayList<>();
      ops.add(
          Op.create(
              table + "/log/log-",
              value(LOG_ENTRY_BYTES, part),
              OPEN_ACL_UNSAFE,
              PERSISTENT_SEQUENTIAL));
      ops.add(Op.check(table + "/metadata", 0));
      ops.add(Op.create(pathOf(part), value(SMALL, part), OPEN_ACL_UNSAFE, PERSISTENT));
      ops.add(Op.delete(pathOf(oldest), 0));
      String done = logged.poll();
      if (done != null) {
        ops.add(Op.delete(done, 0));
      }
      parts = parts.with(nameOf(part)).without(nameOf(oldest++));
      client.zk.multi(
          ops,
          (code, _, _, results) -> {
            if (code == 0) {
              logged.add(((OpResult.CreateResult) results.getFirst()).getPath());
            }
            isRight.accept(code == 0 && results.size() == ops.size());
          },
          null);
    }

    private String pathOf(int part) {
      return client.own + "/" + nameOf(part);
    }
  }
}
