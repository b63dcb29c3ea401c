package io.signalbox.server.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.BatchId;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.PersistentWatchRegistry;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.schema.Versionstamps;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tree as one transaction sees it: a read view, with the transaction's own changes on top.
 *
 * <p>Each request takes a slot, and so a zxid, of its own, and sees those before it. The
 * transaction remembers how much of each node was looked at, and conflicts on only that. Only each
 * node's last state is written, so a thousand writes to a hot node cost the store one.
 */
public final class TreeTransaction extends Tree {
  /** The most that {@link #weightBytes} gives. */
  public static final int MAX_WEIGHT_BYTES = weightBytes("/".repeat(Paths.MAX_PATH_BYTES));

  private final ReadView view;
  private final long nowMillis;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final List<Undo> undoLog = new ArrayList<>();
  private final EventFanOut fanOut;
  private final QuotaLedger quotas;
  private final QuotaCache quotaCache;
  private final Set<BatchId> batches = new HashSet<>();
  private final TransactionBuilder others = new TransactionBuilder();
  private @Nullable Numbering numbering;
  private @Nullable ChangeRecorder recorder;
  private int slots;
  private boolean isStoreFull;
  private boolean logsOnlyForSubscribers;
  private boolean logsForAllWatches;
  private @Nullable AclRaces aclRaces;
  private List<String> aclsToHold = List.of();

  /**
   * @param nowMillis goes into Stats, and decides nothing
   * @param fanOutLimit how many subscribers of a watch get entries of their own
   * @param registrations must have reached the read view's version, if the transaction is to be
   *     finished
   */
  public TreeTransaction(
      ReadView view,
      long nowMillis,
      int fanOutLimit,
      PersistentWatchRegistry.Copy registrations,
      QuotaCache quotas) {
    this.quotas = new QuotaLedger(view, quotas);
    this.view = view;
    this.nowMillis = nowMillis;
    this.fanOut = new EventFanOut(view, fanOutLimit, registrations);
    this.quotaCache = quotas;
  }

  /**
   * An empty transaction on the same read view, in which to try something without touching this
   * one.
   */
  public TreeTransaction scratch() {
    var scratch =
        new TreeTransaction(view, nowMillis, fanOut.limit(), fanOut.registrations(), quotaCache);
    fanOut.passSettingsTo(scratch.fanOut);
    return scratch;
  }

  /** For asking ahead of need, in the middle of a decision. */
  public Wants wants() {
    return new Wants(view, fanOut.limit(), fanOut.registrations(), quotaCache);
  }

  /** About what a create or a delete adds to a transaction: the path is in some ten keys. */
  public static int weightBytes(String path) {
    return 10 * (path.length() + 20);
  }

  @Override
  public ReadView view() {
    return view;
  }

  /** For whatever the transaction does outside the tree. */
  public TransactionBuilder builder() {
    return others;
  }

  /** Whether the batch is in this transaction already. It may have been sent twice. */
  public boolean has(BatchId batch) {
    return batches.contains(batch);
  }

  public void add(BatchId batch) {
    batches.add(batch);
  }

  /** The node at a valid path as the read view has it. The transaction does not depend on it. */
  public Node stored(String path) {
    return entry(path).stored;
  }

  /** The nodes at which a child's create or delete would abort it. */
  public Stream<String> dependsOnChildrenOf() {
    return entries.keySet().stream().filter(path -> touched(path).dependsOnChildren());
  }

  /** The nodes whose children it changes. */
  public Stream<String> parents() {
    return entries.keySet().stream().filter(path -> !touched(path).touchedChildren.isEmpty());
  }

  /** For a path that has been looked at. */
  public boolean keepsAcl(String path) {
    return touched(path).keepsAcl();
  }

  /** Marks the node, if it is still there. */
  public void mark(String path, Node.ContentionMark mark) {
    Node node = node(path, Aspect.EXISTENCE);
    if (node.exists()) {
      put(path, node.with(mark));
    }
  }

