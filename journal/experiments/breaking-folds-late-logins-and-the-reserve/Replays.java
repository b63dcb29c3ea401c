import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.zookeeper.*;
import org.apache.zookeeper.Watcher.Event.*;
import org.apache.zookeeper.data.*;

/** Stock listeners write during long replays over slow links that break. A proxy checks the order of the frames. */
public class Replays {
  static final List<ACL> OPEN = ZooDefs.Ids.OPEN_ACL_UNSAFE;
  static final AtomicInteger amid = new AtomicInteger(), breaks = new AtomicInteger(), wrong = new AtomicInteger();
  static volatile boolean ending;
  static String[] servers;
  static void wrong(int id, String what) { if (wrong.incrementAndGet() < 30) System.out.println("WRONG " + id + " 0 " + what); }

  static class Listener implements Watcher {
    final int id; final Random r; final ServerSocket port = new ServerSocket(0, 5, InetAddress.getLoopbackAddress()); final ZooKeeper zk;
    final Set<String> heard = ConcurrentHashMap.newKeySet(), fired = ConcurrentHashMap.newKeySet(), set = ConcurrentHashMap.newKeySet();
    volatile boolean refuses, up; volatile Socket link; volatile long lastEvent;
    Listener(int id) throws Exception {
      this.id = id; r = new Random(id);
      Thread.ofPlatform().start(() -> { while (true) try { relay(port.accept()); } catch (IOException e) {} });
      zk = new ZooKeeper("127.0.0.1:" + port.getLocalPort(), 30000, this);
      zk.addWatch("/s", this, AddWatchMode.PERSISTENT_RECURSIVE);
      // These make a list of several pieces.
      for (int i = 0; id % 4 == 3 && i < 1500; i++) zk.exists("/none-" + "x".repeat(200) + i, e -> {}, (a, b, c, d) -> {}, null);
      zk.exists("/", false);
    }
    void relay(Socket near) throws IOException {
      if (refuses) { near.close(); return; }
      link = near;
      Socket far = new Socket();
      far.setReceiveBufferSize(32768); far.setTcpNoDelay(true); near.setTcpNoDelay(true);
      far.connect(new InetSocketAddress("127.0.0.1", Integer.parseInt(servers[r.nextInt(servers.length)].split(":")[1])));
      Set<Integer> lists = ConcurrentHashMap.newKeySet();
      Thread.ofPlatform().start(() -> {
        try (near; far) {
          for (var in = new DataInputStream(near.getInputStream()); ; ) {
            int length = in.readInt();
            var b = java.nio.ByteBuffer.allocate(4 + length).putInt(length).put(in.readNBytes(length));
            if (b.getInt(8) == ZooDefs.OpCode.setWatches2 || b.getInt(8) == ZooDefs.OpCode.setWatches) lists.add(b.getInt(4));
            far.getOutputStream().write(b.array());
          }
        } catch (IOException e) {}
      });
      Thread.ofPlatform().start(() -> {
        try (near; far) {
          var in = new DataInputStream(new BufferedInputStream(far.getInputStream()));
          long event = 0, reply = 0;
          for (int n = 0; ; n++) {
            byte[] frame = new byte[4 + in.readInt()];
            in.readFully(frame, 4, frame.length - 4);
            var b = java.nio.ByteBuffer.wrap(frame).putInt(frame.length - 4);
            int xid = b.getInt(); long zxid = b.getLong();
            if (n > 0 && xid == -1) {
              if (zxid < event || zxid <= reply) wrong(id, "event " + zxid + " after event " + event + " and reply " + reply);
              event = zxid;
            } else if (lists.contains(xid)) {
              // The answer to a list may have the client's old zxid.
              reply = Math.max(reply, zxid);
            } else if (n > 0 && xid > 0) {
              if (zxid < event || zxid < reply) wrong(id, "reply " + zxid + " error " + b.getInt() + " after event " + event + " and reply " + reply);
              reply = zxid;
              if (newest.get() - zxid > 0 && n > 2000 && System.nanoTime() - lastEvent < 50_000_000) amid.incrementAndGet();
            }
            near.getOutputStream().write(frame);
            if (n % 20 == 0 && !ending) Thread.sleep(10);
          }
        } catch (Exception e) {}
      });
    }
    public void process(WatchedEvent e) {
      if (e.getState() == KeeperState.Expired) wrong(id, "expired");
      if (e.getType() == EventType.None) up = e.getState() == KeeperState.SyncConnected;
      else { heard.add(e.getPath().intern()); lastEvent = System.nanoTime(); }
    }
    void cut() throws IOException { link.close(); breaks.incrementAndGet(); }
    void play() {
      try {
        for (int n = 0; !ending; n++) {
          refuses = true; cut(); Thread.sleep(3000 + r.nextInt(6000)); refuses = false;
          while (!up) Thread.sleep(5);
          Thread.sleep(r.nextInt(3) * r.nextInt(500));
          int calls = 1 + r.nextInt(6);
          var done = new CountDownLatch(calls);
          for (int i = 0; i < calls; i++) {
            String path = "/s/own-" + id + "-" + n + "-" + i, once = "/once/" + id + "-" + n + "-" + i;
            switch (r.nextInt(6)) {
              case 0 -> zk.delete("/missing", -1, (rc, p, c) -> done.countDown(), null);
              case 1 -> zk.exists(once, e -> { if (e.getType() == EventType.NodeCreated) fired.add(once); }, (rc, p, c, s) -> { if (rc == -101) { set.add(once); toMake.add(once); } done.countDown(); }, null);
              case 2 -> zk.multi(List.of(Op.create(path, null, OPEN, CreateMode.EPHEMERAL), Op.check("/s", r.nextInt(2))), (rc, p, c, x) -> { if (rc == 0 && !heard.contains(path)) wrong(id, "reply before " + path); done.countDown(); }, null);
              default -> zk.create(path, null, OPEN, CreateMode.EPHEMERAL, (rc, p, c, x) -> { if (rc == 0 && !heard.contains(path)) wrong(id, "reply before " + path); done.countDown(); }, null);
            }
            if (r.nextInt(3) == 0) Thread.sleep(r.nextInt(300));
          }
          if (r.nextInt(3) == 0) Thread.sleep(r.nextInt(2000));
          else if (!done.await(60, TimeUnit.SECONDS)) wrong(id, "no reply for a minute");
        }
      } catch (Exception e) { wrong(id, e.toString()); }
    }
  }
  static final AtomicLong newest = new AtomicLong();
  static final Queue<String> toMake = new ConcurrentLinkedQueue<>();

