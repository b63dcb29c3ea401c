package io.signalbox.server.slow;

import io.signalbox.contract.NodeSpeed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the cause of a slow request. Its longest stage says what it waited for. But a slow disk
 * makes queues and conflicts too, so hardware that is slow enough to explain the wait comes first.
 */
final class Blame {
  /** A write waits for at most about so many syncs or trips in a row. */
  private static final int TRIPS = 6;

  record Verdict(Cause cause, String reason) {}

  /**
   * What was found at one time.
   *
   * @param serverNanos the round trips to the other servers, if any write had to wait at an owner
   */
  record Look(List<NodeSpeed> nodes, Map<String, Long> serverNanos) {
    static final Look NONE = new Look(List.of(), Map.of());
  }

  /** A disk or a link, and how long one use of it takes. */
  private record Suspect(Cause cause, long nanos, String sentence) {
    Verdict verdict() {
      return new Verdict(cause, sentence);
    }
  }

  private static final Comparator<Suspect> SLOWEST_FIRST =
      Comparator.comparingLong(Suspect::nanos).reversed();

  private final long thresholdNanos;
  private final Stalls stalls;

  /** What is slow on several nodes, so that no majority can go round it. Slowest first. */
  private final List<Suspect> common = new ArrayList<>();

  /** The slowest of each kind, which delays only what happens to need that node. */
  private final List<Suspect> lone = new ArrayList<>();

  /** The links to other servers, any of which may own a contended znode. Slowest first. */
  private final List<Suspect> owners = new ArrayList<>();

  Blame(List<Look> looks, Stalls stalls, long thresholdNanos) {
    this.thresholdNanos = thresholdNanos;
    this.stalls = stalls;
    for (Look look : looks) {
      suspect(look.nodes, Blame::diskOf);
      suspect(look.nodes, Blame::linkTo);
      suspect(look.nodes, Blame::linksOf);
      look.serverNanos.forEach((server, nanos) -> owners.add(linkToServer(server, nanos)));
    }
    owners.sort(SLOWEST_FIRST);
    common.sort(SLOWEST_FIRST);
    lone.sort(SLOWEST_FIRST);
  }

  private void suspect(List<NodeSpeed> nodes, Function<NodeSpeed, Suspect> part) {
    List<Suspect> all = nodes.stream().map(part).sorted(SLOWEST_FIRST).toList();
    if (!all.isEmpty()) {
      Suspect worst = all.getFirst();
      long alike = all.stream().filter(it -> 2 * it.nanos >= worst.nanos).count();
      String rest = alike == 1 ? "" : " So it is with %d of %d nodes.".formatted(alike, all.size());
      lone.add(new Suspect(worst.cause, worst.nanos, worst.sentence + rest));
      long secondNanos = all.get(Math.min(1, all.size() - 1)).nanos;
      common.add(new Suspect(worst.cause, secondNanos, worst.sentence + rest));
    }
  }

  private static Suspect diskOf(NodeSpeed node) {
    return of(Cause.DISK, node.syncMicros(), "The store node %s takes %d ms to sync.", node);
  }

  private static Suspect linkTo(NodeSpeed node) {
    String form = "The store node %s takes %d ms to answer this server's ping.";
    return of(Cause.LINK, node.answerMicros(), form, node);
  }

  private static Suspect linkToServer(String address, long nanos) {
    return new Suspect(
        Cause.LINK,
        nanos,
        "Writes of a contended znode go to one server, and a round trip to %s takes %s."
            .formatted(address, millis(nanos)));
  }

  private static Suspect linksOf(NodeSpeed node) {
    String form = "The store node %s has a round trip of %d ms to the other voters.";
    return of(Cause.LINK, node.roundTripMicros(), form, node);
  }

  private static Suspect of(Cause cause, long micros, String form, NodeSpeed node) {
    return new Suspect(cause, micros * 1000, form.formatted(node.address(), micros / 1000));
  }

  Verdict of(Stopwatch times) {
    Stage longest = times.longest();
    if (longest == Stage.LIMIT) {
      return new Verdict(Cause.LIMIT, "A limit held it back. 'signalbox limit list' shows them.");
    } else if (longest == Stage.SEND) {
      return new Verdict(Cause.CLIENT, "Its client was slow to read its replies.");
    }
    long total = times.totalNanos() - times.nanos(Stage.LIMIT);
    long paused = stalls.pausedNanos(times);
    if (2 * paused >= total) {
      return new Verdict(
          Cause.PAUSE, "This server's process stood still for about " + millis(paused) + ".");
    }
    long served = total - times.nanos(Stage.QUEUE) - times.nanos(Stage.ADMISSION);
    long stalled = stalls.stalledNanos(times);
    Optional<Suspect> hardware =
        Stream.concat(common.stream(), owners.stream().filter(_ -> longest == Stage.CONTENTION))
            .filter(it -> explains(it, longest, served, total))
            .findFirst();
    if (hardware.isPresent()) {
      return hardware.get().verdict();
    } else if (2 * stalled >= total) {
      return ofStore(longest, stalled, "This server could commit nothing for " + millis(stalled));
    }
    return switch (longest) {
      case CONTENTION ->
          new Verdict(Cause.CONTENTION, "Other sessions were writing the same znode.");
      case QUEUE -> new Verdict(Cause.CLIENT, "It waited behind its session's earlier requests.");
      case ADMISSION -> new Verdict(Cause.OVERLOAD, "The server had more writes than it can take.");
      case HEARTBEAT ->
          ofStore(longest, served, "The store took long over its session's heartbeat");
      case READ -> ofStore(longest, served, "The store took long to read it");
      case EVENTS -> ofStore(longest, served, "The events ahead of its reply took long to come");
      default -> ofStore(longest, served, "The store took long to commit it");
    };
  }

  /** Hardware that makes every write slow is also to blame for what queues or collides. */
  private boolean explains(Suspect suspect, Stage longest, long servedNanos, long totalNanos) {
    boolean slowsAll = slowsAll(suspect);
    return longest == Stage.CONTENTION
        ? slowsAll
        : TRIPS * suspect.nanos >= (slowsAll ? servedNanos : totalNanos);
  }

  private boolean slowsAll(Suspect suspect) {
    return 2 * suspect.nanos >= thresholdNanos;
  }

  private Verdict ofStore(Stage longest, long nanos, String otherwise) {
    // Such hardware also makes the store change its leader, which takes more than a few trips.
    return Stream.concat(
            lone.stream()
                .filter(it -> TRIPS * it.nanos >= nanos)
                .filter(it -> it.cause == Cause.LINK || longest != Stage.READ),
            common.stream().filter(it -> slowsAll(it) && longest != Stage.READ))
        .findFirst()
        .map(Suspect::verdict)
        .orElse(
            new Verdict(
                Cause.STORE,
                otherwise + (lone.isEmpty() ? "." : ", and no disk or link explains that.")));
  }

  private static String millis(long nanos) {
    return nanos / 1_000_000 + " ms";
  }
}
