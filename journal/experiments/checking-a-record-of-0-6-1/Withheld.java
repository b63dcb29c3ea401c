import java.util.*;
import java.util.concurrent.*;
import org.apache.zookeeper.*;
import org.apache.zookeeper.data.*;

/** Takes the connect string of two servers. Exits with 1 if an event comes after a read that showed its change. CONTROL=1: an open ACL. */
public class Withheld {
  public static void main(String[] words) throws Exception {
    String[] servers = words[0].split(",");
    var log = new CopyOnWriteArrayList<String>();
    var owner = new ZooKeeper(words[0], 20000, e -> {});
    owner.addAuthInfo("digest", "owner:secret".getBytes());
    var reader = new ZooKeeper(servers[0], 20000, e -> {});
    String path = "/config" + System.nanoTime();
    reader.exists(path, e -> { if (e.getPath() != null) log.add("event " + e.getType() + " with zxid " + e.getZxid()); });
    owner.create(path, null, System.getenv("CONTROL") == null ? ZooDefs.Ids.CREATOR_ALL_ACL : ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    owner.setACL(path, ZooDefs.Ids.OPEN_ACL_UNSAFE, -1);
    owner.setData(path, new byte[1], -1);
    Thread.sleep(500);
    log.add("read with mzxid " + reader.exists(path, false).getMzxid());
    reader.updateServerList(servers[1]);
    for (int i = 0; i < 4; i++) {
      try {
        reader.exists(path, false);
      } catch (KeeperException.ConnectionLossException _) {
        // It is moving.
      }
      Thread.sleep(500);
    }
    System.out.println(log);
    System.exit(log.getLast().startsWith("event") ? 1 : 0);
  }
}
