package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The frames that a link was given in one turn. They are written once, each after its length. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which the allocator still serves from its pool. */
  static final int MAX_BATCH_BYTES = 64 * 1024;

  static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  /** A frame's head with the frame's length, or its body. */
  private record Piece(ByteBuffer bytes, boolean beginsFrame, int frameBytes) {}

  private final List<Piece> pieces = new ArrayList<>(2);
  private long bytes;

  /** Tells how many bytes that adds. */
  int add(ByteBuffer head, ByteBuffer body) {
    int frameBytes = head.remaining() + body.remaining();
    pieces.add(new Piece(head.duplicate(), true, frameBytes));
    if (body.hasRemaining()) {
      pieces.add(new Piece(body.duplicate(), false, frameBytes));
    }
    bytes += Integer.BYTES + frameBytes;
    return Integer.BYTES + frameBytes;
  }

  long bytes() {
    return bytes;
  }

  void writeTo(ByteBuffer out) {
    for (Piece piece : pieces) {
      (piece.beginsFrame ? out.putInt(piece.frameBytes) : out).put(piece.bytes);
    }
  }

  /** A large frame is cut up too, so that its memory is freed, and counted, as it leaves. */
  void writeInBatches(ByteBufAllocator allocator, Consumer<ByteBuf> write) {
    long leftBytes = bytes;
    ByteBuf batch = null;
    for (Piece piece : pieces) {
      ByteBuffer rest = piece.bytes;
      for (boolean isBegun = !piece.beginsFrame; !isBegun || rest.hasRemaining(); isBegun = true) {
        if (batch == null) {
          batch = allocator.directBuffer((int) Math.min(leftBytes, MAX_BATCH_BYTES));
        }
        if (!isBegun) {
          batch.writeInt(piece.frameBytes);
        }
        int length = Math.min(rest.remaining(), batch.writableBytes());
        batch.writeBytes(rest.slice(rest.position(), length));
        rest.position(rest.position() + length);
        if (batch.writableBytes() < Integer.BYTES) {
          leftBytes -= batch.readableBytes();
          write.accept(batch);
          batch = null;
        }
      }
    }
    if (batch != null) {
      write.accept(batch);
    }
  }
}
