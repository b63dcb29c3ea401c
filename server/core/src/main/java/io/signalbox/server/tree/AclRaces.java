package io.signalbox.server.tree;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a cleanup or a reaping depend on the ACLs by which its events go, unless that starves it.
 * They need no permission, so nothing else makes them conflict with a new ACL. But whoever may set
 * one could then keep a dead client's locks for ever, by setting it again and again.
 *
 * <p>Each unit of work has one, which compares the ACLs that its attempts have read.
 */
public final class AclRaces {
  /** Each costs a commit's time, of which a cleanup has only a few. */
  private static final int MAX_LOST = 2;

  /** The steps of one cleanup count together, so that a long one is not delayed at every step. */
  private static final class Count {
    private int lost;
  }

  private final Count count;
  private final Map<String, Integer> aversions = new HashMap<>();
  private long lostAtVersion;

  public AclRaces() {
    this(new Count());
  }

  private AclRaces(Count count) {
    this.count = count;
  }

  public AclRaces forNextStep() {
    return new AclRaces(count);
  }

  /** The attempt at this read version changes a node that has had so many ACLs. */
  void note(String path, int aversion, long version) {
    Integer before = aversions.put(path, aversion);
    if (before != null && before != aversion && lostAtVersion != version) {
      lostAtVersion = version;
      count.lost++;
    }
  }

  boolean mayRiskAnother() {
    return count.lost < MAX_LOST;
  }
}
