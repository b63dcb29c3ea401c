package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.txn.RequestFailures;
import io.signalbox.wireclient.Op;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.zookeeper.proto.GetAllChildrenNumberRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An exception that one request meets ends that connection, and nobody else notices. */
class CrashedRequestTest {
  private final Rig rig = new Rig(1);
  private final Client client = rig.connect(0);
  private final Client bystander = rig.connect(0);

  static Stream<Op> requests() {
    return Stream.of(
        get("/damaged", true),
        Client.multiRead(get("/damaged", false)),
        set("/damaged", "v"),
        multi(Client.times(3000, i -> create(i < 2999 ? "/" + i : "/damaged/a", PERSISTENT))));
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aRowThatCannotBeDecodedCostsOnlyItsReaderTheConnection(Op request) {
    client.must(create("/lock", EPHEMERAL), create("/fine", PERSISTENT));
    damage();

    rig.server(0).pause();
    bystander.send(set("/fine", "before"));
    int xid = client.send(request);
    client.send(create("/behind", PERSISTENT));
    rig.runFor(ofMillis(50));
    rig.server(0).resume();

    assertThat(client.reply(xid).error()).isEqualTo(ErrorCode.CONNECTION_LOSS);
    rig.await(() -> !client.isConnected());
    assertThat(rig.count("requests.crashed")).isEqualTo(1);
    assertThat(bystander.call(get("/fine", false)).text()).isEqualTo("before");
    assertThat(client.connect(0)).isTrue();
    assertThat(client.call(Client.list("/", false)).children())
        .containsOnly("zookeeper", "lock", "fine");
  }

  /** It comes while the first is under way, so the two overlap. */
  @Test
  void noWriteTakesEffectBehindOneThatCrashed() {
    damage();
    ModelStore.Hold hold = rig.store.holdNext(Rig.writesFor(client));
    int xid = client.send(set("/damaged", "v"));
    rig.runFor(ofMillis(50));
    client.send(create("/behind", PERSISTENT));
    rig.runFor(ofMillis(50));
    assertThat(hold.hasCaught()).isTrue();
    hold.release();

    assertThat(client.reply(xid).error()).isEqualTo(ErrorCode.CONNECTION_LOSS);
    rig.await(() -> !client.isConnected());
    rig.runFor(ofSeconds(1));
    assertThat(bystander.call(Client.exists("/behind", false)).error())
        .isEqualTo(ErrorCode.NO_NODE);
  }

  @Test
  void aLibrarysExceptionIsNotTakenForABrokenInvariant() {
    assertThatCode(() -> RequestFailures.passOnIfInvariant(new IllegalStateException()))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> RequestFailures.passOnIfInvariant(new Invariant.Broken("it holds")))
        .isInstanceOf(Invariant.Broken.class);
  }

  @Test
  void aReadWhoseFirstTripsAreTooSlowWaitsForTheStore() {
    client.make("/a", "/a/b");
    rig.server(0).handles().forEach(it -> it.setOutlastsVersions(true));
    int xid =
        client.send(new Op(OpCode.GET_ALL_CHILDREN_NUMBER, new GetAllChildrenNumberRequest("/a")));
    rig.runFor(ofSeconds(1));
    assertThat(client.hasReply(xid)).isFalse();

    rig.server(0).handles().forEach(it -> it.setOutlastsVersions(false));

    assertThat(client.reply(xid).error()).isEqualTo(ErrorCode.OK);
  }

  private void damage() {
    Store store = rig.store.connect(rig.clientLoop);
    long version = rig.<OptionalLong>ask(store::freshVersion).orElseThrow();
    List<Mutation> damage = List.of(new Mutation.Set(Nodes.key("/damaged"), new byte[1]));
    rig.<Outcome>ask(
        done ->
            store.commit(
                new Transaction(version, List.of(), List.of(), damage, 1, true, false, false),
                done));
    rig.runFor(ofSeconds(1));
    rig.mayCrashRequests = true;
  }
}
