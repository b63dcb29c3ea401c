package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.auth.PasswordCheck.OPERATOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.signalbox.data.control.Controls;
import io.signalbox.fakes.KnownBug;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.auth.Secrets;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.ChildPlace;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.NodeView;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.inspect.SizeSurvey;
import io.signalbox.server.inspect.Sizes;
import io.signalbox.server.inspect.Top;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.peers.InspectionFailure.Kind;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.report.Load;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator's questions, across three servers. */
class InspectorTest {
  private static final String ALICE_DIGEST = "alice:aYXlLOpEooaV1cRAvUL1fp9Qt7E=";
  private static final ACL ONLY_ALICE = new ACL(31, new Id("digest", ALICE_DIGEST));
  private static final PasswordCheck USERS = new PasswordCheck(Secrets.NONE, List.of(ALICE_DIGEST));
  private static final Credentials STRANGER = PasswordCheck.anonymous("10.0.0.1");
  private static final Credentials ALICE = USERS.logIn("10.0.0.1", "alice", "secret").orElseThrow();

  private final Rig rig = new Rig(3);
  private final Loop loop = rig.simulation.newProcess().newLoop();
  private final Inspector inspector =
      new Inspector(
          loop,
          rig.store.connect(loop),
          rig.network.host("operator"),
          () -> Instant.ofEpochMilli(rig.now().toMillis()),
          List.of());
  private final Client first = rig.connect(0);
  private final Client second = rig.connect(1);
  private final Client third = rig.connect(2);
  private boolean isSending = true;

  @BeforeEach
  void nameTheServers() {
    IntStream.range(0, 3).forEach(number -> rig.server(number).admin().introduce(2181, "7"));
  }

  @Test
  void aLocksQueueIsInTheOrderOfItsNumbersWithEachClientsServerAndAge() {
    first.must(create("/lock", PERSISTENT), create("/lock/leases", PERSISTENT));
    third.must(auth("digest", "alice:secret"), create("/lock/z-", EPHEMERAL | SEQUENTIAL));
    rig.runFor(ofSeconds(3));
    first.must(create("/lock/b-", EPHEMERAL | SEQUENTIAL));
    second.must(create("/lock/a-", EPHEMERAL | SEQUENTIAL));

    Answers.Lock lock = answer(() -> inspector.lock(STRANGER, "/lock"));

    assertThat(lock.contenders())
        .extracting(
            it -> it.holds(), it -> it.session().get(), it -> it.connection().get().server())
        .containsExactly(
            tuple(true, id(third), "server-2:2181"),
            tuple(false, id(first), "server-0:2181"),
            tuple(false, id(second), "server-1:2181"));
    Answers.Contender holder = lock.contenders().getFirst();
    assertThat(holder.ageMillis().get()).isBetween(3000L, 4000L);
    assertThat(holder.connection().get().ids()).containsExactly("digest:alice");
    assertThat(lock.unanswered()).isEmpty();
    assertThat(answer(() -> inspector.lock(STRANGER, lock.contenders().getLast().path())).path())
        .as("a waiter's node is no lock that it holds")
        .isEqualTo("/lock");
  }

  @Test
  void readersHoldTogetherUpToTheFirstWriterAndAnEphemeralNodeIsItsOwnLock() {
    first.must(create("/rw", PERSISTENT), create("/controller", EPHEMERAL));
    for (String kind : List.of("__READ__", "__READ__", "__WRIT__", "__READ__")) {
      second.must(create("/rw/_c_1-" + kind, EPHEMERAL | SEQUENTIAL));
    }

    assertThat(answer(() -> inspector.lock(STRANGER, "/rw")).contenders())
        .extracting(Answers.Contender::holds)
        .containsExactly(true, true, false, false);
    assertThat(answer(() -> inspector.lock(STRANGER, "/controller")).contenders())
        .extracting(Answers.Contender::holds, Answers.Contender::session)
        .containsExactly(tuple(true, Optional.of(id(first))));
  }

