package io.signalbox.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.Gson;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.report.SessionQuery;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A question to one server, on the port where it takes writes from other servers. A link carries
 * one question and its answer. Both are JSON, since they are rare, and since servers of
 * neighbouring versions then ignore the fields that they do not know.
 *
 * @param server the id of the server that is meant, which only a reader of the store can know
 * @param sessions asks for some sessions
 * @param rebalance tells whether to go on evening out the sessions. With neither of these it asks
 *     for a {@link ServerReport}.
 */
record Inquiry(long server, @Nullable SessionQuery sessions, @Nullable Boolean rebalance) {
  static final int MAX_ANSWER_BYTES = 8 << 20;

  /** "SBQ" and the version of this protocol. */
  private static final int MAGIC = 0x53425101;

  private static final Gson JSON = new Gson();

  /**
   * The answer, which has the one part that was asked for.
   *
   * @param name the server's address for clients
   */
  record Reply(
      String name,
      @Nullable ServerReport report,
      SessionQuery.@Nullable Matches sessions,
      @Nullable BalanceReport balance) {
    /** JSON lets a server of another version leave out any part. */
    boolean answers(Inquiry inquiry) {
      if (inquiry.rebalance != null) {
        return balance != null;
      }
      return inquiry.sessions == null ? report != null : sessions != null;
    }

    ServerReport givenReport() {
      return requireNonNull(report, "something else was asked for");
    }

    BalanceReport givenBalance() {
      return requireNonNull(balance, "something else was asked for");
    }

    SessionQuery.Matches givenSessions() {
      return requireNonNull(sessions, "something else was asked for");
    }
  }

  static boolean begins(ByteBuffer frame) {
    return frame.remaining() >= Integer.BYTES && frame.getInt(frame.position()) == MAGIC;
  }

  static ByteBuffer encode(Record message) {
    byte[] text = JSON.toJson(message).getBytes(UTF_8);
    return ByteBuffer.allocate(Integer.BYTES + text.length).putInt(MAGIC).put(text).flip();
  }

  static <T extends Record> Optional<T> decode(ByteBuffer frame, Class<T> type) {
    if (!begins(frame)) {
      return Optional.empty();
    }
    try {
      String text = UTF_8.decode(frame.position(frame.position() + Integer.BYTES)).toString();
      return Optional.ofNullable(JSON.fromJson(text, type));
    } catch (RuntimeException malformed) {
      // Besides its own exception, Gson passes on whatever a record's constructor throws.
      return Optional.empty();
    }
  }
}
