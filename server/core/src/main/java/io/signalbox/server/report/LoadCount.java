package io.signalbox.server.report;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts all that one loop answers and sends, by client and by path. It exists only for the second
 * in which somebody looks, and is then handed to another loop
 * (journal/decisions/operations/top-and-du.md).
 */
public final class LoadCount {
  public static final Duration SPAN = Duration.ofSeconds(1);

  /** A session, with the ids that it had at the time. */
  record Client(long session, Credentials credentials) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Client it
          && session == it.session
          && credentials.equals(it.credentials);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(session);
    }
  }

  final Map<Client, Load> clients = new HashMap<>();
  final PathLoads paths = new PathLoads();
  private final String subtree;
  private final long beganNanos;
  private long endedNanos;

  /** It counts only what concerns the subtree, or all if that is the root's. */
  public LoadCount(String subtree, long nowNanos) {
    this.subtree = subtree;
    this.beganNanos = nowNanos;
  }

  public void noteAnswered(long session, Credentials credentials, Call call, Reply reply) {
    int bytes = call.sizeBytes() + Frames.HEADER_BYTES + reply.body().length;
    Load load =
        switch (call.request()) {
          case Request.Multi multi when !multi.steps().isEmpty() -> noteSteps(multi.steps(), bytes);
          case Request.MultiRead multi when !multi.steps().isEmpty() ->
              noteSteps(multi.steps(), bytes);
          case Request request -> note(request, bytes);
        };
    if (!load.equals(Load.NONE)) {
      clients.merge(new Client(session, credentials), load, Load::plus);
    }
  }

  public void noteTold(long session, Credentials credentials, Change change) {
    if (!counts(change.path())) {
      return;
    }
    Load load = new Load(0, 0, Frames.HEADER_BYTES + change.eventBody().length, 0, 1);
    paths.add(change.path(), load);
    clients.merge(new Client(session, credentials), load, Load::plus);
  }

  public void end(long nowNanos) {
    endedNanos = nowNanos;
  }

  /** Turns one of its counts into a rate, once it has ended. */
  Load perSecond(Load count) {
    return count.times(1e9 / Math.max(1, endedNanos - beganNanos));
  }

  /** Each step has the bytes of its own data, and an even share of the others. */
  private Load noteSteps(List<? extends Request> steps, int bytes) {
    double share =
        (double) (bytes - steps.stream().mapToInt(LoadCount::dataBytes).sum()) / steps.size();
    Load sum = Load.NONE;
    for (Request step : steps) {
      sum = sum.plus(note(step, share + dataBytes(step)));
    }
    return sum;
  }

  private Load note(Request request, double bytes) {
    int writes =
        request instanceof Request.Write && !(request instanceof Request.Condition) ? 1 : 0;
    Load load = new Load(1 - writes, writes, bytes, Watch.askedFor(request).isPresent() ? 1 : 0, 0);
    String path = pathOf(request);
    if (!counts(path)) {
      return Load.NONE;
    }
    if (Paths.isValid(path)) {
      paths.add(path, load);
    }
    return load;
  }

  private boolean counts(String path) {
    return subtree.equals(Paths.ROOT)
        || (path.startsWith(subtree)
            && (path.length() == subtree.length() || path.charAt(subtree.length()) == '/'));
  }

  /** A create or a delete counts for the parent, which is what such requests contend for. */
  private static String pathOf(Request request) {
    return switch (request) {
      case Request.Create create -> Paths.parent(create.path());
      case Request.Delete delete -> Paths.parent(delete.path());
      case Request.TryRemove remove -> Paths.parent(remove.path());
      case Request.Step step -> step.path();
      case Request.SetAcl set -> set.path();
      case Request.Read read -> read.path();
      default -> "";
    };
  }

  private static int dataBytes(Request request) {
    byte[] data =
        switch (request) {
          case Request.Create create -> create.data();
          case Request.SetData set -> set.data();
          default -> null;
        };
    return data == null ? 0 : data.length;
  }
}
