package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Dialect;
import io.signalbox.runtime.Loop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on one socket, confined to its loop. This half opens, reads and closes it.
 *
 * <p>A paused link reads on for a little, and holds what it reads, because a peer's close is seen
 * only by reading up to it. Behind more than that, the native transports still report it, and
 * keep-alive probes find a peer that vanished.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails says so through Events.
final class NettyLink extends LinkOutput {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLink.class);

  /** A frame that lacks more than this needs more than one read. */
  private static final int LONG_FRAME_BYTES = 64 * 1024;

  /** How far a paused link reads on. */
  private static final int MAX_READ_AHEAD_BYTES = 16 * 1024;

  /** What one read takes from a link that was accepted, of which there may be thousands. */
  private static final int SHORT_READ_BYTES = 64 * 1024;

  private static final int NONE_LENT = -1;

  private Address peer;
  private final FrameReader reader;
  private final Arrivals arrivals = new Arrivals();
  private final ArrayDeque<ByteBuffer> held = new ArrayDeque<>(0);
  private Map<String, Supplier<CompletionStage<String>>> words;
  private @Nullable Runnable firstFrameListener;

  /** Null once the first frame has come, and if the peer can have no dialect. */
  private Dialect.@Nullable Chooser dialects;

  private @Nullable Translator translator;

  /** A frame is lent if it has at most this many bytes. None is, unless the reader has nothing. */
  private int maxLentBytes = NONE_LENT;

  /** A frame that comes in one read is copied once, and not first set aside in pieces. */
  private int maxReadBytes = SHORT_READ_BYTES;

  private long unfinishedBytes;

  /** What has been read since the link was paused. It holds frames back until this is zero. */
  private long readAheadBytes;

  private long readNanos;
  private boolean reading = true;
  private boolean answering;
  private boolean hasFailedToWrite;

  /** Whether the last read is known to have emptied the socket. */
  private boolean isDrained;

  private Loop.@Nullable Timer rest;
  private Place place = Place.ORDINARY;

  NettyLink(
      NettyLoop loop,
      Address peer,
      int maxFrameBytes,
      Map<String, Supplier<CompletionStage<String>>> words) {
    super(loop);
    this.peer = peer;
    this.reader = new FrameReader(maxFrameBytes);
    this.words = words;
  }

  void setFirstFrameListener(Runnable listener) {
    firstFrameListener = listener;
  }

  void setDialects(Dialect.@Nullable Chooser chooser) {
    dialects = chooser;
  }

  /** For a link from a proxy, before its first frame. */
  void setPeer(Address client) {
    peer = client;
  }

  void setPlace(Place given) {
    place = given;
  }

  @Override
  public Place place() {
    return place;
  }

  /** Takes over a socket, and tells whether it is usable. */
  boolean adopt(SocketChannel adopted) {
    boolean hasTls = adopted.pipeline().first() != null;
    adopted.pipeline().addLast(new Events());
    if (!loop.events().register(adopted, this)) {
      close();
      return false;
    }
    socket = adopted;
    isConnected = adopted.isActive();
    if (!hasTls) {
      goBare();
    }
    try {
      SocketOptions.setUp(socket);
      return true;
    } catch (ChannelException alreadyReset) {
      abort(alreadyReset);
      return false;
    }
  }

  private void goBare() {
    if (bare == null && translator == null && socket instanceof UnixChannel unix) {
      bare = (Socket) unix.fd();
      tls = socket.pipeline().get(BareTls.class);
    }
  }

  /** The local address is null unless it matters. */
  void connect(SocketChannel fresh, InetSocketAddress remote, @Nullable InetSocketAddress local) {
    maxReadBytes = EventLoop.RECEIVE_BYTES;
    if (!adopt(fresh)) {
      return;
    }
    // It may only ever send. In a later task, since the handshake's last record may be unwritten.
    Tls.afterHandshake(fresh, () -> loop.executeAtHome(this::goBare));
    if (local != null) {
      // Otherwise binding takes a port away from every other destination on the machine.
      fresh.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    }
    fresh
        .connect(remote, local)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                if (!closed && !Transport.isRefusal(fresh, connected.cause())) {
                  loop.runGuarded(receiver()::onUnreachable);
                }
                abort(connected.cause());
              } else if (remote.equals(fresh.localAddress())) {
                // TCP allows this when nobody listens on a local port in the ephemeral range.
                abort(new IOException("connected to itself"));
              } else {
                loop.runGuarded(this::onConnected);
              }
            });
  }

  @Override
  public void setReading(boolean reading) {
    if (reading && !this.reading && (readAheadBytes > 0 || !held.isEmpty())) {
      loop.executeAtHome(this::deliverHeld);
    }
    this.reading = reading;
  }

  @Override
  public void rest(long nanos) {
    if (nanos == 0 && rest != null) {
      rest.cancel();
      rest = null;
      readOn();
    } else if (nanos > 0 && rest == null && isDrained && mayReadBare() && !hasEndedOutput) {
      socket().config().setAutoRead(false);
      isDrained = false;
      rest = loop.schedule(Duration.ofNanos(nanos), () -> rest(0));
    }
  }

  private void readOn() {
    if (socket().isOpen()) {
      loop.runGuarded(
          () -> socket().config().setAutoRead(closed || readAheadBytes < MAX_READ_AHEAD_BYTES));
    }
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    hasEndedOutput = true;
    held.clear();
    reader.discard();
    unfinishedBytes = 0;
    loop.executeAtHome(
        () -> {
          drain();
          receiver().onClosed();
        });
  }

  @Override
  public void abort() {
    dropUnsent();
    close();
    if (socket != null) {
      // In a later task, since Netty fails the pending writes inside the call.
      loop.executeAtHome(socket::close);
    }
  }

  @Override
  public long unfinishedBytes() {
    long bytes = unfinishedBytes + (translator == null || closed ? 0 : translator.heldBytes());
    return bytes - bytes % GRAIN_BYTES;
  }

  @Override
  public long silentNanos() {
    return arrivals.silentNanos(socket(), readNanos);
  }

  @Override
  public boolean hasUnreadInput() {
    return Arrivals.hasUnread(socket(), readNanos);
  }

  @Override
  public Address peer() {
    return peer;
  }

  @Override
  public Optional<String> certifiedName() {
    return Tls.certifiedName(socket());
  }

  @Override
  long prefetch() {
    return super.prefetch() + unfinishedBytes + (translator == null ? 0 : 1);
  }

  /** Whether it can be read past Netty: it is between frames, and nothing holds it back. */
  boolean mayReadBare() {
    return bare != null
        && bare.isOpen()
        && maxLentBytes != NONE_LENT
        && !isHolding()
        && !closed
        && (tls == null || (tls.mayDecrypt() && !hasEndedOutput));
  }

  /** Reads so if it may, and tells whether that was all there was to do. */
  boolean readBare() {
    if (!mayReadBare() || !loop.events().hasRoomForLongFrames()) {
      return false;
    }
    try {
      ByteBuf received = loop.events().receive(requireNonNull(bare), maxReadBytes);
      ByteBuf input = tls == null ? received : tls.decrypt(received);
      isDrained = input != null && received.isReadable() && received.writerIndex() < maxReadBytes;
      if (input == null) {
        socket().pipeline().fireChannelRead(received.copy());
        return false;
      }
      loop.events().noteRead(input.readableBytes());
      loop.runGuarded(() -> read(input));
      return isDrained;
    } catch (IOException failure) {
      abort(failure);
      return true;
    }
  }

  private boolean isHolding() {
    return !reading || readAheadBytes > 0;
  }

  /** What the peer sent before its reset is still in the socket, so that is read to its end. */
  @Override
  void onWriteFailed(Throwable cause) {
    if (closed
        || !socket().isActive()
        || !(cause instanceof IOException)
        || cause instanceof SSLException) {
      abort(cause);
    } else if (!hasFailedToWrite) {
      LOG.debug("A write to {} failed: {}", peer, cause.toString());
      hasFailedToWrite = true;
      hasEndedOutput = true;
      dropUnsent();
      Farewell.linger(socket(), loop);
    }
  }

  private void abort(Throwable cause) {
    LOG.debug("The link to {} failed: {}", peer, cause.toString());
    socket().close();
    loop.runGuarded(this::onEndOfInput);
  }

  private void read(ByteBuf input) {
    long nowNanos = System.nanoTime();
    loop.events().beat().noteInput(nowNanos - readNanos);
    readNanos = nowNanos;
    if (maxLentBytes != NONE_LENT) {
      loop.events().noteLaterRead();
    }
    while (!closed && !answering && input.isReadable()) {
      int length = FrameReader.lengthIfWhole(input);
      if (length <= maxLentBytes && !isHolding()) {
        byte[] lent = loop.events().lentBytes();
        input.skipBytes(Integer.BYTES).readBytes(lent, 0, length);
        receiver().onLentFrame(lent, 0, length);
      } else {
        assemble(input);
      }
    }
    reportUnfinished();
    if (!closed && readAheadBytes >= MAX_READ_AHEAD_BYTES) {
      socket().config().setAutoRead(false);
    }
  }

  /** Takes the input up to the end of a frame, which is then the receiver's to keep. */
  private void assemble(ByteBuf input) {
    int before = input.readableBytes();
    ByteBuffer frame = reader.next(input);
    unfinishedBytes = reader.heldBytes();
    maxLentBytes = frame == null ? NONE_LENT : Math.min(GRAIN_BYTES, reader.maxFrameBytes());
    if (isHolding()) {
      readAheadBytes += before - input.readableBytes();
    }
    if (frame == null) {
      reader.badLength().ifPresent(this::refuse);
      return;
    }
    words = Map.of();
    Dialect dialect = dialects == null ? null : dialects.choose(frame);
    dialects = null;
    if (dialect != null) {
      translate(dialect, input);
      return;
    }
    goBare();
    if (firstFrameListener != null) {
      firstFrameListener.run();
      firstFrameListener = null;
    }
    if (isHolding()) {
      held.add(frame);
    } else {
      receiver().onFrame(frame);
    }
  }

  /** From now on all passes through Netty, and the first frame comes again, translated. */
  private void translate(Dialect dialect, ByteBuf rest) {
    bare = null;
    translator =
        new Translator(dialect, loop.events(), () -> loop.runGuarded(this::reportUnfinished));
    ChannelPipeline pipeline = socket().pipeline();
    pipeline.addBefore(pipeline.context(Events.class).name(), null, translator);
    translator.begin(rest);
  }

  private void reportUnfinished() {
    if (!closed && unfinishedBytes() > 0) {
      receiver().onBuffersChanged();
    }
  }

  private void deliverHeld() {
    while (reading && !held.isEmpty()) {
      receiver().onFrame(held.remove());
    }
    if (held.isEmpty() && readAheadBytes > 0) {
      readAheadBytes = 0;
      socket().config().setAutoRead(true);
    }
  }

  private void refuse(int length) {
    byte[] letters = ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
    Supplier<CompletionStage<String>> answer = words.get(new String(letters, ISO_8859_1));
    if (answer == null) {
      receiver().onFrameRefused(length);
      onEndOfInput();
    } else {
      // Tools such as nc close their half at once, and still expect the answer.
      socket().config().setAllowHalfClosure(true);
      answering = true;
      answer.get().whenCompleteAsync((text, _) -> sayAndClose(text), loop::executeAtHome);
    }
  }

  /** The text is null if it could not be had. */
  private void sayAndClose(@Nullable String text) {
    if (text != null && !closed) {
      // Netty would encode it char by char, which took seconds for a crowd on a cold, busy server.
      socket().writeAndFlush(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    }
    close();
  }

  /** What was read ahead arrives now, even on a paused link: the close must not wait for it. */
  private void onEndOfInput() {
    while (!held.isEmpty()) {
      receiver().onFrame(held.remove());
    }
    close();
  }

  private final class Events extends ChannelInboundHandlerAdapter {
    private boolean hasYielded;
    private boolean isInLine;

    /** What is left of its last turn in the line. Netty's first reads may take very little. */
    private int turnBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      isDrained = false;
      boolean mayGoOn = loop.events().noteRead(input.readableBytes());
      turnBytes = Math.max(0, turnBytes - input.readableBytes());
      loop.runGuarded(() -> read(input));
      input.release();
      // What a closed link's peer still sends may be as long as any frame, and so may a dialect's.
      boolean mustWait =
          (closed || translator != null || reader.missingBytes() > LONG_FRAME_BYTES)
              && turnBytes == 0
              && !loop.events().hasRoomForLongFrames();
      if (mustWait
          && isInLine
          && loop.events().isFloodedWithLongFrames()
          && Arrivals.hasEnded(socket())) {
        // Netty would read on in every turn, from however many sockets, to find the end.
        abort(new IOException("closed while a long frame waited"));
      } else if ((mustWait || !mayGoOn) && socket().config().isAutoRead()) {
        // That ends Netty's run of reads from this socket.
        socket().config().setAutoRead(false);
        if (!mustWait) {
          hasYielded = true;
        } else if (!isInLine) {
          isInLine = true;
          loop.events().waitInLine(peer.host(), this::leaveLine);
        }
      }
    }

    private void leaveLine() {
      isInLine = false;
      turnBytes = LONG_FRAME_BYTES;
      readOn();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (hasYielded) {
        hasYielded = false;
        readOn();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      loop.runGuarded(NettyLink.this::onEndOfInput);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof Error) {
        loop.broken(cause);
      }
      abort(cause);
    }
  }
}
