package io.signalbox.simulator;

import io.signalbox.history.Entry;
import io.signalbox.history.Frames;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A run's history, and its telling in words. */
public final class Trace implements Consumer<Entry> {
  private static final int SHOWN_FRAMES = 50;
  private static final int MAX_LINE_CHARACTERS = 400;

  /** How evidence names those involved, and so how their lines are found. */
  private static final Pattern SUBJECT = Pattern.compile("client \\d+(?=\\b)|/run/[\\w/.-]*\\w");

  private final List<Entry> entries = new ArrayList<>();

  Trace() {}

  @Override
  public void accept(Entry entry) {
    entries.add(entry);
  }

  /** Every entry, a line each. */
  public Stream<String> lines() {
    return entries.stream().map(new Narrator()::tell);
  }

  List<Entry> entries() {
    return entries;
  }

  /** Every session that a client was given. */
  Set<Long> sessions() {
    Set<Integer> welcomed = new HashSet<>();
    Set<Long> sessions = new LinkedHashSet<>();
    for (Entry entry : entries) {
      if (entry instanceof Entry.Received received && welcomed.add(received.connection())) {
        sessions.add(Frames.welcome(received.frame()).getSessionId());
      }
    }
    sessions.remove(0L);
    return sessions;
  }

  int checksum() {
    CRC32C checksum = new CRC32C();
    for (Entry entry : entries) {
      checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, entry.nanos()));
      if (entry instanceof Entry.Received received) {
        checksum.update(received.frame());
      }
    }
    return (int) checksum.getValue();
  }

  /** The faults up to a moment, and the last frames of the clients and paths in the evidence. */
  String leadingTo(long nanos, String evidence) {
    String subjects =
        SUBJECT
            .matcher(evidence)
            .results()
            .map(MatchResult::group)
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    Pattern relevant = Pattern.compile("(" + subjects + ")\\b");
    List<String> lines =
        lines().limit(entries.stream().filter(e -> e.nanos() <= nanos).count()).toList();
    List<String> shown = new ArrayList<>();
    int frames = 0;
    for (int i = lines.size() - 1; i >= 0; i--) {
      boolean isFault =
          entries.get(i) instanceof Entry.FaultBegan || entries.get(i) instanceof Entry.FaultEnded;
      if (isFault || (relevant.matcher(lines.get(i)).find() && frames++ < SHOWN_FRAMES)) {
        shown.add(lines.get(i) + "\n");
      }
    }
    return String.join("", shown.reversed());
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%8.4f", nanos / 1e9);
  }

  /** Turns entries into lines. It must be given all of them, in order. */
  private static final class Narrator {
    private final Map<Integer, Conversation> conversations = new HashMap<>();

    String tell(Entry entry) {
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
            case Entry.Closed closed -> say(closed.connection(), "is closed");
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
        return "handshake: session 0x%x, zxid %d"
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
              : "welcome: session 0x%x".formatted(welcome.getSessionId());
        }
        int xid = Frames.xid(frame);
        if (xid == Frames.EVENT_XID) {
          return "event " + Frames.event(frame);
        }
        Request request = requests.getOrDefault(xid, Request.PING);
        return "#" + xid + " " + name(request) + ": " + outcome(Frames.reply(request, frame));
      } catch (UncheckedIOException malformed) {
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
