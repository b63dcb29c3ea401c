package io.signalbox.bench.fleet;

import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.job.Sequences;
import io.signalbox.bench.run.Meter;
import io.signalbox.bench.run.NodeSet;
import io.signalbox.bench.run.Shard;
import io.signalbox.protocol.ErrorCode;

/**
 * Parents of sequential jobs. Whoever adds a job takes it out again, so one that is left over was
 * made twice. Jobs are ephemeral, so that one whose reply was lost goes with its session.
 */
record Queues(NodeSet nodes) {
  private static final int JOB_BYTES = 64;

  int count() {
    return nodes.count();
  }

  /** Two writes. */
  void pass(Meter meter, Session session, int queue, long dueNanos) {
    Shard shard = meter.shard();
    String prefix = nodes.path(queue) + "/job-" + session.number() + "-";
    meter.write(
        session,
        Request.create2(prefix, new byte[JOB_BYTES], Request.Mode.EPHEMERAL_SEQUENTIAL),
        dueNanos,
        reply -> {
          if (shard.expectOk(prefix, reply)) {
            long suffix = Sequences.created(prefix, reply, shard.tally());
            // To the referee, a queue is a lock that each job holds for no time.
            long zxid = reply.commitZxid();
            LockReferee.report(shard.tally(), ~queue, suffix, zxid, zxid, zxid);
            take(meter, session, reply.path(), false);
          }
        });
  }

  /** Only a lost connection excuses a job that is still there. */
  void audit(Shard shard, long connectionsLost) {
    shard.forEach(
        shard.numbersOf(connectionsLost == 0 ? count() : 0).mapToObj(nodes::path).iterator(),
        (path, done) ->
            shard
                .janitor()
                .insist(
                    Request.exists(path),
                    reply -> {
                      if (shard.expectOk(path, reply) && reply.numChildren() > 0) {
                        shard.tally().wrong("durable", path + " has a job that nobody was told of");
                      }
                      done.run();
                    }));
  }

  private static void take(Meter meter, Session session, String path, boolean mayBeGone) {
    Shard shard = meter.shard();
    meter.write(
        session,
        Request.delete(path),
        shard.nowNanos(),
        reply -> {
          if (reply.isLost()) {
            take(meter, session, path, true);
          } else if (!(mayBeGone && reply.is(ErrorCode.NO_NODE))) {
            shard.expectOk(path, reply);
          }
        });
  }
}
