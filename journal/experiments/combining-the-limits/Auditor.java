import java.util.*;
import java.util.concurrent.*;
import org.apache.zookeeper.*;

/**
 * Stock Java clients that each own an ephemeral, and write to it now and then.
 * Arguments: servers, count, timeout in seconds, pause in milliseconds (0: they only ping; negative: they do not wait for replies), the origin of the times, a name,
 * and perhaps a path on which each keeps a persistent watch.
 */
public class Auditor implements Watcher {
  static double origin;
  static String name;
  static boolean waits, audits;
  final int no;
  final CountDownLatch connected = new CountDownLatch(1);
  ZooKeeper zk;
  String path;
  volatile boolean busy;
  final Map<String, Integer> due = new HashMap<>();
  long newest;

  /** Events and replies come on one thread, so each read must show just the changes that were told. */
  void listen(String top) throws Exception {
    zk.addWatch(top, event -> {
      if (event.getPath() != null && event.getZxid() > newest) {
        newest = event.getZxid();
        due.computeIfPresent(event.getPath(), (p, version) -> version + 1);
      }
    }, AddWatchMode.PERSISTENT_RECURSIVE);
    audits = top.equals("/a");
  }

  void audit() {
    zk.exists("/a/" + new Random().nextInt(50), false, (code, p, c, stat) -> {
      if (code == 0 && due.put(p, stat.getVersion()) instanceof Integer told && told != stat.getVersion()) {
        System.out.printf("WRONG %s %.2f %d %s has %d, and the events say %d%n", name, now(), no, p, stat.getVersion(), told);
      }
    }, null);
  }

  Auditor(int no) {
    this.no = no;
  }

  static double now() {
    return System.currentTimeMillis() / 1e3 - origin;
  }

  public void process(WatchedEvent event) {
    if (event.getType() == Event.EventType.None && connected.getCount() == 0) {
      System.out.printf("STATE %s %.2f %d %s%n", name, now(), no, event.getState());
    }
    if (event.getState() == Event.KeeperState.SyncConnected) {
      connected.countDown();
    }
  }

  void write() {
    if (!(busy && waits) && zk.getState().isAlive()) {
      busy = true;
      double began = now();
      if (audits) {
        audit();
      }
      zk.setData(path, new byte[20], -1, (code, p, c, stat) -> {
        busy = false;
        if (waits && now() - began > 1) {
          System.out.printf("SLOW %s %.2f %d %.2f %d%n", name, now(), no, now() - began, code);
        }
      }, null);
    }
  }

  public static void main(String[] a) throws Exception {
    ((ch.qos.logback.classic.Logger) org.slf4j.LoggerFactory.getLogger("ROOT")).setLevel(ch.qos.logback.classic.Level.toLevel(System.getenv("CLIENT_LOG"), ch.qos.logback.classic.Level.OFF));
    origin = Double.parseDouble(a[4]);
    name = a[5];
    int pause = Math.abs(Integer.parseInt(a[3]));
    waits = Integer.parseInt(a[3]) > 0;
    List<Auditor> all = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(a[1]); i++) {
      Auditor w = new Auditor(i);
      w.zk = new ZooKeeper(a[0], 1000 * Integer.parseInt(a[2]), w);
      w.connected.await();
      w.path = w.zk.create("/" + name + "-", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL_SEQUENTIAL);
      if (a.length > 6) {
        w.listen(a[6]);
      }
      all.add(w);
    }
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    for (Auditor w : pause > 0 ? all : List.<Auditor>of()) {
      timer.scheduleAtFixedRate(w::write, new Random().nextInt(pause), pause, TimeUnit.MILLISECONDS);
    }
    System.out.println("DONE");
    System.in.read();
    Runtime.getRuntime().halt(0);
  }
}
