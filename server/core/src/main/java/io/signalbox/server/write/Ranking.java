package io.signalbox.server.write;

import io.signalbox.server.clock.Ticker;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.Pace;
import io.signalbox.server.schema.sessions.ServerMember;

/**
 * The order in which servers come to own a routing key: by rendezvous hashing, with those that have
 * withdrawn behind all others. It is immutable, so an owner loop may look at it.
 *
 * @param handoverTicks for how many more ticks batches may be found at a server that has lost their
 *     key, because one has withdrawn or returned
 */
record Ranking(ClusterView view, long self, int handoverTicks) {
  private static final int HANDOVER_TICKS = 20;

  Ranking next(ClusterView latest) {
    boolean isSame = latest.withdrawn().keySet().equals(view.withdrawn().keySet());
    return new Ranking(latest, self, isSame ? Math.max(0, handoverTicks - 1) : HANDOVER_TICKS);
  }

  /** Ticks for which a peer may seem silent only because this server is slow. */
  int ownDelayTicks() {
    Pace own = view.withdrawn().get(self);
    return own == null ? 0 : (int) (own.delayNanos() / Ticker.INTERVAL.toNanos());
  }

  /** Above {@code Long.MIN_VALUE}. */
  long rank(long server, Route.Owned route) {
    long rank = Hashes.mix(server ^ route.key().hashCode()) >> 2;
    return view.withdrawn().containsKey(server) ? rank + Long.MIN_VALUE / 2 : rank;
  }

  /**
   * Whether this server should give up a batch that has failed. It would lose to the new owner for
   * as long as it tried, or else make that one lose.
   */
  boolean isHandingOver(Route.Owned route) {
    return handoverTicks > 0
        && view.members().stream()
            .mapToLong(ServerMember::id)
            .anyMatch(other -> rank(other, route) > rank(self, route));
  }
}
