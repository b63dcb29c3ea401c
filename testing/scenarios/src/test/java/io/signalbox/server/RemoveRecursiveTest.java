package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.BAD_ARGUMENTS;
import static io.signalbox.protocol.ErrorCode.BAD_VERSION;
import static io.signalbox.protocol.ErrorCode.NOT_EMPTY;
import static io.signalbox.protocol.ErrorCode.NO_AUTH;
import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.protocol.ErrorCode.QUOTA_EXCEEDED;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static io.signalbox.wireclient.Extensions.ifNotExists;
import static io.signalbox.wireclient.Extensions.listRecursive;
import static io.signalbox.wireclient.Extensions.removeRecursive;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subtree goes in one transaction, or stays whole. */
class RemoveRecursiveTest {
  private final Rig rig = new Rig(2);
  private final Client client = rig.connect(0);
  private final Client other = rig.connect(1);

  @Test
  void eachNodeHasItsEventChildrenFirstUnderOneZxid() {
    client.make("/p", "/p/t", "/p/t/a", "/p/t/a/b", "/p/tt");
    other.must(create("/p/t/lock", EPHEMERAL), Client.addWatch("/p/t", true), list("/p", true));

    long zxid = client.call(removeRecursive("/p/t", 4)).zxid();

    assertThat(other.call(list("/p", false)).children()).containsExactly("tt");
    assertThat(other.events())
        .containsExactly(
            "DELETED /p/t/a/b",
            "DELETED /p/t/lock",
            "DELETED /p/t/a",
            "DELETED /p/t",
            "CHILDREN_CHANGED /p");
    assertThat(other.frames).filteredOn(Client.Frame::isEvent).allMatch(it -> it.zxid() == zxid);
    assertThat(other.call(exists("/p", false)).stat().getCversion()).isEqualTo(3);
  }

  @Test
  void aRefusalDeletesNothing() {
    client.make("/t", "/t/a", "/t/a/b", "/u", "/u/a", "/u/a/b", "/v", "/v/a");
    client.must(Client.restrict("/u/a/b", 23), Client.restrict("/v", 23));

    assertThat(
            client.outcomes(
                removeRecursive("/t", 2),
                removeRecursive("/t/a/b", 0),
                removeRecursive("/u", 9),
                removeRecursive("/v/a", 9),
                removeRecursive("/", 99),
                removeRecursive("/zookeeper", 99),
                removeRecursive("/absent", 9),
                removeRecursive("/absent/too", 9)))
        .containsExactly(
            NOT_EMPTY, NOT_EMPTY, NO_AUTH, NO_AUTH, BAD_ARGUMENTS, BAD_ARGUMENTS, OK, OK);
    other.must(exists("/t/a/b", false), exists("/u/a/b", false), exists("/v/a", false));
  }

  @Test
  void inAMultiItSeesTheStepsBeforeItAndIsUndoneWithThem() {
    client.make("/t", "/t/a", "/t/b");
    Op[] steps = {
      delete("/t/a"),
      create("/t/n-", SEQUENTIAL),
      create("/t/b/c", PERSISTENT),
      removeRecursive("/t", 4),
      removeRecursive("/t", 4),
      create("/t", PERSISTENT),
      create("/t/new", PERSISTENT),
      Client.check("/t", 1)
    };
    assertThat(client.call(multi(steps)).stepErrors()).endsWith(BAD_VERSION.code());
    assertThat(other.call(listRecursive("/t", 9)).children()).containsExactly("/t/a", "/t/b");

    steps[7] = Client.check("/t", 0);
    client.must(multi(steps));
    assertThat(other.call(listRecursive("/t", 9)).children()).containsExactly("/t/new");
  }

  /** Each of these steps looks at all the names that the directory has had. */
  @Test
  void aMultiThatRemovesOneDirectoryAgainAndAgainIsRefusedBeforeItTakesLong() {
    client.makeDirectory("/m", 2000);
    List<Op> steps = new ArrayList<>(List.of(removeRecursive("/m", 10_000)));
    for (int round = 0; round < 1000; round++) {
      steps.add(create("/m", PERSISTENT));
      steps.add(create("/m/x", PERSISTENT));
      steps.add(removeRecursive("/m", 10));
    }

    List<Integer> errors = client.call(multi(steps.toArray(Op[]::new))).stepErrors();

    assertThat(errors.subList(0, 600)).anyMatch(error -> error == BAD_ARGUMENTS.code());
    assertThat(client.call(exists("/m", false)).stat().getNumChildren()).isEqualTo(2000);
  }

  @Test
  void aChildThatComesBeforeTheCommitGoesToo() {
    client.make("/t", "/t/a");
    var hold = rig.store.holdNext(Rig.touching("/t/a"));
    int xid = client.send(removeRecursive("/t", 9));
    rig.await(hold::hasCaught);
    other.make("/t/a/late");
    hold.release();

    assertThat(client.reply(xid).error()).isEqualTo(OK);
    assertThat(other.call(exists("/t/a/late", false)).error()).isEqualTo(NO_NODE);
  }

