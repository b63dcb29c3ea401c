package io.signalbox.server.inspect;

import io.signalbox.contract.Store;
import io.signalbox.protocol.EventType;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Subnet;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.peers.Lookups;
import io.signalbox.server.peers.RollCall;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.report.ConnectedSession;
import io.signalbox.server.report.Load;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Rules;
import io.signalbox.server.rules.Subject;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Ids;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.slow.SlowQuery;
import io.signalbox.server.tree.LockOrder;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's questions about a whole cluster. The store says what exists and who owns it, and
 * lists the servers. Those are then asked about the connections, which only they know. So an answer
 * is exact about the tree at one version, and about connections a moment later.
 *
 * <p>It belongs to one loop. Every result comes within a few seconds, or fails with an {@link
 * InspectionFailure}. Each question is answered as its viewer's ACLs allow: see {@link
 * VisibleTree}.
 */
public final class Inspector {
  private static final int MAX_HOT_PATHS = 32;

  /** Something read from the store, and the servers as of the same version. */
  private record Seen<T>(T value, RollCall.Listed listed) {}

  private record Located(String server, ConnectedSession session) {
    Answers.Connection connection() {
      return new Answers.Connection(
          server,
          session.address(),
          session.ids(),
          session.connectedMillis(),
          session.silentMillis(),
          session.outstanding());
    }
  }

  private final Lookups lookups;
  private final Servers servers;
  private final Sampler sampler;
  private final Sampler recorder;
  private final InstantSource wallClock;

  /**
   * @param network the one between nodes
   * @param known servers to ask for an overview while the store cannot say which there are
   */
  public Inspector(
      Loop loop, Store store, Network network, InstantSource wallClock, List<ServerMember> known) {
    this.lookups = new Lookups(store, Tables.of(store.versionstamps()));
    this.servers = new Servers(loop, network);
    this.sampler = new Sampler(loop, lookups, servers, known);
    this.recorder = new Sampler(loop, lookups, servers, known);
    this.wallClock = wallClock;
  }

  /** It is answered even without the store, though then with no paths, whose ACLs are unknown. */
  public CompletableFuture<Overview> overview(Credentials viewer) {
    CompletableFuture<List<Overview.HotPath>> paths =
        top(viewer, new LoadQuery(LoadQuery.By.PATH, Load.Measure.REQUESTS), MAX_HOT_PATHS)
            .thenApply(top -> top.rows().stream().map(Overview.HotPath::of).toList())
            .exceptionally(_ -> List.of());
    return sampler
        .overview()
        .thenCompose(
            all ->
                all.tree().isEmpty()
                    ? CompletableFuture.completedFuture(all)
                    : paths.thenApply(all::with));
  }

  /** One without paths, whose rates are those since this was last called, if that was lately. */
  public CompletableFuture<Overview> overviewSinceLast() {
    return recorder.overview();
  }

  /** Has every server count its load for a second. */
  public CompletableFuture<Top> top(Credentials viewer, LoadQuery query, int limit) {
    return look(
            viewer,
            tree -> {
              if (query.path() instanceof String path) {
                tree.requireNotForbidden(path);
              }
              return RollCall.Listed.in(tree.view());
            })
        .thenCompose(listed -> top(viewer, query, limit, listed));
  }

  private CompletableFuture<Top> top(
      Credentials viewer, LoadQuery query, int limit, RollCall.Listed listed) {
    List<String> missing = listed.roster().missingFrom(listed.members());
    return servers
        .askForLoad(listed.members(), query)
        .thenCompose(
            replies ->
                busiest(viewer, query, limit, replies)
                    .thenApply(rows -> Top.of(query, replies, missing, rows)));
  }

  private CompletableFuture<List<Top.Row>> busiest(
      Credentials viewer, LoadQuery query, int limit, Servers.Replies loads) {
    if (query.by() == LoadQuery.By.PATH) {
      return look(viewer, tree -> Top.paths(tree, loads, query.measure(), limit));
    }
    List<Map.Entry<String, Load>> clients = Top.clients(loads, query.measure(), limit);
    if (query.by() != LoadQuery.By.SESSION) {
      return CompletableFuture.completedFuture(
          clients.stream().map(it -> Top.Row.of(it.getKey(), it.getValue())).toList());
    }
    Map<Long, Load> sessions = new LinkedHashMap<>();
    clients.forEach(it -> sessions.put(Long.parseLong(it.getKey()), it.getValue()));
    return servers
        .askForSessions(
            List.copyOf(loads.byServer().keySet()),
            new SessionQuery(sessions.keySet(), List.of(), false))
        .thenCompose(
            replies -> look(viewer, tree -> describeBusy(tree, sessions, locate(replies))));
  }

