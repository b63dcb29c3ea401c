package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Request;
import io.signalbox.protocol.Request.SetWatches;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.Tally;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.ListProgress.Rest;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles the SetWatches requests in which a reconnected client lists the watches that it still
 * holds, and decides when that list is over. Nothing on the wire says so, and it may come in
 * pieces, late or never.
 *
 * <p>Java and C send every piece ahead of anything else, and kazoo sends none, so any other request
 * or a ping ends the list. Silence alone does not, since the next piece may only be held up. But
 * {@link ListProgress} can often tell at once that nothing more is to come.
 *
 * <p>Go and Node.js, known by their shorter handshake, may send requests before their list, and
 * Node.js even before its login. Both send the list before their first ping, and none if they hold
 * no watch. So a reply that an event may have to precede waits until the list can be seen behind
 * its request, or until that ping. Go sends a further piece only when the last has been answered,
 * so a request ahead of that cannot wait for it. If one may follow, the watches whose events would
 * precede the reply are presumed to be held: to lose an event is worse than to repeat one.
 */
public final class SetWatchesHandler {
  /** Java and C give their pieces this xid, and Go an ordinary one. */
  private static final int XID_OF_A_LIST_SENT_FIRST = -8;

  /**
   * For so many timeouts a client may send nothing but idle pieces, before its events go anyway.
   */
  private static final int MAX_TIMEOUTS_OF_LISTING = 4;

  /** Each counts as a timeout. This is well within the time for which a log waits for a session. */
  private static final Duration MAX_TIME_OF_OPEN_LISTS = Duration.ofMinutes(2);

  /** How long to wait for a piece that could name only watches whose events have been sent. */
  private static final Duration QUIET = Duration.ofMillis(250);

  /** What the handler needs to know of its connection. */
  public interface Client {
    /** When its last ping came. */
    OptionalLong pingedNanos();

    /** When its last frame came. */
    long heardNanos();

    /** For how long it has been heard from. */
    long processedNanos();

    /**
     * The pieces that wait behind other calls. The logins that it sent ahead of them take effect.
     */
    List<Call> lookAhead();

    /** Whether so much waits that a list could still be behind it, on a slow link. */
    boolean hasLongQueue();

    /** Lets the session take its next step. */
    void wake();
  }

  private final StoreContext context;
  private final Loop loop;
  private final Client client;
  private final SessionWatches watches;
  private final CatchUp catchUp;
  private final long timeoutNanos;
  private final long welcomedNanos;
  private final TallyKeeper tallies;
  private final long lastZxidSeen;

  /** Null unless some watch awaits the list. */
  private @Nullable ListProgress progress;

  /** For how long the client had been heard from when its last piece was answered. */
  private long repliedNanos;

  /** When its first frame after the welcome came. Until then it may only have stalled. */
  private OptionalLong firstHeardNanos = OptionalLong.empty();

  private boolean mayListLate;
  private boolean hasListed;
  private boolean hasLookedAhead;
  private boolean isOverdue;
  private boolean owesReply;
  private boolean hasGuessed;
  private boolean wasQuiet;
  private Loop.@Nullable Timer patience;
  private Loop.@Nullable Timer quiet;

  public SetWatchesHandler(
      StoreContext context,
      TallyKeeper tallies,
      Client client,
      SessionWatches watches,
      CatchUp catchUp,
      Handshake handshake,
      long timeoutNanos) {
    this.context = context;
    this.loop = context.loop();
    this.client = client;
    this.watches = watches;
    this.catchUp = catchUp;
    this.mayListLate = !handshake.hasReadOnlyByte();
    this.timeoutNanos = timeoutNanos;
    this.welcomedNanos = loop.nowNanos();
    this.tallies = tallies;
    this.lastZxidSeen = handshake.lastZxidSeen();
  }

  public void close() {
    stopWaiting();
    progress = null;
  }

  private void stopWaiting() {
    if (patience != null) {
      patience.cancel();
    }
    if (quiet != null) {
      quiet.cancel();
    }
    patience = null;
    quiet = null;
    isOverdue = false;
    wasQuiet = false;
  }

  /** Whether events may have to wait for the list. */
  public boolean isOpen() {
    return watches.hasUnlisted();
  }

