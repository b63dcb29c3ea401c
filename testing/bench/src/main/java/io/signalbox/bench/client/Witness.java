package io.signalbox.bench.client;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.zookeeper.proto.SetWatches;
import org.apache.zookeeper.proto.SetWatches2;

/**
 * Holds one session's watches, and checks all that the session hears against the promises that one
 * session can judge alone: <i>ordered</i>, <i>event-first</i> and <i>resumable</i>.
 */
final class Witness {
  private static final int PIECE_CHARS = 128 * 1024;

  private final Clients clients;
  private final int session;
  private WatchTable dataWatches = new WatchTable();
  private WatchTable childWatches = new WatchTable();

  /** Paths that the server may be watching for us, although we hold no watch. */
  private final Set<String> doubtfulPaths = new HashSet<>();

  /**
   * A Bloom filter of the watched paths, with a bit in each word. Few replies are about one, and
   * looking in the tables costs several misses of the processor's cache.
   */
  private long lowBits;

  private long highBits;

  /** The request that set its recursive watch, or null. */
  private Request listening;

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
    Set<String> paths = dataWatches.paths();
    paths.addAll(childWatches.paths());
    return paths;
  }

  /** The list of its watches, in pieces, as the stock Java client cuts it. */
  List<Op> setWatches() {
    List<Op> pieces = new ArrayList<>();
    Iterator<String> data = dataWatches.paths().iterator();
    Iterator<String> child = childWatches.paths().iterator();
    while (data.hasNext() || child.hasNext()) {
      var piece = new SetWatches(replyZxid, new ArrayList<>(), List.of(), new ArrayList<>());
      for (int chars = 0; chars < PIECE_CHARS && (data.hasNext() || child.hasNext()); ) {
        List<String> paths = data.hasNext() ? piece.getDataWatches() : piece.getChildWatches();
        paths.add(data.hasNext() ? data.next() : child.next());
        chars += paths.getLast().length();
      }
      pieces.add(new Op(OpCode.SET_WATCHES, piece));
    }
    if (listening != null) {
      List<String> none = List.of();
      var piece = new SetWatches2(replyZxid, none, none, none, none, List.of(listening.path()));
      pieces.add(new Op(OpCode.SET_WATCHES2, piece));
    }
    return pieces;
  }

  void forgetWatches() {
    doubtfulPaths.addAll(watchedPaths());
    dataWatches = new WatchTable();
    childWatches = new WatchTable();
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
    if (reply.isOk() && request.opCode() == OpCode.ADD_WATCH) {
      listening = request;
    } else if (reply.isOk() && request.watcher() != null) {
      boolean onData = request.opCode() == OpCode.GET_DATA;
      long nodeZxid = onData ? reply.mzxid() : reply.pzxid();
      (onData ? dataWatches : childWatches).add(request.path(), nodeZxid, request.watcher());
      addToFilter(request.path());
    }
  }

  void onEvent(Event event) {
    if (listening != null && event.path().startsWith(listening.path())) {
      // After a reconnect it may come again, unless a reply has confirmed it.
      if (event.zxid() > 0 && event.zxid() <= replyZxid) {
        wrong("ordered", "%s came after a reply at %d", event, replyZxid);
      }
      listening.watcher().accept(event);
      return;
    }
    EventType type = event.type();
    boolean deleted = type == EventType.DELETED;
    Consumer<Event> data =
        deleted || type == EventType.DATA_CHANGED ? dataWatches.remove(event.path()) : null;
    Consumer<Event> child =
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
      data.accept(event);
    }
    if (child != null) {
      child.accept(event);
    }
  }

  /** Checks what a reply shows of one node. */
  private void inspect(String path, Reply reply) {
    boolean exists = reply.hasStat();
    if (!exists && !reply.is(ErrorCode.NO_NODE)) {
      return;
    }
    if (exists && Math.max(reply.mzxid(), reply.pzxid()) > reply.zxid()) {
      wrong("ordered", "a reply at %d shows a later change to %s", reply.zxid(), path);
    }
    if (reply.isListing() && reply.listedChildren() != reply.numChildren()) {
      wrong(
          "value",
          "%s lists %d children and counts %d",
          path,
          reply.listedChildren(),
          reply.numChildren());
    }
    if ((lowBits & lowBit(path)) == 0 || (highBits & highBit(path)) == 0) {
      return;
    }
    long data = dataWatches.nodeZxid(path);
    long child = childWatches.nodeZxid(path);
    if ((data != WatchTable.UNWATCHED && (!exists || reply.mzxid() != data))
        || (child != WatchTable.UNWATCHED && (!exists || reply.pzxid() != child))) {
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