  @ParameterizedTest
  @CsvSource({
    "run-, 2, 5f__lock__, false",
    "worker-, 3, 5f__lock__, false",
    "block-, 2, _c_5f-lock-, false",
    "run-, 2, n_, true"
  })
  void aSiblingThatIsNoContenderNeitherHoldsNorIsEvicted(
      String sibling, int flags, String contender, boolean isGuess) {
    first.must(create("/job", PERSISTENT), create("/job/" + sibling, flags));
    second.must(create("/job/" + contender, EPHEMERAL | SEQUENTIAL));
    third.must(create("/job/" + contender, EPHEMERAL | SEQUENTIAL));

    Answers.Lock lock = answer(() -> inspector.lock(STRANGER, "/job"));

    assertThat(lock.contenders())
        .extracting(Answers.Contender::holds, it -> it.session().orElse("none"))
        .containsExactly(tuple(true, id(second)), tuple(false, id(third)));
    assertThat(lock.isGuess()).isEqualTo(isGuess);
    assertThat(
            WithOperator.controlsOf(rig).evictHolder("/job", OptionalLong.empty(), false).session())
        .isEqualTo(second.session);
  }

  @ParameterizedTest
  @CsvSource({"qn-, 2", "1799537691, 0", "1799537691, 1", "1800000000123, 1", "_c_5f-lease-, 3"})
  void aQueueOrTimesOrLeasesAreNoLock(String child, int flags) {
    first.must(create("/dir", PERSISTENT), create("/dir/" + child, flags));

    assertThat(ask(() -> inspector.lock(STRANGER, "/dir")))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("cannot be read as a lock");
  }

