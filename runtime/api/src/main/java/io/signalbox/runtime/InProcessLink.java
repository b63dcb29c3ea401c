package io.signalbox.runtime;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link between two loops of a process. The frames of a turn are copied once, and go to
 * the other loop as one task. A frame counts as unsent until its receiver has been given it.
 */
final class InProcessLink implements Link {
  /** As a socket's buffers do, this takes some frames before the link counts as full. */
  private static final long MAX_UNDELIVERED_BYTES = 4L * MAX_UNSENT_BYTES;

  private final Loop loop;
  private final Address address;
  private final int maxFrameBytes;
  private final Runnable flush = this::flush;

  /** The only state that both loops touch. This end raises it, and the other lowers it. */
  private final AtomicLong undeliveredBytes = new AtomicLong();

  private final Queue<ByteBuffer> arrived = new ArrayDeque<>();
  private List<ByteBuffer> gathered = new ArrayList<>();
  private @Nullable InProcessLink other;
  private @Nullable Receiver receiver;
  private boolean isFull;
  private boolean isReading = true;
  private boolean isClosed;
  private boolean hasOtherClosed;

  private InProcessLink(Loop loop, Address address, int maxFrameBytes) {
    this.loop = loop;
    this.address = address;
    this.maxFrameBytes = maxFrameBytes;
  }

  static Link connect(
      Loop loop,
      Address address,
      int maxFrameBytes,
      Receiver receiver,
      Network.Acceptor acceptor,
      int acceptorsMaxFrameBytes) {
    InProcessLink near = new InProcessLink(loop, address, maxFrameBytes);
    InProcessLink far = new InProcessLink(acceptor.loop(), address, acceptorsMaxFrameBytes);
    near.other = far;
    near.receiver = receiver;
    far.other = near;
    far.loop.execute(() -> far.receiver = acceptor.accept().apply(far));
    return near;
  }

  @Override
  public void send(ByteBuffer frame) {
    byte[] copy = new byte[frame.remaining()];
    frame.get(frame.position(), copy);
    gather(copy);
  }

  @Override
  public void sendLent(byte[] head, int headBytes, byte[] body) {
    byte[] copy = Arrays.copyOf(head, headBytes + body.length);
    System.arraycopy(body, 0, copy, headBytes, body.length);
    gather(copy);
  }

  @Override
  public boolean isWritable() {
    return !isClosed && !isFull;
  }

  @Override
  public void setReading(boolean reading) {
    if (reading && !isReading) {
      loop.execute(this::deliver);
    }
    isReading = reading;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      arrived.clear();
      loop.execute(
          () -> {
            flush();
            other().loop.execute(other()::onOtherClosed);
            requireNonNull(receiver).onClosed();
          });
    }
  }

  @Override
  public boolean hasConnected() {
    return true;
  }

  @Override
  public boolean isInProcess() {
    return true;
  }

  @Override
  public Address peer() {
    return address;
  }

  private InProcessLink other() {
    return requireNonNull(other);
  }

  private void gather(byte[] frame) {
    if (!isClosed) {
      if (gathered.isEmpty()) {
        loop.executeLast(flush);
      }
      gathered.add(ByteBuffer.wrap(frame));
      isFull |= undeliveredBytes.addAndGet(costOf(frame.length)) > MAX_UNDELIVERED_BYTES;
    }
  }

  private void flush() {
    if (!gathered.isEmpty()) {
      List<ByteBuffer> frames = gathered;
      gathered = new ArrayList<>();
      other().loop.execute(() -> other().arrive(frames));
    }
  }

  private void arrive(List<ByteBuffer> frames) {
    if (!isClosed) {
      arrived.addAll(frames);
      deliver();
    }
  }

  private void deliver() {
    Receiver to = requireNonNull(receiver);
    while (isReading && arrived.poll() instanceof ByteBuffer frame) {
      int length = frame.remaining();
      if (length > maxFrameBytes) {
        to.onFrameRefused(length);
        close();
        return;
      }
      long left = other().undeliveredBytes.addAndGet(-costOf(length));
      if (left <= MAX_UNDELIVERED_BYTES && left + costOf(length) > MAX_UNDELIVERED_BYTES) {
        other().loop.execute(other()::onRoom);
      }
      to.onFrame(frame);
    }
    if (hasOtherClosed && arrived.isEmpty()) {
      close();
    }
  }

  /** If it has filled again meanwhile, this is called again. */
  private void onRoom() {
    if (isFull && !isClosed && undeliveredBytes.get() <= MAX_UNDELIVERED_BYTES) {
      isFull = false;
      requireNonNull(receiver).onWritable();
    }
  }

  private void onOtherClosed() {
    hasOtherClosed = true;
    deliver();
  }

  /** An empty frame takes room too. */
  private static long costOf(int frameBytes) {
    return 64L + frameBytes;
  }
}