  /** Builds on a transaction, if there is one, that must commit before this one can. */
  public void comeAfter(@Nullable TreeTransaction previous) {
    numbering = previous == null ? null : previous.numberingOfNext(view);
  }

  @Nullable Numbering numberingOfNext(ReadView nextView) {
    return numbering == null ? null : numbering.next(nextView, this::touched);
  }

  private Numbering numbering() {
    numbering = numbering == null ? new Numbering(view) : numbering;
    return numbering;
  }

  /**
   * Whether the next transaction may be decided before this one has committed: see {@link
   * SequenceReservation}.
   */
  public boolean isReserved() {
    return numbering != null
        && !numbering.parents().isEmpty()
        && numbering.parents().stream().map(this::touched).allMatch(Entry::onlyNumbers);
  }

  /** Makes requests that would add to the store fail, so that a full one takes the transaction. */
  public void refuseGrowth() {
    isStoreFull = true;
  }

  /**
   * Makes the transaction log its changes for every watch that could exist. That is several times
   * the work, but then no watch that is added meanwhile can abort it.
   */
  public void logForAllWatches() {
    logsForAllWatches = true;
  }

  /**
   * Makes the transaction leave as little in the store as it can.
   *
   * @param risksConflicts whether it goes so far as to overrule {@link #logForAllWatches}
   */
  public void beFrugal(boolean risksConflicts) {
    logsOnlyForSubscribers = risksConflicts;
    fanOut.beFrugal();
  }

  /** How many changes it has made that could fire a watch. */
  public int changeCount() {
    return fanOut.size();
  }

  /** Makes the transaction depend on its events' ACLs even if it ignores who subscribes. */
  public void raceAcls(AclRaces races) {
    aclRaces = races;
  }

  /** Once it is finished: the paths whose ACLs must be held, or new ones would starve it. */
  public List<String> aclsToHold() {
    return aclsToHold;
  }

  public boolean refusesGrowth() {
    return isStoreFull;
  }

  /** Why a quota or the store has no room for this node at a path that was looked at, or OK. */
  ErrorCode checkRoomFor(String path, Node node) {
    Node before = touched(path).node;
    if (isStoreFull && node.outgrows(before)) {
      return ErrorCode.SYSTEM_ERROR;
    }
    return quotas.refuses(path, before, node) ? ErrorCode.QUOTA_EXCEEDED : ErrorCode.OK;
  }

  public QuotaLedger quotas() {
    return quotas;
  }

  /** Makes it append its changes to the {@link ChangeStream}. */
  public void recordChanges() {
    recorder = new ChangeRecorder(nowMillis);
  }

  void recordChangesOf(Author restorer) {
    recordChanges();
    requireNonNull(recorder).actFor(restorer);
  }

  /** Begins the next piece of a server's own work. */
  public void nextSlot() {
    nextSlot(null);
  }

  /** Begins the next request. */
  public void nextSlot(@Nullable Caller caller) {
    slots++;
    if (recorder != null) {
      recorder.begin(zxid(), caller);
    }
    undoLog.clear();
    fanOut.keep();
  }

  public int slots() {
    return slots;
  }

  /** Makes the session subscribe to the watch, this transaction's later changes included. */
  public void subscribe(WatchTables.Subscriber subscriber, Watch watch) {
    tables().watchTables().subscribe(subscriber, watch, others);
    fanOut.addSubscriber(watch, subscriber, others);
  }

  /** Notes that somebody arms the watch at this point, and must hear of the next change. */
  public void arm(Watch watch) {
    fanOut.arm(watch);
  }

