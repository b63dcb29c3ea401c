package io.signalbox.server.quota;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.nodes.RoomClaim;
import io.signalbox.server.schema.nodes.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction does to the usage of quotas, and whether their hard limits allow it.
 *
 * <p>A write under no quota reads and writes nothing more. One under a quota adds to its counters.
 * Only one that grows what has a hard limit reads them too. It does not conflict on them, but makes
 * a {@link RoomClaim}.
 *
 * <p>That takes a fresh read version, so a transaction at an older one conflicts on the usage that
 * it went by. At any version it conflicts with a change to the limits, which it may not have seen.
 * A refusal always conflicts on the count that forbade it, so that it is still true at its zxid. A
 * request that keeps losing to changes of the limits has them wait
 * (journal/bugs/capacity/bug-a-new-quota-misses-writes-under-way.md).
 */
public final class QuotaLedger {
  /**
   * Steps in which one transaction counts subtrees that have had no survey: 500 nodes, or 4 levels.
   */
  private static final int MAX_COUNTING_STEPS = 9;

  private record Logged(String quota, String path, Usage change) {}

  private final ReadView view;
  private final QuotaCache cache;
  private final Quotas table;

  /** By the path of the quota. Like all below, it is immutable while it is empty. */
  private Map<String, Usage> changes = Map.of();

  /** What makes those up, for the quotas whose logs are open. */
  private List<Logged> logged = List.of();

  /** The most by which it has grown each quota that has a hard limit, at any of its zxids. */
  private Map<Quota, Usage> peaks = Map.of();

  /** The limits that it has set itself, by their paths. A deleted quota has none. */
  private Map<String, Quota> ownLimits = Map.of();

  /** What was found in the subtrees on which it may set new quotas. */
  private Map<String, Usage> surveyed = Map.of();

  /** The paths of the quotas whose usage decided something. */
  private Set<String> consulted = Set.of();

  /** The paths of those that have had no room for a node, and for bytes. */
  private Set<String> lackedNodes = Set.of();

  private Set<String> lackedBytes = Set.of();

  /** The top level of the first path whose change was held against the quotas, and any others. */
  private @Nullable String topLevel;

  private Set<String> otherTopLevels = Set.of();

  private String lastPath = "";
  private int newQuotas;
  private int countingSteps;
  private boolean claimsAllRoom;
  private boolean lackedQuotas;

  public QuotaLedger(ReadView view, QuotaCache cache) {
    this.view = view;
    this.cache = cache;
    this.table = view.tables().quotas();
  }

  /** Whether a hard limit forbids the change from one state of a path to another. It may miss. */
  public boolean refuses(String path, Node before, Node after) {
    if (!before.exists() && Quotas.limitedBy(path).orElse(null) instanceof String limited) {
      boolean areTooMany = cache.count(view) + newQuotas >= Quotas.MAX_QUOTAS;
      lackedQuotas |= areTooMany;
      return areTooMany || limited.length() > Quotas.MAX_PATH_CHARS;
    }
    for (Quota stored : over(path)) {
      Quota quota = ownLimits.getOrDefault(stored.path(), stored);
      Usage change = Usage.of(after).minus(Usage.of(before));
      if (quota.restricts(change) && quota.refuses(change, usage(quota.path()))) {
        if (quota.refuses(new Usage(change.nodes(), 0), usage(quota.path()))) {
          lackedNodes = with(lackedNodes, quota.path());
        } else {
          lackedBytes = with(lackedBytes, quota.path());
        }
        return true;
      }
    }
    return false;
  }

  /** Whether the change of a quota's node sets hard limits, other than there were. */
  public static boolean changesHardLimits(String limited, Node before, Node after) {
    Quota quota = Quota.of(limited, after);
    return quota.isHard() && !Quota.of(limited, before).hard().equals(quota.hard());
  }

  /** Whether such a change lowers a hard limit, or sets one where there was none. */
  public static boolean tightens(String limited, Node before, Node after) {
    Usage now = Quota.of(limited, after).hard();
    Usage then = Quota.of(limited, before).hard();
    return now.nodes() < then.nodes() || now.bytes() < then.bytes();
  }

  /**
   * Counts the change from one state of a path to another, or with the two swapped undoes it. Tells
   * whether any quota counts it.
   */
  public boolean note(String path, Node before, Node after) {
    if (before.exists() && after.exists() && before.content() == after.content()) {
      return false;
    }
    if (Quotas.limitedBy(path).orElse(null) instanceof String limited) {
      newQuotas += (after.exists() ? 1 : 0) - (before.exists() ? 1 : 0);
      ownLimits = ownLimits.isEmpty() ? new HashMap<>() : ownLimits;
      ownLimits.put(limited, Quota.of(limited, after));
    }
    List<Quota> counting = over(path);
    for (Quota quota : counting) {
      changes = changes.isEmpty() ? new LinkedHashMap<>() : changes;
      Usage change = Usage.of(after).minus(Usage.of(before));
      Usage sum = changes.merge(quota.path(), change, Usage::plus);
      if (!change.equals(Usage.ZERO) && cache.isLogged(quota.path(), view)) {
        logged = logged.isEmpty() ? new ArrayList<>() : logged;
        logged.add(new Logged(quota.path(), path, change));
      }
      if (quota.restricts(sum)) {
        peaks = peaks.isEmpty() ? new LinkedHashMap<>() : peaks;
        peaks.merge(quota, sum, Usage::max);
      }
      lastPath = path;
    }
    return !counting.isEmpty();
  }

