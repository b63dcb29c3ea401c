package io.signalbox.server.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Limits;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.quota.GrowthSampler;
import io.signalbox.server.quota.Quota;
import io.signalbox.server.quota.QuotaIndex;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.quota.QuotaSurveys;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.schema.Chain;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Site;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.nodes.Usage;
import io.signalbox.server.schema.sessions.BatchId;
import io.signalbox.server.schema.sessions.SharedReceipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  private record Undo(PathEntry entry, Node node, boolean wasSet) {}

  private final Wants wants;
  private final ReadView view;
  private final long nowMillis;
  private final StoreRoom room;
  private final Chain<PathEntry> entries = new Chain<>();
  private final EventFanOut fanOut;
  private final QuotaLedger quotas;
  private final TransactionBuilder builder;
  private NameOffsets nameOffsets = NameOffsets.NONE;
  private VersionSkips versionSkips = VersionSkips.NONE;
  private int format;
  private int slots;
  private int newEphemerals;
  private boolean logsForAllWatches;
  private @Nullable SharedReceipt sharedReceipt;

  /** Null unless the current request is a multi. */
  private @Nullable List<Undo> undoLog;

  /** Null unless it has work that may be in it twice. */
  private @Nullable Set<BatchId> batches;

  /** Null unless the change stream is on. */
  private @Nullable ChangeRecorder recorder;

  /** Null unless the store is full, and this may yet be a transaction that it takes. */
  private Reserve.@Nullable Draw reserve;

  /** By how much its nodes grow or shrink, added up without signs. */
  private long resizedBytes;

  /** Of the ACLs that it has made. The scheme "auth" makes a long one of a few bytes. */
  private long newAclBytes;

  /** Null unless it deletes nodes for no client. */
  private @Nullable AclRaces aclRaces;

  /** Null until a request has listed children. */
  private @Nullable NewNodes newNodes;

  /** Null unless a client's request may set a quota. */
  private @Nullable QuotaSurveys surveys;

  /**
   * @param registrations must have reached the read view's version
   * @param nowMillis goes into Stats, and decides nothing
   */
  public TreeTransaction(
      Wants wants,
      PersistentWatchRegistry.Copy registrations,
      long nowMillis,
      StoreRoom room,
      boolean isBackingUp) {
    this.wants = wants;
    this.view = wants.view();
    this.nowMillis = nowMillis;
    this.room = room;
    this.quotas = new QuotaLedger(view, wants.quotas);
    this.builder = new TransactionBuilder(isBackingUp);
    this.fanOut = new EventFanOut(wants, registrations, room, builder);
  }

  /** Keeps it from giving out names and versions of lost history. Call it before any request. */
  public void skipLost(NameOffsets names, VersionSkips versions) {
    nameOffsets = names;
    versionSkips = versions;
  }

  @Override
  public VersionSkips versionSkips() {
    return versionSkips;
  }

  /** The number of the next sequential child of a node that exists. */
  long nextNameOf(Node parent) {
    return parent.nextName() + nameOffsets.of(parent.identity().czxid());
  }

  /** Tells it the cluster's format. Call it before any client's request. */
  public void assumeFormat(int ofCluster) {
    format = ofCluster;
  }

  @Override
  int format() {
    return format;
  }

  /** For asking ahead of need, in the middle of a decision. */
  public Wants wants() {
    return wants;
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
    return builder;
  }

  /** Takes in a batch that may have been sent twice, and tells whether this is its only copy. */
  public boolean admit(BatchId batch) {
    batches = batches == null ? new HashSet<>() : batches;
    return batches.add(batch);
  }

  /** Null until a batch has offered its own. */
  public @Nullable SharedReceipt sharedReceipt() {
    return sharedReceipt;
  }

  public SharedReceipt shareReceiptOf(BatchId batch) {
    sharedReceipt = new SharedReceipt(batch, view.version());
    return sharedReceipt;
  }

  /** How many it has created, those of multis that failed included. */
  public int newEphemerals() {
    return newEphemerals;
  }

  /** The node at any string as the read view has it. The transaction does not depend on it. */
  public Node stored(String path) {
    return view.node(path);
  }

  /** The nodes at which a child's create or delete would abort it. */
  public Stream<String> dependsOnChildrenOf() {
    return entries.stream().filter(PathEntry::dependsOnChildren).map(PathEntry::path);
  }

  /** Whether a change to a quota may have aborted an attempt like it that read at the version. */
  public boolean mayHaveLostToQuota(long version) {
    return quotas.dependsOnLimits() && wants.quotas.hasChangedAfter(version);
  }

  /** The nodes whose children it changes. */
  public Stream<String> parents() {
    return entries.stream().filter(entry -> entry.isParent).map(PathEntry::path);
  }

  /** Marks the node, if it is still there. */
  public void mark(String path, Node.ContentionMark mark) {
    Node node = node(path, Aspect.EXISTENCE);
    if (node.exists()) {
      put(touched(path), node.with(mark));
    }
  }

  /** Those that a transaction may use which commits only after this one. */
  public Map<String, SequenceReservation> reservations() {
    Map<String, SequenceReservation> left = new HashMap<>(2);
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      if (entry.isNumbering
          && entry.stored.isSameNodeAs(entry.node)
          && (entry.isReserved
              || entry.node.children().common() > entry.stored.children().common())) {
        left.put(entry.path(), SequenceReservation.leftAt(entry.node));
      }
    }
    return left;
  }

  /**
   * Whether the next transaction may be decided before this one has committed: see {@link
   * SequenceReservation}. It would not see a name that this one takes ahead of its turn.
   */
  public boolean mayBeFollowed() {
    boolean isReserved = false;
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      if (entry.isNamedLikeNumbered
          || (entry.isNumbering && (!entry.isReserved || entry.dependsOnChildren()))) {
        return false;
      }
      isReserved |= entry.isReserved;
    }
    return isReserved && !quotas.claimsAllRoom();
  }

  /**
   * Makes the transaction log its changes for every watch that could exist. That is several times
   * the work, but then no watch that is added meanwhile can abort it.
   */
  public void logForAllWatches() {
    logsForAllWatches = true;
  }

  /** How many changes it has made that could fire a watch. */
  public int changeCount() {
    return fanOut.size();
  }

  /** Makes it a cleanup, which depends on its events' ACLs even if it ignores who subscribes. */
  public void raceAcls(AclRaces races) {
    aclRaces = races;
  }

  /** Null unless it is a cleanup. */
  public @Nullable AclRaces aclRaces() {
    return aclRaces;
  }

  /** The stored nodes whose ACLs say who hears of its changes. */
  public List<String> changedNodes() {
    return fanOut.changed().filter(entry -> entry.stored.exists()).map(PathEntry::path).toList();
  }

  public boolean refusesGrowth() {
    return room != StoreRoom.AMPLE;
  }

  /** Lets it grow by only what a full store has room for, if the store is full. */
  public void drawOn(Reserve ofServer) {
    if (refusesGrowth() || ofServer.isInUse()) {
      reserve = ofServer.draw(view, room == StoreRoom.OVERFULL || room == StoreRoom.EXHAUSTED);
    }
  }

  /** It has committed, and tells by how much its nodes have grown. */
  public void reportGrowth(GrowthSampler sampler) {
    if (reserve != null) {
      reserve.noteCommitted();
    } else if (sampler.skip(resizedBytes)) {
      return;
    }
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      long bytes = Nodes.growthBytes(entry.path(), entry.stored, entry.node);
      sampler.note(entry.path(), bytes);
      if (reserve != null && bytes != 0) {
        reserve.noteCommitted(entry.path(), entry.stored, entry.node);
      }
    }
  }

  /** Why a quota or the store has no room for this node at a path that was looked at, or OK. */
  ErrorCode checkRoomFor(String path, Node before, Node node) {
    if (reserve != null && node.outgrows(before) && !reserve.admits(path, before, node)) {
      if (refusesGrowth()) {
        return ErrorCode.SYSTEM_ERROR;
      }
      // Only the store can tell that it is still full.
      reserve = null;
    }
    return quotas.refuses(path, before, node) ? ErrorCode.QUOTA_EXCEEDED : ErrorCode.OK;
  }

  /** The quotas on the path and above it, as they were some seconds ago at worst. */
  public List<Quota> likelyQuotasOver(String path) {
    return wants.quotas.latest().over(path);
  }

  /** Call it before any request that may set a quota. */
  public void goBy(QuotaSurveys ofRequest) {
    surveys = ofRequest;
  }

  /** A new quota on the subtree starts from it. */
  QuotaSurveys.Survey surveyOf(String subtree) {
    QuotaSurveys.Survey survey = requireNonNull(surveys).of(subtree);
    quotas.noteSurveyed(subtree, survey.usage());
    return survey;
  }

  /** Tells whether the request would change anything, and takes that back. It may miss. */
  public boolean rehearse(Operation request, Caller caller) {
    int changes = changeCount();
    nextSlot(caller);
    keepUndoLog();
    request.apply(this, caller);
    boolean hasChanged = changeCount() > changes;
    if (undoLog != null) {
      rollBack();
    }
    slots--;
    return hasChanged;
  }

  /** Makes it append its changes to the change stream. */
  public void recordChanges() {
    recorder = new ChangeRecorder(nowMillis);
  }

  /** Names the author of its next changes, if it records them. */
  void actFor(Author operator) {
    if (recorder != null) {
      recorder.actFor(operator);
    }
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
    undoLog = null;
  }

  public int slots() {
    return slots;
  }

  /** Makes the session subscribe to the watch, this transaction's later changes included. */
  public void subscribe(WatchTables.Subscriber subscriber, Watch watch) {
    tables().watchTables().subscribe(subscriber, watch, wants.layout, builder);
    fanOut.addSubscriber(watch, subscriber);
  }

  public void unsubscribe(long session, Watch watch) {
    tables().watchTables().unsubscribe(session, watch, wants.layout, builder);
  }

  /** Notes that somebody arms the watch at this point, and must hear of the next change. */
  public void arm(Watch watch) {
    if (!watch.isPersistent() && entries.find(watch.path()) instanceof PathEntry entry) {
      entry.spent &= watch.kind() == Watch.Kind.DATA ? ~EventFanOut.DATA : ~EventFanOut.CHILDREN;
    }
  }

  /**
   * Everything that the transaction depends on and does. It may miss, as a decision may. It stops
   * as soon as that no longer fits.
   *
   * @param shareAll whether to log every change in the shared feed, which no subscriber can abort
   */
  public TransactionBuilder finish(boolean shareAll) {
    int others = builder.mutationCount();
    boolean growsBesidesNodes = builder.grows();
    Nodes nodes = tables().nodes();
    boolean concernsQuotas = false;
    // Neither sets nor new quotas may keep a cleanup from its nodes.
    boolean hasLostToSet = aclRaces != null && hasLostToSet(aclRaces);
    boolean mustWin =
        aclRaces != null
            && aclRaces.holdsInAdvance()
            && (hasLostToSet || mayHaveLostToQuota(aclRaces.firstVersion(view.version())));
    boolean ignoresSets = mustWin || (hasLostToSet && shareAll);
    for (PathEntry entry = entries.first(); entry != null && builder.fits(); entry = entry.next()) {
      String path = entry.path();
      // A quota counts from the old length.
      if (entry.isCounted && entry.stored.exists() && !ignoresSets) {
        entry.used |= Aspect.CONTENT.bit();
      }
      if (!entry.wasVacant() && !entry.uses(Aspect.EVERYTHING)) {
        nodes.dependOn(entry.key, entry.used, builder);
      }
      if (entry.coversSubscribers) {
        tables().watchTables().dependOnSubscriptionsToNumbered(path, builder);
      }
      if (entry.countsSets()) {
        nodes.writeCountingSets(path, entry.key, entry.stored, entry.node, builder);
      } else if (entry.node != entry.stored) {
        nodes.write(path, entry.key, entry.stored, entry.node, builder);
      }
      if (entry.node != entry.stored) {
        resizedBytes += Math.abs(Nodes.growthBytes(path, entry.stored, entry.node));
      }
      concernsQuotas |= path.startsWith(Quotas.TREE);
      if (!entry.keepsAcl() && entry.stored.children().deleted() > 0) {
        fanOut.takeOut(entry.stored.identity().acl());
      }
    }
    if (!builder.fits()) {
      return builder;
    }
    if (concernsQuotas) {
      startNewQuotas();
    }
    quotas.finish(mustWin || (aclRaces != null && shareAll), builder);
    if (ignoresSets) {
      quotas.doubtCounts(builder);
    }
    if (reserve != null && !growsBesidesNodes) {
      reserve.cover(builder);
    }
    boolean ignoresSubscribers = shareAll || logsForAllWatches;
    if (aclRaces != null) {
      for (String path : changedNodes()) {
        aclRaces.note(path, touched(path).stored.identity().aversion(), view.version());
        if (ignoresSubscribers) {
          fanOut.dependOnAcl(touched(path));
        }
      }
    }
    fanOut.deliver(ignoresSubscribers && room != StoreRoom.EXHAUSTED, logsForAllWatches);
    fanOut.signal();
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      dependOnTheRest(entry);
    }
    // So that the removal of a session also removes what was just appended to its log.
    builder.putLast(others);
    tables().changeLog().note(builder.listsChanges(), builder);
    if (recorder != null) {
      recorder.appendTo(builder, view().version());
    }
    return builder;
  }

  private boolean hasLostToSet(AclRaces races) {
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      if (entry.isCounted && entry.stored.exists()) {
        races.noteCounted(entry.path(), entry.stored.content().mzxid());
      }
    }
    return races.hasLostToSet();
  }

  /** Adds the conflicts that it takes the events to know. A delete's can often be one range. */
  private void dependOnTheRest(PathEntry entry) {
    if (entry.uses(Aspect.EVERYTHING)) {
      if (entry.usedSubscribers == (EventFanOut.DATA | EventFanOut.CHILDREN)) {
        tables().nodes().dependOnGroup(entry.key, builder);
        return;
      }
      tables().nodes().dependOn(entry.key, Aspect.EVERYTHING, builder);
    }
    if (wants.layout.listsWithNode() && (entry.usedSubscribers & EventFanOut.DATA) != 0) {
      tables().watchTables().dependOnSubscribers(entry.key, Watch.Kind.DATA, builder);
    }
    if (wants.layout.listsWithNode() && (entry.usedSubscribers & EventFanOut.CHILDREN) != 0) {
      tables().watchTables().dependOnSubscribers(entry.key, Watch.Kind.CHILDREN, builder);
    }
  }

  /**
   * Takes what its commit has counted, and tells whether others have set any of its nodes since it
   * read them.
   */
  public boolean noteCounted(List<Long> sums) {
    boolean any = false;
    int next = 0;
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      entry.missedSets = entry.countsSets() ? sums.get(next++).intValue() : 0;
      any |= entry.missedSets != 0;
    }
    Invariant.check(next == sums.size(), "an outcome has one sum for each count");
    return any;
  }

  /** How often that was, for a node that it has set. */
  public int missedSets(String path) {
    return touched(path).missedSets;
  }

  /** The current request's zxid, which is pending. */
  long zxid() {
    return Versionstamps.pending(slots - 1);
  }

  long nowMillis() {
    return nowMillis;
  }

  @Override
  Node node(String path, Aspect aspect) {
    PathEntry entry = entry(path);
    if (entry == null) {
      return Node.NONE;
    }
    // A create would not disturb the key that stands for existence.
    entry.used |=
        (aspect == Aspect.EXISTENCE && !entry.stored.exists() ? Aspect.IDENTITY : aspect).bit();
    return entry.node;
  }

  /** As {@link Paths#isValid}, for a node that is about to be looked at. */
  boolean isValid(String path) {
    return entry(path) != null;
  }

  /** The prefix, and after it how many children its existing parent has ever had. */
  String nextNumbered(String parentPath, String prefix) {
    PathEntry parent = touched(parentPath);
    parent.isNumbering = true;
    parent.used |= (parent.isReserved ? Aspect.COMMON_SEQUENCE : Aspect.SEQUENCE).bit();
    long number = nextNameOf(parent.node);
    String path = Paths.numbered(prefix, number);
    NumberedNames names = wants.namesWith(parentPath, prefix);
    if (names.ruleOut(view, number, path) && entries.find(path) == null) {
      PathEntry vacant = new PathEntry(path, null, Node.NONE);
      vacant.hasNoSubscribers = names.coverSubscribers(view);
      parent.coversSubscribers |= vacant.hasNoSubscribers;
      entries.add(vacant);
    }
    return path;
  }

  /** The node at any string as it is now. The transaction does not depend on it. */
  Node peek(String path) {
    return entry(path) instanceof PathEntry entry ? entry.node : Node.NONE;
  }

  /**
   * Likewise the paths of the children of a node that has been looked at. It may miss. The caller
   * is charged for each name, since a multi can have the same ones looked at again and again.
   */
  List<String> peekAtChildren(String path, Caller caller) {
    newNodes = newNodes == null ? new NewNodes(entries) : newNodes;
    List<String> paths = new ArrayList<>(newNodes.under(path));
    if (touched(path).stored.children().count() > 0) {
      allChildren(path).forEach(it -> paths.add(Paths.child(path, it)));
    }
    caller.addEffort((long) Caller.EFFORT_OF_A_NAME * paths.size());
    paths.removeIf(child -> entries.find(child) instanceof PathEntry it && !it.node.exists());
    return paths;
  }

  /** Notes a create that chose its own name. */
  void noteNamed(String path) {
    touched(path).isNamedLikeNumbered = Paths.looksNumbered(path);
  }

  private PathEntry touched(String path) {
    return requireNonNull(entries.find(path), "the path has not been looked at");
  }

  /** Null if no node can have the path. */
  private @Nullable PathEntry entry(String path) {
    if (entries.find(path) instanceof PathEntry known) {
      return known;
    }
    if (!(view.site(path) instanceof Site site)) {
      return null;
    }
    Node node = view.node(site);
    PathEntry entry;
    if (wants.reservations.get(path) instanceof SequenceReservation reservation
        && reservation.holds(node)) {
      entry = new PathEntry(path, site, reservation.bringUpToDate(node));
      entry.isNumbering = true;
      entry.isReserved = true;
      entry.used = Aspect.COMMON_SEQUENCE.bit();
    } else {
      entry = new PathEntry(path, site, node);
    }
    entries.add(entry);
    return entry;
  }

  private void startNewQuotas() {
    Map<String, Usage> ownChanges = new LinkedHashMap<>();
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      if (entry.node.exists() && !entry.stored.isSameNodeAs(entry.node)) {
        Quotas.limitedBy(entry.path()).ifPresent(path -> ownChanges.put(path, Usage.ZERO));
      }
    }
    for (PathEntry entry = entries.first(); entry != null; entry = entry.next()) {
      Usage change = Usage.of(entry.node).minus(Usage.of(entry.stored));
      for (String above : QuotaIndex.pathsOver(entry.path(), Quotas.MAX_PATH_CHARS)) {
        ownChanges.computeIfPresent(above, (_, sum) -> sum.plus(change));
      }
    }
    ownChanges.forEach((path, change) -> quotas.start(path, change, builder));
  }

  private void put(PathEntry entry, Node node) {
    if (undoLog != null) {
      undoLog.add(new Undo(entry, entry.node, entry.wasSet));
    }
    entry.isCounted |= quotas.note(entry.path(), entry.node, node);
    if (node.exists() && !node.sharesIdentityWith(entry.node)) {
      newAclBytes += node.identity().acl().length;
      if (newAclBytes > Limits.MAX_TRANSACTION_BYTES) {
        builder.markOversized();
      }
    }
    entry.node = node;
  }

  /** Creates a node, or deletes it if given none, with all that this means for its parent. */
  void putChild(String parentPath, String path, Node node) {
    // A create has looked at the parent. For a delete, the child shows that the parent is there.
    PathEntry parent = requireNonNull(entry(parentPath));
    PathEntry child = touched(path);
    fanOut.add(
        zxid(),
        node.exists() ? EventType.CREATED : EventType.DELETED,
        child,
        node.exists() ? node : child.node);
    if (recorder != null && node.exists()) {
      recorder.created(path, node);
    } else if (recorder != null) {
      recorder.deleted(path, child.node);
    }
    put(child, node);
    newEphemerals += node.exists() && node.identity().owner() != 0 ? 1 : 0;
    Node.Children children = parent.node.children();
    put(
        parent,
        parent.node.with(
            node.exists()
                ? children.plusOne(zxid(), parent.isReserved)
                : children.minusOne(zxid())));
    parent.isParent = true;
    fanOut.add(zxid(), EventType.CHILDREN_CHANGED, parent, parent.node);
  }

  /** Replaces a node that has been looked at by one with new data. */
  void putData(String path, Node node) {
    PathEntry entry = touched(path);
    if (recorder != null) {
      recorder.dataSet(path, entry.node, node);
    }
    put(entry, node);
    entry.wasSet = true;
    fanOut.add(zxid(), EventType.DATA_CHANGED, entry, node);
  }

  /** The same for a new ACL. */
  void putAcl(String path, Node node) {
    put(touched(path), node);
    if (recorder != null) {
      recorder.aclSet(path, node);
    }
  }

  void makePersistent(String path, Node node) {
    put(touched(path), node.with(node.identity().persistent()));
    if (recorder != null) {
      recorder.madePersistent(path);
    }
  }

  void setFirstName(String path, long number) {
    PathEntry entry = touched(path);
    put(entry, entry.node.withFirstName(number));
    if (recorder != null) {
      recorder.firstNameSet(path, number);
    }
  }

  /** Skips so many of the sequential names under a node that has been looked at. */
  void raiseCounter(String path, long by) {
    PathEntry entry = touched(path);
    put(entry, entry.node.with(entry.node.children().skipping(by, zxid())));
    fanOut.add(zxid(), EventType.CHILDREN_CHANGED, entry, entry.node);
    if (recorder != null) {
      recorder.counterRaised(path, by);
    }
  }

  /** The same for a node that this transaction has created, which tells no watcher. */
  void raiseNewCounter(String path, long by) {
    PathEntry entry = touched(path);
    put(entry, entry.node.with(entry.node.children().skipping(by, zxid())));
    if (recorder != null) {
      recorder.counterRaised(path, by);
    }
  }

  /** Aborts all who depend on the identity of a node that has been looked at. */
  void touchIdentity(String path) {
    PathEntry entry = touched(path);
    Node.Identity identity = entry.node.identity();
    put(entry, entry.node.with(identity.with(identity.lifespan())));
  }

  /** Lets the current request, which has changed nothing yet, be {@linkplain #rollBack undone}. */
  void keepUndoLog() {
    undoLog = new ArrayList<>();
  }

  /** Takes back all that the current request changed. What it looked at still counts. */
  void rollBack() {
    for (Undo undo : requireNonNull(undoLog).reversed()) {
      quotas.note(undo.entry.path(), undo.entry.node, undo.node);
      undo.entry.node = undo.node;
      undo.entry.wasSet = undo.wasSet;
    }
    undoLog = null;
    fanOut.rollBack(zxid());
    if (recorder != null) {
      recorder.rollBack();
    }
  }
}
