package io.signalbox.server.tree;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Notices when new ACLs abort a cleanup or a reaping, which depends on those by which its events
 * go. Whoever may set one could keep a dead client's locks for ever, by setting it again and again.
 * So after one lost race the work places {@code AclHolds}. Servers of 0.2 ignore those, and beside
 * them it can only stop depending on the ACLs.
 *
 * <p>Each unit of work has one, which compares the ACLs that its attempts have read.
 */
public final class AclRaces {
  /** Each costs a commit's time, of which a cleanup has only a few. */
  private static final int MAX_LOST = 2;

  private record NewAcl(String path, int aversion) {}

  /** The steps of one cleanup count together, so that a long one is not delayed at every step. */
  private final Set<NewAcl> lostTo;

  private final Map<String, Integer> aversions = new HashMap<>();
  private long lostAtVersion;
  private boolean isUrgent;

  public AclRaces() {
    this(new HashSet<>(0));
  }

  private AclRaces(Set<NewAcl> lostTo) {
    this.lostTo = lostTo;
  }

  public AclRaces forNextStep() {
    return new AclRaces(lostTo);
  }

  /** The attempt at this read version changes a node that has had so many ACLs. */
  void note(String path, int aversion, long version) {
    Integer before = aversions.put(path, aversion);
    if (before != null && before != aversion && lostAtVersion != version) {
      lostAtVersion = version;
      lostTo.add(new NewAcl(path, aversion));
    }
  }

  /** Has this unit of work place holds though it has not lost yet. */
  public void takeNoRisk() {
    isUrgent = true;
  }

  boolean needsHolds() {
    return isUrgent || !lostTo.isEmpty();
  }

  /** Without holds. */
  boolean mayRiskAnother() {
    return lostTo.size() < MAX_LOST;
  }
}
