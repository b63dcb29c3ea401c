package io.signalbox.bench.stress;

import io.signalbox.bench.client.Event;
import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.job.Bystanders;
import io.signalbox.bench.job.PersistentWatch;
import io.signalbox.bench.report.Latency;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.report.Tally;
import io.signalbox.bench.run.Meter;
import io.signalbox.bench.run.NodeSet;
import io.signalbox.bench.run.Run;
import io.signalbox.bench.run.Shard;
import io.signalbox.bench.run.Team;
import io.signalbox.bench.run.Workload;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A rack loses its power: many sessions fall silent at once, and others watch their nodes go. */
@Command(
    name = "rack-loss",
    description = "Thousands of sessions with ephemerals fall silent at once.")
public final class RackLossCommand extends Workload {

  /** A node that is still there this long after the timeout is taken to be there for good. */
  private static final int MAX_SECONDS = 120;

  /** Measuring begins this early, so as not to miss the first deletions. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private static final String SILENT = "sessions silent";
  private static final String TIMEOUT_MILLIS = "timeout ms";

  @Option(names = "--sessions", description = "Sessions that fall silent.")
  private int sessions = 3000;

  @Option(
      names = "--ephemerals",
      description = "Ephemerals of each. Try also one session with 100000.")
  private int ephemerals = 20;

  @Option(
      names = "--watchers",
      description = "Sessions that each watch a directory and a share of the nodes.")
  private int watchers = 3000;

  @Option(
      names = "--listeners",
      description = "Sessions that each watch all the nodes by one recursive watch.")
  private int listeners;

  @Option(names = "--directory-size", description = "Ephemerals in each directory.")
  private int directorySize = 200;

  @Mixin private final Bystanders bystanders = new Bystanders();

  @Override
  protected int plan() {
    require(
        sessions > 0 && ephemerals > 0 && watchers > 0 && directorySize > 0 && listeners >= 0,
        "All sizes must be positive");
    return sessions + watchers + listeners + bystanders.sessions();
  }

  @Override
  protected int fewestSessions() {
    return bystanders.sessions();
  }

  @Override
  protected void script(Run run) {
    int total = sessions * ephemerals;
    run.referee(new ExpiryReferee(sessions));
    NodeSet directories =
        run.create("services", Math.ceilDiv(total, directorySize), NodeSet.Contents.EMPTY);
    Team<Part> team =
        run.team(
            "opening %,d sessions".formatted(sessions + watchers + listeners),
            shard -> new Part(shard, directories));
    team.step("creating %,d ephemerals".formatted(total), Part::register);
    team.step("watching them", Part::watch);
    if (listeners > 0) {
      team.step(
          "listening to them",
          part -> part.shard.forEach(part.listening.iterator(), Listener::start));
    }
    bystanders.start(run);
    run.warmUp(2);

    team.tell(Part::fallSilent);
    Tally silence = run.await("falling silent", seen -> seen.total(SILENT) == sessions);
    Duration timeout = Duration.ofMillis(silence.total(TIMEOUT_MILLIS) / sessions);
    run.pass("waiting for the timeout", timeout.minus(HEAD_START));
    Stage stage = run.stage("rack loss");
    run.measure(
        stage,
        second ->
            second >= MAX_SECONDS
                || (second >= ExpiryReferee.PROMISED_SECONDS && deleted(run).count() >= total));

    long missing = total - deleted(run).count();
    if (missing > 0) {
      run.judge(
          tally -> {
            tally.wrong("prompt-cleanup", missing + " ephemerals were never seen to go");
            tally.late(ExpiryReferee.LATENCY, missing);
          });
    }
    stage
        .figure("ephemeralsDeleted", total - missing)
        .figure("lastGoneAfterTimeoutMs", deleted(run).maxMs())
        .figure("goneBeforeTimeout", run.whole().total(ExpiryReferee.EARLY));
    bystanders.finish(stage);
    if (listeners > 0) {
      team.step("waiting for the listeners", part -> part.auditListeners(total - missing));
    }
    stage.figure("liveSessionsExpired", run.whole().total(Session.EXPIRED));
  }

  private static Latency deleted(Run run) {
    return run.whole().latency(ExpiryReferee.LATENCY);
  }

  private final class Part {
    private final Shard shard;
    private final Meter meter;
    private final NodeSet directories;
    private final List<Session> victims;
    private final int[] victimNumbers;
    private final List<Session> watching;
    private final List<Listener> listening;

    Part(Shard shard, NodeSet directories) {
      this.shard = shard;
      this.directories = directories;
      meter = new Meter(shard, "watcher ");
      victims = shard.open(sessions);
      victimNumbers = shard.numbersOf(sessions).toArray();
      watching = shard.open(watchers);
      listening =
          shard.open(listeners).stream()
              .map(session -> new Listener(shard, session, directories.base()))
              .toList();
    }

    void auditListeners(long deleted) {
      shard.forEach(listening.iterator(), (listener, done) -> listener.audit(deleted, done));
    }

    void register() {
      shard.forEach(
          IntStream.range(0, victims.size()).iterator(),
          (index, done) -> {
            List<Request> creates =
                IntStream.range(0, ephemerals)
                    .mapToObj(
                        own ->
                            Request.create(
                                path(victimNumbers[index] * ephemerals + own),
                                new byte[64],
                                Request.Mode.EPHEMERAL))
                    .toList();
            shard.ensureAll(victims.get(index), creates, ErrorCode.NODE_EXISTS, done);
          });
    }

    /** Every ephemeral has one watcher, so that each deletion is seen and timed. */
    void watch() {
      int[] numbers = shard.numbersOf(watchers).toArray();
      shard.forEach(
          IntStream.range(0, numbers.length).iterator(),
          (index, done) -> {
            Session session = watching.get(index);
            session.insist(
                Request.sync("/"),
                _ -> {
                  IntStream.iterate(
                          numbers[index],
                          node -> node < sessions * ephemerals,
                          node -> node + watchers)
                      .forEach(node -> watchNode(session, node));
                  new PersistentWatch(
                          meter,
                          session,
                          directories.path(numbers[index] % directories.count()),
                          true)
                      .start(done);
                });
          });
    }

