package io.signalbox.server.report;

import io.signalbox.runtime.Address;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Subnet;
import io.signalbox.server.schema.keys.Watch;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks out some of a server's connected sessions: those with one of the ids, those that hold one
 * of the watches, and those that a search finds.
 *
 * @param listsWatches whether to list any watch that they hold, and not only the given ones
 * @param after lists only the sessions whose clients' addresses sort after this
 * @param skippedWatches how many of a session's watches are on earlier pages
 */
public record SessionQuery(
    Set<Long> ids,
    List<Watch> watches,
    boolean listsWatches,
    @Nullable String search,
    @Nullable String after,
    int skippedWatches) {
  /** The most sessions in an answer, and the most watches that are listed for one. */
  public static final int MAX_LISTED = 200;

  public SessionQuery(Set<Long> ids, List<Watch> watches, boolean listsWatches) {
    this(ids, watches, listsWatches, null, null, 0);
  }

  /** The same question, for a later page. */
  public SessionQuery from(String address, int watchesBefore) {
    return new SessionQuery(ids, watches, listsWatches, search, address, watchesBefore);
  }

  public boolean isOnOrAfterPage(String address) {
    return after == null || address.compareTo(after) > 0;
  }

  /**
   * A whole address or a subnet finds the clients there. Any other text finds those that have it in
   * their address and port, or in a user's name.
   */
  public static SessionQuery searching(String text) {
    return new SessionQuery(Set.of(), List.of(), false, text, null, 0);
  }

  /** Tells of a client whether the search finds it. */
  public BiPredicate<Address, Credentials> finder() {
    String text = search;
    if (text == null) {
      return (_, _) -> false;
    }
    return Subnet.parse(text).isPresent()
        ? (client, _) -> Subnet.has(text, client.host())
        : (client, ids) ->
            client.toString().contains(text)
                || ids.provenNames().stream().anyMatch(it -> it.contains(text));
  }

  /**
   * A page of the sessions that match, by their clients' addresses.
   *
   * @param count of all that match
   * @param earlier how many of those are on earlier pages
   */
  public record Matches(List<ConnectedSession> first, int count, int earlier) {
    public static Matches sum(List<Matches> all) {
      return new Matches(
          all.stream()
              .flatMap(each -> each.first.stream())
              .sorted(Comparator.comparing(ConnectedSession::address))
              .limit(MAX_LISTED)
              .toList(),
          all.stream().mapToInt(Matches::count).sum(),
          all.stream().mapToInt(Matches::earlier).sum());
    }
  }
}