  /**
   * It is answered even without the store, by the servers that were last known.
   *
   * @param skipped how many of the query's answers to leave out, for a later page
   */
  public CompletableFuture<Slowest> slowest(Credentials viewer, SlowQuery query, int skipped) {
    boolean isSuper = viewer.isSuper();
    return lookups
        .read(RollCall.Listed::in)
        .thenCompose(
            listed -> servers.askForSlow(listed.members(), query).thenApply(listed::withTheMissing))
        .thenCompose(
            all ->
                look(viewer, tree -> Slowest.of(query, skipped, all, isSuper, Optional.of(tree))))
        .exceptionallyCompose(
            failure ->
                sampler.lastKnown().isEmpty()
                    ? CompletableFuture.failedFuture(failure)
                    : servers
                        .askForSlow(sampler.lastKnown(), query)
                        .thenApply(
                            all -> Slowest.of(query, skipped, all, isSuper, Optional.empty())));
  }

  /** See {@link SessionQuery#searching}. The empty text finds all. */
  public CompletableFuture<Answers.Sessions> sessions(Credentials viewer, String search) {
    return sessions(viewer, search, "");
  }

  /** The page of them that follows a client's address. */
  public CompletableFuture<Answers.Sessions> sessions(
      Credentials viewer, String search, String after) {
    SessionQuery query = SessionQuery.searching(search.strip()).from(after, 0);
    if (search.strip().matches("[\\p{XDigit}.:]*[.:][\\p{XDigit}.:]*/\\d*")
        && Subnet.parse(search.strip()).isEmpty()) {
      return CompletableFuture.failedFuture(
          new InspectionFailure(
              InspectionFailure.Kind.BAD_QUESTION, "that is no subnet, as 10.1.0.0/16 is"));
    }
    return lookups
        .read(RollCall.Listed::in)
        .thenCompose(
            listed ->
                servers.askToSearch(listed.members(), query).thenApply(listed::withTheMissing))
        .thenCompose(replies -> look(viewer, tree -> describeFound(tree, after, replies)));
  }

  /** Begins to add up what is below each child of a node, and keeps the largest so many. */
  public CompletableFuture<SizeSurvey> survey(Credentials viewer, String path, int limit) {
    return look(viewer, tree -> tree.require(path))
        .thenApply(_ -> SizeSurvey.start(servers.loop(), lookups, viewer, path, limit));
  }

  public Disclosure disclosure() {
    return new Disclosure(lookups);
  }

  /** Where a name is, or would be, among a node's children. */
  public CompletableFuture<ChildPlace> place(Credentials viewer, String path, String name) {
    return look(viewer, tree -> tree.require(path))
        .thenCompose(_ -> ChildPlace.find(lookups, path, name));
  }

  /** The most sessions that no other server could take if one server were lost. */
  public CompletableFuture<Integer> sessionsWithoutRoom() {
    return lookups.read(RollCall.Listed::in).thenApply(RollCall.Listed::shortfall);
  }

  /** An overview that comes at once, and so has neither rates nor paths. */
  public CompletableFuture<Overview> glance() {
    return sampler.glance();
  }

  /** A node, with its children after the given name, which may be empty. */
  public CompletableFuture<NodeView> node(Credentials viewer, String path, String after) {
    return look(viewer, tree -> NodeView.of(tree, path, after));
  }

  public CompletableFuture<Answers.Lock> lock(Credentials viewer, String path) {
    return lock(viewer, path, 0);
  }

