package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.BAD_ARGUMENTS;
import static io.signalbox.protocol.ErrorCode.BAD_VERSION;
import static io.signalbox.protocol.ErrorCode.MARSHALLING_ERROR;
import static io.signalbox.protocol.ErrorCode.NODE_EXISTS;
import static io.signalbox.protocol.ErrorCode.NO_AUTH;
import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.multiRead;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static io.signalbox.wireclient.Extensions.ALL;
import static io.signalbox.wireclient.Extensions.EPHEMERAL_ONLY;
import static io.signalbox.wireclient.Extensions.PERSISTENT_ONLY;
import static io.signalbox.wireclient.Extensions.anyStat;
import static io.signalbox.wireclient.Extensions.checkNotExists;
import static io.signalbox.wireclient.Extensions.checkStat;
import static io.signalbox.wireclient.Extensions.filteredList;
import static io.signalbox.wireclient.Extensions.ifNotExists;
import static io.signalbox.wireclient.Extensions.listRecursive;
import static io.signalbox.wireclient.Extensions.listWith;
import static io.signalbox.wireclient.Extensions.removeRecursive;
import static io.signalbox.wireclient.Extensions.tryRemove;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Release;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.wireclient.Extensions.Details;
import io.signalbox.wireclient.Op;
import io.signalbox.wireclient.RecordReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.CreateResponse;
import org.apache.zookeeper.proto.GetChildren2Response;
import org.apache.zookeeper.proto.GetChildrenResponse;
import org.apache.zookeeper.proto.GetDataResponse;
import org.apache.zookeeper.proto.MultiHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rest of what ClickHouse asks of a Keeper. */
class KeeperTest {
  private static final String FLAGS = "/keeper/feature_flags";

  private final Rig rig = new Rig(2);
  private final Client client = clickHouse(rig);
  private final Client other = rig.connect(1);

  private static Client clickHouse(Rig rig) {
    Client client = new Client(rig, 10_000);
    client.allowsReadOnly = true;
    client.connect(0);
    client.call(get(FLAGS, false));
    return client;
  }

  @Test
  void theFlagsCanBeReadButNeitherChangedNorSeenInTheRoot() {
    assertThat(other.call(get(FLAGS, false)).read(new GetDataResponse()).getData())
        .containsExactly(0xbb, 0xfc);
    assertThat(other.call(get("/keeper/api_version", false)).text()).isEqualTo("1");
    assertThat(other.call(list("/keeper", false)).children()).hasSize(2);
    assertThat(other.call(list("/", false)).children()).containsExactly("zookeeper");
    assertThat(other.call(get("/keeper/availability_zone", false)).error()).isEqualTo(NO_NODE);
    assertThat(
            other.outcomes(
                create("/keeper", PERSISTENT),
                create("/keeper/max_request_size", PERSISTENT),
                set(FLAGS, ""),
                setAcl(FLAGS),
                delete(FLAGS),
                tryRemove(FLAGS, -1),
                removeRecursive("/keeper", 9)))
        .containsOnly(BAD_ARGUMENTS);
    other.must(create("/keepers", PERSISTENT), get(FLAGS, true), create("/keeper", SEQUENTIAL));
  }

  @Test
  void theMultiReadIsOfferedOnlyIfTheOperatorAsks() {
    ServerSettings usual = ServerSettings.DEFAULTS;
    var limits = new ClientLimits(9, 9, usual.limits().memory(), true);
    rig.server(1).server().reload(usual.secrets(), limits, usual.audit());
    rig.runFor(Duration.ofMillis(100));

    assertThat(other.call(get(FLAGS, false)).read(new GetDataResponse()).getData())
        .containsExactly(0xff, 0xfc);
    assertThat(other.call(get("/keeper/api_version", false)).text()).isEqualTo("3");
  }

