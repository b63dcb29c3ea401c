package io.signalbox.server.quota;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.nodes.Quotas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One loop's copy of the quotas. The loop's tail says when they have changed, and the copy is then
 * read again in the background. Until that is done, a transaction looks up only the quotas over its
 * own nodes, so no write pays for the length of the list. In a store that has never had a quota,
 * nothing is ever read.
 */
public final class QuotaCache {
  /** The rest after reading the list, which bounds the cost of a client that keeps changing it. */
  private static final Duration MIN_REST = Duration.ofMillis(200);

  private static final Duration REST_PER_QUOTA = Duration.ofMillis(1);

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private QuotaIndex index = QuotaIndex.EMPTY;
  private Set<String> logged = Set.of();
  private boolean isCurrent = true;
  private boolean isReadingOrResting;
  private long changedAt;

  public QuotaCache(Loop loop, Store store, Tables tables) {
    this.loop = loop;
    this.store = store;
    this.tables = tables;
  }

  /** Takes the versionstamp of the last change to any quota, as the tail has it. */
  public void noteChangedAt(long versionstamp) {
    if (versionstamp != changedAt) {
      changedAt = versionstamp;
      isCurrent = false;
      refresh();
    }
  }

  /** Whether any quota has changed after the version, as far as the tail has come. */
  public boolean hasChangedAfter(long version) {
    return changedAt > version;
  }

  /** The quotas as they were last read, which may be some seconds ago. */
  public QuotaIndex latest() {
    return index;
  }

  /** The paths of those among them whose logs were open. */
  public Set<String> latestLogged() {
    return logged;
  }

  /**
   * Asks ahead of need for the quotas that a change to the path counts against, and for the nodes
   * whose marks say where those who meet at a hard limit must go.
   */
  public void wantLimits(String path, ReadView view) {
    if (!isCurrent) {
      over(path, view);
    }
    for (Quota quota : index.over(path)) {
      if (quota.isHard()) {
        view.wantNode(Quotas.limitsNodeOf(quota.path()));
      }
    }
  }

  /**
   * Asks ahead of need for the usage that a write which grows the node may be checked against, and
   * tells whether that needs a fresh version.
   */
  public boolean wantUsage(String path, ReadView view) {
    // The number of quotas is read without conflicts.
    boolean needsFreshVersion = Quotas.limitedBy(path).isPresent();
    for (Quota quota : index.over(path)) {
      if (quota.isHard()) {
        needsFreshVersion = true;
        tables.quotas().wantUsage(quota.path(), view);
      }
    }
    return needsFreshVersion;
  }

  /**
   * The quotas on the path and on its ancestors, as of the read view or later, once the tail has
   * reached it. It may miss.
   */
  List<Quota> over(String path, ReadView view) {
    if (isCurrent) {
      return index.over(path);
    }
    List<Quota> found = new ArrayList<>();
    for (String ancestor : QuotaIndex.pathsOver(path, Quotas.MAX_PATH_CHARS)) {
      view.get(tables.quotas().limitsOn(ancestor))
          .ifPresent(text -> found.add(Quota.parse(ancestor, text)));
    }
    return found;
  }

  /** Whether a quota's log is open, likewise. */
  boolean isLogged(String quota, ReadView view) {
    return isCurrent ? logged.contains(quota) : view.get(tables.quotas().logs().isOpen(quota));
  }

  /** How many quotas there are, likewise. Only a new quota asks. */
  int count(ReadView view) {
    return isCurrent ? index.all().size() : view.get(tables.quotas().list()).size();
  }

  private void refresh() {
    if (!isCurrent && !isReadingOrResting) {
      isReadingOrResting = true;
      read(new ReadView(store, tables, ReadView.FRESH));
    }
  }

  private void read(ReadView view) {
    long misses = view.misses();
    var limits = view.get(tables.quotas().list());
    Set<String> open = view.get(tables.quotas().logs().allOpen());
    if (view.misses() != misses) {
      view.load(() -> read(view), this::rest);
    } else {
      index = new QuotaIndex(limits);
      logged = open;
      isCurrent = view.version() >= changedAt;
      rest();
    }
  }

  private void rest() {
    loop.schedule(
        MIN_REST.plus(REST_PER_QUOTA.multipliedBy(index.all().size())),
        () -> {
          isReadingOrResting = false;
          refresh();
        });
  }
}
