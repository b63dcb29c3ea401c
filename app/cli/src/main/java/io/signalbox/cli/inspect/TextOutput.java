package io.signalbox.cli.inspect;

import io.signalbox.cli.common.Table;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Each answer as a terminal shows it: a sentence, and then its tables. */
public final class TextOutput {
  private static final String UNKNOWN = "-";
  private static final int MAX_HOT_PATHS = 10;

  private TextOutput() {}

  /** How many servers serve, and a line for each that does not. */
  public static String ofServers(Overview overview) {
    if (overview.tree().isEmpty()) {
      return "Could not read from the store which servers there are.\n";
    } else if (overview.expected() == 0) {
      return "The cluster has no servers.\n";
    }
    StringBuilder text = new StringBuilder(ofServing(overview) + "\n");
    for (Overview.Server server : overview.servers()) {
      if (server.state() != ServerReport.State.SERVING) {
        text.append(
            "The server %s does not serve: %s.\n".formatted(server.name(), word(server.state())));
      }
    }
    for (String peer : overview.unanswered()) {
      text.append("Could not ask the server whose peer port is %s.\n".formatted(peer));
    }
    for (String name : overview.missing()) {
      text.append(
          ("The server %s is MISSING: it is down, or cut off from the store. If it is gone for"
                  + " good, run 'signalbox forget %s'.\n")
              .formatted(name, name));
    }
    return text.toString();
  }

  /** A server that could not be asked may well serve. */
  static String ofServing(Overview overview) {
    return "%d of %s %s %s."
        .formatted(
            overview.serving(),
            count(overview.expected(), "server"),
            overview.serving() == 1 || overview.expected() == 1 ? "is" : "are",
            overview.unanswered().isEmpty() ? "serving" : "known to be serving");
  }

  /** Empty unless limits have held requests back. */
  static Optional<String> ofDelays(Overview overview) {
    Overview.Traffic delays = overview.delays();
    return delays.perSecond() == 0
        ? Optional.empty()
        : Optional.of(
            "Limits hold back %s a second, by up to %s (p99). The latencies leave that wait out."
                .formatted(
                    count((long) Math.ceil(delays.perSecond()), "request"),
                    span(delays.p99Millis())));
  }

  static String span(double millis) {
    return millis < 1000 ? "%.0f ms".formatted(millis) : "%.1f s".formatted(millis / 1000);
  }

  static String caveat(boolean isGuess) {
    return isGuess
        ? "No known recipe names its nodes so. If they are a lock's or an election's, this is its order.\n"
        : "";
  }

  static String of(Overview overview, StoreSummary store) {
    StringBuilder text = new StringBuilder(ofServers(overview) + store.verdict() + "\n");
    for (StoreSummary.Node node : store.nodesOut()) {
      text.append(
          "The store node %d at %s is OUT: %s.\n"
              .formatted(node.number(), node.address(), node.state()));
    }
    ofDelays(overview).ifPresent(it -> text.append(it).append('\n'));
    return text + ofLoad(overview);
  }

  private static String ofLoad(Overview overview) {
    Table servers =
        new Table(
            "SERVER",
            "STATE",
            "VERSION",
            "UP",
            "CLIENTS",
            "WAITING",
            "WRITES/S",
            "P99",
            "READS/S",
            "P99");
    for (Overview.Server server : overview.servers()) {
      servers.add(
          server.name(),
          word(server.state()),
          server.version(),
          age(server.uptimeMillis()),
          server.connections(),
          server.outstanding(),
          Math.round(server.writes().perSecond()),
          p99(server.writes()),
          Math.round(server.reads().perSecond()),
          p99(server.reads()));
    }
    Table hot = new Table("WRITES/S", "READS/S", "PATH");
    overview.hotPaths().stream()
        .limit(MAX_HOT_PATHS)
        .forEach(it -> hot.add(Math.round(it.writes()), Math.round(it.reads()), it.path()));
    return "The tree has %d nodes, %d of them ephemeral. It gets %.0f writes and %.0f reads a second.\n"
            .formatted(
                overview.tree().orElseThrow().nodes(),
                overview.tree().orElseThrow().ephemerals(),
                overview.writes().perSecond(),
                overview.reads().perSecond())
        + servers
        + hot;
  }

  static String of(Answers.Lock lock) {
    if (lock.count() == 0) {
      return "Nobody holds " + lock.path() + ": it has no children.";
    }
    Table table = new Table("STATE", "AGE", "SESSION", "CLIENT", "USER", "SERVER", "NODE", "CZXID");
    for (Answers.Contender each : lock.contenders()) {
      table.add(
          (each.holds() ? "holds" : "waits") + (each.isEnding() ? ", ending" : ""),
          each.ageMillis().map(TextOutput::age).orElse(UNKNOWN),
          each.session().orElse("none: not ephemeral"),
          each.connection().map(Answers.Connection::address).orElse(UNKNOWN),
          each.connection().flatMap(TextOutput::users).orElse(UNKNOWN),
          each.connection().map(Answers.Connection::server).orElse(UNKNOWN),
          Paths.name(each.path()),
          each.czxid().orElse(UNKNOWN));
    }
    return "%s has %s%s.\n"
            .formatted(
                lock.path(),
                count(lock.count(), "contender"),
                lock.holders() > 1 ? ", of which " + lock.holders() + " hold it" : "")
        + caveat(lock.isGuess())
        + table
        + rest(lock.count(), lock.contenders().size());
  }

