import java.io.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;
import org.apache.zookeeper.*;
import org.apache.zookeeper.data.*;

/** Stock clients for breaking-the-standby.py: record CONNECT, fill CONNECT ROOT MB, dump CONNECT, or one small command. */
class Clients {
  static final List<ACL> OPEN = ZooDefs.Ids.OPEN_ACL_UNSAFE;
  static String connect;

  static class Client extends ZooKeeper {
    int port;
    Client(int timeout, CountDownLatch up) throws Exception {
      super(connect, timeout, e -> { if (e.getState() == Watcher.Event.KeeperState.SyncConnected) up.countDown(); });
      if (up.await(5, TimeUnit.SECONDS) && testableRemoteSocketAddress() instanceof InetSocketAddress it) port = it.getPort();
    }
  }

  interface Job { void run(Client zk) throws Exception; }

  static Client open(int timeout) throws Exception {
    while (true) {
      Client zk = new Client(timeout, new CountDownLatch(1));
      if (zk.port != 0) return zk;
      zk.close();
    }
  }

  static long now() { return System.currentTimeMillis(); }

  static void log(String kind, Client zk, long sent, Object... more) {
    StringBuilder line = new StringBuilder(kind + " " + zk.port + " " + zk.getSessionId() + " " + sent + " " + now());
    for (Object it : more) line.append(' ').append(it);
    System.out.println(line);
  }

  static void loop(int timeout, int pause, Job job) {
    new Thread(() -> {
      for (Client zk = null; ; ) try {
        Thread.sleep(pause);
        if (zk == null || !zk.getState().isAlive()) zk = open(timeout);
        job.run(zk);
      } catch (KeeperException e) { log("error", zk, now(), e.code());
      } catch (Exception e) { e.printStackTrace(); }
    }).start();
  }

  static void make(Client zk, String... paths) throws Exception {
    for (String p : paths) if (zk.exists(p, false) == null) zk.create(p, "0".getBytes(), OPEN, CreateMode.PERSISTENT);
  }

  static void record(Client first) throws Exception {
    make(first, "/w", "/lock", "/eph");
    for (int i = 0; i < 8; i++) {
      String w = "/w/" + i;
      make(first, w, w + "/a", w + "/b", w + "/log");
      int[] n = {0};
      loop(10000, 10, zk -> {
        byte[] v = ("" + ++n[0]).getBytes();
        long t = now();
        var r = zk.multi(List.of(Op.setData(w + "/a", v, -1), Op.create(w + "/log/e", v, OPEN, CreateMode.PERSISTENT_SEQUENTIAL), Op.setData(w + "/b", v, -1)));
        log("write", zk, t, w, n[0], ((OpResult.CreateResult) r.get(1)).getPath(), ((OpResult.SetDataResult) r.get(0)).getStat().getMzxid());
      });
      loop(10000, 20, zk -> {
        long t = now();
        var r = zk.multi(List.of(Op.getData(w + "/a"), Op.getData(w + "/b")));
        log("read", zk, t, w, new String(((OpResult.GetDataResult) r.get(0)).getData()), new String(((OpResult.GetDataResult) r.get(1)).getData()));
      });
      // A holder that meets an error trusts its lock for T from its last answered request, and never lets go by itself elsewhere.
      String lock = "/lock/" + i % 4;
      loop(12000, 150, zk -> {
        Stat s = new Stat();
        long t = now();
        try { zk.create(lock, null, OPEN, CreateMode.EPHEMERAL, s); }
        catch (KeeperException.NodeExistsException e) {
          s = zk.exists(lock, false);
          if (s == null || s.getEphemeralOwner() != zk.getSessionId()) return;
        }
        log("hold", zk, t, lock, s.getCzxid(), zk.getSessionTimeout());
        Thread.sleep(100);
        t = now();
        Stat again = zk.exists(lock, false);
        if (again == null || again.getCzxid() != s.getCzxid()) { log("stolen", zk, t, lock); return; }
        log("release", zk, t, lock, s.getCzxid());
        zk.delete(lock, -1);
      });
    }
    for (int timeout : new int[] {6000, 12000, 20000}) loop(timeout, 100, zk -> {
      String p = "/eph/" + zk.getSessionId();
      long t = now();
      if (zk.exists(p, false) == null) zk.create(p, null, OPEN, CreateMode.EPHEMERAL);
      log("alive", zk, t, zk.getSessionTimeout());
    });
    loop(10000, 100, zk -> { long t = now(); log("members", zk, t, zk.getChildren("/eph", false).toArray()); });
  }

