package io.signalbox.store.order;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps a node that has just started from voting or acknowledging until it knows all that it may
 * ever have promised. It cannot tell whether its disk is an old copy, and an empty or damaged disk
 * is just a very old one. This is close to the recovery protocol of Viewstamped Replication.
 *
 * <p>It surveys the voters, and takes up their highest term. The most complete of their logs is its
 * <i>floor</i>: from then on it votes only for a log that is at least as complete, and it is
 * <i>joined</i> once its own is. Two things make that floor cover whatever it once acknowledged.
 *
 * <ul>
 *   <li>Enough have answered: all the others, or a majority that are joined. Half of four would not
 *       do. They may have missed a change to three voters, whose majority is the other half.
 *   <li>No old acknowledgement can still help to commit something else. Either the leader has
 *       answered, and so has all that it could be for, or those who answer first move to a new
 *       term.
 * </ul>
 *
 * <p>An only voter has no floor, and more disks may be old than a floor allows for. But the
 * learners know what has committed, so while there is no leader it also waits if they know of more.
 *
 * <p>A node that can prove a {@link CleanStop} has forgotten nothing, and needs no floor. Nor has
 * the heir of a {@link CrashMark}, unless its machine was restored with its memory. So that takes a
 * floor all the same, but from any majority, of which it may be one.
 *
 * <p>A node that an operator forces to go on with less is <i>in doubt</i>: a leader that has its
 * vote may lack committed entries. That lasts until a leader has committed an entry, which is a
 * {@link SignEntry} of a loss if it had such a vote. Meanwhile it vouches for nothing, to peers, to
 * clients or to its own next process. So is a node that finds most voters on {@link OldDisks}.
 */
final class Rejoin {
  /** The leader may merely be the last to answer, and a new term would depose it. */
  private static final int LEADER_PATIENCE_TICKS = 6;

  /** A node that answered once and does not take up the new term in this time has gone. */
  private static final int FENCE_PATIENCE_TICKS = 120;

  /** An heir waits so long for all the voters, since one that is merely late may be leading. */
  private static final int HEIR_PATIENCE_TICKS = 20;

  /** A node in doubt skips so many terms or more, since two logs must never share one. */
  private static final int SKIPPED_TERMS = 10_000;

  private final NodeContext context;
  private final OrderLog log;
  private final Consensus consensus;
  private final long question;
  private final Map<Integer, OrderMessage.SurveyAnswer> answers = new TreeMap<>();

  /** Those whose answers are from their present processes. Any other can only raise the floor. */
  private final Set<Integer> witnesses = new TreeSet<>();

  /** Those that a force gave up, and that have not been heard since. */
  private final Set<Integer> lost = new TreeSet<>();

  private final OldDisks oldDisks = new OldDisks();

  private long ticks;

  private Optional<GossipView> view = Optional.empty();
  private Optional<Position> floor = Optional.empty();

  /** Zero, or a term later than any in which this node can have acknowledged before it started. */
  private int fenceTerm;

  private long fenceTicks;
  private long leaderlessTicks;
  private boolean lacksCommitted;
  private boolean forced;
  private boolean givesUpCommitted;
  private boolean joined;
  private boolean isInDoubt;
  private boolean abandoned;
  private boolean isHeir;

  Rejoin(NodeContext context, OrderLog log, Consensus consensus) {
    this.context = context;
    this.log = log;
    this.consensus = consensus;
    this.question = context.random().nextLong();
  }

  boolean isJoined() {
    return joined;
  }

  boolean isInDoubt() {
    return isInDoubt;
  }

  /** Whether others may rely on its log to have all that this member has acknowledged. */
  boolean vouches() {
    return joined && !isInDoubt;
  }

  /** Its log may once have reached so far, and its disk has less. */
  void noteOldDisk(Position reach) {
    oldDisks.note(context.self(), Optional.of(reach));
  }

  boolean mayHaveLost() {
    return oldDisks.reachOf(context.self()).isPresent() || isInDoubt;
  }

  void setHeir(boolean newIsHeir) {
    isHeir = newIsHeir;
  }

