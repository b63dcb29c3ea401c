package io.signalbox.store.protocol;

/**
 * Names one of the processes that have run as a member. Of two, the one with the higher number has
 * taken the other's place.
 */
public record Incarnation(int node, long number) {
  /** The number of a process that gives none, as in a store whose format is from before 0.3. */
  public static final long UNNUMBERED = 0;
}
