import java.util.Random;
import org.apache.zookeeper.*;

/** Watching SERVER SESSIONS PATHS. Two sessions in three have a recursive watch too. */
class Watching {
  public static void main(String[] args) throws Exception {
    for (int s = 0; s < Integer.parseInt(args[1]); s++) {
      int session = s;
      new Thread(() -> run(args[0], session, Integer.parseInt(args[2]))).start();
    }
  }

  static void run(String server, int session, int paths) {
    Random random = new Random();
    try {
      ZooKeeper client = new ZooKeeper(server, 6000, event -> {});
      client.addAuthInfo("digest", "u:p".getBytes());
      for (int n = 0; ; n++) {
        if (session % 3 < 2 && n % 20 == 0 && n < 100) {
          client.addWatch("/w", AddWatchMode.PERSISTENT_RECURSIVE, (rc, at, it) -> {}, null);
        }
        int i = n < paths ? n : random.nextInt(paths);
        String path = "/w/" + (i % 4 == 0 ? "c" : "d") + i + "x".repeat(i < 40 ? 0 : 400);
        if (i % 4 == 0) {
          client.getChildren(path, true, (AsyncCallback.ChildrenCallback) (rc, at, it, all) -> {}, null);
        } else {
          client.exists(path, true, (rc, at, it, stat) -> {}, null);
        }
        Thread.sleep(n < paths ? 5 : session % 3 == 1 ? 2000 : 30);
      }
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }
}
