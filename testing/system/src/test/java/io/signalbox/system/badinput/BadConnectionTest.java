package io.signalbox.system.badinput;

import static io.signalbox.wireclient.RawClient.concatenate;
import static io.signalbox.wireclient.RawClient.encode;
import static io.signalbox.wireclient.RawClient.framed;
import static io.signalbox.wireclient.RawClient.ints;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.proto.*;
import org.junit.jupiter.api.Test;

/** Broken frames, false handshakes, and clients that stall. */
class BadConnectionTest extends BesideABystander {
  /** ZooKeeper's limit on a frame. */
  private static final int MAX_FRAME_BYTES = 0xfffff;

  private static final List<byte[]> BROKEN_FRAMES =
      List.of(
          ints(0),
          ints(-1),
          ints(Integer.MIN_VALUE),
          ints(MAX_FRAME_BYTES + 1),
          ints(Integer.MAX_VALUE),
          framed(new byte[7]),
          "GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII),
          new byte[] {0x16, 3, 1, 2, 0, 1, 0, 1}); // how a TLS handshake begins

  @Test
  void aBrokenFirstFrameEndsTheConnection() throws IOException {
    var frames = new ArrayList<>(BROKEN_FRAMES);
    byte[] beforePassword = Arrays.copyOf(encode(RawClient.newSession(LONG_TIMEOUT)), 24);
    frames.add(framed(beforePassword));
    frames.add(framed(concatenate(beforePassword, ints(-2))));
    frames.add(framed(concatenate(beforePassword, ints(Integer.MAX_VALUE))));
    for (byte[] frame : frames) {
      try (RawClient client = connect()) {
        client.sendBytes(frame);
        assertThat(client.receiveUnlessClosed()).as(Arrays.toString(frame)).isEmpty();
      }
    }
  }

  @Test
  void aBrokenLaterFrameEndsTheConnectionButNotTheSession() throws IOException {
    for (byte[] frame : BROKEN_FRAMES) {
      try (RawClient client = connect()) {
        ConnectResponse session = client.openSession(LONG_TIMEOUT);
        String path = createEphemeral(client);
        client.sendBytes(frame);
        assertThat(client.receiveUnlessClosed()).as(Arrays.toString(frame)).isEmpty();
        assertResumesWith(session, path);
      }
    }
  }

