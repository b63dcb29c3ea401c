package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Request;
import io.signalbox.protocol.Request.SetWatches;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles the SetWatches requests in which a reconnected client lists the watches that it still
 * holds, and decides when that list is over. Nothing on the wire says so, and it may come in
 * pieces, late or never.
 *
 * <p>Java and C send every piece ahead of anything else, and kazoo sends none, so any other request
 * or a ping ends the list. No silence does, since the next piece may only be held up.
 *
 * <p>Go and Node.js, known by their shorter handshake, may send requests before their list, and
 * Node.js even before its login. Both send the list before their first ping, and none if they hold
 * no watch. So a reply that an event may have to precede waits until the list can be seen behind
 * its request, or until that ping. Go sends a further piece only after a full one has been
 * answered. That cannot be waited for, so the watches that are left are then presumed to be held.
 */
public final class SetWatchesHandler {
  /** Go cuts its list at 128 kB, so a shorter piece than this had room for any further path. */
  private static final int FULL_PIECE_BYTES = 128 * 1024 - Paths.MAX_PATH_BYTES - Integer.BYTES;

  /** Java and C give their pieces this xid, and Go an ordinary one. */
  private static final int XID_OF_A_LIST_SENT_FIRST = -8;

  /** For so many timeouts a client may send nothing but pieces, before its events go anyway. */
  private static final int MAX_TIMEOUTS_OF_LISTING = 4;

  /** What the handler needs to know of its connection. */
  public interface Client {
    /** When its last ping came. */
    OptionalLong pingedNanos();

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

  /** A client that has never had a reply holds no watch. */
  private final boolean hasHadReply;

  private boolean mayListLate;
  private boolean hasListed;
  private boolean wasFull;
  private boolean hasLookedAhead;
  private boolean isPingOverdue;
  private boolean owesReply;
  private Loop.@Nullable Timer patience;

  public SetWatchesHandler(
      StoreContext context,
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
    this.hasHadReply = handshake.lastZxidSeen() > 0;
  }

  public void close() {
    if (patience != null) {
      patience.cancel();
    }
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
    wasFull = piece.sizeBytes() >= FULL_PIECE_BYTES;
  }

  /**
   * Decides what it can about the watches that have not been listed, and tells whether it has.
   *
   * @param next the connection's oldest unanswered request
   */
  public boolean decide(@Nullable Request next) {
    if (!isOpen() && !watches.hasPresumed()) {
      return false;
    }
    if (next instanceof SetWatches || next instanceof Request.Proof) {
      return client.processedNanos() >= MAX_TIMEOUTS_OF_LISTING * timeoutNanos && presume();
    }
    boolean hasForeseen = next != null && mayListLate && lookAhead();
    if (mayListLate && wasFull) {
      return ((next != null || client.processedNanos() >= timeoutNanos) && presume())
          || hasForeseen;
    }
    if (hasPinged() || (next != null && (hasListed || !mayListLate || !hasHadReply))) {
      watches.endList(false);
      return true;
    }
    if (isOpen() && mayListLate && !hasListed && isPingOverdue()) {
      watches.endList(client.hasLongQueue());
      return true;
    }
    return false;
  }

  /**
   * Node.js pings only when it is idle, so a busy one shows that it has no list by going on without
   * one. Time alone shows nothing, since the link may have stalled, and a stall may end with a few
   * old requests ahead of the list.
   */
  private boolean isPingOverdue() {
    // The client's time to ping runs from its last ping, and not before it has its answer.
    long sinceNanos = loop.nowNanos() - client.pingedNanos().orElse(welcomedNanos);
    if (patience == null && Math.min(sinceNanos, client.processedNanos()) >= timeoutNanos / 3) {
      patience =
          loop.schedule(
              Duration.ofNanos(timeoutNanos / 6),
              () -> {
                isPingOverdue = true;
                client.wake();
              });
    }
    return isPingOverdue;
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
      watches.endList(true);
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
