package io.signalbox.system.differential;

import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.Watcher.WatcherType;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.*;
import org.apache.zookeeper.proto.AddWatchRequest;
import org.apache.zookeeper.proto.RemoveWatchesRequest;
import org.apache.zookeeper.proto.SetWatches2;

/**
 * A session on a bare socket. It keeps its watches and resumes as the Java client does, but reports
 * every event on the wire, where that client would silently drop a repeated or unasked one. It
 * reads only when asked to, so a disconnection loses the events that the server had already sent.
 */
final class WireSession implements Session {
  private final Set<String> dataWatches = new TreeSet<>();
  private final Set<String> existWatches = new TreeSet<>();
  private final Set<String> childWatches = new TreeSet<>();
  private final Set<String> persistentWatches = new TreeSet<>();
  private final Set<String> recursiveWatches = new TreeSet<>();

  /** The last answer to a handshake, from which every stock client takes its password. */
  private ConnectResponse session;

  private RawClient client;
  private long lastZxid;
  private int lastXid;

  WireSession(InetSocketAddress server) throws IOException {
    client = RawClient.connect(server);
    session = client.openSession(TIMEOUT);
  }

  @Override
  public long id() {
    return session.getSessionId();
  }

  @Override
  public List<Observation> perform(List<Operation> operations) throws IOException {
    int xid = lastXid;
    var requests = new ArrayList<byte[]>();
    for (Operation operation : operations) {
      byte[] body =
          operation.request() == null ? new byte[0] : RawClient.encode(operation.request());
      requests.add(RawClient.request(++lastXid, operation.opCode(), body));
    }
    client.sendBytes(RawClient.concatenate(requests.toArray(byte[][]::new)));

    var seen = new ArrayList<Observation>();
    for (Operation operation : operations) {
      Frame frame = receive();
      for (; frame.xid() == Frame.EVENT_XID; frame = receive()) {
        seen.add(onEvent(frame));
      }
      require(frame.xid() == ++xid, "expected the reply to xid " + xid + " but got " + frame);
      seen.add(onReply(operation, frame));
    }
    return seen;
  }

  @Override
  public List<Observation> listen(int count) throws IOException {
    var seen = new ArrayList<Observation>();
    while (seen.size() < count) {
      Frame frame = receive();
      require(frame.xid() == Frame.EVENT_XID, "expected an event but got " + frame);
      seen.add(onEvent(frame));
    }
    return seen;
  }

  @Override
  public void disconnect() throws IOException {
    client.close();
  }

  @Override
  public void reconnect(InetSocketAddress server) throws IOException {
    client = RawClient.connect(server);
    var answer = client.handshake(RawClient.resume(session, lastZxid));
    require(
        answer.filter(it -> it.getSessionId() == id()).isPresent(), "the session was not resumed");
    session = answer.orElseThrow();
    if (persistentWatches.size() + recursiveWatches.size() > 0) {
      var watches =
          new SetWatches2(
              lastZxid,
              List.copyOf(dataWatches),
              List.copyOf(existWatches),
              List.copyOf(childWatches),
              List.copyOf(persistentWatches),
              List.copyOf(recursiveWatches));
      client.sendBytes(
          RawClient.request(Frame.SET_WATCHES_XID, OpCode.setWatches2, RawClient.encode(watches)));
    } else if (dataWatches.size() + existWatches.size() + childWatches.size() > 0) {
      var watches =
          new SetWatches(
              lastZxid,
              List.copyOf(dataWatches),
              List.copyOf(existWatches),
              List.copyOf(childWatches));
      client.sendBytes(
          RawClient.request(Frame.SET_WATCHES_XID, OpCode.setWatches, RawClient.encode(watches)));
    }
  }

  @Override
  public void close() throws IOException {
    int xid = ++lastXid;
    client.sendBytes(RawClient.request(xid, OpCode.closeSession, new byte[0]));
    Frame frame = receive();
    while (frame.xid() == Frame.EVENT_XID) {
      frame = receive();
    }
    require(frame.xid() == xid && frame.error() == 0, "the close was answered with " + frame);
    client.close();
  }

  /** The next frame, other than the reply to SetWatches. */
  private Frame receive() throws IOException {
    Frame frame = client.receive();
    if (frame.xid() != Frame.EVENT_XID && frame.zxid() > 0) {
      require(frame.zxid() >= lastZxid, "zxid " + lastZxid + " was followed by " + frame);
      lastZxid = frame.zxid();
    }
    if (frame.xid() == Frame.SET_WATCHES_XID) {
      require(frame.error() == 0, "SetWatches was answered with " + frame);
      return receive();
    }
    return frame;
  }

  private Observation onReply(Operation operation, Frame frame) throws IOException {
    Observation reply = operation.decoder().decode(frame);
    for (Stat stat : reply.stats()) {
      require(
          Math.max(stat.getMzxid(), stat.getPzxid()) <= frame.zxid(),
          reply + " is newer than its " + frame);
    }
    boolean found = frame.error() == 0;
    boolean missing = frame.error() == Code.NONODE.intValue();
    switch (operation.request()) {
      case ExistsRequest read when read.getWatch() && missing -> existWatches.add(read.getPath());
      case ExistsRequest read when read.getWatch() && found -> dataWatches.add(read.getPath());
      case GetDataRequest read when read.getWatch() && found -> dataWatches.add(read.getPath());
      case GetChildrenRequest read when read.getWatch() && found ->
          childWatches.add(read.getPath());
      case GetChildren2Request read when read.getWatch() && found ->
          childWatches.add(read.getPath());
      case AddWatchRequest add ->
          (add.getMode() == 0 ? persistentWatches : recursiveWatches).add(add.getPath());
      case RemoveWatchesRequest remove ->
          watchesOf(WatcherType.fromInt(remove.getType()))
              .forEach(paths -> paths.remove(remove.getPath()));
      case null, default -> {}
    }
    return reply;
  }

  private List<Set<String>> watchesOf(WatcherType type) {
    return switch (type) {
      case Data -> List.of(dataWatches, existWatches);
      case Children -> List.of(childWatches);
      case Persistent -> List.of(persistentWatches);
      case PersistentRecursive -> List.of(recursiveWatches);
      case Any ->
          List.of(dataWatches, existWatches, childWatches, persistentWatches, recursiveWatches);
    };
  }

  private Observation onEvent(Frame frame) throws IOException {
    WatcherEvent event = frame.read(new WatcherEvent());
    require(
        frame.error() == 0 && event.getState() == KeeperState.SyncConnected.getIntValue(),
        "a malformed event: " + event);
    EventType type = EventType.fromInt(event.getType());
    if (type != EventType.NodeChildrenChanged) {
      dataWatches.remove(event.getPath());
      existWatches.remove(event.getPath());
    }
    if (type == EventType.NodeChildrenChanged || type == EventType.NodeDeleted) {
      childWatches.remove(event.getPath());
    }
    return Observation.event(type, event.getPath(), frame.zxid());
  }

  private static void require(boolean condition, String complaint) throws IOException {
    if (!condition) {
      throw new IOException(complaint);
    }
  }
}
