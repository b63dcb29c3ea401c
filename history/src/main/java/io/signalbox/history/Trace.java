package io.signalbox.history;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Puts one client's part of a history into words, among the faults, a line for each entry. */
public final class Trace implements Consumer<Entry> {
  private final int client;
  private final Consumer<String> lines;
  private final Map<Integer, Conversation> conversations = new HashMap<>();

  public Trace(int client, Consumer<String> lines) {
    this.client = client;
    this.lines = lines;
  }

  @Override
  public void accept(Entry entry) {
    switch (entry) {
      case Entry.Opened opened when opened.client() == client -> {
        conversations.put(opened.connection(), new Conversation());
        print(entry, "#" + opened.connection() + " opens to " + opened.server());
      }
      case Entry.Sent sent when conversations.get(sent.connection()) instanceof Conversation own ->
          print(entry, "#" + sent.connection() + " > " + own.sent(sent.frame()));
      case Entry.Received got
          when conversations.get(got.connection()) instanceof Conversation own ->
          print(entry, "#" + got.connection() + " < " + own.received(got.frame()));
      case Entry.Closed closed when conversations.containsKey(closed.connection()) ->
          print(entry, "#" + closed.connection() + " closes");
      case Entry.FaultBegan fault -> print(entry, "FAULT " + fault.what());
      case Entry.FaultEnded fault -> print(entry, "END OF " + fault.what());
      default -> {}
    }
  }

  private void print(Entry entry, String text) {
    lines.accept(String.format(Locale.ROOT, "%9.3f s  %s", entry.nanos() / 1e9, text));
  }

  private static final class Conversation {
    private final Map<Integer, Request> requests = new HashMap<>();
    private boolean greeted;
    private boolean welcomed;

    String sent(byte[] frame) {
      if (!greeted) {
        greeted = true;
        var handshake = Frames.handshake(frame);
        return "handshake for session 0x%x, having seen zxid %d"
            .formatted(handshake.getSessionId(), handshake.getLastZxidSeen());
      }
      Request request = Frames.request(frame);
      requests.put(Frames.xid(frame), request);
      return Frames.xid(frame) + " " + (request.watches() == null ? request : request.watches());
    }

    String received(byte[] frame) {
      if (!welcomed) {
        welcomed = true;
        var welcome = Frames.welcome(frame);
        return "session 0x%x, timeout %d ms"
            .formatted(welcome.getSessionId(), welcome.getTimeOut());
      }
      int xid = Frames.xid(frame);
      if (xid == Frames.EVENT_XID) {
        return "event " + Frames.event(frame);
      }
      Reply reply = Frames.reply(requests.getOrDefault(xid, Request.PING), frame);
      String outcome = reply.isOk() ? "ok" : "error " + reply.error();
      return xid + " " + outcome + " at zxid " + reply.zxid();
    }
  }
}
