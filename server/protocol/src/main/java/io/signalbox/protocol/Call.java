package io.signalbox.protocol;

import io.signalbox.protocol.Request.Create.Form;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.proto.AddWatchRequest;
import org.apache.zookeeper.proto.AuthPacket;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CheckWatchesRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.CreateTTLRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.ExistsRequest;
import org.apache.zookeeper.proto.GetACLRequest;
import org.apache.zookeeper.proto.GetChildrenRequest;
import org.apache.zookeeper.proto.GetDataRequest;
import org.apache.zookeeper.proto.GetSASLRequest;
import org.apache.zookeeper.proto.MultiHeader;
import org.apache.zookeeper.proto.RequestHeader;
import org.apache.zookeeper.proto.SetACLRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.proto.SetWatches;
import org.apache.zookeeper.proto.SetWatches2;
import org.apache.zookeeper.proto.SyncRequest;
import org.jspecify.annotations.Nullable;

/**
 * A request as it came off the wire.
 *
 * @param frame the bytes that it was read from, which nobody may change or consume
 */
public record Call(int xid, Request request, ByteBuffer frame) {
  /** ZooKeeper's limit on a frame from a client, unless {@code jute.maxbuffer} raises it. */
  public static final int DEFAULT_MAX_FRAME_BYTES = 0xfffff;

  /**
   * The highest that an operator may set that limit. A request is one transaction, which has under
   * 10 MB for its data, its keys and its events. Everything behind the port for clients is built
   * for this size, so servers need not agree on their limits.
   */
  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** What a decoded call takes in the heap besides its frame and one more copy of those bytes. */
  private static final int OVERHEAD_BYTES = 200;

  /** The same for each ACL entry and listed watch, which may be a few bytes on the wire. */
  private static final long ELEMENT_BYTES = 128;

  private static final long STEP_BYTES = 64;

  /** Reads any frame but the first. The result is empty if there is not even a header to answer. */
  public static Optional<Call> decode(ByteBuffer frame) {
    InputArchive in = Jute.reader(frame);
    RequestHeader header;
    try {
      header = Jute.read(in, new RequestHeader());
    } catch (IOException e) {
      return Optional.empty();
    }
    try {
      return Optional.of(new Call(header.getXid(), request(header.getType(), in), frame));
    } catch (IOException e) {
      return Optional.of(new Call(header.getXid(), new Request.Malformed(), frame));
    }
  }

  public static boolean isPing(ByteBuffer frame) {
    return hasOpCode(frame, OpCode.PING);
  }

  public static boolean isWatchList(ByteBuffer frame) {
    return hasOpCode(frame, OpCode.SET_WATCHES) || hasOpCode(frame, OpCode.SET_WATCHES2);
  }

  public static boolean isAuth(ByteBuffer frame) {
    return hasOpCode(frame, OpCode.AUTH);
  }

  private static boolean hasOpCode(ByteBuffer frame, int opCode) {
    return frame.remaining() >= 2 * Integer.BYTES
        && frame.getInt(frame.position() + Integer.BYTES) == opCode;
  }

  public int sizeBytes() {
    return frame.remaining();
  }

  /** About what it takes in the heap while it waits and is served. */
  public long weightBytes() {
    return OVERHEAD_BYTES + 2L * sizeBytes() + partsBytes(request);
  }

  private static long partsBytes(Request request) {
    return switch (request) {
      case Request.Create create -> ELEMENT_BYTES * create.acl().size();
      case Request.SetAcl set -> ELEMENT_BYTES * set.acl().size();
      case Request.Multi multi ->
          multi.steps().stream().mapToLong(it -> STEP_BYTES + partsBytes(it)).sum();
      case Request.MultiRead multi -> STEP_BYTES * multi.steps().size();
      case Request.SetWatches set ->
          ELEMENT_BYTES
              * (set.data().size()
                  + set.exist().size()
                  + set.child().size()
                  + set.persistent().size()
                  + set.recursive().size());
      default -> 0;
    };
  }