  static String of(Answers.Session session) {
    Table facts = new Table("CLIENT", "USER", "SERVER", "CONNECTED", "SILENT", "WAITING");
    session
        .connection()
        .ifPresent(
            it ->
                facts.add(
                    it.address(),
                    users(it).orElse(UNKNOWN),
                    it.server(),
                    age(it.connectedMillis()),
                    age(it.silentMillis()),
                    it.outstanding()));
    Table ephemerals = new Table("EPHEMERAL");
    session.ephemerals().forEach(ephemerals::add);
    Table watches = new Table("WATCH", "PATH");
    session.watches().forEach(watch -> watches.add(word(watch.kind()), watch.path()));
    return "Session %s %s. Its timeout is %s, and it owns %s%s.\n"
            .formatted(
                session.id(),
                stateOf(session),
                age(session.timeoutMillis()),
                session.ephemeralCount().isEmpty() ? "more than " : "",
                count(
                    session.ephemeralCount().orElse(session.ephemerals().size()), "ephemeral node"))
        + facts
        + ephemerals
        + rest(session.ephemeralCount().orElse(0), session.ephemerals().size())
        + watches
        + rest(session.watchCount(), session.watches().size());
  }

  private static String stateOf(Answers.Session session) {
    if (!session.isLive()) {
      return "has ended";
    } else if (session.isEvicted()) {
      return "has been evicted, and is left to expire";
    }
    return session.connection().isPresent() ? "is connected" : "has no known connection";
  }

  static String of(Answers.Watchers watchers) {
    Table table = new Table("SESSION", "CLIENT", "USER", "SERVER", "WATCH", "ON");
    for (Answers.Watcher each : watchers.watchers()) {
      for (Watch watch : each.watches()) {
        table.add(
            each.session().orElse("hidden"),
            each.connection().address(),
            users(each.connection()).orElse(UNKNOWN),
            each.connection().server(),
            word(watch.kind()),
            watch.path());
      }
    }
    return "%s is watched by %s%s.\n"
            .formatted(
                watchers.path(),
                count(watchers.count(), "connected session"),
                ofThoseAsked(watchers.unanswered()))
        + table
        + rest(watchers.count(), watchers.watchers().size());
  }

  static String of(Answers.Sessions found) {
    Table table =
        new Table("SESSION", "CLIENT", "USER", "SERVER", "CONNECTED", "WATCHES", "WAITING");
    for (Answers.Found each : found.sessions()) {
      Answers.Connection it = each.connection();
      table.add(
          each.session().orElse("hidden"),
          it.address(),
          users(it).orElse(UNKNOWN),
          it.server(),
          age(it.connectedMillis()),
          each.watchCount(),
          it.outstanding());
    }
    return "Found %s%s.\n"
            .formatted(count(found.count(), "connected session"), ofThoseAsked(found.unanswered()))
        + table
        + rest(found.count(), found.sessions().size());
  }

  private static String ofThoseAsked(List<String> unanswered) {
    return unanswered.isEmpty() ? "" : " on the servers that could be asked";
  }

  static String size(long bytes) {
    int power = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
    return power == 0
        ? bytes + " B"
        : "%.1f %cB".formatted(bytes / Math.pow(1024, power), "kMGTPE".charAt(power - 1));
  }

  static Optional<String> users(Answers.Connection connection) {
    return Optional.of(String.join(",", connection.ids())).filter(ids -> !ids.isEmpty());
  }

  static String rest(long count, int shown) {
    return count > shown ? "and " + (count - shown) + " more\n" : "";
  }

  static String count(long count, String thing) {
    return count + " " + thing + (count == 1 ? "" : "s");
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String p99(Overview.Traffic traffic) {
    return traffic.perSecond() == 0 ? UNKNOWN : "%.1f ms".formatted(traffic.p99Millis());
  }

  private static String age(long millis) {
    Duration age = Duration.ofMillis(millis);
    if (age.toDays() > 0) {
      return "%dd %dh".formatted(age.toDays(), age.toHoursPart());
    } else if (age.toHours() > 0) {
      return "%dh %dm".formatted(age.toHours(), age.toMinutesPart());
    } else if (age.toMinutes() > 0) {
      return "%dm %ds".formatted(age.toMinutes(), age.toSecondsPart());
    }
    return "%.1fs".formatted(millis / 1e3);
  }
}
