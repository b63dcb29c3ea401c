package io.signalbox.bench.greedy;

import io.signalbox.bench.client.Reply;
import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.run.NodeSet;
import io.signalbox.bench.run.Shard;
import io.signalbox.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sessions that ask for little, and must be served in good time whatever others do. Each sets its
 * own node under a watch, and reads it back. Some instead keep a pipeline or read a large node. The
 * sessions' witnesses check the order of all that they get.
 */
final class HonestClients {
  static final String SMALL = "honest request";
  static final String LARGE = "honest large read";
  static final String PIPELINED = "honest pipelined writes";
  static final String REFUSED = "honest writes refused";
  static final int LARGE_NODE_BYTES = 500_000;

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int PIPELINE_DEPTH = 200;

  /** Of the first sessions, so many have each of the two further duties. */
  private static final int SPECIALISTS = 6;

  private final Shard shard;
  private final NodeSet nodes;
  private final String largeNode;
  private final Duration maxWait;
  private final List<Session> sessions;
  private boolean stopped;

  /** There is a node for each session. */
  HonestClients(Shard shard, NodeSet nodes, String largeNode, Duration maxWait) {
    this.maxWait = maxWait;
    this.shard = shard;
    this.nodes = nodes;
    this.largeNode = largeNode;
    this.sessions = shard.open(nodes.count());
  }

  void start() {
    for (int index = 0; index < sessions.size(); index++) {
      Session session = sessions.get(index);
      String path = nodes.path(index);
      session.onReplaced(() -> wrong(session, "expired"));
      if (index < SPECIALISTS) {
        pipeline(session, path);
      } else if (index < 2 * SPECIALISTS) {
        readLarge(session);
      } else {
        soon(() -> watchAndSet(session, path));
      }
    }
  }

  void stop() {
    stopped = true;
  }

  /** An event that came late, or never, would be found out by the read that follows it. */
  private void watchAndSet(Session session, String path) {
    send(
        SMALL,
        session,
        Request.getData(path, _ -> {}),
        _ -> send(SMALL, session, set(path), _ -> soon(() -> watchAndSet(session, path))));
  }

  private void pipeline(Session session, String path) {
    for (int sent = 1; sent < PIPELINE_DEPTH; sent++) {
      send(SMALL, session, set(path), _ -> shard.tally().count(PIPELINED));
    }
    send(SMALL, session, set(path), _ -> soon(() -> pipeline(session, path)));
  }

  private void readLarge(Session session) {
    send(
        LARGE,
        session,
        Request.getData(largeNode, null),
        reply -> {
          if (reply.isOk() && reply.data().length != LARGE_NODE_BYTES) {
            wrong(session, "read " + reply.data().length + " bytes of " + largeNode);
          }
          soon(() -> readLarge(session));
        });
  }

  private void send(String kind, Session session, Request request, Consumer<Reply> then) {
    long sentNanos = shard.nowNanos();
    session.send(
        request,
        reply -> {
          long tookNanos = shard.nowNanos() - sentNanos;
          shard.tally().time(kind, tookNanos);
          if (tookNanos > maxWait.toNanos()) {
            wrong(session, "waited %,d ms for %s".formatted(tookNanos / 1_000_000, request.path()));
          } else if (request.isWrite() && reply.is(ErrorCode.SYSTEM_ERROR)) {
            shard.tally().count(REFUSED);
          } else if (!reply.isOk()) {
            wrong(session, "got error " + reply.error() + " for " + request.path());
          }
          then.accept(reply);
        });
  }

  private void soon(Runnable next) {
    Duration pause = Duration.ofNanos(shard.random().nextLong(2 * PAUSE.toNanos()));
    shard
        .loop()
        .schedule(
            pause,
            () -> {
              if (!stopped) {
                next.run();
              }
            });
  }

  private void wrong(Session session, String what) {
    shard.tally().wrong(GreedyCommand.RULE, "honest session " + session.number() + " " + what);
  }

  private static Request set(String path) {
    return Request.setData(path, new byte[100], Request.ANY_VERSION);
  }
}
