package io.signalbox.server.resume;

import io.signalbox.protocol.Call;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.UnconfirmedEvents.UnansweredPiece;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.LogReader;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Resume} asks to have done, in the order given. */
sealed interface Effect {
  enum Action implements Effect {
    LOAD_MORE,
    READ_NOTES,
    /** The session's calls wait until the step has ended. */
    BEGIN_STEP,
    /** Ends the step, if there is one, and delivers the events that wait for nothing. */
    FINISH_STEP,
    RELEASE_REPLIES,
    WAKE,
    /** The answer just given has followed a whole replay. */
    NOTE_REPLAYED,
    REFUSE_PIECE,
    /** The client has shown that it bears a reply out of turn. */
    NOTE_MATCHES_BY_XID,
    /** The client must try another connection. */
    DISMISS
  }

  /** Has the subscriptions name this server's feed. The log is trimmed through the zxid. */
  record Redirect(List<Watch> subscriptions, long trimmedZxid, long version) implements Effect {}

  record ReadLog(LogReader log, LogPosition after) implements Effect {}

  /** Ends the step at the watermark, once that has reached the zxid. */
  record Reach(long zxid) implements Effect {}

  record Subscribe(List<Watch> watches, Piece piece, @Nullable Input then) implements Effect {}

  record ReadNodes(SetWatchesHandler handler, @Nullable Input then) implements Effect {}

  /** Ends the step at the version, with the input coming ahead of that version's events. */
  record EndStep(long version, @Nullable Input then) implements Effect {}

  /** Leaves the effect to a later task. */
  record Later(Effect effect) implements Effect {}

  /** Answers the oldest call, which is a piece. */
  record Answer(long zxid) implements Effect {}

  record AnswerAhead(Call piece, long zxid) implements Effect {}

  record NoteCutList(long zxid) implements Effect {}

  /** Notes the piece for the next connection, and then dismisses the client. */
  record HangUpAt(UnansweredPiece piece) implements Effect {}

  record ReadNotesAfter(Duration pause) implements Effect {}

  /** It replaces any earlier one. */
  record WakeAfter(Duration pause) implements Effect {}

  /** An event that the client may be owed is gone, so its session must expire. */
  record GiveUpSession(long version) implements Effect {}
}
