package io.signalbox.runtime;

/** A process makes no progress, for no reason that it knows. Its threads may show the cause. */
public final class Stalled extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Stalled(String message) {
    super(message);
  }
}