  @Test
  void theLargestSubtreeGoesAndALargerOneIsRefusedUnread() {
    client.makeDirectory("/t", 10_000);

    long before = rig.store.scannedBytes();
    assertThat(client.call(removeRecursive("/t", -1)).error()).isEqualTo(NOT_EMPTY);
    assertThat(rig.store.scannedBytes() - before).isLessThan(50_000);

    client.must(delete("/t/00000"), removeRecursive("/t", -1));
    assertThat(other.call(exists("/t", false)).error()).isEqualTo(NO_NODE);
  }

  @Test
  void whatIsTooLargeForTheStoreIsNotEmptyAloneAndInAMulti() {
    client.makeDirectory("/t", 9000);
    rig.store.refuseWhatMayBeTooLarge();

    assertThat(client.call(removeRecursive("/t", -1)).error()).isEqualTo(NOT_EMPTY);
    assertThat(client.call(multi(set("/t", "x"), removeRecursive("/t", -1))).stepErrors())
        .containsExactly(0, NOT_EMPTY.code());
    assertThat(other.call(exists("/t", false)).stat().getNumChildren()).isEqualTo(9000);
  }

  @Test
  void soIsWhatIsTooHeavyOrTooDeepToRead() {
    client.make("/heavy");
    List<ACL> acl = new ArrayList<>(List.of(new ACL(31, new Id("world", "anyone"))));
    acl.add(new ACL(1, new Id("digest", "x".repeat(30_000) + ":y")));
    client.must(
        times(700, i -> new Op(OpCode.CREATE, new CreateRequest("/heavy/" + i, null, acl, 0))));
    client.must(times(130, i -> create("/deep".repeat(i + 1), PERSISTENT)));

    assertThat(client.outcomes(removeRecursive("/heavy", -1), removeRecursive("/deep", -1)))
        .containsOnly(NOT_EMPTY);
    client.must(removeRecursive("/deep/deep/deep", -1));
  }

  @Test
  void setsWithinTheSubtreeDoNotHoldItUp() {
    client.make("/t", "/t/a", "/t/a/b");
    var hammers =
        Stream.of(0, 1, 1).map(it -> new Hammer(rig, it, _ -> set("/t/a/b", ""))).toList();
    Hammer.run(rig, hammers, Duration.ofMillis(100));

    int xid = client.send(removeRecursive("/t", 9));
    Hammer.run(rig, hammers, Duration.ofMillis(200));

    assertThat(client.hasReply(xid)).isTrue();
    assertThat(client.reply(xid).error()).isEqualTo(OK);
  }

  @Test
  void createsThatKeepAbortingItMakeItNotEmptyInSeconds() {
    client.make("/t", "/t/a", "/t/a/b");
    Duration deadline = rig.now().plusSeconds(5);

    int xid = client.send(removeRecursive("/t", -1));
    while (!client.hasReply(xid) && rig.now().compareTo(deadline) < 0) {
      var hold = rig.store.holdNext(Rig.touching("/t/a/b"));
      rig.await(() -> hold.hasCaught() || client.hasReply(xid));
      if (hold.hasCaught()) {
        other.must(create("/t/a/n-", SEQUENTIAL));
        hold.release();
      }
    }

    assertThat(client.hasReply(xid)).isTrue();
    assertThat(client.reply(xid).error()).isEqualTo(NOT_EMPTY);
    other.must(exists("/t/a/b", false));
  }

  @Test
  void othersWritesDoNotHoldUpTheRefusalOfTooMany() {
    client.make("/t");
    client.makeDirectory("/t/a", 20);
    var hold = rig.store.holdNext(Rig.writesFor(client));
    int xid = client.send(removeRecursive("/t", 9));
    rig.await(hold::hasCaught);
    other.make("/t/a/more");
    long aborts = rig.store.counts().aborts();
    hold.release();

    assertThat(client.reply(xid).error()).isEqualTo(NOT_EMPTY);
    assertThat(rig.store.counts().aborts()).isEqualTo(aborts);
  }