    /** The last heartbeat is a request of our own, so that we know when it was sent. */
    void fallSilent() {
      IntStream.range(0, victims.size()).forEach(this::fallSilent);
    }

    private void fallSilent(int index) {
      Session victim = victims.get(index);
      long sentNanos = shard.nowNanos();
      victim.send(
          Request.exists("/"),
          reply -> {
            if (reply.isLost()) {
              fallSilent(index);
              return;
            }
            victim.fallSilent();
            ExpiryReferee.onSilence(
                shard.tally(),
                victimNumbers[index],
                shard.sharedNanos(sentNanos) + victim.timeoutNanos());
            shard.tally().count(SILENT);
            shard.tally().count(TIMEOUT_MILLIS, Duration.ofNanos(victim.timeoutNanos()).toMillis());
          });
    }

    private void watchNode(Session session, int node) {
      session.insist(
          Request.getData(path(node), event -> onEvent(session, node, event)),
          reply -> shard.expectOk(path(node), reply));
    }

    private void onEvent(Session session, int node, Event event) {
      if (event.type() != EventType.DELETED) {
        shard.tally().wrong("event", event + " has the wrong type");
      }
      ExpiryReferee.onDeletion(
          shard.tally(), node / ephemerals, shard.sharedNanos(shard.nowNanos()));
      meter.read(
          session,
          Request.exists(event.path()),
          shard.nowNanos(),
          reply -> {
            if (reply.isOk()) {
              shard.tally().wrong("event", event + " told of a node that is still there");
            }
          });
    }

    private String path(int node) {
      return directories.path(node % directories.count()) + "/e" + node;
    }
  }
}
