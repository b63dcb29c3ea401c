package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one connection that have no room in its inbox yet, or wait for their {@linkplain
 * DecodingTurns turn}, packed and not decoded.
 *
 * <p>They cannot be left in the socket. A frame that lies there may be of any age, so reading it
 * would not show that the client is alive, and not reading would hide that it is. So the link is
 * read in <i>bursts</i>, each larger than what the sockets at both ends can hold, with short
 * pauses. Whatever a client sent before it died has therefore been read one pause later.
 */
public final class Backlog {
  /** Linux lets a sender keep 4 MB unsent, and a receiver about as much unread. */
  static final int BURST_BYTES = 8 << 20;

  /**
   * A dead client can seem alive for this long. A slow store needs the rest of a cleanup's 3.5 s.
   */
  private static final Duration MAX_PAUSE = Duration.ofMillis(500);

  /** Small, since every connection of an overloaded server has one that is partly empty. */
  private static final int CHUNK_BYTES = 2048;

  /** More than an application has. Any others take effect in their turn. */
  private static final int MAX_LOGINS_AHEAD = 64;

  private final Loop loop;
  private final Link link;

  /**
   * Each holds whole frames, each after its time of arrival and its length, from its position to
   * its limit.
   */
  private final Deque<ByteBuffer> chunks = new ArrayDeque<>(0);

  private long heldBytes;
  private long burstBytes;
  private int watchLists;
  private int frames;

  /** Null unless the link is paused. */
  private Loop.@Nullable Timer pause;

  Backlog(Loop loop, Link link) {
    this.loop = loop;
    this.link = link;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  boolean hasWatchList() {
    return watchLists > 0;
  }

  boolean isReading() {
    return pause == null;
  }

  /**
   * Decodes the piece of a watch list that follows so many others, after the logins that are ahead
   * of it. Gives nothing if there is no such piece.
   */
  List<Call> loginsAndWatchList(int skipped) {
    List<Call> calls = new ArrayList<>();
    if (watchLists > skipped) {
      int[] toSkip = {skipped};
      anyFrame(
          frame -> {
            boolean isWanted = Call.isWatchList(frame) && toSkip[0]-- == 0;
            if (isWanted || (Call.isAuth(frame) && calls.size() < MAX_LOGINS_AHEAD)) {
              Call.decode(frame).ifPresent(calls::add);
            }
            return isWanted;
          });
    }
    return calls;
  }

  /** Decodes the first few, and leaves them where they are. */
  List<Call> logins() {
    List<Call> calls = new ArrayList<>();
    anyFrame(
        frame -> {
          if (Call.isAuth(frame)) {
            Call.decode(frame).ifPresent(calls::add);
          }
          return calls.size() == MAX_LOGINS_AHEAD;
        });
    return calls;
  }

  boolean hasOpCode(IntPredicate matches) {
    return anyFrame(it -> matches.test(Call.opCode(it.array(), it.arrayOffset(), it.remaining())));
  }

  /** Looks at the frames, oldest first, until one matches. */
  private boolean anyFrame(Predicate<ByteBuffer> matches) {
    for (ByteBuffer chunk : chunks) {
      for (int at = chunk.position(); at < chunk.limit(); ) {
        int length = chunk.getInt(at + Long.BYTES);
        at += Long.BYTES + Integer.BYTES;
        if (matches.test(chunk.slice(at, length))) {
          return true;
        }
        at += length;
      }
    }
    return false;
  }

  int frames() {
    return frames;
  }

  long oldestArrivalNanos() {
    return chunks.getFirst().getLong(chunks.getFirst().position());
  }

  int oldestBytes() {
    return chunks.getFirst().getInt(chunks.getFirst().position() + Long.BYTES);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** If the frame ends a burst, reading stops until all are gone, or the pause is over. */
  void add(ByteBuffer frame, long arrivedNanos) {
    int length = frame.remaining();
    int size = Long.BYTES + Integer.BYTES + length;
    if (isEmpty() || chunks.getLast().capacity() - chunks.getLast().limit() < size) {
      chunks.add(ByteBuffer.allocate(Math.max(size, CHUNK_BYTES)).limit(0));
      heldBytes += chunks.getLast().capacity();
    }
    ByteBuffer last = chunks.getLast();
    int end = last.limit();
    last.limit(end + size).putLong(end, arrivedNanos).putInt(end + Long.BYTES, length);
    last.put(end + size - length, frame, frame.position(), length);
    watchLists += Call.isWatchList(frame) ? 1 : 0;
    frames++;
    burstBytes += Integer.BYTES + length;
    if (burstBytes >= BURST_BYTES && isReading()) {
      link.setReading(false);
      pause = loop.schedule(MAX_PAUSE, this::beginBurst);
    }
  }

  /** Takes out the oldest frame, which stays in its chunk's array and must not be kept. */
  ByteBuffer remove() {
    ByteBuffer first = chunks.getFirst();
    int length = first.position(first.position() + Long.BYTES).getInt();
    ByteBuffer frame = first.slice(first.position(), length);
    frames--;
    first.position(first.position() + length);
    if (!first.hasRemaining()) {
      heldBytes -= chunks.remove().capacity();
    }
    if (isEmpty()) {
      beginBurst();
    }
    watchLists -= Call.isWatchList(frame) ? 1 : 0;
    return frame;
  }

  void clear() {
    chunks.clear();
    watchLists = 0;
    frames = 0;
    heldBytes = 0;
    beginBurst();
  }

  /** Ends any pause. */
  void beginBurst() {
    burstBytes = 0;
    if (pause != null) {
      pause.cancel();
      pause = null;
      link.setReading(true);
    }
  }
}
