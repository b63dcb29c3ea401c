package io.signalbox.system.badinput;

import static io.signalbox.wireclient.RawClient.concatenate;
import static io.signalbox.wireclient.RawClient.encode;
import static io.signalbox.wireclient.RawClient.ints;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.RealZooKeeper;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.MultiResponse;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.*;
import org.apache.zookeeper.proto.AddWatchRequest;
import org.apache.zookeeper.proto.CreateTTLRequest;
import org.apache.zookeeper.proto.GetAllChildrenNumberRequest;
import org.apache.zookeeper.proto.GetEphemeralsRequest;
import org.apache.zookeeper.proto.ReconfigRequest;
import org.apache.zookeeper.proto.SetWatches2;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Requests that no stock client sends, put to Signalbox and to a real ZooKeeper. One that can be
 * decoded gets ZooKeeper's answer. One that cannot gets that or a closed connection.
 */
class BadRequestTest extends BesideABystander {
  private static final String CLOSED = "a closed connection";
  private static final byte[] DATA = {1, 2, 3};
  private static final List<ACL> OPEN = Ids.OPEN_ACL_UNSAFE;

  /** "/there" exists, and "/absent" does not. */
  private static final List<String> BAD_PATHS =
      List.of(
          "there",
          "there/x",
          "//",
          "//there",
          "/there/",
          "/there//x",
          "/absent/",
          "/absent//x",
          "/.",
          "/..",
          "/there/.",
          "/there/..",
          "/there/../there",
          "/there/./x",
          "/absent/..",
          "/\0",
          "/there\0",
          "/there/\0x",
          "/absent/\0",
          "/there/\1",
          "/there/\37",
          "/there/\177",
          "/there/\u009f",
          "/there/\ue000",
          "/there/\uf8ff",
          "/there/\ufff0",
          "/there/\uffff",
          "/there/🚦",
          "/absent/\1");

  private record Request(String name, int opCode, byte[] body) {
    Request(String name, int opCode, Record body) {
      this(name, opCode, encode(body));
    }

    Request withBody(String change, byte[] changed) {
      return new Request(name + " " + change, opCode, changed);
    }
  }

  private RealZooKeeper zooKeeper;

  @BeforeAll
  void startZooKeeper(@TempDir Path directory) throws Exception {
    zooKeeper = RealZooKeeper.start(directory);
    var create = new Request("create", OpCode.create, new CreateRequest("/there", DATA, OPEN, 0));
    assertThat(answers(zooKeeper.address(), List.of(create))).containsExactly("OK");
    assertThat(answers(cluster.address(1), List.of(create))).containsExactly("OK");
  }

  @AfterAll
  void stopZooKeeper() {
    zooKeeper.close();
  }

  @Test
  void aBadPathGetsZooKeepersError() throws IOException {
    var requests = new ArrayList<Request>();
    BAD_PATHS.forEach(path -> requests.addAll(everyRequestFor(path)));
    assertSameAnswers(requests, false);
  }

  /** ZooKeeper reads "" as the root, by accident, so only what it refuses is compared. */
  @Test
  void anEmptyPathCannotBeWritten() throws IOException {
    assertSameAnswers(everyWriteFor(""), false);
  }

  @Test
  void aNullPathIsRefused() throws IOException {
    var requests = new ArrayList<>(everyRequestFor(null));
    requests.removeIf(request -> request.opCode == OpCode.sync);
    assertSameAnswers(requests, true);
  }

  @Test
  void badFlagsAndAclsGetZooKeepersErrorsInItsOrder() throws IOException {
    var requests = new ArrayList<Request>();
    for (String path : List.of("/there", "/there/x", "/absent/x", "/there/.", "x")) {
      for (int flags : new int[] {-1, 7, 8, Integer.MAX_VALUE}) {
        var create = new CreateRequest(path, DATA, List.of(), flags);
        requests.add(new Request("create " + path + " flags " + flags, OpCode.create, create));
      }
      for (List<ACL> acl : badAcls()) {
        String what = path + " with ACL " + acl;
        var create = new CreateRequest(path, DATA, acl, 0);
        requests.add(new Request("create " + what, OpCode.create, create));
        requests.add(new Request("setACL " + what, OpCode.setACL, new SetACLRequest(path, acl, 9)));
      }
    }
    assertSameAnswers(requests, false);
  }

