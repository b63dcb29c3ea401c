package io.signalbox.bench.greedy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.AddWatchRequest;
import org.apache.zookeeper.proto.AuthPacket;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.ExistsRequest;
import org.apache.zookeeper.proto.GetChildrenRequest;
import org.apache.zookeeper.proto.GetDataRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.proto.SetWatches;

/** The kinds of greedy client. Nearly all, in these numbers, once stopped a server or a store. */
final class Greed {
  enum Kind {
    /** They ask for 16 MB each, and never read it. */
    DEAF_READERS,
    /** They send all but the last byte of a megabyte, half of them in place of a handshake. */
    UNFINISHED_FRAMES,
    /** They list one huge directory. That is fair, so each must get the whole listing. */
    HUGE_LISTINGS,
    /** Each request is a megabyte of reads. */
    HUGE_MULTI_READS,
    /** Each request is a megabyte of checks. */
    HUGE_MULTIS,
    /** With 115 ids each, they read and check a thousand nodes that have long ACLs. */
    LONG_ACLS,
    /** One sets a node that has a long ACL and is under as many recursive watches as can be. */
    NESTED_WATCHES,
    /** They keep a deep pipeline of large writes waiting behind a reply that they never read. */
    DEAF_PIPELINES,
    /** They keep a deep pipeline of tiny requests, for each of which the server reads 16 kB. */
    HEAVY_PIPELINES,
    /** They watch for 21,200 nodes with the longest paths. */
    LONG_WATCHES,
    /** They add 155,000 persistent watches, on paths of a kilobyte. */
    PERSISTENT_WATCHES,
    /** Each request lists one watch 208,000 times. */
    WATCH_LISTS,
    /**
     * They open session after session, and in each have two multis of a megabyte refused. Their
     * user's name is as long as can be, for the sake of an audit log.
     */
    REFUSED_MULTIS,
    /** Each request has an ACL with an x509 name of a million digits. */
    LONG_NAMES,
    /** They ask {@code srvr} and {@code stat}, on thousands of connections. */
    WORDS,
    /** Each multi checks 750 nodes with long ACLs, and creates under a contended parent. */
    CONTENDED_MULTIS,
    /** They hold thousands of connections to each port that they know, and say nothing. */
    IDLE_CONNECTIONS,
    /** They create nodes of a megabyte until the store is full. */
    FILL;

    /** Whether their sessions leave much to clean up, which is then part of the stage. */
    boolean leavesMuch() {
      return this == LONG_WATCHES || this == PERSISTENT_WATCHES || this == CONTENDED_MULTIS;
    }
  }

  private static final int MEGABYTE = 1_000_000;
  private static final int EPHEMERAL_SEQUENTIAL = 3;
  private static final List<ACL> OPEN = List.of(new ACL(0x1f, new Id("world", "anyone")));
  private static final Duration PING_GAP = Duration.ofSeconds(1);

  private final Pantry pantry;
  private final Mob mob;
  private final int children;
  private final int fillMegabytes;

  Greed(Pantry pantry, Mob mob, int children, int fillMegabytes) {
    this.pantry = pantry;
    this.mob = mob;
    this.children = children;
    this.fillMegabytes = fillMegabytes;
  }

  /** Makes the nodes that the kind needs, and adds its clients to the mob. */
  void prepare(Kind kind) throws IOException {
    switch (kind) {
      case DEAF_READERS -> deafReaders();
      case UNFINISHED_FRAMES -> unfinishedFrames();
      case HUGE_LISTINGS -> hugeListings();
      case HUGE_MULTI_READS -> repeat(Op.multi(OpCode.MULTI_READ, 50_000, i -> get("/" + i)));
      case HUGE_MULTIS -> repeat(Op.multi(OpCode.MULTI, 42_000, i -> check("/" + i)));
      case LONG_ACLS -> longAcls();
      case NESTED_WATCHES -> nestedWatches();
      case DEAF_PIPELINES -> deafPipelines();
      case HEAVY_PIPELINES -> heavyPipelines();
      case LONG_WATCHES ->
          watch(21_200, 8000, path -> new Op(OpCode.EXISTS, new ExistsRequest(path, true)));
      case PERSISTENT_WATCHES ->
          watch(155_000, 1000, path -> new Op(OpCode.ADD_WATCH, new AddWatchRequest(path, 0)));
      case WATCH_LISTS -> watchLists();
      case REFUSED_MULTIS -> refusedMultis();
      case LONG_NAMES -> longNames();
      case WORDS -> words();
      case CONTENDED_MULTIS -> contendedMultis();
      case IDLE_CONNECTIONS -> mob.addToEveryPort(2500, RawSession::awaitHangUp);
      case FILL -> fill();
    }
  }

