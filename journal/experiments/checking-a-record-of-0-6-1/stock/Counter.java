// See fleet.py. These log in by Kerberos, and also use Curator's recipes and a recursive watch.
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.curator.framework.*;
import org.apache.curator.framework.recipes.cache.*;
import org.apache.curator.framework.recipes.leader.*;
import org.apache.curator.framework.recipes.locks.*;
import org.apache.curator.retry.*;
import org.apache.zookeeper.*;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.*;

public class Counter {
  static final String TO = System.getenv("CONNECT");
  static void say(Object it) { System.out.println(it); }

  static void plain(int i) throws Exception {
    String k = "/s/k" + i % 4;
    while (true) {
      var config = new ZKClientConfig();
      if (i % 2 == 1) config.setProperty("zookeeper.clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty");
      var z = new ZooKeeper(TO, 20000, e -> { if (e.getState().name().matches("Expired|AuthFailed")) say("EXPIRED " + e.getState()); }, config);
      var armed = new AtomicInteger(-1);
      var heard = ConcurrentHashMap.<Long>newKeySet();
      Watcher once = e -> { if (e.getPath() != null) { armed.set(-1); say("EVENT"); } };
      long since = 0;
      while (z.getState().isAlive()) {
        Thread.sleep(300 + 170 * i);
        try {
          if (since == 0) {
            long zxid = z.exists(z.create("/s/e/java", null, ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.EPHEMERAL_SEQUENTIAL), false).getCzxid();
            if (i >= 4) z.addWatch("/s", e -> { if (heard.add(e.getZxid()) && k.equals(e.getPath())) say("HEARD " + z.getSessionId() + " " + k + " " + e.getZxid()); }, AddWatchMode.PERSISTENT_RECURSIVE);
            since = z.exists(k, false).getMzxid();
          }
          var read = new CompletableFuture<Stat>();
          long from = since;
          z.getData(k, once, (rc, p, c, d, s) -> {
            if (rc == 0) {
              int was = armed.getAndSet(s.getVersion());
              if (was >= 0 && s.getVersion() > was) say("WRONG no event for " + k + " " + was + " " + s.getVersion());
              if (i >= 4 && s.getMzxid() > from && !heard.contains(s.getMzxid())) say("WRONG no persistent event for " + k + " " + s.getMzxid());
            } else say("ERROR " + rc);
            read.complete(s);
          }, null);
          if (read.get() != null) try {
            Stat s = z.setData(k, null, read.get().getVersion());
            say("ACK " + k + " " + s.getVersion() + " " + s.getMzxid());
          } catch (KeeperException.BadVersionException e) {
          } catch (KeeperException e) { say("UNKNOWN " + k + " " + e.code()); }
        } catch (KeeperException e) { say("ERROR " + e.code()); }
      }
    }
  }

  static void curator(int i) throws Exception {
    var c = CuratorFrameworkFactory.builder().connectString(TO).sessionTimeoutMs(20000).ensembleTracker(false).retryPolicy(new RetryForever(200)).build();
    c.getConnectionStateListenable().addListener((x, s) -> { if (s.name().equals("LOST")) say("EXPIRED Curator " + i); });
    c.start();
    var cache = CuratorCache.build(c, "/s/e");
    cache.start();
    var lock = new InterProcessMutex(c, "/s/locks/a/b");
    var latch = new LeaderLatch(c, "/s/latch");
    latch.start();
    while (true) try {
      lock.acquire();
      try {
        say("HOLD curator " + i);
        String mine = c.create().withProtection().withMode(CreateMode.EPHEMERAL).withACL(ZooDefs.Ids.CREATOR_ALL_ACL).forPath("/s/e/curator");
        c.sync().forPath("/");
        for (int n = 0; cache.get(mine).isEmpty(); n++) { Thread.sleep(100); if (n == 400) { say("WRONG the cache lacks " + mine); break; } }
        c.delete().quietly().guaranteed().forPath(mine);
      } finally { say("FREE curator " + i); lock.release(); }
    } catch (Exception e) { say("ERROR " + e); }
  }

  public static void main(String[] words) {
    for (int n = 0; n < 13; n++) {
      int i = n;
      new Thread(() -> { try { if (i < 8) plain(i); else curator(i); } catch (Exception e) { say("WRONG " + e); } }).start();
    }
  }
}
