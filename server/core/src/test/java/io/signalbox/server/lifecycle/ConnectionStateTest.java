package io.signalbox.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.server.lifecycle.ConnectionState.Action;
import io.signalbox.server.lifecycle.ConnectionState.After;
import io.signalbox.server.lifecycle.ConnectionState.CloseRequest;
import io.signalbox.server.lifecycle.ConnectionState.Effect;
import io.signalbox.server.lifecycle.ConnectionState.Fact;
import io.signalbox.server.lifecycle.ConnectionState.TimeOutAt;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Phase;
import io.signalbox.server.serve.Phase.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The machine alone. The first tests take every input in every state that can be reached, at once
 * and after each of its waits, with every answer to each fact that it asks about.
 */
class ConnectionStateTest {
  private static final List<Enum<?>> INPUTS =
      Stream.<Enum<?>>concat(Stream.of(Ending.values()), Stream.of(Input.values())).toList();

  private static final List<Integer> PAUSES_MILLIS = List.of(0, 200, 500, 1000, 5000);

  private static final Set<Effect> CLOSES = Set.of(Action.CLOSE, Action.CLOSE_BEHIND_LAST_REPLY);

  private static final Set<Fact> TEARS = Set.of(Fact.MAY_KEEP_TORN_FRAME, Fact.HAS_UNTAKEN_BYTES);

  private static final List<Transition> ALL = explore();

  private record Step(Enum<?> input, int pauseMillis, Set<Fact> holding) {}

  private record Transition(
      Phase from, Step step, List<Fact> asked, List<Effect> effects, Phase to, boolean mustEnd) {
    boolean is(Enum<?>... inputs) {
      return Arrays.asList(inputs).contains(step.input);
    }
  }

  @Test
  void everyPhaseGetsEveryInputAndEveryFactAndEffectIsMet() {
    for (Phase phase : Phase.values()) {
      assertThat(ALL.stream().filter(it -> it.from == phase).map(it -> it.step.input).distinct())
          .hasSameSizeAs(INPUTS);
    }
    assertThat(ALL.stream().flatMap(it -> it.asked.stream()).distinct()).contains(Fact.values());
    assertThat(ALL.stream().flatMap(it -> it.effects.stream()).distinct())
        .contains(Action.values());
  }

  @Test
  void itNeverGoesBackAndOnceClosedDoesNothing() {
    assertThat(ALL).allMatch(it -> it.to.compareTo(it.from) >= 0);
    assertThat(ALL).noneMatch(it -> it.from == Phase.CLOSED && !it.effects.isEmpty());
  }

  @Test
  void itsLinkIsClosedOnceAndLastAsItEntersClosed() {
    for (Transition it : ALL) {
      boolean closes = it.from != Phase.CLOSED && it.to == Phase.CLOSED;
      assertThat(it.effects.stream().filter(CLOSES::contains).toList())
          .as("%s", it)
          .isEqualTo(closes ? List.of(it.effects.getLast()) : List.of());
    }
  }

