package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;

/** The frames that a link was given and has yet to write, each after its length. */
final class FrameWriter {
  /** Frames share a buffer up to this size, which the allocator still serves from its pool. */
  static final int MAX_BATCH_BYTES = 64 * 1024;

  static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  /** A frame's head with the frame's length, or its body. */
  private record Piece(ByteBuffer bytes, boolean beginsFrame, int frameBytes) {}

  /** What Netty keeps for each buffer until it has been sent. */
  private static final int BUFFER_OVERHEAD_BYTES = 400;

  private final Queue<Piece> pieces = new ArrayDeque<>(2);
  private final boolean keepsFramesApart;
  private long bytes;

  /** Whether a batch has had a part of the first piece, and so any length before it. */
  private boolean isBegun;

  /** Frames that are kept apart share no batch, and each counts for its buffer too. */
  FrameWriter(boolean keepsFramesApart) {
    this.keepsFramesApart = keepsFramesApart;
  }

  /** Tells how many bytes that adds. */
  int add(ByteBuffer head, ByteBuffer body) {
    int frameBytes = head.remaining() + body.remaining();
    pieces.add(new Piece(head.duplicate(), true, frameBytes));
    if (body.hasRemaining()) {
      pieces.add(new Piece(body.duplicate(), false, frameBytes));
    }
    int added = Integer.BYTES + frameBytes + (keepsFramesApart ? BUFFER_OVERHEAD_BYTES : 0);
    bytes += added;
    return added;
  }

  long bytes() {
    return bytes;
  }

  /** Whether all that is left can be {@linkplain #writeTo written at once}. */
  boolean isShort() {
    return !isBegun && bytes <= MAX_BATCH_BYTES;
  }

  /** Whether the next batch would be nothing but a part of one body. */
  boolean isInLongBody() {
    return pieces.peek() instanceof Piece next
        && !next.beginsFrame
        && next.bytes.remaining() > MAX_BATCH_BYTES;
  }

  void writeTo(ByteBuffer out) {
    for (Piece piece : pieces) {
      (piece.beginsFrame ? out.putInt(piece.frameBytes) : out).put(piece.bytes);
    }
  }

  /** A large frame is cut up too, so that its memory is freed, and counted, as it leaves. */
  ByteBuf takeBatch(ByteBufAllocator allocator) {
    long most = keepsFramesApart ? bytesOfFirstFrame() : bytes;
    int size = (int) Math.min(most, MAX_BATCH_BYTES);
    ByteBuf batch = allocator.directBuffer(size);
    while (batch.writerIndex() < size && batch.writerIndex() <= MAX_BATCH_BYTES - Integer.BYTES) {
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
    boolean endsLoneFrame = keepsFramesApart && batch.readableBytes() == most;
    bytes -= batch.readableBytes() + (endsLoneFrame ? BUFFER_OVERHEAD_BYTES : 0);
    return batch;
  }

  /** As far as no batch has had them. */
  private long bytesOfFirstFrame() {
    Iterator<Piece> each = pieces.iterator();
    Piece first = each.next();
    long left =
        first.bytes.remaining() + (first.beginsFrame && !isBegun ? (long) Integer.BYTES : 0);
    if (each.hasNext() && each.next() instanceof Piece body && !body.beginsFrame) {
      left += body.bytes.remaining();
    }
    return left;
  }
}