  @Test
  void anUnknownOpCodeIsUnimplementedAndEndsTheConnection() throws IOException {
    for (int opCode : new int[] {10, OpCode.check, 23, 99, 999, -2, -12, Integer.MIN_VALUE}) {
      for (InetSocketAddress server : List.of(zooKeeper.address(), cluster.address(1))) {
        try (RawClient client = RawClient.connect(server)) {
          client.openSession(SHORT_TIMEOUT);
          client.send(opCode, DATA);
          assertThat(client.receive().error()).isEqualTo(Code.UNIMPLEMENTED.intValue());
          assertThat(client.receiveUnlessClosed()).isEmpty();
        }
      }
    }
  }

  /** A client may list whatever exists() let it watch, and any zxid. */
  @Test
  void absurdWatchesAreTakenAsZooKeeperTakesThem() throws IOException {
    var paths = new ArrayList<>(BAD_PATHS);
    paths.addAll(
        List.of("", "/there", "/there", "/" + "p".repeat(9_000), "/" + "p".repeat(200_000)));
    var requests = new ArrayList<Request>();
    for (long zxid : new long[] {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE}) {
      var watches = new SetWatches(zxid, paths, paths, paths);
      requests.add(new Request("setWatches at " + zxid, OpCode.setWatches, watches));
      var persistent = new SetWatches2(zxid, List.of(), List.of(), List.of(), paths, paths);
      requests.add(new Request("setWatches2 at " + zxid, OpCode.setWatches2, persistent));
    }
    List<String> many = IntStream.range(0, 90_000).mapToObj(i -> "/" + i).toList();
    var frameful = new SetWatches(0, List.of(), many, List.of());
    requests.add(new Request("setWatches of a frameful", OpCode.setWatches, frameful));
    assertSameAnswers(requests, false);
  }

  @Test
  void flagsThatDisagreeWithTheOpCodeOrTheTtlGetZooKeepersAnswer() throws IOException {
    var requests = new ArrayList<Request>();
    for (int flags = 0; flags <= 6; flags++) {
      for (int opCode : new int[] {OpCode.create, OpCode.create2, OpCode.createContainer}) {
        String path = "/flags-" + flags + "-" + opCode;
        requests.add(new Request(path, opCode, new CreateRequest(path, DATA, OPEN, flags)));
        requests.add(
            new Request(
                "child of " + path, OpCode.create, new CreateRequest(path + "/x", DATA, OPEN, 0)));
      }
      for (long ttl : new long[] {0, 3_600_000, (1L << 40) - 1, 1L << 40}) {
        String path = "/ttl-" + flags + "-" + ttl;
        requests.add(
            new Request(
                path, OpCode.createTTL, new CreateTTLRequest(path, DATA, OPEN, flags, ttl)));
      }
    }
    assertSameAnswers(requests, false);
  }

  @Test
  void unknownKindsOfWatchGetZooKeepersError() throws IOException {
    var requests = new ArrayList<Request>();
    for (int kind = -1; kind <= 6; kind++) {
      requests.add(
          new Request("add " + kind, OpCode.addWatch, new AddWatchRequest("/there", kind)));
      for (int opCode : new int[] {OpCode.checkWatches, OpCode.removeWatches}) {
        requests.add(
            new Request(opCode + " " + kind, opCode, new CheckWatchesRequest("/there", kind)));
      }
    }
    assertSameAnswers(requests, false);
  }

  @Test
  void theConfigurationCannotBeChangedAndAskingDoesNotCostTheConnection() throws IOException {
    var reconfig = new ReconfigRequest(null, "1", null, -1);
    var requests = new ArrayList<>(everyWriteFor("/zookeeper/config"));
    requests.add(new Request("reconfig", OpCode.reconfig, reconfig));
    assertSameAnswers(requests, false);

    try (RawClient client = connectWithSession()) {
      assertThat(client.call(OpCode.reconfig, reconfig).error())
          .isEqualTo(Code.RECONFIGDISABLED.intValue());
      client.closeSession();
    }
  }

