package io.signalbox.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Link;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The half of a {@link NettyLink} that sends. An idle link holds no buffer. A busy one copies all
 * the frames of a turn into a few large buffers, and pays one system call for them. The halves are
 * one object, since a quiet link's every object is a miss in the processor's cache.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails says so to the other half.
abstract sealed class LinkOutput implements Link permits NettyLink {
  /** Enough to overlap their misses, and so few that the last is still in the cache in its turn. */
  static final int PREFETCHED_AT_ONCE = 32;

  /**
   * Netty keeps some 400 bytes for each write, however short. Behind so many that the peer has not
   * taken, frames are packed until those have left.
   */
  private static final int MAX_UNTAKEN_WRITES = 16;

  final NettyLoop loop;

  /** Null until it has been adopted, which an outgoing link may have to wait for. */
  @Nullable SocketChannel socket;

  /** What lies under the socket, if it is native and past any handshake. Otherwise null. */
  @Nullable Socket bare;

  /** Null if what is sent bare needs no TLS. */
  @Nullable BareTls tls;

  boolean isConnected;
  boolean hasEndedOutput;
  boolean closed;

  private @Nullable Receiver receiver;

  /** Its run of the loop's {@link SendBuffer}. */
  private int runStart;

  private int runBytes;

  /** The frames after those, which found no room there. Null while there are none. */
  private @Nullable FrameWriter queued;

  /** Its run, what is queued, and what Netty has been given and has yet to send. */
  private long unsentBytes;

  /** Whether what is queued waits until Netty has sent all that it has. */
  private boolean isHoldingBack;

  private boolean writable = true;

  /** How many Netty has been given and has yet to finish. */
  private int writes;

  LinkOutput(NettyLoop loop) {
    this.loop = loop;
  }

  abstract void onWriteFailed(Throwable cause);

  @Override
  public void send(ByteBuffer frame) {
    send(frame, FrameWriter.NO_BODY);
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    if (beginInRun(head.remaining(), body.remaining(), false)) {
      loop.sendBuffer().append(head).append(body);
    } else {
      queue(head, body);
    }
  }

  @Override
  public void sendLent(byte[] head, int headBytes, byte[] body) {
    if (beginInRun(headBytes, body.length, true)) {
      loop.sendBuffer().append(head, headBytes).append(body, body.length);
    } else {
      queue(ByteBuffer.wrap(Arrays.copyOf(head, headBytes)), ByteBuffer.wrap(body));
    }
  }

  /** Tells whether the frame has been given room, which the caller must then fill. */
  private boolean beginInRun(int headBytes, int bodyBytes, boolean isLent) {
    Invariant.check(loop.isCurrent(), "a link is used only by its loop");
    if (hasEndedOutput || !isConnected || queued != null || writes >= MAX_UNTAKEN_WRITES) {
      return false;
    }
    int start = loop.sendBuffer().begin(this, runStart, runBytes, headBytes, bodyBytes, isLent);
    if (start == SendBuffer.NO_ROOM) {
      return false;
    }
    runStart = start;
    runBytes += Integer.BYTES + headBytes + bodyBytes;
    count(headBytes + bodyBytes);
    return true;
  }

  private void queue(ByteBuffer head, ByteBuffer body) {
    if (hasEndedOutput) {
      return;
    }
    if (queued == null) {
      queued = new FrameWriter();
      loop.executeAtHome(this::flush);
    }
    queued.add(head, body);
    count(head.remaining() + body.remaining());
  }

  private void count(int frameBytes) {
    unsentBytes += Integer.BYTES + frameBytes;
    writable &= unsentBytes < MAX_UNSENT_BYTES;
  }

  final void dropUnsent() {
    runBytes = 0;
    queued = null;
  }

  /**
   * As {@link Receiver#prefetch}, for its own fields. See
   * journal/decisions/requests/waiting-for-memory.md.
   */
  long prefetch() {
    return unsentBytes;
  }

  final long prefetchSocket() {
    return bare == null ? 0 : bare.intValue();
  }

