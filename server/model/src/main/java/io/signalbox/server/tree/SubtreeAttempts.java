package io.signalbox.server.tree;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the attempts at one request have seen of the subtrees that it removes, and which of those it
 * has given up on. The store does not say why an attempt has failed, so a subtree is blamed only on
 * its own evidence: it has kept changing, or it is large and so is its request. The request is then
 * decided as ever, but that step gets NOTEMPTY, and its client deletes in pieces.
 */
public final class SubtreeAttempts {
  private static final Duration MAX_TIME_OF_CHANGES = Duration.ofSeconds(2);

  /** A request is not too large or too slow for the sake of a subtree within both of these. */
  private static final int FEW_NODES = 16;

  private static final long LIGHT_BYTES = 1 << 20;

  /** Each level takes its own trips, so a few nodes in more levels than these can be too slow. */
  private static final int FEW_LEVELS = 4;

  /**
   * @param digest changes with each create, delete or new ACL that the walk would meet
   */
  record Seen(long digest, int nodes, int levels, long weightBytes) {
    boolean isLarge() {
      return nodes > FEW_NODES || weightBytes > LIGHT_BYTES;
    }

    boolean isSlow() {
      return isLarge() || levels > FEW_LEVELS;
    }
  }

  private final Map<String, Long> changingNanos = new HashMap<>();
  private final Set<String> givenUp = new HashSet<>();

  /** By root, in the last run, and in that of the attempt before. */
  private Map<String, Seen> seen = new LinkedHashMap<>();

  private Map<String, Seen> seenBefore = Map.of();
  private long lastConflictNanos;
  private int timesTooSlow;

  public void beginRun() {
    seen = new LinkedHashMap<>();
  }

  void note(String root, Seen walked) {
    seen.merge(root, walked, (before, now) -> now.nodes >= before.nodes ? now : before);
  }

  boolean isGivenUp(String root) {
    return givenUp.contains(root);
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
    if (seen.values().stream().anyMatch(Seen::isSlow) && ++timesTooSlow > 1) {
      giveUp(Seen::isSlow);
    }
  }

  /** Tells whether there was a subtree left to give up on. */
  public boolean noteTooLarge() {
    return giveUp(Seen::isLarge);
  }

  /** Whether some subtree has been given up on, or soon will be if things go on so. */
  public boolean isAtFault() {
    return !changingNanos.isEmpty() || !givenUp.isEmpty();
  }

  /** On the largest of those that are to blame, and the next time on all of them. */
  private boolean giveUp(Predicate<Seen> isToBlame) {
    return givenUp.addAll(
        seen.entrySet().stream()
            .filter(it -> isToBlame.test(it.getValue()))
            .sorted(Comparator.comparingInt(it -> -it.getValue().nodes))
            .limit(givenUp.isEmpty() ? 1 : seen.size())
            .map(Map.Entry::getKey)
            .toList());
  }
}
