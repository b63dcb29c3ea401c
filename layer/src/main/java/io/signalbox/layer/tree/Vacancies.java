package io.signalbox.layer.tree;

import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Paths;
import io.signalbox.layer.data.Snapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Shows one transaction that a parent's next numbered paths have no node and no follower, without a
 * read or a conflict for each of them. It serves only while a {@link Lead} holds.
 *
 * <p>Nobody else can then create a child, so a node could only be in the snapshot's list of
 * children, where one look serves a prefix, or have been named outright by the transaction before.
 * Followers of numbered children are listed under the parent, and there must be none at all.
 */
final class Vacancies {
  /** More than a fold takes, and so few that a name far ahead is not in the way. */
  private static final int SPAN = 4096;

  private final Snapshot snapshot;
  private final String parent;
  private final long first;
  private final Set<String> justNamed;
  private final boolean isFollowed;

  /** Only if the transaction before found no follower: a lock's queue always has some. */
  private final boolean isExpected;

  private final Map<String, Boolean> freePrefixes = new HashMap<>();
  private boolean isUsed;

  /**
   * It may miss, now and later.
   *
   * @param first the next number
   * @param justNamed paths that look numbered, of the previous transaction's plain creates
   * @param previous that transaction's, or null
   */
  Vacancies(
      Snapshot snapshot, String parent, long first, Set<String> justNamed, Vacancies previous) {
    this.snapshot = snapshot;
    this.parent = parent;
    this.first = first;
    this.justNamed = justNamed;
    this.isFollowed = snapshot.get(snapshot.tables().logs().followsNumbered(parent));
    this.isExpected = previous != null && !previous.isFollowed;
  }

  /** Whether the next paths with this prefix are vacant, or before any read, are likely to be. */
  boolean cover(String prefix) {
    return isExpected && !isFollowed && freePrefixes.computeIfAbsent(prefix, this::isFree);
  }

  /** Whether the path made of the prefix and the number is vacant. The answer may be relied on. */
  boolean include(String prefix, long number, String path) {
    boolean isVacant =
        number >= first && number <= first + SPAN && cover(prefix) && !justNamed.contains(path);
    isUsed |= isVacant;
    return isVacant;
  }

  void addDependency(Effects into) {
    if (isUsed) {
      snapshot.tables().logs().dependOnFollowsOfNumbered(parent, into);
    }
  }

  private boolean isFree(String prefix) {
    String last = Paths.numbered(prefix, first + SPAN);
    return last.length() == prefix.length() + Paths.SUFFIX_DIGITS
        && Paths.isValid(last)
        && !snapshot.get(snapshot.tables().nodes().anyBetween(Paths.numbered(prefix, first), last));
  }
}
