package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.order.Headroom;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link StoreStatus} for a terminal. Nodes count from one. */
final class StatusText {
  private final StoreStatus status;
  private final List<List<String>> rows = new ArrayList<>();

  StatusText(StoreStatus status) {
    this.status = status;
  }

  String render() {
    rows.add(
        List.of(
            "node",
            "address",
            "zone",
            "version",
            "order log",
            "partitions",
            "data",
            "fsync",
            "lag",
            "state"));
    status
        .view()
        .ifPresent(view -> view.layout().members().forEach(member -> addRow(view, member)));
    Stream<Address> others =
        status.view().isPresent()
            ? status.strangers().map(report -> report.self().address()).distinct()
            : Stream.concat(
                    status.seeds().stream(), status.strangers().map(it -> it.self().address()))
                .distinct();
    others.forEach(
        it ->
            rows.add(List.of("", it.toString(), "", "", "", "", "", "", "", status.describe(it))));
    return table() + "\n" + summary().collect(Collectors.joining("\n", "", "\n"));
  }

  private void addRow(GossipView view, Member member) {
    int node = member.id();
    Optional<Report> report = view.report(node);
    rows.add(
        List.of(
            Integer.toString(node + 1),
            member.address().toString(),
            member.zone(),
            report.map(it -> it.release().version()).orElse(""),
            role(view, node),
            partitions(view, node),
            report.map(it -> (it.data().usedBytes() >> 20) + " MB").orElse(""),
            report
                .map(
                    it ->
                        String.format(
                            Locale.ROOT,
                            "%.1f ms",
                            Math.max(it.order().syncMicros(), it.data().syncMicros()) / 1e3))
                .orElse(""),
            report.map(it -> lag(view, it.data().appliedRound())).orElse(""),
            status.describe(node)
                + (member.leaving() ? ", leaving" : "")
                + (view.order(node).hangs() || view.data(node).hangs() ? ", disk hangs" : "")
                + (view.data(node).memoryIsFull() ? ", memory full" : "")
                + (view.data(node).diskIsFull() ? ", disk nearly full" : "")));
  }

  private static String role(GossipView view, int node) {
    if (!view.layout().voters().contains(node)) {
      return "learner";
    }
    return (view.leader().equals(Optional.of(node))
            ? "leader, term " + view.order(node).term()
            : "follower")
        + (view.hasSlowDisk(node) ? ", slow disk" : "")
        + (view.hasSlowLinks(node) ? ", slow links" : "");
  }

  private static String partitions(GossipView view, int node) {
    List<Placement> placements = view.layout().placements();
    long held = placements.stream().filter(it -> it.replicas().contains(node)).count();
    int[] incoming =
        IntStream.range(0, placements.size())
            .filter(it -> placements.get(it).incoming().contains(node))
            .filter(it -> !placements.get(it).replicas().contains(node))
            .toArray();
    long copied =
        IntStream.of(incoming)
            .filter(it -> view.data(node).roundOf(it) != Report.Data.ABSENT)
            .count();
    return held
        + (incoming.length == 0 ? "" : ", copied %d of %d more".formatted(copied, incoming.length));
  }

  private static String lag(GossipView view, long round) {
    // Reports are not made at one instant, so less than a whole period proves nothing.
    long periods = Rounds.period(view.highestRound()) - Rounds.period(round) - 1;
    return round == 0 || periods <= 0
        ? ""
        : "over " + Rounds.PERIOD.multipliedBy(periods).toSeconds() + " s";
  }

  private Stream<String> summary() {
    if (status.answerCount() == 0) {
      return Stream.of("Could not ask: no store node answered.");
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (Math.max(-1, status.survivableFailures())) {
          case -1 -> "The store is NOT serving.";
          case 0 -> "The store is serving, but CANNOT survive one more failure.";
          case 1 -> "The store is serving, and can survive the failure of any one node.";
          default -> "The store is serving, and can survive the failure of any two nodes.";
        });
    status.lostPartitions().ifPresent(lines::add);
    status.view().ifPresent(view -> describeLayout(view, lines));
    return lines.stream();
  }

  private void describeLayout(GossipView view, List<String> lines) {
    List<Member> members = view.layout().members();
    if (!status.fatalZones().isEmpty()) {
      lines.add(
          "WARNING: losing zone %s would stop it. Give it nodes in at least three zones."
              .formatted(String.join(" or ", status.fatalZones())));
    } else if (members.stream().anyMatch(member -> !member.zone().isEmpty())) {
      lines.add("Its layout can survive the loss of any one zone.");
    }
    int copies = view.layout().fewestCopies();
    if (copies > 1) {
      lines.add(
          copies == view.layout().copies()
              ? "It keeps %d copies of everything.".formatted(copies)
              : "It is changing from %d copies to %d.".formatted(copies, view.layout().copies()));
    }
    int wantedVoters = view.layout().redundancy().voters();
    if (wantedVoters > view.layout().copies()) {
      if (view.layout().electorate().voterSets().getFirst().size() >= wantedVoters) {
        lines.add("Five nodes vote, so a node can return from a loss of power while one is down.");
      } else if (view.wantedVoters().size() < wantedVoters) {
        lines.add("Five nodes will vote, once it has five that answer.");
      }
    }
    lines.add(describeFormat(view));
    for (List<Integer> pair : status.unlinkedVoters()) {
      lines.add(
          "WARNING: nodes %d and %d do not reach each other. See to the network between them."
              .formatted(pair.getFirst() + 1, pair.getLast() + 1));
    }
    if (view.isFull()) {
      lines.add("WARNING: it is full, and refuses whatever would make it grow.");
    }
    if (Headroom.isPastThirdMark(view)) {
      lines.add("WARNING: it is " + Headroom.REFUSAL + ".");
    }
    if (view.leadersLog().isFull()) {
      lines.add("Its order log is full until most replicas of every partition write a checkpoint.");
    }
    if (status.partitionsToMove() > 0) {
      lines.add(
          "It is moving %d of its %d partitions."
              .formatted(status.partitionsToMove(), view.layout().partitions()));
    }
    view.objectionToMoving()
        .ifPresent(it -> lines.add("WARNING: the move waits, since " + it + "."));
    if (!view.hasWantedVoters()) {
      lines.add("It is changing the voters of its order log.");
    }
  }

  private static String describeFormat(GossipView view) {
    int format = view.layout().format();
    boolean isUpgrading =
        view.reports().values().stream().anyMatch(it -> it.release().newestFormat() > format);
    return "It uses the format of Signalbox %s.".formatted(Release.nameOf(format))
        + (isUpgrading ? " An upgrade is not confirmed yet: see 'signalbox upgrade'." : "");
  }

  /** A column that is empty in every row is left out. */
  private String table() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < row.size(); i++) {
        int column = i;
        if (rows.stream().skip(1).anyMatch(each -> !each.get(column).isEmpty())) {
          int width = rows.stream().mapToInt(each -> each.get(column).length()).max().orElseThrow();
          line.append(row.get(i)).repeat(' ', width + 2 - row.get(i).length());
        }
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
