package io.signalbox.storechecker;

import io.signalbox.contract.Row;
import io.signalbox.contract.Tail;
import io.signalbox.storechecker.Defects.Defect;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Ways to break a store's tails. */
final class TailDefects {
  private TailDefects() {}

  static List<Defect> all() {
    return List.of(
        entries("drops an entry", rows -> rows.subList(1, rows.size())),
        entries(
            "gives an entry twice",
            rows -> Stream.concat(rows.stream(), Stream.of(rows.getLast())).toList()),
        entries("gives entries out of order", List::reversed),
        entries(
            "gives an entry the wrong value",
            rows -> rows.stream().map(row -> new Row(row.key(), new byte[50])).toList()),
        entries("gives an entry that nobody wrote", TailDefects::withOneMore),
        tails(
            "starts too early", (store, logs, _, listener) -> store.sound.tail(logs, 0, listener)),
        tails(
            "ignores signals",
            (store, logs, after, listener) -> store.sound.tail(unsignalled(logs), after, listener)),
        tails("gives an entry after its watermark", LateEntries::new),
        tails("misses a change of markers", StaleMarkers::new),
        tails("repeats a watermark", RepeatedWatermark::new),
        tails("goes on after it is closed", NeverClosed::new));
  }

  private interface Opener {
    Tail open(DefectiveStore store, List<Tail.Log> logs, long after, Tail.Listener listener);
  }

  private static Defect tails(String name, Opener faulty) {
    return new Defect(
        name,
        Rule.TAILS,
        sound ->
            new DefectiveStore(sound) {
              @Override
              public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
                return faulty.open(this, logs, afterVersion, listener);
              }
            });
  }

  private static Defect entries(String name, UnaryOperator<List<Row>> rewrite) {
    return tails(
        name,
        (store, logs, after, listener) ->
            new ForwardingTail(store.sound, logs, after, listener) {
              @Override
              public void onEntries(int log, List<Row> entries) {
                super.onEntries(log, store.strikes() ? rewrite.apply(entries) : entries);
              }
            });
  }

  private static List<Row> withOneMore(List<Row> rows) {
    Row invented = new Row(rows.getLast().key().append(new byte[3]), new byte[0]);
    return Stream.concat(rows.stream(), Stream.of(invented)).toList();
  }

  private static List<Tail.Log> unsignalled(List<Tail.Log> logs) {
    return logs.stream().map(log -> new Tail.Log(log.prefix(), Optional.empty())).toList();
  }

  /** What a store does whose rows and watermarks travel in separate streams. */
  private static final class LateEntries extends ForwardingTail {
    private final DefectiveStore store;
    private final List<Runnable> held = new ArrayList<>();

    LateEntries(DefectiveStore store, List<Log> logs, long after, Tail.Listener listener) {
      super(store.sound, logs, after, listener);
      this.store = store;
    }

    @Override
    public void onEntries(int log, List<Row> entries) {
      if (!held.isEmpty() || store.strikes()) {
        held.add(() -> super.onEntries(log, entries));
      } else {
        super.onEntries(log, entries);
      }
    }

    @Override
    public void onWatermark(long version) {
      super.onWatermark(version);
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  private static final class StaleMarkers extends ForwardingTail {
    private final DefectiveStore store;

    StaleMarkers(DefectiveStore store, List<Log> logs, long after, Tail.Listener listener) {
      super(store.sound, logs, after, listener);
      this.store = store;
    }

    @Override
    public void onMarkers(int log, List<Row> markers) {
      if (!store.strikes()) {
        super.onMarkers(log, markers);
      }
    }
  }

  private static final class RepeatedWatermark extends ForwardingTail {
    private final DefectiveStore store;

    RepeatedWatermark(DefectiveStore store, List<Log> logs, long after, Tail.Listener listener) {
      super(store.sound, logs, after, listener);
      this.store = store;
    }

    @Override
    public void onWatermark(long version) {
      super.onWatermark(version);
      if (store.strikes()) {
        super.onWatermark(version);
      }
    }
  }

  private static final class NeverClosed extends ForwardingTail {
    NeverClosed(DefectiveStore store, List<Log> logs, long after, Tail.Listener listener) {
      super(store.sound, logs, after, listener);
    }

    @Override
    public void close() {}
  }
}