  private void deafReaders() throws IOException {
    String node = pantry.create("deaf-readers", MEGABYTE, OPEN);
    byte[] frame = RawSession.frame(Op.multi(OpCode.MULTI_READ, 16, _ -> get(node)));
    mob.add(
        135,
        client -> {
          client.openSession();
          client.send(frame);
          linger(client);
        });
  }

  private void unfinishedFrames() {
    byte[] start = ByteBuffer.allocate(MEGABYTE).putInt(MEGABYTE - Integer.BYTES + 1).array();
    Mob.Conduct stall =
        client -> {
          client.send(start);
          Thread.sleep(RawSession.TIMEOUT);
        };
    mob.add(2600, stall);
    mob.add(
        2600,
        client -> {
          client.openSession();
          stall.perform(client);
        });
  }

  private void hugeListings() throws IOException {
    String directory = pantry.create("listed", 0, OPEN);
    pantry.createAll(children, i -> "listed/child-" + i, 0, _ -> OPEN);
    byte[] frame =
        RawSession.frame(new Op(OpCode.GET_CHILDREN, new GetChildrenRequest(directory, false)));
    mob.add(
        100,
        client -> {
          client.openSession();
          try {
            while (true) {
              (client.call(frame).firstInt() == children ? mob.answers : mob.wronged).increment();
            }
          } catch (IOException lost) {
            mob.wronged.add(Thread.currentThread().isInterrupted() ? 0 : 1);
            throw lost;
          }
        });
  }

  private void watchLists() {
    var list = new SetWatches(0, Collections.nCopies(208_000, "/"), List.of(), List.of());
    byte[] frame = RawSession.frame(new Op(OpCode.SET_WATCHES, list));
    mob.add(
        200,
        client -> {
          client.openSession();
          client.send(frame);
          linger(client);
        });
  }

  private void refusedMultis() {
    Op step = new Op(OpCode.DELETE, new DeleteRequest("", -1));
    byte[] frame = RawSession.frame(Op.multi(OpCode.MULTI, 58_000, _ -> step));
    mob.add(
        12,
        client -> {
          client.openSession();
          client.call(logIn("\1".repeat(4000) + ":x"));
          client.call(frame);
          client.call(frame);
          mob.refusals.add(2);
        });
  }

  private void longNames() {
    var acl = List.of(new ACL(0x1f, new Id("x509", "1.2." + "9".repeat(MEGABYTE) + "=x")));
    repeat(new Op(OpCode.CREATE, new CreateRequest(pantry.path("named"), new byte[0], acl, 0)));
  }

  private void words() {
    for (String word : List.of("srvr", "stat")) {
      mob.add(
          2000,
          client -> {
            client.ask(word);
            mob.answers.increment();
          });
    }
  }

  /** The children are ephemeral, so that the parents can be deleted afterwards. */
  private void contendedMultis() throws IOException {
    int parents = 60;
    int checks = 750;
    pantry.createAll(checks, i -> "checked-" + i, 0, Greed::longAcl);
    pantry.createAll(parents, i -> "contended-" + i, 0, _ -> OPEN);
    for (int parent = 0; parent < parents; parent++) {
      String child = pantry.path("contended-" + parent + "/x");
      Op create =
          new Op(OpCode.CREATE, new CreateRequest(child, new byte[0], OPEN, EPHEMERAL_SEQUENTIAL));
      IntFunction<Op> step = i -> i == 0 ? create : check(pantry.path("checked-" + (i - 1)));
      byte[] multi = RawSession.frame(Op.multi(OpCode.MULTI, 1 + checks, step));
      mob.add(
          2,
          client -> {
            client.openSession();
            // These conflict, and so get the parent an owner loop.
            for (int i = 0; i < 10; i++) {
              client.call(create);
            }
            mob.repeat(client, multi);
          });
    }
  }

  private void repeat(Op request) {
    byte[] frame = RawSession.frame(request);
    mob.add(
        12,
        client -> {
          client.openSession();
          mob.repeat(client, frame);
        });
  }

  private void longAcls() throws IOException {
    pantry.createAll(1000, i -> "acl-" + i, 0, Greed::longAcl);
    IntFunction<String> node = i -> pantry.path("acl-" + i);
    for (Op request :
        List.of(
            Op.multi(OpCode.MULTI_READ, 1000, i -> get(node.apply(i))),
            Op.multi(OpCode.MULTI, 1000, i -> check(node.apply(i))))) {
      mob.add(
          6,
          client -> {
            client.openSession();
            for (int id = 0; id < 115; id++) {
              client.call(logIn(":" + id));
            }
            mob.repeat(client, RawSession.frame(request));
          });
    }
  }

