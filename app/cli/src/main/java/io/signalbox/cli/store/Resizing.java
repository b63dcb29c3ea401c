package io.signalbox.cli.store;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.runtime.Address;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.layout.Redundancy;
import io.signalbox.store.protocol.Capacities;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Follows a store while a node comes or goes or its copies or voters change, and prints its
 * progress. The store's leader does the work, so a command that is interrupted stops only the
 * following.
 */
public final class Resizing {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Each look is a handshake with every node, on links that a long move needs for itself. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(2);

  /** Copying takes as long as it takes. Only a move that is held up by a fault is given up on. */
  private static final Duration MAX_STALL = Duration.ofMinutes(1);

  private final PrintStream progress;
  private Configuration configuration;
  private Optional<Layout> newest = Optional.empty();
  private String printed = "";

  public Resizing(Configuration configuration) {
    this(configuration, System.out);
  }

  public Resizing(Configuration configuration, PrintStream progress) {
    this.configuration = configuration;
    this.progress = progress;
  }

  /** How the store stands. Fails unless one of its members answers. */
  public StoreStatus status() {
    StoreStatus status = ask(StoreOperator::status);
    if (status.view().isEmpty()) {
      throw new CommandFailure("no node of the store answered: see 'signalbox status'");
    }
    return status;
  }

  /**
   * Returns once the node is a member that has caught up, and nothing is left to move but what
   * waits for a node that does not answer. That one may be the node that it is to replace.
   *
   * @param checkAlive throws if there is no point in waiting
   */
  public StoreStatus awaitJoining(Address address, Runnable checkAlive) {
    return follow(
        StoreOperator::status,
        status -> {
          checkAlive.run();
          return status.nodeAt(address).filter(status::hasCaughtUp).isPresent()
              && (status.isBalanced() || waitsOnlyForSilentNodes(status.view().orElseThrow()));
        });
  }

  /** Has the member drained, and returns once it is gone. It need not be running. */
  public StoreStatus remove(int node) {
    refuseIfUnsafe(node, status());
    return follow(
        (operator, done) -> operator.remove(node, done),
        status -> {
          Optional<Member> member = newest.orElseThrow().member(node);
          // Somebody else's removal may have come first.
          member.ifPresent(_ -> refuseIfUnsafe(node, status));
          return member.isEmpty();
        });
  }

  /** Returns once everything has so many copies, and at least as many nodes vote. */
  public StoreStatus setCopies(int copies) {
    if (!isAccepted(copies, status())) {
      follow((operator, done) -> operator.setCopies(copies, done), it -> isAccepted(copies, it));
    }
    return awaitBalance(Redundancy::copies, copies, "copies");
  }

  /** Returns once so many nodes vote, or will when the store has so many. */
  public StoreStatus setVoters(int voters) {
    Predicate<StoreStatus> isAccepted =
        status -> {
          Layout layout = newest.orElseThrow();
          boolean hasThem = layout.redundancy().voters() == voters;
          if (!hasThem
              && Planner.objectionToVoters(layout, voters).orElse(null) instanceof String why) {
            throw new CommandFailure("cannot change to %d voters: %s".formatted(voters, why));
          }
          return hasThem && isNewest(status);
        };
    if (!isAccepted.test(status())) {
      follow((operator, done) -> operator.setVoters(voters, done), isAccepted);
    }
    return awaitBalance(Redundancy::voters, voters, "voters");
  }

  /** It asks no more, or two commands could undo each other for ever. */
  private StoreStatus awaitBalance(ToIntFunction<Redundancy> number, int asked, String what) {
    return follow(
        StoreOperator::status,
        status -> {
          int now = number.applyAsInt(newest.orElseThrow().redundancy());
          if (now != asked) {
            throw new CommandFailure("somebody has since asked for " + now + " " + what);
          }
          return isNewest(status) && status.isBalanced();
        });
  }

  /** Without a leader, those that answer may know only an old layout. */
  private boolean isNewest(StoreStatus status) {
    return status.leader().isPresent() && status.view().map(GossipView::layout).equals(newest);
  }

  /** A store of one copy names a number too, for when it has the nodes. */
  private boolean isAccepted(int copies, StoreStatus status) {
    if (!isNewest(status)) {
      return false;
    }
    GossipView view = status.view().orElseThrow();
    boolean isAccepted = view.layout().copies() == copies;
    if ((!isAccepted || view.layout().fewestCopies() == 1)
        && view.objectionToCopies(copies).orElse(null) instanceof String why) {
      throw new CommandFailure("cannot change to %d copies: %s".formatted(copies, why));
    }
    return isAccepted;
  }

