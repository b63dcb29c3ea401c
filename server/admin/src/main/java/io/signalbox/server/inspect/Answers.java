package io.signalbox.server.inspect;

import io.signalbox.server.rules.Rule;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.tree.LockOrder;
import java.util.List;
import java.util.Optional;

/**
 * What the {@link Inspector} says of locks, sessions, watches and limits. An answer lists in {@code
 * unanswered} the servers that it could not ask, whose connections it therefore leaves out.
 */
public final class Answers {
  private Answers() {}

  /**
   * A session's connection.
   *
   * @param address the client's
   * @param ids those that the client has proved, as {@code scheme:name}
   * @param silentMillis since the client last sent anything, pings included
   */
  public record Connection(
      String server,
      String address,
      List<String> ids,
      long connectedMillis,
      long silentMillis,
      int outstanding) {}

  /**
   * A lock's holders, and then its waiters in their order.
   *
   * @param count of all contenders, of which only the first may be listed
   * @param holders how many of them all hold it
   * @param isGuess as in {@link LockOrder}
   */
  public record Lock(
      String path,
      List<Contender> contenders,
      int count,
      int holders,
      boolean isGuess,
      List<String> unanswered) {}

  /**
   * One node in a lock's queue.
   *
   * @param isEnding whether its session has been evicted or has ended, so that it is about to go
   * @param ageMillis since it asked for the lock; absent if the viewer may not read the node
   * @param session absent also if the node is not ephemeral, and so outlives its creator
   * @param connection absent also while the client is disconnected
   */
  public record Contender(
      String path,
      boolean holds,
      boolean isEnding,
      Optional<Long> ageMillis,
      Optional<String> czxid,
      Optional<String> session,
      Optional<Connection> connection) {}

  /**
   * A session, and what it owns.
   *
   * @param isLive false once it has been closed or has expired, while its nodes are being deleted
   * @param isEvicted whether it has been taken from its client, and lives only until it expires
   * @param hasMoreEphemerals whether more follow this page of 500
   * @param ephemeralCount absent if they are too many to count
   * @param watches a page of those that it holds, which are known only while it is connected
   * @param hidden how many of its ephemerals and watches are left out because of their ACLs
   * @param unchecked how many more are left out, since too many ACLs would have had to be read
   */
  public record Session(
      String id,
      boolean isLive,
      boolean isEvicted,
      int timeoutMillis,
      Optional<Connection> connection,
      List<String> ephemerals,
      boolean hasMoreEphemerals,
      Optional<Integer> ephemeralCount,
      List<Watch> watches,
      int watchCount,
      int hidden,
      int unchecked,
      List<String> unanswered) {}

  /**
   * The connected sessions that some change to a path would notify.
   *
   * @param count of them all, of which a page is listed
   * @param earlier how many are on earlier pages
   */
  public record Watchers(
      String path, List<Watcher> watchers, int count, int earlier, List<String> unanswered) {}

  /**
   * One of those sessions. A watch may be on the path's parent, and a recursive one on any
   * ancestor.
   *
   * @param session absent if the viewer could take the session over with its id
   */
  public record Watcher(Optional<String> session, List<Watch> watches, Connection connection) {}

  /**
   * The connected sessions that a search has found.
   *
   * @param count of them all, of which a page is listed
   * @param earlier how many are on earlier pages
   */
  public record Sessions(List<Found> sessions, int count, int earlier, List<String> unanswered) {}

  /**
   * One of those sessions.
   *
   * @param session absent if the viewer could take the session over with its id
   */
  public record Found(Optional<String> session, int watchCount, Connection connection) {}

  /**
   * The limits and the bans that are in force.
   *
   * @param hidden how many limits on paths are left out because of ACLs
   */
  public record Restrictions(List<Rule.Limit> limits, List<Rule.Ban> bans, int hidden) {}
}
