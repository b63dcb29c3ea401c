package io.signalbox.bench.fleet;

import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.job.DataNodes;
import io.signalbox.bench.job.Skew;
import io.signalbox.bench.run.Arrivals;
import io.signalbox.bench.run.Meter;
import io.signalbox.bench.run.Shard;
import java.util.List;
import java.util.function.LongConsumer;

/** One shard's part of {@link QueuesCommand}. */
final class Workers {
  /** The prefix of the figures of the sessions on the server that is to be slow. */
  static final String LAST_SERVER = "last server's ";

  private static final double NODE_SKEW = 0.9;
  private static final double QUEUE_SKEW = 0.5;
  private static final double LOCK_SKEW = 0.6;

  private interface Job {
    void begin(Meter meter, Session session, int node, long dueNanos);
  }

  private final QueuesCommand settings;
  private final Shard shard;
  private final int lastServer;
  private final DataNodes data;
  private final Queues queues;
  private final Locks locks;
  private final Meter usual;
  private final Meter apart;
  private final List<Session> sessions;
  private Arrivals arrivals;

  /** The sessions on {@code lastServer} are counted apart. It is negative if none are. */
  Workers(
      QueuesCommand settings,
      Shard shard,
      int lastServer,
      DataNodes data,
      Queues queues,
      Locks locks) {
    this.settings = settings;
    this.shard = shard;
    this.lastServer = lastServer;
    this.data = data;
    this.queues = queues;
    this.locks = locks;
    usual = new Meter(shard, "");
    apart = new Meter(shard, LAST_SERVER);
    sessions = shard.open(settings.sessions);
    arrivals = new Arrivals(usual);
  }

  void offer(int rate) {
    stop();
    Job get = (meter, session, node, due) -> data.get(meter, session, node, due, _ -> {});
    Job set =
        (meter, session, node, due) ->
            data.set(meter, session, node, Request.ANY_VERSION, due, _ -> {});
    double percent = rate / 100.0;
    arrivals =
        new Arrivals(usual)
            .reads(rate, on(data.count(), NODE_SKEW, get))
            .writes(percent * settings.mix.get(0), 1, on(data.count(), NODE_SKEW, set))
            .writes(percent * settings.mix.get(1), 2, on(queues.count(), QUEUE_SKEW, queues::pass))
            .writes(percent * settings.mix.get(2), 2, on(locks.count(), LOCK_SKEW, locks::contend))
            .start();
  }

  void stop() {
    arrivals.stop();
  }

  private LongConsumer on(int nodes, double skew, Job job) {
    Skew busyNodes = new Skew(nodes, skew, shard.random());
    Skew busySessions = new Skew(sessions.size(), settings.sessionSkew, shard.random());
    return due -> {
      Session session = sessions.get(busySessions.next());
      job.begin(session.server() == lastServer ? apart : usual, session, busyNodes.next(), due);
    };
  }
}
