package io.signalbox.server.inspect;

import io.signalbox.runtime.Loop;
import io.signalbox.server.inspect.Overview.Traffic;
import io.signalbox.server.peers.Lookups;
import io.signalbox.server.peers.RollCall;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.peers.ServerReport.Peaks;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.server.schema.sessions.ServerMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Makes an {@link Overview} of the difference between two rounds of reports. It asks only while
 * somebody is looking, and at most once a second however many are.
 */
final class Sampler {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  /** A rate over longer than this would not be the present one. */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(15);

  private record Sample(
      long atNanos, Optional<NodeCounts> tree, Servers.Replies replies, List<String> missing) {}

  private final Loop loop;
  private final Lookups lookups;
  private final Servers servers;
  private List<ServerMember> members;
  private Optional<Sample> last = Optional.empty();
  private CompletableFuture<Overview> latest = CompletableFuture.completedFuture(null);

  /** The known servers are asked if the store has never said which there are. */
  Sampler(Loop loop, Lookups lookups, Servers servers, List<ServerMember> known) {
    this.loop = loop;
    this.lookups = lookups;
    this.servers = servers;
    this.members = known;
  }

  /** As the store last listed them. */
  List<ServerMember> lastKnown() {
    return members;
  }

  /** It has no paths. */
  CompletableFuture<Overview> overview() {
    if (latest.isDone() && lastWithin(MIN_INTERVAL).isEmpty()) {
      Optional<Sample> before = lastWithin(MAX_INTERVAL);
      latest = sample().thenCompose(now -> overviewOf(before, now));
    }
    return latest;
  }

  /** One without rates, which take a second to measure. */
  CompletableFuture<Overview> glance() {
    return sample().thenApply(now -> compare(now, now));
  }

  private CompletableFuture<Overview> overviewOf(Optional<Sample> before, Sample now) {
    // A store that does not answer has taken seconds already, and that news should not wait.
    if (before.isPresent() || now.tree.isEmpty()) {
      return CompletableFuture.completedFuture(compare(before.orElse(now), now));
    }
    return servers
        .pause(MIN_INTERVAL)
        .thenCompose(_ -> sample())
        .thenApply(later -> compare(now, later));
  }

  private Optional<Sample> lastWithin(Duration age) {
    return last.filter(sample -> loop.nowNanos() - sample.atNanos < age.toNanos());
  }

  private CompletableFuture<Sample> sample() {
    return lookups
        .read(NodeCounts::in)
        .thenCompose(
            tree ->
                RollCall.take(lookups, servers)
                    .thenApply(
                        call -> {
                          members = call.members();
                          return keep(Optional.of(tree), call.replies(), call.missing());
                        }))
        .exceptionallyCompose(
            _ ->
                servers
                    .askForReports(members)
                    .thenApply(it -> keep(Optional.empty(), it, List.of())));
  }

  private Sample keep(Optional<NodeCounts> tree, Servers.Replies replies, List<String> missing) {
    last = Optional.of(new Sample(loop.nowNanos(), tree, replies, missing));
    return last.get();
  }

  private static Overview compare(Sample before, Sample now) {
    List<Overview.Server> listed = new ArrayList<>();
    Sum allReads = new Sum();
    Sum allWrites = new Sum();
    Sum allDelays = new Sum();
    now.replies
        .byServer()
        .forEach(
            (member, reply) -> {
              ServerReport report = reply.givenReport();
              ServerReport earlier =
                  before.replies.byServer().getOrDefault(member, reply).givenReport();
              Sum reads = Sum.between(earlier, report, ServerReport::reads, Peaks::reads);
              Sum writes = Sum.between(earlier, report, ServerReport::writes, Peaks::writes);
              allReads.add(reads);
              allWrites.add(writes);
              allDelays.add(Sum.between(earlier, report, ServerReport::knownDelays, Peaks::delays));
              listed.add(
                  new Overview.Server(
                      reply.name(),
                      report.version(),
                      report.state(),
                      report.uptimeMillis(),
                      report.connections(),
                      report.outstanding(),
                      report.watches(),
                      reads.traffic(),
                      writes.traffic()));
            });
    listed.sort(Comparator.comparing(Overview.Server::name));
    return new Overview(
        listed,
        now.replies.unanswered(),
        now.missing,
        now.tree,
        allReads.traffic(),
        allWrites.traffic(),
        allDelays.traffic(),
        List.of());
  }

  /** The requests a second in each bucket, and what none of them took more than. */
  private static final class Sum {
    private final double[] rates = new double[Latencies.BOUNDS + 1];
    private long slowestNanos;

    static Sum between(
        ServerReport earlier,
        ServerReport later,
        Function<ServerReport, long[]> buckets,
        Function<Peaks, long[]> peaks) {
      Sum sum = new Sum();
      double seconds = Math.max(1, later.nowNanos() - earlier.nowNanos()) / 1e9;
      Arrays.setAll(
          sum.rates, i -> (buckets.apply(later)[i] - buckets.apply(earlier)[i]) / seconds);
      sum.slowestNanos =
          later.peaks() instanceof Peaks known
              ? Latencies.slowestNanos(peaks.apply(known), earlier.nowNanos(), later.nowNanos())
              : Long.MAX_VALUE;
      return sum;
    }

    void add(Sum other) {
      Arrays.setAll(rates, bucket -> rates[bucket] + other.rates[bucket]);
      slowestNanos = Math.max(slowestNanos, other.slowestNanos);
    }

    Traffic traffic() {
      // A loop is counted before its server's report is dated, so a peak can be left out.
      boolean isPlausible =
          IntStream.range(0, Latencies.BOUNDS)
              .noneMatch(i -> rates[i + 1] > 0 && slowestNanos <= Latencies.boundNanos(i));
      return Traffic.of(rates, isPlausible ? slowestNanos : Long.MAX_VALUE);
    }
  }
}
