package io.signalbox.server.write;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.sessions.ServerMember;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's link to another server. That server owns nothing, as far as this loop is concerned,
 * until it has answered a greeting on the link, and again from the moment that it falls silent.
 */
final class Peer implements BatchExecutor {
  /** Ticks of silence, with batches outstanding, after which they are sent elsewhere. */
  private static final int MAX_SILENT_TICKS = 4;

  /**
   * After this much silence it is greeted again, which a live server answers at once. To pass over
   * an owner that is only slow would make a second one, and the two would abort each other.
   */
  private static final int PROBE_TICKS = 2;

  /** An owner gives a batch up long before this, so one that only answers greetings has hung. */
  private static final int MAX_TICKS_WITHOUT_RESULT = 40;

  /** Ticks after which a greeting is tried again on a new link. */
  private static final int MAX_GREETING_TICKS = 20;

  private final Loop loop;
  private final Network network;
  private final ServerMember member;
  private final IntSupplier format;

  /** Bounded by the loop's sessions: each forwards one batch at a time. */
  private final Map<Long, Consumer<BatchResult>> outstanding = new LinkedHashMap<>();

  private @Nullable Line line;
  private boolean answering;
  private int silentTicks;
  private int ticksWithoutResult;
  private long tickets;

  Peer(Loop loop, Network network, ServerMember member, IntSupplier format) {
    this.loop = loop;
    this.network = network;
    this.member = member;
    this.format = format;
  }

  ServerMember member() {
    return member;
  }

  boolean isAnswering() {
    return answering;
  }

  @Override
  public void execute(WriteBatch batch, Route.Owned route, Consumer<BatchResult> result) {
    outstanding.put(++tickets, result);
    var forwarded = new PeerFrames.Forwarded(format.getAsInt(), tickets, batch, route);
    requireNonNull(line).link.send(PeerFrames.batch(forwarded));
  }

  /** The peer is not to blame for so many ticks of its silence. */
  void onTick(int excusedTicks) {
    if (line == null) {
      line = new Line();
    } else if (answering && outstanding.isEmpty()) {
      silentTicks = 0;
    } else if (++silentTicks > excusedTicks + (answering ? MAX_SILENT_TICKS : MAX_GREETING_TICKS)
        || (answering && ++ticksWithoutResult > MAX_TICKS_WITHOUT_RESULT)) {
      hangUp();
    } else if (answering && silentTicks == PROBE_TICKS) {
      line.link.send(PeerFrames.greeting(member.id()));
    }
  }

  void hangUp() {
    if (line != null) {
      line.link.close();
    }
    line = null;
    answering = false;
    silentTicks = 0;
    ticksWithoutResult = 0;
    List<Consumer<BatchResult>> orphans = List.copyOf(outstanding.values());
    outstanding.clear();
    orphans.forEach(orphan -> orphan.accept(new BatchResult.Abandoned()));
  }

  private final class Line implements Link.Receiver {
    private final Link link = network.connect(loop, member.address(), PeerFrames.MAX_BYTES, this);

    Line() {
      link.send(PeerFrames.greeting(member.id()));
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      silentTicks = 0;
      if (PeerFrames.isGreeting(frame, member.id())) {
        answering = true;
      } else if (answering) {
        ticksWithoutResult = 0;
        PeerFrames.readResult(frame).ifPresentOrElse(this::onAnswer, Peer.this::hangUp);
      } else {
        hangUp();
      }
    }

    private void onAnswer(PeerFrames.Answered answered) {
      Consumer<BatchResult> waiting = outstanding.remove(answered.ticket());
      if (waiting != null) {
        waiting.accept(answered.result());
      }
    }

    @Override
    public void onClosed() {
      if (line == this) {
        hangUp();
      }
    }
  }
}
