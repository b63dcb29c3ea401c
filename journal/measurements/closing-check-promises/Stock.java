import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;

/** Stock.java SERVERS STOP_FILE: Curator's share of the work that stock.py checks. */
void main(String[] args) {
  for (int i = 0; i < 4; i++) {
    new Thread(() -> work(args[0], Path.of(args[1]))).start();
  }
}

void work(String servers, Path stop) {
  try (var curator = CuratorFrameworkFactory.newClient(servers, 20_000, 5000, new RetryForever(200))) {
    curator.start();
    var mutex =
        new InterProcessMutex(curator, "/stock/curator-lock") {
          String own() {
            return getLockPath();
          }
        };
    while (!Files.exists(stop)) {
      long sent = System.nanoTime();
      String written = "None";
      try {
        if (mutex.acquire(2, TimeUnit.SECONDS)) {
          try {
            // The bare handle does not retry. While its node is there, nobody else may have written.
            var zk = curator.getZookeeperClient().getZooKeeper();
            int version = zk.exists("/stock/curator-count", false).getVersion();
            Thread.sleep(10);
            zk.multi(List.of(Op.check(mutex.own(), 0), Op.setData("/stock/curator-count", null, version)));
            say("held", "curator-count", sent, version);
            sent = System.nanoTime();
            written = "a";
            var pair = zk.multi(List.of(Op.setData("/stock/a", null, -1), Op.setData("/stock/b", null, -1)));
            var a = ((OpResult.SetDataResult) pair.get(0)).getStat();
            var b = ((OpResult.SetDataResult) pair.get(1)).getStat();
            say("set", "a", sent, a.getVersion());
            say(a.getVersion() == b.getVersion() && a.getMzxid() == b.getMzxid() ? "pair" : "WRONG", "b", sent, 0);
          } finally {
            mutex.release();
          }
        }
      } catch (KeeperException.BadVersionException twoHolders) {
        say("WRONG", "curator-count", sent, "two_holders");
      } catch (Exception failure) {
        failure.printStackTrace();
        say(failure instanceof KeeperException ? "failed" : "WRONG", written, sent, failure.getClass().getSimpleName());
      }
    }
  }
}

void say(String what, String key, long sent, Object value) {
  IO.println("curator %s %s %d %d %s".formatted(what, key, sent, System.nanoTime(), value));
}