  /** The connection's next call is a piece. */
  public void noteArrived(Call piece) {
    note(piece);
    hasLookedAhead = false;
  }

  private void note(Call piece) {
    mayListLate &= piece.xid() != XID_OF_A_LIST_SENT_FIRST;
    hasListed = true;
    if (progress != null && piece.request() instanceof SetWatches list) {
      progress.note(piece, watchesOf(list));
    }
    stopWaiting();
  }

  /**
   * Decides what it can about the watches that have not been listed, and tells whether it has.
   *
   * @param next the connection's oldest unanswered request
   */
  public boolean decide(@Nullable Request next) {
    if (!isOpen() && !watches.hasPresumed()) {
      close();
      return false;
    }
    if (progress == null) {
      progress = new ListProgress(tallies, watches);
      tallies.read(client::wake);
    }
    if (next instanceof SetWatches || next instanceof Request.Proof) {
      return client.processedNanos() >= MAX_TIMEOUTS_OF_LISTING * timeoutNanos
          && progress.isGoingNowhere()
          && presume();
    }
    if (progress.ruleOutSpent()) {
      return true;
    }
    if (!mayListLate) {
      return ((next != null || hasPinged() || isOver(progress.rest())) && end(false))
          || (isStuck() && presume());
    }
    boolean hasForeseen = next != null && lookAhead();
    return (hasListed ? decideAfterAPiece(progress, next) : decideWithoutAPiece(progress, next))
        || hasForeseen;
  }

  /**
   * Whether so many connections have ended before their lists did that the events which wait would
   * soon be lost. Only a persistent watch's can be. Java and C ignore an event of no watch of
   * theirs.
   */
  private boolean isStuck() {
    return hasListed
        && tallies.inherited() instanceof Tally it
        && it.openLists() > MAX_TIME_OF_OPEN_LISTS.toNanos() / timeoutNanos
        && isOpen()
        && watches.held().anyMatch(Watch::isPersistent);
  }

  private boolean decideWithoutAPiece(ListProgress list, @Nullable Request next) {
    // A client that has never had a reply holds no watch.
    if ((next != null && lastZxidSeen <= 0) || list.rest() == Rest.NONE) {
      return end(false);
    }
    // A client that has stalled may send its ping just ahead of its list.
    boolean holdsSome = tallies.inherited() instanceof Tally it && it.held() > 0;
    boolean hasPinged = hasPinged() && (!holdsSome || isOverdueAfter(true));
    if (hasPinged || (isOpen() && isPingOverdue())) {
      watches.fired().noteListMissing();
      keepInDoubt(Watch::isPersistent);
      return end(!hasPinged && client.hasLongQueue());
    }
    return false;
  }

  private boolean decideAfterAPiece(ListProgress list, @Nullable Request next) {
    if (!mayListLate) {
      return end(false);
    }
    if (!tallies.hasRead()) {
      return false;
    }
    if (list.hasCutShort()) {
      return (next != null || isPieceOverdue()) && presume();
    }
    Rest rest = list.rest();
    if (rest == Rest.UNFIRED) {
      // No wait could rule them out, since a further piece may be held up for any time.
      return presume();
    }
    if (rest != Rest.POSSIBLE && rest != Rest.LIKELY) {
      return (next != null || hasPinged() || isOver(rest)) && end(false);
    }
    if (hasLookedAhead) {
      return !tallies.expectsFinal() && watches.presumeChanged();
    }
    return isPieceOverdue() && (rest == Rest.LIKELY ? presume() : guessTheEnd());
  }

  /**
   * The last piece's reply may only have been held up. A persistent watch would then lose events
   * for good, and stock Go has none, so those are presumed to be held.
   */
  private boolean guessTheEnd() {
    if (hasGuessed) {
      return false;
    }
    hasGuessed = true;
    keepInDoubt(_ -> true);
    watches.endList(Watch::isPersistent);
    return true;
  }

  /** A guess must not go into a tally as knowledge. */
  private void keepInDoubt(Predicate<Watch> isGuessed) {
    watches
        .subscriptions()
        .forEach(
            (watch, local) ->
                local.goneAt =
                    local.awaitsList() && isGuessed.test(watch) ? Long.MAX_VALUE : local.goneAt);
  }

