package io.signalbox.server.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Limits;
import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Site;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.events.WatchTables.Subscriber;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.keys.WatchFilter;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes that one transaction makes, and writes each to the logs and feeds of the
 * sessions that subscribe to it.
 *
 * <p>For a one-shot watch only the first change in a transaction is logged, unless a read in the
 * same transaction arms it again. For a persistent watch all are, if the {@link
 * PersistentWatchRegistry} shows that it may have subscribers. A watch with many subscribers gets
 * one entry in the shared feed, so a change writes a bounded number of keys however many there are.
 */
final class EventFanOut {
  /** The bits that stand for a path's two one-shot watches. */
  static final int DATA = 1;

  static final int CHILDREN = 2;

  /** A change goes to the shared feed for all subscribed persistent watches past this many. */
  private static final int MAX_PRIVATE_PERSISTENT = 3;

  /**
   * The changes of a delete, which a full store must take, go to the shared feed if their path and
   * ACL, once for each subscriber, are more than this.
   */
  private static final int MAX_PRIVATE_BYTES = 4096;

  /** So that a few subscribers do not make a transaction too large that many would let pass. */
  private static final int MAX_PRIVATE_BYTES_IN_ALL = Limits.MAX_TRANSACTION_BYTES / 5;

  /** Shared entries take more heap for each byte, so a huge multi is rather refused. */
  private static final int MAX_RESCUED_EVENTS = 25_000;

  /**
   * A change, with the one-shot watches that it is the first to fire. Nobody hears of most.
   *
   * @param acl says who may
   */
  private record Event(
      long zxid, int ordinal, EventType type, PathEntry entry, byte[] acl, int oneShots) {
    Change change() {
      return new Change(zxid, ordinal, type, entry.path(), acl);
    }
  }

  private final ReadView view;
  private final TransactionBuilder into;
  private final int fanOutLimit;
  private final SubscriberLayout layout;
  private final PersistentWatchRegistry.Copy registrations;

  /**
   * Whether to log each change only once, however few subscribe to it. A delete then leaves less
   * than it frees: one row of the shared feed, and no history or copy of its parent's path or ACL.
   */
  private final boolean isFrugal;

  private final List<Event> events = new ArrayList<>();

  // Each of these is immutable while it is empty, as it nearly always stays.
  private Map<Watch, List<Subscriber>> newSubscribers = Map.of();
  private Set<Watch> registered = Set.of();
  private Map<Change, List<Watch>> shared = Map.of();

  private @Nullable EventAcls acls;
  private @Nullable BitSet feedsTold;

  /** The ACLs and watches by which each change is judged, though they may be stored only once. */
  private long judgedBytes;

  /** Once the transaction has written this much, its further events are shared. */
  private long sharingFromBytes;

  EventFanOut(
      Wants wants,
      PersistentWatchRegistry.Copy registrations,
      StoreRoom room,
      TransactionBuilder into) {
    this.view = wants.view();
    this.into = into;
    this.fanOutLimit = wants.fanOutLimit;
    this.layout = wants.layout;
    this.registrations = registrations;
    this.isFrugal = room == StoreRoom.OVERFULL || room == StoreRoom.EXHAUSTED;
  }

  static int oneShotsOf(EventType type) {
    return switch (type) {
      case CREATED, DATA_CHANGED -> DATA;
      case CHILDREN_CHANGED -> CHILDREN;
      case DELETED -> DATA | CHILDREN;
    };
  }

  Stream<PathEntry> changed() {
    return events.stream().map(Event::entry).distinct();
  }

  /** How many changes there have been. */
  int size() {
    return events.size();
  }

  /** Only those who may read the node, as it is given, will hear of it. */
  void add(long zxid, EventType type, PathEntry entry, Node node) {
    // A parent is missing only until it has been read, and such a transaction is thrown away.
    byte[] acl = node.exists() ? node.identity().acl() : Acls.OPEN;
    int oneShots = oneShotsOf(type) & ~entry.spent;
    entry.spent |= oneShots;
    events.add(new Event(zxid, events.size(), type, entry, acl, oneShots));
  }

  /** Forgets the changes that have this zxid, which is the latest. */
  void rollBack(long zxid) {
    while (!events.isEmpty() && events.getLast().zxid == zxid) {
      Event event = events.removeLast();
      event.entry.spent &= ~event.oneShots;
    }
  }

  void addSubscriber(Watch watch, Subscriber subscriber) {
    newSubscribers = newSubscribers.isEmpty() ? new HashMap<>(2) : newSubscribers;
    newSubscribers.computeIfAbsent(watch, _ -> new ArrayList<>(1)).add(subscriber);
    if (watch.isPersistent()) {
      WatchTables watchTables = view.tables().watchTables();
      List<Subscriber> first = view.get(watchTables.subscribers(watch, 1));
      if (!first.isEmpty()) {
        // The registration stays for as long as the watch is never without a subscriber.
        watchTables.dependOnSubscriber(watch, first.getFirst().session(), into);
      } else if (!registered.contains(watch)) {
        registered = registered.isEmpty() ? new HashSet<>() : registered;
        registered.add(watch);
        view.tables().registrations().register(watch, into);
      }
    }
  }

