package io.signalbox.bench.fleet;

import io.signalbox.bench.report.Calm;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.report.Tally;
import io.signalbox.bench.run.Meter;
import io.signalbox.bench.run.Rates;
import io.signalbox.bench.run.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs commands that cause faults beside a steady load, each once the last has been got over. */
final class Ordeal {
  private static final String UNDER_WAY = "seconds of a fault's command";

  /** A node that has just started may do harm only later, when it is given work. */
  private static final int REST_SECONDS = 5;

  /** A service that takes longer has missed every goal. */
  private static final int MAX_RECOVERY_SECONDS = 60;

  private final Run run;
  private final List<Double> usualP99s = new ArrayList<>();

  // Only the leader looks at these, and it tells the others through the tally.
  private Optional<String> next = Optional.empty();
  private Optional<Process> running = Optional.empty();

  private int calmSeconds;
  private int secondsSinceCommand;

  Ordeal(Run run) {
    this.run = run;
    run.referee(this::supervise);
  }

  /** Measures the seconds that show what is usual. */
  Rates learn(Stage stage, int seconds) {
    return run.measure(
        stage,
        second -> {
          if (second > 0) {
            usualP99s.add(p99(stage.lastSecond()));
          }
          return second >= seconds;
        });
  }

  /** Measures until the command has ended, and the service has recovered. */
  Rates endure(Stage stage, String command) {
    next = Optional.of(command);
    return recover(stage);
  }

  Rates recover(Stage stage) {
    Calm calm = Calm.of(usualP99s);
    calmSeconds = 0;
    secondsSinceCommand = 0;
    return run.measure(stage, second -> second > 0 && isOver(stage.lastSecond(), calm));
  }

  private boolean isOver(Tally second, Calm calm) {
    if (second.total(UNDER_WAY) > 0) {
      return false;
    }
    calmSeconds = calm.holdsAt(p99(second)) ? calmSeconds + 1 : 0;
    return calmSeconds >= REST_SECONDS || ++secondsSinceCommand >= MAX_RECOVERY_SECONDS;
  }

  private static double p99(Tally second) {
    return Calm.p99Of(second.latency(Meter.WRITE), second.latency(Meter.READ));
  }

  private void supervise(Tally meeting) {
    if (next.isPresent()) {
      running = next.map(Ordeal::start);
      next = Optional.empty();
    }
    if (running.filter(Process::isAlive).isPresent()) {
      meeting.count(UNDER_WAY);
    } else if (running.filter(process -> process.exitValue() != 0).isPresent()) {
      throw new Run.Abandoned("a fault's command ended with status " + running.get().exitValue());
    }
  }

  private static Process start(String command) {
    try {
      return new ProcessBuilder("sh", "-c", command).inheritIO().start();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
