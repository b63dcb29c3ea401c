package io.signalbox.server;

import static io.signalbox.protocol.EventType.CHILDREN_CHANGED;
import static io.signalbox.protocol.EventType.CREATED;
import static io.signalbox.protocol.EventType.DATA_CHANGED;
import static io.signalbox.protocol.EventType.DELETED;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.EventType;
import io.signalbox.server.ModelWatcher.Answer;
import io.signalbox.server.ModelWatcher.Event;
import io.signalbox.server.ModelWatcher.Heard;
import io.signalbox.server.ModelWatcher.Kind;
import io.signalbox.server.ModelWatcher.Library;
import io.signalbox.server.ModelWatcher.Welcome;
import io.signalbox.wireclient.Op;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every small case of a resumption, against a plain model of what a client is owed. A client has
 * three watches, lists them in up to two pieces, and loses its connection twice. Each node changes
 * at any one {@link Moment}, and once more at the end. The cases of one run share their servers.
 */
class ResumeTest {
  private enum Moment {
    /** The client has the event, and a later reply. */
    CONFIRMED,
    HEARD,
    /** The event is on its way at the first break. */
    LOST,
    AWAY,
    /** The client has sent one frame on its second connection. */
    LISTING,
    AWAY_AGAIN,
    NEVER
  }

  /** The first break may be a crash, which leaves no tally. */
  private enum FirstBreak {
    LINK,
    CRASH
  }

  /** How many frames the client sends on its second connection, and how many it reads. */
  private enum SecondBreak {
    AFTER_THE_HANDSHAKE(0, 0),
    AFTER_SENDING_ONE(1, 0),
    BEFORE_READING(9, 0),
    AFTER_READING_ONE(9, 1),
    AFTER_READING_TWO(9, 2),
    AFTER_READING_THREE(9, 3),
    AFTER_ALL(9, Integer.MAX_VALUE);

    private final int sent;
    private final int read;

    SecondBreak(int sent, int read) {
      this.sent = sent;
      this.read = read;
    }
  }

  /** The changes are in commit order. */
  private record Case(ModelWatcher client, List<Moment> moments, List<Event> changes) {
    @Override
    public String toString() {
      return "Changed %s: %s. Heard %s".formatted(moments, changes, client.heard);
    }
  }

  private final Rig rig = new Rig(1, 3, Rig.withListPieceBytes(ModelWatcher.PIECE_BYTES));
  private final Client writer = rig.connect(0);
  private final List<Case> cases = new ArrayList<>();

  static Stream<Arguments> runs() {
    List<Boolean> both = List.of(false, true);
    List<Arguments> runs = new ArrayList<>();
    for (Library library : Library.values()) {
      boolean cuts = library == Library.JAVA || library == Library.GO;
      for (boolean hasLongPaths : both.subList(0, cuts ? 2 : 1)) {
        for (boolean readsFirst : both.subList(0, library.mayListLate() ? 2 : 1)) {
          for (boolean isLastPersistent : both.subList(0, cuts ? 2 : 1)) {
            Kind kind = new Kind(library, hasLongPaths, readsFirst, isLastPersistent);
            for (FirstBreak first : FirstBreak.values()) {
              Stream.of(SecondBreak.values())
                  .forEach(it -> runs.add(Arguments.of(kind, first, it)));
            }
          }
        }
      }
    }
    return runs.stream();
  }

  @ParameterizedTest
  @MethodSource("runs")
  void aClientGetsWhatItIsOwed(Kind kind, FirstBreak first, SecondBreak second) {
    addCases(kind);
    all(it -> it.connect(1), ModelWatcher::isUp);
    all(ModelWatcher::watch, ModelWatcher::isAnswered);
    change(Moment.CONFIRMED);
    all(ModelWatcher::read, ModelWatcher::isAnswered);
    change(Moment.HEARD);
    all(it -> it.framesToRead = 0);
    change(Moment.LOST);
    if (first == FirstBreak.CRASH) {
      rig.server(1).kill();
    }
    all(ModelWatcher::cut);
    change(Moment.AWAY);

    all(it -> it.connect(2), ModelWatcher::isUp);
    all(it -> it.framesToRead = second.read);
    all(ModelWatcher::makeList);
    all(it -> it.sendQueued(Math.min(1, second.sent)));
    change(Moment.LISTING);
    all(it -> it.sendQueued(second.sent - 1));
    if (second == SecondBreak.AFTER_ALL) {
      all(_ -> {}, ModelWatcher::isAnswered);
    }
    // A client that hears nothing for two thirds of its timeout hangs up.
    rig.runFor(ofMillis(ModelWatcher.TIMEOUT_MILLIS / 2));
    all(ModelWatcher::cut);
    change(Moment.AWAY_AGAIN);

    all(it -> it.connect(0), ModelWatcher::isUp);
    all(ModelWatcher::makeList);
    all(it -> it.sendQueued(Integer.MAX_VALUE), ModelWatcher::isAnswered);
    change(_ -> true);
    all(ModelWatcher::read, ModelWatcher::isAnswered);

    List<String> faults = cases.stream().flatMap(it -> faultsOf(it, first).stream()).toList();
    assertThat(faults.stream().limit(2)).as("%d faults", faults.size()).isEmpty();
  }