  final long prefetchReceiver(boolean isDeep) {
    return receiver == null ? 0 : receiver.prefetch(isDeep);
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void limitKernelBuffer(int bytes) {
    SocketOptions.limitUnsent(socket(), bytes);
  }

  @Override
  public void resetAtClose() {
    SocketOptions.resetAtClose(socket());
  }

  @Override
  public void endOutput() {
    if (!hasEndedOutput) {
      hasEndedOutput = true;
      writable = false;
      loop.executeAtHome(this::drain);
    }
  }

  @Override
  public long unsentBytes() {
    return unsentBytes - unsentBytes % GRAIN_BYTES;
  }

  @Override
  public long untakenNanos() {
    return Arrivals.untakenNanos(socket()).orElseGet(Link.super::untakenNanos);
  }

  @Override
  public long untakenBytes() {
    return unsentBytes + Arrivals.untakenBytes(socket());
  }

  final void onConnected() {
    isConnected = true;
    if (hasEndedOutput) {
      drain();
    } else {
      flush();
    }
  }

  @Override
  public boolean hasConnected() {
    return isConnected;
  }

  final SocketChannel socket() {
    return requireNonNull(socket);
  }

  final Receiver receiver() {
    return requireNonNull(receiver);
  }

  void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  private void flush() {
    sendRun();
    if (queued == null || socket == null || !socket.isActive()) {
      return;
    }
    if (writes >= MAX_UNTAKEN_WRITES && !hasEndedOutput) {
      isHoldingBack = true;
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
        write(frames.takeBatch(socket().alloc()));
      }
    }
    socket().flush();
  }

  /**
   * Goes past Netty if it can, whose dozen objects for this socket have long left the processor's
   * cache. It gets only what the kernel has no room for.
   */
  void sendRun() {
    // A write can end inside this call, and the receiver may then begin the next run.
    int start = runStart;
    int bytes = runBytes;
    runBytes = 0;
    if (bytes == 0 || !(bare == null ? socket().isActive() : bare.isOpen())) {
      return;
    }
    ByteBuffer run = loop.sendBuffer().bytes();
    boolean isFirst = unsentBytes == bytes + (queued == null ? 0 : queued.bytes());
    try {
      int taken = 0;
      int sent = 0;
      if (bare != null && isFirst && tls == null) {
        taken = bare.sendAddress(loop.sendBuffer().address(), start, start + bytes);
        sent = taken;
      } else if (bare != null && isFirst && tls != null && tls.mayEncrypt()) {
        ByteBuffer frames = run.slice(start, bytes);
        while (sent == taken && tls.takesMoreOf(frames)) {
          ByteBuffer records = tls.encrypt(frames);
          taken = frames.position();
          if (records.position(bare.send(records, 0, records.limit())).hasRemaining()) {
            sendRecords(tls, copyOf(records), taken - sent);
          } else {
            sent = taken;
          }
        }
      }
      if (taken < bytes) {
        sendRest(copyOf(run.slice(start + taken, bytes - taken)));
      }
      onSent(sent);
    } catch (IOException failure) {
      onWriteFailed(failure);
    }
  }

  private void sendRecords(BareTls under, ByteBuf records, int frameBytes) {
    loop.writeThroughNetty(() -> await(under.sendRecords(records), frameBytes));
  }

  private void sendRest(ByteBuf frames) {
    loop.writeThroughNetty(
        () -> {
          write(frames);
          socket().flush();
        });
  }

  private ByteBuf copyOf(ByteBuffer bytes) {
    return socket().alloc().directBuffer(bytes.remaining()).writeBytes(bytes);
  }

  private void write(ByteBuf batch) {
    int batchBytes = batch.readableBytes();
    await(socket().write(batch), batchBytes);
  }

  private void await(ChannelFuture write, int batchBytes) {
    loop.events().noteWritten(batchBytes);
    writes++;
    write.addListener(
        written -> {
          if (written.isSuccess()) {
            loop.runGuarded(
                () -> {
                  writes--;
                  onSent(batchBytes);
                });
          } else {
            // Later batches must not follow a lost one.
            onWriteFailed(written.cause());
          }
        });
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
  final void drain() {
    if (socket != null && socket.isActive()) {
      flush();
      Farewell.endOutput(socket);
      if (closed) {
        Farewell.linger(socket, loop);
      }
    }
  }
}
