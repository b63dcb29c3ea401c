package io.signalbox.history;

import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.MalformedFrameException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Turns entries into lines. It must be given all those of a connection, in order. */
public final class Narrator {
  private static final int MAX_LINE_CHARACTERS = 400;

  private final Map<Integer, Conversation> conversations = new HashMap<>();

  /** Prints one client's part of a history, among the faults. */
  public static Consumer<Entry> ofClient(int client, Consumer<String> lines) {
    Narrator narrator = new Narrator();
    return entry -> {
      if (narrator.concerns(entry, client)) {
        lines.accept(narrator.tell(entry));
      }
    };
  }

  public static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%8.4f", nanos / 1e9);
  }

  public String tell(Entry entry) {
    String text =
        switch (entry) {
          case Entry.Opened opened -> {
            conversations.put(opened.connection(), new Conversation(opened));
            yield say(opened.connection(), opened.kind() + " connects to " + opened.server());
          }
          case Entry.Sent(long _, int connection, byte[] frame) ->
              say(connection, "> " + conversations.get(connection).sent(frame));
          case Entry.Received(long _, int connection, byte[] frame) ->
              say(connection, "< " + conversations.get(connection).received(frame));
          case Entry.Lost(long _, int connection, byte[] frame) ->
              say(connection, "never sees " + conversations.get(connection).received(frame));
          case Entry.Closed closed ->
              say(closed.connection(), closed.wasDropped() ? "is dropped" : "is closed");
          case Entry.Undisturbed _ -> "UNDISTURBED: every fault is on record";
          case Entry.Limited _ -> "LIMITED: rates may be limited from now on";
          case Entry.FaultBegan fault -> "FAULT " + fault.what();
          case Entry.FaultEnded fault -> "END OF " + fault.what();
          case Entry.Calm _ -> "CALM: no more faults";
        };
    // The workload has some names of a thousand characters.
    text = text.replaceAll("(\\w)\\1{40,}", "$1...$1");
    return seconds(entry.nanos())
        + "  "
        + text.substring(0, Math.min(text.length(), MAX_LINE_CHARACTERS));
  }

  private String say(int connection, String what) {
    int client = conversations.get(connection).opened.client();
    return "client " + client + ", connection " + connection + " " + what;
  }

  private boolean concerns(Entry entry, int client) {
    return switch (entry) {
      case Entry.Opened opened -> opened.client() == client;
      case Entry.Sent sent -> conversations.containsKey(sent.connection());
      case Entry.Received received -> conversations.containsKey(received.connection());
      case Entry.Lost lost -> conversations.containsKey(lost.connection());
      case Entry.Closed closed -> conversations.containsKey(closed.connection());
      case Entry.FaultBegan _,
          Entry.FaultEnded _,
          Entry.Calm _,
          Entry.Undisturbed _,
          Entry.Limited _ ->
          true;
    };
  }

  /** One connection. */
  private static final class Conversation {
    private final Entry.Opened opened;
    private final Map<Integer, Request> requests = new HashMap<>();
    private boolean greeted;
    private boolean welcomed;

    Conversation(Entry.Opened opened) {
      this.opened = opened;
    }

    String sent(byte[] frame) {
      if (!greeted) {
        greeted = true;
        var hello = Frames.handshake(frame);
        return "handshake for session 0x%x, having seen zxid %d"
            .formatted(hello.getSessionId(), hello.getLastZxidSeen());
      }
      Request request = Frames.request(frame);
      requests.put(Frames.xid(frame), request);
      return "#"
          + Frames.xid(frame)
          + " "
          + (request.watches() == null ? name(request) : request.watches());
    }

    String received(byte[] frame) {
      try {
        if (!welcomed) {
          welcomed = true;
          var welcome = Frames.welcome(frame);
          return welcome.getTimeOut() <= 0
              ? "expired"
              : "welcome: session 0x%x, timeout %d ms"
                  .formatted(welcome.getSessionId(), welcome.getTimeOut());
        }
        int xid = Frames.xid(frame);
        if (xid == Frame.EVENT_XID) {
          return "event " + Frames.event(frame);
        }
        Request request = requests.getOrDefault(xid, Request.PING);
        return "#" + xid + " " + name(request) + ": " + outcome(Frames.reply(request, frame));
      } catch (MalformedFrameException malformed) {
        return "a malformed frame";
      }
    }

    private static String name(Request request) {
      return request.equals(Request.PING)
          ? "ping"
          : request.equals(Request.CLOSE) ? "close" : request.toString();
    }

    private static String outcome(Reply reply) {
      StringBuilder text = new StringBuilder(reply.isOk() ? "ok" : "error " + reply.error());
      text.append(" at zxid ").append(reply.zxid());
      for (Reply.Result result : reply.results()) {
        Stream.of(result.path(), result.data(), result.children())
            .filter(part -> part != null)
            .forEach(part -> text.append(' ').append(part));
        if (result.stat() != null) {
          text.append(" v" + result.stat().getVersion() + " cv" + result.stat().getCversion());
        }
      }
      return text.toString();
    }
  }
}
