package io.signalbox.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * One end of a connection that carries frames in order: on TCP, each is a big-endian int32 length
 * and that many bytes. A link belongs to one loop, which makes all calls and gets all callbacks. No
 * callback runs inside a call.
 */
public interface Link {
  /** With this much unsent a link is no longer {@linkplain #isWritable writable}. */
  int MAX_UNSENT_BYTES = 256 * 1024;

  /**
   * A link counts its buffers in whole multiples of this, so that small frames cause no call of
   * {@code onBuffersChanged}.
   */
  int GRAIN_BYTES = 4096;

  /**
   * Queues the buffer's remaining bytes as one frame. The caller must not change them afterwards.
   * Frames sent in one turn of the loop leave together. A closed link drops them.
   */
  void send(ByteBuffer frame);

  /** Sends both as one frame. A real link copies a long body only as fast as its peer reads. */
  default void send(ByteBuffer head, ByteBuffer body) {
    ByteBuffer frame = ByteBuffer.allocate(head.remaining() + body.remaining());
    send(frame.put(head.duplicate()).put(body.duplicate()).flip());
  }

  /**
   * The same, but the head is only lent: its first so many bytes are copied inside this call. A
   * real link makes no object for a short frame.
   */
  default void sendLent(byte[] head, int headBytes, byte[] body) {
    ByteBuffer copy = ByteBuffer.wrap(Arrays.copyOf(head, headBytes));
    if (body.length == 0) {
      send(copy);
    } else {
      send(copy, ByteBuffer.wrap(body));
    }
  }

  /** Whether the peer is keeping up. {@link #send} never refuses: bounding it is up to senders. */
  boolean isWritable();

  /**
   * Asks the kernel to keep only about so much for a slow peer, and not megabytes that a later
   * frame must wait behind. It costs a system call. Ask after a frame.
   */
  default void limitKernelBuffer(int bytes) {}

  /** Stops or resumes reading from the peer. Frames that were already read may still arrive. */
  void setReading(boolean reading);

  /**
   * Says that the next frames are not needed for so long, so that they may gather in the socket and
   * be read at once. Zero ends that. A link whose socket may hold frames already reads on, so no
   * frame waits for longer.
   */
  default void rest(long nanos) {}

  /**
   * Closes the link, after a brief attempt to deliver what was sent. No frame arrives after this
   * call, but {@link Receiver#onClosed} does.
   */
  void close();

  /**
   * Ends what this side sends: the peer gets all of that, and then sees the link close. Until the
   * peer closes too, frames still arrive, and the link is not writable and drops what it is given.
   * It sets no limit on that wait, so the caller must.
   */
  default void endOutput() {
    close();
  }

  /** As {@link #close}, but drops at once whatever is unsent, which frees its memory. */
  default void abort() {
    close();
  }

  /** What it holds of frames that were sent and have not left, in whole grains. */
  default long unsentBytes() {
    return 0;
  }

  /** What it holds of a frame that is still arriving, in whole grains. */
  default long unfinishedBytes() {
    return 0;
  }

  /**
   * For how long nothing has come from the peer at least, so that a frame which is delivered now
   * has waited on this machine for that long. It may cost a system call. Ask after a frame.
   */
  default long silentNanos() {
    return 0;
  }

  /**
   * Whether more is known to have come than its loop has yet read. It may cost a system call. Ask
   * after a frame.
   */
  default boolean hasUnreadInput() {
    return false;
  }

  /**
   * For how long the peer's machine has taken none of what was sent, as far as is known. It may
   * cost a system call. Ask after a frame.
   */
  default long untakenNanos() {
    return isWritable() ? 0 : Long.MAX_VALUE;
  }

  /**
   * How much of what was sent the peer's machine has yet to take, at most. It may cost a system
   * call. A proxy takes for its client.
   */
  default long untakenBytes() {
    return unsentBytes();
  }

  /**
   * Makes the peer see a reset where it would have seen a close in order. That is for a receiver
   * which has dropped frames, as the kernel does it for one that has left them unread.
   */
  default void resetAtClose() {}

  /** How its port stood when it took this link. */
  default Place place() {
    return Place.ORDINARY;
  }

  /** Whether the peer's machine has taken the link, as it does even for a paused process. */
  default boolean hasConnected() {
    return false;
  }

  /** Whether the other end is in this process, so that its frames cross no network. */
  default boolean isInProcess() {
    return false;
  }

  /** The other end. */
  Address peer();

  /** The subject of the certificate that the other end has proved its own. Ask after a frame. */
  default Optional<String> certifiedName() {
    return Optional.empty();
  }

  /** What room a port has for a link. */
  enum Place {
    ORDINARY,
    /** Peers that the port has just turned away may need it more than a newcomer. */
    SCARCE,
    /** None. The peers that have no place take turns at a few, and the port soon takes it back. */
    BORROWED
  }

  /** What happens on a link. */
  interface Receiver {
    /** The frame is backed by an array, and is the receiver's to keep. */
    void onFrame(ByteBuffer frame);

    /** A short frame may come this way instead. Its bytes are good only until this returns. */
    default void onLentFrame(byte[] bytes, int offset, int length) {
      onFrame(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
    }

    /**
     * A frame is about to come. This reads a little of each object that it will need, so that the
     * processor fetches those of many links side by side, and changes nothing. The result means
     * nothing, but keeps the compiler from dropping the reads.
     *
     * @param isDeep false for its own fields, and then true for what they refer to
     */
    default long prefetch(boolean isDeep) {
      return 0;
    }

    /** The link was not writable, and now is. */
    default void onWritable() {}

    /** The link has fewer unsent bytes than it had, or more unfinished ones. */
    default void onBuffersChanged() {}

    /** The peer declared a length that is negative or over the limit. The link closes next. */
    default void onFrameRefused(int length) {}

    /** It could not connect, and not because the peer's machine refused. The link closes next. */
    default void onUnreachable() {}

    /** Called once and last, whoever closed the link, and also if it never connected. */
    void onClosed();
  }
}
