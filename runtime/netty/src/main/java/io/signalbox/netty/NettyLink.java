package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Link;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on one socket, confined to its loop. An idle one holds no buffer. A busy one copies all
 * the frames of a turn into a few large buffers, and pays one system call for them.
 *
 * <p>A paused link reads on for a little, and holds what it reads, because a peer's close is seen
 * only by reading up to it. Behind more than that, the native transports still report it, and
 * keep-alive probes find a peer that vanished.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails says so through Events.
final class NettyLink implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLink.class);

  /** A frame that lacks more than this needs more than one read. */
  private static final int LONG_FRAME_BYTES = 64 * 1024;

  /** How far a paused link reads on. */
  private static final int MAX_READ_AHEAD_BYTES = 16 * 1024;

  private final NettyLoop loop;
  private final Address peer;
  private final FrameReader reader;
  private final Arrivals arrivals = new Arrivals();
  private final ArrayDeque<ByteBuffer> held = new ArrayDeque<>(0);
  private Map<String, Supplier<CompletionStage<String>>> words;
  private @Nullable Receiver receiver;
  private @Nullable Runnable firstFrameListener;

  /** Null until it has been adopted, which an outgoing link may have to wait for. */
  private @Nullable SocketChannel socket;

  /** What lies under the socket, if it is native and has no TLS. Otherwise null. */
  private @Nullable Socket bare;

  /** Its run of the loop's {@link SendBuffer}. */
  private int runStart;

  private int runBytes;

  /** The frames after those, which found no room there. Null while there are none. */
  private @Nullable FrameWriter queued;

  /** Its run, what is queued, and what Netty has been given and has yet to send. */
  private long unsentBytes;

  private long readAheadBytes;

  /** Whether what is queued waits until Netty has sent all that it has. */
  private boolean isHoldingBack;

  private boolean isConnected;
  private boolean writable = true;
  private boolean reading = true;
  private boolean answering;
  private boolean hasEndedOutput;
  private boolean closed;

  NettyLink(
      NettyLoop loop,
      Address peer,
      int maxFrameBytes,
      Map<String, Supplier<CompletionStage<String>>> words) {
    this.loop = loop;
    this.peer = peer;
    this.reader = new FrameReader(maxFrameBytes);
    this.words = words;
  }

  void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  void setFirstFrameListener(Runnable listener) {
    firstFrameListener = listener;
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
    if (socket instanceof UnixChannel unix && !hasTls) {
      bare = (Socket) unix.fd();
    }
    try {
      SocketOptions.setUp(socket);
      return true;
    } catch (ChannelException alreadyReset) {
      abort(alreadyReset);
      return false;
    }
  }

  /** The local address is null unless it matters. */
  void connect(SocketChannel fresh, InetSocketAddress remote, @Nullable InetSocketAddress local) {
    if (!adopt(fresh)) {
      return;
    }
    if (local != null) {
      // Otherwise binding takes a port away from every other destination on the machine.
      fresh.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    }
    fresh
        .connect(remote, local)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                if (!closed && !(connected.cause() instanceof ConnectException)) {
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

  private void onConnected() {
    isConnected = true;
    if (hasEndedOutput) {
      drain();
    } else {
      flush();
    }
  }

  @Override
  public void send(ByteBuffer frame) {
    send(frame, FrameWriter.NO_BODY);
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    Invariant.check(loop.isCurrent(), "a link is used only by its loop");
    if (hasEndedOutput) {
      return;
    }
    int bytes = Integer.BYTES + head.remaining() + body.remaining();
    int start =
        isConnected && queued == null
            ? loop.sendBuffer().add(this, runStart, runBytes, head, body)
            : SendBuffer.NO_ROOM;
    if (start != SendBuffer.NO_ROOM) {
      runStart = start;
      runBytes += bytes;
    } else {
      if (queued == null) {
        queued = new FrameWriter();
        loop.execute(this::flush);
      }
      queued.add(head, body);
    }
    unsentBytes += bytes;
    writable &= unsentBytes < MAX_UNSENT_BYTES;
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void limitKernelBuffer() {
    SocketOptions.limitUnsent(socket());
  }

  @Override
  public void setReading(boolean reading) {
    if (reading && !this.reading && (readAheadBytes > 0 || !held.isEmpty())) {
      loop.execute(this::deliverHeld);
    }
    this.reading = reading;
  }

  @Override
  public void endOutput() {
    if (!hasEndedOutput) {
      hasEndedOutput = true;
      writable = false;
      loop.execute(this::drain);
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
    loop.execute(
        () -> {
          drain();
          receiver().onClosed();
        });
  }

  @Override
  public void abort() {
    runBytes = 0;
    queued = null;
    close();
    if (socket != null) {
      // In a later task, since Netty fails the pending writes inside the call.
      loop.execute(socket::close);
    }
  }

  @Override
  public long unsentBytes() {
    return unsentBytes - unsentBytes % GRAIN_BYTES;
  }

  @Override
  public long unfinishedBytes() {
    long bytes = reader.heldBytes();
    return bytes - bytes % GRAIN_BYTES;
  }

  @Override
  public long silentNanos() {
    return arrivals.silentNanos(socket());
  }

  @Override
  public boolean hasUnreadInput() {
    return arrivals.hasUnread(socket());
  }

  @Override
  public long untakenNanos() {
    return Arrivals.untakenNanos(socket()).orElseGet(Link.super::untakenNanos);
  }

  @Override
  public long untakenBytes() {
    return unsentBytes + Arrivals.untakenBytes(socket());
  }

  @Override
  public boolean wasClosedInOrder() {
    return arrivals.wasClosedInOrder();
  }

  @Override
  public void resetAtClose() {
    SocketOptions.resetAtClose(socket());
  }

  @Override
  public Address peer() {
    return peer;
  }

  @Override
  public Optional<String> certifiedName() {
    return Tls.certifiedName(socket());
  }

  private SocketChannel socket() {
    return requireNonNull(socket);
  }

  private Receiver receiver() {
    return requireNonNull(receiver);
  }

  private void flush() {
    sendRun();
    if (queued == null || socket == null || !socket.isActive()) {
      return;
    }
    FrameWriter frames = queued;
    queued = null;
    while (frames.bytes() > 0 && queued == null) {
      if (!hasEndedOutput
          && frames.isInLongBody()
          && unsentBytes - frames.bytes() >= MAX_UNSENT_BYTES) {
        // To copy megabytes would hold up the loop, perhaps for a peer that never reads them.
        queued = frames;
        isHoldingBack = true;
      } else {
        loop.events().noteWritten(write(frames.takeBatch(socket().alloc())));
      }
    }
    socket().flush();
  }

  /**
   * Goes past Netty if it can, whose dozen objects for this socket have long left the processor's
   * cache. It gets only what the kernel has no room for.
   */
  void sendRun() {
    int bytes = runBytes;
    runBytes = 0;
    if (bytes == 0 || !(bare == null ? socket().isActive() : bare.isOpen())) {
      return;
    }
    ByteBuffer run = loop.sendBuffer().bytes();
    boolean isFirst = unsentBytes == bytes + (queued == null ? 0 : queued.bytes());
    try {
      int sent = bare != null && isFirst ? bare.send(run, runStart, runStart + bytes) : 0;
      if (sent < bytes) {
        ByteBuffer rest = run.slice(runStart + sent, bytes - sent);
        loop.events()
            .noteWritten(write(socket().alloc().directBuffer(bytes - sent).writeBytes(rest)));
        socket().flush();
      }
      onSent(sent);
    } catch (IOException failure) {
      abort(failure);
    }
  }

  /**
   * Reads past Netty, if the link is between frames and nothing holds it back. It tells whether
   * that was all there was to do.
   */
  boolean readBare() {
    if (bare == null
        || !bare.isOpen()
        || !reading
        || closed
        || answering
        || readAheadBytes > 0
        || reader.missingBytes() > 0
        || !loop.events().hasRoomForLongFrames()) {
      return false;
    }
    try {
      ByteBuf input = loop.events().receive(bare);
      boolean isAll = input.isReadable() && input.isWritable();
      loop.events().noteRead(input.readableBytes());
      loop.runGuarded(() -> read(input));
      return isAll || !bare.isOpen();
    } catch (IOException failure) {
      abort(failure);
      return true;
    }
  }

  /** Returns its size. */
  private int write(ByteBuf batch) {
    int batchBytes = batch.readableBytes();
    socket()
        .write(batch)
        .addListener(
            written -> {
              if (written.isSuccess()) {
                loop.runGuarded(() -> onSent(batchBytes));
              } else {
                // Later batches must not follow a lost one.
                abort(written.cause());
              }
            });
    return batchBytes;
  }

  private void onSent(int bytes) {
    long before = unsentBytes();
    unsentBytes -= bytes;
    if (isHoldingBack && queued != null && queued.bytes() == unsentBytes) {
      isHoldingBack = false;
      loop.events().writeOn(() -> loop.runGuarded(this::flush));
    }
    if (!closed && unsentBytes() != before) {
      receiver().onBuffersChanged();
    }
    if (!writable && !hasEndedOutput && unsentBytes <= MAX_UNSENT_BYTES / 2) {
      writable = true;
      receiver().onWritable();
    }
  }

  /** Sends what is left, and then the end. A closed link waits a little, discarding its input. */
  private void drain() {
    if (socket != null && socket.isActive()) {
      flush();
      Farewell.endOutput(socket);
      if (closed) {
        Farewell.linger(socket, loop);
      }
    }
  }

  private void abort(Throwable cause) {
    LOG.debug("The link to {} failed: {}", peer, cause.toString());
    arrivals.noteFailure();
    socket().close();
    loop.runGuarded(this::close);
  }

  private void read(ByteBuf input) {
    arrivals.noteRead();
    while (!closed && !answering && input.isReadable()) {
      int before = input.readableBytes();
      ByteBuffer frame = reader.next(input);
      boolean holding = !reading || !held.isEmpty();
      if (holding) {
        readAheadBytes += before - input.readableBytes();
      }
      if (frame == null) {
        reader.badLength().ifPresent(this::refuse);
        break;
      }
      words = Map.of();
      if (firstFrameListener != null) {
        firstFrameListener.run();
        firstFrameListener = null;
      }
      if (holding) {
        held.add(frame);
      } else {
        receiver().onFrame(frame);
      }
    }
    if (!closed && unfinishedBytes() > 0) {
      receiver().onBuffersChanged();
    }
    if (!closed && readAheadBytes >= MAX_READ_AHEAD_BYTES) {
      socket().config().setAutoRead(false);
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
      answer.get().whenCompleteAsync((text, _) -> sayAndClose(text), loop);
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

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      boolean mayGoOn = loop.events().noteRead(input.readableBytes());
      loop.runGuarded(() -> read(input));
      input.release();
      // What a closed link's peer still sends may be as long as any frame.
      boolean mustWait =
          (closed || reader.missingBytes() > LONG_FRAME_BYTES)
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
      readOn();
    }

    private void readOn() {
      if (socket().isOpen()) {
        loop.runGuarded(
            () -> socket().config().setAutoRead(closed || readAheadBytes < MAX_READ_AHEAD_BYTES));
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (hasEndedOutput && !closed) {
        arrivals.lookForPeersEnd(socket());
      }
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
