package io.signalbox.server.resume;

import static io.signalbox.server.resume.Effect.Action.BEGIN_STEP;
import static io.signalbox.server.resume.Effect.Action.DISMISS;
import static io.signalbox.server.resume.Effect.Action.FINISH_STEP;
import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Request;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.resume.Effect.Action;
import io.signalbox.server.resume.Input.Signal;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.ClientView;
import io.signalbox.server.watch.Pieces;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.SessionWatches;
import io.signalbox.server.watch.SubscriptionReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one connection takes over its session's watches. It takes an {@link Input} and the
 * time, changes only itself and its {@link SessionWatches}, and returns {@linkplain Effect
 * effects}. server/README.md has its table.
 *
 * <p>Its parts are the {@link Replay} of the logs, a {@link SetWatchesHandler} for each piece of
 * the client's list, the search for the {@link ListEnd}, and what the {@link LastConnection} has
 * left.
 */
final class Resume {
  enum State {
    /** It is reading the subscriptions, and making them name this server's feed. */
    LOADING,
    /** It has more to read or to send, and that does not wait for the client's list. */
    REPLAYING,
    /** Only the client's list, or the answer to a piece, can move it on. */
    AWAITING_LIST,
    /** It has nothing to do, unless a piece comes late. */
    LIVE
  }

  private final SessionWatches watches;
  private final ClientView client;
  private final SessionIdentity identity;
  private final ServerTuning tuning;
  private final Supplier<Replay> newReplay;
  private final List<Effect> effects = new ArrayList<>(0);
  private final LastConnection last;
  private State state = State.LOADING;
  private long nowNanos;
  private long watermark;

  /** Null while it is loading or live. */
  private @Nullable Replay replay;

  /** Null unless a watch of an earlier connection has yet to be listed or ruled out. */
  private @Nullable ListEnd listEnd;

  /** A piece has been examined. As in ZooKeeper, its events go ahead of its reply. */
  private boolean owesReply;

  /** How many of the pieces that wait behind other calls have been examined already. */
  private int examinedAhead;

  /** The version at which the list showed that it cannot be served, until that is acted on. */
  private long lostTrackAt;

  Resume(
      SessionWatches watches,
      ClientView client,
      SessionIdentity identity,
      ServerTuning tuning,
      Supplier<Replay> newReplay) {
    this.watches = watches;
    this.client = client;
    this.identity = identity;
    this.tuning = tuning;
    this.newReplay = newReplay;
    this.last = new LastConnection(identity, effects);
  }

  /** The time is that of the loop's clock, and the store's as far as the feeds have come. */
  List<Effect> accept(Input input, long nowNanos, long watermark) {
    this.nowNanos = nowNanos;
    this.watermark = watermark;
    switch (input) {
      case Input.Loaded(var page) -> load(page);
      case Input.Redirected(var asked, long version) -> beginReplay(asked, version);
      case Input.LogPage(var after, var changes) ->
          effects.add(replay().accept(after, changes) ? FINISH_STEP : DISMISS);
      case Input.Reached(long version) -> replay().turnToThoseLeft(version);
      case Input.Listing(Call call) -> serve(call);
      case Input.Subscribed(var asked, long version) -> {
        watches.noteSubscribed(asked.watches(), version);
        subscribe(asked.piece(), asked.then());
      }
      case Input.Nodes(var asked, var page) -> examine(asked, page);
      case Input.Notes(var left) -> last.accept(left);
      case Signal.WOKEN, Signal.HELD_UP -> lookAround(input == Signal.HELD_UP);
      case Signal.TURN -> takeTurn();
      case Signal.LOGIN -> {
        if (listEnd != null) {
          listEnd.noteLogin();
        }
      }
      case Signal.PIECE_EXAMINED -> {
        owesReply = true;
        if (listEnd != null) {
          listEnd.noteExamined();
        }
      }
      case Signal.CUT_LIST_NOTED -> last.endNotingCutList();
      case Signal.TIME_TO_READ_NOTES -> {
        if (watches.hasUnlisted()) {
          effects.add(Action.READ_NOTES);
        }
      }
    }
    List<Effect> asked = List.copyOf(effects);
    effects.clear();
    return asked;
  }

