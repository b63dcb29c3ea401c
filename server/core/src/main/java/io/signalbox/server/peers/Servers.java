package io.signalbox.server.peers;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.report.LoadCount;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.slow.SlowQuery;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;

/** Puts one {@link Inquiry} to every server at once. */
public record Servers(Loop loop, Network network) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** What they said, and the addresses for other servers of those that said nothing. */
  public record Replies(Map<ServerMember, Inquiry.Reply> byServer, List<String> unanswered) {}

  /** The servers that the store lists. One that has died stays for a second or two. It may miss. */
  public static List<ServerMember> in(ReadView view) {
    return view.get(view.tables().expiry().membership()).ticks().stream()
        .map(ExpiryIndex.LastTick::member)
        .toList();
  }

  public CompletableFuture<Replies> askForReports(List<ServerMember> members) {
    return ask(members, Servers::forReport);
  }

  /** The same, and also tells what has been said after so long, and how many are hung by then. */
  public CompletableFuture<Replies> askForReports(
      List<ServerMember> members, Duration soon, ObjIntConsumer<Replies> interim) {
    Replies replies = new Replies(new LinkedHashMap<>(), new ArrayList<>());
    List<Exchange> all = begin(members, Servers::forReport, replies);
    loop.schedule(
        soon, () -> interim.accept(replies, (int) all.stream().filter(Exchange::isHung).count()));
    return end(all, replies);
  }

  private static Inquiry forReport(long id) {
    return new Inquiry(id, null, null, null, null, null);
  }

  public CompletableFuture<Replies> askForSessions(List<ServerMember> members, SessionQuery query) {
    return ask(members, id -> new Inquiry(id, null, query, null, null, null));
  }

  public CompletableFuture<Replies> askToRebalance(List<ServerMember> members, boolean goOn) {
    return ask(members, id -> new Inquiry(id, null, null, goOn, null, null));
  }

  public CompletableFuture<Replies> askForLoad(List<ServerMember> members, LoadQuery query) {
    return ask(members, id -> new Inquiry(id, null, null, null, query, null));
  }

  public CompletableFuture<Replies> askToSearch(List<ServerMember> members, SessionQuery query) {
    return ask(members, id -> new Inquiry(id, null, query, null, null, query.search()));
  }

  public CompletableFuture<Replies> askForSlow(List<ServerMember> members, SlowQuery query) {
    return ask(members, id -> new Inquiry(id, null, null, null, null, null, query, null));
  }

  public CompletableFuture<Replies> askForPast(List<ServerMember> members, long afterMillis) {
    return ask(members, id -> new Inquiry(id, null, null, null, null, null, null, afterMillis));
  }

  /** Gives each server its order, and asks for its report. */
  public CompletableFuture<Replies> order(Map<ServerMember, Detour.Order> orders) {
    Map<Long, Detour.Order> byId = new HashMap<>();
    orders.forEach((server, order) -> byId.put(server.id(), order));
    return ask(
        List.copyOf(orders.keySet()), id -> new Inquiry(id, byId.get(id), null, null, null, null));
  }

  /** Completes on the loop, between one round of questions and the next. */
  public CompletableFuture<Void> pause(Duration time) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    loop.schedule(time, () -> paused.complete(null));
    return paused;
  }

  private CompletableFuture<Replies> ask(
      List<ServerMember> members, LongFunction<Inquiry> inquiryTo) {
    Replies replies = new Replies(new LinkedHashMap<>(), new ArrayList<>());
    return end(begin(members, inquiryTo, replies), replies);
  }

  private List<Exchange> begin(
      List<ServerMember> members, LongFunction<Inquiry> inquiryTo, Replies replies) {
    return members.stream()
        .map(member -> new Exchange(member, inquiryTo.apply(member.id()), replies))
        .toList();
  }

  private static CompletableFuture<Replies> end(List<Exchange> exchanges, Replies replies) {
    return CompletableFuture.allOf(
            exchanges.stream().map(it -> it.over).toArray(CompletableFuture[]::new))
        .thenApply(_ -> replies);
  }

  private final class Exchange implements Link.Receiver {
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private final ServerMember member;
    private final Inquiry inquiry;
    private final Replies replies;
    private final Link link;
    private final Loop.Timer deadline;

    Exchange(ServerMember member, Inquiry inquiry, Replies replies) {
      this.member = member;
      this.inquiry = inquiry;
      this.replies = replies;
      link = network.connect(loop, member.address(), Inquiry.MAX_ANSWER_BYTES, this);
      link.send(Inquiry.encode(inquiry));
      deadline =
          loop.schedule(
              inquiry.load() == null
                  ? PATIENCE
                  : PATIENCE.plus(
                      LoadCount.SPAN.multipliedBy(inquiry.load().path() == null ? 1 : 2)),
              this::end);
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      Inquiry.decode(frame, Inquiry.Reply.class)
          .filter(it -> it.answers(inquiry))
          .ifPresent(it -> replies.byServer.put(member, it));
      end();
    }

    @Override
    public void onClosed() {
      end();
    }

    private boolean isHung() {
      return !over.isDone() && link.hasConnected();
    }

    private void end() {
      if (!over.isDone()) {
        deadline.cancel();
        link.close();
        if (!replies.byServer.containsKey(member)) {
          replies.unanswered.add(member.address().toString());
        }
        over.complete(null);
      }
    }
  }
}
