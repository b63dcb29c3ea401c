package io.signalbox.server.lifecycle;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.serve.Check;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Lease;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one connection may do while the clients of a lost history may still trust their locks.
 *
 * <p>Its ephemeral creates wait. But a sequential one only joins a queue, and its name tells a
 * session that has seen nothing of the tree nothing of who is ahead. So that is answered, and all
 * that the session asks afterwards waits instead, on this connection or a later one
 * (journal/bugs/recovery/bug-a-place-in-a-queue-waited-for-the-embargo.md).
 */
final class LockGracePeriod implements Check {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A session that has joined a queue owns no more than that. */
  private static final int MAX_OWNED = 1;

  private enum State {
    /** It has had no call yet. */
    UNKNOWN,
    /** The session has only created nodes. */
    BLIND,
    SEEING,
    /** It has joined a queue, or may have. */
    QUEUED
  }

  private final StoreContext context;
  private final Connection connection;
  private State state = State.UNKNOWN;
  private Loop.@Nullable Timer poll;

  LockGracePeriod(Connection connection) {
    this.context = connection.serving.context();
    this.connection = connection;
  }

  @Override
  public boolean isOver() {
    return !context.tail().hasEmbargo();
  }

  /** A call that joins a queue goes alone. */
  @Override
  public int admit(List<Call> calls) {
    if (state == State.UNKNOWN) {
      findState();
    }
    int count = state == State.QUEUED ? 0 : Ownership.countBeforeEphemeral(calls);
    if (count == 0 && state == State.BLIND && joinsQueue(calls.getFirst().request())) {
      return 1;
    } else if (count == 0 && poll == null) {
      poll = context.loop().schedule(POLL, this::lookAgain);
    }
    return count;
  }

  private void lookAgain() {
    poll = null;
    connection.flush();
  }

  private void findState() {
    Lease lease = connection.lease();
    if (lease.isOfNewSession()) {
      state = connection.answeredZxid() == 0 ? State.BLIND : State.SEEING;
      return;
    }
    state = State.QUEUED;
    context
        .readRunner()
        .read(
            connection.handler().version(),
            connection::isOpen,
            view -> view.get(view.tables().nodes().ephemerals(lease.session(), "", MAX_OWNED)),
            owned -> {
              state = owned.stream().anyMatch(Paths::looksNumbered) ? state : State.SEEING;
              context.loop().execute(connection::flush);
            });
  }

  @Override
  public boolean admitsSecond(Call first, Call second) {
    return isOver();
  }

  @Override
  public void noteBegun(List<Call> calls) {
    if (joinsQueue(calls.getFirst().request())) {
      state = State.QUEUED;
    } else if (!calls.stream().allMatch(it -> it.request() instanceof Request.Create)) {
      state = State.SEEING;
    }
  }

  private static boolean joinsQueue(Request request) {
    return request instanceof Request.Create it && it.isEphemeral() && it.isSequential();
  }
}
