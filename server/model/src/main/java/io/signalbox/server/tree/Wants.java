package io.signalbox.server.tree;

import io.signalbox.protocol.EventType;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.Chain;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Site;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.keys.WatchFilter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt at a transaction is likely to read, and what it knows without reading. Each piece
 * of work says the former from its arguments, before anything is decided, so that it all comes in
 * one trip. To say too little costs only another trip.
 */
public final class Wants {
  private final ReadView view;
  final int fanOutLimit;
  SubscriberLayout layout;
  final QuotaCache quotas;
  Map<String, SequenceReservation> reservations;
  private final WatchFilter persistentWatches;
  private @Nullable Chain<NumberedNames> names;
  private @Nullable SubtreeAttempts subtrees;
  private boolean needsFreshVersion;

  /**
   * @param fanOutLimit how many subscribers of a watch get entries of their own
   * @param reservations by parent, those of a transaction that must commit before this one can
   */
  public Wants(
      ReadView view,
      int fanOutLimit,
      SubscriberLayout layout,
      WatchFilter persistentWatches,
      QuotaCache quotas,
      Map<String, SequenceReservation> reservations) {
    this.view = view;
    this.fanOutLimit = fanOutLimit;
    this.layout = layout;
    this.persistentWatches = persistentWatches;
    this.quotas = quotas;
    this.reservations = reservations;
  }

  /** Before anything is decided: the attempt is to follow a later transaction of the same run. */
  public void follow(Map<String, SequenceReservation> later) {
    reservations = later;
  }

  /** Before anything is decided: the layout at its read version, or at a later one. */
  public void goBy(SubscriberLayout current) {
    layout = current;
  }

  /** Before each run of a request that removes subtrees: what its earlier attempts have seen. */
  public void goBy(SubtreeAttempts ofRequest) {
    subtrees = ofRequest;
    ofRequest.beginRun();
  }

  SubtreeAttempts subtrees() {
    subtrees = subtrees == null ? new SubtreeAttempts() : subtrees;
    return subtrees;
  }

  public ReadView view() {
    return view;
  }

  public Tables tables() {
    return view.tables();
  }

  /**
   * Whether it will read what no conflict would show to be out of date, such as a quota's usage.
   */
  public boolean needsFreshVersion() {
    return needsFreshVersion;
  }

  /** The node at any string at all. */
  public void node(String path) {
    view.wantNode(path);
  }

  /** All that a set of the node will read, or a create or a delete of it too. */
  public void write(String path, boolean changesParent) {
    room(path);
    change(path, changesParent ? EventType.DELETED : EventType.DATA_CHANGED);
    if (changesParent) {
      change(Paths.parent(path), EventType.CHILDREN_CHANGED);
    }
  }

  /** A node, and the subscribers of a change that may be made to it. */
  void change(String path, EventType type) {
    if (view.site(path) instanceof Site site) {
      view.wantNodeWithoutData(site);
      int oneShots = EventFanOut.oneShotsOf(type);
      if ((oneShots & EventFanOut.DATA) != 0) {
        subscribers(site, path, Watch.Kind.DATA);
      }
      if ((oneShots & EventFanOut.CHILDREN) != 0) {
        subscribers(site, path, Watch.Kind.CHILDREN);
      }
      persistentSubscribers(type, path);
    }
  }

  private void subscribers(Site site, String path, Watch.Kind oneShot) {
    if (layout.listsWithNode()) {
      view.subscribers(site, oneShot, fanOutLimit + 1);
    }
    if (layout.listsApart()) {
      view.want(tables().watchTables().subscribers(new Watch(oneShot, path), fanOutLimit + 1));
    }
  }

  /** All that a sequential create with this prefix will read. */
  void numbered(String parent, String prefix) {
    if (view.site(parent) != null) {
      change(parent, EventType.CHILDREN_CHANGED);
      persistentSubscribers(EventType.CREATED, parent);
      namesWith(parent, prefix).want(view);
    }
  }

  private void persistentSubscribers(EventType type, String path) {
    List<Watch> watches = persistentWatches.firedBy(type, path);
    for (int i = 0; i < watches.size(); i++) {
      view.want(tables().watchTables().subscribers(watches.get(i), fanOutLimit + 1));
    }
  }

  NumberedNames namesWith(String parent, String prefix) {
    names = names == null ? new Chain<>() : names;
    NumberedNames found = names.find(prefix);
    if (found == null) {
      found = new NumberedNames(tables(), prefix, reservations.get(parent));
      names.add(found);
    }
    return found;
  }

  /** The quotas that a change to the path counts against. */
  void limits(String path) {
    quotas.wantLimits(path, view);
  }

  /** The same, with all that a write which may grow the node is checked against. */
  void room(String path) {
    limits(path);
    needsFreshVersion |= quotas.wantUsage(path, view);
    QuotaRights.want(view, path);
  }
}
