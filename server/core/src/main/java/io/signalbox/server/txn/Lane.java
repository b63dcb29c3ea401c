package io.signalbox.server.txn;

/**
 * A kind of work that has room of its own, beside the {@link ConcurrencyLimiter}'s. No lane waits
 * for another.
 *
 * <p>The limiter gives clients' writes less room when commits are slow. Work with a deadline needs
 * the opposite. So each lane has a rate that meets its deadline, and the room that this rate takes
 * at the measured {@link CommitTime}.
 */
public enum Lane {
  /** A client may give a handshake under a second, and a dead server's all come at once. */
  RESUMPTION(5000, 512, 4096),

  /** Anybody may ask for one, and nothing is lost if it waits. */
  NEW_SESSION(1000, 512, 1024),

  /** A reconnected client gets no event until this is done, and waits for 2T/3 at most. */
  RESUBSCRIPTION(2000, 512, 2048),

  /** A lost rack has thousands of sessions, and their locks have about a second to go. */
  TERMINATION(4000, 512, 4096),

  /** What owns no node. It must go faster than several loops can open sessions. */
  LEFTOVERS(4000, 256, 4096);

  private final int perSecond;
  private final int leastWorks;
  private final int mostWorks;

  Lane(int perSecond, int leastWorks, int mostWorks) {
    this.perSecond = perSecond;
    this.leastWorks = leastWorks;
    this.mostWorks = mostWorks;
  }

  /** How many units of work one client may have under way. */
  public int room(CommitTime commitTime) {
    return commitTime.roomFor(perSecond, leastWorks, mostWorks);
  }
}