  @ParameterizedTest
  @CsvSource({
    "route-0000000003, route-0000000007",
    "route-0000000007, route-0000000003",
    "lock-1799553600, lock-1799553601"
  })
  void ephemeralsWhoseNumbersNoCounterGaveAreLocksOfTheirOwn(String earlier, String later) {
    first.makeDirectory("/locks", 20);
    first.must(create("/locks/" + earlier, EPHEMERAL));
    second.must(create("/locks/" + later, EPHEMERAL));

    for (String path : List.of("/locks/" + earlier, "/locks/" + later)) {
      assertThat(answer(() -> inspector.lock(STRANGER, path)).path()).isEqualTo(path);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The store has the same keys for a queue",
      withExceptions = KnownBug.class)
  void soAreThoseThatAProgramHasNumberedAsItsCounterWould() {
    first.must(create("/locks", PERSISTENT), create("/locks/shard-0000000000", EPHEMERAL));
    second.must(create("/locks/shard-0000000001", EPHEMERAL));

    String lock = answer(() -> inspector.lock(STRANGER, "/locks/shard-0000000001")).path();

    KnownBug.showsIn(() -> assertThat(lock).isEqualTo("/locks/shard-0000000001"));
  }

  @Test
  void aPersistentNodeWithARecipesNameBlocksItsLock() {
    first.must(create("/job", PERSISTENT), create("/job/_c_1-lock-", SEQUENTIAL));
    second.must(create("/job/_c_2-lock-", EPHEMERAL | SEQUENTIAL));

    assertThat(answer(() -> inspector.lock(STRANGER, "/job")).contenders())
        .extracting(Answers.Contender::holds, Answers.Contender::session)
        .containsExactly(tuple(true, Optional.empty()), tuple(false, Optional.of(id(second))));
  }

  @Test
  void anEvictedHolderIsMarkedUntilItExpires() {
    first.must(create("/lock", PERSISTENT), create("/lock/n-", EPHEMERAL | SEQUENTIAL));
    second.must(create("/lock/n-", EPHEMERAL | SEQUENTIAL));

    WithOperator.controlsOf(rig).expire(first.session, false);

    assertThat(answer(() -> inspector.lock(STRANGER, "/lock")).contenders())
        .extracting(Answers.Contender::holds, Answers.Contender::isEnding)
        .containsExactly(tuple(true, true), tuple(false, false));
    assertThat(answer(() -> inspector.session(OPERATOR, id(first))).isEvicted()).isTrue();
    assertThat(answer(() -> inspector.session(OPERATOR, id(second))).isEvicted()).isFalse();
  }

  @Test
  void limitsAndBansAreShownAsAclsAllowAndSoIsTheirDelay() {
    first.must(auth("digest", "alice:secret"), create("/secret", PERSISTENT));
    first.must(setAcl("/secret", ONLY_ALICE));
    Controls controls = WithOperator.controlsOf(rig);
    controls.setLimit(new Rule.Limit(WithOperator.path("/secret"), 0, 100, 0, 0, 0));
    controls.setLimit(new Rule.Limit(WithOperator.user("alice"), 5, 0, 0, 0, 0));
    controls.ban(WithOperator.user("bob"), Duration.ofHours(1));
    rig.runFor(ofSeconds(3));
    assertThat(answer(() -> inspector.overview(STRANGER)).delays().perSecond()).isZero();

    IntStream.range(0, 16).forEach(_ -> first.send(set("/secret", "x")));
    rig.runFor(ofSeconds(3));

    Overview overview = answer(() -> inspector.overview(STRANGER));
    assertThat(overview.delays().p99Millis()).isGreaterThan(1000);
    assertThat(overview.writes().p99Millis()).isLessThan(100);
    Answers.Restrictions shown = answer(() -> inspector.restrictions(STRANGER));
    assertThat(shown.limits())
        .extracting(Rule::subject)
        .containsExactly(WithOperator.user("alice"));
    assertThat(shown.bans()).extracting(Rule::subject).containsExactly(WithOperator.user("bob"));
    assertThat(shown.hidden()).isOne();
    assertThat(answer(() -> inspector.restrictions(ALICE)).limits()).hasSize(2);
  }

  @Test
  void noPercentileIsAboveTheSlowestRequest() {
    rig.store.setSyncTime(Duration.ofMillis(210));
    answer(() -> inspector.overview(OPERATOR));
    Duration start = rig.now();
    first.must(create("/slow", PERSISTENT));
    double tookMillis = rig.now().minus(start).toNanos() / 1e6;
    rig.runFor(ofSeconds(1));

    assertThat(answer(() -> inspector.overview(OPERATOR)).writes().p99Millis())
        .isBetween(0.9 * tookMillis, tookMillis);
  }

  @Test
  void aHeldSemaphoreIsNotFree() {
    first.must(create("/semaphore", PERSISTENT), create("/semaphore/lease", EPHEMERAL));

    var lock = ask(() -> inspector.lock(STRANGER, "/semaphore"));

    assertThat(lock.exceptionNow()).hasMessageContaining("cannot be read as a lock");
  }

  @Test
  void aServerThatHasCeasedToTickIsStillNamedAsLeftOut() {
    second.must(create("/lock", EPHEMERAL));
    first.must(create("/other", EPHEMERAL));
    rig.server(1).process().pause();
    rig.runFor(Duration.ofSeconds(8));

    assertThat(
            List.of(
                answer(() -> inspector.lock(STRANGER, "/other")).unanswered(),
                answer(() -> inspector.session(STRANGER, id(first))).unanswered(),
                answer(() -> inspector.sessions(STRANGER, "")).unanswered(),
                answer(() -> inspector.watchers(STRANGER, "/lock")).unanswered()))
        .containsOnly(List.of("server-1:2182"));
  }

  @Test
  void aSearchForAMistypedSubnetIsRefused() {
    assertThat(ask(() -> inspector.sessions(STRANGER, "127.0.0.1/99")).exceptionNow())
        .hasMessageContaining("no subnet");
  }

  @Test
  void aHolderWhoseServerDoesNotAnswerIsStillNamedAndSoIsThatServer() {
    second.must(create("/lock", EPHEMERAL));
    rig.server(1).process().pause();

    Answers.Lock lock = answer(() -> inspector.lock(STRANGER, "/lock"));

    assertThat(lock.contenders().getFirst().session()).contains(id(second));
    assertThat(lock.contenders().getFirst().connection()).isEmpty();
    assertThat(lock.unanswered()).containsExactly("server-1:2182");
  }

  @Test
  void aSessionShowsWhatItOwnsAndIsFoundAgainAfterItMoves() {
    first.must(create("/mine", EPHEMERAL), list("/", true));
    Answers.Session session = answer(() -> inspector.session(STRANGER, id(first)));
    assertThat(session.ephemerals()).containsExactly("/mine");
    assertThat(session.watches()).containsExactly(Watch.children("/"));
    assertThat(session.timeoutMillis()).isEqualTo(10_000);

    first.cut();
    assertThat(first.connect(2)).isTrue();
    assertThat(answer(() -> inspector.session(STRANGER, id(first))).connection())
        .map(Answers.Connection::server)
        .contains("server-2:2181");

    first.cut();
    rig.runFor(ofSeconds(20));
    assertThat(refusal(() -> inspector.session(STRANGER, id(first)))).isEqualTo(Kind.NOT_FOUND);
    assertThat(refusal(() -> inspector.session(STRANGER, "me"))).isEqualTo(Kind.BAD_QUESTION);
  }

  @Test
  void watchersIncludeRecursiveOnesAboveAndLeaveOutThoseThatHaveFired() {
    first.must(create("/a", PERSISTENT), create("/a/b", PERSISTENT), get("/a/b", true));
    second.must(addWatch("/a", true));
    third.must(addWatch("/", false), get("/a", true));
    third.call(exists("/absent", true));

    assertThat(answer(() -> inspector.watchers(STRANGER, "/a/b")).watchers())
        .extracting(it -> it.session().get(), Answers.Watcher::watches)
        .containsExactlyInAnyOrder(
            tuple(id(first), List.of(Watch.data("/a/b"))),
            tuple(id(second), List.of(Watch.recursive("/a"))));
    assertThat(answer(() -> inspector.watchers(STRANGER, "/absent")).count()).isOne();

    first.must(set("/a/b", "fires"));
    assertThat(answer(() -> inspector.watchers(STRANGER, "/a/b")).watchers())
        .extracting(it -> it.session().get())
        .containsExactly(id(second));
  }

  @Test
  void aStrangerIsNotToldAnIdFromWhichThePasswordFollows() {
    Rig exportable = new Rig(1, 1, MigrationTest.EXPORTABLE);
    Loop itsLoop = exportable.simulation.newProcess().newLoop();
    var console =
        new Inspector(
            itsLoop,
            exportable.store.connect(itsLoop),
            exportable.network.host("operator"),
            () -> Instant.EPOCH,
            List.of());
    Client holder = exportable.connect(0);
    holder.call(exists("/absent", true));

    var forStranger = console.watchers(STRANGER, "/absent");
    var forOperator = console.watchers(PasswordCheck.OPERATOR, "/absent");
    exportable.await(() -> forStranger.isDone() && forOperator.isDone());

    assertThat(forStranger.join().watchers())
        .extracting(Answers.Watcher::session)
        .containsExactly(Optional.empty());
    assertThat(forOperator.join().watchers())
        .extracting(Answers.Watcher::session)
        .containsExactly(Optional.of(id(holder)));
  }

  @Test
  void watchersIncludeThoseOfTheParentsChildrenWhomADeleteWouldTell() {
    first.must(create("/a", PERSISTENT), create("/a/b", PERSISTENT), list("/a", true));
    second.must(addWatch("/a", false));
    third.must(get("/a", true), list("/", true));

    assertThat(answer(() -> inspector.watchers(STRANGER, "/a/b")).watchers())
        .extracting(Answers.Watcher::watches)
        .containsExactlyInAnyOrder(List.of(Watch.children("/a")), List.of(Watch.persistent("/a")));
  }

  @Test
  void allOfManyReadersHoldALockThoughNotAllAreListed() {
    first.must(create("/rw", PERSISTENT));
    first.must(Client.times(250, _ -> create("/rw/_c_1-__READ__", EPHEMERAL | SEQUENTIAL)));
    second.must(create("/rw/_c_2-__WRIT__", EPHEMERAL | SEQUENTIAL));

    Answers.Lock lock = answer(() -> inspector.lock(STRANGER, "/rw"));

    assertThat(List.of(lock.count(), lock.holders())).containsExactly(251, 250);
  }

  @ParameterizedTest
  @CsvSource({"2, 450", "9, 204"})
  void openPathsThatAreTooManyToCheckAreNotSaidToBeHiddenAndLeaveRoomForWatches(
      int depth, int shown) {
    for (int i = 0; i < 450; i++) {
      String path = "/" + i;
      for (int level = 0; level < depth; level++, path += "/a") {
        first.must(create(path, PERSISTENT));
      }
      first.must(create(path, EPHEMERAL));
    }
    first.must(get("/449", true));

    Answers.Session session = answer(() -> inspector.session(STRANGER, id(first)));

    assertThat(session.ephemerals()).hasSize(shown);
    assertThat(session.unchecked()).isEqualTo(450 - shown);
    assertThat(session.hidden()).isZero();
    assertThat(session.watches()).containsExactly(Watch.data("/449"));
  }

  @Test
  void childrenComeInPagesAndDataThatIsNoTextInHexadecimal() {
    first.must(create("/wide", new byte[] {0, -1}, PERSISTENT));
    first.must(create("/big", "é".repeat(20_000).getBytes(UTF_8), PERSISTENT));
    List<String> names = IntStream.range(100, 350).mapToObj(Integer::toString).toList();
    names.forEach(name -> first.must(create("/wide/" + name, PERSISTENT)));

    List<String> listed = new ArrayList<>();
    for (Optional<String> next = Optional.of(""); next.isPresent(); ) {
      String after = next.get();
      NodeView page = answer(() -> inspector.node(STRANGER, "/wide", after));
      page.children().forEach(child -> listed.add(child.name()));
      assertThat(page.data()).isEqualTo(new NodeView.Data("00 ff", false, false));
      next = page.next();
    }
    assertThat(listed).isEqualTo(names);
    assertThat(answer(() -> inspector.node(STRANGER, "/big", "")).data())
        .isEqualTo(new NodeView.Data("é".repeat(2048), true, true));
    assertThat(answer(() -> inspector.node(STRANGER, "/", "")).children())
        .extracting(NodeView.Child::name)
        .containsExactly("zookeeper", "big", "wide");
  }

  @Test
  void nothingIsShownOrNamedThatAClientWithTheSameIdsCouldNotFind() {
    first.must(auth("digest", "alice:secret"), create("/secret", PERSISTENT));
    first.must(create("/secret/open-inside", EPHEMERAL), get("/secret", true));
    first.must(create("/lock", PERSISTENT), create("/lock/n", EPHEMERAL | SEQUENTIAL));
    first.must(setAcl("/secret", ONLY_ALICE), setAcl("/lock/n0000000000", ONLY_ALICE));

    assertThat(refusal(() -> inspector.node(STRANGER, "/secret", ""))).isEqualTo(Kind.NOT_ALLOWED);
    assertThat(refusal(() -> inspector.lock(STRANGER, "/secret"))).isEqualTo(Kind.NOT_ALLOWED);
    assertThat(refusal(() -> inspector.watchers(STRANGER, "/secret"))).isEqualTo(Kind.NOT_ALLOWED);
    assertThat(answer(() -> inspector.node(STRANGER, "/lock", "")).children())
        .containsExactly(new NodeView.Child("n0000000000", Optional.empty()));
    assertThat(answer(() -> inspector.lock(STRANGER, "/lock")).contenders().getFirst().session())
        .isEmpty();
    Answers.Session session = answer(() -> inspector.session(STRANGER, id(first)));
    assertThat(session.toString()).doesNotContain("secret", "n0000000000");
    assertThat(session.hidden()).isEqualTo(3);

    assertThat(USERS.logIn("10.0.0.1", "alice", "guess")).isEmpty();
    assertThat(answer(() -> inspector.session(ALICE, id(first))).ephemerals()).hasSize(2);
    assertThat(answer(() -> inspector.node(ALICE, "/secret", "")).acl())
        .containsExactly("digest:" + ALICE_DIGEST + ":rwcda");
  }

  @Test
  void anOverviewAddsUpAllServersAndHidesHotPathsByTheirAcls() {
    first.must(auth("digest", "alice:secret"));
    first.must(create("/open", PERSISTENT), create("/secret", PERSISTENT));
    first.must(setAcl("/secret", ONLY_ALICE));
    keepSending(first, set("/secret", "x"));
    keepSending(second, set("/open", "x"));
    keepSending(third, get("/open", false));
    rig.runFor(ofSeconds(21));

    Overview overview = answer(() -> inspector.overview(OPERATOR));

    assertThat(overview.servers())
        .extracting(Overview.Server::name, Overview.Server::version, Overview.Server::connections)
        .containsExactly(
            tuple("server-0:2181", "7", 1),
            tuple("server-1:2181", "7", 1),
            tuple("server-2:2181", "7", 1));
    assertThat(overview.writes().perSecond()).isBetween(190.0, 210.0);
    assertThat(overview.reads().perSecond()).isBetween(95.0, 105.0);
    assertThat(overview.writes().p50Millis())
        .isPositive()
        .isLessThan(overview.writes().p99Millis());
    assertThat(overview.tree()).contains(new NodeCounts(6, 0));
    assertThat(overview.hotPaths())
        .extracting(Overview.HotPath::path)
        .containsExactly("/open", "/secret");
    assertThat(answer(() -> inspector.overview(STRANGER)).hotPaths())
        .extracting(Overview.HotPath::path, Overview.HotPath::isHidden)
        .containsExactly(tuple("/open", false), tuple("/", true));
  }

  @Test
  void topFindsAFloodThatIsSpreadBelowAnAclAndNamesItsClientAndThenForgetsIt() {
    first.must(
        auth("digest", "alice:secret"),
        create("/apps", PERSISTENT),
        create("/apps/secret", PERSISTENT),
        create("/quiet", PERSISTENT));
    IntStream.range(0, 20).forEach(i -> first.must(create("/apps/secret/" + i, PERSISTENT)));
    first.must(setAcl("/apps/secret", ONLY_ALICE));
    IntStream.range(0, 20).forEach(i -> keepSending(first, set("/apps/secret/" + i, "x")));
    keepSending(second, get("/quiet", false));
    keepSending(third, get("/quiet", false));
    rig.runFor(ofSeconds(1));

    Top.Row flood = top(OPERATOR, LoadQuery.By.PATH).getFirst();
    assertThat(flood.name()).isEqualTo("/apps/secret");
    assertThat(flood.writes()).isBetween(1900L, 2100L);
    assertThat(top(ALICE, LoadQuery.By.PATH).getFirst().name()).isEqualTo("/apps/secret");
    assertThat(top(STRANGER, LoadQuery.By.PATH))
        .extracting(Top.Row::name, Top.Row::isHidden)
        .containsExactly(tuple("/apps", true), tuple("/quiet", false));
    Top.Row flooder = top(OPERATOR, LoadQuery.By.SESSION).getFirst();
    assertThat(flooder.name()).isEqualTo(id(first));
    assertThat(flooder.connection().orElseThrow().address())
        .startsWith(top(OPERATOR, LoadQuery.By.ADDRESS).getFirst().name() + ":");
    List<Top.Row> users = top(OPERATOR, LoadQuery.By.USER);
    assertThat(users).extracting(Top.Row::name).containsExactly("digest:alice", "");
    assertThat(users.getLast().reads()).as("of two servers").isBetween(190L, 210L);

    isSending = false;
    rig.runFor(ofSeconds(1));
    assertThat(top(OPERATOR, LoadQuery.By.PATH)).isEmpty();
  }

  @Test
  void topCountsACheckAsAReadAndCountsBytesWatchesAndEvents() {
    first.must(create("/guard", PERSISTENT), create("/data", PERSISTENT));
    third.must(addWatch("/data", false));
    keepSending(first, Client.multi(Client.check("/guard", -1), set("/data", "x".repeat(1000))));
    keepSending(second, exists("/absent", true));
    rig.runFor(ofSeconds(1));

    assertThat(top(OPERATOR, LoadQuery.By.PATH))
        .extracting(
            Top.Row::name,
            it -> it.reads() > 90,
            it -> it.writes() > 0,
            it -> it.bytes() > 90_000,
            it -> it.watches() > 90,
            it -> it.events() > 90)
        .containsExactlyInAnyOrder(
            tuple("/guard", true, false, false, false, false),
            tuple("/data", false, true, true, false, true),
            tuple("/absent", true, false, false, true, false));
  }

  @Test
  void sessionsAreFoundByAddressOrUser() {
    second.must(auth("digest", "alice:secret"));
    Answers.Sessions all = answer(() -> inspector.sessions(STRANGER, ""));
    Answers.Found last = all.sessions().getLast();

    assertThat(all.count()).isEqualTo(3);
    assertThat(answer(() -> inspector.sessions(STRANGER, " alice ")).sessions())
        .extracting(it -> it.session().orElseThrow())
        .containsExactly(id(second));
    assertThat(answer(() -> inspector.sessions(STRANGER, last.connection().address())).sessions())
        .extracting(Answers.Found::session)
        .contains(last.session());
    assertThat(answer(() -> inspector.sessions(STRANGER, "aYXlLOp")).count())
        .as("a digest is not searched")
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.17,true",
    "10.0.0.1,false",
    "10.0.0.0/24,true",
    "10.0.1.0/24,false",
    "10.0.,true",
    ":4711,true"
  })
  void aWholeAddressFindsOnlyItself(String search, boolean isFound) {
    assertThat(
            SessionQuery.searching(search).finder().test(new Address("10.0.0.17", 4711), STRANGER))
        .isEqualTo(isFound);
  }

