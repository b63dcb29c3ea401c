package io.signalbox.fakes;

import io.signalbox.runtime.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** The marks in one simulated machine's memory, by name. */
public final class SimulatedMarks implements Function<String, Mark> {
  private final Map<String, Mark> marks = new HashMap<>();
  private boolean isDiskACopy;

  @Override
  public Mark apply(String name) {
    Mark mark = marks.computeIfAbsent(name, _ -> Mark.inHeap());
    return new Mark() {
      @Override
      public long get(int slot) {
        return mark.get(slot);
      }

      @Override
      public void set(int slot, long value) {
        mark.set(slot, value);
      }

      @Override
      public boolean isDiskACopy() {
        return isDiskACopy;
      }

      @Override
      public void adoptDisk() {
        isDiskACopy = false;
      }
    };
  }

  /** As if file by file, and not by a snapshot of the whole disk. */
  public void noteCopiedDisk() {
    isDiskACopy = true;
  }

  public void losePower() {
    marks.clear();
  }

  /** As a snapshot of the machine's memory would have them. */
  public SimulatedMarks copy() {
    SimulatedMarks copy = new SimulatedMarks();
    marks.forEach(
        (name, mark) -> {
          for (int slot = 0; slot < Mark.SLOTS; slot++) {
            copy.apply(name).set(slot, mark.get(slot));
          }
        });
    return copy;
  }
}