  public void noteSurveyed(String subtree, Usage usage) {
    surveyed = surveyed.isEmpty() ? new HashMap<>() : surveyed;
    surveyed.put(subtree, usage);
  }

  /** Once it is finished: whether it conflicts with every other that grows one of its quotas. */
  public boolean claimsAllRoom() {
    return claimsAllRoom;
  }

  /** The node as a reader sees it: a quota's {@code zookeeper_stats} has the usage as its data. */
  public static Node shown(String path, Node node, ReadView view) {
    if (!(Quotas.reportedBy(path).orElse(null) instanceof String reported)) {
      return node;
    }
    Quotas table = view.tables().quotas();
    Usage usage = table.usage(reported, view);
    if (view.get(table.baseline(reported)).versionstamp() == 0) {
      return node;
    }
    Node.Content stored = node.content();
    byte[] data = Quota.format(usage).getBytes(UTF_8);
    return node.with(Node.Content.of(stored.mzxid(), stored.mtime(), stored.version(), data));
  }

  /**
   * Starts the counters of a quota whose node has just been written at what is there. Without a
   * survey, a large subtree is counted only in part, and the rest is left to the recount. It may
   * miss.
   *
   * @param ownChange what this transaction does to the subtree
   */
  public void start(String limited, Usage ownChange, TransactionBuilder into) {
    Usage found = surveyed.get(limited);
    if (found == null) {
      SubtreeCount count = new SubtreeCount(limited);
      while (!count.isDone() && countingSteps < MAX_COUNTING_STEPS && count.step(view)) {
        countingSteps++;
      }
      found = count.total();
    }
    // If it replaces another, the changes that were noted are added to it in any case.
    table.add(
        limited, found.plus(ownChange).minus(changes.getOrDefault(limited, Usage.ZERO)), 0, into);
  }

  /** Whether it has changed a node, so that a change to some quota may abort it. */
  public boolean dependsOnLimits() {
    return topLevel != null;
  }

  /**
   * Adds its counts and its conflicts to the transaction.
   *
   * @param ignoresNewLimits whether it must commit even if that leaves a new quota's count too high
   */
  public void finish(boolean ignoresNewLimits, TransactionBuilder into) {
    if (!changes.isEmpty()) {
      changes.forEach((path, change) -> table.add(path, change, lastPath.hashCode(), into));
      peaks.forEach((quota, growth) -> claim(quota, growth, into));
      changes.keySet().forEach(path -> table.logs().dependOnState(path, into));
      for (int number = 0; number < logged.size(); number++) {
        Logged entry = logged.get(number);
        table.logs().append(entry.quota, number, entry.path, entry.change, into);
      }
    }
    if (topLevel != null && !ignoresNewLimits) {
      table.dependOnLimits(topLevel, into);
      if (!otherTopLevels.isEmpty()) {
        otherTopLevels.forEach(other -> table.dependOnLimits(other, into));
      }
    }
    if (!view.isFresh() && !consulted.isEmpty()) {
      consulted.forEach(path -> table.dependOnUsage(path, into));
    } else if (!consulted.isEmpty()) {
      lackedNodes.forEach(path -> table.dependOnNodes(path, into));
      lackedBytes.forEach(path -> table.dependOnBytes(path, into));
    }
    if (lackedQuotas) {
      table.dependOnList(into);
    }
  }

  /** Has the quotas that it changes counted again, however large and busy they are. */
  public void doubtCounts(TransactionBuilder into) {
    changes.keySet().forEach(path -> table.doubt(path, into));
  }

  private void claim(Quota quota, Usage growth, TransactionBuilder into) {
    Usage used = table.usage(quota.path(), view);
    long seed = Hashes.mix(lastPath.hashCode()) + view.version();
    if (quota.restricts(new Usage(growth.nodes(), 0))) {
      var claim =
          new RoomClaim(
              "nodes " + quota.path(), quota.hard().nodes(), used.nodes(), growth.nodes());
      claimsAllRoom |= claim.make(seed, into);
    }
    if (quota.restricts(new Usage(0, growth.bytes()))) {
      var claim =
          new RoomClaim(
              "bytes " + quota.path(), quota.hard().bytes(), used.bytes(), growth.bytes());
      claimsAllRoom |= claim.make(seed, into);
    }
  }

  private List<Quota> over(String path) {
    if (topLevel == null) {
      topLevel = Paths.topLevel(path);
    } else if (!Paths.isAtOrUnder(path, topLevel)) {
      otherTopLevels = with(otherTopLevels, Paths.topLevel(path));
    }
    return cache.over(path, view);
  }

  private Usage usage(String path) {
    consulted = with(consulted, path);
    return table.usage(path, view).plus(changes.getOrDefault(path, Usage.ZERO));
  }

  private static Set<String> with(Set<String> paths, String path) {
    Set<String> grown = paths.isEmpty() ? new LinkedHashSet<>() : paths;
    grown.add(path);
    return grown;
  }
}
