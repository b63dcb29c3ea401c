package io.signalbox.server.serve;

import static io.signalbox.server.serve.WaitingCalls.NONE;
import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.report.ClientStats;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of a {@link Connection}: its unanswered calls, oldest first. Those for which
 * there is room are decoded at once, and join the loop's {@link WaitingCalls}. Any others wait in a
 * {@link Backlog}, which exists only meanwhile. When the loop has no room even for that, the newest
 * become {@link RefusedCalls}.
 */
public abstract class CallInbox extends Outbox {
  /** A rest costs two system calls, and saves one for each frame that comes meanwhile. */
  private static final int MIN_FRAMES_OF_A_REST = 4;

  /** It lasts at most this part of the time that calls wait here, so it delays none. */
  private static final int RESTS_A_WAIT = 2;

  private static final int MIN_CALLS_TO_REST = MIN_FRAMES_OF_A_REST * RESTS_A_WAIT;

  /** A dead client can seem alive for this long. */
  private static final long MAX_REST_NANOS = Duration.ofMillis(500).toNanos();

  /** To answer so many takes a few hundred microseconds. */
  static final int MAX_REFUSALS_AT_ONCE = 1024;

  static final Reply NO_ROOM = Reply.refusal(ErrorCode.OPERATION_TIMEOUT);

  private @Nullable Backlog backlog;

  /** Null unless it has some. No call is taken until they are answered, as across a reconnect. */
  private @Nullable RefusedCalls refused;

  private int first = NONE;
  private int last = NONE;
  private int callCount;
  private long waitingBytes;

  /** These five are only for an operator, and are about the calls that have been answered. */
  private int lastXid;

  private int lastMillis;
  private int minMillis = Integer.MAX_VALUE;
  private int maxMillis;
  private long totalMillis;

  CallInbox(ServingContext serving, Link link, long openedNanos) {
    super(serving, link, openedNanos);
  }

  abstract void noteDecoded(Call call);

  public abstract ClientTraits traits();

  /** Takes a frame that has a header. Its bytes are only lent. */
  final void addCall(byte[] bytes, int offset, int length, long heardNanos) {
    if (backlog == null && hasRoom(length)) {
      decode(bytes, offset, length, heardNanos, heardNanos);
    } else {
      backlog = backlog == null ? new Backlog(serving.loop(), link) : backlog;
      backlog.add(ByteBuffer.wrap(bytes, offset, length), heardNanos);
    }
  }

  /** Whether its next call must be {@linkplain #refuse refused}. */
  final boolean refusesCalls() {
    return refused != null || (callCount >= MIN_CALLS_TO_REST && isCrowdedOut(waitingBytes()));
  }

  /** Takes a frame that has a header, and tells whether it is a call that can be refused. */
  final boolean refuse(byte[] bytes, int offset, int length) {
    if (length > Link.MAX_UNSENT_BYTES) {
      return false;
    }
    Call call = Call.decode(bytes, offset, length, traits().takesServerForKeeper());
    if (!(call.request() instanceof Request.Read || call.request() instanceof Request.Write)) {
      return false;
    }
    refused = refused == null ? new RefusedCalls() : refused;
    refused.add(call.xid(), traits().adapt(call.request(), NO_ROOM));
    serving.accounts().noteRefused();
    return true;
  }

  final boolean hasRefused() {
    return refused != null;
  }

  /** Whether the oldest unanswered call has been refused. */
  final boolean owesRefusal() {
    return refused != null && callCount == 0 && backlog == null;
  }

  /** Answers some of those, given that it owes one. */
  final void answerRefused(long zxid, long heardNanos, long nowNanos) {
    RefusedCalls calls = requireNonNull(refused);
    for (int left = MAX_REFUSALS_AT_ONCE; left > 0 && !calls.isEmpty(); left--) {
      Reply reply = calls.oldestReply();
      addReply(calls.remove(), zxid, reply, heardNanos, nowNanos);
    }
    refused = calls.isEmpty() ? null : calls;
  }

  /** Decodes as much of the backlog as there is room for. */
  final void refill(long heardNanos) {
    while (backlog != null && hasRoom(backlog.oldestBytes())) {
      long arrivedNanos = backlog.oldestArrivalNanos();
      ByteBuffer frame = backlog.remove();
      backlog = backlog.isEmpty() ? null : backlog;
      int offset = frame.arrayOffset() + frame.position();
      decode(frame.array(), offset, frame.remaining(), heardNanos, arrivedNanos);
    }
  }

  /**
   * To read a flood frame by frame would take half of the loop's time. So a client that is far
   * ahead of its answers is read only now and then.
   */
  final void restIfFarBehind(long nowNanos) {
    int calls = callCount + backloggedFrames();
    if (calls >= MIN_CALLS_TO_REST && callCount > 0) {
      long waitNanos = nowNanos - oldestArrivalNanos();
      if (waitNanos > MAX_REST_NANOS
          && calls * MAX_REST_NANOS >= MIN_FRAMES_OF_A_REST * waitNanos) {
        link.rest(Math.min(MAX_REST_NANOS, waitNanos / RESTS_A_WAIT));
      }
    }
  }

