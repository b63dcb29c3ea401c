package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The frames that a link was given and has yet to write, each after its length. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which the allocator still serves from its pool. */
  private static final int MAX_BATCH_BYTES = 64 * 1024;

  static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  /** A shorter frame is copied, since its pieces would take more of the heap than its bytes. */
  private static final int MAX_PACKED_BYTES = 1024;

  private static final int PACK_BYTES = 4096;

  /** A frame's head with the frame's length, or its body, or some whole frames with theirs. */
  private record Piece(ByteBuffer bytes, boolean beginsFrame, int frameBytes) {}

  private final Queue<Piece> pieces = new ArrayDeque<>(2);
  private long bytes;

  /** The last piece's bytes, if they are whole frames. More can follow from its limit on. */
  private @Nullable ByteBuffer pack;

  /** Whether a batch has had a part of the first piece, and so any length before it. */
  private boolean isBegun;

  void add(ByteBuffer head, ByteBuffer body) {
    int frameBytes = head.remaining() + body.remaining();
    bytes += Integer.BYTES + frameBytes;
    if (frameBytes <= MAX_PACKED_BYTES) {
      addToPack(head, body, frameBytes);
      return;
    }
    pack = null;
    pieces.add(new Piece(head.duplicate(), true, frameBytes));
    if (body.hasRemaining()) {
      pieces.add(new Piece(body.duplicate(), false, frameBytes));
    }
  }

  private void addToPack(ByteBuffer head, ByteBuffer body, int frameBytes) {
    int size = Integer.BYTES + frameBytes;
    if (pack == null || !pack.hasRemaining() || pack.capacity() - pack.limit() < size) {
      // A lone short frame between long ones takes no more than it needs.
      pack = ByteBuffer.allocate(pack == null ? size : PACK_BYTES).limit(0);
      pieces.add(new Piece(pack, false, 0));
    }
    int at = pack.limit();
    pack.limit(at + size).putInt(at, frameBytes);
    pack.put(at + Integer.BYTES, head, head.position(), head.remaining());
    pack.put(at + size - body.remaining(), body, body.position(), body.remaining());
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
