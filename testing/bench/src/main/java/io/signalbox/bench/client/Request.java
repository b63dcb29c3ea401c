package io.signalbox.bench.client;

import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.util.List;
import java.util.function.Consumer;
import org.apache.jute.Record;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.ExistsRequest;
import org.apache.zookeeper.proto.GetChildren2Request;
import org.apache.zookeeper.proto.GetDataRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.proto.SyncRequest;

/**
 * One request of ZooKeeper's protocol.
 *
 * @param body null for a multi, which has steps, and for a close
 * @param watcher null unless the request sets a watch
 */
public record Request(
    int opCode, String path, Record body, List<Request> steps, Consumer<Event> watcher) {
  public static final int ANY_VERSION = -1;

  private static final List<ACL> OPEN_ACL = List.of(new ACL(0x1f, new Id("world", "anyone")));

  /** The kinds of node, with their numbers on the wire. */
  public enum Mode {
    PERSISTENT(0),
    EPHEMERAL(1),
    PERSISTENT_SEQUENTIAL(2),
    EPHEMERAL_SEQUENTIAL(3);

    private final int flags;

    Mode(int flags) {
      this.flags = flags;
    }
  }

  public static Request create(String path, byte[] data, Mode mode) {
    return of(OpCode.CREATE, path, new CreateRequest(path, data, OPEN_ACL, mode.flags));
  }

  /** A create whose reply has the new node's Stat. */
  public static Request create2(String path, byte[] data, Mode mode) {
    return of(OpCode.CREATE2, path, new CreateRequest(path, data, OPEN_ACL, mode.flags));
  }

  public static Request delete(String path) {
    return of(OpCode.DELETE, path, new DeleteRequest(path, ANY_VERSION));
  }

  public static Request setData(String path, byte[] data, int version) {
    return of(OpCode.SET_DATA, path, new SetDataRequest(path, data, version));
  }

  public static Request check(String path, int version) {
    return of(OpCode.CHECK, path, new CheckVersionRequest(path, version));
  }

  public static Request multi(List<Request> steps) {
    return new Request(OpCode.MULTI, steps.getFirst().path, null, steps, null);
  }

  public static Request exists(String path) {
    return of(OpCode.EXISTS, path, new ExistsRequest(path, false));
  }

  public static Request getData(String path, Consumer<Event> watcher) {
    return new Request(
        OpCode.GET_DATA, path, new GetDataRequest(path, watcher != null), List.of(), watcher);
  }

  public static Request getChildren(String path, Consumer<Event> watcher) {
    return new Request(
        OpCode.GET_CHILDREN2,
        path,
        new GetChildren2Request(path, watcher != null),
        List.of(),
        watcher);
  }

  public static Request sync(String path) {
    return of(OpCode.SYNC, path, new SyncRequest(path));
  }

  static Request close() {
    return of(OpCode.CLOSE_SESSION, "", null);
  }

  Op toOp() {
    if (opCode == OpCode.MULTI) {
      return Op.multi(opCode, steps.size(), step -> steps.get(step).toOp());
    }
    return body == null ? new Op(opCode) : new Op(opCode, body);
  }

  /** About how long its path and its value are. */
  public int payloadBytes() {
    return path.length()
        + switch (body) {
          case CreateRequest create -> create.getData().length;
          case SetDataRequest set -> set.getData().length;
          case null, default -> 0;
        };
  }

  public boolean isWrite() {
    return switch (opCode) {
      case OpCode.CREATE, OpCode.CREATE2, OpCode.DELETE, OpCode.SET_DATA, OpCode.MULTI -> true;
      default -> false;
    };
  }

  private static Request of(int opCode, String path, Record body) {
    return new Request(opCode, path, body, List.of(), null);
  }
}