  static void fill(Client zk, String root, int megabytes) throws Exception {
    Random random = new Random(1);
    make(zk, root, root + "/many", root + "/e", root + "/ü 日本", root + "/q");
    zk.create(root + "/null", null, OPEN, CreateMode.PERSISTENT);
    zk.create(root + "/empty", new byte[0], OPEN, CreateMode.PERSISTENT);
    zk.create(root + "/box", null, OPEN, CreateMode.CONTAINER);
    zk.create(root + "/used", null, OPEN, CreateMode.CONTAINER);
    make(zk, root + "/used/child");
    zk.setACL(root + "/empty", ZooDefs.Ids.READ_ACL_UNSAFE, -1);
    for (int size : new int[] {20_000, 900_000, megabytes * 400_000, megabytes * 1_000_000}) {
      byte[] v = new byte[size];
      random.nextBytes(v);
      zk.create(root + "/big" + size, v, OPEN, CreateMode.PERSISTENT);
      zk.create(root + "/shrunk" + size, v, OPEN, CreateMode.PERSISTENT);
      random.nextBytes(v);
      zk.setData(root + "/big" + size, v, -1);
      zk.setData(root + "/shrunk" + size, Arrays.copyOf(v, size / 3), -1);
    }
    zk.multi(List.of(Op.delete(root + "/big20000", -1), Op.create(root + "/big20000", new byte[3], OPEN, CreateMode.PERSISTENT),
        Op.setData(root + "/big20000", new byte[30000], -1), Op.setData(root + "/big20000", null, -1)));
    List<Op> ops = new ArrayList<>();
    for (int i = 0; i < 12000; i++) ops.add(Op.create(root + "/many/" + i, null, OPEN, CreateMode.PERSISTENT));
    try { zk.multi(ops); } catch (KeeperException e) { System.out.println("large multi: " + e); }
    try (Client owner = open(20000)) {
      for (int j = 0; j < 10; j++) owner.multi(Collections.nCopies(1000, Op.create(root + "/e/", null, OPEN, CreateMode.EPHEMERAL_SEQUENTIAL)));
    }
    make(zk, root + "/q/1");
    StatsTrack quota = new StatsTrack();
    quota.setCountHardLimit(4);
    org.apache.zookeeper.cli.SetQuotaCommand.createQuota(zk, root + "/q", quota);
    Thread.sleep(1500);
    make(zk, root + "/q/2");
  }

  static void dump(Client zk, List<String> paths) throws Exception {
    List<String> parents = Collections.synchronizedList(new ArrayList<>());
    Semaphore room = new Semaphore(200);
    for (String path : paths) {
      room.acquire();
      zk.getData(path, false, (rc, p, _, d, s) -> {
        if (rc == 0) {
          System.out.println(String.join("\t", p, d == null ? "null" : d.length < 99 && !p.contains("big") ? new String(d).replace("\n", " ") : d.length + "#" + Arrays.hashCode(d), s.toString().strip()));
          if (s.getNumChildren() > 0) parents.add(p);
        } else if (rc != -101) System.err.println("dump: " + p + " " + rc);
        room.release();
      }, null);
    }
    room.acquire(200);
    for (String p : parents) dump(zk, zk.getChildren(p, false).stream().map(c -> (p.equals("/") ? "" : p) + "/" + c).toList());
  }

  public static void main(String[] a) throws Exception {
    connect = a[1];
    Client zk = open(20000);
    switch (a[0]) {
      case "record" -> { record(zk); zk.close(); return; }
      case "fill" -> fill(zk, a[2], Integer.parseInt(a[3]));
      case "dump" -> dump(zk, List.of("/"));
      case "deleteall" -> ZKUtil.deleteRecursive(zk, a[2], 1000);
      case "probe" -> {
        int made = 0;
        try { for (; made < 9; made++) { zk.create(a[2] + "/q/p" + made, null, OPEN, CreateMode.PERSISTENT); Thread.sleep(300); } }
        catch (KeeperException e) { System.out.print(e.code()); }
        zk.delete(a[2] + "/used/child", -1);
        Thread.sleep(7000);
        System.out.println(" after " + made + " (want 1); containers " + (zk.exists(a[2] + "/box", false) != null) + " " + (zk.exists(a[2] + "/used", false) == null) + "; below " + zk.getAllChildrenNumber(a[2]));
      }
      default -> make(zk, a[2]);
    }
    zk.close();
    System.exit(0);
  }
}
