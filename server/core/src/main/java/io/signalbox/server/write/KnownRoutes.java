package io.signalbox.server.write;

import java.util.LinkedHashMap;
import java.util.List;

/** Where one loop's batches have been found to belong. A wrong guess costs only a trip. */
final class KnownRoutes {
  /** How many routing keys are remembered. A forgotten one costs a read of its contention mark. */
  private static final int MAX_KNOWN_ROUTES = 16_384;

  /** Clients choose how long paths are, so the key of a longer one is never remembered. */
  private static final int MAX_KNOWN_PATH_CHARS = 256;

  private final LinkedHashMap<NodeAccess.Kind, Route.Owned> routes = new LinkedHashMap<>();

  boolean isEmpty() {
    return routes.isEmpty();
  }

  Route of(NodeAccess access) {
    return routes.get(access.kind()) instanceof Route known ? known : Route.ANYWHERE;
  }

  Route guess(List<NodeAccess> accesses) {
    Route route = Route.ANYWHERE;
    for (int i = 0; i < accesses.size() && !routes.isEmpty(); i++) {
      NodeAccess access = accesses.get(i);
      Route known = routes.get(access.kind());
      if (known != null && route instanceof Route.Anywhere) {
        route = known;
      } else if (known != null && access.call() == 0 && !route.equals(known)) {
        route = Route.COLOCATED;
      }
    }
    return route;
  }

  /**
   * Only a batch that accesses one node in one way tells all that there is to know of it. Any other
   * teaches the routes of its sequential creates: those in its first call, which is how a multi
   * appends to a log, those that were executed, and those whose parent it has been sent to.
   */
  void remember(List<NodeAccess> accesses, int executedCalls, Route found) {
    if (accesses.isEmpty()) {
      return;
    }
    NodeAccess.Kind kind = accesses.getFirst().kind();
    if (accesses.size() == 1 || accesses.stream().map(NodeAccess::kind).allMatch(kind::equals)) {
      remember(kind, found);
      return;
    }
    for (int i = 0; i < accesses.size(); i++) {
      NodeAccess access = accesses.get(i);
      if (access.role() == NodeAccess.Role.NUMBERS_CHILD && !(found instanceof Route.Colocated)) {
        boolean isItsOwn = found instanceof Route.OfNode(String key) && key.equals(access.path());
        if (isItsOwn || access.call() < Math.max(1, executedCalls)) {
          remember(access.kind(), isItsOwn ? found : Route.ANYWHERE);
        }
      }
    }
  }

  private void remember(NodeAccess.Kind kind, Route found) {
    if (!(found instanceof Route.Owned owned)) {
      routes.remove(kind);
    } else if (kind.path().length() <= MAX_KNOWN_PATH_CHARS && !owned.equals(routes.get(kind))) {
      routes.put(kind, owned);
      if (routes.size() > MAX_KNOWN_ROUTES) {
        routes.pollFirstEntry();
      }
    }
  }
}
