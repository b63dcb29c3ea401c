package io.signalbox.bench.fleet;

import io.signalbox.bench.report.Tally;
import io.signalbox.bench.run.Run;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A command that prints something once its fault is in force, and mends it when its input ends. So
 * no fault outlasts a run that dies. Only the leader runs it, and tells the others in the tally.
 */
final class LastingFault {
  private static final String IN_FORCE = "meetings with a fault in force";
  private static final String OVER = "meetings after a fault";

  private final Run run;
  private final String command;
  private Process process;
  private boolean isWanted;

  LastingFault(Run run, String command) {
    this.run = run;
    this.command = command;
    run.referee(this::supervise);
  }

  void cause() {
    isWanted = true;
    run.await("causing the fault", seen -> seen.total(IN_FORCE) > 0);
  }

  void mend() {
    isWanted = false;
    run.await("mending the fault", seen -> seen.total(OVER) > 0);
  }

  private void supervise(Tally meeting) {
    try {
      if (process == null) {
        process =
            new ProcessBuilder("sh", "-c", command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
      }
      if (!isWanted) {
        process.getOutputStream().close();
      }
      if (process.isAlive()) {
        meeting.count(IN_FORCE, process.getInputStream().available() > 0 ? 1 : 0);
      } else if (isWanted || process.exitValue() != 0) {
        throw new Run.Abandoned("the fault's command ended with status " + process.exitValue());
      } else {
        meeting.count(OVER);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