  @Test
  void thereAreNoFlagsUntilTheUpgradeIsConfirmedAndATreesOwnKeeperStays() {
    Rig old = Rig.ofOldFormat(1);
    Client owner = old.connect(0);
    assertThat(owner.call(get(FLAGS, false)).error()).isEqualTo(NO_NODE);
    owner.make("/keeper", "/keeper/mine");
    old.commit(into -> StoredFormat.mark(Release.FORMAT_0_6, into));
    old.runFor(Duration.ofSeconds(1));

    owner.must(set("/keeper/mine", "kept"), create("/keeper/more", PERSISTENT));
    assertThat(owner.call(list("/keeper", false)).children()).containsExactly("mine", "more");
    assertThat(owner.call(get(FLAGS, false)).error()).isEqualTo(NO_NODE);

    owner.must(removeRecursive("/keeper", 9), get(FLAGS, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsRequestsAreForwardedOnlyOnceEveryServerCanReadThem(boolean isConfirmed) {
    Rig cluster = isConfirmed ? new Rig(3) : Rig.ofOldFormat(3);
    cluster.connect(0).make("/d");
    Op step = multi(checkNotExists("/absent", -1), create("/d/", SEQUENTIAL));
    var hammers =
        IntStream.range(0, 6).mapToObj(i -> new Hammer(cluster, i % 3, _ -> step)).toList();

    Hammer.run(cluster, hammers, Duration.ofSeconds(1));
    Hammer.settle(cluster, hammers);

    assertThat(cluster.count("batches.forwarded") > 0).isEqualTo(isConfirmed);
    assertThat(cluster.connect(0).call(list("/d", false)).children())
        .hasSizeGreaterThan(50)
        .hasSize(hammers.stream().mapToInt(it -> it.replies.size()).sum());
  }

  @Test
  void aCreateIfNotExistsLeavesANodeAsItIs() {
    other.call(exists("/a", true));
    assertThat(client.call(ifNotExists(create("/a", bytes("one"), EPHEMERAL))).path())
        .isEqualTo("/a");
    other.must(exists("/a", true));
    assertThat(client.call(ifNotExists(create("/a", bytes("two"), PERSISTENT))).path())
        .isEqualTo("/a");

    assertThat(other.call(get("/a", false)).text()).isEqualTo("one");
    assertThat(other.events()).containsExactly("CREATED /a");
    assertThat(
            client.outcomes(
                ifNotExists(create("/b", SEQUENTIAL)), ifNotExists(create("/no/b", PERSISTENT))))
        .containsExactly(BAD_ARGUMENTS, NO_NODE);
    client.must(Client.close());
    assertThat(other.call(exists("/a", false)).error()).isEqualTo(NO_NODE);
  }

  @Test
  void aTryRemoveFailsOnlyForLackOfARight() {
    client.make("/a", "/a/b", "/c", "/c/d");
    client.must(Client.restrict("/c", 23));

    client.must(tryRemove("/no", -1), tryRemove("/no/no", -1), tryRemove("/a", -1));
    client.must(tryRemove("/a/b", 7), exists("/a/b", false), tryRemove("/a/b", 0));

    assertThat(client.outcomes(exists("/a/b", false), tryRemove("/c/d", -1)))
        .containsExactly(NO_NODE, NO_AUTH);
  }

  @Test
  void aCheckNotExistsIsTheOppositeOfACheck() {
    client.make("/a", "/closed");
    client.must(Client.restrict("/closed", 30));

    assertThat(
            client.outcomes(
                checkNotExists("/no", -1),
                checkNotExists("/a", 1),
                checkNotExists("/a", 0),
                checkNotExists("/a", -1),
                checkNotExists("/closed", 1)))
        .containsExactly(OK, OK, NODE_EXISTS, NODE_EXISTS, NO_AUTH);
  }

  @Test
  void aCheckStatComparesEachFieldThatIsGiven() {
    client.make("/a", "/a/b");
    Stat stat = client.call(set("/a", "x")).stat();
    List<Consumer<Stat>> changes =
        List.of(
            it -> it.setCzxid(7),
            it -> it.setMzxid(7),
            it -> it.setCtime(7),
            it -> it.setMtime(7),
            it -> it.setVersion(7),
            it -> it.setCversion(7),
            it -> it.setAversion(7),
            it -> it.setEphemeralOwner(7),
            it -> it.setDataLength(7),
            it -> it.setNumChildren(7),
            it -> it.setPzxid(7));

    client.must(checkStat("/a", 1, stat), checkStat("/a", -1, anyStat()));
    for (Consumer<Stat> change : changes) {
      Stat wrong = anyStat();
      change.accept(wrong);
      assertThat(client.call(checkStat("/a", -1, wrong)).error()).isEqualTo(BAD_VERSION);
    }
    assertThat(client.outcomes(checkStat("/a", 0, stat), checkStat("/no", -1, stat)))
        .containsExactly(BAD_VERSION, NO_NODE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"child", "data", "node"})
  void aConditionStillHoldsWhenItsMultiCommits(String change) {
    client.make("/a", "/guarded");
    Op check = checkStat("/a", -1, client.call(exists("/a", false)).stat());
    var hold = rig.store.holdNext(Rig.touching("/guarded"));
    int xid = client.send(multi(check, checkNotExists("/b", -1), set("/guarded", "x")));
    rig.await(hold::hasCaught);
    other.must(
        switch (change) {
          case "child" -> create("/a/b", PERSISTENT);
          case "data" -> set("/a", "");
          default -> create("/b", PERSISTENT);
        });
    hold.release();

    assertThat(client.reply(xid).stepErrors())
        .containsAnyOf(BAD_VERSION.code(), NODE_EXISTS.code());
    assertThat(other.call(get("/guarded", false)).text()).isEmpty();
  }

  @Test
  void stepsThatDoNothingSucceedInAMulti() {
    client.make("/a");

    Steps steps =
        new Steps(
            client.call(
                multi(
                    tryRemove("/no", -1),
                    ifNotExists(create("/a", PERSISTENT)),
                    set("/a", "x"),
                    removeRecursive("/no", 1))));

    steps.next(505, OK).next(502, OK);
    assertThat(steps.body(new CreateResponse()).getPath()).isEqualTo("/a");
    assertThat(steps.next(5, OK).body(new Stat()).getMzxid()).isEqualTo(client.lastZxid);
    steps.next(503, OK).end();
  }

  @Test
  void aListingFiltersItsChildrenAndBringsTheirStatsAndData() {
    client.make("/d");
    client.must(
        create("/d/big", new byte[50_000], PERSISTENT), create("/d/e", bytes("x"), EPHEMERAL));

    assertThat(client.call(filteredList("/d", false, ALL)).children()).containsExactly("big", "e");
    assertThat(client.call(filteredList("/d", true, PERSISTENT_ONLY)).children())
        .containsExactly("big");
    assertThat(client.call(filteredList("/d", false, EPHEMERAL_ONLY)).children())
        .containsExactly("e");
    Details all = details(listWith("/d", false, ALL, true, true));
    assertThat(all.stat()).isEqualTo(client.call(exists("/d", false)).stat());
    assertThat(all.stats().getLast()).isEqualTo(client.call(exists("/d/e", false)).stat());
    assertThat(all.data()).containsExactly(new byte[50_000], bytes("x"));
    assertThat(details(listWith("/d", false, ALL, true, false)).data()).isEmpty();
    assertThat(details(listWith("/d", false, ALL, false, true)).stats()).isEmpty();

    other.must(Client.restrict("/d/e", 30), delete("/d/big"));
    assertThat(
            client.outcomes(
                filteredList("/d", false, ALL),
                listWith("/d", false, ALL, false, false),
                filteredList("/d", false, PERSISTENT_ONLY),
                listWith("/d", false, ALL, true, false),
                filteredList("/d", false, 3)))
        .containsExactly(OK, OK, NO_AUTH, NO_AUTH, MARSHALLING_ERROR);
    assertThat(client.events()).containsExactly("CHILDREN_CHANGED /d");
  }

  @Test
  void aListingOfTooMuchDataIsRefusedUnread() {
    client.make("/d");
    client.must(times(17, i -> create("/d/" + i, new byte[1_000_000], PERSISTENT)));

    long before = rig.store.scannedBytes();
    assertThat(client.call(listWith("/d", false, ALL, true, true)).error())
        .isEqualTo(BAD_ARGUMENTS);
    assertThat(rig.store.scannedBytes() - before).isLessThan(100_000);
  }

  @Test
  void aRecursiveListGoesBreadthFirstAndSkipsWhatMayNotBeRead() {
    client.make("/t", "/t/a", "/t/a/x", "/t/b", "/t/b/y", "/t/c", "/t/c/z");
    client.must(Client.restrict("/t/b", 30));

    assertThat(client.call(listRecursive("/t", -1)).children())
        .containsExactly("/t/a", "/t/c", "/t/a/x", "/t/c/z");
    assertThat(client.call(listRecursive("/t", 3)).children())
        .containsExactly("/t/a", "/t/c", "/t/a/x");
    assertThat(client.call(listRecursive("/t", 0)).children()).isEmpty();
    assertThat(client.outcomes(listRecursive("/no", 1), listRecursive("/t/b", 1)))
        .containsExactly(NO_NODE, NO_AUTH);
  }

  @Test
  void aRecursiveListReadsLittleMoreThanItsLimit() {
    client.makeDirectory("/t", 5000);

    long before = rig.store.scannedBytes();
    assertThat(client.call(listRecursive("/t", 10)).children()).hasSize(10);
    assertThat(rig.store.scannedBytes() - before).isLessThan(20_000);
    assertThat(client.call(listRecursive("/t", -1)).children()).hasSize(5000);
  }

  @Test
  void aShortRecursiveListPassesManyClosedNodesInFewTrips() {
    client.makeDirectory("/t", 8000);
    client.must(Client.times(7000, i -> Client.restrict("/t/%05d".formatted(i), 30)));

    long before = rig.store.counts().reads();
    assertThat(client.call(listRecursive("/t", 2)).children())
        .containsExactly("/t/07000", "/t/07001");
    assertThat(rig.store.counts().reads() - before).isLessThan(500);
  }

  @Test
  void itsMultiReadHasMoreStepsItsOwnFailuresAndWatches() {
    client.make("/a", "/a/b", "/c");

    Steps steps =
        new Steps(
            client.call(
                multiRead(
                    get("/no", true),
                    listWith("/a", true, ALL, true, true),
                    listRecursive("/a", 9),
                    exists("/soon", true),
                    filteredList("/c", false, ALL),
                    get("/c", true))));

    steps.next(4, NO_NODE).next(506, OK);
    assertThat(Details.read(steps.rest).names()).containsExactly("b");
    assertThat(steps.next(507, OK).body(new GetChildrenResponse()).getChildren()).hasSize(1);
    steps.next(3, NO_NODE).next(12, OK).body(new GetChildren2Response());
    steps.next(4, OK).body(new GetDataResponse());
    steps.end();

    other.make("/no", "/a/more", "/soon", "/c/child");
    other.must(set("/c", ""));
    client.must(exists("/", false));
    assertThat(client.events())
        .containsExactly("CHILDREN_CHANGED /a", "CREATED /soon", "DATA_CHANGED /c");
  }

  @Test
  void aMultiReadWithTooManyWatchesSetsNone() {
    assertThat(client.call(multiRead(times(1025, i -> exists("/" + i, true)))).error())
        .isEqualTo(BAD_ARGUMENTS);
    other.make("/1");
    client.must(multiRead(times(1024, i -> exists("/" + i, true))));
    other.make("/1023");
    client.must(exists("/", false));

    assertThat(client.events()).containsExactly("CREATED /1023");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJavaClientThatReadsTheFlagsKeepsZooKeepersMultiRead(boolean allowsReadOnly) {
    Client java = new Client(rig, 10_000);
    java.allowsReadOnly = allowsReadOnly;
    java.connect(0);
    java.must(get(allowsReadOnly ? "/" : FLAGS, false), get(FLAGS, false));

    assertThat(java.call(multiRead(get("/no", false))).stepErrors())
        .containsExactly(NO_NODE.code());
    assertThat(java.call(multiRead(exists("/", false))).error()).isEqualTo(MARSHALLING_ERROR);
  }

  private Details details(Op op) {
    return Details.read(client.call(op).body().duplicate());
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** Reads a multi's reply to its last byte, as ClickHouse does. */
  private static final class Steps {
    private final ByteBuffer rest;

    Steps(Client.Frame reply) {
      assertThat(reply.error()).isEqualTo(OK);
      rest = reply.body().duplicate();
    }

    Steps next(int type, ErrorCode error) {
      assertThat(body(new MultiHeader())).isEqualTo(new MultiHeader(type, false, error.code()));
      return this;
    }

    <R extends org.apache.jute.Record> R body(R record) {
      return new RecordReader().next(rest, record);
    }

    void end() {
      assertThat(new RecordReader().whole(rest, new MultiHeader()).getDone()).isTrue();
    }
  }
}