  private boolean hasRoom(int frameBytes) {
    return mayDecode(frameBytes, callCount, waitingBytes);
  }

  private void decode(byte[] bytes, int offset, int length, long heardNanos, long arrivedNanos) {
    Call call = Call.decode(bytes, offset, length, traits().takesServerForKeeper());
    last = serving.calls().add(last, call, heardNanos, arrivedNanos);
    first = callCount++ == 0 ? last : first;
    waitingBytes += call.weightBytes();

    noteDecoded(call);
  }

  /** Takes out the oldest call, and gives the outbox its reply. */
  protected final void replyToOldest(long zxid, Reply reply, long nowNanos) {
    long heardNanos = serving.calls().heardNanos(first);
    lastMillis = (int) ((nowNanos - oldestArrivalNanos()) / 1_000_000);
    minMillis = Math.min(minMillis, lastMillis);
    maxMillis = Math.max(maxMillis, lastMillis);
    totalMillis += lastMillis;
    lastXid = removeOldest().xid();
    addReply(lastXid, zxid, reply, heardNanos, nowNanos);
  }

  public final ClientStats.Replies replies(long nowNanos) {
    return new ClientStats.Replies(
        lastXid,
        answeredZxid(),
        (nowNanos - sentNanos()) / 1_000_000,
        lastMillis,
        Math.min(minMillis, maxMillis),
        totalMillis / Math.max(1, answeredCalls()),
        maxMillis);
  }

  protected final Call removeOldest() {
    Call call = serving.calls().call(first);
    first = serving.calls().remove(first);
    last = --callCount == 0 ? NONE : last;
    waitingBytes -= call.weightBytes();
    if (callCount + backloggedFrames() == MIN_CALLS_TO_REST - 1) {
      link.rest(0);
    }
    return call;
  }

  protected final void dropBacklog() {
    refused = null;
    if (backlog != null) {
      backlog.clear();
      backlog = null;
    }
  }

  public final boolean hasCalls() {
    return callCount > 0 || backlog != null || refused != null;
  }

  final boolean hasJustOneCall() {
    return callCount == 1 && backlog == null && refused == null;
  }

  /** How many unanswered calls have been decoded. */
  public final int callCount() {
    return callCount;
  }

  /** Those calls, oldest first. */
  public final Iterator<Call> calls() {
    return serving.calls().from(first);
  }

  /** The oldest of them, or null. */
  public final @Nullable Call nextCall() {
    return first == NONE ? null : serving.calls().call(first);
  }

  /** The newest, given that there is one. */
  public final Call lastCall() {
    return serving.calls().call(last);
  }

  /** When the oldest arrived, given that there is one. */
  public final long oldestArrivalNanos() {
    return serving.calls().arrivedNanos(first);
  }

  /** Its place among the loop's {@link WaitingCalls}. */
  final int oldestPlace() {
    return first;
  }

  /** Whether its reply would have to wait, for the lease or behind other frames. */
  final boolean wouldHoldReply(long nowNanos) {
    return !maySendReply(serving.calls().heardNanos(first), nowNanos);
  }

  /** The step that serves the oldest call alone, if there is one, given that there is a call. */
  final @Nullable Step loneStep() {
    return serving.calls().step(first);
  }

  final void setLoneStep(@Nullable Step step) {
    if (first != NONE) {
      serving.calls().setStep(first, step);
    }
  }

  public final int backloggedFrames() {
    return backlog == null ? 0 : backlog.frames();
  }

  public final boolean hasBackloggedWatchList() {
    return backlog != null && backlog.hasWatchList();
  }

  /** See {@link Backlog#loginsAndWatchList}. */
  final List<Call> backloggedLoginsAndWatchList(int skipped) {
    return backlog == null ? List.of() : backlog.loginsAndWatchList(skipped);
  }

  /** The logins among its calls, decoded or not. */
  public final List<Request.Auth> waitingLogins() {
    List<Call> waiting = new ArrayList<>();
    calls().forEachRemaining(waiting::add);
    waiting.addAll(backlog == null ? List.of() : backlog.logins());
    return waiting.stream()
        .map(Call::request)
        .filter(Request.Auth.class::isInstance)
        .map(Request.Auth.class::cast)
        .toList();
  }

  /** Whether any of its calls matches. Those in the backlog are judged by their op codes. */
  public final boolean hasCallLike(Predicate<Call> decoded, IntPredicate opCode) {
    for (Iterator<Call> calls = calls(); calls.hasNext(); ) {
      if (decoded.test(calls.next())) {
        return true;
      }
    }
    return backlog != null && backlog.hasOpCode(opCode);
  }

  public final boolean isReading() {
    return backlog == null || backlog.isReading();
  }

  /**
   * Ends a pause of its {@link Backlog}, if there is one and memory allows. Tells whether it did.
   */
  public final boolean cutPauseShort() {
    if (backlog == null || backlog.isReading() || !hasMemoryToSpare()) {
      return false;
    }
    backlog.beginBurst();
    return true;
  }

  /** What all its calls take of the heap. */
  final long waitingBytes() {
    return waitingBytes
        + (backlog == null ? 0 : backlog.heldBytes())
        + (refused == null ? 0 : refused.heldBytes());
  }
}