  @Test
  void sizesAreExactForDataOfEveryLengthAndForLongDirectories() {
    first.must(
        create("/du", PERSISTENT), create("/du/sized", PERSISTENT), create("/du/wide", PERSISTENT));
    long bytes = 0;
    for (int length :
        IntStream.concat(IntStream.range(450, 700), IntStream.of(1, 16_384, 16_385, 900_000))
            .toArray()) {
      String path = "/du/sized/" + length;
      first.must(
          create(path, PERSISTENT),
          set(path, "x".repeat(length)),
          create(path + "/child", PERSISTENT),
          set(path + "/child", "abc"));
      bytes += length + 3;
    }
    first.must(set("/du", ""), set("/du/sized", ""));
    first.must(
        setAcl(
            "/du/sized/1",
            IntStream.range(0, 60)
                .mapToObj(i -> new ACL(31, new Id("ip", "10.1.1." + i)))
                .toArray(ACL[]::new)));
    createChildren("/du/wide", 9000);

    Sizes sizes = sizes(OPERATOR, "/du", 10);

    assertThat(sizes.children())
        .extracting(Sizes.Child::path, Sizes.Child::nodes)
        .containsExactly(tuple("/du/wide", 9001L), tuple("/du/sized", 509L));
    assertThat(sizes.children().getLast().bytes()).isEqualTo(bytes);
    assertThat(sizes(OPERATOR, "/", 10).nodes())
        .isEqualTo(answer(inspector::glance).tree().orElseThrow().nodes());
    Sizes largest = sizes(OPERATOR, "/du/sized", 1);
    assertThat(largest.children())
        .containsExactly(new Sizes.Child("/du/sized/900000", 2, 900_003, 0));
    assertThat(largest.childCount()).isEqualTo(254);
  }

