package io.signalbox.store.replica;

import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The clients that are sent a {@link Message.Push} whenever this node has applied some entries: the
 * outcomes of their own bundles, the new rows of their tails, and how far all that goes. It belongs
 * to the data loop.
 *
 * <p>A client without a tail waits only for outcomes. It is spared a push that has none, unless a
 * new term or period shows that some bundle of its own will never be ordered.
 */
final class Subscriptions {
  private final EntryList log;
  private final Map<ClientHandle, Subscriber> subscribers = new LinkedHashMap<>();

  /** The cursors of all the tails that go on, as long as that has not changed. */
  private Optional<List<TailCursor>> cursors = Optional.empty();

  private boolean hasNew;

  private static final class Subscriber {
    final ClientHandle caller;
    final Message.Subscribe request;
    final List<List<TailCursor>> tails;
    final Message.TailState[] states;

    /** All its outcomes through this round have been pushed. */
    long pushedRound;

    /**
     * If its latest pushes were skipped for having no outcome, the round after which that began.
     */
    OptionalLong silentAfter = OptionalLong.empty();

    boolean hasHadPush;

    Subscriber(ClientHandle caller, Message.Subscribe request, List<List<TailCursor>> tails) {
      this.caller = caller;
      this.request = request;
      this.tails = tails;
      this.states = new Message.TailState[tails.size()];
      Arrays.fill(states, Message.TailState.CURRENT);
      this.pushedRound = request.afterRound();
    }

    Stream<TailCursor> cursors() {
      return IntStream.range(0, states.length)
          .filter(tail -> states[tail] == Message.TailState.CURRENT)
          .boxed()
          .flatMap(tail -> tails.get(tail).stream());
    }
  }

  /** One batch of entries, from when the shards are given it until they have applied it. */
  final class Round {
    private final Position before;
    private final Position through;
    private final List<ApplyStep> steps;
    private final List<Subscriber> audience = List.copyOf(subscribers.values());
    private final List<TailCursor> read = currentCursors();

    private Round(Position before, Position through, List<ApplyStep> steps) {
      this.before = before;
      this.through = through;
      this.steps = steps;
    }

    List<TailCursor> cursors() {
      return read;
    }

    void push(Map<TailCursor, TailCursor.Found> found) {
      Map<Long, List<Message.BundleOutcome>> byClient = new HashMap<>();
      for (ApplyStep step : steps) {
        for (OrderedBundle bundle : step.bundles) {
          byClient
              .computeIfAbsent(bundle.client(), _ -> new ArrayList<>(2))
              .add(new Message.BundleOutcome(step.round(), bundle));
        }
      }
      for (Subscriber subscriber : audience) {
        if (subscribers.get(subscriber.caller) == subscriber) {
          push(subscriber, byClient.getOrDefault(subscriber.request.client(), List.of()), found);
        }
      }
    }

    private boolean isPlain() {
      return before.term() == through.term()
          && Rounds.period(before.round()) == Rounds.period(through.round());
    }

    private void push(
        Subscriber subscriber,
        List<Message.BundleOutcome> latest,
        Map<TailCursor, TailCursor.Found> found) {
      // No bundle waits for longer than a version lives. A client sees from the push what it
      // missed.
      long reach = Math.max(log.base().round(), Rounds.oldestAlive(before.round()));
      long afterRound = Math.min(before.round(), Math.max(subscriber.pushedRound, reach));
      List<Message.BundleOutcome> outcomes = latest;
      if (afterRound < before.round()) {
        outcomes = outcomesOf(subscriber.request.client(), afterRound, before.round());
        outcomes.addAll(latest);
      }
      if (afterRound == subscriber.pushedRound) {
        afterRound = subscriber.silentAfter.orElse(afterRound);
      }
      subscriber.pushedRound = through.round();
      if (subscriber.hasHadPush && subscriber.tails.isEmpty() && outcomes.isEmpty() && isPlain()) {
        subscriber.silentAfter = OptionalLong.of(afterRound);
        return;
      }
      subscriber.silentAfter = OptionalLong.empty();
      subscriber.hasHadPush = true;
      List<Message.TailRows> tails = new ArrayList<>(subscriber.tails.size());
      for (int tail = 0; tail < subscriber.tails.size(); tail++) {
        tails.add(rowsOf(subscriber, tail, found));
      }
      subscriber.caller.send(
          new Message.Push(subscriber.request.id(), afterRound, through, outcomes, tails));
    }
  }

  Subscriptions(EntryList log) {
    this.log = log;
  }

  void subscribe(ClientHandle caller, Message.Subscribe request, List<List<TailCursor>> tails) {
    subscribers.put(caller, new Subscriber(caller, request, tails));
    cursors = Optional.empty();
    hasNew = true;
  }

  void unsubscribe(ClientHandle caller) {
    subscribers.remove(caller);
    cursors = Optional.empty();
  }

  /** Whether some subscriber has not had its first push, which should not wait for an entry. */
  boolean hasNew() {
    return hasNew;
  }

  Round begin(Position before, Position through, List<ApplyStep> steps) {
    hasNew = false;
    return new Round(before, through, steps);
  }

  private List<TailCursor> currentCursors() {
    if (cursors.isEmpty()) {
      cursors = Optional.of(subscribers.values().stream().flatMap(Subscriber::cursors).toList());
    }
    return cursors.get();
  }

  private List<Message.BundleOutcome> outcomesOf(long client, long afterRound, long throughRound) {
    List<Message.BundleOutcome> outcomes = new ArrayList<>();
    for (Entry entry : log.between(afterRound, throughRound, Long.MAX_VALUE)) {
      for (OrderedBundle bundle : entry.bundles()) {
        if (bundle.client() == client) {
          outcomes.add(new Message.BundleOutcome(entry.round(), bundle));
        }
      }
    }
    return outcomes;
  }

  /** A tail that has stopped says so again, and has no rows, whatever its cursors have read. */
  private Message.TailRows rowsOf(
      Subscriber subscriber, int tail, Map<TailCursor, TailCursor.Found> found) {
    List<Message.LogRows> logs = new ArrayList<>(0);
    if (subscriber.states[tail] == Message.TailState.CURRENT) {
      List<TailCursor> own = subscriber.tails.get(tail);
      for (int i = 0; i < own.size(); i++) {
        if (found.get(own.get(i)) instanceof TailCursor.Found rows) {
          if (rows.state() != Message.TailState.ELSEWHERE) {
            logs.add(new Message.LogRows(i, rows.entries(), rows.markers()));
          }
          if (rows.state().compareTo(subscriber.states[tail]) > 0) {
            subscriber.states[tail] = rows.state();
            cursors = Optional.empty();
          }
        }
      }
    }
    return new Message.TailRows(subscriber.states[tail], logs);
  }
}
