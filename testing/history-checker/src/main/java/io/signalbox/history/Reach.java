package io.signalbox.history;

import java.time.Duration;
import java.util.List;

/**
 * What a fault touches. It excuses nothing elsewhere.
 *
 * @param store whether it may keep the store, or a part of it, from committing
 * @param servers as clients name them, or {@link #EVERY_SERVER}
 * @param clients whether it lies between those servers and their clients, where a frame that is
 *     held up looks new when it arrives
 * @param syncNanos what it adds to each sync of the slowest disk
 * @param leavesAMajority whether it only stops one node of a whole store that can do without it
 */
public record Reach(
    boolean store, List<String> servers, boolean clients, long syncNanos, boolean leavesAMajority) {
  public static final String EVERY_SERVER = "*";

  /** That of a fault which only slows things down, within what the promises allow for. */
  public static final Reach NOTHING = new Reach(false, List.of(), false);

  public static final Reach STORE = new Reach(true, List.of(), false);
  public static final Reach ONE_STORE_NODE = new Reach(true, List.of(), false, 0, true);
  public static final Reach EVERYTHING = new Reach(true, List.of(EVERY_SERVER), true);

  public Reach(boolean store, List<String> servers, boolean clients) {
    this(store, servers, clients, 0, false);
  }

  public static Reach slowDisks(Duration sync) {
    return new Reach(false, List.of(), false, sync.toNanos(), false);
  }

  public static Reach servers(List<String> servers) {
    return new Reach(false, servers, false);
  }

  public boolean onlySlows() {
    return !store && servers.isEmpty() && !clients;
  }

  /** For a cluster whose servers share the store nodes' processes. */
  public Reach withEveryNode() {
    return onlySlows() ? this : EVERYTHING;
  }

  public boolean touches(String server) {
    return servers.contains(server) || servers.contains(EVERY_SERVER);
  }
}
