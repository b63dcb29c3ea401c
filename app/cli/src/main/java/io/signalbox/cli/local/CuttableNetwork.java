package io.signalbox.cli.local;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A network that can be cut or slowed from inside the process. As in a real partition, neither end
 * is told: frames, refusals and closes all wait, senders are pushed back, and after the heal
 * everything arrives in order. A frame that is delayed likewise holds up those behind it.
 */
final class CuttableNetwork implements Network {
  /** How often a link that is holding something back looks for the heal. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A node redials all through a cut, so the sockets that it gave up on cannot stay for ever. */
  private static final Duration MAX_CLOSE_DELAY = Duration.ofMinutes(1);

  private final Network network;
  private final Supplier<Cut> cut;
  private final LongSupplier sendDelayNanos;

  /** A frame that has been sent, and the time before which it does not leave. */
  private record Held(ByteBuffer frame, long dueNanos) {}

  CuttableNetwork(Network network, Supplier<Cut> cut, LongSupplier sendDelayNanos) {
    this.sendDelayNanos = sendDelayNanos;
    this.network = network;
    this.cut = cut;
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors.stream().map(this::wrap).toList());
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    CuttableLink cuttable = new CuttableLink(loop);
    cuttable.receiver = receiver;
    cuttable.link = network.connect(loop, address, maxFrameBytes, cuttable);
    return cuttable;
  }

  private Acceptor wrap(Acceptor acceptor) {
    return new Acceptor(
        acceptor.loop(),
        link -> {
          CuttableLink cuttable = new CuttableLink(acceptor.loop());
          cuttable.link = link;
          cuttable.receiver = acceptor.accept().apply(cuttable);
          return cuttable;
        });
  }

  /** Stands between a real link and its receiver. */
  private final class CuttableLink implements Link, Link.Receiver {
    private final Loop loop;
    private final ArrayDeque<Held> outgoing = new ArrayDeque<>();
    private final ArrayDeque<ByteBuffer> incoming = new ArrayDeque<>();
    private @Nullable Link link;
    private @Nullable Receiver receiver;
    private long outgoingBytes;
    private long closedAtNanos;
    private boolean reading = true;
    private boolean polling;
    private boolean closed;
    private boolean linkClosed;

    CuttableLink(Loop loop) {
      this.loop = loop;
    }

    private Link link() {
      return requireNonNull(link);
    }

    private Receiver receiver() {
      return requireNonNull(receiver);
    }

    @Override
    public void send(ByteBuffer frame) {
      long delayNanos = sendDelayNanos.getAsLong();
      if (passes(delayNanos)) {
        link().send(frame);
      } else {
        hold(frame.duplicate(), delayNanos);
      }
    }

    @Override
    public void sendLent(byte[] head, int headBytes, byte[] body) {
      long delayNanos = sendDelayNanos.getAsLong();
      if (passes(delayNanos)) {
        link().sendLent(head, headBytes, body);
      } else {
        ByteBuffer frame = ByteBuffer.allocate(headBytes + body.length);
        hold(frame.put(head, 0, headBytes).put(body).flip(), delayNanos);
      }
    }

    private boolean passes(long delayNanos) {
      return !closed && delayNanos == 0 && outgoing.isEmpty() && !cut.get().stopsOutgoing();
    }

    private void hold(ByteBuffer frame, long delayNanos) {
      if (!closed) {
        outgoing.add(new Held(frame, loop.nowNanos() + delayNanos));
        outgoingBytes += Integer.BYTES + frame.remaining();
        pollLater();
      }
    }

    @Override
    public boolean isWritable() {
      return outgoingBytes < MAX_UNSENT_BYTES && link().isWritable();
    }

    @Override
    public void setReading(boolean reading) {
      this.reading = reading;
      link().setReading(reading && incoming.isEmpty());
    }

    @Override
    public void close() {
      if (closed) {
        return;
      }
      closed = true;
      closedAtNanos = loop.nowNanos();
      incoming.clear();
      loop.execute(() -> receiver().onClosed());
      release();
    }

    @Override
    public Address peer() {
      return link().peer();
    }

    @Override
    public boolean hasConnected() {
      return link().hasConnected() && !cut.get().stopsOutgoing() && !cut.get().stopsIncoming();
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      if (closed) {
        return;
      }
      if (incoming.isEmpty() && !cut.get().stopsIncoming()) {
        receiver().onFrame(frame);
      } else {
        incoming.add(frame);
        link().setReading(false);
        pollLater();
      }
    }

    @Override
    public void onWritable() {
      if (!closed && isWritable()) {
        receiver().onWritable();
      }
    }

    @Override
    public void onClosed() {
      linkClosed = true;
      release();
    }

    /** Lets through whatever the cut now allows, and comes back for the rest. */
    private void release() {
      Cut now = cut.get();
      if (!now.stopsOutgoing()) {
        releaseOutgoing();
      }
      if (!now.stopsIncoming()) {
        releaseIncoming();
      }
      if (closed) {
        boolean overdue = loop.nowNanos() - closedAtNanos > MAX_CLOSE_DELAY.toNanos();
        if (linkClosed || overdue || (!now.stopsOutgoing() && outgoing.isEmpty())) {
          link().close();
        } else {
          pollLater();
        }
      } else if (linkClosed || !outgoing.isEmpty() || !incoming.isEmpty()) {
        pollLater();
      }
    }

    private void releaseOutgoing() {
      boolean wasFull = outgoingBytes >= MAX_UNSENT_BYTES;
      while (!outgoing.isEmpty() && nanosUntilNextIsDue() <= 0) {
        ByteBuffer frame = outgoing.remove().frame;
        outgoingBytes -= Integer.BYTES + frame.remaining();
        link().send(frame);
      }
      if (wasFull) {
        onWritable();
      }
    }

    private void releaseIncoming() {
      while (!incoming.isEmpty()) {
        receiver().onFrame(incoming.remove());
      }
      link().setReading(reading);
      if (linkClosed) {
        close();
      }
    }

    private long nanosUntilNextIsDue() {
      return outgoing.getFirst().dueNanos - loop.nowNanos();
    }

    private void pollLater() {
      if (!polling) {
        polling = true;
        long waitNanos = POLL_INTERVAL.toNanos();
        if (!outgoing.isEmpty() && !cut.get().stopsOutgoing()) {
          waitNanos = Math.clamp(nanosUntilNextIsDue(), 0, waitNanos);
        }
        loop.schedule(
            Duration.ofNanos(waitNanos),
            () -> {
              polling = false;
              release();
            });
      }
    }
  }
}
