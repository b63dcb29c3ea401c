package io.signalbox.history.load;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Frames;
import io.signalbox.history.Recorder;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One client's way to the servers. It records every frame that passes, and harms the connection on
 * request. A frame is recorded when it leaves for the server or is handed to the client.
 */
final class Tap implements Network {
  /** What can be done to a connection. */
  enum Harm {
    /** Both ends see it close. */
    CUT,
    /** Requests get through and nothing comes back. The server never sees the client give up. */
    DEAFEN,
    /** Nothing gets through either way. */
    BLACK_HOLE,
    /** Requests are kept back, and reach the server even if the client has moved on by then. */
    DELAY
  }

  /** A close that follows a client's last requests lets the server drop them without thought. */
  private static final int LINES_PER_LOST_CLOSE = 4;

  private static final int LINES_PER_RESET = 3;

  private final Network network;
  private final Recorder recorder;
  private final int client;
  private final ClientKind kind;
  private Line line;
  private Plan planForNextLine;
  private int absences;
  private int flaps;
  private boolean relented;

  Tap(Network network, Recorder recorder, int client, ClientKind kind) {
    this.network = network;
    this.recorder = recorder;
    this.client = client;
    this.kind = kind;
  }

  /** Harms the connection for a while, in place of delivering the frame after so many more. */
  void harm(Harm harm, int frames, Duration duration) {
    if (line != null && line.harm == null) {
      line.plan = new Plan(harm, duration, line.framesReceived + frames);
    }
  }

  void harmNow(Harm harm, Duration duration) {
    if (line != null && line.harm == null) {
      line.begin(harm, duration);
    }
  }

  /** Cuts the next connection that gets so many frames, while it is catching up. */
  void cutNextAfter(int frames) {
    planForNextLine = new Plan(Harm.CUT, Duration.ZERO, frames);
  }

  /** For a while, cuts every new connection as soon as it has been welcomed. */
  void flap(Loop loop, Duration duration) {
    flaps++;
    loop.schedule(duration, () -> flaps--);
  }

  /** Refuses new connections for a while. */
  void keepAway(Loop loop, Duration duration) {
    absences++;
    loop.schedule(duration, () -> absences--);
  }

  /** Has the connection read so many more frames, and then none until this is called again. */
  void allow(int frames) {
    if (line != null) {
      line.allowedFrames = Math.min(line.allowedFrames, 0) + frames;
      line.setReading(line.allowedFrames > 0);
    }
  }

  /** Ends all harm, and lets the client back. */
  void relent() {
    relented = true;
    planForNextLine = null;
    if (line != null) {
      line.plan = null;
      line.end();
    }
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return network.listen(address, maxFrameBytes, acceptors);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    line = new Line(loop, address, receiver);
    if (absences > 0 && !relented) {
      line.close();
    } else {
      line.number = recorder.opened(client, kind, address.toString());
      line.link = network.connect(loop, address, maxFrameBytes, line);
    }
    return line;
  }

  private record Plan(Harm harm, Duration duration, int atFrame) {}

  private final class Line implements Link, Link.Receiver {
    private final Loop loop;
    private final Address address;
    private final Receiver receiver;
    private final List<ByteBuffer> delayed = new ArrayList<>();
    private Link link;
    private int number;
    private int framesReceived;
    private long allowedFrames = Long.MAX_VALUE;
    private Plan plan;
    private Harm harm;
    private boolean closedForClient;

    Line(Loop loop, Address address, Receiver receiver) {
      this.loop = loop;
      this.address = address;
      this.receiver = receiver;
    }

    @Override
    public void send(ByteBuffer frame) {
      if (closedForClient || harm == Harm.BLACK_HOLE) {
        return;
      }
      if (harm == Harm.DELAY) {
        delayed.add(frame);
      } else {
        pass(frame);
      }
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      if (--allowedFrames == 0) {
        setReading(false);
      }
      if (framesReceived == 0 && !closedForClient && planForNextLine != null) {
        plan = planForNextLine;
        planForNextLine = null;
      }
      if (flaps > 0 && !relented && harm == null) {
        plan = new Plan(Harm.CUT, Duration.ZERO, 1);
      }
      if (plan != null && framesReceived >= plan.atFrame()) {
        begin(plan.harm(), plan.duration());
      }
      if (!closedForClient && !isDeaf()) {
        framesReceived++;
        recorder.received(number, Frames.copy(frame));
        receiver.onFrame(frame);
      } else if (link != null) {
        recorder.lost(number, Frames.copy(frame));
        // A client's own machine resets a link with unread frames, but a proxy closes it in order.
        if (number % LINES_PER_RESET == 0) {
          link.resetAtClose();
        }
      }
    }

    @Override
    public void close() {
      if (!closedForClient) {
        closedForClient = true;
        loop.execute(receiver::onClosed);
      }
      if (harm == null && link != null && number % LINES_PER_LOST_CLOSE != 0) {
        link.close();
      }
    }

    @Override
    public void onClosed() {
      recorder.closed(number, !closedForClient);
      link = null;
      if (!isDeaf()) {
        close();
      }
    }

    @Override
    public boolean isWritable() {
      return link != null && link.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
      if (link != null) {
        link.setReading(reading);
      }
    }

    @Override
    public Address peer() {
      return address;
    }

    void begin(Harm begun, Duration duration) {
      plan = null;
      if (begun == Harm.CUT) {
        close();
      } else {
        harm = begun;
        loop.schedule(duration, this::end);
      }
    }

    /** A connection that has lost frames cannot go on. */
    private void end() {
      boolean mustClose = isDeaf() || closedForClient;
      harm = null;
      delayed.forEach(this::pass);
      delayed.clear();
      if (mustClose) {
        close();
      }
    }

    private boolean isDeaf() {
      return harm == Harm.DEAFEN || harm == Harm.BLACK_HOLE;
    }

    private void pass(ByteBuffer frame) {
      if (link != null) {
        recorder.sent(number, Frames.copy(frame));
        link.send(frame);
      }
    }
  }
}