  /**
   * Everything that the transaction depends on and does. It may miss, as a decision may.
   *
   * @param shareAll whether to log every change in the shared feed, which no subscriber can abort
   * @param isBackingUp whether a backup is running
   */
  public TransactionBuilder finish(boolean shareAll, boolean isBackingUp) {
    TransactionBuilder builder = new TransactionBuilder();
    Nodes nodes = tables().nodes();
    EventAcls acls = new EventAcls(view, change -> lendsAcl(change, builder));
    for (Map.Entry<String, Entry> each : entries.entrySet()) {
      String path = each.getKey();
      Entry entry = each.getValue();
      if (entry.used.contains(Aspect.EVERYTHING)) {
        nodes.dependOn(path, Aspect.EVERYTHING, builder);
      } else if (!entry.wasVacant) {
        entry.used.forEach(aspect -> nodes.dependOn(path, aspect, builder));
      }
      if (entry.wasSet && entry.stored.exists()) {
        nodes.writeCountingSets(path, entry.stored, entry.node, builder);
      } else if (entry.node != entry.stored) {
        nodes.write(path, entry.stored, entry.node, builder);
      }
      quotas.startIfNew(path, entry.stored, entry.node, builder);
      if (!entry.keepsAcl() && entry.stored.children().deleted() > 0) {
        acls.takeOut(entry.stored.identity().acl());
      }
    }
    quotas.finish(builder);
    if (numbering != null) {
      numbering.addDependencies(builder);
    }
    if (aclRaces != null) {
      List<String> paths = fanOut.changedPaths().filter(it -> touched(it).stored.exists()).toList();
      for (String path : paths) {
        aclRaces.note(path, touched(path).stored.identity().aversion());
      }
      aclsToHold = aclRaces.needsHolds() ? paths : List.of();
      if (shareAll || logsForAllWatches) {
        paths.forEach(path -> dependOnAcl(path, builder));
      }
    }
    fanOut.deliver(
        !logsOnlyForSubscribers && (shareAll || logsForAllWatches),
        logsForAllWatches,
        path -> dependOnAcl(path, builder),
        acls,
        builder);
    // Last, so that the removal of a session also removes what was just appended to its log.
    builder.addAll(others);
    tables().changeLog().note(isBackingUp, builder);
    if (recorder != null) {
      recorder.appendTo(builder);
    }
    return builder;
  }

  private boolean lendsAcl(Change change, TransactionBuilder into) {
    dependOnAcl(change.path(), into);
    Entry entry = touched(change.path());
    return entry.keepsAcl() && entry.node.children().deleted() > 0;
  }

  /** An ACL says who hears of a change. Only cleanup and reaping do not depend on it already. */
  private void dependOnAcl(String path, TransactionBuilder into) {
    if (touched(path).used.add(Aspect.IDENTITY)) {
      tables().nodes().dependOn(path, Aspect.IDENTITY, into);
    }
  }

  /** The current request's zxid, which is pending. */
  long zxid() {
    return Versionstamps.pending(slots - 1);
  }

  long nowMillis() {
    return nowMillis;
  }

  /** Notes a create that chose its own name. */
  void noteNamed(String path) {
    if (Paths.looksNumbered(path)) {
      numbering().noteNamedLikeNumbered(path);
    }
  }

  @Override
  Node node(String path, Aspect aspect) {
    if (!entries.containsKey(path) && !Paths.isValid(path)) {
      return Node.NONE;
    }
    Entry entry = entry(path);
    // A create would not disturb the key that stands for existence.
    entry.used.add(aspect == Aspect.EXISTENCE && !entry.stored.exists() ? Aspect.IDENTITY : aspect);
    return entry.node;
  }

  /** The prefix, and after it how many children its existing parent has ever had. */
  String nextNumbered(String parent, String prefix) {
    numbering().parents().add(parent);
    Entry entry = entry(parent);
    entry.used.add(entry.isReserved ? Aspect.COMMON_SEQUENCE : Aspect.SEQUENCE);
    long number = entry.node.children().created();
    String path = Paths.numbered(prefix, number);
    NumberedNames names = numbering().namesUnder(parent);
    if (names.ruleOut(prefix, number, path) && !entries.containsKey(path)) {
      Entry vacant = Entry.vacant(names.coverSubscribers());
      entries.put(path, vacant);
      if (!vacant.hasNoSubscribers) {
        fanOut.noteUnsubscribed(Watch.data(path));
      }
    }
    return path;
  }

  private Entry entry(String path) {
    return entries.computeIfAbsent(path, this::load);
  }

