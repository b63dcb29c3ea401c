package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.flow.Account;
import io.signalbox.server.read.Cursors;
import io.signalbox.server.read.ReadStep;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.watch.Watcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A step that serves reads alone. */
final class ReadingStep extends Step implements ReadStep {
  private final Session session;
  private boolean isAhead;

  ReadingStep(Session session, List<Call> calls) {
    super(calls);
    this.session = session;
  }

  /**
   * Reads for the oldest step.
   *
   * @param rearms whether it only arms watches again, and so most likely follows an event
   */
  void start(long version, boolean rearms) {
    isAhead = false;
    session.context.tail().want(version);
    session.connection.serving.reader().start(this, version, rearms);
  }

  /** Reads for the step behind the oldest, and again in its turn if the result will not do. */
  void startAhead(boolean rearms) {
    isAhead = true;
    session.connection.serving.reader().start(this, ReadRunner.FRESH, rearms);
  }

  @Override
  public Account account() {
    return session.connection;
  }

  @Override
  public List<Call> calls() {
    return calls;
  }

  @Override
  public long session() {
    return session.id();
  }

  @Override
  public Credentials credentials() {
    return session.connection.credentials();
  }

  @Override
  public Cursors cursors() {
    if (session.cursors == null) {
      session.cursors = Cursors.ofAConnection();
    }
    return session.cursors;
  }

  @Override
  public boolean mayBeHeavy() {
    return !isAhead;
  }

  @Override
  public void answered(long version, List<Reply> replies) {
    if (!session.isOldest(this)) {
      session.inTurn(this, () -> answered(version, replies));
    } else if (isAhead && (replies.isEmpty() || version < session.cursor())) {
      // Either version is fresh enough, since both came after the calls did.
      start(Math.max(version, session.cursor()), false);
    } else {
      List<Reply> admitted = session.connection.admitReplies(calls, replies);
      if (admitted.size() < replies.size()) {
        session.requireFreshStep();
      }
      end(version, admitted);
    }
  }

  private void end(long version, List<Reply> replies) {
    if (session.connection.callCount() > 1 && !replies.isEmpty()) {
      session.noteRead(replies);
    }
    if (session.connection.traits().mayListLate() && !leftUnset(replies).isEmpty()) {
      session.context.tail().whenReached(version, () -> dropUnsetAndEnd(version, replies));
    } else {
      session.endRead(this, version, replies);
    }
  }

  /** The events come first, since one may spend an earlier watch on the same path. */
  private void dropUnsetAndEnd(long version, List<Reply> replies) {
    Watcher watcher = session.watcher();
    if (session.connection.isOpen()
        && !watcher.holdsUpRepliesAt(version, version, () -> dropUnsetAndEnd(version, replies))) {
      session.advanceTo(version);
      watcher.deliver(version);
      watcher.dropUnset(leftUnset(replies), version, () -> session.endRead(this, version, replies));
    }
  }

  /** The watches that its calls have asked for in vain, and that no call under way may yet set. */
  private List<Watch> leftUnset(List<Reply> replies) {
    if (replies.size() == 1 && replies.getFirst().isOk()) {
      return List.of();
    }
    Map<Watch, Boolean> isSet = new LinkedHashMap<>();
    for (int i = 0; i < replies.size(); i++) {
      Request request = calls.get(i).request();
      if (Watch.askedFor(request).orElse(null) instanceof Watch watch) {
        isSet.merge(watch, Watcher.setsWatch(request, replies.get(i)), Boolean::logicalOr);
      }
    }
    session
        .callsOfSecondStep()
        .forEach(it -> Watch.askedFor(it.request()).ifPresent(isSet::remove));
    return isSet.entrySet().stream().filter(it -> !it.getValue()).map(Map.Entry::getKey).toList();
  }
}