  @Test
  void sizesLeaveOutWhatTheViewerCouldNotWalkTo() {
    first.must(
        auth("digest", "alice:secret"),
        create("/du", PERSISTENT),
        create("/du/secret", PERSISTENT),
        create("/du/secret/open", PERSISTENT),
        set("/du/secret", "12345"),
        set("/du/secret/open", "123"),
        setAcl("/du/secret", ONLY_ALICE));

    assertThat(sizes(STRANGER, "/du", 10).children())
        .containsExactly(new Sizes.Child("/du/secret", 0, 0, 1));
    assertThat(sizes(ALICE, "/du", 10).children())
        .containsExactly(new Sizes.Child("/du/secret", 2, 8, 0));
    assertThat(refusal(() -> inspector.survey(STRANGER, "/du/secret", 10)))
        .isEqualTo(Kind.NOT_ALLOWED);
    assertThat(refusal(() -> inspector.place(STRANGER, "/du/secret", "z")))
        .isEqualTo(Kind.NOT_ALLOWED);
  }

  @ParameterizedTest
  @CsvSource({"4,true", "20,false"})
  void aSurveyOutlastsOnlyAShortOutage(int seconds, boolean succeeds) {
    first.must(create("/du", PERSISTENT));
    createChildren("/du", 2000);
    SizeSurvey survey = answer(() -> inspector.survey(OPERATOR, "/du", 1));
    rig.store.setOutage(true);
    rig.runFor(ofSeconds(seconds));
    rig.store.setOutage(false);
    rig.await(survey.result()::isDone);

    assertThat(survey.result().thenApply(Sizes::nodes).exceptionally(_ -> -1L).join())
        .isEqualTo(succeeds ? 2001 : -1);
  }

