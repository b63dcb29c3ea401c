package io.signalbox.cli.node;

import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code signalbox train}: the run from which the launcher makes the ahead-of-time cache. */
@Command(name = "train", description = "Makes the cache anew from which nodes start faster.")
public final class TrainCommand implements Runnable {
  private static final Duration TIME = Duration.ofSeconds(5);

  @Override
  public void run() {
    long successes = WarmUp.run(() -> WarmUp.isBefore(TIME));
    System.out.println("A scratch cluster has served " + successes + " requests.");
  }
}
