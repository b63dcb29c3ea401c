package io.signalbox.bench.run;

import io.signalbox.bench.client.Clients;
import io.signalbox.bench.client.Reply;
import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One loop's share of a run. Every shard of every process does the same with its own sessions. */
public final class Shard extends Clients {
  /** Set-up jobs in flight: enough to fill a service's batches, too few to overrun a backlog. */
  private static final int MAX_JOBS = 128;

  /** As many, of jobs that are single reads on open sessions. Deep pipelines are served fastest. */
  public static final int MAX_READS = 1000;

  /** Large enough to load quickly. */
  private static final int MAX_STEPS_A_MULTI = 200;

  /** Of paths and values: far under the megabyte at which a server hangs up. */
  private static final int MAX_BYTES_A_MULTI = 256 * 1024;

  /** Sessions for set-up, audit and removal: several, so that several servers share that work. */
  private static final int JANITORS = 2;

  /** How long after its timeout a session's ephemerals may remain, by <i>prompt-cleanup</i>. */
  private static final Duration MAX_CLEANUP = Duration.ofSeconds(5);

  private static final Duration CLEANUP_POLL_INTERVAL = Duration.ofMillis(200);

  private final int index;
  private final int count;
  private final Party party;
  private final int fanOut;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Session> janitors = new ArrayList<>();
  private int nextSessionNumber;
  private long leftoversUntilNanos = nowNanos();

  Shard(
      int index,
      int count,
      Party party,
      Loop loop,
      Network network,
      RunOptions options,
      RandomGenerator random) {
    super(loop, network, options.servers(), options.sessionTimeout(), random);
    this.index = index;
    this.count = count;
    this.party = party;
    this.fanOut = options.fanOut > 0 ? options.fanOut : options.servers().size();
  }

  /** Whether this is the one shard that does what must be done once. */
  public boolean isFirst() {
    return index == 0;
  }

  /** This shard's part of a rate. */
  public double shareOf(double perSecond) {
    return perSecond / count;
  }

  /** This shard's part of the numbers from zero up to the total. */
  public IntStream numbersOf(int total) {
    return IntStream.range(
        (int) ((long) total * index / count), (int) ((long) total * (index + 1) / count));
  }

  /** Turns a time of this process into one of the clock that the whole run shares. */
  public long sharedNanos(long nanos) {
    return nanos + party.clockOffsetNanos();
  }

  public <T> T anyOf(List<T> items) {
    return items.get(random().nextInt(items.size()));
  }

  /** Opens this shard's part of that many sessions. The list is full when the step has ended. */
  public List<Session> open(int total) {
    List<Session> opened = new ArrayList<>();
    int first = nextSessionNumber;
    nextSessionNumber += total;
    forEach(
        numbersOf(total).iterator(),
        (number, done) -> {
          Session session = newSession(first + number);
          opened.add(session);
          sessions.add(session);
          // A sync, because a server of ZooKeeper may not have heard of the run's nodes yet.
          session.insist(Request.sync("/"), _ -> done.run());
        });
    return opened;
  }

  /** A session outside the workload. */
  public Session janitor() {
    return anyOf(janitors);
  }

  /** The same one for a long run of numbers, so that their requests travel together. */
  public Session janitorFor(int number) {
    return janitors.get(number / MAX_JOBS % JANITORS);
  }

  /** Does a job for each item, a few at a time. A job says when it is done, but never at once. */
  public <T> void forEach(Iterator<T> items, BiConsumer<T, Runnable> job) {
    forEach(items, MAX_JOBS, job);
  }

  public <T> void forEach(Iterator<T> items, int atOnce, BiConsumer<T, Runnable> job) {
    Runnable next =
        new Runnable() {
          @Override
          public void run() {
            if (items.hasNext()) {
              job.accept(items.next(), this);
            }
          }
        };
    for (int started = 0; started < atOnce; started++) {
      next.run();
    }
  }

  /** Tells whether the request succeeded. Any answer but success or loss is a wrong one. */
  public boolean expectOk(String path, Reply reply) {
    if (!reply.isOk() && !reply.isLost()) {
      tally().wrong("error", path + " was answered with error " + reply.error());
    }
    return reply.isOk();
  }

  /** Makes a write happen once. If an attempt is lost, the next may find that it is done. */
  public void ensure(Session session, Request write, ErrorCode ifDone, Runnable then) {
    Consumer<Reply> check =
        reply -> {
          if (reply.is(ErrorCode.NOT_EMPTY) && nowNanos() - leftoversUntilNanos < 0) {
            afterPause(() -> ensure(session, write, ifDone, then));
          } else {
            expectOk(write.path(), reply);
            then.run();
          }
        };
    session.send(
        write,
        first -> {
          if (first.isLost()) {
            session.insist(
                write,
                again -> {
                  if (again.is(ifDone)) {
                    then.run();
                  } else {
                    check.accept(again);
                  }
                });
          } else {
            check.accept(first);
          }
        });
  }

  /** Makes the writes happen once, in order, in multis. */
  public void ensureAll(Session session, List<Request> writes, ErrorCode ifDone, Runnable then) {
    if (writes.isEmpty()) {
      then.run();
      return;
    }
    int size = 0;
    for (long bytes = 0;
        bytes < MAX_BYTES_A_MULTI && size < Math.min(MAX_STEPS_A_MULTI, writes.size());
        size++) {
      bytes += writes.get(size).payloadBytes();
    }
    List<Request> rest = writes.subList(size, writes.size());
    ensure(
        session,
        Request.multi(writes.subList(0, size)),
        ifDone,
        () -> ensureAll(session, rest, ifDone, then));
  }

  /** Has every session make sure that it has missed no event. */
  public void auditWatches() {
    forEach(
        sessions.stream().filter(session -> !session.hasEnded()).iterator(), Session::auditWatches);
  }

  private Session newSession(int number) {
    return new Session(this, number, party.index() * fanOut + number % fanOut);
  }

  void openJanitors() {
    for (int number = 0; number < JANITORS; number++) {
      janitors.add(newSession(index * JANITORS + number));
    }
    nextSessionNumber = count * JANITORS;
  }

  /** Brings the janitors up to date, since ZooKeeper may answer a read from the past. */
  void syncJanitors() {
    janitors.forEach(janitor -> janitor.insist(Request.sync("/"), _ -> {}));
  }

  void closeSessions() {
    forEach(sessions.iterator(), Session::close);
  }

  void forgetWatches() {
    sessions.forEach(Session::forgetWatches);
  }

  /** Lets a delete find children, for as long as a session that was left behind may keep them. */
  void expectLeftovers() {
    leftoversUntilNanos = nowNanos() + janitor().timeoutNanos() + MAX_CLEANUP.toNanos();
  }

  void closeJanitors() {
    forEach(janitors.iterator(), Session::close);
  }

  private void afterPause(Runnable work) {
    begin();
    loop()
        .schedule(
            CLEANUP_POLL_INTERVAL,
            () -> {
              work.run();
              end();
            });
  }
}