  /** Whether its log has all that this member has promised, and no other disk can claim as much. */
  boolean remembersAll() {
    return vouches() || (isHeir && !isInDoubt && CleanStop.isSpent(log, answers.keySet()));
  }

  Position floor() {
    return floor.orElse(Position.START);
  }

  /** What it is waiting for, in the operator's words. */
  String obstacle() {
    if (joined) {
      return "";
    } else if (floor.isPresent()) {
      return "catching up with the order log";
    } else if (lacksCommitted) {
      return "committed writes are missing, so a voter's disk is an old copy: start it on its newest";
    }
    List<String> silent =
        awaited().filter(it -> !witnesses.contains(it)).map(it -> "node " + (it + 1)).toList();
    return !silent.isEmpty()
        ? "waiting to hear from " + String.join(" and ", silent)
        : hasHeardEnough() || showsNewStore()
            ? "waiting for a leader"
            : "most replicas have lost their logs";
  }

  /**
   * Goes on without these peers, at the risk of losing acknowledged entries. Those that a learner
   * has are given up only once the operator can have seen that they are missing.
   */
  void force(Set<Integer> givenUp) {
    forced = true;
    givesUpCommitted |= lacksCommitted;
    lost.clear();
    lost.addAll(givenUp);
    answers.keySet().removeAll(lost);
    witnesses.removeAll(lost);
  }

