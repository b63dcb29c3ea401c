package io.signalbox.cli.node;

import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code signalbox train}: the run from which the launcher makes the ahead-of-time cache. */
@Command(name = "train", description = "Makes the cache anew from which nodes start faster.")
public final class TrainCommand implements Runnable {
  /** Enough to load the classes, which under ZGC is all that JDK 25 keeps. */
  private static final int REQUESTS = 1_000;

  private static final Duration MAX_TIME = Duration.ofSeconds(5);

  @Override
  public void run() {
    long successes = WarmUp.run(soFar -> soFar < REQUESTS && WarmUp.isBefore(MAX_TIME));
    System.out.println("A scratch cluster has served " + successes + " requests.");
  }
}
