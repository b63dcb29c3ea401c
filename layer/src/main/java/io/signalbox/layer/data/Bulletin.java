package io.signalbox.layer.data;

import java.util.List;

/**
 * What a server's loops are told after each of its pulses.
 *
 * @param members the servers that have pulsed lately
 * @param agingThrough marks with stamps through here are due to be renewed
 * @param lapsedThrough marks with stamps through here count for nothing
 */
public record Bulletin(List<Member> members, long agingThrough, long lapsedThrough) {
  public static final Bulletin NONE = new Bulletin(List.of(), 0, 0);
}
