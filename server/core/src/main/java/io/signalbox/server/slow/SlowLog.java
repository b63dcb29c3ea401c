package io.signalbox.server.slow;

import io.signalbox.contract.NodeSpeed;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One server's slow requests of the last day. It belongs to the loop that keeps time. While no
 * request is slow it asks the store nothing, and otherwise once in two seconds.
 */
public final class SlowLog {
  /** Asks how quick the store's nodes are. It may answer on any loop, or with no node. */
  public interface Examiner {
    Examiner NONE = done -> done.accept(List.of());

    void examine(Consumer<List<NodeSpeed>> done);
  }

  private static final Duration ROUND = Duration.ofSeconds(2);

  /** An examination may wait twice for a node that is dead. */
  private static final Duration MAX_EXAMINATION = Duration.ofSeconds(5);

  private static final long MINUTE_MILLIS = 60_000;
  private static final int MINUTES = 24 * 60;
  private static final int RECENT_MINUTES = 10;
  private static final int MAX_OF_A_RECENT_MINUTE = 100;
  private static final int MAX_OF_A_MINUTE = 4;

  /** It writes so many lines in a burst, and then one a second, or one for each cause. */
  private static final int MAX_LINES = 100;

  private final Loop loop;
  private final InstantSource wallClock;
  private final Examiner examiner;
  private final Supplier<CompletableFuture<Map<String, Long>>> pingServers;
  private final Consumer<SlowRequest> lines;
  private final Stalls stalls;
  private final TreeMap<Long, List<SlowRequest>> byMinute = new TreeMap<>();
  private Duration threshold = Duration.ZERO;
  private List<Sample> waiting = new ArrayList<>();

  /** A node needs a few syncs to know that they are slow, so these get a second round. */
  private List<Sample> unexplained = List.of();

  /** That of the last round, if this one follows it. A fault may have ended in between. */
  private Blame.Look lastLook = Blame.Look.NONE;

  private boolean isInRound;
  private boolean isExamining;
  private long rounds;
  private long linesPaidNanos;

  /**
   * @param pingServers gives the nanoseconds of a round trip to each other server
   * @param lines is given what to write to the log. It must not block.
   */
  public SlowLog(
      Loop loop,
      InstantSource wallClock,
      Examiner examiner,
      Supplier<CompletableFuture<Map<String, Long>>> pingServers,
      Consumer<SlowRequest> lines) {
    this.loop = loop;
    this.wallClock = wallClock;
    this.examiner = examiner;
    this.pingServers = pingServers;
    this.lines = lines;
    this.stalls = new Stalls(loop);
    this.linesPaidNanos = loop.nowNanos();
  }

  public void setThreshold(Duration next) {
    threshold = next;
  }

  public void noteTick() {
    stalls.noteTick();
  }

  public void add(List<Sample> samples) {
    waiting.addAll(samples);
    if (!isInRound) {
      beginRound();
    }
  }

  public SlowQuery.Answer answer(SlowQuery query) {
    thin();
    return query.answer(
        byMinute.values().stream().flatMap(List::stream).toList(), threshold.toMillis());
  }

  private void beginRound() {
    isInRound = !waiting.isEmpty() || !unexplained.isEmpty();
    if (!isInRound) {
      lastLook = Blame.Look.NONE;
      return;
    }
    long round = rounds;
    loop.schedule(MAX_EXAMINATION, () -> endRound(round, Blame.Look.NONE));
    if (!isExamining) {
      isExamining = true;
      CompletableFuture<List<NodeSpeed>> nodes = new CompletableFuture<>();
      examiner.examine(it -> loop.execute(() -> nodes.complete(it)));
      boolean asksServers =
          Stream.concat(waiting.stream(), unexplained.stream())
              .anyMatch(it -> it.times().longest() == Stage.CONTENTION);
      CompletableFuture<Map<String, Long>> servers =
          asksServers ? pingServers.get() : CompletableFuture.completedFuture(Map.of());
      var _ =
          nodes
              .thenCombine(servers, Blame.Look::new)
              .thenAccept(look -> loop.execute(() -> endExamination(round, look)));
    }
  }

  private void endExamination(long round, Blame.Look look) {
    isExamining = false;
    endRound(round, look);
  }

  private void endRound(long round, Blame.Look look) {
    if (round != rounds) {
      return;
    }
    rounds++;
    Blame blame = new Blame(List.of(look, lastLook), stalls, threshold.toNanos());
    List<SlowRequest> explained = new ArrayList<>();
    unexplained.forEach(it -> explained.add(explain(it, blame.of(it.times()))));
    unexplained = new ArrayList<>();
    for (Sample sample : waiting) {
      Blame.Verdict verdict = blame.of(sample.times());
      boolean isSure =
          switch (verdict.cause()) {
            case LIMIT, DISK, LINK, PAUSE -> true;
            case CONTENTION, CLIENT, OVERLOAD, STORE ->
                look.nodes().isEmpty() || !lastLook.nodes().isEmpty();
          };
      if (isSure) {
        explained.add(explain(sample, verdict));
      } else {
        unexplained.add(sample);
      }
    }
    waiting = new ArrayList<>();
    lastLook = look;
    keep(Shortlist.of(explained, MAX_OF_A_RECENT_MINUTE));
    loop.schedule(ROUND, this::beginRound);
  }

  private SlowRequest explain(Sample sample, Blame.Verdict verdict) {
    long agoMillis = (loop.nowNanos() - sample.times().endedNanos()) / 1_000_000;
    return sample.explained(verdict, wallClock.millis() - agoMillis);
  }

  private void keep(List<SlowRequest> requests) {
    long secondNanos = Duration.ofSeconds(1).toNanos();
    long owed = Math.max(0, linesPaidNanos - loop.nowNanos()) / secondNanos;
    List<SlowRequest> written = Shortlist.of(requests, (int) (MAX_LINES - owed));
    linesPaidNanos = loop.nowNanos() + Math.min(MAX_LINES, owed + written.size()) * secondNanos;
    written.stream().sorted(Comparator.comparingLong(SlowRequest::atMillis)).forEach(lines);
    for (SlowRequest each : requests) {
      byMinute.computeIfAbsent(each.atMillis() / MINUTE_MILLIS, _ -> new ArrayList<>()).add(each);
    }
    thin();
  }

  private void thin() {
    long now = wallClock.millis() / MINUTE_MILLIS;
    byMinute.keySet().removeIf(minute -> Math.abs(now - minute) > MINUTES);
    byMinute.replaceAll(
        (minute, all) -> {
          int most =
              Math.abs(now - minute) <= RECENT_MINUTES ? MAX_OF_A_RECENT_MINUTE : MAX_OF_A_MINUTE;
          return all.size() <= most ? all : Shortlist.of(all, most);
        });
  }
}
