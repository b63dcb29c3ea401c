package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.Tally;
import io.signalbox.server.schema.Watch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether more of a reconnected client's list is to come, by the sizes of its pieces and by
 * the {@link Tally} of its last connection.
 */
final class ListProgress {
  /** Stock clients cut at 128 kB, so a shorter piece than this had room for any further path. */
  private static final int FULL_PIECE_BYTES = 128 * 1024 - Paths.MAX_PATH_BYTES - Integer.BYTES;

  /**
   * The clients of {@code signalbox chaos} may cut at so many characters of paths. They send what
   * is left over first, so that every later piece has at least as many.
   */
  private static final int SHORT_PIECE_CHARS = 100;

  /** Room for a client's logins, and for pieces whose watches had no subscriptions. */
  private static final int MAX_IDLE_TURNS = 8;

  /** What is to come of the list. */
  enum Rest {
    NONE,
    /** No known client would send more, and any other only if it has lost an event on its way. */
    ONLY_FIRED,
    /** No known client would send more, but there is no tally to go by for any other. */
    UNKNOWN,
    /** A known client may send more. */
    POSSIBLE,
    /** The last piece was full, or a watch that has not fired has not been named. */
    LIKELY,
    /**
     * A watch that has not fired has not been named, and no known client has spent any of the rest.
     * Either the list is cut short, or the replies that set them were lost, and no more will come.
     */
    UNFIRED
  }

  private final TallyKeeper tallies;
  private final SessionWatches watches;
  private final Set<Watch> unnamed = new HashSet<>();
  private long unnamedChars;
  private @Nullable Tally applied;
  private int named;
  private int lastXid;
  private int idleTurns;
  private int pieces;
  private boolean wasFull;
  private boolean wasShort;
  private boolean hasCutShort;

  ListProgress(TallyKeeper tallies, SessionWatches watches) {
    this.tallies = tallies;
    this.watches = watches;
    watches.held().forEach(unnamed::add);
    unnamedChars = unnamed.stream().mapToLong(watch -> watch.path().length()).sum();
  }

  /** Takes a piece, perhaps not for the first time. */
  void note(Call piece, List<Watch> listed) {
    hasCutShort |= pieces > 0 && !wasFull && piece.xid() != lastXid;
    pieces++;
    lastXid = piece.xid();
    wasFull = piece.sizeBytes() >= FULL_PIECE_BYTES;
    var lengths = listed.stream().mapToInt(watch -> watch.path().length()).summaryStatistics();
    wasShort = listed.isEmpty() || lengths.getSum() - lengths.getMax() < SHORT_PIECE_CHARS;
    for (Watch watch : listed) {
      if (unnamed.remove(watch)) {
        idleTurns = 0;
        named++;
        unnamedChars -= watch.path().length();
      }
    }
  }

  /** A piece or a login has been answered. */
  void noteAnswered() {
    idleTurns++;
  }

  /**
   * Whether the client keeps sending those without naming a watch. A stalled store never does that.
   */
  boolean isGoingNowhere() {
    return idleTurns > MAX_IDLE_TURNS;
  }

  /** Whether the client has shown that it cuts its list short, so that no piece looks the last. */
  boolean hasCutShort() {
    return hasCutShort && unnamedChars > 0;
  }

  /**
   * Stops waiting for the watches that a new tally shows to be spent, and tells if there were any.
   */
  boolean ruleOutSpent() {
    if (!(tallies.inherited() instanceof Tally tally) || tally.equals(applied)) {
      return false;
    }
    applied = tally;
    List<Watch> spent =
        unnamed.stream()
            .filter(
                watch ->
                    !tally.mayHold(watch)
                        && watches.subscriptions().get(watch) instanceof LocalSubscription local
                        && local.goneAt <= tally.answeredZxid())
            .toList();
    for (Watch watch : spent) {
      unnamed.remove(watch);
      unnamedChars -= watch.path().length();
      watches.ruleOut(watch);
    }
    return !spent.isEmpty();
  }

  Rest rest() {
    Tally tally = tallies.inherited();
    boolean lacksSome = tally != null && named < tally.held();
    boolean mayBeCut = unnamedChars >= SHORT_PIECE_CHARS && wasShort;
    if (unnamedChars > 0 && wasFull) {
      return Rest.LIKELY;
    }
    if (tally != null && pieces > 0 && lacksSome && tallies.isInheritedFinal()) {
      return mayBeCut && named + unnamed.size() > tally.held() ? Rest.LIKELY : Rest.UNFIRED;
    }
    if ((unnamedChars > 0 && pieces == 0) || mayBeCut) {
      return Rest.POSSIBLE;
    }
    if (tally == null || lacksSome || tally.isPartial()) {
      return Rest.UNKNOWN;
    }
    return unnamedChars > 0 ? Rest.ONLY_FIRED : Rest.NONE;
  }
}
