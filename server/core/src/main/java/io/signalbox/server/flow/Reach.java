package io.signalbox.server.flow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.keys.Paths;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** How far below its path a request reads or writes. A limit there applies to it too. */
public enum Reach {
  NODE,
  CHILDREN,
  SUBTREE;

  /** No request has one by default, so a new one does not compile until this says so. */
  public static Reach of(Request request) {
    return switch (request) {
      case Request.RemoveRecursive _, Request.ListRecursive _ -> SUBTREE;
      case Request.FilteredList list -> list.withStats() || list.withData() ? CHILDREN : NODE;
      case Request.Create _,
          Request.Delete _,
          Request.TryRemove _,
          Request.SetData _,
          Request.SetAcl _,
          Request.Check _,
          Request.CheckNotExists _,
          Request.CheckStat _,
          Request.Exists _,
          Request.GetData _,
          Request.GetChildren _,
          Request.GetAcl _,
          Request.ListPage _,
          Request.CountDescendants _,
          Request.GetEphemerals _,
          Request.Sync _,
          Request.AddWatch _,
          Request.CheckWatches _ ->
          NODE;
      // Each of their steps has its own.
      case Request.Multi _, Request.MultiRead _ -> NODE;
      case Request.SetWatches _,
          Request.Reconfig _,
          Request.Proof _,
          Request.WhoAmI _,
          Request.Ping _,
          Request.Close _,
          Request.Malformed _,
          Request.Unknown _ ->
          NODE;
    };
  }

  /** The steps of a multi, or else the request itself. */
  public static List<? extends Request> stepsOf(Request request) {
    return request instanceof Request.Multi multi
        ? multi.steps()
        : request instanceof Request.MultiRead read ? read.steps() : List.of(request);
  }

  /** The paths below its own that a read's answer shows, in order, each with its bytes there. */
  static SequencedMap<String, Integer> shownBy(Request.Read read, ByteBuffer answer) {
    SequencedMap<String, Integer> shown = new LinkedHashMap<>();
    for (int left = answer.getInt(); left > 0; left--) {
      byte[] text = new byte[answer.getInt()];
      answer.get(text);
      String name = new String(text, UTF_8);
      shown.put(
          read instanceof Request.ListRecursive ? name : Paths.child(read.path(), name),
          Integer.BYTES + text.length);
    }
    if (read instanceof Request.FilteredList list && list.withData()) {
      int stats = answer.position(answer.position() + Reply.STAT_BYTES).getInt();
      answer.position(answer.position() + stats * Reply.STAT_BYTES + Integer.BYTES);
      for (Map.Entry<String, Integer> child : shown.entrySet()) {
        int length = Math.max(0, answer.getInt());
        answer.position(answer.position() + length);
        child.setValue(child.getValue() + length);
      }
    }
    return shown;
  }
}
