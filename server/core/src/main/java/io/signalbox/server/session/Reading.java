package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.txn.ReadRunner;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A step that serves reads alone. */
final class Reading extends Step {
  Reading(Session session, List<Call> calls) {
    super(session, calls);
  }

  /**
   * Reads for the oldest step.
   *
   * @param rearms whether it only arms watches again, and so most likely follows an event
   */
  void start(long version, boolean rearms) {
    read(batch(), version, rearms);
  }

  private void read(ReadBatch batch, long version, boolean rearms) {
    session.context.tail().want(version);
    session
        .connection
        .registry
        .work()
        .read(
            session.connection.account(),
            batch.toWork(),
            (look, done) -> ask(version, rearms, look, done),
            seen -> {
              if (!seen.isOverweight()) {
                session.endRead(this, seen.version(), seen.result());
              } else if (batch.calls().size() > 1) {
                read(batch.firstAlone(), ReadRunner.FRESH, false);
              } else {
                session.endRead(
                    this, seen.version(), List.of(Reply.refusal(ErrorCode.BAD_ARGUMENTS)));
              }
            });
  }

  /** Reads for the step behind the oldest, and again in its turn if the result will not do. */
  void startAhead(boolean rearms) {
    ask(
        ReadRunner.FRESH,
        rearms,
        view -> view.weigh(Session.MAX_OVERLAPPING_BYTES, batch()::execute),
        seen ->
            session.inTurn(
                this,
                () -> {
                  if (seen.isOverweight() || seen.version() < session.cursor()) {
                    // Either version is fresh enough, since both came after the calls did.
                    start(Math.max(seen.version(), session.cursor()), rearms);
                  } else {
                    session.endRead(this, seen.version(), seen.result());
                  }
                }));
  }

  private <T> void ask(long version, boolean rearms, Function<ReadView, T> look, Consumer<T> done) {
    ReadRunner runner = session.context.readRunner();
    if (rearms) {
      runner.readAtLowPriority(version, session.connection::isOpen, look, done);
    } else {
      runner.read(version, session.connection::isOpen, look, done);
    }
  }

  private ReadBatch batch() {
    return new ReadBatch(calls, session.id(), session.connection.credentials());
  }
}
