import static org.apache.zookeeper.CreateMode.*;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import module java.base;
import org.apache.zookeeper.*;
import org.apache.zookeeper.KeeperException.*;
import org.apache.zookeeper.Watcher.Event.*;
import org.apache.zookeeper.data.*;

// The official client. It takes one order a line, and answers each with a line that ends in "ok" or "FAILED".
final List<String> wrong = new CopyOnWriteArrayList<>();
final List<ZooKeeper> sessions = new ArrayList<>();
final List<User> users = new ArrayList<>();
final List<Thread> threads = new ArrayList<>();
final LongAdder moves = new LongAdder(), repeats = new LongAdder(), refusals = new LongAdder();
final int QUOTA = 20;
volatile boolean rests;
String servers;

void main(String[] arguments) throws Exception {
  servers = arguments[0];
  for (String line; (line = IO.readln()) != null; ) {
    String[] order = line.split(" ");
    String result = "";
    try {
      switch (order[0]) {
        case "fill" -> fill(order[1], Integer.parseInt(order[2]));
        case "churn" -> {
          for (int i = 0; i < 100; i++) {
            try {
              sessions.getFirst().setData("/first/odd", new byte[1_000_000], -1);
            } catch (SystemErrorException | QuotaExceededException _) {
              Thread.sleep(1000); // A small store is full until it drops the overwritten values.
            }
          }
        }
        case "walk" -> walk(order[1]);
        case "use" -> use();
        case "rest" -> result = rest();
        case "probe" -> probe(order[1]);
        case "move" -> {
          servers = order[1];
          for (ZooKeeper session : sessions) session.updateServerList(servers);
        }
        case "alive" -> {
          for (ZooKeeper session : sessions) {
            String path = "/alive-" + session.getSessionId();
            check(insist(() -> session.exists(path, false)).getEphemeralOwner() == session.getSessionId(), path);
          }
          result = sessions.size() + " sessions";
        }
        default -> throw new IllegalArgumentException(line);
      }
    } catch (Exception failure) {
      wrong.add(failure.toString());
    }
    IO.println(order[0] + " " + result + (wrong.isEmpty() ? " ok" : " " + wrong.stream().limit(8).toList() + " FAILED"));
    wrong.clear();
  }
  System.exit(0);
}

void check(boolean holds, String what) {
  if (!holds) wrong.add(what);
}

<T> T insist(Callable<T> call) throws Exception {
  for (long end = System.nanoTime() + 120_000_000_000L; ; Thread.sleep(20)) {
    try {
      return call.call();
    } catch (ConnectionLossException lost) {
      if (System.nanoTime() > end) throw lost;
    }
  }
}

ZooKeeper connect(String login) throws Exception {
  var session = new ZooKeeper(servers, 30_000, event -> {
    if (event.getState() == KeeperState.Disconnected) moves.increment();
    check(event.getState() != KeeperState.Expired, "a session expired");
  });
  session.addAuthInfo("digest", login.getBytes());
  insist(() -> session.exists("/", false));
  return session;
}

ZooKeeper connectForGood() throws Exception {
  ZooKeeper session = connect("super:secret");
  session.create("/alive-" + session.getSessionId(), null, OPEN_ACL_UNSAFE, EPHEMERAL);
  sessions.add(session);
  return session;
}

void limit(ZooKeeper zk, String path) throws Exception {
  // As zkCli's setquota does it.
  String quota = "/zookeeper/quota";
  for (String name : path.substring(1).split("/")) quota = zk.create(quota + "/" + name, null, OPEN_ACL_UNSAFE, PERSISTENT);
  zk.create(quota + "/zookeeper_limits", ("count=-1,bytes=-1=;byteHardLimit=-1;countHardLimit=" + QUOTA).getBytes(), OPEN_ACL_UNSAFE, PERSISTENT);
  zk.create(quota + "/zookeeper_stats", "count=0,bytes=0".getBytes(), OPEN_ACL_UNSAFE, PERSISTENT);
}