  @Test
  void aHardReasonClosesInEveryStateOrOnlyFinishesFrames() {
    Enum<?>[] hard = {
      Ending.BAD_FRAME, Ending.TURNED_AWAY, Ending.TIMED_OUT, Ending.CUT_OFF, Ending.OVER_BUDGET
    };
    assertThat(ALL)
        .filteredOn(it -> it.is(hard) && it.to != Phase.CLOSED)
        .allMatch(it -> !it.is(Ending.OVER_BUDGET) && it.step.holding.containsAll(TEARS))
        .allMatch(it -> it.to == Phase.DISMISSED && it.effects.contains(Action.END_OUTPUT))
        .allMatch(it -> it.effects.stream().anyMatch(TimeOutAt.class::isInstance));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OVER_BUDGET")
  void noOtherEndingTearsAFrameThatItsClientWouldKeep(Ending reason) {
    var run = new Run();
    run.take(new Step(Input.ATTACHED, 0, TEARS));

    KnownBug.showsIn(
        () -> assertThat(run.take(new Step(reason, 5000, TEARS)).to).isNotEqualTo(Phase.CLOSED));
  }

  @Test
  @ExpectedToFail(
      value = "To finish the frame would keep the memory that must be freed.",
      withExceptions = KnownBug.class)
  void norDoesAWantOfMemory() {
    noOtherEndingTearsAFrameThatItsClientWouldKeep(Ending.OVER_BUDGET);
  }

  @Test
  void noReplyFollowsALostSessionOrADroppedList() {
    assertThat(ALL).noneMatch(it -> it.is(Ending.SESSION_LOST) && it.to.isServing());
    assertThat(ALL)
        .noneMatch(it -> it.is(Ending.LIST_DROPPED) && it.to.compareTo(Phase.HALF_CLOSED) < 0);
  }

  @Test
  void aDrainNeverGoesOnWithoutAListThatWasInItsBacklog() {
    assertThat(ALL)
        .filteredOn(it -> it.to == Phase.DRAINING && it.effects.contains(Action.DROP_BACKLOG))
        .isNotEmpty()
        .allMatch(it -> it.asked.contains(Fact.HAS_BACKLOGGED_LIST))
        .noneMatch(it -> it.step.holding.contains(Fact.HAS_BACKLOGGED_LIST));
  }

  @Test
  void aSessionIsEndedOnlyIfAskedAndAlwaysWhenItsOutputEnds() {
    assertThat(ALL).noneMatch(it -> !it.mustEnd && it.effects.contains(Action.END_SESSION));
    assertThat(ALL)
        .filteredOn(it -> it.mustEnd && it.effects.contains(Action.END_OUTPUT))
        .isNotEmpty()
        .allMatch(it -> it.effects.contains(Action.END_SESSION));
  }

  @Test
  void everyWaitHasItsTimer() {
    assertThat(ALL)
        .filteredOn(it -> it.from != it.to && it.to == Phase.DISMISSED)
        .allMatch(it -> it.effects.stream().anyMatch(TimeOutAt.class::isInstance));
    assertThat(ALL)
        .filteredOn(it -> it.from == Phase.SERVING && it.to == Phase.LEAVING)
        .filteredOn(it -> !it.is(Input.ATTACHED))
        .allMatch(it -> it.effects.stream().anyMatch(After.class::isInstance));
    assertThat(ALL.stream().flatMap(it -> it.effects.stream()))
        .noneMatch(it -> it instanceof After after && after.delayNanos() <= 0);
  }

  @Test
  void itAsksAboutWatchesOnlyWhileItServes() {
    Set<Fact> ofWatches =
        Set.of(Fact.AWAITS_LIST, Fact.HAS_SUBSCRIPTIONS, Fact.HAS_UNCONFIRMED_EVENTS);
    assertThat(ALL)
        .noneMatch(it -> !it.from.isServing() && it.asked.stream().anyMatch(ofWatches::contains));
  }

  /** A number among the inputs is a pause in milliseconds. The timeout is 6 s. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Inputs | Facts that hold | The phase, and the effects of the last input
          MOVE | | CLOSED CLOSE
          HANDSHAKE MOVE | | CLOSED CLOSE
          HANDSHAKE MOVE | WAS_WELCOMED | ATTACHING WAIT_OVER@500 WAIT_OVER@1000
          HANDSHAKE CLOSE_FRAME MOVE ATTACHED | | LEAVING
          HANDSHAKE SESSION_GIVEN_UP NOT_ATTACHED | TAKES_HANG_UP_FOR_REFUSAL | CLOSED CLOSE
          HANDSHAKE NOT_ATTACHED | WAS_WELCOMED | CLOSED CLOSE
          HANDSHAKE NOT_ATTACHED | WAS_WELCOMED TAKES_HANG_UP_FOR_REFUSAL | ATTACHING
          HANDSHAKE LOGIN_REVOKED | | CLOSED CLOSE
          HANDSHAKE CLOSE_FRAME LINK_CLOSED | | ATTACHING STILL_ATTACHING@1000
          HANDSHAKE CLOSE_FRAME LINK_CLOSED ATTACHED STILL_ATTACHING | | SERVING LAST_CALLS_OVER@1000
          ATTACHED CLOSE_FRAME LINK_CLOSED LAST_CALLS_OVER | HAS_CALLS | SERVING END_SESSION
          ATTACHED LINK_CLOSED | HAS_CALLS HAS_UNANSWERED | CLOSED COUNT_CUT_OFF CLOSE
          ATTACHED OVER_BUDGET | | CLOSED ABORT CLOSE
          ATTACHED FATAL_REPLY | | SERVING END_QUEUE
          ATTACHED ALL_SENT | HAS_REPLIED | CLOSED CLOSE
          ATTACHED ALL_SENT | HAS_REPLIED SERVER_DRAINS | HALF_CLOSED DROP_BACKLOG END_OUTPUT
          ATTACHED LEFT_WAITING | MAY_KEEP_TORN_FRAME | CLOSED CLOSE
          ATTACHED LEFT_WAITING | HAS_UNTAKEN_BYTES | CLOSED RESET CLOSE
          ATTACHED LEFT_WAITING | HAS_UNTAKEN_BYTES MAY_KEEP_TORN_FRAME HAS_REPLIED | DISMISSED DROP_BACKLOG TIMED_OUT@7500 END_OUTPUT
          ATTACHED CUT_OFF 7500 TIMED_OUT | HAS_UNTAKEN_BYTES MAY_KEEP_TORN_FRAME | CLOSED COUNT_CUT_OFF CLOSE
          ATTACHED MOVE TURN | SERVER_DRAINS MAY_KEEP_TORN_FRAME | DRAINING STILL_DRAINING@1000 DROP_BACKLOG FLUSH
          ATTACHED MOVE TURN STILL_DRAINING | HAS_UNTAKEN_BYTES MAY_KEEP_TORN_FRAME | DRAINING STILL_DRAINING@1000
          ATTACHED MOVE TURN STILL_DRAINING | HAS_UNTAKEN_BYTES MAY_KEEP_TORN_FRAME HAS_FULL_SHORT_QUEUE HAS_UNANSWERED | DISMISSED COUNT_CUT_OFF DROP_BACKLOG TIMED_OUT@7500 END_OUTPUT
          ATTACHED MOVE | | LEAVING WAIT_OVER@500 WAIT_OVER@1000 FLUSH
          ATTACHED MOVE TURN | | DRAINING DROP_BACKLOG FLUSH
          ATTACHED MOVE 5000 TURN | HAS_CALLS AWAITS_LIST | LEAVING
          ATTACHED MOVE 5000 TURN | HAS_CALLS HAS_BACKLOGGED_LIST | LEAVING
          ATTACHED MOVE 5000 TURN | TAKES_HANG_UP_FOR_REFUSAL LOGIN_IS_UNDER_WAY | LEAVING
          ATTACHED MOVE 999 TURN | MAY_BEGIN_SASL | LEAVING
          ATTACHED MOVE 1000 TURN | MAY_BEGIN_SASL | DRAINING DROP_BACKLOG FLUSH
          ATTACHED MOVE 499 TURN | HAS_UNCONFIRMED_EVENTS | LEAVING
          ATTACHED MOVE 500 TURN | HAS_UNCONFIRMED_EVENTS | DRAINING DROP_BACKLOG FLUSH
          ATTACHED MOVE TURN | HAS_UNCONFIRMED_EVENTS IS_BORROWED | DRAINING DROP_BACKLOG FLUSH
          ATTACHED MOVE CLOSE_FRAME TURN | HAS_CALLS AWAITS_LIST SERVER_DRAINS | DRAINING DROP_BACKLOG LAST_CALLS_OVER@1000 FLUSH
          ATTACHED LOGIN_REVOKED | HAS_BACKLOGGED_LIST | CLOSED CLOSE_BEHIND_LAST_REPLY
          ATTACHED MOVE TURN ALL_ANSWERED | | CLOSED CLOSE_BEHIND_LAST_REPLY
          ATTACHED MOVE TURN 50 ALL_ANSWERED | HAS_REPLIED HAS_SUBSCRIPTIONS | DRAINING WAIT_OVER@150
          ATTACHED MOVE TURN ALL_ANSWERED 200 ALL_ANSWERED | HAS_REPLIED HAS_SUBSCRIPTIONS | HALF_CLOSED DROP_BACKLOG END_OUTPUT
          ATTACHED MOVE TURN ALL_ANSWERED | HAS_REPLIED HAS_SUBSCRIPTIONS IS_BORROWED KEEPS_WATCHES | HALF_CLOSED DROP_BACKLOG END_OUTPUT
          ATTACHED MOVE TURN ALL_ANSWERED LIST_DROPPED | HAS_REPLIED | HALF_CLOSED
          ATTACHED MOVE TURN ALL_ANSWERED LINK_CLOSED | HAS_REPLIED | CLOSED CLOSE_BEHIND_LAST_REPLY
          ATTACHED MOVE TURN ALL_ANSWERED LINK_CLOSED | HAS_REPLIED HAS_UNSENT_BYTES | CLOSED COUNT_CUT_OFF CLOSE
          ATTACHED MOVE TURN ALL_ANSWERED 999 LEFT_WAITING | HAS_REPLIED | HALF_CLOSED CLOSE_OVERDUE@1000
          ATTACHED MOVE TURN ALL_ANSWERED 999 CLOSE_OVERDUE | HAS_REPLIED | HALF_CLOSED
          ATTACHED MOVE TURN ALL_ANSWERED 1000 CLOSE_OVERDUE | HAS_REPLIED | CLOSED COUNT_CUT_OFF CLOSE
          ATTACHED CLOSE_FRAME CLOSE_REQUEST | | CLOSING DROP_BACKLOG END_SESSION_AND_REPLY
          ATTACHED CLOSE_FRAME CLOSE_REQUEST ALL_SENT | HAS_REPLIED | CLOSED CLOSE_BEHIND_LAST_REPLY
          ATTACHED MOVE CLOSE_FRAME CLOSE_REQUEST ALL_SENT | HAS_REPLIED | CLOSING DROP_BACKLOG END_OUTPUT END_SESSION
          ATTACHED SESSION_LOST | | DISMISSED DROP_BACKLOG TIMED_OUT@1000 LOOK_UP_EVICTION
          ATTACHED SESSION_LOST EVICTED_OWNER | | DISMISSED DROP_BACKLOG TIMED_OUT@4000
          ATTACHED SESSION_LOST SESSION_LOST | | DISMISSED
          ATTACHED 4000 SESSION_LOST | | CLOSED CLOSE
          ATTACHED MOVE SESSION_LOST | | CLOSED CLOSE
          ATTACHED SESSION_LOST | HAS_UNANSWERED TAKES_HANG_UP_FOR_REFUSAL | DISMISSED DROP_BACKLOG TIMED_OUT@7500
          """)
  void theMannerFollowsFromTheReasonAndTheClient(String inputs, String facts, String expected) {
    Set<Fact> holding = EnumSet.noneOf(Fact.class);
    if (facts != null) {
      Stream.of(facts.split(" ")).map(Fact::valueOf).forEach(holding::add);
    }
    var run = new Run();
    List<Effect> effects = List.of();
    int pauseMillis = 0;
    for (String word : inputs.split(" ", -1)) {
      var input = INPUTS.stream().filter(it -> it.name().equals(word)).findAny();
      if (input.isPresent()) {
        effects = run.take(new Step(input.get(), pauseMillis, holding)).effects;
      }
      pauseMillis = input.isPresent() ? 0 : Integer.parseInt(word);
    }

    assertThat(run.state.phase() + effects.stream().map(it -> " " + name(it)).collect(joining()))
        .isEqualTo(expected);
  }

  private static String name(Effect effect) {
    return switch (effect) {
      case After(long nanos, Input input) -> input + "@" + NANOSECONDS.toMillis(nanos);
      case TimeOutAt(long nanos) -> "TIMED_OUT@" + NANOSECONDS.toMillis(nanos - Run.START_NANOS);
      case Action action -> action.name();
    };
  }

  /** Two runs count as one state if they agree in all but the values of their times. */
  private static List<Transition> explore() {
    List<Transition> all = new ArrayList<>();
    Set<List<Object>> seen = new HashSet<>();
    Deque<List<Step>> paths = new ArrayDeque<>(List.of(List.of()));
    while (!paths.isEmpty()) {
      List<Step> path = paths.remove();
      for (Enum<?> input : INPUTS) {
        for (int pauseMillis : PAUSES_MILLIS) {
          tryAnswers(
              path,
              new Step(input, pauseMillis, Set.of()),
              0,
              run -> {
                all.add(run.taken.getLast());
                if (seen.add(run.summary())) {
                  paths.add(run.taken.stream().map(Transition::step).toList());
                }
              });
        }
      }
    }
    return all;
  }

  /** Takes the step, and again with a yes to each later fact that it has asked about. */
  private static void tryAnswers(List<Step> path, Step step, int settled, Consumer<Run> found) {
    var run = new Run();
    path.forEach(run::take);
    List<Fact> asked = run.take(step).asked;
    found.accept(run);
    for (int i = settled; i < asked.size(); i++) {
      Set<Fact> holding = EnumSet.of(asked.get(i));
      holding.addAll(step.holding);
      tryAnswers(path, new Step(step.input, step.pauseMillis, holding), i + 1, found);
    }
  }

  /** A connection that last spoke, and was last spoken to, as the run began. */
  private static final class Run implements ConnectionState.Facts {
    /** The clock wraps a moment later. */
    static final long START_NANOS = Long.MAX_VALUE - 1000;

    final ConnectionState state = new ConnectionState(this);
    final List<Transition> taken = new ArrayList<>();
    private long nowNanos = START_NANOS;
    private Set<Fact> holding = Set.of();
    private List<Fact> asked = new ArrayList<>();

    Transition take(Step step) {
      nowNanos += MILLISECONDS.toNanos(step.pauseMillis);
      holding = step.holding;
      asked = new ArrayList<>();
      Phase from = state.phase();
      List<Effect> effects =
          step.input instanceof Ending reason
              ? state.end(reason, nowNanos)
              : state.on((Input) step.input, nowNanos);
      boolean mustEnd = state.closeRequest() != CloseRequest.NONE;
      taken.add(new Transition(from, step, asked, effects, state.phase(), mustEnd));
      return taken.getLast();
    }

    /** Each time that it keeps shows in an effect, or in a fact that it has asked about. */
    List<Object> summary() {
      List<Effect> effects = taken.stream().flatMap(it -> it.effects.stream()).toList();
      return List.of(
          state.phase(),
          state.closeRequest(),
          effects.contains(new After(MILLISECONDS.toNanos(1000), Input.WAIT_OVER)),
          effects.contains(Action.END_OUTPUT),
          effects.contains(Action.LOOK_UP_EVICTION),
          taken.stream().anyMatch(it -> it.asked.contains(Fact.HAS_SUBSCRIPTIONS)));
    }

    @Override
    public boolean holds(Fact fact) {
      if (!asked.contains(fact)) {
        asked.add(fact);
      }
      return holding.contains(fact);
    }

    @Override
    public long sentNanos() {
      return START_NANOS;
    }

    @Override
    public long heardNanos() {
      return START_NANOS;
    }

    @Override
    public long dateNanos() {
      return START_NANOS;
    }

    @Override
    public int timeoutMillis() {
      return 6000;
    }
  }
}
