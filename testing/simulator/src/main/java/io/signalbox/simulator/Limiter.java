package io.signalbox.simulator;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.control.Controls;
import io.signalbox.runtime.Loop;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Subject;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator who sets, changes and removes limits on the clients' rates, faults or no faults. */
final class Limiter {
  private static final List<Subject> SUBJECTS =
      List.of(
          new Subject(Subject.Kind.PATH, Run.ROOT),
          new Subject(Subject.Kind.PATH, Run.ROOT + "/hot"),
          new Subject(Subject.Kind.PATH, Run.ROOT + "/locks"),
          new Subject(Subject.Kind.PATH, Run.ROOT + "/members"),
          new Subject(Subject.Kind.USER, "ann"));

  private final World world;
  private final Loop loop;
  private final Fiber fiber;
  private final Controls controls;
  private boolean isFinishing;

  Limiter(World world, Backend backend) {
    this.world = world;
    loop = world.simulation().newProcess().newLoop();
    fiber = new Fiber(loop);
    controls =
        new Controls(
            new BlockingStore(loop, backend.connect("operator", loop), fiber),
            "operator",
            () -> ServerMachine.START.plusNanos(world.simulation().nowNanos()),
            world.dice().random());
    fiber.start(this::work);
  }

  /** Has it remove every limit, and tells whether it has. */
  boolean finish() {
    isFinishing = true;
    return fiber.hasEnded();
  }

  void stop() {
    fiber.kill();
  }

  private void work() {
    while (!isFinishing) {
      var _ = succeeds(world.dice().oneIn(4) ? this::removeAll : this::setOne);
      pause();
    }
    while (!succeeds(this::removeAll)) {
      pause();
    }
  }

  /** From far below what the clients ask for to more than that. */
  private void setOne() {
    Dice dice = world.dice();
    int moves = world.shape().movesPerSecond();
    var _ =
        controls.setLimit(
            new Rule.Limit(
                dice.among(SUBJECTS),
                dice.scaled(moves / 3, 3 * moves),
                dice.oneIn(2) ? dice.scaled(moves / 3, 3 * moves) : 0,
                dice.oneIn(4) ? dice.scaled(100 * moves, 1000 * moves) : 0,
                0,
                0));
    world.counters().count("operator: set a limit");
  }

  private void removeAll() {
    controls.rules().limits().forEach(limit -> controls.removeLimit(limit.subject()));
  }

  private static boolean succeeds(Runnable order) {
    try {
      order.run();
      return true;
    } catch (TransferFailure _) {
      return false;
    }
  }

  private void pause() {
    var _ =
        fiber.await(
            () -> {
              var over = new CompletableFuture<Boolean>();
              loop.schedule(world.dice().millis(500, 5000), () -> over.complete(true));
              return over;
            });
  }
}
