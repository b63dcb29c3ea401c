package io.signalbox.protocol;

import io.signalbox.protocol.Request.Create.Form;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.zookeeper.data.ACL;

/** Reads the body of a request. Arguments are evaluated in order, which is that of the wire. */
final class RequestReader {
  private static final byte[] OPEN_ENTRY = Jute.bytes(Request.OPEN_ACL.getFirst());

  private RequestReader() {}

  static Request read(int opCode, Decoder in) throws IOException {
    return switch (opCode) {
      case OpCode.EXISTS -> new Request.Exists(path(in), in.readBool(""));
      case OpCode.GET_DATA -> new Request.GetData(path(in), in.readBool(""));
      case OpCode.GET_CHILDREN, OpCode.GET_CHILDREN2 ->
          new Request.GetChildren(path(in), in.readBool(""), opCode == OpCode.GET_CHILDREN2);
      case OpCode.SET_DATA -> new Request.SetData(text(in), in.readBuffer(""), in.readInt(""));
      case OpCode.CREATE,
          OpCode.CREATE2,
          OpCode.CREATE_CONTAINER,
          OpCode.CREATE_TTL,
          OpCode.DELETE ->
          step(opCode, in);
      case OpCode.MULTI -> multi(in);
      case OpCode.SET_ACL -> new Request.SetAcl(text(in), acl(in), in.readInt(""));
      case OpCode.GET_ACL -> new Request.GetAcl(path(in));
      case OpCode.SYNC -> new Request.Sync(text(in));
      case OpCode.SET_WATCHES ->
          new Request.SetWatches(
              in.readLong(""), texts(in), texts(in), texts(in), List.of(), List.of());
      case OpCode.SET_WATCHES2 ->
          new Request.SetWatches(
              in.readLong(""), texts(in), texts(in), texts(in), texts(in), texts(in));
      case OpCode.ADD_WATCH -> addWatch(text(in), in.readInt(""));
      case OpCode.CHECK_WATCHES, OpCode.REMOVE_WATCHES ->
          checkWatches(text(in), in.readInt(""), opCode == OpCode.REMOVE_WATCHES);
      case OpCode.MULTI_READ -> multiRead(in);
      case OpCode.GET_EPHEMERALS -> new Request.GetEphemerals(text(in));
      case OpCode.GET_ALL_CHILDREN_NUMBER -> new Request.CountDescendants(path(in));
      case OpCode.RECONFIG -> new Request.Reconfig();
      case OpCode.AUTH -> {
        in.readInt("type");
        yield new Request.Auth(text(in), in.readBuffer(""));
      }
      case OpCode.SASL ->
          new Request.Sasl(Objects.requireNonNullElse(in.readBuffer(""), new byte[0]));
      case OpCode.WHO_AM_I -> new Request.WhoAmI();
      case OpCode.PING -> new Request.Ping();
      case OpCode.CLOSE_SESSION -> new Request.Close();
      default -> new Request.Unknown(opCode);
    };
  }

  private static Request.AddWatch addWatch(String path, int mode) throws IOException {
    if (mode != 0 && mode != 1) {
      throw new IOException("no watch has the mode " + mode);
    }
    return new Request.AddWatch(path, mode == 1);
  }

  private static Request.CheckWatches checkWatches(String path, int type, boolean remove)
      throws IOException {
    var types = Request.CheckWatches.Type.values();
    if (type < 1 || type > types.length) {
      throw new IOException("no watch has the type " + type);
    }
    return new Request.CheckWatches(path, types[type - 1], remove);
  }

  /** As ZooKeeper does, it ignores a step's wish for a watch. */
  private static Request.MultiRead multiRead(Decoder in) throws IOException {
    List<Request.Lookup> steps = new ArrayList<>();
    for (int opCode = in.readInt(""); hasStep(in); opCode = in.readInt("")) {
      String path = path(in);
      in.readBool("watch");
      steps.add(
          switch (opCode) {
            case OpCode.GET_DATA -> new Request.GetData(path, false);
            case OpCode.GET_CHILDREN -> new Request.GetChildren(path, false, false);
            default -> throw new IOException("opcode " + opCode + " is no read of a multi");
          });
    }
    return new Request.MultiRead(steps);
  }

  private static Request.Multi multi(Decoder in) throws IOException {
    List<Request.Step> steps = new ArrayList<>();
    for (int opCode = in.readInt(""); hasStep(in); opCode = in.readInt("")) {
      steps.add(step(opCode, in));
    }
    return new Request.Multi(steps);
  }

  /** Reads what follows the opcode in the header of a multi's step. */
  private static boolean hasStep(Decoder in) throws IOException {
    boolean isEnd = in.readBool("");
    in.readInt("error");
    return !isEnd;
  }

  private static Request.Step step(int opCode, Decoder in) throws IOException {
    return switch (opCode) {
      case OpCode.CREATE -> create(Form.PLAIN, in);
      case OpCode.CREATE2 -> create(Form.WITH_STAT, in);
      case OpCode.CREATE_CONTAINER -> create(Form.CONTAINER, in);
      case OpCode.CREATE_TTL -> create(Form.TTL, in);
      case OpCode.DELETE -> new Request.Delete(path(in), in.readInt(""));
      case OpCode.SET_DATA -> new Request.SetData(path(in), in.readBuffer(""), in.readInt(""));
      case OpCode.CHECK -> new Request.Check(path(in), in.readInt(""));
      default -> throw new IOException("opcode " + opCode + " cannot be a step of a multi");
    };
  }

  private static Request.Create create(Form form, Decoder in) throws IOException {
    return new Request.Create(
        path(in),
        in.readBuffer(""),
        acl(in),
        in.readInt(""),
        form,
        form == Form.TTL ? in.readLong("") : 0);
  }

  private static List<ACL> acl(Decoder in) throws IOException {
    int entries = in.readInt("");
    if (entries == 1 && in.skipIfNext(OPEN_ENTRY)) {
      return Request.OPEN_ACL;
    }
    List<ACL> acl = new ArrayList<>();
    while (acl.size() < entries) {
      acl.add(Jute.read(in, new ACL()));
    }
    return acl;
  }

  /** A null path is malformed. Only a lone setData or setACL calls it a bad argument instead. */
  private static String path(Decoder in) throws IOException {
    String path = in.readString("");
    if (path == null) {
      throw new IOException("the path is null");
    }
    return path;
  }

  /** Some clients send an empty string or list as null. */
  private static String text(Decoder in) throws IOException {
    return Objects.requireNonNullElse(in.readString(""), "");
  }

  /** To list a watch twice means no more than to list it once. */
  private static List<String> texts(Decoder in) throws IOException {
    Set<String> texts = new LinkedHashSet<>();
    for (int left = in.readInt(""); left > 0; left--) {
      texts.add(text(in));
    }
    return List.copyOf(texts);
  }
}
