package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of bytes into frames. It holds at most twice the bytes that have arrived, whatever
 * length the peer declares, and nothing between frames.
 */
final class FrameReader {
  private final int maxFrameBytes;
  private int length;
  private int lengthBytesRead;
  private byte @Nullable [] body;
  private int bodyBytesRead;

  FrameReader(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Consumes input up to the end of a frame. Null if it runs out first, or the length is bad. */
  @Nullable ByteBuffer next(ByteBuf input) {
    while (lengthBytesRead < Integer.BYTES && input.isReadable()) {
      length = length << Byte.SIZE | input.readUnsignedByte();
      lengthBytesRead++;
    }
    if (lengthBytesRead < Integer.BYTES || badLength().isPresent()) {
      return null;
    }
    int arrived = Math.min(length - bodyBytesRead, input.readableBytes());
    int needed = bodyBytesRead + arrived;
    if (body == null) {
      body = new byte[needed];
    } else if (body.length < needed) {
      body = Arrays.copyOf(body, (int) Math.min(length, 2L * needed));
    }
    input.readBytes(body, bodyBytesRead, arrived);
    bodyBytesRead = needed;
    if (bodyBytesRead < length) {
      return null;
    }
    ByteBuffer frame = ByteBuffer.wrap(body);
    body = null;
    length = 0;
    lengthBytesRead = 0;
    bodyBytesRead = 0;
    return frame;
  }

  /** What it holds of a frame that has not ended. */
  int heldBytes() {
    return body == null ? 0 : body.length;
  }

  /** What has yet to arrive of a frame that has not ended. */
  int missingBytes() {
    return body == null ? 0 : length - bodyBytesRead;
  }

  /** Frees what it holds. It must be given nothing more. */
  void discard() {
    body = null;
  }

  /** The length that stopped the stream, if one has. */
  OptionalInt badLength() {
    boolean bad = lengthBytesRead == Integer.BYTES && (length < 0 || length > maxFrameBytes);
    return bad ? OptionalInt.of(length) : OptionalInt.empty();
  }
}
