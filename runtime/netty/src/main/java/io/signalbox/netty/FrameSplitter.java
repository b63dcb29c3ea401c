package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Hands TLS one frame at a time, so that each ends a record, as ZooKeeper's do. kazoo and the C
 * library read one frame and then wait for the socket, so they would not see another that had been
 * decrypted with it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The last piece of a batch has that batch's promise.
final class FrameSplitter extends ChannelOutboundHandlerAdapter {
  /** Netty keeps hundreds of bytes for each, which no budget counts. The rest stay packed. */
  private static final int MAX_UNSENT_PIECES = 64;

  private record Batch(ByteBuf bytes, ChannelPromise promise) {}

  private final Queue<Batch> batches = new ArrayDeque<>(1);
  private long leftOfFrame;
  private int unsentPieces;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    batches.add(new Batch((ByteBuf) message, promise));
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    while (unsentPieces < MAX_UNSENT_PIECES && batches.peek() instanceof Batch batch) {
      int length = takeLengthOfPiece(batch.bytes);
      boolean isLast = length == batch.bytes.readableBytes();
      ByteBuf piece = isLast ? batches.remove().bytes : batch.bytes.readRetainedSlice(length);
      unsentPieces++;
      context
          .write(piece, isLast ? batch.promise : context.newPromise())
          .addListener(_ -> onSent(context));
    }
    context.flush();
  }

  /** No batch ends inside a length. The text that answers a word passes for one long frame. */
  private int takeLengthOfPiece(ByteBuf batch) {
    if (leftOfFrame == 0) {
      leftOfFrame =
          batch.readableBytes() < Integer.BYTES
              ? batch.readableBytes()
              : Integer.BYTES + batch.getUnsignedInt(batch.readerIndex());
    }
    int length = (int) Math.min(leftOfFrame, batch.readableBytes());
    leftOfFrame -= length;
    return length;
  }

  private void onSent(ChannelHandlerContext context) {
    if (--unsentPieces == 0 && !batches.isEmpty()) {
      context.executor().execute(() -> flush(context));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    while (batches.poll() instanceof Batch batch) {
      batch.bytes.release();
      batch.promise.tryFailure(new ClosedChannelException());
    }
  }
}
