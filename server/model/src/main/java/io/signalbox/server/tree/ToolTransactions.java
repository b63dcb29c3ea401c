package io.signalbox.server.tree;

import io.signalbox.contract.Row;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.WatchFilter;
import io.signalbox.server.schema.nodes.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides transactions on the tree for a process that has no tail. Each reads for itself what a
 * server's tail would have brought: the markers, and the persistent watches that are new since the
 * last one. It belongs to one loop.
 */
public final class ToolTransactions {
  private static final Credentials SUPER = new Credentials(List.of(Credentials.SUPER));

  private final QuotaCache quotas;
  private final Author author;
  private final WatchFilter watches = new WatchFilter();
  private long lastRegistration;
  private boolean hasReadWatches;
  private boolean expectsMoreWatches;

  /** A transaction, and what each of its edits comes to if it commits. */
  public record Decision(TransactionBuilder transaction, List<Edit.Result> results) {}

  /** The author is named in the change stream. */
  public ToolTransactions(QuotaCache quotas, Author author) {
    this.quotas = quotas;
    this.author = author;
  }

  /**
   * Applies the edits in their order, under one zxid. It is null if it has missed. The caller makes
   * sure that the store serves.
   *
   * @param shareAll as for {@link TreeTransaction#finish}
   */
  public @Nullable Decision decide(
      List<Edit> edits, long nowMillis, StoreRoom room, boolean shareAll, ReadView view) {
    long misses = view.misses();
    var _ = view.get(ChangeStream.markers());
    readWatches(view);
    if (view.misses() != misses) {
      return null;
    }
    var copy = new PersistentWatchRegistry.Copy(watches, expectsMoreWatches);
    TreeTransaction txn = begin(view, quotas, copy, nowMillis, room);
    if (!view.hasNode(edits.getLast().path()) || !view.hasNode(edits.getFirst().path())) {
      edits.forEach(edit -> edit.prefetch(txn.wants()));
    }
    if (view.misses() != misses) {
      return null;
    }
    txn.actFor(author);
    txn.builder().expect(edits.size());
    Caller operator = new Caller(0, SUPER);
    List<Edit.Result> results = new ArrayList<>(edits.size());
    CopiedCounters counters = new CopiedCounters(txn);
    edits.forEach(edit -> results.add(edit.apply(txn, operator, counters)));
    counters.finish();
    TransactionBuilder transaction = txn.finish(shareAll);
    return view.misses() == misses ? new Decision(transaction, results) : null;
  }

  /**
   * Deletes those of the nodes that are ephemeral, in a tree that serves nobody and whose sessions
   * are all about to end. So no watch counts. It may miss.
   */
  public static TransactionBuilder deleteEphemerals(
      List<String> paths, long nowMillis, ReadView view, QuotaCache quotas) {
    var noWatch = new PersistentWatchRegistry.Copy(new WatchFilter(), false);
    TreeTransaction txn = begin(view, quotas, noWatch, nowMillis, StoreRoom.EXHAUSTED);
    txn.actFor(Author.REAPER);
    long misses = view.misses();
    paths.forEach(path -> new DeleteEphemeral(path).prefetch(txn.wants()));
    if (view.misses() != misses) {
      return new TransactionBuilder();
    }
    for (String path : paths) {
      Node node = view.node(path);
      if (node.exists() && node.identity().owner() != 0) {
        var _ = new DeleteEphemeral(path).apply(txn, node.identity().owner());
      }
    }
    return txn.finish(false);
  }

  /** An empty transaction that has one slot. It may miss. */
  static TreeTransaction begin(
      ReadView view,
      QuotaCache quotas,
      PersistentWatchRegistry.Copy watches,
      long nowMillis,
      StoreRoom room) {
    long misses = view.misses();
    List<Row> markers = view.get(ChangeStream.markers());
    if (view.misses() == misses) {
      quotas.noteChangedAt(view.tables().quotas().changedAt(markers));
    }
    int fanOutLimit = ServerSettings.DEFAULTS.tuning().fanOutLimit();
    var layout = StoredFormat.layoutIn(markers);
    var wants = new Wants(view, fanOutLimit, layout, watches.watches(), quotas, Map.of());
    boolean isBackingUp = view.tables().changeLog().isRunning(markers);
    var txn = new TreeTransaction(wants, watches, nowMillis, room, isBackingUp);
    txn.skipLost(NameOffsets.in(markers), VersionSkips.in(markers));
    txn.assumeFormat(StoredFormat.check(markers));
    if (ChangeStream.mode(markers) == ChangeStream.Mode.ON) {
      txn.recordChanges();
    }
    txn.nextSlot();
    return txn;
  }

  /** Brings the filter up to the view's version, unless it misses. */
  private void readWatches(ReadView view) {
    PersistentWatchRegistry registry = view.tables().registrations();
    long misses = view.misses();
    List<PersistentWatchRegistry.Fingerprint> found = new ArrayList<>();
    var stretch = view.get(registry.after(lastRegistration));
    found.addAll(stretch.registrations());
    while (!stretch.isLast()) {
      stretch = view.get(registry.after(stretch));
      found.addAll(stretch.registrations());
    }
    if (view.misses() == misses) {
      found.forEach(it -> watches.add(it.bits()));
      lastRegistration = found.isEmpty() ? lastRegistration : found.getLast().versionstamp();
      expectsMoreWatches |= hasReadWatches && !found.isEmpty();
      hasReadWatches = true;
    }
  }
}
