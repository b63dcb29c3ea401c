package io.signalbox.simulator;

import io.signalbox.history.Frames;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.apache.zookeeper.proto.ConnectRequest;

/**
 * A sound connection in which to plant one defect, by overriding a method. It lies beyond the
 * recorder, so whatever it does is the server's doing.
 */
class DefectiveLine implements Link, Link.Receiver {
  /** Of requests that the client never made, and whose replies it does not get. */
  static final int OWN_XID = Integer.MAX_VALUE;

  Loop loop;
  ConnectRequest handshake;
  private Link server;
  private Link.Receiver client;
  private boolean isWelcomed;
  private boolean isClosed;

  static Seams on(Supplier<DefectiveLine> lines) {
    return new Seams(Seams.SOUND.store(), network -> new DefectiveNetwork(network, lines));
  }

  void onRequest(byte[] frame) {
    toServer(frame);
  }

  void onWelcome(byte[] frame) {
    toClient(frame);
  }

  void onReplyOrEvent(byte[] frame) {
    toClient(frame);
  }

  final void toServer(byte[] frame) {
    server.send(ByteBuffer.wrap(frame));
  }

  final void toClient(byte[] frame) {
    if (!isClosed) {
      client.onFrame(ByteBuffer.wrap(frame));
    }
  }

  @Override
  public final void send(ByteBuffer frame) {
    if (handshake == null) {
      handshake = Frames.handshake(Frames.copy(frame));
      server.send(frame);
    } else {
      onRequest(Frames.copy(frame));
    }
  }

  @Override
  public final void onFrame(ByteBuffer frame) {
    byte[] bytes = Frames.copy(frame);
    if (!isWelcomed) {
      isWelcomed = true;
      onWelcome(bytes);
    } else if (Frames.xid(bytes) != OWN_XID) {
      onReplyOrEvent(bytes);
    }
  }

  @Override
  public final void onClosed() {
    isClosed = true;
    client.onClosed();
  }

  @Override
  public final boolean isWritable() {
    return server.isWritable();
  }

  @Override
  public final void setReading(boolean reading) {
    server.setReading(reading);
  }

  @Override
  public final void close() {
    server.close();
  }

  @Override
  public final Address peer() {
    return server.peer();
  }

  private record DefectiveNetwork(Network sound, Supplier<DefectiveLine> lines) implements Network {
    @Override
    public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
      return sound.listen(address, maxFrameBytes, acceptors);
    }

    @Override
    public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
      DefectiveLine line = lines.get();
      line.loop = loop;
      line.client = receiver;
      line.server = sound.connect(loop, address, maxFrameBytes, line);
      return line;
    }
  }
}
