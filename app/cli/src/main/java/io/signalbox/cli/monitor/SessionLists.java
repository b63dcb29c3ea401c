package io.signalbox.cli.monitor;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.inspect.Questions;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.inspect.Disclosure;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.Passwords;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gathers the lists of connections, watches and sessions that ZooKeeper's tools ask for. A session
 * whose id would open it has an alias in all of them
 * (journal/decisions/security/session-ids-are-keys.md). It is for threads that can wait, and throws
 * {@link InspectionFailure}.
 */
public final class SessionLists {
  /** Every alias begins so. */
  private static final long ALIAS_PREFIX = 0x7fffL << 48;

  private static final int BATCH = 512;

  /** No more watches than this are listed, and no paths that are longer than the next in all. */
  private static final int MAX_PATHS = 1_000_000;

  private static final long MAX_CHARS = 16 << 20;

  /** A connection that has a session. */
  record Connection(ClientStats.Client client, long session, int timeoutMillis) {}

  /**
   * All the cluster's sessions.
   *
   * @param expiring by the latest time at which they would, in milliseconds since 1970, if they
   *     fell silent now
   */
  record Dump(Map<Long, List<Long>> expiring, Map<Long, List<String>> ephemerals) {}

  record WatchCounts(long connections, long paths, long watches) {}

  private final ServerAdmin server;
  private final Supplier<Questions> questions;
  private final byte[] aliasKey = new byte[32];

  public SessionLists(ServerAdmin server, Supplier<Questions> questions) {
    this.server = server;
    this.questions = questions;
    new SecureRandom().nextBytes(aliasKey);
  }

  List<Connection> connections(ClientStats stats) {
    List<ClientStats.Client> clients =
        stats.clients().stream().filter(it -> it.session() != 0).toList();
    List<Disclosure.Session> sessions =
        inBatches(clients.stream().map(ClientStats.Client::session), Disclosure::sessions).toList();
    return IntStream.range(0, clients.size())
        .mapToObj(
            i ->
                new Connection(
                    clients.get(i), nameOf(sessions.get(i)), sessions.get(i).timeoutMillis()))
        .toList();
  }

  /** The paths that each of this server's sessions watches, in any way. */
  Map<Long, List<String>> watches(ClientStats stats, Credentials viewer) {
    return disclose(watchedPaths(stats), viewer);
  }

  Map<String, List<Long>> watchers(ClientStats stats, Credentials viewer) {
    Map<String, List<Long>> byPath = new TreeMap<>();
    watches(stats, viewer)
        .forEach(
            (session, paths) ->
                paths.forEach(
                    it -> byPath.computeIfAbsent(it, _ -> new ArrayList<>()).add(session)));
    return byPath;
  }

  WatchCounts countWatches(ClientStats stats) {
    Map<Long, List<String>> all = watchedPaths(stats);
    return new WatchCounts(all.size(), distinctPaths(all).count(), stats.watches());
  }

  Dump dump(Credentials viewer) {
    List<Long> ids =
        IntStream.range(0, ExpiryIndex.SLICES)
            .boxed()
            .flatMap(slice -> questions.get().ask(it -> it.disclosure().idsIn(slice)).stream())
            .toList();
    long nowMillis = System.currentTimeMillis();
    Map<Long, List<Long>> expiring = new TreeMap<>();
    inBatches(ids.stream(), Disclosure::sessions)
        .forEach(
            it ->
                expiring
                    .computeIfAbsent(expiry(nowMillis, it.timeoutMillis()), _ -> new ArrayList<>())
                    .add(nameOf(it)));
    // The order of the real ids would say something of them.
    expiring.values().forEach(Collections::sort);
    Map<Long, List<String>> owned = new HashMap<>();
    AtomicLong chars = new AtomicLong();
    inBatches(ids.stream(), Disclosure::ephemerals)
        .forEach(
            it -> {
              requireFew(chars.addAndGet(it.path().length()), MAX_CHARS);
              owned.computeIfAbsent(it.session(), _ -> new ArrayList<>()).add(it.path());
            });
    return new Dump(expiring, disclose(owned, viewer));
  }

  static long expiry(long nowMillis, int timeoutMillis) {
    return nowMillis + ExpiryIndex.lifetimeNanos(timeoutMillis) / 1_000_000;
  }

  private Map<Long, List<String>> watchedPaths(ClientStats stats) {
    requireFew(stats.watches(), MAX_PATHS);
    Map<Long, List<String>> all = new HashMap<>();
    for (var ofLoop : Role.ask(server::watches).join()) {
      ofLoop.forEach(
          (session, held) ->
              all.put(session, held.stream().map(Watch::path).distinct().sorted().toList()));
    }
    return all;
  }

  private Map<Long, List<String>> disclose(Map<Long, List<String>> paths, Credentials viewer) {
    requireFew(
        paths.values().stream().flatMap(List::stream).mapToLong(String::length).sum(), MAX_CHARS);
    Set<String> tellable =
        inBatches(distinctPaths(paths), (store, some) -> store.tellable(viewer, some))
            .collect(Collectors.toSet());
    Map<Long, List<String>> told = new TreeMap<>();
    inBatches(paths.keySet().stream(), Disclosure::sessions)
        .forEach(
            it ->
                told.put(
                    nameOf(it),
                    requireNonNull(paths.get(it.id())).stream()
                        .filter(tellable::contains)
                        .toList()));
    told.values().removeIf(List::isEmpty);
    return told;
  }

  private static Stream<String> distinctPaths(Map<Long, List<String>> paths) {
    return paths.values().stream().flatMap(List::stream).distinct();
  }

  private static void requireFew(long count, long most) {
    if (count > most) {
      throw InspectionFailure.tooMuch();
    }
  }

  private <T, R> Stream<R> inBatches(
      Stream<T> things, BiFunction<Disclosure, List<T>, CompletableFuture<List<R>>> question) {
    return things
        .gather(Gatherers.windowFixed(BATCH))
        .flatMap(some -> questions.get().ask(it -> question.apply(it.disclosure(), some)).stream());
  }

  private long nameOf(Disclosure.Session session) {
    return session.isSecret()
        ? ALIAS_PREFIX | (ByteBuffer.wrap(Passwords.sign(aliasKey, session.id())).getLong() >>> 16)
        : session.id();
  }
}