  private Entry touched(String path) {
    return requireNonNull(entries.get(path), "the path has not been looked at");
  }

  private Entry load(String path) {
    Node node = view.node(path);
    Node reserved = numbering == null ? null : numbering.reserved(path, node);
    if (reserved == null) {
      return new Entry(node, false);
    }
    Entry entry = new Entry(reserved, true);
    numbering().parents().add(path);
    entry.used.add(Aspect.COMMON_SEQUENCE);
    return entry;
  }

  @Override
  List<String> childNames(String path) {
    List<String> stored = view.get(tables().nodes().childNames(path));
    Set<String> touched = touched(path).touchedChildren;
    if (touched.isEmpty()) {
      return stored;
    }
    Set<String> names = new LinkedHashSet<>(stored);
    for (String child : touched) {
      if (touched(child).node.exists()) {
        names.add(Paths.name(child));
      } else {
        names.remove(Paths.name(child));
      }
    }
    return List.copyOf(names);
  }

  /** Replaces a node that has been looked at. */
  void put(String path, Node node) {
    Entry entry = touched(path);
    undoLog.add(new Undo(path, entry, entry.node, entry.wasSet));
    quotas.note(path, entry.node, node);
    entry.node = node;
  }

  /** Creates a node, or deletes it if given none, with all that this means for its parent. */
  void putChild(String path, Node node) {
    String parentPath = Paths.parent(path);
    // A create has looked at the parent. For a delete, the child shows that the parent is there.
    Entry parent = entry(parentPath);
    Node.Children children = parent.node.children();
    Node child = node.exists() ? node : touched(path).node;
    put(path, node);
    put(
        parentPath,
        parent.node.with(
            node.exists()
                ? children.plusOne(zxid(), parent.isReserved)
                : children.minusOne(zxid())));
    parent.touch(path);
    if (recorder != null && node.exists()) {
      recorder.created(path, node);
    } else if (recorder != null) {
      recorder.deleted(path, child);
    }

    emit(node.exists() ? EventType.CREATED : EventType.DELETED, path, child);
    emit(EventType.CHILDREN_CHANGED, parentPath, parent.node);
  }

  /** Replaces a node that has been looked at by one with new data. */
  void putData(String path, Node node) {
    if (recorder != null) {
      recorder.dataSet(path, touched(path).node, node);
    }
    put(path, node);
    touched(path).wasSet = true;
    emit(EventType.DATA_CHANGED, path, node);
  }

  /** The same for a new ACL. */
  void putAcl(String path, Node node) {
    put(path, node);
    if (recorder != null) {
      recorder.aclSet(path, node);
    }
  }

  /** Skips so many of the sequential names under a node that has been looked at. */
  void raiseCounter(String path, long by) {
    Node node = touched(path).node;
    put(path, node.with(node.children().skipping(by, zxid())));
    emit(EventType.CHILDREN_CHANGED, path, node);
    if (recorder != null) {
      recorder.counterRaised(path, by);
    }
  }

  /** Only those who may read the node, as it is given, will hear of it. */
  private void emit(EventType type, String path, Node node) {
    // A parent is missing only until it has been read, and such a transaction is thrown away.
    byte[] acl = node.exists() ? node.identity().acl() : Acls.OPEN;
    Change change = new Change(zxid(), fanOut.size(), type, path, acl);
    if (type == EventType.CREATED && touched(path).hasNoSubscribers) {
      fanOut.addUnsubscribed(change);
    } else {
      fanOut.add(change);
    }
  }

  /** Takes back all that the current request changed. What it looked at still counts. */
  void rollBack() {
    for (Undo undo : undoLog.reversed()) {
      quotas.note(undo.path, undo.entry.node, undo.node);
      undo.entry.node = undo.node;
      undo.entry.wasSet = undo.wasSet;
    }
    undoLog.clear();
    fanOut.rollBack();
    if (recorder != null) {
      recorder.rollBack();
    }
  }

  private record Undo(String path, Entry entry, Node node, boolean wasSet) {}
}