void fill(String root, int bulk) throws Exception {
  ZooKeeper zk = connectForGood();
  Random random = new Random(root.hashCode());
  BiFunction<Integer, Integer, byte[]> bytes = (least, spread) -> {
    byte[] data = new byte[least + random.nextInt(spread)];
    random.nextBytes(data);
    return data;
  };
  for (String path : List.of("", "/bulk", "/odd", "/queue", "/quota")) zk.create(root + path, null, OPEN_ACL_UNSAFE, PERSISTENT);
  for (int i = 0; i < bulk; i += 200) {
    List<Op> steps = new ArrayList<>();
    for (int j = i; j < i + 200; j++) steps.add(Op.create(root + "/bulk/" + j, bytes.apply(0, 4000), OPEN_ACL_UNSAFE, PERSISTENT));
    if (i > 0) steps.addAll(List.of(Op.delete(root + "/bulk/" + (i - 1), 0), Op.setData(root + "/bulk/" + (i - 2), bytes.apply(0, 90), 0)));
    zk.multi(steps);
  }
  byte[] all = new byte[256];
  for (int i = 0; i < 256; i++) all[i] = (byte) i;
  byte[] ones = new byte[70_000];
  Arrays.fill(ones, (byte) -1);
  List<byte[]> values = Arrays.asList(null, new byte[0], new byte[1], all, ones, new byte[100_000], bytes.apply(1_000_000, 1), bytes.apply(9_990, 20));
  Id ann = new Id("digest", org.apache.zookeeper.server.auth.DigestAuthenticationProvider.generateDigest("ann:pw"));
  List<List<ACL>> acls = Stream.of(
          OPEN_ACL_UNSAFE, List.of(new ACL(31, ann)), List.of(new ACL(1, new Id("world", "anyone")), new ACL(6, new Id("ip", "10.0.0.0/8"))),
          List.of(new ACL(16, new Id("sasl", "zoë@EXAMPLE.COM")), new ACL(0, ann), new ACL(9, new Id("x509", "CN=billing"))),
          IntStream.range(0, 200).mapToObj(i -> new ACL(i % 32, new Id("ip", "10.1.0." + i))).toList())
      .<List<ACL>>map(ArrayList::new).toList();
  int n = 0;
  for (String name : List.of("a", "a b", "a.", "...", "é", "e\u0301", "日本語", "\uffef", "%2F\\\"'<&>", "keeper", "0000000001", "x".repeat(3000))) {
    zk.create(root + "/odd/" + name, null, OPEN_ACL_UNSAFE, PERSISTENT);
    for (int i = 0; i < values.size(); i++, n++) {
      String path = zk.create(root + "/odd/" + name + "/" + i, values.get(i), acls.get(n % 5), PERSISTENT);
      if (n % 3 == 0) zk.setData(path, values.get(n % 7), 0);
      if (n % 7 == 0) zk.setACL(path, acls.get((n + 1) % 5), 0);
    }
  }
  String deep = root;
  for (int i = 0; i < 100; i++) deep = zk.create(deep + "/d", all, OPEN_ACL_UNSAFE, PERSISTENT);
  for (int i = 0; i < 30; i++) {
    String job = zk.create(root + "/queue/", all, OPEN_ACL_UNSAFE, i % 5 == 0 ? EPHEMERAL_SEQUENTIAL : PERSISTENT_SEQUENTIAL);
    if (i % 3 == 2) zk.delete(job, -1);
  }
  zk.create(root + "/secret", all, acls.get(1), PERSISTENT);
  zk.create(root + "/ttl", all, OPEN_ACL_UNSAFE, PERSISTENT_WITH_TTL, new Stat(), 86_400_000);
  zk.create(root + "/container", null, OPEN_ACL_UNSAFE, CONTAINER);
  zk.create(root + "/container/child", null, OPEN_ACL_UNSAFE, PERSISTENT);
  limit(zk, root + "/quota");
  for (int i = 1; i < QUOTA; i++) zk.create(root + "/quota/" + i, all, OPEN_ACL_UNSAFE, PERSISTENT);
}

// What a walk cannot show: the next name, that the ACL and the quota bind, and that a container still is one.
void probe(String root) throws Exception {
  try (ZooKeeper zk = connect("bob:pw")) {
    String job = zk.create(root + "/queue/", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
    check(job.compareTo(root + "/queue/0000000029") > 0, "a name came again: " + job);
    check(zk.exists(job, false).getCzxid() > zk.exists(root + "/quota/19", false).getCzxid(), "zxids fell");
    try {
      zk.getData(root + "/secret", false, null);
      wrong.add("the ACL is open");
    } catch (NoAuthException _) {
      zk.addAuthInfo("digest", "ann:pw".getBytes());
      zk.getData(root + "/secret", false, null);
    }
    try {
      wrong.add("past the quota: " + zk.create(root + "/quota/more", null, OPEN_ACL_UNSAFE, PERSISTENT));
    } catch (QuotaExceededException _) {
      // As it should be.
    }
    zk.delete(root + "/container/child", -1);
    for (int i = 0; i < 300 && zk.exists(root + "/container", false) != null; i++) Thread.sleep(100);
    check(zk.exists(root + "/container", false) == null, "the container stays");
  }
}

void walk(String file) throws Exception {
  try (ZooKeeper zk = connect("super:secret"); var out = new PrintWriter(file, StandardCharsets.UTF_8); var pool = Executors.newFixedThreadPool(32)) {
    for (List<String> level = List.of("/"); !level.isEmpty(); ) {
      var next = new ConcurrentLinkedQueue<String>();
      for (var line : pool.invokeAll(level.stream().<Callable<String>>map(path -> () -> describe(zk, path, next)).toList())) out.println(line.get());
      level = List.copyOf(next);
    }
  }
}

String describe(ZooKeeper zk, String path, Collection<String> next) throws Exception {
  Stat s = new Stat();
  byte[] data = insist(() -> zk.getData(path, false, s));
  for (String child : insist(() -> zk.getChildren(path, false))) next.add((path.equals("/") ? "" : path) + "/" + child);
  String acl = insist(() -> zk.getACL(path, null)).stream().map(it -> it.getId().getScheme() + ":" + it.getId().getId() + ":" + it.getPerms()).toList().toString();
  return "%s\tdata=%s\tlength=%d\tacl=%s\tczxid=%d\tmzxid=%d\tpzxid=%d\tctime=%d\tmtime=%d\tversion=%d\tcversion=%d\taversion=%d\towner=%d\tchildren=%d"
      .formatted(path, data == null ? null : HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(data)), s.getDataLength(), acl,
          s.getCzxid(), s.getMzxid(), s.getPzxid(), s.getCtime(), s.getMtime(), s.getVersion(), s.getCversion(), s.getAversion(), s.getEphemeralOwner(), s.getNumChildren());
}