  @Test
  void garbageEndsInAClosedConnection() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] garbage = new byte[1 + random.nextInt(2000)];
      random.nextBytes(garbage);
      try (RawClient client = random.nextBoolean() ? connect() : connectWithSession()) {
        try {
          client.sendBytes(random.nextBoolean() ? garbage : framed(garbage));
          client.finishSending();
        } catch (SocketException _) {
          // The server had already heard enough.
        }
        for (var frame = client.receiveUnlessClosed();
            frame.isPresent();
            frame = client.receiveUnlessClosed()) {
          assertThat(frame.get().error()).as("round " + round).isNotZero();
        }
      }
    }
  }

  @Test
  void aWriteWhoseLastByteNeverComesIsNotApplied() throws Exception {
    var create = new CreateRequest("/unfinished", new byte[100], Ids.OPEN_ACL_UNSAFE, 0);
    byte[] request = RawClient.request(1, OpCode.create, encode(create));
    try (RawClient client = connectWithSession()) {
      client.sendBytes(Arrays.copyOf(request, request.length - 1));
      client.finishSending();
      assertThat(client.receiveUnlessClosed()).isEmpty();
    }
    assertThat(bystander.client().exists("/unfinished", false)).isNull();
  }

  @Test
  void aWriteSentBehindACloseIsNotApplied() throws Exception {
    var create = new CreateRequest("/posthumous", null, Ids.OPEN_ACL_UNSAFE, 0);
    try (RawClient client = connectWithSession()) {
      client.sendBytes(
          concatenate(
              RawClient.request(1, OpCode.closeSession, new byte[0]),
              RawClient.request(2, OpCode.create, encode(create))));
      assertThat(client.receive().xid()).isEqualTo(1);
      assertThat(client.receiveUnlessClosed()).isEmpty();
    }
    assertThat(bystander.client().exists("/posthumous", false)).isNull();
  }

  @Test
  void aWrongPasswordIsToldExpiredAndTheRealSessionNeverNotices() throws IOException {
    try (RawClient owner = connect()) {
      ConnectResponse session = owner.openSession(LONG_TIMEOUT);
      String path = createEphemeral(owner);
      byte[] right = session.getPasswd();
      byte[] nearly = right.clone();
      nearly[15] ^= 1;
      List<byte[]> wrong =
          Arrays.asList(
              nearly,
              new byte[16],
              new byte[0],
              null,
              Arrays.copyOf(right, 15),
              Arrays.copyOf(right, 17));
      for (byte[] password : wrong) {
        for (int server = 1; server <= 2; server++) {
          ConnectRequest guess = RawClient.resume(session, 0);
          guess.setPasswd(password);
          assertToldExpired(server, guess);
          var write = new SetDataRequest(path, new byte[1], -1);
          assertThat(owner.call(OpCode.setData, write).error()).isZero();
        }
      }
      owner.closeSession();
    }
  }

  @Test
  void aSessionThatNeverWasOrIsClosedIsToldExpired() throws IOException {
    ConnectRequest again;
    try (RawClient client = connect()) {
      again = RawClient.resume(client.openSession(LONG_TIMEOUT), 0);
      client.closeSession();
      assertThat(client.receiveUnlessClosed()).isEmpty();
    }
    for (long id : new long[] {again.getSessionId(), 1, -1, Long.MIN_VALUE, Long.MAX_VALUE}) {
      again.setSessionId(id);
      assertToldExpired(2, again);
    }
  }

  @Test
  void aClientFromTheFutureIsCutOffWithoutAWordAndWithoutHarm() throws IOException {
    try (RawClient owner = connect()) {
      ConnectResponse session = owner.openSession(LONG_TIMEOUT);
      String path = createEphemeral(owner);
      ConnectRequest fresh = RawClient.newSession(LONG_TIMEOUT);
      fresh.setLastZxidSeen(Long.MAX_VALUE);
      for (ConnectRequest request : List.of(fresh, RawClient.resume(session, Long.MAX_VALUE))) {
        try (RawClient client = connect()) {
          assertThat(client.handshake(request)).isEmpty();
        }
      }
      assertThat(owner.call(OpCode.delete, new DeleteRequest(path, -1)).error()).isZero();
      owner.closeSession();
    }
  }

  @Test
  void anAbsurdTimeoutIsBroughtWithinBounds() throws IOException {
    for (int millis : new int[] {Integer.MIN_VALUE, -1, 0, 1, Integer.MAX_VALUE}) {
      try (RawClient client = connect()) {
        ConnectRequest request = RawClient.newSession(LONG_TIMEOUT);
        request.setTimeOut(millis);
        assertThat(client.handshake(request).orElseThrow().getTimeOut())
            .isEqualTo(millis > 1 ? 40_000 : 4_000);
      }
    }
  }

  /** If each were given the buffer that it announces, they would need twice the server's heap. */
  @Test
  void handshakesThatNeverFinishAreDropped() throws Exception {
    var stalled = new ArrayList<RawClient>();
    try {
      for (int i = 0; i < 2_100; i++) {
        stalled.add(connect());
        if (i % 100 > 0) {
          stalled.getLast().sendBytes(ints(MAX_FRAME_BYTES, 0));
        }
      }
      bystander.assertStillServed();
      try (RawClient newcomer = connectWithSession()) {
        newcomer.closeSession();
      }
      for (RawClient client : stalled) {
        assertThat(client.receiveUnlessClosed()).isEmpty();
      }
    } finally {
      for (RawClient client : stalled) {
        client.close();
      }
    }
  }

  /**
   * It asks for 100 GB. A write between its reads counts how many replies the server made for it,
   * and it goes on sending for as long as it is let.
   */
  @Test
  void aClientThatNeverReadsIsOwedLittleAndExpires() throws Exception {
    var zk = bystander.client();
    zk.create("/large", new byte[1_000_000], Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    zk.create("/replies", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    try (RawClient deaf = connect()) {
      ConnectResponse session = deaf.openSession(SHORT_TIMEOUT);
      String path = createEphemeral(deaf);
      var gone = new CountDownLatch(1);
      zk.exists(
          path,
          event -> {
            if (event.getType() == EventType.NodeDeleted) {
              gone.countDown();
            }
          });
      Thread.ofPlatform().daemon().start(() -> askWithoutReading(deaf));

      assertThat(gone.await(RawClient.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
      assertThat(zk.exists("/replies", false).getVersion()).as("megabytes owed").isBetween(1, 64);
      assertToldExpired(2, RawClient.resume(session, 0));
    }
  }

  /** With no write between them, a server might be tempted to fetch them all at once. */
  @Test
  void aClientThatReadsLateGetsEveryReplyInOrder() throws Exception {
    byte[] value = new byte[1_000_000];
    new Random(1).nextBytes(value);
    bystander.client().create("/late", value, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    int reads = 1_200;
    try (RawClient slow = connectWithSession()) {
      byte[][] requests = new byte[reads][];
      byte[] read = encode(new GetDataRequest("/late", false));
      Arrays.setAll(requests, i -> RawClient.request(i + 1, OpCode.getData, read));
      slow.sendBytes(concatenate(requests));
      for (int round = 0; round < 20; round++) {
        bystander.assertStillServed();
      }
      for (int xid = 1; xid <= reads; xid++) {
        Frame reply = slow.receive();
        assertThat(reply.xid()).isEqualTo(xid);
        assertThat(Arrays.equals(reply.read(new GetDataResponse()).getData(), value)).isTrue();
      }
    }
  }

  private static void askWithoutReading(RawClient client) {
    try {
      for (int i = 0; i < 100_000; i++) {
        client.send(OpCode.setData, encode(new SetDataRequest("/replies", null, -1)));
        client.send(OpCode.getData, encode(new GetDataRequest("/large", false)));
      }
    } catch (IOException _) {
      // It was cut off, as it deserves.
    }
  }

  private static String createEphemeral(RawClient client) throws IOException {
    int flags = CreateMode.EPHEMERAL_SEQUENTIAL.toFlag();
    var create = new CreateRequest("/owned-", null, Ids.OPEN_ACL_UNSAFE, flags);
    return client.call(OpCode.create, create).read(new CreateResponse()).getPath();
  }

  private void assertResumesWith(ConnectResponse session, String ephemeral) throws IOException {
    try (RawClient client = RawClient.connect(cluster.address(2))) {
      assertThat(client.handshake(RawClient.resume(session, 0))).isPresent();
      Frame reply = client.call(OpCode.exists, new ExistsRequest(ephemeral, false));
      assertThat(reply.read(new ExistsResponse()).getStat().getEphemeralOwner())
          .isEqualTo(session.getSessionId());
      client.closeSession();
    }
  }

  /** Each stock client looks at a different field, so all must say it. */
  private void assertToldExpired(int server, ConnectRequest request) throws IOException {
    try (RawClient client = RawClient.connect(cluster.address(server))) {
      assertThat(client.handshake(request))
          .contains(new ConnectResponse(0, 0, 0, new byte[16], false));
      assertThat(client.receiveUnlessClosed()).isEmpty();
    }
  }
}