  @Test
  void aNameHasItsPlaceAmongTheChildrenAndTheLastPageIsNotEmpty() {
    first.must(create("/dir", PERSISTENT));
    createChildren("/dir", 10_300);

    assertThat(answer(() -> inspector.place(STRANGER, "/dir", "00050")))
        .isEqualTo(new ChildPlace(50, "00049", ""));
    assertThat(answer(() -> inspector.place(STRANGER, "/dir", "10050")))
        .isEqualTo(new ChildPlace(10_050, "10049", "09949"));
    assertThat(answer(() -> inspector.place(STRANGER, "/dir", "z")).page()).isEqualTo("10199");
    assertThat(answer(() -> inspector.node(STRANGER, "/dir", "10199")).next()).isEmpty();
  }

  @Test
  void sessionsWatchersAndALocksQueueComeInPagesThatLeaveNobodyOut() {
    first.must(create("/lock", PERSISTENT));
    for (int i = 0; i < 250; i++) {
      rig.connect(i % 10 / 9).must(get("/lock", true), create("/lock/n-", EPHEMERAL | SEQUENTIAL));
    }

    Answers.Sessions head = answer(() -> inspector.sessions(STRANGER, ""));
    String last = head.sessions().getLast().connection().address();
    Answers.Sessions rest = answer(() -> inspector.sessions(STRANGER, "", last));
    assertThat(List.of(rest.count(), rest.earlier(), rest.sessions().size()))
        .containsExactly(253, 200, 53);
    assertThat(rest.sessions()).allMatch(it -> it.connection().address().compareTo(last) > 0);

    Answers.Watchers some = answer(() -> inspector.watchers(STRANGER, "/lock"));
    String after = some.watchers().getLast().connection().address();
    assertThat(answer(() -> inspector.watchers(STRANGER, "/lock", after)).watchers()).hasSize(50);

    assertThat(answer(() -> inspector.lock(STRANGER, "/lock", 200)).contenders())
        .hasSize(50)
        .noneMatch(Answers.Contender::holds)
        .first()
        .matches(it -> it.path().endsWith("200"));
  }

