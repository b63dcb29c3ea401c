package io.signalbox.server.report;

/**
 * How far one server has come with evening out the sessions.
 *
 * @param share how many it would have if they were even
 * @param closed how many connections it has closed to that end since its start
 */
public record BalanceReport(int sessions, int share, long closed, State state) {
  /** What it is doing about its sessions, or why it is doing nothing. */
  public enum State {
    /** It has no more than its share, or too few more to be worth a reconnect. */
    EVEN,
    SHEDDING,
    /** It has too many, but the servers with room are slow, or the store is. */
    WAITING,
    /** It has stopped, since its clients did not go to the servers with room. */
    CLIENTS_CAME_BACK,
    /** It has stopped, since all its sessions may hold or await a lock. */
    ONLY_LOCKS_LEFT,
    /** It has stopped, since it has shed for as long as it may at a time. */
    OUT_OF_TIME
  }
}
