package io.signalbox.server.resume;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.schema.events.SpentWatches;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.ClientView;
import io.signalbox.server.watch.LocalSubscription;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.SessionWatches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Resume} that finds where a reconnected client's list of watches ends. Nothing
 * on the wire says so, and until then a change to a watch that has not been listed holds up all
 * later events and replies. It exists only while there is such a watch.
 *
 * <p>Only the client's frames rule a watch out. If they do not come in time, its watches are
 * {@linkplain SessionWatches#presumeHeld presumed held}, which at worst repeats an event.
 *
 * <p>Java and C send every piece ahead of anything else, and kazoo sends none, so any other request
 * or a ping ends their lists. No stock client cuts its list before a piece has 128 kB, so a piece
 * that had room for another path is its last, unless what is left could fill one of Java's.
 *
 * <p>Go and Node.js, known by their shorter handshake, may send requests before their list, and
 * none if they hold no watch. A request that is held up waits until the last piece can be seen
 * behind it, or until pings or the {@linkplain LastConnection tally} show that there is none. Go
 * sends a further piece only when the last has been answered, so such a piece is answered ahead of
 * its turn, but only if the client is known not to be Node.js, which would lose a call at that
 * (journal/decisions/watches/where-a-list-of-watches-ends.md). Node.js hides an event too many, so
 * it gets those in doubt at once.
 *
 * <p>If Go's connection breaks between two pieces, it goes on with that list on its next one,
 * beside a new list. The old one's last piece ends nothing
 * (journal/bugs/watches/bug-the-rest-of-an-old-list-ended-a-new-one.md).
 */
final class ListEnd {

  /** A Go client that has stalled may send one ping just ahead of its list. */
  private static final int PINGS_WITHOUT_A_LIST = 2;

  /** By then Go has had the answer to its last piece, or has hung up for silence. */
  private static final int PINGS_WITHOUT_A_FURTHER_PIECE = 3;

  /** The answer to a piece may be on its way for any time if it is behind more than this. */
  private static final int MAX_BYTES_AT_ONCE = 8192;

  /** After more, the lease of a client that does not ping would let no event leave. */
  private static final Duration LATE_PING = Duration.ofMillis(250);

  /** For so many timeouts a client may send nothing but pieces that name none of the watches. */
  private static final int MAX_TIMEOUTS_OF_LISTING = 4;

  /** Room for a client's logins, and for pieces whose watches had no subscriptions. */
  private static final int MAX_IDLE_TURNS = 8;

  /** Each takes a connection that broke just as a piece was answered. */
  private static final int MAX_OLD_LISTS = 8;

  /** What the pieces so far say of the rest. */
  private enum Rest {
    /** There has been no piece. */
    UNKNOWN,
    /** The last piece ends just where Go would cut it. */
    LIKELY,
    /** It is about as long as that, or longer. */
    POSSIBLE,
    /** It is short, but may be the end of a list that was begun on an earlier connection. */
    ANOTHER_LIST,
    NONE
  }

  private final SessionWatches watches;
  private final ClientView client;
  private final LastConnection last;
  private final List<Effect> effects;
  private final long timeoutNanos;
  private final int pieceBytes;
  private final long lastZxidSeen;
  private final long previousEpoch;
  private final long begunNanos;
  private boolean mayListLate;
  private Rest rest = Rest.UNKNOWN;

  /** How many of the waiting pieces have been seen. */
  private int seenAhead;

  /** Those of them to which Go needs an answer before it goes on. */
  private final Deque<Call> awaitingAnswer = new ArrayDeque<>();

  /** Whether two pieces have named one watch, which those of one list never do. */
  private boolean hasRepeats;

  private int oldLists;

  /** The last piece, if it would have ended the list but may be of an old one. */
  private @Nullable Piece doubted;

  /** Those since the last piece. Pings that came together count as one. */
  private int pings;

  private OptionalLong countedPingNanos = OptionalLong.empty();

  /** For how long the client had been heard from at its first request since the last piece. */
  private OptionalLong askedNanos = OptionalLong.empty();

  private int idleTurns;

  /** The session's subscriptions have been restored. */
  ListEnd(
      SessionWatches watches,
      ClientView client,
      SessionIdentity identity,
      LastConnection last,
      ServerTuning tuning,
      long nowNanos,
      List<Effect> effects) {
    this.watches = watches;
    this.client = client;
    this.last = last;
    this.effects = effects;
    this.timeoutNanos = identity.timeoutNanos();
    this.pieceBytes = tuning.listPieceBytes();
    this.lastZxidSeen = identity.handshake().lastZxidSeen();
    this.previousEpoch = identity.previousEpoch();
    this.begunNanos = nowNanos;
    // A client that has never had a reply holds no watch.
    this.mayListLate = client.traits().mayListLate() && lastZxidSeen > 0;
    if (mayListLate) {
      last.beginToRead();
    }
  }

  /** The connection's oldest call is a piece, and is about to be examined. */
  void noteTurn(Piece piece) {
    if (seenAhead == 0) {
      note(piece);
      if (watches.awaitsListThrough(Long.MAX_VALUE, LocalSubscription::isUnnamed)) {
        last.beginToRead();
      }
    } else {
      seenAhead--;
      awaitingAnswer.removeIf(it -> it.xid() == piece.call.xid());
    }
  }

  /** Its watches have been armed. */
  void noteExamined() {
    if (rest == Rest.NONE
        && seenAhead == 0
        && client.waitingPieces(1).isEmpty()
        && !mayHaveCutShort()) {
      end();
    }
    restartWaiting();
  }

  /**
   * Whether a client that lists first may have cut its list short of an event. Its next frame will
   * tell. A change waits for that on one connection only, since none may last until a ping.
   */
  private boolean mayHaveCutShort() {
    return !mayListLate
        && !watches.awaitsListThrough(previousEpoch)
        && watches.awaitsListThrough(
            Long.MAX_VALUE, it -> it.isStored() && !last.wasSpent(it.watch));
  }

  /** A login does not end a list. */
  void noteLogin() {
    idleTurns++;
  }

  /**
   * Decides what it can about the watches that have not been listed, and tells whether anything has
   * come of that.
   *
   * @param next the connection's oldest unanswered call
   * @param isHeldUp its reply would overtake an event that the client may yet ask for
   */
  boolean decide(@Nullable Call next, boolean isHeldUp, long nowNanos) {
    if (last.isHangingUp()) {
      return false;
    }
    if (next != null
        && (next.request() instanceof Request.SetWatches
            || next.request() instanceof Request.Proof)) {
      return idleTurns > MAX_IDLE_TURNS
          && client.processedNanos() >= MAX_TIMEOUTS_OF_LISTING * timeoutNanos
          && presumeHeld();
    }
    if (!mayListLate) {
      boolean hasMovedOn = next != null || client.pingedNanos().isPresent();
      return (hasMovedOn || (rest == Rest.NONE && !mayHaveCutShort())) && end();
    }
    boolean hasRuledOut =
        last.takeNews() instanceof SpentWatches tally && watches.ruleOutSpent(tally);
    // What has been read since may refute the evidence of an old list.
    if (doubted != null
        && (hasRuledOut || !last.mayHaveCutList(doubted.zxid))
        && !mayBeOfAnOldList(doubted)) {
      rest = Rest.NONE;
    }
    if (hasRuledOut) {
      return true;
    }
    boolean hasShownEnd = hasShownEnd();
    boolean isOverdue = watches.hasUnlisted() && isOverdue(next, isHeldUp, nowNanos);
    if (!isHeldUp && !hasShownEnd && !isOverdue && rest != Rest.NONE) {
      return false;
    }
    List<Call> pieces = client.waitingPieces(seenAhead);
    for (Call piece : pieces) {
      seenAhead++;
      note(new Piece(piece, watches, last));
      if (mayListLate && rest == Rest.LIKELY) {
        awaitingAnswer.add(piece);
      }
    }
    if (rest == Rest.NONE) {
      return end();
    }
    if (seenAhead > 0 && !isHeldUp) {
      return false;
    }
    if (seenAhead > 0 && rest == Rest.POSSIBLE) {
      return end();
    }
    // Two lists on one connection need not be of one moment, so neither can be compared.
    if (mayAnswer() && !last.mayAnswerAhead(client.traits()) && !hasRepeats) {
      last.tellApartBy((Request.SetWatches) awaitingAnswer.getLast().request());
      if (last.isHangingUp()) {
        return false;
      }
    }
    return answerAhead()
        || !pieces.isEmpty()
        || (hasShownEnd && endWithoutAPiece())
        || (isOverdue && presumeHeld())
        || (isHeldUp
            && last.dropsSpareEvents(client.traits())
            && !watches.awaitsLogin()
            && watches.presumeThoseOwed());
  }

  private void note(Piece piece) {
    mayListLate &= !ClientTraits.isListedFirst(piece.call);
    idleTurns = noteListed(piece.listed) ? 0 : idleTurns + 1;
    Rest bySize = restAfter(piece.call.sizeBytes());
    if (mayListLate && bySize != Rest.NONE) {
      last.noteCutList(piece.zxid);
    }
    if (!mayListLate) {
      rest = bySize == Rest.NONE && couldFillAPiece() ? Rest.POSSIBLE : bySize;
    } else if (!mayBeCut(piece.call.sizeBytes()) || !mayBeOfAnOldList(piece)) {
      rest = bySize;
    } else if (rest != Rest.NONE) {
      rest = bySize == Rest.LIKELY || ++oldLists > MAX_OLD_LISTS ? bySize : Rest.ANOTHER_LIST;
    }
    doubted = rest == Rest.ANOTHER_LIST && bySize == Rest.NONE ? piece : null;
    restartWaiting();
  }

  /**
   * A list has the zxid that its client had when it made it. If no reply has come since, an old one
   * shows by the piece that went over the earlier link: its watches are still unnamed, unless the
   * new list has begun and overlaps the old.
   */
  private boolean mayBeOfAnOldList(Piece piece) {
    return piece.zxid <= previousEpoch
        && (piece.zxid < lastZxidSeen
            || hasRepeats
            || (last.mayHaveCutList(piece.zxid) && couldFillAPiece()))
        && unnamed().findAny().isPresent();
  }

  private boolean mayBeCut(int sizeBytes) {
    return ClientTraits.mayBeCutPiece(sizeBytes, pieceBytes);
  }

  /** Tells whether that is news of any watch of an earlier connection. */
  private boolean noteListed(List<Piece.Listed> listed) {
    List<LocalSubscription> named = new ArrayList<>(listed.size());
    boolean isNews = false;
    for (Piece.Listed each : listed) {
      if (each.known() instanceof LocalSubscription local) {
        named.add(local);
        isNews |= local.isUnnamed();
        hasRepeats |= local.wasListed();
      }
    }
    named.forEach(LocalSubscription::noteListed);
    return isNews;
  }

  /** The watches that a further piece could name. */
  private Stream<Watch> unnamed() {
    return watches.all().stream().filter(LocalSubscription::isUnnamed).map(local -> local.watch);
  }

  /**
   * Java sends its pieces in reverse, so the one that had room comes ahead of the full ones. It
   * counts only the paths, and Go their lengths too.
   */
  private boolean couldFillAPiece() {
    int lengthBytes = mayListLate ? Integer.BYTES : 0;
    return unnamed().mapToLong(watch -> lengthBytes + Paths.sizeBytes(watch.path())).sum()
        >= pieceBytes - pieceBytes / 16;
  }

  private Rest restAfter(int sizeBytes) {
    int roomBytes = pieceBytes - sizeBytes - Integer.BYTES;
    // Only a client that never cuts its list would send so much in one piece and list late.
    if (roomBytes >= Paths.MAX_PATH_BYTES || (mayListLate && sizeBytes > 2 * pieceBytes)) {
      return Rest.NONE;
    }
    if (watches.awaitsUnknown()) {
      return mayBeCut(sizeBytes) ? Rest.LIKELY : Rest.POSSIBLE;
    }
    if (unnamed().findAny().isEmpty()) {
      return Rest.NONE;
    }
    boolean hadRoomForAny =
        watches.all().stream()
            .filter(this::mayBeInFurtherPiece)
            .allMatch(local -> Paths.sizeBytes(local.watch.path()) <= roomBytes);
    if (hadRoomForAny && roomBytes >= pieceBytes / 16) {
      return Rest.NONE;
    }
    boolean isCut = !hadRoomForAny && mayBeCut(sizeBytes);
    return isCut ? Rest.LIKELY : Rest.POSSIBLE;
  }

  /** Its client may have made its list before this connection set, fired or removed the watch. */
  private boolean mayBeInFurtherPiece(LocalSubscription local) {
    return local.isUnnamed()
        || (mayListLate && !local.wasListed() && local.wasTouchedSince(lastZxidSeen));
  }

  private boolean mayAnswer() {
    return !awaitingAnswer.isEmpty() && !last.isNotingCutList();
  }

  private boolean answerAhead() {
    if (!mayAnswer()) {
      return false;
    } else if (!last.mayAnswerAhead(client.traits())) {
      return last.hasRead() && presumeHeld();
    }
    awaitingAnswer.forEach(
        piece -> effects.add(new Effect.AnswerAhead(piece, watches.knownZxid())));
    awaitingAnswer.clear();
    restartWaiting();
    return true;
  }

  private void restartWaiting() {
    pings = 0;
    countedPingNanos = client.pingedNanos();
    askedNanos = OptionalLong.empty();
  }

  /** Whether its pings show that no piece is to come. A silence shows nothing. */
  private boolean hasShownEnd() {
    if (!client.pingedNanos().equals(countedPingNanos)) {
      countedPingNanos = client.pingedNanos();
      pings++;
    }
    // Go sends no further piece until the answer to its last one has left.
    if (isListing() && !(awaitingAnswer.isEmpty() && client.isReady())) {
      pings = 0;
    }
    return client.idlePings() >= PINGS_WITHOUT_A_LIST
        && (isListing()
            ? pings >= PINGS_WITHOUT_A_FURTHER_PIECE && client.sentBytes() <= MAX_BYTES_AT_ONCE
            : pings >= PINGS_WITHOUT_A_LIST);
  }

  private boolean isListing() {
    return rest == Rest.LIKELY || rest == Rest.ANOTHER_LIST;
  }

  /** Whether the client has waited long enough. A busy Node.js client never pings. */
  private boolean isOverdue(@Nullable Call next, boolean isHeldUp, long nowNanos) {
    if (next != null && askedNanos.isEmpty()) {
      askedNanos = OptionalLong.of(client.processedNanos());
    }
    long askingNanos = client.processedNanos() - askedNanos.orElse(client.processedNanos());
    return pings > PINGS_WITHOUT_A_FURTHER_PIECE
        || (askingNanos > patienceNanos() && !awaitsLogin(askingNanos))
        || (next != null && isHeldUp && waitsInSilenceWithoutAList(next, nowNanos));
  }

  /** To presume would gain its client no event, and let replies pass those that a login brings. */
  private boolean awaitsLogin(long askingNanos) {
    return askingNanos <= MAX_TIMEOUTS_OF_LISTING * timeoutNanos && watches.awaitsLogin();
  }

  /** For how long a client may go on asking, while neither a piece nor its pings come. */
  private long patienceNanos() {
    if (rest == Rest.LIKELY && last.mayAnswerAhead(client.traits())) {
      // Go all but surely has another piece. If not, it pings however busy it is.
      return MAX_TIMEOUTS_OF_LISTING * timeoutNanos;
    }
    // The third ping of Go is due just then, and would spare it a repeat.
    return timeoutNanos + (client.idlePings() >= PINGS_WITHOUT_A_LIST ? timeoutNanos / 6 : 0);
  }

  /**
   * The C library of ZooKeeper 3.4 has the short handshake too. It lists first, but never pings
   * while it waits, so it would be held up on every connection until that is closed for silence. A
   * Go client with such xids pings more often than this, unless it stalls.
   */
  private boolean waitsInSilenceWithoutAList(Call heldUp, long nowNanos) {
    if (!ClientTraits.mayWaitInSilence(heldUp) || rest != Rest.UNKNOWN) {
      return false;
    }
    long sinceNanos = countedPingNanos.orElse(begunNanos);
    long nanos = sinceNanos + timeoutNanos / 3 + LATE_PING.toNanos() - nowNanos;
    if (nanos > 0) {
      effects.add(new Effect.WakeAfter(Duration.ofNanos(nanos)));
    }
    return nanos <= 0;
  }

  private boolean endWithoutAPiece() {
    watches.noteListMissing();
    return end();
  }

  private boolean presumeHeld() {
    boolean isNews = watches.hasUnlisted();
    watches.presumeHeld();
    return isNews;
  }

  private boolean end() {
    watches.endList();
    return true;
  }
}