  /** The ACL leaves a node that has lost children, and so may have lent it. It may miss. */
  void takeOut(byte[] acl) {
    if (acl.length > LongAcls.MAX_UNLENT_BYTES) {
      acls().takeOut(acl);
    }
  }

  /**
   * With {@code shareAll} the transaction depends on nobody's watches, so they cannot starve it.
   *
   * @param expectsRegistrations whether to allow for new persistent watches even if none has come
   *     lately
   */
  void deliver(boolean shareAll, boolean expectsRegistrations) {
    // To log for every watch that could exist spares a conflict with one that is added meanwhile.
    boolean toAll = shareAll && (expectsRegistrations || registrations.expectsMore());
    if (!toAll && registrations.expectsMore()) {
      view.tables()
          .registrations()
          .dependOnThoseOf(events.stream().map(Event::change).toList(), into);
    } else if (!toAll && !events.isEmpty()) {
      view.tables().registrations().dependOnAll(into);
    }
    long writtenBytes = into.writtenBytes();
    sharingFromBytes =
        events.size() > MAX_RESCUED_EVENTS
            ? Long.MAX_VALUE
            : writtenBytes + MAX_PRIVATE_BYTES_IN_ALL;
    for (int i = 0; i < events.size() && into.fits(); i++) {
      long before = into.writtenBytes();
      deliver(events.get(i), shareAll, toAll);
      // A watched node frees far less than it is rated at. Only the frugal attempt may count on
      // that.
      if (!isFrugal && events.get(i).type == EventType.DELETED && into.writtenBytes() > before) {
        into.leave(Nodes.OVERHEAD_BYTES);
      }
      if (judgedBytes > Limits.MAX_TRANSACTION_BYTES) {
        into.markOversized();
      }
    }
    if (!into.fits()) {
      return;
    }
    if (!shared.isEmpty()) {
      appendShared();
    }
    into.leave(into.writtenBytes() - writtenBytes);
    if (acls != null) {
      into.leave(acls.write(into));
    }
  }

  private void deliver(Event event, boolean shareAll, boolean toAll) {
    if ((event.oneShots & DATA) != 0) {
      deliver(event, Watch.Kind.DATA, shareAll);
    }
    if ((event.oneShots & CHILDREN) != 0) {
      deliver(event, Watch.Kind.CHILDREN, shareAll);
    }
    WatchTables watchTables = view.tables().watchTables();
    List<Watch> persistent = persistentFiredBy(event.type, event.entry.path(), toAll);
    for (int i = 0, heard = 0; i < persistent.size(); i++) {
      Watch watch = persistent.get(i);
      boolean mustShare = shareAll || hasWrittenMuch();
      List<Subscriber> subscribers =
          mustShare
              ? List.of()
              : withNew(view.get(watchTables.subscribers(watch, fanOutLimit + 1)), watch);
      boolean isOneOfMany = !subscribers.isEmpty() && ++heard > MAX_PRIVATE_PERSISTENT;
      if (log(event, watch, subscribers, mustShare || isOneOfMany)) {
        watchTables.dependOnSubscribers(watch, into);
      }
    }
  }

  private void deliver(Event event, Watch.Kind oneShot, boolean shareAll) {
    PathEntry entry = event.entry;
    if (entry.wasVacant() && oneShot == Watch.Kind.DATA) {
      Watch watch = Watch.data(entry.path());
      if ((!entry.hasNoSubscribers || newSubscribers.containsKey(watch))
          && log(event, watch, shareAll ? List.of() : withNew(List.of(), watch), shareAll)) {
        dependOnSubscribers(entry, oneShot);
      }
      return;
    }
    List<Subscriber> stored = shareAll ? List.of() : storedSubscribers(entry, oneShot);
    if (shareAll || !stored.isEmpty() || !newSubscribers.isEmpty()) {
      Watch watch = new Watch(oneShot, entry.path());
      if (!log(event, watch, shareAll ? stored : withNew(stored, watch), shareAll)) {
        return;
      }
    }
    dependOnSubscribers(entry, oneShot);
  }

  /** All of them, or more than the limit. */
  private List<Subscriber> storedSubscribers(PathEntry entry, Watch.Kind oneShot) {
    List<Subscriber> withNode = List.of();
    if (layout.listsWithNode()) {
      Site site = requireNonNull(entry.wasVacant() ? view.site(entry.path()) : entry.site);
      withNode = view.subscribers(site, oneShot, fanOutLimit + 1);
    }
    if (!layout.listsApart()) {
      return withNode;
    }
    Watch watch = new Watch(oneShot, entry.path());
    List<Subscriber> apart =
        view.get(view.tables().watchTables().subscribers(watch, fanOutLimit + 1));
    return withNode.isEmpty() ? apart : Stream.concat(withNode.stream(), apart.stream()).toList();
  }

