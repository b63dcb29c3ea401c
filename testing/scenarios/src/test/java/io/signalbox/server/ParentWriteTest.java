package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static io.signalbox.server.Client.withTtl;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A write to a node is answered though its children keep going by themselves, and they still go.
 */
class ParentWriteTest {
  private static final int CHILDREN = 500;
  private static final Duration GAP = ofMillis(20);
  private static final Duration SYNC = ofMillis(100);

  private enum Write {
    SET(set("/p", "v")),
    SET_ACL(setAcl("/p")),
    DELETE(delete("/p")),
    MULTI(multi(set("/q", "v"), set("/p", "v")));

    @SuppressWarnings("ImmutableEnumChecker") // Nothing changes a request.
    private final Op op;

    Write(Op op) {
      this.op = op;
    }
  }

  private final Rig rig = new Rig(2);
  private final Client client = rig.connect(0);

  @BeforeEach
  void makeTheParent() {
    client.must(create("/p", PERSISTENT), create("/p/stays", PERSISTENT), create("/q", PERSISTENT));
  }

  @ParameterizedTest
  @EnumSource
  void amongExpiries(Write write) {
    List<Client> owners = dieInTurn();
    rig.store.setSyncTime(SYNC);

    checkIsAnswered(write, _ -> {});

    rig.runFor(owners.getLast().lastSent.plusSeconds(15).minus(rig.now()));
    assertThat(children()).isOne();
  }

  @Test
  void amongExpiriesWhileACommitTakesHalfASecond() {
    assertThat(client.hasReply(setAmongExpiries(ofMillis(250)))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "An expiry that has no time to spare does not give way",
      withExceptions = KnownBug.class)
  void amongExpiriesWhileACommitTakesASecond() {
    int write = setAmongExpiries(ofMillis(500));

    KnownBug.showsIn(() -> assertThat(client.hasReply(write)).isTrue());
  }

  @Test
  void onSuchDisksTheLocksGoInTimeAndALaterWriteSucceeds() {
    setAmongExpiries(ofMillis(500));

    rig.runFor(ofSeconds(15));

    assertThat(children()).isOne();
    rig.connect(0).must(set("/p", "again"));
  }

  /** Returns its xid once the last owner has died. */
  private int setAmongExpiries(Duration sync) {
    rig.store.setSyncTime(sync);
    List<Client> owners = IntStream.range(0, 200).mapToObj(i -> rig.connect(i % 2)).toList();
    owners.forEach(owner -> owner.send(create("/p/" + owner.session, EPHEMERAL)));
    rig.runFor(ofSeconds(5));
    int xid = 0;
    for (int i = 0; i < owners.size(); i++) {
      owners.get(i).send(exists("/", false));
      rig.runFor(ofMillis(200));
      owners.get(i).cut();
      xid = i == owners.size() / 2 ? client.send(set("/p", "v")) : xid;
    }
    return xid;
  }

  @ParameterizedTest
  @EnumSource
  void amongClosesWhoseCleanupsHoldItsAcl(Write write) {
    List<Client> owners = owners();
    List<Client> setters = IntStream.range(0, 30).mapToObj(i -> rig.connect(i % 2)).toList();
    rig.store.setSyncTime(SYNC);

    checkIsAnswered(
        write,
        i -> {
          setters.get(i % setters.size()).send(setAcl("/p/" + i));
          owners.get(i).send(close());
        });

    rig.runFor(ofSeconds(3));
    assertThat(children()).isOne();
    assertThat(childHolds()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void amongReapings(Write write) {
    client.must(times(CHILDREN, i -> withTtl("/p/" + i, ofSeconds(1).plus(GAP.multipliedBy(i)))));
    rig.store.setSyncTime(SYNC.multipliedBy(2));

    checkIsAnswered(write, _ -> {});

    rig.runFor(ofSeconds(5));
    assertThat(children()).isOne();
  }

  @Test
  void theHoldOfAServerThatHasDiedKeepsNoCleanupWaitingForLong() {
    List<Client> owners = owners();
    rig.store.setSyncTime(SYNC);
    client.send(set("/p", "v"));
    for (int i = 0; childHolds().isEmpty(); i++) {
      owners.get(i).send(close());
      client.send(set("/p", "v"));
      rig.runFor(GAP);
    }
    rig.server(0).kill();
    rig.server(1).kill();
    Client late = rig.connect(rig.startServer());
    assertThat(childHolds()).isNotEmpty();

    late.must(create("/p/late", EPHEMERAL), close());

    rig.runFor(ofSeconds(1));
    assertThat(childHolds()).isEmpty();
  }

  private List<Client> owners() {
    List<Client> owners = IntStream.range(0, CHILDREN).mapToObj(i -> rig.connect(i % 2)).toList();
    for (int i = 0; i < CHILDREN; i++) {
      owners.get(i).must(create("/p/" + i, EPHEMERAL), get("/p/" + i, true));
    }
    return owners;
  }

  /** The first falls due soon after the last has died. */
  private List<Client> dieInTurn() {
    List<Client> owners = owners();
    for (Client owner : owners) {
      owner.must(exists("/", false));
      owner.cut();
      rig.runFor(GAP);
    }
    return owners;
  }

  /** The write is sent again and again, for as long as it takes the children to go. */
  private void checkIsAnswered(Write write, IntConsumer meanwhile) {
    List<Hammer> writer = List.of(new Hammer(rig, 1, _ -> write.op));
    for (int i = 0; i < CHILDREN; i++) {
      meanwhile.accept(i);
      Hammer.run(rig, writer, GAP);
    }
    Hammer.settle(rig, writer);
    assertThat(writer.getFirst().longestWait).isLessThan(ofSeconds(3));
  }

  private int children() {
    return rig.keys(key -> key.startsWith("c/p\\")).size();
  }

  private List<String> childHolds() {
    return rig.keys(key -> key.startsWith("h\\x00b"));
  }
}