  State state() {
    return state;
  }

  /** Null unless it is replaying or awaits the list. */
  @Nullable Replay replayUnderWay() {
    return replay;
  }

  private Replay replay() {
    return requireNonNull(replay, "it is neither loading nor live");
  }

  private void load(SubscriptionReader.Page page) {
    if (page.mayLackSome()) {
      watches.awaitUnknown();
    }
    if (!watches.restore(page.subscriptions(), page.events())) {
      effects.add(DISMISS);
    } else if (page.isLast()) {
      effects.add(new Effect.Redirect(watches.stored(), page.trimmedZxid(), page.version()));
    } else {
      effects.add(Action.LOAD_MORE);
    }
  }

  private void beginReplay(Effect.Redirect asked, long version) {
    state = State.REPLAYING;
    replay = newReplay.get();
    replay.begin(asked, identity.lastZxidSeen(), client.received(), version);
    if (watches.hasUnlisted()) {
      listEnd = new ListEnd(watches, client, identity, last, tuning, nowNanos, effects);
    }
    effects.add(new Effect.EndStep(version, null));
  }

  /** Sees to a step under way that waits for the client. */
  private void lookAround(boolean holdsUpReplies) {
    if (lostTrackAt > 0 && client.isSurelyNewest()) {
      effects.add(new Effect.GiveUpSession(lostTrackAt));
      lostTrackAt = 0;
    }
    if (holdsUpReplies && decideOnList(true)) {
      effects.add(Action.RELEASE_REPLIES);
    }
    if (replay != null) {
      state = replay.isDue() ? State.REPLAYING : State.AWAITING_LIST;
    }
  }

  private void takeTurn() {
    if (listEnd == null && !owesReply && replay().isOver()) {
      state = State.LIVE;
      replay = null;
      return;
    }
    if (owesReply && client.isAtLastCall() && replay().isPaced() && isListWhole()) {
      answer(replay().zxidToGoOnFrom());
    } else if (owesReply && client.hasWriteBehindNextCall() && replay().isPaced()) {
      answerPiece();
    }
    if (state == State.REPLAYING) {
      effects.add(BEGIN_STEP);
      effects.add(replay().goOn());
    } else if (owesReply
        ? answerPiece()
        : !examineAhead() && listEnd != null && decideOnList(holdsUpNextCall())) {
      effects.add(FINISH_STEP);
    }
  }

  /** Whether its reply would overtake an event that the client may yet ask for. */
  boolean holdsUpNextCall() {
    return owesReply
        || (watches.hasUnlisted()
            && client.nextCall() instanceof Call call
            && !(call.request() instanceof Request.SetWatches
                || call.request() instanceof Request.Proof
                || call.request() instanceof Request.Close)
            && (watches.awaitsUnknown() || watches.hasUndeliveredThrough(client.cursor())));
  }

  /** Whether the next call is a piece that may be left over, which a read under way will tell. */
  boolean awaitsNotes() {
    return last.awaitsNotesFor(client.nextCall());
  }

  /** A ping does not end the list while a frame from before it has yet to be decoded. */
  private boolean decideOnList(boolean isHeldUp) {
    if (listEnd == null || !watches.hasDoubtful()) {
      listEnd = null;
      return true;
    }
    Call next = client.nextCall();
    return (next != null || !client.hasCalls()) && listEnd.decide(next, isHeldUp, nowNanos);
  }

  private void serve(Call call) {
    Piece piece = new Piece(call, watches, last);
    if (watches.checkRoomFor(piece.unready()) != ErrorCode.OK) {
      effects.add(Action.REFUSE_PIECE);
      return;
    }
    if (state == State.LIVE) {
      state = State.AWAITING_LIST;
      replay = newReplay.get();
    }
    if (listEnd != null) {
      listEnd.noteTurn(piece);
    }
    examinedAhead = Math.max(0, examinedAhead - 1);
    effects.add(BEGIN_STEP);
    subscribe(piece, Signal.PIECE_EXAMINED);
  }

