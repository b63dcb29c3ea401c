package io.signalbox.server.inspect;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.report.SessionQuery;
import java.nio.ByteBuffer;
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

    void report(Consumer<ServerReport> done);

    void sessions(SessionQuery query, Consumer<SessionQuery.Matches> done);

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
    if (inquiry.rebalance() != null) {
      server.rebalance(
          inquiry.rebalance(), it -> send(new Inquiry.Reply(server.name(), null, null, it)));
    } else if (inquiry.sessions() == null) {
      server.report(report -> send(new Inquiry.Reply(server.name(), report, null, null)));
    } else {
      server.sessions(
          inquiry.sessions(),
          matches -> send(new Inquiry.Reply(server.name(), null, matches, null)));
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
