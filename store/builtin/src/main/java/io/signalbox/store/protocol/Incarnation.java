package io.signalbox.store.protocol;

/**
 * Names one of the processes that have run as a member. Of two, the one with the higher number has
 * taken the other's place.
 */
public record Incarnation(int node, long number) {
  /** Below the number of any process. */
  public static final long UNNUMBERED = 0;
}
