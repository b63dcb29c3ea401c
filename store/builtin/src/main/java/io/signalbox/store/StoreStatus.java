package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.Capacities;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a store stands, from one report of each node that answers. Immutable. */
public final class StoreStatus {
  private final long clusterId;
  private final List<Address> seeds;
  private final List<Report> all;

  /** The addresses at which a question was neither answered nor refused. */
  private final Set<Address> unheard;

  /** Empty if no node that answers belongs to a store. */
  private final Optional<GossipView> view;

  /** What an operator most needs to know. */
  public enum Health {
    /** It serves, and would go on serving if any one node failed. */
    REDUNDANT,
    /** It serves, but some failure of one node would stop it. */
    FRAGILE,
    UNAVAILABLE
  }

  StoreStatus(
      long clusterId,
      Optional<Layout> layout,
      List<Address> seeds,
      List<Report> reports,
      List<Message.Capacity> heard,
      Set<Address> unheard) {
    this.clusterId = clusterId;
    this.seeds = seeds;
    this.all = reports;
    this.unheard = unheard;
    Map<Integer, Report> members = new TreeMap<>();
    for (Report report : reports) {
      if (report.clusterId() == clusterId
          && layout.flatMap(it -> it.member(report.self().id())).isPresent()) {
        members.merge(
            report.self().id(),
            report,
            (one, next) -> layout.get().places(one.self()) ? one : next);
      }
    }
    Capacities capacities = Capacities.of(heard, members.keySet());
    this.view =
        layout.map(
            it ->
                new GossipView(
                    it,
                    members,
                    0,
                    List.of(),
                    List.of(),
                    capacities,
                    List.of(),
                    Long.MAX_VALUE,
                    Map.of()));
  }

  /** The layout and its members' reports, unless no node that answers belongs to a store. */
  public Optional<GossipView> view() {
    return view;
  }

  /** How many nodes have answered, whatever they belong to. */
  public int answerCount() {
    return (int) all.stream().map(report -> report.self().address()).distinct().count();
  }

  /** The id of the member that has this address, by the layout or by its own word. */
  public Optional<Integer> nodeAt(Address address) {
    return view.flatMap(
        it ->
            it.reports().values().stream()
                .map(Report::self)
                .filter(member -> member.address().equals(address))
                .findAny()
                .or(() -> it.layout().memberAt(address))
                .map(Member::id));
  }

  public Optional<Integer> leader() {
    return view.flatMap(GossipView::leader);
  }

  public Health health() {
    int spare = survivableFailures();
    return spare < 0 ? Health.UNAVAILABLE : spare == 0 ? Health.FRAGILE : Health.REDUNDANT;
  }

  /**
   * Whether a quorum of the voters has neither answered nor refused. They may be dead, or else they
   * serve, and it is the asker that is cut off with the others.
   */
  public boolean mayServeUnseen() {
    return view.isPresent()
        && layout()
            .electorate()
            .isQuorum(
                node ->
                    view.get().isSilent(node)
                        && unheard.contains(layout().member(node).orElseThrow().address()));
  }

