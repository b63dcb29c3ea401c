import java.util.*;
import java.util.concurrent.*;
import org.apache.zookeeper.*;
import org.apache.zookeeper.Watcher.Event.*;
import org.apache.zookeeper.data.*;

/** Stock listeners of many kinds reconnect minutes after their events. Each replay is compared with the writer's record. */
public class Folds {
  record Truth(long zxid, EventType type, String path, boolean secret) {}
  static final List<Truth> truth = new ArrayList<>();
  static final long T0 = System.nanoTime();
  static double now() { return (System.nanoTime() - T0) / 1e9; }
  static long hash(long zxid, EventType type, String path) { return zxid * 0x9E3779B97F4A7C15L + path.hashCode() * 31L + type.ordinal(); }
  static class Zk extends ZooKeeper {
    Zk(String servers, Watcher w) throws Exception { super(servers, 30000, w); }
    long last() { return cnxn.getLastZxid(); }
  }
  static class Epoch { long after; double at = now(); long[] got = new long[64]; int n; }
  static class Listener implements Watcher {
    final int id; final Zk zk; final Map<String, Long> since = new ConcurrentHashMap<>(); final List<Epoch> epochs = new ArrayList<>(List.of(new Epoch()));
    volatile boolean expired; final Deque<Double> breaks = new ArrayDeque<>();
    Listener(int id, String servers) throws Exception { this.id = id; zk = new Zk(servers, this); }
    boolean has(int bit) { return (id >> bit & 1) == 1; }
    void watch(String path) throws Exception {
      zk.addWatch(path, this, path.equals("/p") ? AddWatchMode.PERSISTENT : AddWatchMode.PERSISTENT_RECURSIVE);
      since.put(path, zk.last());
    }
    public synchronized void process(WatchedEvent e) {
      if (e.getType() == EventType.None) {
        expired |= e.getState() == KeeperState.Expired;
        if (e.getState() == KeeperState.Disconnected) { epochs.add(new Epoch()); epochs.getLast().after = zk.last(); }
        return;
      }
      Epoch p = epochs.getLast();
      if (p.n == p.got.length) p.got = Arrays.copyOf(p.got, p.n * 3 / 2);
      p.got[p.n++] = hash(e.getZxid(), e.getType(), e.getPath());
    }
    synchronized String check() {
      List<Truth> owed = truth.stream().filter(t -> (!t.secret || has(0)) && since.entrySet().stream().anyMatch(w -> t.zxid > w.getValue() && (t.path + "/").startsWith(w.getKey() + "/"))).toList();
      int reached = 0;
      for (Epoch p : epochs) {
        int i = 0;
        while (i < owed.size() && owed.get(i).zxid <= p.after) i++;
        if (i > reached) return "a reply passed " + (i - reached) + " events before " + p.at;
        for (int k = 0; k < p.n; k++, i++) {
          Truth t = i < owed.size() ? owed.get(i) : null;
          if (t == null || hash(t.zxid, t.type, t.path) != p.got[k]) {
            long got = p.got[k];
            return "connection of %.0f s after %d, event %d of %d: owed %s, got %s".formatted(p.at, p.after, k, p.n, t, truth.stream().filter(x -> hash(x.zxid, x.type, x.path) == got).findFirst());
          }
        }
        repeated += Math.max(0, Math.min(i, reached) - (i - p.n)); checked += p.n; reached = Math.max(reached, i);
      }
      return expired ? "expired" : reached < owed.size() ? "lacks the last " + (owed.size() - reached) : null;
    }
  }
  static long repeated, checked;

  /** A link of 10 kB/s for the first three minutes, so that its listener is rounds behind. */
  static String slow(String server) throws Exception {
    var port = new java.net.ServerSocket(0, 5, java.net.InetAddress.getLoopbackAddress());
    Thread.ofPlatform().start(() -> {
      while (true) try (var near = port.accept(); var far = new java.net.Socket()) {
        far.setReceiveBufferSize(16384);
        far.connect(new java.net.InetSocketAddress("127.0.0.1", Integer.parseInt(server.split(":")[1])));
        Thread.ofPlatform().start(() -> { try (far) { near.getInputStream().transferTo(far.getOutputStream()); } catch (Exception e) {} });
        byte[] bytes = new byte[3000];
        for (int n; (n = far.getInputStream().read(bytes)) > 0; Thread.sleep(now() < 180 ? n / 10 : 0)) near.getOutputStream().write(bytes, 0, n);
      } catch (Exception e) {}
    });
    return "127.0.0.1:" + port.getLocalPort();
  }