  private void dependOnSubscribers(PathEntry entry, Watch.Kind oneShot) {
    entry.usedSubscribers |= oneShot == Watch.Kind.DATA ? DATA : CHILDREN;
    if (layout.listsApart()) {
      view.tables().watchTables().dependOnSubscribers(new Watch(oneShot, entry.path()), into);
    }
  }

  /** Those that may have subscribers, by the registry or because they have just been registered. */
  private List<Watch> persistentFiredBy(EventType type, String path, boolean toAll) {
    WatchFilter filter = registrations.watches();
    if (!toAll && registered.isEmpty()) {
      return filter.firedBy(type, path);
    }
    return Watch.persistentFiredBy(type, path).stream()
        .filter(watch -> toAll || filter.mayContain(watch) || registered.contains(watch))
        .toList();
  }

  private List<Subscriber> withNew(List<Subscriber> stored, Watch watch) {
    List<Subscriber> added = newSubscribers.isEmpty() ? null : newSubscribers.get(watch);
    return added == null ? stored : Stream.concat(stored.stream(), added.stream()).toList();
  }

  /** Tells whether the transaction now depends on who subscribes to the watch. */
  private boolean log(Event event, Watch watch, List<Subscriber> subscribers, boolean mustShare) {
    if (!mustShare && subscribers.isEmpty()) {
      return true;
    }
    WatchTables watchTables = view.tables().watchTables();
    Change change = event.change();
    if (!subscribers.isEmpty()) {
      dependOnAcl(event.entry);
    }
    if (mustShare || (!subscribers.isEmpty() && isHeavy(change, subscribers.size()))) {
      if (!isFrugal) {
        watchTables.appendToHistory(watch, change, into);
      }
      judgedBytes += watch.path().length() + (shared.containsKey(change) ? 0 : change.acl().length);
      shared = shared.isEmpty() ? new LinkedHashMap<>() : shared;
      shared.computeIfAbsent(change, _ -> new ArrayList<>(1)).add(watch);
      return false;
    }
    for (int i = 0; i < subscribers.size(); i++) {
      Subscriber subscriber = subscribers.get(i);
      watchTables.append(subscriber.session(), change, into);
      judgedBytes += change.acl().length;
      if (isFirstOfItsFeed(subscribers, i)) {
        view.tables().feeds().append(subscriber.feed(), watch, change, into);
        tell(subscriber.feed());
      }
    }
    return true;
  }

  private static boolean isFirstOfItsFeed(List<Subscriber> subscribers, int index) {
    int first = 0;
    while (subscribers.get(first).feed() != subscribers.get(index).feed()) {
      first++;
    }
    return first == index;
  }

  private boolean isHeavy(Change change, int subscribers) {
    int bytes = change.acl().length;
    boolean mayBeOfDelete =
        change.type() == EventType.DELETED || change.type() == EventType.CHILDREN_CHANGED;
    return isFrugal
        || subscribers > fanOutLimit
        || hasWrittenMuch()
        || bytes > LongAcls.MAX_INLINE_BYTES
        || (mayBeOfDelete && subscribers * (bytes + change.path().length()) > MAX_PRIVATE_BYTES);
  }

  private boolean hasWrittenMuch() {
    return into.writtenBytes() > sharingFromBytes;
  }

  private void appendShared() {
    ChangeFeeds feeds = view.tables().feeds();
    acls().plan(shared.keySet(), isFrugal);
    List<ChangeFeeds.Fired> fired = new ArrayList<>(shared.size());
    shared.forEach(
        (change, watches) -> fired.add(new ChangeFeeds.Fired(acls().stored(change), watches)));
    if (isFrugal) {
      feeds.appendFrugally(fired, into);
    } else {
      fired.forEach(each -> feeds.append(ChangeFeeds.SHARED, each.watches(), each.change(), into));
    }
    tell(ChangeFeeds.SHARED);
  }

  private void tell(int feed) {
    if (view.needsSignals()) {
      feedsTold = feedsTold == null ? new BitSet() : feedsTold;
      feedsTold.set(feed);
    }
  }

  /** Wakes the readers of the feeds that it has delivered to. */
  void signal() {
    if (feedsTold != null) {
      feedsTold.stream().forEach(feed -> view.tables().feeds().writeSignal(feed, into));
    }
  }

  private EventAcls acls() {
    acls = acls == null ? new EventAcls(view, this::lendsAcl) : acls;
    return acls;
  }

  private boolean lendsAcl(Change change) {
    PathEntry entry = events.get(change.ordinal()).entry;
    dependOnAcl(entry);
    return entry.keepsAcl() && entry.node.children().deleted() > 0;
  }

  /** An ACL says who hears of a change. Only cleanup and reaping do not depend on it already. */
  void dependOnAcl(PathEntry entry) {
    if (!entry.uses(Nodes.Aspect.IDENTITY)) {
      entry.used |= Nodes.Aspect.IDENTITY.bit();
      view.tables().nodes().dependOn(entry.key, Nodes.Aspect.IDENTITY, into);
    }
  }
}
