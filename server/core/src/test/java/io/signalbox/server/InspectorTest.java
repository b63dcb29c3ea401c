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

import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.auth.Secrets;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.InspectionFailure;
import io.signalbox.server.inspect.InspectionFailure.Kind;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.NodeView;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.inspect.ServerReport;
import io.signalbox.server.schema.NodeCounts;
import io.signalbox.server.schema.Watch;
import io.signalbox.wireclient.Op;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        .extracting(Overview.HotPath::path)
        .containsExactly("/open");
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
    client.send(op);
    rig.clientLoop.schedule(ofMillis(10), () -> keepSending(client, op));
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