// One session writes numbered children. Another hears of each by a recursive watch, and by a chain of one-shot watches.
class User {
  final ZooKeeper writer = connectForGood(), listener = connectForGood();
  final String path = writer.create("/use/user-", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
  final BlockingQueue<WatchedEvent> fired = new LinkedBlockingQueue<>();
  volatile int written, heard, oneShots;
  boolean holds;

  User() throws Exception {
    connectForGood().addWatch(path, event -> {
      if (event.getType() != EventType.NodeCreated) return;
      int number = Integer.parseInt(event.getPath().substring(path.length() + 1));
      check(number <= heard, "a gap before " + event);
      if (number < heard) repeats.increment(); else heard = number + 1;
    }, AddWatchMode.PERSISTENT_RECURSIVE);
  }

  void step() throws Exception {
    String child = path + "/" + written, slot = "/use/quota/" + writer.getSessionId();
    Watcher once = event -> { if (event.getType() != EventType.None) fired.add(event); };
    check(insist(() -> listener.exists(child, once)) == null, "too early: " + child);
    while (true) {
      try {
        writer.multi(List.of(Op.create(child, child.getBytes(), OPEN_ACL_UNSAFE, PERSISTENT), Op.setData(path, null, written)));
        break;
      } catch (ConnectionLossException _) {
        if (insist(() -> writer.exists(child, false)) != null) break;
      }
    }
    written++;
    WatchedEvent event = fired.poll(90, TimeUnit.SECONDS);
    check(event != null && event.getType() == EventType.NodeCreated && event.getPath().equals(child), "for " + child + " came " + event);
    oneShots++;
    try {
      if (holds) writer.delete(slot, -1); else writer.create(slot, null, OPEN_ACL_UNSAFE, PERSISTENT);
      holds = !holds;
    } catch (QuotaExceededException _) {
      refusals.increment();
    } catch (ConnectionLossException _) {
      holds = insist(() -> writer.exists(slot, false)) != null;
    }
    check(insist(() -> writer.exists("/use/quota", false)).getNumChildren() < QUOTA, "past the quota");
  }
}

void use() throws Exception {
  if (users.isEmpty()) {
    ZooKeeper zk = connectForGood();
    for (String path : List.of("/use", "/use/quota")) zk.create(path, null, OPEN_ACL_UNSAFE, PERSISTENT);
    limit(zk, "/use/quota");
    for (int i = 0; i < QUOTA - 6; i++) zk.create("/use/quota/" + i, null, OPEN_ACL_UNSAFE, PERSISTENT);
    for (int i = 0; i < 12; i++) users.add(new User());
  }
  rests = false;
  for (User user : users) {
    threads.add(Thread.ofPlatform().start(() -> {
      try {
        for (; !rests; Thread.sleep(100)) user.step();
      } catch (Exception failure) {
        wrong.add(user.path + ": " + failure);
      }
    }));
  }
}

String rest() throws Exception {
  rests = true;
  for (Thread thread : threads) thread.join();
  ZooKeeper zk = users.getFirst().writer;
  for (User user : users) {
    for (int i = 0; i < 300 && user.heard < user.written; i++) Thread.sleep(100);
    Stat stat = insist(() -> zk.exists(user.path, false));
    check(stat.getVersion() == user.written && stat.getNumChildren() == user.written, user.path + " lacks writes");
    check(user.heard == user.written && user.fired.isEmpty(), user.path + " has other events than writes");
    for (int i = 0; i < user.written; i++) {
      String child = user.path + "/" + i;
      check(new String(insist(() -> zk.getData(child, false, null))).equals(child), child);
    }
  }
  long counted = new StatsTrack(zk.getData("/zookeeper/quota/use/quota/zookeeper_stats", false, null)).getCount();
  check(counted == zk.exists("/use/quota", false).getNumChildren() + 1, "the quota counts " + counted);
  return "%d multis, %d recursive events, %d repeats, %d one-shot events, %d refusals by the quota, %d disconnections".formatted(
      users.stream().mapToInt(it -> it.written).sum(), users.stream().mapToInt(it -> it.heard).sum(), repeats.sum(),
      users.stream().mapToInt(it -> it.oneShots).sum(), refusals.sum(), moves.sum());
}
