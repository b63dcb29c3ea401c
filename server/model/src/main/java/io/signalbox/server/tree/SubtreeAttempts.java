package io.signalbox.server.tree;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * What the attempts at one request have seen of the subtrees that it removes, and which of those it
 * has given up on. The store does not say why an attempt has failed, so a subtree is blamed only on
 * its own evidence: it has kept changing, or it is the largest of a request that is too large. The
 * request is then decided as ever, but that step gets NOTEMPTY, and its client deletes in pieces.
 */
public final class SubtreeAttempts {
  private static final Duration MAX_TIME_OF_CHANGES = Duration.ofSeconds(2);

  /** A store that cannot read so few nodes while a version lasts has trouble of its own. */
  private static final int FEW_NODES = 16;

  /**
   * @param digest changes with each create, delete or new ACL that the walk would meet
   */
  record Seen(long digest, int nodes) {}

  private final Map<String, Long> changingNanos = new HashMap<>();
  private final Set<String> givenUp = new HashSet<>();

  /** By root, in the last run, and in that of the attempt before. */
  private Map<String, Seen> seen = new LinkedHashMap<>();

  private Map<String, Seen> seenBefore = Map.of();
  private long lastConflictNanos;
  private int timesTooSlow;
  private int timesTooLarge;

  public void beginRun() {
    seen = new LinkedHashMap<>();
  }

  void note(String root, Seen walked) {
    seen.merge(root, walked, (before, now) -> now.nodes >= before.nodes ? now : before);
  }

  boolean isGivenUp(String root) {
    return timesTooLarge > 1 || givenUp.contains(root);
  }

  /** The last run has lost to another transaction. */
  public void noteConflict(long nowNanos) {
    // However slow the attempts are, one change is not enough.
    long nanos = Math.min(nowNanos - lastConflictNanos, MAX_TIME_OF_CHANGES.toNanos() / 2);
    seen.forEach(
        (root, now) -> {
          if (seenBefore.get(root) instanceof Seen before
              && before.digest != now.digest
              && changingNanos.merge(root, nanos, Long::sum) >= MAX_TIME_OF_CHANGES.toNanos()) {
            givenUp.add(root);
          }
        });
    seenBefore = seen;
    lastConflictNanos = nowNanos;
  }

  /** The last run has outlasted its version. A pause can do that once. */
  public void noteTooSlow() {
    if (seen.values().stream().mapToLong(Seen::nodes).sum() > FEW_NODES && ++timesTooSlow > 1) {
      giveUpLargest();
    }
  }

  /** Gives up on the largest, and the next time on all. Tells whether there was any left. */
  public boolean noteTooLarge() {
    giveUpLargest();
    return ++timesTooLarge <= 2;
  }

  /** Whether some subtree has been given up on, or soon will be if things go on so. */
  public boolean isAtFault() {
    return !changingNanos.isEmpty() || !givenUp.isEmpty();
  }

  private void giveUpLargest() {
    seen.entrySet().stream()
        .max(Comparator.comparingInt(it -> it.getValue().nodes))
        .ifPresent(it -> givenUp.add(it.getKey()));
  }
}