  /** How many more nodes may fail, whichever they are. Negative if it does not serve now. */
  public int survivableFailures() {
    if (leader().filter(it -> !says(it, Report.OUT_OF_REACH)).isEmpty()
        || view.orElseThrow().leadersLog().isFull()) {
      return -1;
    }
    Layout layout = layout();
    int spare =
        layout.electorate().voterSets().stream().mapToInt(this::spareVoters).min().orElseThrow();
    // Until five new replicas have checkpoints, a write may be on only two of the three old ones.
    spare = Math.min(spare, layout.fewestCopies() / 2);
    // Beside a disk that is nearly full, the next failure would make the store refuse writes.
    boolean isFull = view.get().isFull();
    IntPredicate hasRoom = node -> isFull || !view.get().data(node).diskIsFull();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int number = partition;
      List<Integer> replicas = layout.replicas(partition);
      int serving = spare(replicas, hasRoom.and(node -> serves(node, number) && hasCaughtUp(node)));
      // A replica that is catching up logs new writes all the same, and one is enough to read from.
      // One that is cut off need not fall behind, since the log may be waiting for it.
      boolean getsBy =
          spare(replicas, node -> logs(node) && hears(leader().orElseThrow(), node)) >= 0
              && replicas.stream().anyMatch(node -> serves(node, number));
      spare = Math.min(spare, getsBy ? Math.max(0, serving) : -1);
    }
    return spare;
  }

  /**
   * Why the node at this address must not stop now. It may if the store would serve without it,
   * from nodes that have caught up. That is for one node: two that ask at once may both be told
   * yes.
   */
  public Optional<String> objectionToStopping(Address address) {
    if (view.isEmpty()) {
      return Optional.of("it is not known how the store stands");
    }
    if (!(nodeAt(address).orElse(null) instanceof Integer node)
        || layout().ids().stream().noneMatch(it -> hears(it, node))) {
      // A node that refuses connections is down. Only a quorum can say that a silent one is out.
      boolean isKnown =
          layout().electorate().isQuorum(it -> !view.get().isSilent(it))
              || !(unheard.contains(address) || mayServeUnseen());
      return Optional.of("too few nodes can be asked from here to tell whether it is needed")
          .filter(_ -> !isKnown);
    }
    if (health() == Health.UNAVAILABLE) {
      return Optional.of("the store is not serving");
    }
    boolean isFull = view.get().isFull();
    IntPredicate stays = it -> it != node && hasCaughtUp(it);
    IntPredicate staysWithRoom = stays.and(it -> isFull || !view.get().data(it).diskIsFull());
    for (List<Integer> voters : layout().electorate().voterSets()) {
      IntPredicate counts = stays.and(it -> !isOutOfReach(it));
      if (voters.contains(node)
          && mostLinked(voters.stream().filter(counts::test).toList()) < Layout.majority(voters)) {
        return Optional.of("the order log needs its vote" + lack(voters, node, counts));
      }
    }
    for (int partition = 0; partition < layout().partitions(); partition++) {
      int number = partition;
      Placement placement = layout().placements().get(partition);
      IntPredicate counts = staysWithRoom.and(it -> serves(it, number));
      if (placement.replicas().contains(node) && spare(placement.replicas(), counts) < 0) {
        return Optional.of("some data needs its copy" + lack(placement.replicas(), node, counts));
      } else if (placement.outgoing().contains(node) && spare(placement.outgoing(), stays) < 0) {
        return Optional.of("some data that is moving needs its copy");
      }
    }
    return Optional.empty();
  }

  /** Whether the node is stopping or down, or has yet to rejoin since it started. */
  public boolean isRestarting(Address address) {
    return reportAt(address)
        .filter(it -> it.order().isJoined() && !it.obstacle().equals(Report.STOPPING))
        .isEmpty();
  }

  /** Names a node that could otherwise stand in. */
  private String lack(List<Integer> nodes, int asker, IntPredicate counts) {
    for (int node : nodes) {
      if (node != asker && !counts.test(node)) {
        String state = describe(node);
        return ", and cannot count on node %d (%s)"
            .formatted(node + 1, state.equals("serving") ? "short of disk, or loading" : state);
      }
    }
    return nodes.size() < 3
        ? ", having too few nodes"
        : ", since the others are cut from each other";
  }

  private int spareVoters(List<Integer> voters) {
    List<Integer> voting = voters.stream().filter(this::votes).toList();
    // A leader can do without the links between its followers, but they need those to replace it.
    int spare = Math.max(0, mostLinked(voting) - Layout.majority(voters));
    // A server needs a majority of the voters for a fresh read, and each may lack another one.
    IntPredicate someReach = node -> votes(node) && !says(node, Report.OUT_OF_REACH);
    IntPredicate allReach = node -> votes(node) && !isOutOfReach(node);
    spare = Math.min(spare, spare(voters, someReach));
    return Math.min(spare, Math.max(0, spare(voters, allReach)));
  }

  /**
   * What to tell the operator if no node that answers can bring some partition up to date, or take
   * it back to before a lost write. Force does not help then: to go on would leave holes all over
   * the tree.
   */
  public Optional<String> lostPartitions() {
    List<Report> reports = view.stream().flatMap(it -> it.reports().values().stream()).toList();
    if (reports.isEmpty() || reports.stream().anyMatch(it -> it.data().equals(Report.Data.NONE))) {
      return Optional.empty();
    } else if (view.orElseThrow().hasOnlyUnorderedData()) {
      return Optional.of(
              "No node that answers has a usable order log, and force-rejoin cannot make one. Start a"
                  + " node on a disk that has it, or restore a backup.")
          .filter(_ -> reports.stream().noneMatch(it -> it.order().equals(Report.Order.NONE)));
    }
    long baseRound =
        Collections.max(reports, Comparator.comparingLong(it -> it.order().lastRound()))
            .order()
            .baseRound();
    long lost =
        IntStream.range(0, layout().partitions())
            .filter(
                partition -> reports.stream().noneMatch(it -> hasCopy(it, partition, baseRound)))
            .count();
    if (lost > 0) {
      return Optional.of(noCopy(lost, ""));
    }
    return reports.stream()
        .map(Report::data)
        .filter(it -> it.obstacle().equals(Report.Data.LACKS_WRITES))
        .map(it -> view.orElseThrow().partitionsWithNoCopyBefore(it.appliedRound() + 1))
        .filter(count -> count > 0 && health() == Health.UNAVAILABLE)
        .findFirst()
        .map(count -> noCopy(count, " from before the writes that are missing"));
  }

  private String noCopy(long partitions, String ofWhen) {
    return ("No node that answers has a usable copy of %d of the %d partitions%s, and force-rejoin"
            + " cannot make one. Start a node on a disk that has them, or restore a backup.")
        .formatted(partitions, layout().partitions(), ofWhen);
  }

  /** A copy is of use only with all the order log since. */
  private static boolean hasCopy(Report report, int partition, long baseRound) {
    Report.Data data = report.data();
    return report.order().lastRound() >= baseRound
        && (data.roundOf(partition) != Report.Data.ABSENT
            || data.fileRound(partition) >= Math.max(1, report.order().baseRound()));
  }

  /** See {@link Planner#fatalZones}. */
  public List<String> fatalZones() {
    return Planner.fatalZones(layout());
  }

  /** Whether the node follows the order log, and has all its partitions durably up to date. */
  public boolean hasCaughtUp(int node) {
    return votes(node)
        && view.orElseThrow().data(node).obstacle().isEmpty()
        && periodsBehind(view.orElseThrow().data(node).durableRound()) <= 1
        && (says(node, "") || isOutOfReach(node));
  }

  /** Whether servers can use every voter, as far as the voters can tell. */
  public boolean allAreInReach() {
    return view.isPresent() && layout().voters().stream().noneMatch(this::isOutOfReach);
  }

  public boolean allHaveCaughtUp() {
    return view.isPresent()
        && layout().ids().stream().allMatch(this::hasCaughtUp)
        && unlinkedVoters().isEmpty();
  }

  /** The pairs of voters that both run, and yet do not get each other's messages. */
  List<List<Integer>> unlinkedVoters() {
    List<Integer> voting = layout().voters().stream().filter(this::votes).toList();
    return voting.stream()
        .flatMap(
            one ->
                voting.stream()
                    .filter(other -> one < other && !areLinked(one, other))
                    .map(other -> List.of(one, other)))
        .toList();
  }

  /** How many partitions are moving, or have yet to. */
  public int partitionsToMove() {
    Layout layout = layout();
    List<List<Integer>> wanted = view.orElseThrow().wantedReplicas();
    return (int)
        IntStream.range(0, layout.partitions())
            .filter(it -> !layout.placements().get(it).equals(Placement.on(wanted.get(it))))
            .count();
  }

  /** Whether everything is where it should be, and no node is coming or going. */
  public boolean isBalanced() {
    return view.isPresent()
        && partitionsToMove() == 0
        && view.get().hasWantedVoters()
        && layout().members().stream().noneMatch(Member::leaving)
        && strangers().noneMatch(report -> report.joining() != 0);
  }

  /** In a few words, the first thing that keeps a node from taking part, or else "serving". */
  public String describe(int node) {
    Optional<Report> found =
        view.flatMap(it -> it.report(node))
            .or(
                () ->
                    view.flatMap(it -> it.layout().member(node))
                        .flatMap(it -> reportAt(it.address())));
    return found.map(this::describe).orElse("no answer");
  }

  /** The same for whichever node has this address, even one that is no member yet. */
  public String describe(Address address) {
    return reportAt(address).map(this::describe).orElse("no answer");
  }

  /** How far a round is behind the newest. It is told in whole periods, so less reads as zero. */
  public Duration lagOf(long round) {
    return Rounds.PERIOD.multipliedBy(Math.max(0, periodsBehind(round) - 1));
  }

  /** A table for a terminal, and what it comes to. */
  public String render() {
    return new StatusText(this).render();
  }

  Layout layout() {
    return view.orElseThrow().layout();
  }

  List<Address> seeds() {
    return seeds;
  }

  /** The nodes that answer and are no members. */
  Stream<Report> strangers() {
    return all.stream()
        .filter(report -> view.filter(it -> it.reports().containsValue(report)).isEmpty())
        .filter(
            report -> view.flatMap(it -> it.layout().memberAt(report.self().address())).isEmpty());
  }

  private String describe(Report report) {
    int node = report.self().id();
    if (!report.obstacle().isEmpty()) {
      return report.obstacle();
    } else if (view.flatMap(it -> it.report(node)).filter(report::equals).isEmpty()) {
      return report.clusterId() == clusterId ? "not a member" : "belongs to another cluster";
    } else if (!report.order().isJoined()) {
      return "rejoining: " + report.order().obstacle();
    } else if (!report.data().obstacle().isEmpty()) {
      return "catching up: " + report.data().obstacle();
    }
    return hasCaughtUp(node) ? "serving" : "behind: catching up, or cut off";
  }

  private Optional<Report> reportAt(Address address) {
    return all.stream().filter(report -> report.self().address().equals(address)).findAny();
  }

  private static int spare(List<Integer> nodes, IntPredicate works) {
    return (int) nodes.stream().filter(works::test).count() - Layout.majority(nodes);
  }

  /** The size of the largest group of these few nodes in which each is linked with every other. */
  private int mostLinked(List<Integer> nodes) {
    if (nodes.isEmpty()) {
      return 0;
    }
    List<Integer> rest = nodes.subList(1, nodes.size());
    List<Integer> linked = rest.stream().filter(it -> areLinked(nodes.getFirst(), it)).toList();
    return Math.max(mostLinked(rest), 1 + mostLinked(linked));
  }

  private boolean areLinked(int one, int other) {
    return hears(one, other) && hears(other, one);
  }

  private boolean hears(int node, int other) {
    return view.flatMap(it -> it.report(node)).filter(it -> it.hears().contains(other)).isPresent();
  }

  private boolean isOutOfReach(int node) {
    return says(node, Report.OUT_OF_REACH) || says(node, Report.PARTLY_OUT_OF_REACH);
  }

  private boolean says(int node, String obstacle) {
    return view.flatMap(it -> it.report(node))
        .filter(it -> it.obstacle().equals(obstacle))
        .isPresent();
  }

  private boolean runs(int node) {
    return view.flatMap(it -> it.report(node))
        .filter(
            report ->
                periodsBehind(report.order().lastRound()) <= 1 && report.order().lastRound() > 0)
        .isPresent();
  }

  private boolean logs(int node) {
    return runs(node) && !view.orElseThrow().data(node).cannotLog();
  }

  private boolean votes(int node) {
    return runs(node) && view.orElseThrow().order(node).votes();
  }

  private boolean serves(int node, int partition) {
    Report.Data data = view.orElseThrow().data(node);
    return logs(node)
        && data.roundOf(partition) != Report.Data.ABSENT
        && periodsBehind(data.appliedRound()) <= 1;
  }

  private long periodsBehind(long round) {
    return view.map(it -> it.periodsBehind(round)).orElse(0L);
  }
}