  private void addCases(Kind kind) {
    for (Moment data : Moment.values()) {
      for (Moment missing : Moment.values()) {
        for (Moment children : Moment.values()) {
          ModelWatcher client = new ModelWatcher(rig, kind, cases.size());
          cases.add(new Case(client, List.of(data, missing, children), new ArrayList<>()));
        }
      }
    }
    writer.must(
        cases.stream()
            .flatMap(it -> Stream.of(it.client.paths.get(0), it.client.paths.get(2)))
            .map(path -> create(path, PERSISTENT))
            .toArray(Op[]::new));
  }

  private void all(Consumer<ModelWatcher> action) {
    cases.forEach(it -> action.accept(it.client));
  }

  private void all(Consumer<ModelWatcher> action, Predicate<ModelWatcher> isDone) {
    all(action);
    for (Case each : cases) {
      rig.simulation.runUntil(
          () -> isDone.test(each.client), ofMillis(2 * ModelWatcher.TIMEOUT_MILLIS));
      assertThat(isDone.test(each.client)).as(() -> "it is served. " + each).isTrue();
    }
  }

  private void change(Moment moment) {
    change(it -> it == moment);
  }

  /** Changes each node twice, and leaves it as it was. */
  private void change(Predicate<Moment> isNow) {
    List<Runnable> notes = new ArrayList<>();
    for (Case each : cases) {
      for (int watch = 0; watch < 3; watch++) {
        String path = each.client.paths.get(watch);
        if (isNow.test(each.moments.get(watch)) && watch == 0) {
          notes.add(write(set(path, "one"), each, watch, DATA_CHANGED));
          notes.add(write(set(path, "two"), each, watch, DATA_CHANGED));
        } else if (isNow.test(each.moments.get(watch))) {
          String node = watch == 1 ? path : path + "/child";
          notes.add(
              write(
                  create(node, PERSISTENT), each, watch, watch == 1 ? CREATED : CHILDREN_CHANGED));
          notes.add(write(delete(node), each, watch, watch == 1 ? DELETED : CHILDREN_CHANGED));
        }
      }
    }
    notes.forEach(Runnable::run);
    rig.runFor(ofMillis(100));
  }

  /** The task awaits its reply, and notes its change. */
  private Runnable write(Op op, Case into, int watch, EventType type) {
    int xid = writer.send(op);
    return () -> into.changes.add(new Event(watch, type, writer.reply(xid).zxid()));
  }

  /**
   * The model. A one-shot watch is owed its first change, and a persistent one every change. Each
   * event is the oldest that is owed, and no reply passes one. A persistent watch may get again, on
   * a later connection, the events that no reply has followed.
   */
  private static List<String> faultsOf(Case each, FirstBreak first) {
    ModelWatcher client = each.client;
    Set<Integer> fired = new HashSet<>();
    List<Event> owed = new ArrayList<>(each.changes);
    owed.removeIf(it -> !client.isPersistent(it.watch()) && !fired.add(it.watch()));
    List<Event> repeatable = new ArrayList<>();
    List<Event> unconfirmed = new ArrayList<>();
    Set<Integer> inDoubt = new HashSet<>(first == FirstBreak.CRASH ? fired : Set.of());
    List<String> faults = new ArrayList<>();
    for (Heard heard : client.heard) {
      switch (heard) {
        case Welcome _ -> {
          repeatable.clear();
          repeatable.addAll(unconfirmed);
          unconfirmed.forEach(it -> inDoubt.add(it.watch()));
          if (client.kind.library() == Library.KAZOO && heard != client.heard.getFirst()) {
            owed.clear();
          }
        }
        case Answer(long zxid) -> {
          unconfirmed.removeIf(it -> it.zxid() <= zxid);
          if (!owed.isEmpty() && owed.getFirst().zxid() <= zxid) {
            faults.add(heard + " passed " + owed.getFirst());
          }
        }
        case Event event when !owed.isEmpty() && isOf(owed.getFirst(), event, client) -> {
          repeatable.clear();
          unconfirmed.add(owed.removeFirst());
        }
        case Event event when client.isPersistent(event.watch()) && repeatable.contains(event) ->
            repeatable.subList(0, repeatable.indexOf(event) + 1).clear();
        case Event event -> {
          boolean isSpent = owed.stream().noneMatch(it -> it.watch() == event.watch());
          if (!isSpent || !inDoubt.contains(event.watch()) || !cannotWait(client.kind.library())) {
            faults.add(event + " was not due");
          }
        }
      }
    }
    owed.forEach(it -> faults.add(it + " never came"));
    return faults.stream().map(fault -> fault + ". " + each).toList();
  }

  /** C 3.4 is shown no event's zxid. */
  private static boolean isOf(Event change, Event event, ModelWatcher client) {
    long zxid = client.kind.library() == Library.C_3_4 ? -1 : change.zxid();
    return event.equals(new Event(change.watch(), change.type(), zxid));
  }

  /** A spent watch in doubt may fire again for these. See the quirks in docs/develop/clients.md. */
  private static boolean cannotWait(Library library) {
    return library == Library.NODE || library == Library.C_3_4;
  }
}
