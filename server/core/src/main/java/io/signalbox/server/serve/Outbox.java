package io.signalbox.server.serve;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Reply;
import io.signalbox.runtime.Link;
import io.signalbox.server.flow.Account;
import io.signalbox.server.schema.events.Change;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a {@link Connection}. Frames leave in order, each as soon as the session's
 * lease lets it. That is nearly always at once, so a queue exists only while some frame is
 * <i>held</i>. The answer to a ping has its turn among the replies.
 */
public abstract class Outbox extends Account {
  private sealed interface Held {
    /**
     * A reply's body is not copied, since a hundred clients may share one of megabytes.
     *
     * @param calls how many had been answered with it, so that earlier pings can go ahead
     * @param reply null if it has gone out of turn
     */
    record Answer(long calls, int xid, long zxid, @Nullable Reply reply, long requestNanos)
        implements Held {}

    record Event(long zxid, byte[] body) implements Held {}

    record Welcome(ByteBuffer frame) implements Held {}

    record End() implements Held {}
  }

  /** A closing link takes frames without limit. Only a flood has more pings in a row. */
  private static final int MAX_LAST_PONGS = 16;

  private static final long FRAME_OVERHEAD_BYTES = 128;

  public final ServingContext serving;
  public final Link link;

  /** Null if none is. */
  private @Nullable Deque<Held> held;

  /** The xids of the waiting calls that have been answered out of turn. Null if there are none. */
  private @Nullable Deque<Integer> answeredAhead;

  private final Pongs pongs = new Pongs();
  private int pongRuns;
  private long heldBytes;
  private long answeredCalls;
  private long answeredZxid;
  private long sentZxid;
  private long sentFrames;
  private long sentBytes;
  private long sentNanos;
  private boolean hasReplied;

  Outbox(ServingContext serving, Link link, long openedNanos) {
    super(serving.accounts());
    this.serving = serving;
    this.link = link;
    this.sentNanos = openedNanos;
  }

  /** Whether the lease lets a frame leave now. */
  abstract boolean maySend(long nowNanos);

  /** Whether it also lets a request be answered that came then. */
  abstract boolean covers(long requestNanos);

  /** Whether the link may be given another reply. */
  abstract boolean hasRoomForReply();

  /** Holds the answer to the handshake, which goes ahead of all else. */
  public final void addWelcome(ByteBuffer frame) {
    hold(new Held.Welcome(frame));
  }

  final void addEvent(Change change, long shownZxid, long nowNanos) {
    if (held == null && maySend(nowNanos)) {
      sendEvent(shownZxid, change.eventBody(), nowNanos);
    } else {
      hold(new Held.Event(shownZxid, change.eventBody()));
    }
  }

  /** Adds the reply to the oldest unanswered call. */
  final void addReply(int xid, long zxid, Reply reply, long requestNanos, long nowNanos) {
    answeredCalls++;
    if (answeredAhead != null && answeredAhead.getFirst() == xid) {
      answeredAhead.remove();
      answeredAhead = answeredAhead.isEmpty() ? null : answeredAhead;
      if (owesPongBefore(answeredCalls)) {
        hold(new Held.Answer(answeredCalls, xid, 0, null, requestNanos));
      }
      return;
    }
    answeredZxid = Math.max(answeredZxid, zxid);
    if (!owesPongBefore(answeredCalls) && maySendReply(requestNanos, nowNanos)) {
      sendReply(xid, zxid, reply, nowNanos);
    } else {
      hold(new Held.Answer(answeredCalls, xid, zxid, reply, requestNanos));
    }
  }

  final boolean maySendReply(long requestNanos, long nowNanos) {
    return held == null && maySend(nowNanos) && covers(requestNanos) && hasRoomForReply();
  }

  /** Adds an empty reply to a call whose turn has not come, which then gets no other. */
  final void addReplyAhead(int xid, long zxid, long requestNanos) {
    answeredAhead = answeredAhead == null ? new ArrayDeque<>() : answeredAhead;
    answeredAhead.add(xid);
    answeredZxid = Math.max(answeredZxid, zxid);
    hold(new Held.Answer(0, xid, zxid, Reply.EMPTY, requestNanos));
  }

  /** Nothing that is added after this is sent. */
  protected final void addEnd() {
    hold(new Held.End());
  }

  private void hold(Held frame) {
    held = held == null ? new ArrayDeque<>(2) : held;
    held.add(frame);
    heldBytes += weightBytes(frame);
  }

  private Held release(Deque<Held> frames) {
    Held frame = frames.remove();
    heldBytes -= weightBytes(frame);
    held = frames.isEmpty() ? null : frames;
    return frame;
  }