  @Test
  void thatRefusalIsTakenBackIfTheSubtreeShrinksBeforeItsZxid() {
    client.make("/t", "/t/a", "/t/a/b", "/t/a/c");
    var hold = rig.store.holdNext(Rig.writesFor(client));
    int xid = client.send(removeRecursive("/t", 3));
    rig.await(hold::hasCaught);
    other.must(delete("/t/a/c"));
    hold.release();

    assertThat(client.reply(xid).error()).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150, 250})
  void aQuietSubtreeIsNotBlamedForWhatAnotherStepLoses(int delayMillis) {
    client.make("/log", "/t", "/t/a", "/t/a/b");
    rig.server(0).handles().forEach(it -> it.setExtraDelay(Duration.ofMillis(delayMillis)));

    int xid = client.send(multi(create("/log/n-", SEQUENTIAL), removeRecursive("/t", 9)));
    while (!client.hasReply(xid) && client.isConnected()) {
      other.send(create("/log/n-", SEQUENTIAL));
      rig.runFor(Duration.ofMillis(50));
    }

    assertThat(other.call(exists("/t", false)).error()).isEqualTo(NO_NODE);
  }

  @Test
  void onlyTheSubtreeThatKeepsChangingIsBlamed() {
    client.make("/quiet", "/quiet/a", "/t", "/t/a", "/t/a/b");

    int xid = client.send(multi(removeRecursive("/quiet", 9), removeRecursive("/t", -1)));
    abortByCreatesUntilAnswered(xid, () -> {});

    assertThat(client.reply(xid).stepErrors()).containsExactly(0, NOT_EMPTY.code());
  }

  @Test
  void anEarlierStepThatFailsAtItsZxidGivesItsOwnError() {
    client.make("/flag", "/t", "/t/a", "/t/a/b");
    int xid = client.send(multi(Client.check("/flag", 0), removeRecursive("/t", -1)));

    abortByCreatesUntilAnswered(xid, () -> other.must(delete("/flag")));

    assertThat(client.reply(xid).stepErrors()).startsWith(NO_NODE.code());
  }

  /** The task runs just before an attempt commits that leaves the subtree alone. */
  private void abortByCreatesUntilAnswered(int xid, Runnable beforeRefusal) {
    Duration deadline = rig.now().plusSeconds(5);
    boolean[] removes = {true};
    while (removes[0] && !client.hasReply(xid) && rig.now().compareTo(deadline) < 0) {
      var hold =
          rig.store.holdNext(
              it -> {
                removes[0] = !Rig.writesFor(client).test(it) || Rig.touching("/t/a/b").test(it);
                return Rig.writesFor(client).test(it);
              });
      rig.await(() -> hold.hasCaught() || client.hasReply(xid));
      if (removes[0]) {
        other.must(create("/t/a/n-", SEQUENTIAL));
      } else {
        beforeRefusal.run();
      }
      hold.release();
    }
    assertThat(rig.now()).isLessThan(deadline);
  }

  @Test
  void onlyTheSubtreeThatIsTooLargeForTheStoreIsBlamed() {
    client.makeDirectory("/t", 9000);
    client.makeDirectory("/small", 2);
    rig.store.refuseWhatMayBeTooLarge();

    assertThat(
            client
                .call(multi(removeRecursive("/small", -1), removeRecursive("/t", -1)))
                .stepErrors())
        .containsExactly(0, NOT_EMPTY.code());
  }

  @Test
  void manySmallSubtreesAreReadTogether() {
    List<Op> removes = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      client.make("/t" + i, "/t" + i + "/a", "/t" + i + "/a/b");
      removes.add(removeRecursive("/t" + i, 9));
    }
    rig.server(0).handles().forEach(it -> it.setExtraDelay(Duration.ofMillis(20)));

    client.must(multi(removes.toArray(Op[]::new)));

    assertThat(other.call(exists("/t149", false)).error()).isEqualTo(NO_NODE);
  }

  @Test
  void aChainThatIsTooDeepForASlowLinkIsLeftToItsClient() {
    String path = "";
    for (int level = 0; level < 16; level++) {
      path += "/t";
      client.make(path);
    }
    rig.server(0).handles().forEach(it -> it.setExtraDelay(Duration.ofMillis(250)));

    int xid = client.send(removeRecursive("/t", 99));
    rig.runFor(Duration.ofSeconds(30));

    assertThat(client.reply(xid).error()).isEqualTo(NOT_EMPTY);
  }

  @Test
  void aSmallSubtreeIsNotBlamedForTheWeightOfOtherSteps() {
    client.make("/t", "/t/a", "/t/a/b");
    List<Op> steps = new ArrayList<>(List.of(removeRecursive("/t", 9)));
    for (int i = 0; i < 2000; i++) {
      client.must(create("/n" + i, PERSISTENT));
      client.must(set("/n" + i, "x".repeat(15_000)));
      steps.add(Client.check("/n" + i, -1));
    }

    var reply = client.call(multi(steps.toArray(Op[]::new)));

    assertThat(reply.stepErrors()).contains(BAD_ARGUMENTS.code()).doesNotContain(NOT_EMPTY.code());
  }

  @Test
  void aQuotaGetsItsRoomBackAndCanItselfBeRemoved() {
    client.make("/q", "/q/t", "/q/t/a");
    client.must(QuotaTest.quotaOn("/q", "countHardLimit=3"));
    assertThat(client.call(ifNotExists(create("/q/b", PERSISTENT))).error())
        .isEqualTo(QUOTA_EXCEEDED);
    client.must(ifNotExists(create("/q/t", PERSISTENT)));

    other.must(removeRecursive("/q/t", 9));
    assertThat(QuotaTest.usageOf("/q", client)).isEqualTo("count=1,bytes=0");

    other.must(removeRecursive("/zookeeper/quota/q", 9));
    client.make("/q/a", "/q/b", "/q/c");
  }

  @Test
  void aFullStoreTakesIt() {
    client.makeDirectory("/t", 50);
    rig.store.setFull(true);

    client.must(removeRecursive("/t", 99));
    assertThat(other.call(exists("/t", false)).error()).isEqualTo(NO_NODE);
  }
}