  /** No log has what those watches missed, so their nodes must show it before a call is served. */
  private boolean examineAhead() {
    boolean isDue = watches.awaitsUnknown() && holdsUpNextCall();
    List<Call> waiting = isDue ? client.waitingPieces(examinedAhead) : List.of();
    if (waiting.isEmpty()) {
      return false;
    }
    Piece piece = new Piece(waiting.getFirst(), watches, last);
    examinedAhead++;
    effects.add(BEGIN_STEP);
    if (watches.checkRoomFor(piece.unready()) == ErrorCode.OK) {
      subscribe(piece, null);
    } else {
      effects.add(DISMISS);
    }
    return true;
  }

  /** A piece is examined in one step, so that its events are given out in order. */
  private void subscribe(Piece piece, @Nullable Input then) {
    List<Watch> unknown = watches.subscribe(piece.unready(), Pieces.MAX_PATH_CHARS);
    if (!unknown.isEmpty()) {
      effects.add(new Effect.Subscribe(unknown, piece, then));
      return;
    }
    long sinceZxid = piece.heldSince(last, identity.lastZxidSeen());
    var handler =
        new SetWatchesHandler(
            watches, identity, replay(), tuning, piece, sinceZxid, client.received());
    effects.add(
        handler.finishUnread(watermark)
            ? new Effect.Later(new Effect.EndStep(client.cursor(), then))
            : new Effect.ReadNodes(handler, then));
  }

  private void examine(Effect.ReadNodes asked, WeighedResult<SetWatchesHandler.Findings> page) {
    SetWatchesHandler handler = asked.handler();
    handler.accept(page);
    if (page.isOverweight()) {
      effects.add(asked);
    } else if (page.result().hasLostTrack()) {
      lostTrackAt = page.version();
      effects.add(Action.WAKE);
    } else if (handler.isFinished()) {
      long version = handler.wasForeseen() ? client.cursor() : page.version();
      effects.add(new Effect.EndStep(version, asked.then()));
    } else {
      effects.addAll(List.of(Action.WAKE, asked));
    }
  }

  /**
   * Answers the piece unless that must wait, and tells whether anything has been done.
   *
   * <p>A client that only listens gets no other reply, so this one must move its zxid past what has
   * been repeated. But that would also hide a later piece's events. If there may be such, the
   * answer waits for the client's next frame.
   */
  private boolean answerPiece() {
    if (last.isNotingCutList()) {
      return false;
    }
    if (!watches.hasHadPersistent() || !client.awaitsSecondCall()) {
      return answer(watches.knownZxid());
    }
    boolean listsFirst = !client.traits().mayListLate();
    if (listsFirst
        && listEnd != null
        && watches.hasDoubtful()
        && listEnd.decide(null, false, nowNanos)) {
      return true;
    }
    boolean isHeldUp = !replay().hasReadLogs() || watches.hasUndeliveredThrough(client.cursor());
    boolean mayGoOn = listEnd != null && watches.hasDoubtful();
    if (!(isHeldUp || watches.hasPersistentAfterLastReply()) || (mayGoOn && !listsFirst)) {
      return answer(watches.knownZxid());
    }
    if (isHeldUp || !isListWhole()) {
      return false;
    }
    answer(client.cursor());
    return effects.add(Action.NOTE_REPLAYED);
  }

  private boolean isListWhole() {
    return (listEnd == null || !watches.hasDoubtful())
        && (!watches.mayOweUnnamed() || client.pingedNanos().isPresent());
  }

  /** A zero will not do: Node.js would claim at its next reconnect to have seen nothing. */
  private boolean answer(long zxid) {
    owesReply = false;
    return effects.add(new Effect.Answer(zxid));
  }
}
