import java.util.*;
import java.util.concurrent.*;
import org.apache.zookeeper.*;

/**
 * Stock Java clients whose every write creates a znode of its own, so that each effect can be looked up.
 * Arguments as for Auditor. With a positive pause a client has one call at a time, after a random pause of up to that.
 * A line of input stops the writes, and checks them.
 */
public class Refusals {
  static final int TIMEOUT = -7;
  static double origin;
  static String name;
  static volatile boolean stopped;
  static final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  final List<Integer> codes = new ArrayList<>();
  final Set<String> told = new HashSet<>();
  ZooKeeper zk;
  String home;
  int sent, sentAtRefusal, gaps;

  static void say(String kind, String text) {
    System.out.printf("%s %s %.2f %s%n", kind, name, System.currentTimeMillis() / 1e3 - origin, text);
  }

  synchronized void write(int pause) {
    if (stopped || sent - codes.size() > 400) return;
    int no = sent++;
    long began = System.nanoTime();
    String path = home + "/" + no;
    if (no % 3 == 0) {
      zk.multi(List.of(Op.check(home, -1), Op.create(path, null, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT)), (code, p, c, r) -> answered(no, code, began, pause), null);
    } else {
      zk.create(path, null, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, (code, p, c, n) -> answered(no, code, began, pause), null);
    }
  }

  synchronized void answered(int no, int code, long began, int pause) {
    if (no != codes.size()) say("WRONG", home + " answered out of turn " + no);
    if (code == TIMEOUT && no >= sentAtRefusal) {
      sentAtRefusal = sent;
      say("REFUSED", "%s after %.2f s with %d waiting".formatted(home, (System.nanoTime() - began) / 1e9, sent - no));
    }
    if (code == 0 && no < sentAtRefusal) gaps++;
    if (code == 0 && !told.contains(home + "/" + no) && !codes.contains(-4)) say("WRONG", home + " no event before the reply " + no);
    codes.add(code);
    if (pause > 0) timer.schedule(() -> write(pause), new Random().nextInt(pause), TimeUnit.MILLISECONDS);
  }

  synchronized void event(WatchedEvent event) {
    if (event.getPath() != null) told.add(event.getPath());
    else if (event.getState() != Watcher.Event.KeeperState.SyncConnected) say("STATE", "0 " + event.getState());
  }

  public static void main(String[] a) throws Exception {
    ((ch.qos.logback.classic.Logger) org.slf4j.LoggerFactory.getLogger("ROOT")).setLevel(ch.qos.logback.classic.Level.OFF);
    origin = Double.parseDouble(a[4]);
    name = a[5];
    int pause = Integer.parseInt(a[3]);
    List<Refusals> all = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(a[1]); i++) {
      Refusals r = new Refusals();
      r.zk = new ZooKeeper(a[0], 1000 * Integer.parseInt(a[2]), r::event);
      all.add(r);
    }
    for (Refusals r : all) {
      r.home = r.zk.create("/" + name + "-", null, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL);
      r.zk.addWatch(r.home, AddWatchMode.PERSISTENT_RECURSIVE);
      long first = new Random().nextInt(Math.abs(pause));
      if (pause > 0) timer.schedule(() -> r.write(pause), first, TimeUnit.MILLISECONDS);
      else timer.scheduleAtFixedRate(() -> r.write(pause), first, -pause, TimeUnit.MILLISECONDS);
    }
    System.out.println("DONE");
    System.in.read();
    stopped = true;
    Map<String, Integer> sums = new TreeMap<>();
    for (Refusals r : all) {
      Set<String> there = null;
      for (int tries = 0; there == null && tries < 5 && r.zk.getState().isAlive(); tries++) {
        try {
          there = new HashSet<>(r.zk.getChildren(r.home, false));
        } catch (KeeperException e) {
          sums.merge("list " + e.code(), 1, Integer::sum);
        }
      }
      synchronized (r) {
        for (int no = 0; there != null && no < r.codes.size(); no++) {
          int code = r.codes.get(no);
          sums.merge("code " + code, 1, Integer::sum);
          if (code != -4 && (code == 0) != there.contains("" + no)) say("WRONG", r.home + "/" + no + " had " + code);
        }
        sums.merge("done behind a refusal, and sent before it was known", r.gaps, Integer::sum);
      }
    }
    say("TALLY", sums.toString());
    System.out.println("DONE");
    System.in.read();
  }
}
