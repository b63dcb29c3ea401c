package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** The frames that a link was given and has yet to write, each after its length. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which the allocator still serves from its pool. */
  private static final int MAX_BATCH_BYTES = 64 * 1024;

  static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  /** A frame's head with the frame's length, or its body. */
  private record Piece(ByteBuffer bytes, boolean beginsFrame, int frameBytes) {}

  private final Queue<Piece> pieces = new ArrayDeque<>(2);
  private long bytes;

  /** Whether a batch has had a part of the first piece, and so any length before it. */
  private boolean isBegun;

  void add(ByteBuffer head, ByteBuffer body) {
    int frameBytes = head.remaining() + body.remaining();
    pieces.add(new Piece(head.duplicate(), true, frameBytes));
    if (body.hasRemaining()) {
      pieces.add(new Piece(body.duplicate(), false, frameBytes));
    }
    bytes += Integer.BYTES + frameBytes;
  }

  long bytes() {
    return bytes;
  }

  /** Whether the next batch would be nothing but a part of one body. */
  boolean isInLongBody() {
    return pieces.peek() instanceof Piece next
        && !next.beginsFrame
        && next.bytes.remaining() > MAX_BATCH_BYTES;
  }

  /** A large frame is cut up too, so that its memory is freed, and counted, as it leaves. */
  ByteBuf takeBatch(ByteBufAllocator allocator) {
    int size = (int) Math.min(bytes, MAX_BATCH_BYTES);
    ByteBuf batch = allocator.directBuffer(size);
    while (!pieces.isEmpty() && batch.writerIndex() <= MAX_BATCH_BYTES - Integer.BYTES) {
      Piece piece = pieces.element();
      if (piece.beginsFrame && !isBegun) {
        batch.writeInt(piece.frameBytes);
      }
      ByteBuffer rest = piece.bytes;
      int length = Math.min(rest.remaining(), size - batch.writerIndex());
      batch.writeBytes(rest.slice(rest.position(), length));
      isBegun = rest.position(rest.position() + length).hasRemaining();
      if (!isBegun) {
        pieces.remove();
      }
    }
    bytes -= batch.readableBytes();
    return batch;
  }
}