  private static Request request(int opCode, InputArchive in) throws IOException {
    return switch (opCode) {
      case OpCode.CREATE,
          OpCode.CREATE2,
          OpCode.CREATE_CONTAINER,
          OpCode.CREATE_TTL,
          OpCode.DELETE ->
          step(opCode, in);
      case OpCode.SET_DATA -> {
        var set = Jute.read(in, new SetDataRequest());
        yield new Request.SetData(text(set.getPath()), set.getData(), set.getVersion());
      }
      case OpCode.MULTI -> multi(in);
      case OpCode.SET_ACL -> {
        var set = Jute.read(in, new SetACLRequest());
        yield new Request.SetAcl(text(set.getPath()), list(set.getAcl()), set.getVersion());
      }
      case OpCode.EXISTS -> {
        var exists = Jute.read(in, new ExistsRequest());
        yield new Request.Exists(path(exists.getPath()), exists.getWatch());
      }
      case OpCode.GET_DATA -> {
        var get = Jute.read(in, new GetDataRequest());
        yield new Request.GetData(path(get.getPath()), get.getWatch());
      }
      case OpCode.GET_CHILDREN, OpCode.GET_CHILDREN2 -> {
        var get = Jute.read(in, new GetChildrenRequest());
        yield new Request.GetChildren(
            path(get.getPath()), get.getWatch(), opCode == OpCode.GET_CHILDREN2);
      }
      case OpCode.GET_ACL -> new Request.GetAcl(path(Jute.read(in, new GetACLRequest()).getPath()));
      case OpCode.SYNC -> new Request.Sync(text(Jute.read(in, new SyncRequest()).getPath()));
      case OpCode.SET_WATCHES -> {
        var set = Jute.read(in, new SetWatches());
        yield new Request.SetWatches(
            set.getRelativeZxid(),
            texts(set.getDataWatches()),
            texts(set.getExistWatches()),
            texts(set.getChildWatches()),
            List.of(),
            List.of());
      }
      case OpCode.SET_WATCHES2 -> setWatches2(in);
      case OpCode.ADD_WATCH -> addWatch(in);
      case OpCode.CHECK_WATCHES, OpCode.REMOVE_WATCHES -> checkWatches(opCode, in);
      case OpCode.MULTI_READ -> multiRead(in);
      case OpCode.GET_EPHEMERALS -> new Request.GetEphemerals(text(in.readString("")));
      case OpCode.GET_ALL_CHILDREN_NUMBER -> new Request.CountDescendants(path(in.readString("")));
      case OpCode.RECONFIG -> new Request.Reconfig();
      case OpCode.AUTH -> {
        var auth = Jute.read(in, new AuthPacket());
        yield new Request.Auth(text(auth.getScheme()), auth.getAuth());
      }
      case OpCode.SASL -> {
        byte[] token = Jute.read(in, new GetSASLRequest()).getToken();
        yield new Request.Sasl(Objects.requireNonNullElse(token, new byte[0]));
      }
      case OpCode.WHO_AM_I -> new Request.WhoAmI();
      case OpCode.PING -> new Request.Ping();
      case OpCode.CLOSE_SESSION -> new Request.Close();
      default -> new Request.Unknown(opCode);
    };
  }

  private static Request.SetWatches setWatches2(InputArchive in) throws IOException {
    var set = Jute.read(in, new SetWatches2());
    return new Request.SetWatches(
        set.getRelativeZxid(),
        texts(set.getDataWatches()),
        texts(set.getExistWatches()),
        texts(set.getChildWatches()),
        texts(set.getPersistentWatches()),
        texts(set.getPersistentRecursiveWatches()));
  }

  private static Request.AddWatch addWatch(InputArchive in) throws IOException {
    var add = Jute.read(in, new AddWatchRequest());
    if (add.getMode() != 0 && add.getMode() != 1) {
      throw new IOException("no watch has the mode " + add.getMode());
    }
    return new Request.AddWatch(text(add.getPath()), add.getMode() == 1);
  }