  public static void main(String[] a) throws Exception {
    int count = Integer.parseInt(a[1]), seconds = Integer.parseInt(a[2]);
    Random r = new Random(Long.parseLong(a[3]));
    Zk w = new Zk(a[0], e -> {});
    w.addAuthInfo("digest", "alice:x".getBytes());
    List<ACL> open = ZooDefs.Ids.OPEN_ACL_UNSAFE, secret = ZooDefs.Ids.CREATOR_ALL_ACL, wide = new ArrayList<>(secret);
    for (int i = 0; i < 60; i++) wide.add(new ACL(1, new Id("digest", "user" + i + ":aaaaaaaaaaaaaaaaaaaaaaaaaaa=")));
    for (String p : "/a /a/x /b /p /q /own /mark /noise".split(" ")) w.create(p, null, open, CreateMode.PERSISTENT);
    List<Listener> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Listener l = new Listener(i, i % 64 < 32 && i % 7 == 0 ? slow(a[0].split(",")[1]) : a[0]);
      all.add(l);
      w.create("/own/" + i, null, open, CreateMode.PERSISTENT);
      if (l.has(0)) l.zk.addAuthInfo("digest", "alice:x".getBytes());
      l.watch("/a");
      if (l.has(1)) l.watch("/b");
      if (l.has(2)) l.watch("/own/" + i);
      if (l.has(3)) { l.watch("/a/x"); l.watch("/p"); }
      if (l.has(4)) l.watch("/q");
      r.doubles(1 + r.nextInt(2), 150, seconds).sorted().forEach(l.breaks::add);
    }
    // Others' changes keep the shared feed busy, so that it is trimmed early.
    String noise = w.create("/noise/" + "n".repeat(4000), null, open, CreateMode.PERSISTENT);
    for (int i = 0; i < 10; i++) new Zk(a[0], e -> {}).addWatch("/noise", AddWatchMode.PERSISTENT_RECURSIVE);
    System.out.println("DONE");
    int n = 0, turn = 0;
    List<Truth> live = new ArrayList<>();
    while (now() < seconds) {
      int phase = (int) now() / 15;
      boolean burst = phase % 6 < 3 && turn++ % 2 == 0;
      int size = burst && r.nextInt(25) == 0 ? 1800 : burst ? r.nextInt(80) : r.nextInt(3);
      List<Op> ops = new ArrayList<>(List.of(Op.setData("/mark", null, -1)));
      for (int i = 0; i < 10; i++) w.setData(noise, null, -1, (rc, p, c, x) -> {}, null);
      List<Truth> made = new ArrayList<>();
      if (r.nextBoolean()) { ops.add(Op.setData("/p", null, -1)); made.add(new Truth(0, EventType.NodeDataChanged, "/p", false)); }
      for (int i = 0; i < size; i++) {
        if (!live.isEmpty() && r.nextInt(3) == 0) {
          Truth t = live.removeLast();
          ops.add(Op.delete(t.path, -1)); made.add(new Truth(0, EventType.NodeDeleted, t.path, t.secret));
          continue;
        }
        String dir = !burst && r.nextBoolean() ? (r.nextInt(20) == 0 ? "/q" : "/own/" + r.nextInt(count)) : new String[] {"/a", "/a", "/a/x", "/b"}[r.nextInt(4)];
        List<ACL> acl = phase % 3 == 1 && r.nextInt(200) == 0 ? secret : phase == 7 && dir.equals("/b") && r.nextInt(100) == 0 ? wide : open;
        String path = dir + "/member-of-the-rack-" + n++;
        ops.add(Op.create(path, null, acl, CreateMode.PERSISTENT)); made.add(new Truth(0, EventType.NodeCreated, path, acl != open)); live.add(made.getLast());
      }
      long zxid;
      Stat before = null;
      while (true) {
        try {
          Stat mark = w.exists("/mark", false);
          if (before != null && mark.getVersion() > before.getVersion()) { zxid = mark.getMzxid(); break; }
          before = mark;
          zxid = ((OpResult.SetDataResult) w.multi(ops).get(0)).getStat().getMzxid();
          break;
        } catch (KeeperException.ConnectionLossException e) { Thread.sleep(200); }
      }
      for (Truth t : made) truth.add(new Truth(zxid, t.type, t.path, t.secret));
      for (Listener l : all) {
        if (l.has(5) && !l.since.containsKey("/b") && now() > 10 + l.id % 32) l.watch("/b");
        if (!l.breaks.isEmpty() && now() > l.breaks.peek()) { l.breaks.pop(); l.zk.getTestable().closeSocket(); }
      }
      Thread.sleep(100);
    }
    Thread.sleep(15000);
    for (Listener l : all) if (l.check() instanceof String fault) System.out.println("WRONG " + l.id + " 0 " + fault);
    System.out.printf("SUM %d changes, %d events, %d of them repeats, %d connections%nDONE%n", truth.size(), checked, repeated, all.stream().mapToInt(l -> l.epochs.size()).sum());
    System.exit(0);
  }
}
