package io.signalbox.cli.console;

import io.signalbox.cli.inspect.HealthJudge;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.report.Past;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Turns one look at a cluster into a point, and into events for what differs from its past. */
final class Chronicle {
  private final long nowMillis;
  private final Map<String, String> states = new HashMap<>();
  private final List<Past.Event> events = new ArrayList<>();

  Chronicle(Past past, long nowMillis) {
    this.nowMillis = nowMillis;
    past.events().forEach(it -> states.put(it.subject(), it.state()));
  }

  void noteHealth(HealthJudge.Verdict verdict) {
    String text = verdict.headline() + " " + String.join(" ", verdict.facts());
    note("health", verdict.headline(), word(verdict.tone()), text);
  }

  /**
   * @param sinceMillis how long ago the last look was
   */
  void noteServers(Overview overview, long sinceMillis) {
    for (Overview.Server server : overview.servers()) {
      String subject = "The server " + server.name();
      if (server.uptimeMillis() < sinceMillis) {
        String text = subject + " has started, with version " + server.version() + ".";
        events.add(new Past.Event(nowMillis, subject, "is serving", "plain", text));
        states.put(subject, "is serving");
      }
      noteState(subject, stateOf(server.state()), server.state() == ServerReport.State.SERVING);
    }
    overview.missing().forEach(name -> noteState("The server " + name, "is missing", false));
  }

  private static String stateOf(ServerReport.State state) {
    return switch (state) {
      case SERVING -> "is serving";
      case DRAINING -> "is draining";
      case LOADING -> "waits for an import";
      case WITHOUT_STORE -> "has lost the store";
    };
  }

  void noteStore(StoreSummary store) {
    for (StoreSummary.Node node : store.nodes()) {
      String subject = "The store node " + node.address();
      String trouble = node.dataBytes().isPresent() ? "is behind" : "does not answer";
      noteState(subject, node.hasCaughtUp() ? "has caught up" : trouble, node.hasCaughtUp());
      if (node.role().equals("leader")) {
        note("leader", node.address(), "plain", subject + " leads.");
      }
    }
  }

  /** It names none, since a path may be hidden from whoever looks later. */
  void noteRestrictions(Answers.Restrictions rules) {
    int limits = rules.limits().size();
    int bans = rules.bans().size();
    if (limits + bans > 0 || states.containsKey("rules")) {
      long newest = rules.limits().stream().mapToLong(it -> it.since()).max().orElse(0);
      long ends = rules.bans().stream().mapToLong(it -> it.untilMillis()).sum();
      note(
          "rules",
          List.of(limits, bans, newest, ends).toString(),
          "plain",
          "Limits or bans have changed. Limits now: %d. Bans now: %d.".formatted(limits, bans));
    }
  }

  private void noteState(String subject, String state, boolean isWell) {
    note(subject, state, isWell ? "good" : "warn", subject + " " + state + ".");
  }

  /** That something is well is news only after it was not. */
  private void note(String subject, String state, String tone, String text) {
    String last = states.put(subject, state);
    if (last == null ? !tone.equals("good") : !last.equals(state)) {
      events.add(new Past.Event(nowMillis, subject, state, tone, text));
    }
  }

  Past with(Overview overview) {
    Overview.Traffic writes = overview.writes();
    Overview.Traffic reads = overview.reads();
    Past.Point point =
        new Past.Point(
            nowMillis,
            (float) writes.perSecond(),
            (float) reads.perSecond(),
            (float) writes.p50Millis(),
            (float) writes.p99Millis(),
            (float) reads.p50Millis(),
            (float) reads.p99Millis());
    return new Past(List.of(point), List.copyOf(events));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
