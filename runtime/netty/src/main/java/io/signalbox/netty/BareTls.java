package io.signalbox.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Lets a link with TLS go past Netty, as one without does, by calling the engine of Netty's
 * handler. It lies between that handler and the socket, and so knows when Netty has no part of a
 * record, in or out. Handshakes, and records that come in pieces, are left to the handler.
 */
final class BareTls extends ChannelDuplexHandler {
  /** A record's type, version and length. */
  private static final int HEADER_BYTES = 5;

  private static final int LENGTH_AT = 3;
  private static final byte APPLICATION_DATA = 23;

  /** Takes what one read brings, and all but the longest runs that a link sends. */
  private static final int BUFFER_BYTES = 384 * 1024;

  /** Room for the records' own bytes, and for anything else that the engine has to say. */
  private static final int SPARE_BYTES = 64 * 1024;

  private static final int MAX_PLAIN_BYTES = BUFFER_BYTES - SPARE_BYTES;

  private static final FastThreadLocal<ByteBuf> DECRYPTED = new Buffers();
  private static final FastThreadLocal<ByteBuf> ENCRYPTED = new Buffers();

  private final SSLEngine engine;
  private final boolean splitsFrames;
  private @Nullable ChannelHandlerContext context;
  private int unfinishedWrites;

  /** Of the last record that the handler was given, unless it has had it all. */
  private int headerBytesRead;

  private int missingBytes;

  /**
   * @param splitsFrames whether each frame ends a record, as with a {@link FrameSplitter}
   */
  BareTls(SSLEngine engine, boolean splitsFrames) {
    this.engine = engine;
    this.splitsFrames = splitsFrames;
  }

  boolean mayDecrypt() {
    return headerBytesRead == 0;
  }

  boolean mayEncrypt() {
    return unfinishedWrites == 0;
  }

  /** What these records hold, until the loop's next call. Null if they are for the handler. */
  @Nullable ByteBuf decrypt(ByteBuf input) throws SSLException {
    if (!isWholeData(input)) {
      return null;
    }
    ByteBuf output = DECRYPTED.get();
    ByteBuffer to = output.internalNioBuffer(0, BUFFER_BYTES);
    ByteBuffer from = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
    while (from.hasRemaining()) {
      SSLEngineResult result = engine.unwrap(from, to);
      if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        sendWhatIsOwed();
      }
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        break;
      }
      requireProgress(result);
    }
    return output.setIndex(0, to.position());
  }

  /** Whether {@link #encrypt} would consume any. */
  boolean takesMoreOf(ByteBuffer frames) {
    return frames.hasRemaining() && nextBytes(frames) <= MAX_PLAIN_BYTES;
  }

  private int nextBytes(ByteBuffer frames) {
    return splitsFrames
        ? Integer.BYTES + frames.getInt(frames.position())
        : Math.min(frames.remaining(), MAX_PLAIN_BYTES);
  }

  /**
   * Consumes some frames, whole if it splits them, and gives their records, until the loop's next
   * call.
   */
  ByteBuffer encrypt(ByteBuffer frames) throws SSLException {
    ByteBuffer to = ENCRYPTED.get().internalNioBuffer(0, BUFFER_BYTES);
    int end = frames.limit();
    while (frames.hasRemaining()) {
      int bytes = nextBytes(frames);
      if (to.remaining() < bytes + SPARE_BYTES) {
        break;
      }
      frames.limit(frames.position() + bytes);
      while (frames.hasRemaining()) {
        requireProgress(engine.wrap(frames, to));
      }
      frames.limit(end);
    }
    return to.flip();
  }

  /** Has Netty send what has been encrypted already. */
  ChannelFuture sendRecords(ByteBuf records) {
    return count(requireNonNull(context).writeAndFlush(records));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext here, Object message) {
    ByteBuf input = (ByteBuf) message;
    for (int at = input.readerIndex(); at < input.writerIndex(); ) {
      if (headerBytesRead < HEADER_BYTES) {
        missingBytes = (missingBytes << Byte.SIZE | input.getUnsignedByte(at++)) & 0xffff;
        headerBytesRead++;
      } else {
        int bytes = Math.min(missingBytes, input.writerIndex() - at);
        missingBytes -= bytes;
        at += bytes;
      }
      if (headerBytesRead == HEADER_BYTES && missingBytes == 0) {
        headerBytesRead = 0;
      }
    }
    here.fireChannelRead(input);
  }

  @Override
  public void write(ChannelHandlerContext here, Object records, ChannelPromise promise) {
    var _ = count(here.write(records, promise.unvoid()));
  }

  /** The engine reports a bad record only when it is asked for more, after its alert. */
  private void sendWhatIsOwed() throws SSLException {
    ByteBuf output = ENCRYPTED.get();
    ByteBuffer to = output.internalNioBuffer(0, BUFFER_BYTES);
    while (engine.wrap(ByteBuffer.allocate(0), to.clear()).bytesProduced() > 0) {
      var _ = sendRecords(output.copy(0, to.position()));
    }
  }

  private ChannelFuture count(ChannelFuture write) {
    unfinishedWrites++;
    return write.addListener(_ -> unfinishedWrites--);
  }

  private static boolean isWholeData(ByteBuf input) {
    int at = input.readerIndex();
    while (at + HEADER_BYTES <= input.writerIndex() && input.getByte(at) == APPLICATION_DATA) {
      at += HEADER_BYTES + input.getUnsignedShort(at + LENGTH_AT);
    }
    return at == input.writerIndex();
  }

  private static void requireProgress(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK
        || result.bytesConsumed() + result.bytesProduced() == 0) {
      throw new SSLException("TLS does not go on: " + result);
    }
  }

  private static final class Buffers extends FastThreadLocal<ByteBuf> {
    @Override
    protected ByteBuf initialValue() {
      return new UnpooledDirectByteBuf(ByteBufAllocator.DEFAULT, BUFFER_BYTES, BUFFER_BYTES);
    }

    /** Its thread ends. */
    @Override
    protected void onRemoval(ByteBuf buffer) {
      buffer.release();
    }
  }
}
