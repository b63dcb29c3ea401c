package io.signalbox.server.tree;

import io.signalbox.server.schema.nodes.Holds;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices when new ACLs abort a cleanup or a reaping, which depends on those by which its events
 * go. Whoever may set one could keep a dead client's locks for ever, by setting it again and again.
 * So after one lost race the work places {@code Holds}.
 *
 * <p>Each unit of work has one, which compares the ACLs that its attempts have read. It does the
 * same for data that a quota counts, on which the work depends only until it has lost to a set.
 */
public final class AclRaces {
  /** The steps of one cleanup lose together, so that a long one is not delayed at every step. */
  private final AclRaces firstStep;

  private final Map<String, Integer> aversions = new HashMap<>();
  private final Map<String, Long> mzxids = new HashMap<>();
  private boolean hasLostToSet;
  private long lostAtVersion = Holds.NEVER;
  private long firstVersion = Long.MAX_VALUE;
  private boolean isUrgent;
  private boolean holdsInAdvance;

  public AclRaces() {
    this.firstStep = this;
  }

  private AclRaces(AclRaces firstStep) {
    this.firstStep = firstStep;
  }

  public AclRaces forNextStep() {
    return new AclRaces(firstStep);
  }

  /** The attempt at this read version changes a node that has had so many ACLs. */
  void note(String path, int aversion, long version) {
    Integer before = aversions.put(path, aversion);
    if (before != null && before != aversion) {
      firstStep.lostAtVersion = Math.min(firstStep.lostAtVersion, version);
    }
  }

  /** An attempt deletes a node that a quota counts, and whose data are of this zxid. */
  void noteCounted(String path, long mzxid) {
    Long before = mzxids.put(path, mzxid);
    firstStep.hasLostToSet |= before != null && before != mzxid;
  }

  boolean hasLostToSet() {
    return firstStep.hasLostToSet;
  }

  /** The earliest read version of the attempts that have asked, this one's included. */
  long firstVersion(long version) {
    firstVersion = Math.min(firstVersion, version);
    return firstVersion;
  }

  /** Has this unit of work place holds though it has not lost yet. */
  public void takeNoRisk() {
    isUrgent = true;
  }

  /** The same, but it may still give way to a request that sets no ACL. */
  public void holdInAdvance() {
    holdsInAdvance = true;
  }

  public boolean holdsInAdvance() {
    return holdsInAdvance;
  }

  public boolean needsHolds() {
    return holdsInAdvance || due() != Holds.NEVER;
  }

  /** That of its holds. */
  public long due() {
    return isUrgent ? Holds.AT_ONCE : firstStep.lostAtVersion;
  }
}