  private void nestedWatches() throws IOException {
    int levels = 33 - (int) pantry.path("").chars().filter(c -> c == '/').count();
    IntFunction<String> name = level -> "n" + "/n".repeat(level);
    pantry.createAll(levels, name, 0, Greed::longAcl);
    byte[] set = RawSession.frame(set(pantry.path(name.apply(levels - 1)), 1));
    mob.add(
        1,
        client -> {
          client.openSession();
          client.callAll(
              levels,
              i -> new Op(OpCode.ADD_WATCH, new AddWatchRequest(pantry.path(name.apply(i)), 1)),
              0);
          while (true) {
            (client.call(set).error() == 0 ? mob.answers : mob.refusals).increment();
            // Any faster, and it is only another way to fill the store.
            Thread.sleep(Duration.ofMillis(20));
          }
        });
  }

  private void deafPipelines() throws IOException {
    String node = pantry.create("deaf-pipelines", MEGABYTE, OPEN);
    byte[] read = RawSession.frame(Op.multi(OpCode.MULTI_READ, 8, _ -> get(node)));
    byte[] write = RawSession.frame(set(node + "/absent", 100_000));
    mob.add(
        24,
        client -> {
          client.openSession();
          client.send(read);
          for (int sent = 0; sent < 25; sent++) {
            client.send(write);
          }
          linger(client);
        });
  }

  /** They name a version, so that no two of them share a transaction and what it has read. */
  private void heavyPipelines() throws IOException {
    int nodes = 1000;
    pantry.createAll(nodes, i -> "heavy-" + i, 16 * 1024, _ -> OPEN);
    ByteArrayOutputStream pipeline = new ByteArrayOutputStream();
    for (int i = 0; i < nodes; i++) {
      Op check = new Op(OpCode.CHECK, new CheckVersionRequest(pantry.path("heavy-" + i), 0));
      pipeline.writeBytes(RawSession.frame(Op.multi(OpCode.MULTI, 1, _ -> check)));
    }
    byte[] frames = pipeline.toByteArray();
    mob.add(
        100,
        client -> {
          client.openSession();
          while (true) {
            client.send(frames);
            for (int i = 0; i < nodes; i++) {
              (client.receive().error() == 0 ? mob.answers : mob.refusals).increment();
            }
          }
        });
  }

  private void watch(int count, int pathChars, Function<String, Op> request) {
    AtomicInteger serial = new AtomicInteger();
    String padding = "/" + "x".repeat(pathChars - 10);
    mob.addToEveryServer(
        2,
        client -> {
          client.openSession();
          while (serial.get() < count) {
            int refused =
                client.callAll(
                    100,
                    _ -> request.apply(padding + serial.incrementAndGet()),
                    ErrorCode.SYSTEM_ERROR.code());
            mob.refusals.add(refused);
            mob.answers.add(100 - refused);
          }
          linger(client);
        });
  }

  private void fill() {
    AtomicInteger serial = new AtomicInteger();
    pantry.expect(fillMegabytes, i -> "fill-" + i);
    mob.addToEveryServer(
        2,
        client -> {
          client.openSession();
          byte[] data = new byte[MEGABYTE];
          new SplittableRandom().nextBytes(data);
          for (int i = serial.getAndIncrement(); i < fillMegabytes; i = serial.getAndIncrement()) {
            var create = new CreateRequest(pantry.path("fill-" + i), data, OPEN, 0);
            int error = client.call(new Op(OpCode.CREATE, create)).error();
            (error == 0 ? mob.answers : mob.refusals).increment();
          }
          linger(client);
        });
  }

  /** Keeps a session alive, and reads nothing. */
  private static void linger(RawSession client) throws IOException, InterruptedException {
    while (true) {
      client.ping();
      Thread.sleep(PING_GAP);
    }
  }

  /** Each variant is another list. Only its last entry lets anybody in. */
  private static List<ACL> longAcl(int variant) {
    List<ACL> acl = new ArrayList<>();
    acl.add(new ACL(0x1f, new Id("digest", variant + ":x")));
    for (int entry = 0; entry < 2600; entry++) {
      acl.add(new ACL(0x1f, new Id("digest", "u:" + entry)));
    }
    acl.addAll(OPEN);
    return acl;
  }

  private static Op logIn(String secret) {
    return new Op(OpCode.AUTH, new AuthPacket(0, "digest", secret.getBytes(UTF_8)));
  }

  private static Op get(String path) {
    return new Op(OpCode.GET_DATA, new GetDataRequest(path, false));
  }

  private static Op check(String path) {
    return new Op(OpCode.CHECK, new CheckVersionRequest(path, -1));
  }

  private static Op set(String path, int bytes) {
    return new Op(OpCode.SET_DATA, new SetDataRequest(path, new byte[bytes], -1));
  }
}