  /** Another process has spoken as this node, and may have promised what this one lacks. */
  void beginAgain() {
    consensus.stopPromising();
    consensus.forgetLeader();
    joined = false;
    isHeir = false;
    floor = Optional.empty();
    answers.clear();
    witnesses.clear();
    fenceTerm = 0;
    fenceTicks = 0;
    leaderlessTicks = 0;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** The node is stopping, and must not begin to make promises now. */
  void abandon() {
    abandoned = true;
  }

  /** Every node answers a survey, even while it is rejoining itself. */
  void answer(int node, OrderMessage.Survey survey, boolean redeemed) {
    var answer = answerTo(survey, redeemed);
    Optional<Position> reach = oldDisks.reachOf(context.self());
    context
        .sender()
        .send(
            node, reach.isPresent() ? new OrderMessage.OldDiskAnswer(answer, reach.get()) : answer);
  }

  static boolean isAnswer(OrderMessage message) {
    return message instanceof OrderMessage.SurveyAnswer
        || message instanceof OrderMessage.OldDiskAnswer;
  }

  private OrderMessage.SurveyAnswer answerTo(OrderMessage.Survey survey, boolean redeemed) {
    return new OrderMessage.SurveyAnswer(
        survey.question(),
        consensus.term(),
        consensus.isLeader(),
        log.isWhole(),
        vouches(),
        redeemed,
        log.last(),
        ownVoterSets());
  }

  void onView(GossipView newView) {
    view = Optional.of(newView);
    lost.removeAll(newView.reports().keySet());
  }

  void onAnswer(int node, OrderMessage.SurveyAnswer answer, Optional<Position> reach) {
    if (!joined && answer.question() == question) {
      answers.put(node, answer);
      witnesses.add(node);
      lost.remove(node);
      oldDisks.note(node, reach);
    }
  }

  /** The process that answered, if any, has been succeeded by one that may know more. */
  void onSucceeded(int node) {
    witnesses.remove(node);
  }

  /** It goes on asking until it is joined, because the log that set its floor may lose its end. */
  void tick() {
    if (joined || abandoned) {
      return;
    }
    ticks++;
    if (fenceTerm > 0 && ++fenceTicks > FENCE_PATIENCE_TICKS) {
      answers.values().removeIf(answer -> answer.currentTerm() < fenceTerm);
    }
    witnesses.retainAll(answers.keySet());
    leaderlessTicks = hasHeardEnough() ? leaderlessTicks + 1 : 0;
    Stream.concat(peers(), otherMembers())
        .distinct()
        .forEach(
            node ->
                context
                    .sender()
                    .send(
                        node,
                        new OrderMessage.Survey(fenceTerm, question, CleanStop.token(log, node))));
  }

  /** Does whatever has become possible. */
  void advance() {
    if (vouches() || abandoned) {
      return;
    }
    if (!joined && CleanStop.isRedeemed(log, answers)) {
      settle(Position.START);
    } else if (!joined && hasHeardEnough()) {
      decide();
    }
    if (floor.isPresent() && !log.synced().isBefore(floor.get())) {
      joined = true;
      forced = false;
      givesUpCommitted = false;
      floor = Optional.empty();
      log.saveState(log.term(), log.isWhole() || !isInDoubt);
    }
    if (joined
        && isInDoubt
        && consensus.leader() != Consensus.NOBODY
        && log.committed().term() == consensus.term()) {
      isInDoubt = false;
      log.keepSetAside();
      log.saveState(log.term(), true);
    }
    if (vouches()) {
      oldDisks.note(context.self(), Optional.empty());
    }
  }

  private void decide() {
    if (!isInDoubt && (givesUpCommitted || isSetBack() || !hasHeardEnoughWithoutForce())) {
      isInDoubt = true;
      fenceTerm = 0;
      fenceTicks = 0;
    }
    List<OrderMessage.SurveyAnswer> heard =
        peers().filter(answers::containsKey).map(answers::get).toList();
    int term = heard.stream().mapToInt(OrderMessage.SurveyAnswer::currentTerm).max().orElse(0);
    boolean hasLeader =
        peers()
            .filter(witnesses::contains)
            .map(answers::get)
            .anyMatch(it -> it.leading() && it.currentTerm() == term);
    boolean isFenced =
        fenceTerm > 0 && heard.stream().allMatch(it -> it.currentTerm() >= fenceTerm);
    if (hasLeader || isFenced || heard.isEmpty()) {
      Position best = heard.stream().map(it -> it.last()).reduce(Position.START, Position::max);
      lacksCommitted = !hasLeader && !givesUpCommitted && isKnownToLack(best, heard.isEmpty());
      if (!lacksCommitted) {
        // If an only voter led a term twice, its learners could not tell the two logs apart.
        consensus.observe(heard.isEmpty() ? pastLostTerms(highestTerm()) : term);
        settle(best);
      }
    } else if (fenceTerm == 0
        && voterSets().stream().anyMatch(voters -> voters.contains(context.self()))
        && (peers().allMatch(answers::containsKey) || leaderlessTicks > LEADER_PATIENCE_TICKS)) {
      fenceTerm = pastLostTerms(Math.max(term, consensus.term())) + 1;
      consensus.observe(fenceTerm);
      tick();
    }
  }

  /** Writes that a learner knows of are not lost yet: their disks are waited for. */
  private boolean isSetBack() {
    Position best =
        peers()
            .filter(answers::containsKey)
            .map(answers::get)
            .map(it -> it.last())
            .reduce(log.last(), Position::max);
    return voterSets().stream()
            .anyMatch(voters -> oldDisks.mayHaveCommittedAfter(best, voters, this::hasLostLog))
        && !isKnownToLack(best, peers().findAny().isEmpty());
  }

  private boolean hasLostLog(int node) {
    return node == context.self()
        ? !log.isWhole()
        : answers.get(node) instanceof OrderMessage.SurveyAnswer it && !it.whole();
  }

  /** A learner's last entry would prove nothing, since a leader sends before it syncs. */
  private boolean isKnownToLack(Position best, boolean isOnlyVoter) {
    Position end = best.max(log.last());
    return view.filter(
            it ->
                it.reports().values().stream()
                        .anyMatch(report -> end.isBefore(report.order().committed()))
                    || (isOnlyVoter && it.layout().epoch() > log.layout().epoch()))
        .isPresent();
  }

  /** The skip is uneven, since the same old disks may be forced a second time. */
  private int pastLostTerms(int term) {
    return isInDoubt
        ? Math.max(Math.max(term, consensus.term()), highestTerm())
            + context.random().nextInt(SKIPPED_TERMS, 2 * SKIPPED_TERMS)
        : term;
  }

  private int highestTerm() {
    return answers.values().stream().mapToInt(it -> it.currentTerm()).max().orElse(0);
  }

  private void settle(Position newFloor) {
    if (floor.isEmpty()) {
      consensus.beginPromising();
    }
    // Each is high enough by itself, and one that rose with the log might never be reached.
    floor = floor.filter(it -> it.isBefore(newFloor)).or(() -> Optional.of(newFloor));
  }

  private boolean hasHeardEnough() {
    return (forced && hasHeardTheLiving()) || hasHeardEnoughWithoutForce();
  }

  private boolean hasHeardEnoughWithoutForce() {
    return voterSets().stream().allMatch(this::hasHeardEnoughOf)
        && (!isAmongFewVoters() || hasHeardAllMembers());
  }

  /** A force may come before their first answers do, or before a learner says what it knows. */
  private boolean hasHeardTheLiving() {
    return awaited().allMatch(node -> lost.contains(node) || witnesses.contains(node))
        && otherMembers().allMatch(node -> lost.contains(node) || hasReported(node));
  }

  private Stream<Integer> awaited() {
    return forced || isAmongFewVoters()
        ? Stream.concat(peers(), otherMembers()).distinct()
        : peers();
  }

  private boolean hasReported(int node) {
    return view.filter(it -> !it.order(node).equals(Report.Order.NONE)).isPresent();
  }

  /** One of one or two voters can make a majority with a new voter, which may be any member. */
  private boolean isAmongFewVoters() {
    List<Integer> voters = voterSets().getLast();
    return voters.size() <= 2 && voters.contains(context.self());
  }

  private boolean hasHeardAllMembers() {
    return view.isPresent()
        && otherMembers().allMatch(it -> witnesses.contains(it) && hasReported(it));
  }

  private Stream<Integer> otherMembers() {
    return view.stream()
        .flatMap(it -> it.layout().ids().stream())
        .filter(it -> it != context.self());
  }

  private boolean hasHeardEnoughOf(List<Integer> voters) {
    List<OrderMessage.SurveyAnswer> heard =
        voters.stream().filter(witnesses::contains).map(answers::get).toList();
    boolean isVoter = voters.contains(context.self());
    int majority = Layout.majority(voters);
    if (heard.stream().filter(it -> it.joined()).count() >= majority) {
      return true;
    }
    long whole =
        heard.stream().filter(it -> it.whole()).count() + (isVoter && log.isWhole() ? 1 : 0);
    boolean hasWaited =
        ticks > HEIR_PATIENCE_TICKS || (heard.size() + 1 < voters.size() && areStarting(voters));
    if (whole >= majority && hasWaited && remembersAll()) {
      return true;
    }
    return heard.size() + (isVoter ? 1 : 0) == voters.size()
        && (whole > voters.size() - majority || showsNewStore());
  }

  /** Whether those that have not answered are still reading their disks, and so lead nothing. */
  private boolean areStarting(List<Integer> voters) {
    return voters.stream()
        .filter(it -> it != context.self() && !witnesses.contains(it))
        .allMatch(
            it ->
                view.flatMap(heard -> heard.report(it))
                    .filter(report -> report.order().equals(Report.Order.NONE))
                    .isPresent());
  }

  /** Emptied disks look like a new store too, unless some node has seen an entry. */
  private boolean showsNewStore() {
    return view.filter(GossipView::showsNewStore).isPresent()
        && answers.values().stream().allMatch(answer -> answer.last().round() == 0);
  }

  /** The voters, as the most complete log has them. This node's own may be long out of date. */
  private List<List<Integer>> voterSets() {
    return answers.values().stream()
        .filter(answer -> log.last().isBefore(answer.last()))
        .max(Comparator.comparing(OrderMessage.SurveyAnswer::last))
        .map(OrderMessage.SurveyAnswer::voterSets)
        .orElse(ownVoterSets());
  }

  private List<List<Integer>> ownVoterSets() {
    return Stream.of(log.oldestLiveLayout(), log.layout())
        .flatMap(it -> it.electorate().voterSets().stream())
        .distinct()
        .toList();
  }

  private Stream<Integer> peers() {
    return voterSets().stream().flatMap(List::stream).distinct().filter(it -> it != context.self());
  }
}
