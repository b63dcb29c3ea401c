package io.signalbox.bench.client;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.SetWatches;

/**
 * Holds one session's watches, and checks all that the session hears against the promises that one
 * session can judge alone: <i>ordered</i>, <i>event-first</i> and <i>resumable</i>.
 */
final class Witness {
  private static final int PIECE_CHARS = 128 * 1024;

  /** A watch, with the node's mzxid or pzxid when it was set. */
  private record Watch(long nodeZxid, Consumer<Event> watcher) {}

  private final Clients clients;
  private final int session;
  private final Map<String, Watch> dataWatches = new HashMap<>();
  private final Map<String, Watch> childWatches = new HashMap<>();

  /** Paths that the server may be watching for us, although we hold no watch. */
  private final Set<String> doubtfulPaths = new HashSet<>();

  /**
   * A Bloom filter of the watched paths, with a bit in each word. Few replies are about one, and
   * looking in the tables costs several misses of the processor's cache.
   */
  private long lowBits;

  private long highBits;

  private long replyZxid;
  private long eventZxid;
  private long writeZxid;

  Witness(Clients clients, int session) {
    this.clients = clients;
    this.session = session;
  }

  long lastZxid() {
    return replyZxid;
  }

  Set<String> watchedPaths() {
    Set<String> paths = new HashSet<>(dataWatches.keySet());
    paths.addAll(childWatches.keySet());
    return paths;
  }

  /** The list of its watches, in pieces, as the stock Java client cuts it. */
  List<SetWatches> setWatches() {
    List<SetWatches> pieces = new ArrayList<>();
    Iterator<String> data = dataWatches.keySet().iterator();
    Iterator<String> child = childWatches.keySet().iterator();
    while (data.hasNext() || child.hasNext()) {
      var piece = new SetWatches(replyZxid, new ArrayList<>(), List.of(), new ArrayList<>());
      for (int chars = 0; chars < PIECE_CHARS && (data.hasNext() || child.hasNext()); ) {
        List<String> paths = data.hasNext() ? piece.getDataWatches() : piece.getChildWatches();
        paths.add(data.hasNext() ? data.next() : child.next());
        chars += paths.getLast().length();
      }
      pieces.add(piece);
    }
    return pieces;
  }

  void forgetWatches() {
    doubtfulPaths.addAll(watchedPaths());
    dataWatches.clear();
    childWatches.clear();
  }

  /** The reply to a piece of its list may repeat the last reply's zxid, which claims nothing. */
  void onListed(long zxid) {
    if (zxid != replyZxid) {
      onZxid(zxid);
    }
  }

  private void onZxid(long zxid) {
    if (zxid > 0) {
      if (zxid < Math.max(replyZxid, eventZxid)) {
        wrong(
            "ordered",
            "a reply at %d came after a reply at %d and an event at %d",
            zxid,
            replyZxid,
            eventZxid);
      }
      replyZxid = zxid;
    }
  }

  void onReply(Request request, Reply reply, long zxidWhenSent) {
    if (reply.isLost()) {
      if (request.watcher() != null) {
        doubtfulPaths.add(request.path());
      }
      return;
    }
    onZxid(reply.zxid());
    if (reply.isOk() && request.isWrite()) {
      if (reply.commitZxid() <= Math.max(writeZxid, zxidWhenSent)) {
        wrong(
            "ordered",
            "a write to %s took zxid %d, which was already past",
            request.path(),
            reply.commitZxid());
      }
      writeZxid = reply.commitZxid();
    }
    for (int step = 0; step < reply.steps().size(); step++) {
      inspect(request.steps().get(step).path(), reply.steps().get(step));
    }
    if (request.steps().isEmpty()) {
      inspect(request.path(), reply);
    }
    if (reply.isOk() && request.watcher() != null) {
      boolean onData = request.opCode() == OpCode.GET_DATA;
      long nodeZxid = onData ? reply.stat().getMzxid() : reply.stat().getPzxid();
      (onData ? dataWatches : childWatches)
          .merge(
              request.path(),
              new Watch(nodeZxid, request.watcher()),
              (old, added) -> new Watch(old.nodeZxid, old.watcher.andThen(added.watcher)));
      addToFilter(request.path());
    }
  }

  void onEvent(Event event) {
    EventType type = event.type();
    boolean deleted = type == EventType.DELETED;
    Watch data =
        deleted || type == EventType.DATA_CHANGED ? dataWatches.remove(event.path()) : null;
    Watch child =
        deleted || type == EventType.CHILDREN_CHANGED ? childWatches.remove(event.path()) : null;
    if (data == null && child == null) {
      if (!doubtfulPaths.contains(event.path())) {
        wrong("resumable", "%s fired no watch: it is a repeat, or was never asked for", event);
      }
      return;
    }
    if (event.zxid() > 0) {
      if (event.zxid() <= replyZxid || event.zxid() < eventZxid) {
        wrong(
            "ordered",
            "%s came after a reply at %d and an event at %d",
            event,
            replyZxid,
            eventZxid);
      }
      eventZxid = event.zxid();
    }
    if (data != null) {
      data.watcher.accept(event);
    }
    if (child != null) {
      child.watcher.accept(event);
    }
  }

  /** Checks what a reply shows of one node. */
  private void inspect(String path, Reply reply) {
    Stat stat = reply.stat();
    if (stat == null && !reply.is(ErrorCode.NO_NODE)) {
      return;
    }
    if (stat != null && Math.max(stat.getMzxid(), stat.getPzxid()) > reply.zxid()) {
      wrong("ordered", "a reply at %d shows a later change to %s", reply.zxid(), path);
    }
    if (reply.children() != null && reply.children().size() != stat.getNumChildren()) {
      wrong(
          "value",
          "%s lists %d children and counts %d",
          path,
          reply.children().size(),
          stat.getNumChildren());
    }
    if ((lowBits & lowBit(path)) == 0 || (highBits & highBit(path)) == 0) {
      return;
    }
    Watch data = dataWatches.get(path);
    Watch child = childWatches.get(path);
    if ((data != null && (stat == null || stat.getMzxid() != data.nodeZxid))
        || (child != null && (stat == null || stat.getPzxid() != child.nodeZxid))) {
      wrong(
          "event-first",
          "a reply at %d shows %s changed, and its watch has not fired",
          reply.zxid(),
          path);
    }
  }

  /** A watch that has fired leaves its bits, until those outnumber the others. */
  private void addToFilter(String path) {
    setBits(path);
    if (Long.bitCount(lowBits) > 2 * (dataWatches.size() + childWatches.size())) {
      lowBits = 0;
      highBits = 0;
      watchedPaths().forEach(this::setBits);
    }
  }

  private void setBits(String path) {
    lowBits |= lowBit(path);
    highBits |= highBit(path);
  }

  private static long lowBit(String path) {
    return 1L << path.hashCode();
  }

  private static long highBit(String path) {
    return 1L << (path.hashCode() >>> 6);
  }

  private void wrong(String promise, String format, Object... arguments) {
    clients.tally().wrong(promise, "session " + session + ": " + format.formatted(arguments));
  }
}