  public static void main(String[] a) throws Exception {
    servers = a[0].split(",");
    ZooKeeper w = new ZooKeeper(a[0], 30000, e -> {});
    for (String p : List.of("/s", "/once")) w.create(p, null, OPEN, CreateMode.PERSISTENT);
    List<Listener> all = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(a[1]); i++) all.add(new Listener(i));
    var threads = all.stream().map(l -> Thread.ofPlatform().start(l::play)).toList();
    System.out.println("DONE");
    long end = System.nanoTime() + Long.parseLong(a[2]) * 1_000_000_000;
    for (int n = 0; threads.stream().anyMatch(Thread::isAlive) || !toMake.isEmpty(); ending = System.nanoTime() > end) {
      List<Op> ops = new ArrayList<>(List.of(Op.setData("/once", null, -1)));
      for (int i = 0; i < 40; i++) ops.add(Op.create("/s/" + "m".repeat(300) + n++, null, OPEN, CreateMode.PERSISTENT));
      while (toMake.poll() instanceof String p) ops.add(Op.create(p, null, OPEN, CreateMode.PERSISTENT));
      newest.set(((OpResult.SetDataResult) w.multi(ops).get(0)).getStat().getMzxid());
      Thread.sleep(ending ? 500 : 50);
    }
    Thread.sleep(3000);
    var made = new ArrayList<String>();
    for (String p : w.getEphemerals("/s")) made.add(p);
    for (Listener l : all) made.addAll(l.zk.getEphemerals("/s"));
    int own = made.size();
    for (int n = w.exists("/s", false).getNumChildren() - own; n-- > 0; ) made.add("/s/" + "m".repeat(300) + n);
    for (Listener l : all) {
      l.zk.sync("/"); Thread.sleep(100);
      long lacks = made.stream().filter(p -> !l.heard.contains(p)).count();
      if (lacks > 0 || !l.fired.containsAll(l.set)) wrong(l.id, "lacks " + lacks + ", fired " + l.fired.size() + " of " + l.set.size());
    }
    System.out.printf("SUM %d znodes, %d of the listeners' own, %d breaks, %d replies amid events, %d one-shot watches%nDONE%n", made.size(), own, breaks.get(), amid.get(), all.stream().mapToInt(l -> l.set.size()).sum());
    System.exit(0);
  }
}