  private static long weightBytes(Held frame) {
    return FRAME_OVERHEAD_BYTES
        + switch (frame) {
          case Held.Answer answer -> answer.reply == null ? 0 : answer.reply.body().length;
          case Held.Event event -> event.body.length;
          case Held.Welcome _, Held.End _ -> 0;
        };
  }

  /** Sends the held frames that may now leave, and tells whether that reached the end. */
  final boolean sendHeld(long nowNanos) {
    return held != null && maySend(nowNanos) && sendHeld(true, nowNanos);
  }

  /** Sends all held frames, for a session whose lease has yet to begin, or matters no more. */
  public final void sendWithoutLease(long nowNanos) {
    sendHeld(false, nowNanos);
    hasReplied = false;
  }

  private boolean sendHeld(boolean needsLease, long nowNanos) {
    while (held != null) {
      if (held.getFirst() instanceof Held.Answer next
          && !(sendPongsBefore(next.calls, needsLease, nowNanos)
              && (!needsLease
                  || next.reply == null
                  || (covers(next.requestNanos) && hasRoomForReply())))) {
        return false;
      }
      switch (release(held)) {
        case Held.End _ -> {
          return true;
        }
        case Held.Event event -> sendEvent(event.zxid, event.body, nowNanos);
        case Held.Welcome(ByteBuffer frame) -> {
          noteSent(frame.remaining(), nowNanos);
          link.send(frame);
        }
        case Held.Answer answer -> {
          if (answer.reply != null) {
            sendReply(answer.xid, answer.zxid, answer.reply, nowNanos);
          }
        }
      }
    }
    return false;
  }

  /** A ping has come, behind so many calls since the handshake. */
  final void owePong(long callsAhead, long pingNanos) {
    pongRuns += pongs.add(callsAhead, pingNanos) ? 1 : 0;
  }

  /** Pongs that will go ahead of a held reply aside. */
  public final boolean owesPong() {
    return pongRuns > 0 && pongs.callsAheadOfNewest() >= answeredCalls;
  }

  private boolean owesPongBefore(long call) {
    return pongRuns > 0 && pongs.callsAheadOfOldest() < call;
  }

  /** Answers the pings whose turn it is, or all. Neither overtakes a frame that is held. */
  final void sendPongs(boolean aheadOfCalls, long nowNanos) {
    if (held == null) {
      sendPongsBefore(aheadOfCalls ? Long.MAX_VALUE : answeredCalls + 1, true, nowNanos);
    }
  }

  /** Tells whether all have gone. There may be any number, so they wait for a slow client. */
  private boolean sendPongsBefore(long call, boolean needsLease, long nowNanos) {
    while (owesPongBefore(call)) {
      if (!needsLease) {
        pongs.shortenRunTo(MAX_LAST_PONGS);
      } else if (!link.isWritable() || !covers(pongs.oldestNanos())) {
        return false;
      }
      send(Frames.PING_XID, sentZxid, ErrorCode.OK, Reply.EMPTY.body(), nowNanos);
      pongRuns -= pongs.remove() ? 1 : 0;
    }
    return true;
  }

  private void sendReply(int xid, long zxid, Reply reply, long nowNanos) {
    send(xid, zxid, reply.error(), reply.body(), nowNanos);
    sentZxid = Math.max(sentZxid, zxid);
    hasReplied = true;
  }

  private void sendEvent(long zxid, byte[] body, long nowNanos) {
    send(Frames.EVENT_XID, zxid, ErrorCode.OK, body, nowNanos);
  }

  private void send(int xid, long zxid, ErrorCode error, byte[] body, long nowNanos) {
    noteSent(Frames.HEADER_BYTES + body.length, nowNanos);
    byte[] header = serving.headerBuffer();
    Frames.putHeader(header, xid, zxid, error);
    link.sendLent(header, header.length, body);
  }

  private void noteSent(int frameBytes, long nowNanos) {
    sentBytes += Integer.BYTES + frameBytes;
    sentFrames++;
    sentNanos = nowNanos;
  }

  public final boolean hasHeldFrames() {
    return held != null;
  }

  public final boolean hasHeldReply() {
    return held != null && held.stream().anyMatch(Held.Answer.class::isInstance);
  }

  /** What its unsent frames take of the heap. */
  final long heldBytes() {
    return heldBytes + FRAME_OVERHEAD_BYTES * pongRuns;
  }

  public final long answeredCalls() {
    return answeredCalls;
  }

  /** The highest zxid of its replies, sent or held. */
  public final long answeredZxid() {
    return answeredZxid;
  }

  /** When the last frame left. */
  public final long sentNanos() {
    return sentNanos;
  }

  /** Whether the lease has let a reply leave since this was last asked. */
  final boolean takeHasReplied() {
    boolean had = hasReplied;
    hasReplied = false;
    return had;
  }

  public final long sentBytes() {
    return sentBytes;
  }

  public final long sentFrames() {
    return sentFrames;
  }
}