  @Test
  void theClientsOfOneSubtreeAreToldApartWhileAnotherViewerCountsAll() {
    first.make("/hot", "/hot/a", "/hotter");
    keepSending(first, get("/hot/a", false));
    keepSending(second, get("/hotter", false));
    var query = new LoadQuery(LoadQuery.By.SESSION, Load.Measure.REQUESTS, "/hot");
    var all = inspector.top(STRANGER, new LoadQuery(query.by(), query.measure()), 9);

    assertThat(answer(() -> inspector.top(STRANGER, query, 9)).rows())
        .extracting(Top.Row::name)
        .containsExactly(id(first));
    assertThat(answer(() -> all).rows()).hasSize(2);
  }

  private void createChildren(String path, int count) {
    first.must(
        IntStream.range(0, count)
            .mapToObj(i -> create(path + "/%05d".formatted(i), PERSISTENT))
            .toArray(Op[]::new));
  }

  private Sizes sizes(Credentials viewer, String path, int limit) {
    return answer(() -> inspector.survey(viewer, path, limit).thenCompose(SizeSurvey::result));
  }

  private List<Top.Row> top(Credentials viewer, LoadQuery.By by) {
    return answer(() -> inspector.top(viewer, new LoadQuery(by, Load.Measure.REQUESTS), 50)).rows();
  }

