package io.signalbox.server.resume;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.LocalSubscription;
import io.signalbox.server.watch.SessionWatches;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One SetWatches request. A client may send its list of watches in several. */
final class Piece {
  /**
   * Lists are long, so each watch is looked up only once.
   *
   * @param wasMissing the client set it on a node that did not exist
   * @param known null if the session did not know of it
   */
  record Listed(Watch watch, boolean wasMissing, @Nullable LocalSubscription known) {}

  final Call call;

  /** The zxid that its client had when it made the list. */
  final long zxid;

  /** Leaves out those that could never fire, and those that have fired since the list was made. */
  final List<Listed> listed = new ArrayList<>();

  Piece(Call call, SessionWatches watches, LastConnection last) {
    var list = (Request.SetWatches) call.request();
    this.call = call;
    this.zxid = list.relativeZxid();
    list.data().forEach(path -> add(Watch.data(path), false, watches));
    list.exist().forEach(path -> add(Watch.data(path), true, watches));
    list.child().forEach(path -> add(Watch.children(path), false, watches));
    list.persistent().forEach(path -> add(Watch.persistent(path), false, watches));
    list.recursive().forEach(path -> add(Watch.recursive(path), false, watches));
    if (last.isLeftOver(zxid)) {
      Predicate<Watch> isSpent = last.spentAfter(zxid);
      listed.removeIf(it -> isSpent.test(it.watch));
    }
  }

  private void add(Watch watch, boolean wasMissing, SessionWatches watches) {
    LocalSubscription known = watches.find(watch);
    if ((known != null || watch.canFire()) && !watches.wasDroppedSince(watch, zxid)) {
      listed.add(new Listed(watch, wasMissing, known));
    }
  }

  /**
   * The zxid after which its watches are owed events. A client that has held them since an earlier
   * connection has had their events through its handshake's zxid, and may have set them again.
   */
  long heldSince(LastConnection last, long lastZxidSeen) {
    return last.isLeftOver(zxid) && listed.stream().allMatch(it -> it.known != null)
        ? lastZxidSeen
        : Math.max(0, zxid);
  }

  /** Those that the session must subscribe to, or listen for, before it can arm them. */
  List<Watch> unready() {
    return listed.stream()
        .filter(it -> it.known == null || !it.known.isListening())
        .map(Listed::watch)
        .toList();
  }
}