  @Test
  void aBodyCutShortAnywhereIsRefusedAndChangesNothing() throws Exception {
    var requests = new ArrayList<Request>();
    for (Request whole : everyRequestFor("/cut")) {
      for (int length = 0; length < whole.body.length; length++) {
        requests.add(whole.withBody("cut to " + length, Arrays.copyOf(whole.body, length)));
      }
    }
    assertSameAnswers(requests, true);
    assertThat(bystander.client().getChildren("/", false)).noneMatch(n -> n.startsWith("cut"));
  }

  @Test
  void aLengthThatLiesIsRefused() throws Exception {
    byte[] path = encode(new SyncRequest("/lie"));
    var requests = new ArrayList<Request>();
    for (int length : new int[] {-2, Integer.MIN_VALUE, 1_000_000, Integer.MAX_VALUE}) {
      byte[] lie = ints(length, 0);
      requests.add(new Request("path of " + length, OpCode.getData, lie));
      requests.add(new Request("data of " + length, OpCode.setData, concatenate(path, lie)));
      requests.add(
          new Request("ACLs of " + length, OpCode.create, concatenate(path, ints(0), lie)));
      if (length > 0) {
        requests.add(
            new Request("watches of " + length, OpCode.setWatches, concatenate(ints(0, 0), lie)));
      }
    }
    assertSameAnswers(requests, true);
    assertThat(bystander.client().exists("/lie", false)).isNull();
  }

  @Test
  void aMultiWithAStepThatIsNoWriteIsRefusedWhole() throws Exception {
    byte[] create =
        concatenate(
            encode(new MultiHeader(OpCode.create, false, -1)),
            encode(new CreateRequest("/half", DATA, OPEN, 0)));
    var requests = new ArrayList<Request>();
    for (int type : new int[] {OpCode.getData, OpCode.multi, OpCode.closeSession, 999}) {
      byte[] step =
          concatenate(
              encode(new MultiHeader(type, false, -1)),
              encode(new GetDataRequest("/there", false)));
      byte[] end = encode(new MultiHeader(-1, true, -1));
      requests.add(new Request("step " + type, OpCode.multi, concatenate(create, step, end)));
    }
    assertSameAnswers(requests, true);
    assertThat(bystander.client().exists("/half", false)).isNull();
  }