  private static Request.CheckWatches checkWatches(int opCode, InputArchive in) throws IOException {
    var check = Jute.read(in, new CheckWatchesRequest());
    var types = Request.CheckWatches.Type.values();
    if (check.getType() < 1 || check.getType() > types.length) {
      throw new IOException("no watch has the type " + check.getType());
    }
    return new Request.CheckWatches(
        text(check.getPath()), types[check.getType() - 1], opCode == OpCode.REMOVE_WATCHES);
  }

  /** As ZooKeeper does, it ignores a step's wish for a watch. */
  private static Request.MultiRead multiRead(InputArchive in) throws IOException {
    List<Request.Lookup> steps = new ArrayList<>();
    MultiHeader header = new MultiHeader();
    while (!Jute.read(in, header).getDone()) {
      String path = path(Jute.read(in, new GetDataRequest()).getPath());
      steps.add(
          switch (header.getType()) {
            case OpCode.GET_DATA -> new Request.GetData(path, false);
            case OpCode.GET_CHILDREN -> new Request.GetChildren(path, false, false);
            default ->
                throw new IOException("opcode " + header.getType() + " is no read of a multi");
          });
    }
    return new Request.MultiRead(steps);
  }

  private static Request.Multi multi(InputArchive in) throws IOException {
    List<Request.Step> steps = new ArrayList<>();
    MultiHeader header = new MultiHeader();
    while (!Jute.read(in, header).getDone()) {
      steps.add(step(header.getType(), in));
    }
    return new Request.Multi(steps);
  }

  private static Request.Step step(int opCode, InputArchive in) throws IOException {
    return switch (opCode) {
      case OpCode.CREATE -> create(Form.PLAIN, in);
      case OpCode.CREATE2 -> create(Form.WITH_STAT, in);
      case OpCode.CREATE_CONTAINER -> create(Form.CONTAINER, in);
      case OpCode.CREATE_TTL -> {
        var create = Jute.read(in, new CreateTTLRequest());
        yield new Request.Create(
            path(create.getPath()),
            create.getData(),
            list(create.getAcl()),
            create.getFlags(),
            Form.TTL,
            create.getTtl());
      }
      case OpCode.DELETE -> {
        var delete = Jute.read(in, new DeleteRequest());
        yield new Request.Delete(path(delete.getPath()), delete.getVersion());
      }
      case OpCode.SET_DATA -> {
        var set = Jute.read(in, new SetDataRequest());
        yield new Request.SetData(path(set.getPath()), set.getData(), set.getVersion());
      }
      case OpCode.CHECK -> {
        var check = Jute.read(in, new CheckVersionRequest());
        yield new Request.Check(path(check.getPath()), check.getVersion());
      }
      default -> throw new IOException("opcode " + opCode + " cannot be a step of a multi");
    };
  }

  private static Request.Create create(Form form, InputArchive in) throws IOException {
    var create = Jute.read(in, new CreateRequest());
    return new Request.Create(
        path(create.getPath()),
        create.getData(),
        list(create.getAcl()),
        create.getFlags(),
        form,
        0);
  }

  /** A null path is malformed. Only a lone setData or setACL calls it a bad argument instead. */
  private static String path(@Nullable String path) throws IOException {
    if (path == null) {
      throw new IOException("the path is null");
    }
    return path;
  }

  /** Some clients send an empty string or list as null. */
  private static String text(@Nullable String text) {
    return Objects.requireNonNullElse(text, "");
  }

  private static <T> List<T> list(@Nullable List<T> list) {
    return Objects.requireNonNullElse(list, List.of());
  }

  /** To list a watch twice means no more than to list it once. */
  private static List<String> texts(@Nullable List<String> texts) {
    return list(texts).stream().map(Call::text).distinct().toList();
  }
}
