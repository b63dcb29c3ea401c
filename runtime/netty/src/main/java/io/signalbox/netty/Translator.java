package io.signalbox.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.signalbox.runtime.Dialect;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link Dialect} between a link and its socket. Input may expand a hundredfold, so the link
 * gets it in pieces of the size of a read, and only while it would read from the socket. The time
 * that a piece took counts towards the loop's turn, however little came of it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write keeps its promise.
final class Translator extends ChannelDuplexHandler {
  private static final int PIECE_BYTES = 64 * 1024;

  /** At the end of input even a paused link gets what is left, up to what a plain socket holds. */
  private static final int MAX_LAST_BYTES = 6 << 20;

  private final Dialect dialect;
  private final EventLoop events;
  private final Runnable onHeld;
  private @Nullable ChannelHandlerContext context;

  /** What has been translated, and has yet to be passed on. */
  private ByteBuf plain = Unpooled.EMPTY_BUFFER;

  private boolean hasMore;
  private boolean isDue;
  private boolean hasFailed;

  /**
   * @param onHeld runs when {@link #heldBytes} may have changed
   */
  Translator(Dialect dialect, EventLoop events, Runnable onHeld) {
    this.events = events;
    this.dialect = dialect;
    this.onHeld = onHeld;
  }

  /** Takes what came with the first frame, and translates it in a later task. */
  void begin(ByteBuf rest) {
    take(rest);
    passOnSoon();
  }

  int heldBytes() {
    return dialect.heldBytes() + plain.capacity();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext here, Object message) {
    ByteBuf input = (ByteBuf) message;
    take(input);
    input.release();
    passOn(false);
  }

  private void take(ByteBuf input) {
    if (!hasFailed) {
      dialect.receive(input.nioBuffer());
      hasMore = true;
    }
    input.skipBytes(input.readableBytes());
  }

  /** The socket is read again only when all that it gave has been passed on. */
  @Override
  public void read(ChannelHandlerContext here) {
    if (hasMore) {
      passOnSoon();
    } else {
      here.read();
    }
  }

  private void passOnSoon() {
    ChannelHandlerContext here = requireNonNull(context);
    if (!isDue) {
      isDue = true;
      // Unlike a plain task, a timer lets the loop look at its other sockets first.
      here.executor().schedule(this::goOn, 1, NANOSECONDS);
    }
  }

  private void goOn() {
    isDue = false;
    passOn(false);
    ChannelHandlerContext here = requireNonNull(context);
    here.fireChannelReadComplete();
    if (here.channel().config().isAutoRead()) {
      read(here);
    }
  }

  private void passOn(boolean isEnd) {
    ChannelHandlerContext here = requireNonNull(context);
    try {
      long passed = 0;
      while (hasMore && (isEnd ? passed < MAX_LAST_BYTES : here.channel().config().isAutoRead())) {
        if (plain.isReadable()) {
          int bytes = Math.min(PIECE_BYTES, plain.readableBytes());
          passed += bytes;
          here.fireChannelRead(plain.readRetainedSlice(bytes));
        } else {
          long beganNanos = System.nanoTime();
          ByteBuffer next = dialect.nextReceived();
          events.noteTranslated(System.nanoTime() - beganNanos);
          hasMore = next != null;
          plain = next == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(next);
        }
      }
      onHeld.run();
    } catch (IOException nonsense) {
      hasFailed = true;
      hasMore = false;
      here.fireExceptionCaught(nonsense);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext here) {
    passOn(true);
    hasMore = false;
    here.fireChannelInactive();
  }

  @Override
  public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
    ByteBuf batch = (ByteBuf) message;
    ByteBuffer translated = dialect.translateSent(batch.nioBuffer());
    batch.release();
    here.write(Unpooled.wrappedBuffer(translated), promise);
  }
}