  /** Some of these are valid after all, so there is nothing to compare: the bystander judges. */
  @Test
  void requestsWithRandomBytesChangedAreEachAnsweredOrCutOff() throws IOException {
    var random = new Random(1);
    var requests = new ArrayList<Request>();
    for (int round = 0; round < 40; round++) {
      for (Request valid : everyRequestFor("/fuzz/" + round)) {
        byte[] body = valid.body.clone();
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
          body[random.nextInt(body.length)] = (byte) random.nextInt();
        }
        requests.add(valid.withBody("changed", body));
      }
    }
    assertThat(answers(cluster.address(1), requests)).contains("NONODE", "BADARGUMENTS");
  }

  private static List<List<ACL>> badAcls() {
    return Arrays.asList(
        null,
        List.of(),
        List.of(new ACL(31, new Id("world", "someone"))),
        List.of(new ACL(31, new Id("nonsense", "x"))),
        List.of(new ACL(31, new Id("digest", "no colon"))),
        List.of(new ACL(31, new Id("ip", "no address"))),
        List.of(new ACL(31, new Id(null, "anyone"))));
  }

  private static List<Request> everyWriteFor(String path) {
    String on = " " + (path == null ? null : path.replaceAll("[^ -~]", "?"));
    var requests = new ArrayList<Request>();
    requests.add(new Request("create" + on, OpCode.create, new CreateRequest(path, DATA, OPEN, 0)));
    requests.add(
        new Request(
            "create2 sequential" + on, OpCode.create2, new CreateRequest(path, DATA, OPEN, 3)));
    requests.add(new Request("delete" + on, OpCode.delete, new DeleteRequest(path, -1)));
    requests.add(new Request("setData" + on, OpCode.setData, new SetDataRequest(path, DATA, -1)));
    requests.add(new Request("setACL" + on, OpCode.setACL, new SetACLRequest(path, OPEN, -1)));
    Op passes = Op.check("/there", -1);
    for (Op step :
        List.of(
            Op.create(path, DATA, OPEN, 0),
            Op.delete(path, -1),
            Op.setData(path, DATA, -1),
            Op.check(path, -1))) {
      var multi = new MultiOperationRecord(List.of(passes, step, passes));
      requests.add(new Request("multi with " + step.getType() + on, OpCode.multi, multi));
    }
    return requests;
  }

  private static List<Request> everyRequestFor(String path) {
    String on = " " + (path == null ? null : path.replaceAll("[^ -~]", "?"));
    var requests = new ArrayList<>(everyWriteFor(path));
    requests.addAll(
        List.of(
            new Request("exists" + on, OpCode.exists, new ExistsRequest(path, true)),
            new Request("getData" + on, OpCode.getData, new GetDataRequest(path, true)),
            new Request("getACL" + on, OpCode.getACL, new GetACLRequest(path)),
            new Request("getChildren" + on, OpCode.getChildren, new GetChildrenRequest(path, true)),
            new Request(
                "getChildren2" + on, OpCode.getChildren2, new GetChildren2Request(path, true)),
            new Request("addWatch" + on, OpCode.addWatch, new AddWatchRequest(path, 1)),
            new Request("getEphemerals" + on, OpCode.getEphemerals, new GetEphemeralsRequest(path)),
            new Request(
                "getAllChildrenNumber" + on,
                OpCode.getAllChildrenNumber,
                new GetAllChildrenNumberRequest(path)),
            new Request(
                "multiRead" + on,
                OpCode.multiRead,
                new MultiOperationRecord(List.of(Op.getData(path), Op.getChildren(path)))),
            new Request("sync" + on, OpCode.sync, new SyncRequest(path))));
    return requests;
  }

  private void assertSameAnswers(List<Request> requests, boolean mayClose) throws IOException {
    List<String> expected = answers(zooKeeper.address(), requests);
    List<String> actual = answers(cluster.address(1), requests);
    var differences = new ArrayList<String>();
    for (int i = 0; i < requests.size(); i++) {
      if (!actual.get(i).equals(expected.get(i)) && !(mayClose && actual.get(i).equals(CLOSED))) {
        differences.add(
            "%n%s gave %s, not %s".formatted(requests.get(i).name, actual.get(i), expected.get(i)));
      }
    }
    assertThat(differences).isEmpty();
  }

  /** Uses one session, which must outlive every connection that a request costs it. */
  private static List<String> answers(InetSocketAddress server, List<Request> requests)
      throws IOException {
    var answers = new ArrayList<String>();
    RawClient client = RawClient.connect(server);
    try {
      ConnectResponse session = client.openSession(LONG_TIMEOUT);
      for (Request request : requests) {
        answers.add(answer(client, request));
        if (!answers.getLast().equals("OK") && !isOpen(client)) {
          client.close();
          client = RawClient.connect(server);
          var resumed = client.handshake(RawClient.resume(session, 0));
          assertThat(resumed)
              .as("the session after " + request.name)
              .map(ConnectResponse::getSessionId)
              .contains(session.getSessionId());
          session = resumed.orElseThrow();
        }
      }
      client.closeSession();
    } finally {
      client.close();
    }
    return answers;
  }

  private static boolean isOpen(RawClient client) throws IOException {
    var probe = new Request("probe", OpCode.exists, new ExistsRequest("/", false));
    return answer(client, probe).equals("OK");
  }

  private static String answer(RawClient client, Request request) throws IOException {
    int xid;
    try {
      xid = client.send(request.opCode, request.body);
    } catch (SocketException reset) {
      return CLOSED;
    }
    Optional<Frame> frame = client.receiveUnlessClosed();
    while (frame.isPresent() && frame.get().xid() == Frame.EVENT_XID) {
      frame = client.receiveUnlessClosed();
    }
    if (frame.isEmpty()) {
      return CLOSED;
    }
    Frame reply = frame.get();
    assertThat(reply.xid()).as("the xid of the reply to " + request.name).isEqualTo(xid);
    if ((request.opCode != OpCode.multi && request.opCode != OpCode.multiRead)
        || reply.error() != 0) {
      return Code.get(reply.error()).name();
    }
    return reply.read(new MultiResponse()).getResultList().stream()
        .map(step -> step instanceof OpResult.ErrorResult error ? Code.get(error.getErr()) : "done")
        .toList()
        .toString();
  }
}
