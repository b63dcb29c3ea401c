package io.signalbox.bench.survey;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;

/** The clients of one row, the znode under which they work, and their count of wrong answers. */
final class Crew implements AutoCloseable {
  /** The bytes of a value whose size is not the point. */
  static final int SMALL = 100;

  static final int PATIENCE_SECONDS = 60;

  private static final int NOISE_STARTS = 1 << 20;
  private static final byte[] NOISE = new byte[2 * NOISE_STARTS];

  static {
    new Random().nextBytes(NOISE);
  }

  interface Task<T> {
    void run(T subject) throws Exception;
  }

  /** Sends one call of a pipeline, and later says whether its answer was right. */
  interface Call {
    void send(int index, Consumer<Boolean> isRight);
  }

  private final List<String> servers;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Queue<AutoCloseable> opened = new ConcurrentLinkedQueue<>();
  private final List<Client> clients = new ArrayList<>();
  private final LongAdder wrong = new LongAdder();
  private String root = "";

  Crew(List<String> servers) {
    this.servers = servers;
  }

  /** Bytes that do not compress, and that begin with the number. */
  static byte[] value(int bytes, int number) {
    int from = Math.floorMod(number * 7919, NOISE_STARTS);
    byte[] value = Arrays.copyOfRange(NOISE, from, from + Math.max(Integer.BYTES, bytes));
    return ByteBuffer.wrap(value).putInt(number).array();
  }

  void open(int count) throws Exception {
    ZooKeeper[] sessions = new ZooKeeper[count];
    List<Integer> numbers = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      numbers.add(number);
    }
    inParallel(numbers, number -> sessions[number] = keep(connect(number)));
    root = sessions[0].create("/survey-", new byte[0], OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
    numbers.forEach(
        number -> clients.add(new Client(number, sessions[number], root + "/" + number)));
  }

  int size() {
    return clients.size();
  }

  String root() {
    return root;
  }

  ZooKeeper first() {
    return clients.getFirst().zk;
  }

  /** The clients are spread evenly over the servers. */
  String serverOf(int client) {
    return servers.get(client % servers.size());
  }

  ZooKeeper connect(int client) throws Exception {
    CountDownLatch connected = new CountDownLatch(1);
    ZooKeeper session = new ZooKeeper(serverOf(client), 30_000, _ -> connected.countDown());
    if (!connected.await(PATIENCE_SECONDS, SECONDS)) {
      session.close();
      throw new TimeoutException("no session on " + serverOf(client));
    }
    return session;
  }

  /** Has it closed when the row ends. */
  <T extends AutoCloseable> T keep(T resource) {
    opened.add(resource);
    return resource;
  }

  /** The stock client sleeps for 100 ms as it closes. */
  void closeAside(ZooKeeper session) {
    threads.execute(
        () -> {
          try {
            session.close();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Runs it for all clients at once. */
  void each(Task<Client> task) throws InterruptedException, ExecutionException {
    inParallel(clients, task);
  }

  /** A follower of ZooKeeper may not have heard what another client has prepared. */
  void syncAll() throws Exception {
    each(client -> client.zk.sync(root));
  }

  void createOwn(int bytes, List<ACL> acl) throws Exception {
    each(client -> client.zk.create(client.own, value(bytes, 0), acl, PERSISTENT));
  }

  /** Creates znodes in a pipeline. Each has its index as its value. */
  int createAll(ZooKeeper zk, IntFunction<String> path, int count, int bytes, List<ACL> acl)
      throws Exception {
    return pipeline(
        count,
        (index, isRight) ->
            zk.create(
                path.apply(index),
                value(bytes, index),
                acl,
                PERSISTENT,
                (code, asked, _, made) -> isRight.accept(code == 0 && made.equals(asked)),
                null));
  }

  /** Sends all the calls, waits for their answers, and gives their number. */
  int pipeline(int count, Call call) throws InterruptedException, TimeoutException {
    CountDownLatch left = new CountDownLatch(count);
    Consumer<Boolean> answered =
        isRight -> {
          check(isRight);
          left.countDown();
        };
    for (int index = 0; index < count; index++) {
      call.send(index, answered);
    }
    if (!left.await(PATIENCE_SECONDS, SECONDS)) {
      throw new TimeoutException(left.getCount() + " calls have no answer");
    }
    return count;
  }

  /** Gives one, for the operation whose answer that was. */
  int check(boolean isRight) {
    if (!isRight) {
      wrong.increment();
    }
    return 1;
  }

  long wrongAnswers() {
    return wrong.sum();
  }

  @Override
  public void close() throws ExecutionException {
    try (threads) {
      inParallel(List.copyOf(opened), AutoCloseable::close);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> void inParallel(List<T> subjects, Task<T> task)
      throws InterruptedException, ExecutionException {
    List<Callable<T>> calls = new ArrayList<>();
    for (T subject : subjects) {
      calls.add(
          () -> {
            task.run(subject);
            return subject;
          });
    }
    for (Future<T> result : threads.invokeAll(calls)) {
      result.get();
    }
  }
}
