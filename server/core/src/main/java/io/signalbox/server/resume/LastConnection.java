package io.signalbox.server.resume;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.schema.events.SpentWatches;
import io.signalbox.server.schema.events.UnconfirmedEvents.UnansweredPiece;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.SpentWatchesKeeper.Notes;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of {@link Resume} that knows what {@link Notes} earlier connections have left. */
final class LastConnection {
  /** The last connection's server may learn of its end only from this one. The pause doubles. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

  private static final Duration LAST_PAUSE = Duration.ofSeconds(5);

  private enum Reading {
    NOT_BEGUN,
    UNDER_WAY,
    /** They have been read since spent watches were last ruled out. */
    NEWS,
    APPLIED
  }

  private final SessionIdentity identity;
  private final List<Effect> effects;
  private Reading reading = Reading.NOT_BEGUN;
  private Duration pause = FIRST_PAUSE;

  /** As they were first read. Only the tally is worth another look. */
  private @Nullable Notes first;

  private @Nullable SpentWatches tally;

  /** The zxid of the last list that is known to have had several pieces. */
  private long cutListZxid;

  private int cutListsToNote;

  /** Whether the client has listed the same watches in another order than last time. */
  private boolean hasReordered;

  private boolean isHangingUp;

  LastConnection(SessionIdentity identity, List<Effect> effects) {
    this.identity = identity;
    this.effects = effects;
  }

  void beginToRead() {
    if (reading == Reading.NOT_BEGUN) {
      reading = Reading.UNDER_WAY;
      effects.add(Effect.Action.READ_NOTES);
    }
  }

  void accept(Notes left) {
    long epoch = identity.previousEpoch();
    reading = Reading.NEWS;
    first = first == null ? left : first;
    cutListZxid = Math.max(cutListZxid, left.cutListZxid());
    tally =
        left.tally()
            .filter(it -> it.epoch() <= epoch)
            .flatMap(it -> it.asOf(identity.handshake().lastZxidSeen()))
            .orElse(tally);
    boolean isLast = left.tally().filter(it -> it.isFinal() && it.epoch() == epoch).isPresent();
    if (!isLast && pause.compareTo(LAST_PAUSE) < 0) {
      effects.add(new Effect.ReadNotesAfter(pause));
      pause = pause.multipliedBy(2);
    }
    effects.add(Effect.Action.WAKE);
  }

  boolean hasRead() {
    return first != null;
  }

  /** Gives out the tally once after each reading. */
  @Nullable SpentWatches takeNews() {
    if (reading != Reading.NEWS) {
      return null;
    }
    reading = Reading.APPLIED;
    return tally;
  }

  /** Whether an earlier piece of the list with this zxid may have been answered. */
  boolean mayHaveCutList(long zxid) {
    return first == null || cutListZxid >= zxid;
  }

  /**
   * Whether that list is from before the client's last reply, and an earlier connection has
   * answered a piece of one that is no older
   * (journal/bugs/watches/bug-a-guess-dropped-a-list-of-watches.md).
   */
  boolean isLeftOver(long zxid) {
    return isOld(zxid) && first != null && zxid <= first.cutListZxid();
  }

  private boolean isOld(long zxid) {
    return zxid > 0 && zxid < identity.lastZxidSeen();
  }

  /** Whether the call is a piece that may be left over, which the reading under way will tell. */
  boolean awaitsNotesFor(@Nullable Call call) {
    return reading == Reading.UNDER_WAY
        && call != null
        && call.request() instanceof Request.SetWatches piece
        && isOld(piece.relativeZxid());
  }

  /** The watches that are on record as spent after the zxid, as the client knows. */
  Predicate<Watch> spentAfter(long zxid) {
    return tally == null ? _ -> false : tally.spentAfter(zxid);
  }

  /** Whether it is known why a whole list might lack the watch. */
  boolean wasSpent(Watch watch) {
    return tally != null && tally.wasSpent(watch);
  }

  /** Go may send a further piece, even on its next connection, once this one is answered. */
  void noteCutList(long zxid) {
    if (zxid > cutListZxid) {
      cutListZxid = zxid;
      cutListsToNote++;
      effects.add(new Effect.NoteCutList(zxid));
    }
  }

  void endNotingCutList() {
    cutListsToNote--;
    effects.add(Effect.Action.WAKE);
  }

  /** No piece may be answered meanwhile. */
  boolean isNotingCutList() {
    return cutListsToNote > 0;
  }

  boolean mayAnswerAhead(ClientTraits traits) {
    return traits.matchesRepliesByXid() || hasReordered || (first != null && first.matchesByXid());
  }

  /**
   * Finds out whether a client whose first call may have been lost bears an answer to this piece
   * out of turn. That takes two connections in a row: the first hangs up, and the second compares
   * the two lists (journal/bugs/clients/bug-a-call-of-node-never-ended.md).
   */
  void tellApartBy(Request.SetWatches list) {
    if (first == null || !first.likelyMatchesByXid() || first.dropsSpareEvents()) {
      return;
    }
    int hash = ClientTraits.orderOf(list);
    if (first.unansweredPiece().orElse(null) instanceof UnansweredPiece earlier
        && earlier.epoch() == identity.previousEpoch()
        && earlier.zxid() == list.relativeZxid()) {
      hasReordered = earlier.hash() != hash;
      if (hasReordered) {
        effects.add(Effect.Action.NOTE_MATCHES_BY_XID);
      }
    } else {
      isHangingUp = true;
      long epoch = identity.fence().epoch();
      effects.add(new Effect.HangUpAt(new UnansweredPiece(epoch, list.relativeZxid(), hash)));
    }
  }

  /** No event may leave meanwhile, since it would change the client's next list. */
  boolean isHangingUp() {
    return isHangingUp;
  }

  /** Whether the client's library hides an event for a watch that it does not hold. */
  boolean dropsSpareEvents(ClientTraits traits) {
    return first != null && first.dropsSpareEvents() && !traits.matchesRepliesByXid();
  }
}
