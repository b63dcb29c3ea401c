package io.signalbox.runtime;

/**
 * How many more clients a port, or the server behind it, would take.
 *
 * @param isTight whether any of its bounds is near, or has lately turned a client away
 */
public record Room(int clients, boolean isTight) {
  public static final Room UNBOUNDED = new Room(Integer.MAX_VALUE, false);
}
