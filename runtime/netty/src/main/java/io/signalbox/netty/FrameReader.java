package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of bytes into frames. It holds at most twice the bytes that have arrived, whatever
 * length the peer declares, and nothing between frames.
 *
 * <p>A long frame is not in the heap until it has ended. Thousands of clients that each send most
 * of a long one, and are hung up on, would otherwise make garbage faster than it is collected.
 */
final class FrameReader {
  /** A longer frame is kept in pieces, of at most this size. */
  private static final int PIECE_BYTES = 64 * 1024;

  private final int maxFrameBytes;
  private final List<ByteBuf> pieces = new ArrayList<>(0);
  private int length;
  private int lengthBytesRead;
  private byte @Nullable [] body;
  private int bodyBytesRead;
  private int pieceBytes;

  FrameReader(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** The length of the frame with which the input begins. If it is not all there, the most. */
  static int lengthIfWhole(ByteBuf input) {
    int room = input.readableBytes() - Integer.BYTES;
    int length = room < 0 ? -1 : input.getInt(input.readerIndex());
    return length >= 0 && length <= room ? length : Integer.MAX_VALUE;
  }

  int maxFrameBytes() {
    return maxFrameBytes;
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
    if (needed < length && length > PIECE_BYTES) {
      setAside(input, arrived);
      return null;
    }
    if (body == null) {
      body = new byte[needed];
    } else if (body.length < needed) {
      body = Arrays.copyOf(body, Math.min(length, 2 * needed));
    }
    takeBack(body);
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

  private void setAside(ByteBuf input, int bytes) {
    for (int left = bytes; left > 0; ) {
      if (pieces.isEmpty() || !pieces.getLast().isWritable()) {
        int size = Math.min(PIECE_BYTES, bodyBytesRead + bytes);
        pieces.add(input.alloc().directBuffer(size, size));
        pieceBytes += size;
      }
      int taken = Math.min(left, pieces.getLast().writableBytes());
      pieces.getLast().writeBytes(input, taken);
      left -= taken;
    }
    bodyBytesRead += bytes;
  }

  private void takeBack(byte[] whole) {
    int end = bodyBytesRead;
    pieceBytes = 0;
    while (!pieces.isEmpty()) {
      ByteBuf piece = pieces.removeLast();
      end -= piece.readableBytes();
      piece.readBytes(whole, end, piece.readableBytes()).release();
    }
  }

  /** What it holds of a frame that has not ended. */
  int heldBytes() {
    return (body == null ? 0 : body.length) + pieceBytes;
  }

  /** What has yet to arrive of a frame that has not ended. */
  int missingBytes() {
    return body == null && pieces.isEmpty() ? 0 : length - bodyBytesRead;
  }

  /** Frees what it holds. It must be given nothing more. */
  void discard() {
    pieces.forEach(ByteBuf::release);
    pieces.clear();
    pieceBytes = 0;
    body = null;
  }

  /** The length that stopped the stream, if one has. */
  OptionalInt badLength() {
    boolean bad = lengthBytesRead == Integer.BYTES && (length < 0 || length > maxFrameBytes);
    return bad ? OptionalInt.of(length) : OptionalInt.empty();
  }
}