  /** The page of its queue that follows so many contenders. */
  public CompletableFuture<Answers.Lock> lock(Credentials viewer, String path, int skipped) {
    return lookWithServers(viewer, tree -> LockQueue.of(tree, path, skipped))
        .thenCompose(
            seen -> {
              Set<Long> sessions =
                  seen.value.first().stream()
                      .flatMap(place -> place.session().stream())
                      .collect(Collectors.toSet());
              return askAll(seen.listed, new SessionQuery(sessions, List.of(), false))
                  .thenApply(replies -> describeLock(seen.value, replies));
            });
  }

  public CompletableFuture<Answers.Session> session(Credentials viewer, String id) {
    return session(viewer, id, 0, 0);
  }

  /** With the pages that follow so many of its ephemerals, and of its watches. */
  public CompletableFuture<Answers.Session> session(
      Credentials viewer, String id, int skippedEphemerals, int skippedWatches) {
    // They may be too many to read at one version, and the page is then shown without their count.
    return lookWithServers(
            viewer, tree -> Owner.counted(tree.view(), TypedIds.parse(id), skippedEphemerals))
        .exceptionallyCompose(
            _ ->
                lookWithServers(
                    viewer, tree -> Owner.of(tree.view(), TypedIds.parse(id), skippedEphemerals)))
        .thenCompose(
            seen -> {
              long session = TypedIds.parse(id);
              return askAll(
                      seen.listed,
                      new SessionQuery(Set.of(session), List.of(), true).from("", skippedWatches))
                  .thenCompose(
                      replies ->
                          look(
                              viewer, tree -> describeSession(tree, session, seen.value, replies)));
            });
  }

  /** The node need not exist: clients may wait for it to be created. */
  public CompletableFuture<Answers.Watchers> watchers(Credentials viewer, String path) {
    return watchers(viewer, path, "");
  }

  /** The page of them that follows a client's address. */
  public CompletableFuture<Answers.Watchers> watchers(
      Credentials viewer, String path, String after) {
    return lookWithServers(
            viewer,
            tree -> {
              tree.requireNotForbidden(path);
              return watchesOn(path);
            })
        .thenCompose(
            seen ->
                askAll(seen.listed, new SessionQuery(Set.of(), seen.value, false).from(after, 0)))
        .thenCompose(replies -> look(viewer, tree -> describeWatchers(tree, path, after, replies)));
  }

  public CompletableFuture<Answers.Restrictions> restrictions(Credentials viewer) {
    return look(
        viewer,
        tree -> {
          Rules rules = Rules.in(tree.view());
          List<Rule.Limit> limits = new ArrayList<>(rules.limits());
          List<Rule.Limit> onPaths =
              limits.stream().filter(it -> it.subject().kind() == Subject.Kind.PATH).toList();
          limits.removeAll(onPaths);
          limits.addAll(tree.sift(onPaths, it -> it.subject().name()).nameable());
          return new Answers.Restrictions(
              limits, rules.bansAt(wallClock.millis()), rules.limits().size() - limits.size());
        });
  }

  private CompletableFuture<Servers.Replies> askAll(RollCall.Listed listed, SessionQuery query) {
    return servers.askForSessions(listed.members(), query).thenApply(listed::withTheMissing);
  }

  private <T> CompletableFuture<T> look(Credentials viewer, Function<VisibleTree, T> look) {
    return lookups.read(view -> look.apply(new VisibleTree(view, viewer)));
  }

  private <T> CompletableFuture<Seen<T>> lookWithServers(
      Credentials viewer, Function<VisibleTree, T> look) {
    return look(viewer, tree -> new Seen<>(look.apply(tree), RollCall.Listed.in(tree.view())));
  }

  private Answers.Lock describeLock(LockQueue queue, Servers.Replies replies) {
    Map<Long, Located> located = locate(replies);
    long nowMillis = wallClock.millis();
    List<Answers.Contender> contenders = new ArrayList<>();
    for (LockQueue.Place place : queue.first()) {
      contenders.add(
          new Answers.Contender(
              place.path(),
              place.holds(),
              place.isEnding(),
              place.node().map(node -> Math.max(0, nowMillis - node.identity().ctime())),
              place.node().map(node -> Ids.text(node.identity().czxid())),
              place.session().map(Ids::text),
              place.session().map(located::get).map(Located::connection)));
    }
    LockOrder order = queue.order();
    return new Answers.Lock(
        order.path(),
        contenders,
        order.contenders().size(),
        order.holders(),
        order.isGuess(),
        replies.unanswered());
  }