  private void refuseIfUnsafe(int node, StoreStatus status) {
    Layout layout = newest.orElseThrow();
    Optional<String> objection =
        status
            .view()
            .map(GossipView::capacities)
            .orElse(Capacities.UNKNOWN)
            .objectionToRemoving(layout, node);
    if (objection.isPresent() && layout.member(node).filter(Member::leaving).isEmpty()) {
      throw new CommandFailure("cannot remove node " + (node + 1) + ": " + objection.get());
    }
  }

  private StoreStatus follow(StoreQuestion question, Predicate<StoreStatus> isDone) {
    long beganNanos = System.nanoTime();
    long movedNanos = beganNanos;
    while (true) {
      Optional<Layout> before = newest;
      StoreStatus status = ask(question);
      if (isDone.test(status)) {
        return status;
      }
      Optional<String> fault = faultIn(status);
      String progressed = progressOf(status);
      boolean hasMoved = !newest.equals(before) || !printed.startsWith(progressed);
      print(progressed + fault.map(it -> " But " + it + ".").orElse(""));
      if (fault.isEmpty() || hasMoved) {
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > MAX_STALL.toNanos()) {
        throw new CommandFailure(
            "nothing has moved for a minute, and %s. Mend that, and run this command again"
                .formatted(fault.get()));
      }
      LockSupport.parkNanos(
          Math.clamp(
              (System.nanoTime() - beganNanos) / 20,
              POLL_INTERVAL.toNanos(),
              MAX_POLL_INTERVAL.toNanos()));
    }
  }

  /** Later questions go to the members, since the only seed may be the node that is leaving. */
  private StoreStatus ask(StoreQuestion question) {
    StoreStatus status = StoreQuestion.ask(question, configuration);
    Optional<Layout> layout = status.view().map(GossipView::layout);
    if (layout.isPresent() && layout.get().epoch() > newest.map(Layout::epoch).orElse(0L)) {
      newest = layout;
      configuration =
          configuration.withList(
              Settings.STORE_NODES, layout.get().members().stream().map(Member::address).toList());
    }
    return status;
  }

  private static boolean waitsOnlyForSilentNodes(GossipView view) {
    Layout layout = view.layout();
    List<List<Integer>> wanted = view.wantedReplicas();
    BiPredicate<List<Integer>, List<Integer>> isHeldUp =
        (now, next) -> Planner.waitsForTheDead(now, next, view::isSilent);
    return layout.ids().stream().anyMatch(node -> view.report(node).isEmpty())
        && (view.hasWantedVoters() || isHeldUp.test(layout.voters(), view.wantedVoters()))
        && IntStream.range(0, layout.partitions())
            .allMatch(
                it ->
                    layout.placements().get(it).equals(Placement.on(wanted.get(it)))
                        || isHeldUp.test(layout.replicas(it), wanted.get(it)));
  }

  private static Optional<String> faultIn(StoreStatus status) {
    if (status.health() == StoreStatus.Health.UNAVAILABLE) {
      return Optional.of("the store is not serving");
    }
    GossipView view = status.view().orElseThrow();
    String silent =
        view.layout().members().stream()
            .filter(member -> !member.leaving() && view.report(member.id()).isEmpty())
            .map(member -> "node " + (member.id() + 1))
            .collect(Collectors.joining(" or "));
    return Optional.of("there is no answer from " + silent)
        .filter(_ -> !silent.isEmpty())
        .or(view::objectionToMoving);
  }

  private static String progressOf(StoreStatus status) {
    if (status.view().isEmpty()) {
      return "Asking.";
    }
    GossipView view = status.view().get();
    Layout layout = view.layout();
    List<Placement> placements = layout.placements();
    int[] copying =
        IntStream.range(0, placements.size())
            .filter(it -> !layout.replicas(it).containsAll(placements.get(it).incoming()))
            .toArray();
    if (copying.length > 0) {
      long copied = IntStream.of(copying).filter(it -> isCopied(view, it)).count();
      return "Copied %d of %d partitions.".formatted(copied, copying.length);
    } else if (placements.stream().anyMatch(Placement::isMoving)) {
      return "Waiting for the new replicas to write their checkpoints.";
    } else if (!view.hasWantedVoters()) {
      return "Changing the voters of the order log.";
    }
    return "Waiting for the leader's next step.";
  }

  private static boolean isCopied(GossipView view, int partition) {
    Placement placement = view.layout().placements().get(partition);
    return placement.incoming().stream()
        .filter(node -> !placement.replicas().contains(node))
        .allMatch(node -> view.data(node).roundOf(partition) != Report.Data.ABSENT);
  }

  private void print(String line) {
    if (!line.equals(printed)) {
      progress.println(line);
      printed = line;
    }
  }
}
