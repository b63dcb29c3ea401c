package io.signalbox.server.serve;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.flow.Accounts;
import io.signalbox.server.limits.ServerLimits;
import io.signalbox.server.read.Reads;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.report.LoadCount;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.slow.SlowSampler;
import io.signalbox.server.slow.Stopwatch;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all the connections of one loop share while they serve. Its counts are plain fields, which
 * are added up only when an operator asks.
 */
public final class ServingContext {
  /** After so many connections' turns, other tasks have theirs. */
  private static final int MAX_TURNS_AT_ONCE = 256;

  interface TurnTaker {
    /** Acts on the frames that have come. */
    void takeTurn();
  }

  private record Verdict(byte[] acl, Credentials watcher, boolean isVisible) {}

  private final StoreContext context;
  private final Loop loop;
  private ServerSettings settings;
  private final WaitingCalls calls = new WaitingCalls();
  private final byte[] headerBuffer = new byte[Frames.HEADER_BYTES];

  /** Those that have had frames, and have yet to act on them. A task is due unless it is empty. */
  private final Queue<TurnTaker> awaitingTurn = new ArrayDeque<>();

  private final Runnable giveTurns = this::giveTurns;
  private final Accounts accounts;
  private final Reads reader;
  private final Counter overQuota;
  private final Latencies reads = new Latencies();
  private final Latencies writes = new Latencies();
  private final Latencies delays = new Latencies();
  private final SlowSampler slowRequests;
  private final Stopwatch stopwatch = new Stopwatch();
  private Verdict lastVerdict = new Verdict(Acls.OPEN, Credentials.NONE, true);
  private long answeredCalls;
  private long waitedNanos;

  /** Null unless an operator is looking. */
  private @Nullable LoadCount loadCount;

  public ServingContext(StoreContext context, ServerLimits server) {
    this.context = context;
    this.loop = context.loop();
    this.settings = context.settings();
    this.accounts =
        new Accounts(
            context.scheduler(),
            server.bulk(),
            settings.limits().memory().bufferBytes() / server.loops(),
            context.meters());
    this.reader = new Reads(context, server.bulkReads());
    this.slowRequests = new SlowSampler(loop);
    this.overQuota = context.meters().counter("signalbox.quotas.exceeded");
  }

  public StoreContext context() {
    return context;
  }

  public Loop loop() {
    return loop;
  }

  public void reload(ServerSettings next) {
    settings = next;
  }

  public ServerSettings settings() {
    return settings;
  }

  /** Where each frame's header is written, just before a link copies it. */
  byte[] headerBuffer() {
    return headerBuffer;
  }

  WaitingCalls calls() {
    return calls;
  }

  /** Has the connection {@linkplain TurnTaker#takeTurn take a turn} in a later task. */
  void giveTurn(TurnTaker connection) {
    if (awaitingTurn.isEmpty()) {
      loop.execute(giveTurns);
    }
    awaitingTurn.add(connection);
  }

  private void giveTurns() {
    for (int left = Math.min(awaitingTurn.size(), MAX_TURNS_AT_ONCE); left > 0; left--) {
      awaitingTurn.remove().takeTurn();
    }
    if (!awaitingTurn.isEmpty()) {
      loop.execute(giveTurns);
    }
  }

  public Accounts accounts() {
    return accounts;
  }

  public Reads reader() {
    return reader;
  }

  /** A run of changes often shares one long ACL, and to judge by that takes a millisecond. */
  boolean isVisible(Change change, Credentials watcher) {
    if (change.acl().length <= LongAcls.MAX_INLINE_BYTES) {
      return change.isVisibleTo(watcher);
    }
    if (!Arrays.equals(change.acl(), lastVerdict.acl) || !watcher.equals(lastVerdict.watcher)) {
      lastVerdict = new Verdict(change.acl(), watcher, change.isVisibleTo(watcher));
    }
    return lastVerdict.isVisible;
  }

  void noteAnswered(Request request, Reply reply, long arrivedNanos, long nowNanos) {
    boolean isWrite = request instanceof Request.Write;
    answeredCalls++;
    waitedNanos += nowNanos - arrivedNanos;
    (isWrite ? writes : reads).record(nowNanos - arrivedNanos, nowNanos);
    if (isWrite && reply.refuses(request, ErrorCode.QUOTA_EXCEEDED)) {
      overQuota.increment();
    }
  }

  public SlowSampler slowRequests() {
    return slowRequests;
  }

  /** For one call at a time. */
  Stopwatch stopwatch() {
    return stopwatch;
  }

  /** A limit has held a call back for so long. */
  void noteDelayed(long nanos) {
    delays.record(nanos, loop.nowNanos());
  }

  /** The mean latency of the calls that were answered since this was last asked, or zero. */
  public long takeMeanLatencyNanos() {
    long meanNanos = waitedNanos / Math.max(1, answeredCalls);
    answeredCalls = 0;
    waitedNanos = 0;
    return meanNanos;
  }

  @Nullable LoadCount loadCount() {
    return loadCount;
  }

  /** Counts its load on a subtree for a second. Nobody may ask again meanwhile. */
  public void countLoad(String path, Consumer<LoadCount> done) {
    LoadCount count = new LoadCount(path, loop.nowNanos());
    loadCount = count;
    loop.schedule(
        LoadCount.SPAN,
        () -> {
          loadCount = null;
          count.end(loop.nowNanos());
          done.accept(count);
        });
  }

  /** Nothing in the result changes afterwards, so any loop may have it. */
  public ClientStats statsOf(List<ClientStats.Client> clients, long received, long sent) {
    return new ClientStats(
        clients,
        received,
        sent,
        new Latencies().add(reads),
        new Latencies().add(writes),
        new Latencies().add(delays));
  }
}
