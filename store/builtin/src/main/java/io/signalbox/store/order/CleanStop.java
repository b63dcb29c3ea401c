package io.signalbox.store.order;

import static java.util.Objects.requireNonNull;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Lets one of three voters that was stopped on purpose come back while another is down. Its disk
 * cannot prove by itself that it is not an old copy, but it can hold a token that works only once.
 *
 * <ol>
 *   <li>The node stops voting and acknowledging.
 *   <li>It asks other nodes, its <i>witnesses</i>, for a random token each. A witness keeps only
 *       its newest token for that node, and only in memory.
 *   <li>It ends its log with a <i>seal</i> that names the witnesses and their tokens.
 *   <li>If at its next start the log still ends in the seal, it shows the tokens in its survey. A
 *       witness honours a token only for the first process that surveys it, with a token or
 *       without. With a majority of the witnesses that the seal names, the node has forgotten
 *       nothing.
 * </ol>
 *
 * <p>Two majorities meet, so a seal works at most once. A node that comes back the ordinary way
 * surveys both of the other voters, and those are at least half of any seal's witnesses, so that
 * spends the seal too. It would be wrong to let either witness do: the node could redeem the seal
 * at one, commit, go back to the old disk, and redeem it at the other. With five voters the
 * ordinary way need not meet the witnesses, so there are no seals, and none is needed.
 */
final class CleanStop {
  private static final int VOTERS = 3;

  /** After this long it makes do with the witnesses that have answered. */
  private static final int PATIENCE_TICKS = 12;

  private final NodeContext context;
  private final OrderLog log;
  private final Consensus consensus;

  /** As a witness: the token that each node was last given. */
  private final Map<Integer, Given> given = new HashMap<>();

  /** As the node that stops: what each witness has given. */
  private final Map<Integer, Long> tokens = new TreeMap<>();

  private final long question;
  private Optional<Consumer<Boolean>> done = Optional.empty();
  private long ticks;
  private boolean sealed;

  /** A token is void once the voters have changed. The survey is the one that has redeemed it. */
  private record Given(long question, long token, List<Integer> voters, Optional<Long> survey) {}

  CleanStop(NodeContext context, OrderLog log, Consensus consensus) {
    this.context = context;
    this.log = log;
    this.consensus = consensus;
    this.question = context.random().nextLong();
  }

  /** What the seal that this process found says of the node, or zero. */
  static long token(OrderLog log, int node) {
    return witnessesOf(log).stream()
        .filter(witness -> witness.node() == node)
        .mapToLong(OrderLog.Witness::token)
        .findAny()
        .orElse(0);
  }

  static boolean isRedeemed(OrderLog log, Map<Integer, OrderMessage.SurveyAnswer> answers) {
    List<OrderLog.Witness> witnesses = witnessesOf(log);
    return witnesses.stream()
            .filter(it -> answers.containsKey(it.node()) && answers.get(it.node()).redeemed())
            .count()
        >= Layout.majority(witnesses);
  }

  /** Whether too few witnesses are left for any copy of this disk to redeem its seal. */
  static boolean isSpent(OrderLog log, Set<Integer> surveyed) {
    List<OrderLog.Witness> witnesses = witnessesOf(log);
    return witnesses.stream().filter(it -> !surveyed.contains(it.node())).count()
        < Layout.majority(witnesses);
  }

  private static List<OrderLog.Witness> witnessesOf(OrderLog log) {
    return log.seal().map(OrderLog.Seal::witnesses).orElse(List.of());
  }

  /** Calls back, once the log is synced, with whether it ends in a seal. */
  void begin(boolean joined, Consumer<Boolean> whenDone) {
    consensus.stopPromising();
    if (joined && consensus.isVoter() && hasThreeVoters()) {
      done = Optional.of(whenDone);
      tick();
    } else {
      whenDone.accept(false);
    }
  }

  /** Nothing more may be written to the log. */
  boolean isSealed() {
    return sealed;
  }

  void tick() {
    if (done.isPresent() && !sealed) {
      ticks++;
      for (int node : log.layout().ids()) {
        if (node != context.self() && !tokens.containsKey(node)) {
          context.sender().send(node, new OrderMessage.AskSealToken(question));
        }
      }
    }
  }

  void onToken(int node, OrderMessage.SealToken answer) {
    if (answer.question() == question) {
      tokens.putIfAbsent(node, answer.token());
    }
  }

  void advance() {
    if (done.isEmpty()) {
      return;
    }
    if (!sealed && (ticks > PATIENCE_TICKS || tokens.size() == log.layout().members().size() - 1)) {
      sealed = true;
      log.saveSeal(witnesses());
    }
    if (sealed && log.isSynced()) {
      done.get().accept(!witnesses().isEmpty());
      done = Optional.empty();
    }
  }

  void onAskToken(int node, OrderMessage.AskSealToken ask) {
    Given last = given.get(node);
    if (last == null || last.question != ask.question()) {
      long token = context.random().nextLong() | 1;
      last = new Given(ask.question(), token, log.layout().voters(), Optional.empty());
      given.put(node, last);
    }
    context.sender().send(node, new OrderMessage.SealToken(ask.question(), last.token));
  }

  /** Whether the survey redeems a token. Any survey spends the token that its sender was given. */
  boolean redeem(int node, OrderMessage.Survey survey) {
    Given last = given.remove(node);
    if (last == null
        || last.token != survey.sealToken()
        || last.survey.orElse(survey.question()) != survey.question()) {
      return false;
    }
    given.put(
        node, new Given(last.question, last.token, last.voters, Optional.of(survey.question())));
    return true;
  }

  /** Voids the tokens that were given under other voters. */
  void onLayout(Layout layout) {
    given.values().removeIf(each -> !each.voters.equals(layout.voters()));
  }

  /** An operator has let some node skip its survey. */
  void voidAll() {
    given.clear();
  }

  /** The other voters that have answered. If both have, one more node lets either be missing. */
  private List<OrderLog.Witness> witnesses() {
    List<Integer> voters = log.layout().voters();
    List<Integer> nodes =
        new ArrayList<>(tokens.keySet().stream().filter(voters::contains).toList());
    if (nodes.size() == VOTERS - 1) {
      tokens.keySet().stream().filter(it -> !voters.contains(it)).findFirst().ifPresent(nodes::add);
    }
    return hasThreeVoters()
        ? nodes.stream()
            .map(node -> new OrderLog.Witness(node, requireNonNull(tokens.get(node))))
            .toList()
        : List.of();
  }

  private boolean hasThreeVoters() {
    return log.layout().voters().size() == VOTERS
        && log.layout().voters().equals(log.committedLayout().voters());
  }
}
