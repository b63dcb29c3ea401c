package io.signalbox.server.limits;

import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets large pieces of work take turns, in one queue for each class of size. A class runs only a
 * few at a time, which bounds their memory, and no piece waits behind a much larger one. A session
 * has one piece at a time, so to serve in order is to serve the sessions in turn. Its state belongs
 * to one loop.
 */
public final class SizeQueues {
  /** Work up to this size shares a queue, and so many pieces of it run at once. */
  record SizeClass(long maxBytes, int atOnce) {}

  /** A piece of work. */
  interface Turn {
    /** It may begin, and may use up to so much. It must run the task, once, when it is over. */
    void begin(long maxBytes, Runnable end);
  }

  private static final class Queue {
    private final SizeClass size;
    private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
    private int running;

    Queue(SizeClass size) {
      this.size = size;
    }
  }

  private final Loop loop;
  private final Backpressure backpressure;
  private final List<Queue> queues;

  /** The classes are in order of size. Work that is larger than the last counts as the last. */
  SizeQueues(Loop loop, Backpressure backpressure, List<SizeClass> classes) {
    this.loop = loop;
    this.backpressure = backpressure;
    this.queues = classes.stream().map(Queue::new).toList();
  }

  /** One queue, for work of which the server has room for one piece at a time. */
  static SizeQueues oneAtATime(Loop loop, Backpressure backpressure) {
    return new SizeQueues(loop, backpressure, List.of(new SizeClass(Long.MAX_VALUE, 1)));
  }

  /**
   * Has work that runs on another loop take a turn in the last queue. Any loop may call this.
   *
   * @param begin runs on that loop, and gets the task that ends the turn
   */
  public void joinFrom(Loop worker, Consumer<Runnable> begin) {
    Turn turn = (_, end) -> worker.execute(() -> begin.accept(() -> loop.execute(end)));
    loop.execute(() -> join(Long.MAX_VALUE, turn));
  }

  Loop loop() {
    return loop;
  }

  /** The turn begins later, never inside this call. */
  void join(long bytes, Turn turn) {
    Queue queue =
        queues.stream()
            .filter(it -> bytes <= it.size.maxBytes)
            .findFirst()
            .orElse(queues.getLast());
    Invariant.check(queue.waiting.add(turn), "a turn waits in one place");
    if (queue.running + queue.waiting.size() > queue.size.atOnce) {
      backpressure.note();
    }
    loop.execute(() -> beginSome(queue));
  }

  /** Gives up waiting. It is harmless if the turn does not wait. */
  void leave(Turn turn) {
    queues.forEach(queue -> queue.waiting.remove(turn));
  }

  /** Takes out all the waiting turns that match, for one that is running to do their work too. */
  List<Turn> takeWaiting(Predicate<Turn> matches) {
    List<Turn> taken =
        queues.stream().flatMap(queue -> queue.waiting.stream()).filter(matches).toList();
    taken.forEach(this::leave);
    return taken;
  }

  private void beginSome(Queue queue) {
    while (queue.running < queue.size.atOnce && !queue.waiting.isEmpty()) {
      queue.running++;
      queue.waiting.removeFirst().begin(queue.size.maxBytes, () -> end(queue));
    }
  }

  private void end(Queue queue) {
    Invariant.check(queue.running-- > 0, "a turn ends once");
    loop.execute(() -> beginSome(queue));
  }
}
