package io.signalbox.simulator;

import io.signalbox.history.Reach;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.GossipView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * An operator who grows and shrinks the store and replaces its nodes, while all other faults go on.
 * None of it excuses anything. A node that is to go is chosen only when all are members, and is
 * switched off only once {@code status} shows that it is one no longer.
 */
final class Resizing {
  private static final int MAX_NODES = 7;
  private static final Duration POLL_PAUSE = Duration.ofMillis(200);
  private static final int POLLS_BEFORE_GROWING = 300;

  private final World world;
  private final BuiltInBackend store;
  private final List<StoreMachine> leaving = new ArrayList<>();
  private Episodes episodes;
  private int looking;
  private int copies;

  /** Differs from that while they change. */
  private int wantedCopies;

  Resizing(World world, BuiltInBackend store) {
    this.world = world;
    this.store = store;
    this.copies = world.shape().copies();
    this.wantedCopies = copies;
  }

  List<Fault> faults(Episodes recorded) {
    episodes = recorded;
    return List.of(
        new Fault("grow", this::grow),
        new Fault("copies", this::changeCopies),
        new Fault("shrink", () -> withVictim(this::shrink)),
        new Fault("replace", () -> withVictim(this::replace)));
  }

  boolean isOver() {
    return leaving.isEmpty() && looking == 0 && copies == wantedCopies;
  }

  /** How many copies can be counted on. */
  int fewestCopies() {
    return Math.min(copies, wantedCopies);
  }

  /** With an empty disk such a node might come back after its removal, and be admitted anew. */
  boolean isLeaving(StoreMachine machine) {
    return leaving.contains(machine);
  }

  private void grow() {
    for (int count = world.dice().from(1, 3); count > 0; count--) {
      if (store.machines().size() < MAX_NODES) {
        note("grow", store.addMachine());
      }
    }
  }

  private void changeCopies() {
    int lacking = Math.max(0, 5 - staying());
    if (copies == wantedCopies
        && !store.isReplacingDisks()
        && store.machines().size() + lacking <= MAX_NODES) {
      for (int i = 0; i < lacking; i++) {
        store.addMachine();
      }
      wantedCopies = copies == 3 ? 5 : 3;
      note("copies", store.machines().getFirst());
      askForCopies();
    }
  }

  private void askForCopies() {
    store
        .operator()
        .setCopies(
            wantedCopies,
            status -> {
              if (status.allHaveCaughtUp()
                  && status
                      .view()
                      .map(GossipView::layout)
                      .filter(
                          it -> it.copies() == wantedCopies && it.fewestCopies() == wantedCopies)
                      .isPresent()) {
                copies = wantedCopies;
                world.counters().count("store: changed to " + copies + " copies");
              } else {
                if (isRefusedForACrowdedZone(status)) {
                  note("grow", store.addMachine());
                }
                store.operator().loop().schedule(POLL_PAUSE, this::askForCopies);
              }
            });
  }

  /** The operator takes the advice only if it is right: no zone may have three of five copies. */
  private boolean isRefusedForACrowdedZone(StoreStatus status) {
    Map<String, Long> byZone =
        store.machines().stream()
            .collect(
                Collectors.groupingBy(it -> world.shape().zoneOf(it.name), Collectors.counting()));
    return world.shape().zones() > 0
        && byZone.values().stream().mapToLong(it -> Math.min(it, 2)).sum() < 5
        && status
            .view()
            .flatMap(it -> it.objectionToCopies(wantedCopies))
            .filter(it -> it.endsWith("add a node in another zone"))
            .isPresent();
  }

  private interface Removal {
    void begin(StoreMachine victim, int node, Layout layout);
  }

  private void withVictim(Removal removal) {
    looking++;
    store
        .operator()
        .status(
            status -> {
              looking--;
              StoreMachine victim = world.dice().among(store.machines());
              // Its disk says which node it is, so it can never take another identity.
              Optional<Integer> node = status.nodeAt(victim.address()).filter(status::hasCaughtUp);
              if (node.isPresent()
                  && allAreIn(status)
                  && !victim.claimed
                  && victim.guest == null
                  && !isLeaving(victim)
                  && !store.isReplacingDisks()) {
                removal.begin(victim, node.get(), status.view().orElseThrow().layout());
              }
            });
  }

  /** A node that has yet to be admitted may have the victim for its only seed. */
  private boolean allAreIn(StoreStatus status) {
    return store.machines().stream()
        .allMatch(it -> isLeaving(it) || status.nodeAt(it.address()).isPresent());
  }

  /** It may be the node that has just come, whose moves are then undone. */
  private void shrink(StoreMachine victim, int node, Layout layout) {
    if (staying() > wantedCopies && Planner.objectionToRemoving(layout, node).isEmpty()) {
      note("shrink", victim);
      leaving.add(victim);
      remove(victim, node);
    }
  }

  /**
   * The victim dies, and comes back much later, whether it is still a member or not. It cannot stay
   * away for good: a node that crashes meanwhile may rightly wait for it.
   */
  private void replace(StoreMachine victim, int node, Layout layout) {
    if (store.machines().size() >= MAX_NODES || staying() < wantedCopies) {
      return;
    }
    leaving.add(victim);
    victim.claimed = true;
    victim.process().kill();
    episodes.begin(
        "replace",
        victim.name,
        victim.reach(),
        0,
        world.dice().millis(5000, 25_000),
        Duration.ofMillis(200),
        () -> {
          victim.start();
          victim.claimed = false;
        });
    store.addMachine();
    remove(victim, node);
  }

  private int staying() {
    return store.machines().size() - leaving.size();
  }

  /** Asks again and again, as the command does. */
  private void remove(StoreMachine victim, int node) {
    remove(victim, node, 0);
  }

  private void remove(StoreMachine victim, int node, int polls) {
    // Removals that meet can leave too few nodes for the voters, and the store then asks for one.
    if (polls == POLLS_BEFORE_GROWING && staying() < world.shape().voters()) {
      note("grow", store.addMachine());
    }
    store
        .operator()
        .remove(
            node,
            status -> {
              if (isGone(status, node)) {
                world
                    .counters()
                    .count(
                        victim.claimed
                            ? "store: removed a node that was out"
                            : "store: removed a running node");
                switchOff(victim);
              } else {
                store.operator().loop().schedule(POLL_PAUSE, () -> remove(victim, node, polls + 1));
              }
            });
  }

  /** A layout from before it joined lacks it too. */
  private static boolean isGone(StoreStatus status, int node) {
    return status
        .view()
        .filter(view -> view.layout().nextId() > node && view.layout().member(node).isEmpty())
        .isPresent();
  }

  /** It runs on for a while, and must do no harm. */
  private void switchOff(StoreMachine victim) {
    world
        .simulation()
        .after(
            world.dice().millis(10, 3000),
            () -> {
              if (victim.claimed) {
                switchOff(victim);
              } else {
                victim.process().kill();
                store.dropMachine(victim);
                leaving.remove(victim);
              }
            });
  }

  private void note(String kind, StoreMachine machine) {
    episodes.begin(kind, machine.name, Reach.NOTHING, 0, Duration.ZERO, Duration.ZERO, () -> {});
  }
}
