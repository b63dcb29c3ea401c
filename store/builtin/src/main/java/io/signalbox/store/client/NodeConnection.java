package io.signalbox.store.client;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.layout.Member;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.SpareArrays;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One link from a client to a node, the node's latest news, and the lookups under way on it. */
final class NodeConnection implements Link.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(NodeConnection.class);

  /** Lookups are sent once there are this many bytes of them, so that the node can start. */
  private static final int FULL_FRAME_BYTES = 64 << 10;

  /** With this much unsent, a node is not given the next section. It will fetch that later. */
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  /** With this much unsent to most replicas, only essential transactions leave. */
  private static final int BUSY_UNSENT_BYTES = 2 << 20;

  private static final byte[] NO_BODY = {};

  final Address address;

  /** Their age tells how prompt the node is. */
  final Flights reads = new Flights();

  final Map<Long, KeyWatch> watches = new LinkedHashMap<>();

  /** The node's id, once it has shown that it is of the right store. */
  int node = Member.NO_ID;

  /** Empty until the node has sent some. */
  Optional<Message.News> news = Optional.empty();

  /** Ticks since the last frame, or since the link was made. */
  long silentTicks;

  /** Ticks since the node last sent back an echo. */
  long unheardTicks;

  /** For how many more ticks other nodes should be preferred. */
  int avoidedTicks;

  /** How long it has lately taken to answer reads. */
  long meanAnswerNanos;

  /** That, or how long its oldest read had waited when the present send began, if longer. */
  long delayNanos;

  private final Dispatcher dispatcher;
  private final Link link;
  private final ByteWriter lookups = new ByteWriter(1024);

  /** Each message is encoded here, and the link copies it. */
  private ByteWriter outgoing = new ByteWriter(0);

  private long unsentBytes;
  private boolean closed;

  NodeConnection(
      Dispatcher dispatcher, Loop loop, Network network, Address address, String cluster) {
    this.dispatcher = dispatcher;
    this.address = address;
    this.link = network.connect(loop, address, Message.MAX_FRAME_BYTES, this);
    link.send(Message.Hello.fromOutside(Message.Role.CLIENT, cluster).encode());
  }

  boolean isKnown() {
    return node != Member.NO_ID && !closed;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isInProcess() {
    return link.isInProcess();
  }

  boolean isBusy() {
    return unsentBytes > BUSY_UNSENT_BYTES;
  }

  boolean isSaturated() {
    return unsentBytes > MAX_UNSENT_BYTES;
  }

  void send(Message message) {
    outgoing.clear();
    Message.CODEC.encode(message, outgoing);
    link.sendLent(outgoing.array(), outgoing.size(), NO_BODY);
    noteSent(outgoing.size());
    outgoing = outgoing.size() > 2 * FULL_FRAME_BYTES ? new ByteWriter(0) : outgoing;
  }

  /** An array that may be used again is only lent, since the link could hold it for long. */
  void send(ByteWriter encoded) {
    if (SpareArrays.keeps(encoded.array())) {
      link.sendLent(encoded.array(), encoded.size(), NO_BODY);
    } else {
      link.send(encoded.finish());
    }
    noteSent(encoded.size());
  }

  private void noteSent(int bytes) {
    unsentBytes = link.isWritable() ? 0 : unsentBytes + bytes;
  }

  /** Begins one lookup of the present send. */
  ByteWriter lookup(long id, int partition, byte kind) {
    if (lookups.size() >= FULL_FRAME_BYTES) {
      endLookups();
    }
    return lookups.putLong(id).putShort(partition).putByte(kind);
  }

  void endLookups() {
    if (lookups.size() > 0) {
      send(new Message.Lookups(lookups.finish()));
      lookups.clear();
    }
  }

  /** What is under way goes back to the dispatcher, though not inside this call. */
  void close() {
    closed = true;
    news = Optional.empty();
    link.close();
  }

  /** Only parsing is guarded. What a caller's own code throws is no fault of the node's. */
  <T> Optional<T> guard(Supplier<T> parser) {
    try {
      return Optional.of(parser.get());
    } catch (IllegalArgumentException | BufferUnderflowException malformed) {
      LOG.warn("Closing the link to the store at {}: {}", address, malformed.toString());
      close();
      return Optional.empty();
    }
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    silentTicks = 0;
    guard(() -> decode(frame)).ifPresent(message -> dispatcher.onMessage(this, message));
  }

  @Override
  public void onWritable() {
    unsentBytes = 0;
    dispatcher.onWritable();
  }

  @Override
  public void onClosed() {
    closed = true;
    news = Optional.empty();
    dispatcher.onClosed(this);
  }

  private static Message.ToClient decode(ByteBuffer frame) {
    Message message = Message.CODEC.decode(frame);
    Codec.require(message instanceof Message.ToClient, "a message for a client");
    return (Message.ToClient) message;
  }
}