  private static List<Top.Row> describeBusy(
      VisibleTree tree, Map<Long, Load> sessions, Map<Long, Located> located) {
    List<Top.Row> rows = new ArrayList<>();
    sessions.forEach(
        (id, load) -> {
          Optional<String> name = tree.nameOfSession(id);
          rows.add(
              Top.Row.of(
                  name.orElse(""),
                  name.isEmpty(),
                  load,
                  Optional.ofNullable(located.get(id)).map(Located::connection)));
        });
    return rows;
  }

  private static Answers.Sessions describeFound(
      VisibleTree tree, String after, Servers.Replies replies) {
    return new Answers.Sessions(
        pageOf(replies, after)
            .map(
                it ->
                    new Answers.Found(
                        tree.nameOfSession(it.session.id()),
                        it.session.watchCount(),
                        it.connection()))
            .toList(),
        matchesIn(replies),
        earlierIn(replies),
        replies.unanswered());
  }

  /** A server of 0.5 always gives its first page. */
  private static Stream<Located> pageOf(Servers.Replies replies, String after) {
    return locate(replies).values().stream()
        .filter(it -> it.session.address().compareTo(after) > 0)
        .sorted(Comparator.comparing(it -> it.session.address()))
        .limit(SessionQuery.MAX_LISTED);
  }

  private static int earlierIn(Servers.Replies replies) {
    return replies.byServer().values().stream().mapToInt(it -> it.givenSessions().earlier()).sum();
  }

  private static int matchesIn(Servers.Replies replies) {
    return replies.byServer().values().stream().mapToInt(it -> it.givenSessions().count()).sum();
  }

  private static Answers.Session describeSession(
      VisibleTree tree, long id, Owner owner, Servers.Replies replies) {
    Optional<Located> located = Optional.ofNullable(locate(replies).get(id));
    List<Watch> held = located.map(it -> it.session.watches()).orElse(List.of());
    VisibleTree.Sifted<String> ephemerals = tree.sift(owner.page(), path -> path);
    VisibleTree.Sifted<Watch> watches = tree.sift(held, Watch::path);
    return new Answers.Session(
        Ids.text(id),
        owner.state().live(),
        owner.state().live() && owner.state().isEnding(),
        owner.state().timeoutMillis(),
        located.map(Located::connection),
        ephemerals.nameable(),
        owner.hasMore(),
        owner.count(),
        watches.nameable(),
        located.map(it -> it.session.watchCount()).orElse(0),
        ephemerals.forbidden() + watches.forbidden(),
        ephemerals.unchecked() + watches.unchecked(),
        replies.unanswered());
  }

  private static List<Watch> watchesOn(String path) {
    List<Watch> watches = new ArrayList<>(List.of(Watch.data(path), Watch.children(path)));
    watches.addAll(Watch.persistentFiredBy(EventType.DATA_CHANGED, path));
    if (!path.equals(Paths.ROOT)) {
      // To create or delete it changes its parent's children.
      watches.add(Watch.children(Paths.parent(path)));
      watches.add(Watch.persistent(Paths.parent(path)));
    }
    return watches;
  }

  private static Answers.Watchers describeWatchers(
      VisibleTree tree, String path, String after, Servers.Replies replies) {
    return new Answers.Watchers(
        path,
        pageOf(replies, after)
            .map(
                it ->
                    new Answers.Watcher(
                        tree.nameOfSession(it.session.id()), it.session.watches(), it.connection()))
            .toList(),
        matchesIn(replies),
        earlierIn(replies),
        replies.unanswered());
  }

  /** A server may not yet have noticed that a session has moved on, so the later epoch wins. */
  private static Map<Long, Located> locate(Servers.Replies replies) {
    Map<Long, Located> located = new TreeMap<>();
    replies.byServer().values().stream()
        .flatMap(
            reply ->
                reply.givenSessions().first().stream().map(it -> new Located(reply.name(), it)))
        .sorted(Comparator.comparingLong(it -> it.session.epoch()))
        .forEach(it -> located.put(it.session.id(), it));
    return located;
  }
}
