import static org.apache.zookeeper.CreateMode.*;
import static org.apache.zookeeper.ZooDefs.Ids.*;

import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import org.apache.curator.framework.*;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.*;
import org.apache.zookeeper.data.*;

/** Closed loops on the stock Java client. time-wide.sh starts it, and time-wide.md has the figures. */
class TimeWide {
  /** One client's n-th round. Returns how many operations that was. */
  interface Round { int run(int client, int n) throws Exception; }

  static final double WARM = Double.parseDouble(System.getenv().getOrDefault("WARM", "1.5"));
  static final double TIMED = Double.parseDouble(System.getenv().getOrDefault("TIMED", "2"));
  static final AtomicLong wrong = new AtomicLong();
  static final List<AutoCloseable> opened = new ArrayList<>();
  static String[] servers;
  static List<String[]> nodes;
  static ZooKeeper[] zk;
  static String root;

  public static void main(String[] args) throws Exception {
    servers = args[0].split(",");
    nodes = args[1].lines().map(line -> line.split(" ")).toList();
    for (String name : Arrays.copyOfRange(args, 2, args.length)) {
      String[] words = name.split(":");
      int[] n = Arrays.copyOf(Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray(), 3);
      try {
        zk = new ZooKeeper[n[0]];
        each(n[0], (c, _) -> { zk[c] = connect(c); return 0; });
        opened.addAll(List.of(zk));
        root = zk[0].create("/w", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
        time(name, prepare(words[0], n[1], n[2]));
      } catch (Exception e) {
        System.out.println(name + " FAILED " + e);
      }
      each(opened.size(), (c, _) -> { opened.get(c).close(); return 0; });
      opened.clear();
    }
    System.exit(0);
  }

  /** A workload is NAME:CLIENTS:A:B. */
  static Round prepare(String name, int a, int b) throws Exception {
    switch (name) {
      case "warm" -> {
        Round set = prepare("set", 100, 0), get = gets(100), create = prepare("create", 100, 0);
        long end = System.nanoTime() + a * 1_000_000_000L;
        each(zk.length, (c, _) -> {
          for (int n = 0; System.nanoTime() < end; n++) { set.run(c, n); get.run(c, n); create.run(c, n); }
          return 0;
        });
        return get;
      }
      case "set" -> { owns(a, OPEN_ACL_UNSAFE); return sets(a); } // A bytes
      case "get" -> { owns(a, OPEN_ACL_UNSAFE); return gets(a); }
      case "mix" -> { // nine gets to a set
        Round set = prepare("set", a, 0), get = gets(a);
        return (c, n) -> n % 10 == 0 ? set.run(c, n / 10) : get.run(c, n);
      }
      case "create" -> { // and delete, under one parent
        return (c, n) -> {
          String path = own(c) + "-" + n;
          check(zk[c].create(path, value(a, n), OPEN_ACL_UNSAFE, PERSISTENT).equals(path));
          zk[c].delete(path, 0);
          return 2;
        };
      }
      case "deep" -> { // the same, A levels down
        for (int i = 0; i < a; i++) root = zk[0].create(root + "/level-" + i, null, OPEN_ACL_UNSAFE, PERSISTENT);
        return prepare("pcreate", 100, b);
      }
      case "counter" -> { // conditional sets of one node
        zk[0].setData(root, value(8, 1), 0);
        return (c, _) -> {
          for (Stat stat = new Stat(); ; ) {
            check(ByteBuffer.wrap(zk[c].getData(root, false, stat)).getInt() == stat.getVersion());
            try { zk[c].setData(root, value(8, stat.getVersion() + 1), stat.getVersion()); return 1; }
            catch (KeeperException.BadVersionException _) { /* another was first */ }
          }
        };
      }
      case "pset", "pget", "aclset", "aclget" -> { // A bytes, B at a time
        List<ACL> acl = new ArrayList<>(OPEN_ACL_UNSAFE);
        if (name.startsWith("acl")) {
          for (int c = 0; c < zk.length; c++) zk[c].addAuthInfo("digest", ("user" + c + ":secret").getBytes());
          acl = new ArrayList<>(CREATOR_ALL_ACL);
          for (int i = 0; i < 4; i++) acl.addFirst(new ACL(ZooDefs.Perms.ALL, new Id("ip", "10." + i + ".0.0/16")));
        }
        fill(a, b, acl);
        if (name.endsWith("set")) return (c, n) -> pipeline(b, (i, done) -> zk[c].setData(own(c) + "/" + i, value(a, i), -1,
            (rc, _, _, stat) -> done.accept(rc == 0 && stat.getVersion() == n + 1), null));
        return (c, _) -> pipeline(b, (i, done) -> zk[c].getData(own(c) + "/" + i, false,
            (rc, _, _, data, _) -> done.accept(rc == 0 && Arrays.equals(data, value(a, i))), null));
      }
      case "pcreate" -> { // B creates at a time, and then their deletes
        owns(8, OPEN_ACL_UNSAFE);
        return (c, _) -> creates(c, own(c), a, b, OPEN_ACL_UNSAFE)
            + pipeline(b, (i, done) -> zk[c].delete(own(c) + "/" + i, 0, (rc, _, _) -> done.accept(rc == 0), null));
      }
      case "beside" -> { // the same, beside a client that sets two large nodes each second
        ZooKeeper other = connect(0);
        String path = other.create(root + "/large", null, OPEN_ACL_UNSAFE, PERSISTENT);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        timer.scheduleAtFixedRate(() -> { for (int i = 0; i < 2; i++) other.setData(path, value(300_000, i), -1, null, null); }, 0, 1, TimeUnit.SECONDS);
        opened.addAll(List.of(timer, other));
        return prepare("pcreate", a, b);
      }
      case "multi", "multiget" -> { // B operations of A bytes
        fill(a, b, OPEN_ACL_UNSAFE);
        boolean reads = name.endsWith("get");
        return (c, n) -> {
          List<OpResult> results = zk[c].multi(ops(b, i -> reads ? Op.getData(own(c) + "/" + i) : Op.setData(own(c) + "/" + i, value(a, i), n)));
          for (int i = 0; i < b; i++) check(reads ? Arrays.equals(((OpResult.GetDataResult) results.get(i)).getData(), value(a, i))
              : ((OpResult.SetDataResult) results.get(i)).getStat().getVersion() == n + 1);
          return b;
        };
      }
      case "multicreate" -> {
        owns(8, OPEN_ACL_UNSAFE);
        return (c, _) -> zk[c].multi(ops(b, i -> Op.create(own(c) + "/" + i, value(a, i), OPEN_ACL_UNSAFE, PERSISTENT))).size()
            + zk[c].multi(ops(b, i -> Op.delete(own(c) + "/" + i, 0))).size();
      }
      case "list", "count", "wide" -> { // a directory of A children
        creates(0, root, 100, a, OPEN_ACL_UNSAFE);
        for (ZooKeeper client : zk) client.sync(root);
        if (name.equals("wide")) return prepare("create", 100, 0);
        return (c, _) -> check(a == (name.equals("list") ? zk[c].getChildren(root, false).size() : zk[c].getAllChildrenNumber(root)));
      }
      case "persistent" -> { // B sets at a time, which A recursive watchers must hear
        Round sets = prepare("pset", 100, b);
        Semaphore[] heard = new Semaphore[zk.length];
        Arrays.setAll(heard, _ -> new Semaphore(0));
        for (int w = 0; w < a; w++) {
          ZooKeeper watcher = connect(w);
          opened.add(watcher);
          watcher.sync(root);
          watcher.addWatch(root, e -> { if (e.getPath() != null) heard[Integer.parseInt(e.getPath().split("/")[2])].release(); }, AddWatchMode.PERSISTENT_RECURSIVE);
        }
        return (c, n) -> sets.run(c, n) * check(heard[c].tryAcquire(a * b, 20, TimeUnit.SECONDS));
      }
      case "watch" -> { // B new watches at a time, each fired by a create
        owns(8, OPEN_ACL_UNSAFE);
        return (c, n) -> {
          String parent = zk[c].create(own(c) + "/" + n, null, OPEN_ACL_UNSAFE, PERSISTENT);
          Semaphore heard = new Semaphore(0);
          pipeline(b, (i, done) -> zk[c].exists(parent + "/" + i, _ -> heard.release(), (rc, _, _, _) -> done.accept(rc == -101), null));
          return creates(c, parent, a, b, OPEN_ACL_UNSAFE) * check(heard.tryAcquire(b, 20, TimeUnit.SECONDS));
        };
      }
      case "cache" -> { // a new session reads and watches A nodes, B at a time
        creates(0, root, 100, a, OPEN_ACL_UNSAFE);
        return (c, _) -> {
          ZooKeeper reader = connect(c);
          for (int from = 0; from < a; from += b) {
            int first = from;
            pipeline(b, (i, done) -> reader.getData(root + "/" + (first + i), true,
                (rc, _, _, data, _) -> done.accept(rc == 0 && Arrays.equals(data, value(100, first + i))), null));
          }
          return a * closeLater(reader);
        };
      }
      case "churn" -> { // a session that makes one ephemeral
        return (c, n) -> {
          ZooKeeper brief = connect(c);
          brief.create(own(c) + "-" + n, null, OPEN_ACL_UNSAFE, EPHEMERAL);
          return closeLater(brief);
        };
      }
      case "lock" -> { // A locks
        InterProcessMutex[] locks = new InterProcessMutex[zk.length];
        AtomicIntegerArray holders = new AtomicIntegerArray(a);
        for (int c = 0; c < zk.length; c++) {
          CuratorFramework curator = CuratorFrameworkFactory.builder().connectString(servers[c % servers.length])
              .ensembleTracker(false).retryPolicy(new RetryOneTime(100)).build();
          curator.start();
          opened.add(curator);
          locks[c] = new InterProcessMutex(curator, root + "/" + c % a);
        }
        return (c, _) -> {
          locks[c].acquire();
          check(holders.incrementAndGet(c % a) == 1);
          Thread.yield();
          holders.decrementAndGet(c % a);
          locks[c].release();
          return 1;
        };
      }
      default -> throw new IllegalArgumentException(name);
    }
  }

  static Round sets(int bytes) { return (c, n) -> check(zk[c].setData(own(c), value(bytes, n + 1), -1).getVersion() == n + 1); }

  static Round gets(int bytes) {
    return (c, _) -> {
      Stat stat = new Stat();
      return check(Arrays.equals(zk[c].getData(own(c), false, stat), value(bytes, stat.getVersion())));
    };
  }

  static String own(int client) { return root + "/" + client; }

  static void owns(int bytes, List<ACL> acl) throws Exception {
    each(zk.length, (c, _) -> zk[c].create(own(c), value(bytes, 0), acl, PERSISTENT).length());
  }

  static void fill(int bytes, int count, List<ACL> acl) throws Exception {
    owns(8, acl);
    each(zk.length, (c, _) -> creates(c, own(c), bytes, count, acl));
  }

  static int creates(int c, String parent, int bytes, int count, List<ACL> acl) throws Exception {
    return pipeline(count, (i, done) -> zk[c].create(parent + "/" + i, value(bytes, i), acl, PERSISTENT, (rc, _, _, _) -> done.accept(rc == 0), null));
  }

  static List<Op> ops(int count, IntFunction<Op> op) { return java.util.stream.IntStream.range(0, count).mapToObj(op).toList(); }

  static int pipeline(int count, BiConsumer<Integer, Consumer<Boolean>> call) throws Exception {
    CountDownLatch left = new CountDownLatch(count);
    for (int i = 0; i < count; i++) call.accept(i, right -> { check(right); left.countDown(); });
    if (!left.await(30, TimeUnit.SECONDS)) throw new TimeoutException();
    return count;
  }

  static final byte[] NOISE = new byte[1 << 21];
  static { new Random().nextBytes(NOISE); }

  static byte[] value(int bytes, int number) {
    int from = number * 7919 & 0xfffff;
    return ByteBuffer.wrap(Arrays.copyOfRange(NOISE, from, from + bytes)).putInt(number).array();
  }

  static int check(boolean right) {
    if (!right) wrong.incrementAndGet();
    return 1;
  }

  static ZooKeeper connect(int client) throws Exception {
    CountDownLatch up = new CountDownLatch(1);
    ZooKeeper session = new ZooKeeper(servers[client % servers.length], 30_000, _ -> up.countDown());
    if (!up.await(30, TimeUnit.SECONDS)) throw new TimeoutException();
    return session;
  }

  /** The client sleeps for 100 ms when it closes. */
  static int closeLater(ZooKeeper session) {
    THREADS.submit(() -> { session.close(); return 0; });
    return 1;
  }

  static final ExecutorService THREADS = Executors.newCachedThreadPool();

  static void each(int clients, Round round) throws Exception {
    List<Callable<Integer>> calls = new ArrayList<>();
    for (int c = 0; c < clients; c++) { int client = c; calls.add(() -> round.run(client, 0)); }
    for (Future<Integer> result : THREADS.invokeAll(calls)) result.get();
  }

  static void time(String name, Round round) throws Exception {
    int[] rounds = new int[zk.length];
    for (boolean timed : new boolean[] {false, true}) {
      LongAdder count = new LongAdder();
      Queue<Long> spans = new ConcurrentLinkedQueue<>();
      if (timed) profile("start,event=cpu,interval=1ms,threads", name);
      Map<String, Long> before = cpu();
      long began = System.nanoTime(), end = began + (long) ((timed ? TIMED : WARM) * 1e9);
      each(zk.length, (c, _) -> {
        for (long at; (at = System.nanoTime()) < end; spans.add(System.nanoTime() - at)) count.add(round.run(c, rounds[c]++));
        return 0;
      });
      if (!timed) continue;
      double seconds = (System.nanoTime() - began) / 1e9, ops = count.sum();
      double[] micros = new double[2];
      cpu().forEach((thread, nanos) -> micros[thread.startsWith("store") ? 1 : 0] += (nanos - before.getOrDefault(thread, 0L)) / 1e3 / ops);
      profile("stop,collapsed,threads", name);
      long[] sorted = spans.stream().mapToLong(span -> span).sorted().toArray();
      System.out.printf("%-24s %7.0f/s round %7.2f %7.2f ms cpu %7.1f %7.1f us wrong %d%n", name, ops / seconds,
          sorted[sorted.length / 2] / 1e6, sorted[(int) (sorted.length * 0.99)] / 1e6, micros[0], micros[1], wrong.getAndSet(0));
    }
  }

  /** The nanoseconds of each of the nodes' threads, but for the compilers. */
  static Map<String, Long> cpu() throws Exception {
    Map<String, Long> used = new HashMap<>();
    for (String[] node : nodes) {
      for (java.io.File task : new java.io.File("/proc/" + node[1] + "/task").listFiles()) {
        try {
          if (Files.readString(task.toPath().resolve("comm")).contains("Compiler")) continue;
          used.put(node[0] + task, Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]));
        } catch (java.io.IOException _) { /* the thread has ended */ }
      }
    }
    return used;
  }

  /** With PROFILER naming libasyncProfiler.so, leaves stacks of the first nodes in the working directory. */
  static void profile(String options, String name) throws Exception {
    if (System.getenv("PROFILER") == null) return;
    each(nodes.size(), (i, _) -> !nodes.get(i)[0].endsWith("-1") ? 0 : new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd",
        nodes.get(i)[1], "JVMTI.agent_load", System.getenv("PROFILER"),
        "\"" + options + ",file=" + Path.of(name + "." + nodes.get(i)[0]).toAbsolutePath() + "\"").start().waitFor());
  }
}