  @Test
  void withoutTheStoreTheServersAreStillAskedAndOtherQuestionsFail() {
    answer(() -> inspector.overview(STRANGER));
    rig.store.setOutage(true);
    rig.runFor(ofSeconds(3));

    Overview overview = answer(() -> inspector.overview(STRANGER));

    assertThat(overview.tree()).isEmpty();
    assertThat(overview.servers())
        .hasSize(3)
        .allMatch(server -> server.state() == ServerReport.State.WITHOUT_STORE);
    assertThat(refusal(() -> inspector.lock(STRANGER, "/"))).isEqualTo(Kind.STORE_UNREACHABLE);
  }

  private void keepSending(Client client, Op op) {
    if (isSending) {
      client.send(op);
      rig.clientLoop.schedule(ofMillis(10), () -> keepSending(client, op));
    }
  }

  private <T> T answer(Supplier<CompletableFuture<T>> question) {
    return ask(question).join();
  }

  private <T> Kind refusal(Supplier<CompletableFuture<T>> question) {
    return ((InspectionFailure) ask(question).exceptionNow()).kind();
  }

  private <T> CompletableFuture<T> ask(Supplier<CompletableFuture<T>> question) {
    CompletableFuture<T> answer =
        CompletableFuture.completedFuture(question).thenComposeAsync(it -> it.get(), loop);
    rig.await(answer::isDone);
    return answer;
  }

  private static String id(Client client) {
    return "0x" + Long.toHexString(client.session);
  }
}
