package io.signalbox.server.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.Gson;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.Past;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.slow.SlowQuery;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A question to one server, on the port where it takes writes from other servers. A link carries
 * one question and its answer. Both are JSON, since they are rare, and since servers of
 * neighbouring versions then ignore the fields that they do not know. One that names nothing but
 * the server asks for a {@link ServerReport}.
 *
 * @param server the id of the server that is meant, which only a reader of the store can know
 * @param sessions asks for some sessions
 * @param rebalance tells whether to go on evening out the sessions.
 * @param load asks for its load in the next second
 * @param search asks for the sessions that {@link SessionQuery#searching} finds. A server of 0.5
 *     reads this, and a later one the same in {@code sessions}, which also names the page.
 * @param slow asks for its slowest requests
 * @param pastAfter asks for the {@link Past} after this time
 * @param detour is obeyed before the question is answered
 */
public record Inquiry(
    long server,
    Detour.@Nullable Order detour,
    @Nullable SessionQuery sessions,
    @Nullable Boolean rebalance,
    @Nullable LoadQuery load,
    @Nullable String search,
    @Nullable SlowQuery slow,
    @Nullable Long pastAfter) {
  static final int MAX_ANSWER_BYTES = 8 << 20;

  /** "SBQ" and the version of this protocol. */
  private static final int MAGIC = 0x53425101;

  private static final Gson JSON = new Gson();

  public Inquiry(
      long server,
      Detour.@Nullable Order detour,
      @Nullable SessionQuery sessions,
      @Nullable Boolean rebalance,
      @Nullable LoadQuery load,
      @Nullable String search) {
    this(server, detour, sessions, rebalance, load, search, null, null);
  }

  /**
   * The answer, which has the one part that was asked for.
   *
   * @param name the server's address for clients
   */
  public record Reply(
      String name,
      @Nullable ServerReport report,
      SessionQuery.@Nullable Matches sessions,
      @Nullable BalanceReport balance,
      LoadQuery.@Nullable Answer load,
      SlowQuery.@Nullable Answer slow,
      @Nullable Past past) {
    public Reply(
        String name,
        @Nullable ServerReport report,
        SessionQuery.@Nullable Matches sessions,
        @Nullable BalanceReport balance,
        LoadQuery.@Nullable Answer load) {
      this(name, report, sessions, balance, load, null, null);
    }

    /** JSON lets a server of another version leave out any part. */
    boolean answers(Inquiry inquiry) {
      if (inquiry.rebalance != null) {
        return balance != null;
      }
      if (inquiry.pastAfter != null) {
        return past != null;
      }
      if (inquiry.slow != null) {
        return slow != null;
      }
      if (inquiry.load != null) {
        // A server of 0.5 would answer for all paths.
        return load != null && Objects.equals(load.path(), inquiry.load.path());
      }
      return inquiry.sessionQuery() == null ? report != null : sessions != null;
    }

    public ServerReport givenReport() {
      return requireNonNull(report, "something else was asked for");
    }

    public BalanceReport givenBalance() {
      return requireNonNull(balance, "something else was asked for");
    }

    public LoadQuery.Answer givenLoad() {
      return requireNonNull(load, "something else was asked for");
    }

    public Past givenPast() {
      return requireNonNull(past, "something else was asked for");
    }

    public SlowQuery.Answer givenSlow() {
      return requireNonNull(slow, "something else was asked for");
    }

    public SessionQuery.Matches givenSessions() {
      return requireNonNull(sessions, "something else was asked for");
    }
  }

  @Nullable SessionQuery sessionQuery() {
    return search == null || sessions != null ? sessions : SessionQuery.searching(search);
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