  /** Whether that shows without a request or a ping. */
  private boolean isOver(Rest rest) {
    if (rest == Rest.ONLY_FIRED && quiet == null) {
      quiet =
          loop.schedule(
              QUIET,
              () -> {
                wasQuiet = true;
                client.wake();
              });
    }
    return rest == Rest.NONE || (rest == Rest.ONLY_FIRED && wasQuiet);
  }

  private boolean end(boolean presumeHeld) {
    watches.endList(_ -> presumeHeld);
    return true;
  }

  /** A ping may have been sent before the last piece's reply came, and so shows nothing at once. */
  private boolean isPieceOverdue() {
    return isOverdueAfter(client.processedNanos() - repliedNanos >= timeoutNanos / 6);
  }

  /**
   * Node.js pings only when it is idle, so a busy one shows that it has no list by going on without
   * one. Time alone shows nothing, since the link may have stalled, and a stall may end with a few
   * old requests ahead of the list.
   */
  private boolean isPingOverdue() {
    // The client's time to ping runs from its last ping, and not before it has its answer.
    long sinceNanos = loop.nowNanos() - client.pingedNanos().orElse(welcomedNanos);
    long heardNanos = client.heardNanos();
    if (firstHeardNanos.isEmpty() && heardNanos - welcomedNanos > 0) {
      firstHeardNanos = OptionalLong.of(heardNanos);
    }
    long talkedNanos =
        Math.min(client.processedNanos(), heardNanos - firstHeardNanos.orElse(heardNanos));
    return isOverdueAfter(Math.min(sinceNanos, talkedNanos) >= timeoutNanos / 3);
  }

  private boolean isOverdueAfter(boolean isDue) {
    if (patience == null && isDue) {
      patience =
          loop.schedule(
              Duration.ofNanos(timeoutNanos / 6),
              () -> {
                isOverdue = true;
                client.wake();
              });
    }
    return isOverdue;
  }

  /** A ping that fell due during a slow handshake may overtake a late list, as a request may. */
  private boolean hasPinged() {
    OptionalLong pinged = client.pingedNanos();
    return pinged.isPresent()
        && (hasListed || !mayListLate || pinged.getAsLong() - welcomedNanos >= timeoutNanos / 6);
  }

  private boolean lookAhead() {
    List<Call> pieces = hasLookedAhead ? List.of() : client.lookAhead();
    for (Call piece : pieces) {
      hasLookedAhead = true;
      note(piece);
      if (piece.request() instanceof SetWatches list) {
        watchesOf(list).forEach(watches::foresee);
      }
    }
    return !pieces.isEmpty();
  }

  private boolean presume() {
    boolean wasOpen = isOpen();
    if (wasOpen) {
      watches.endList(_ -> true);
    }
    return wasOpen;
  }

  /**
   * Begins on a piece whose watches the session subscribes to.
   *
   * @param receivedZxid the client is known to have had every event through this one
   */
  public Examination examination(SetWatches piece, long session, long receivedZxid) {
    return new Examination(context, watches, catchUp, piece, session, receivedZxid);
  }

  /** A piece has been examined to its end. */
  public void notePiece() {
    owesReply = true;
  }

  /** Whether a piece has been accepted. As in ZooKeeper, its events go ahead of its reply. */
  public boolean owesReply() {
    return owesReply;
  }

  public void noteReplied() {
    owesReply = false;
    repliedNanos = client.processedNanos();
    noteAnswered();
  }

  /** A piece or a login has been answered, neither of which ends a list. */
  public void noteAnswered() {
    if (progress != null) {
      progress.noteAnswered();
    }
  }

  public static List<Watch> watchesOf(SetWatches piece) {
    return Stream.of(
            valid(piece.data()).map(Watch::data),
            valid(piece.exist()).map(Watch::data),
            valid(piece.child()).map(Watch::children),
            persistent(piece))
        .flatMap(Function.identity())
        .toList();
  }

  static Stream<Watch> persistent(SetWatches piece) {
    return Stream.concat(
            piece.persistent().stream().map(Watch::persistent),
            piece.recursive().stream().map(Watch::recursive))
        .filter(Watch::canFire);
  }

  private static Stream<String> valid(List<String> paths) {
    return paths.stream().filter(Paths::isValid);
  }
}
