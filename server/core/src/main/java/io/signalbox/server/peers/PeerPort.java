package io.signalbox.server.peers;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.Past;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.slow.SlowQuery;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A link to a server's port for other servers. If its first frame is an {@link Inquiry}, this
 * answers it. Any other link it only passes on.
 */
public final class PeerPort implements Link.Receiver {
  /** What a server can say of itself. Any thread may call, and is answered on any loop. */
  public interface Reporter {
    /** Its address for clients. */
    String name();

    /** Whatever it is asked afterwards, it answers with the order in force. */
    void obey(Detour.Order order);

    void report(Consumer<ServerReport> done);

    void sessions(SessionQuery query, Consumer<SessionQuery.Matches> done);

    /** Answers within a second. */
    void load(LoadQuery query, Consumer<LoadQuery.Answer> done);

    void slowRequests(SlowQuery query, Consumer<SlowQuery.Answer> done);

    /** Empty if it keeps none. */
    Optional<Past> past();

    /** Has it even out the sessions for a few seconds more, or stop that. */
    void rebalance(boolean goOn, Consumer<BalanceReport> done);
  }

  private final Loop loop;
  private final Link link;
  private final long self;
  private final Supplier<Reporter> informant;
  private final Link.Receiver otherwise;
  private boolean isFirstFrame = true;

  /** {@code self} is this server's id among the members. */
  public PeerPort(
      Loop loop, Link link, long self, Supplier<Reporter> informant, Link.Receiver otherwise) {
    this.loop = loop;
    this.link = link;
    this.self = self;
    this.informant = informant;
    this.otherwise = otherwise;
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    boolean isInquiry = isFirstFrame && Inquiry.begins(frame);
    isFirstFrame = false;
    if (isInquiry) {
      Inquiry.decode(frame, Inquiry.class)
          .filter(inquiry -> inquiry.server() == self)
          .ifPresentOrElse(this::answer, link::close);
    } else {
      otherwise.onFrame(frame);
    }
  }

  private void answer(Inquiry inquiry) {
    Reporter server = informant.get();
    String name = server.name();
    if (inquiry.detour() instanceof Detour.Order order) {
      server.obey(order);
    }
    if (inquiry.rebalance() instanceof Boolean goOn) {
      server.rebalance(goOn, it -> send(new Inquiry.Reply(name, null, null, it, null)));
    } else if (inquiry.slow() instanceof SlowQuery query) {
      server.slowRequests(
          query, it -> send(new Inquiry.Reply(name, null, null, null, null, it, null)));
    } else if (inquiry.pastAfter() instanceof Long millis) {
      Past past = server.past().map(it -> it.after(millis)).orElse(null);
      send(new Inquiry.Reply(name, null, null, null, null, null, past));
    } else if (inquiry.load() instanceof LoadQuery query) {
      server.load(query, it -> send(new Inquiry.Reply(name, null, null, null, it)));
    } else if (inquiry.sessionQuery() instanceof SessionQuery query) {
      server.sessions(query, it -> send(new Inquiry.Reply(name, null, it, null, null)));
    } else {
      server.report(it -> send(new Inquiry.Reply(name, it, null, null, null)));
    }
  }

  private void send(Inquiry.Reply reply) {
    loop.execute(() -> link.send(Inquiry.encode(reply)));
  }

  @Override
  public void onWritable() {
    otherwise.onWritable();
  }

  @Override
  public void onClosed() {
    otherwise.onClosed();
  }
}
