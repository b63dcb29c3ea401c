package io.signalbox.history;

import static io.signalbox.history.Script.set;
import static io.signalbox.history.Script.stat;
import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.ATOMIC;
import static io.signalbox.history.check.Promise.DURABLE;
import static io.signalbox.history.check.Promise.FRESH;
import static io.signalbox.history.check.Promise.ORDERED;
import static io.signalbox.history.check.Promise.SEQUENTIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.history.Script.Peer;
import io.signalbox.history.check.Promise;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreePromisesTest {
  @Test
  void anAcknowledgedWriteIsLost() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.write("/n", "b", stat(1, 2, 1));
          a.read("/n", 3, lie ? "a" : "b", lie ? stat(1, 1, 0) : stat(1, 2, 1));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {OpCode.DELETE, OpCode.REMOVE_RECURSIVE, OpCode.CREATE})
  void aRefusalForTooManyNodesIsFalseAtItsZxid(int op) {
    assertCaught(
        FRESH,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/d", "a", 1);
          a.create("/d/n", "b", 2);
          a.create("/zookeeper/quota/d", "c", 3);
          a.create("/zookeeper/quota/d/zookeeper_limits", "countHardLimit=2", 4);
          if (lie) {
            a.delete("/d/n", 5);
          }
          switch (op) {
            case OpCode.DELETE -> a.isRefused(Step.delete("/d", -1), 6, ErrorCode.NOT_EMPTY);
            case OpCode.CREATE ->
                a.isRefused(Step.create("/d/m", "d", 0), 6, ErrorCode.QUOTA_EXCEEDED);
            default -> a.isRefused(Step.withNumber(op, "/d", 1, false), 6, ErrorCode.NOT_EMPTY);
          }
        });
  }

  @Test
  void aListingOmitsANode() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/d", "a", 1);
          a.create("/d/n", "b", 2);
          a.list("/d", 3, lie ? new String[0] : new String[] {"n"});
        });
  }

  @Test
  void anUnansweredWriteLandsAfterItsSessionHasReconnected() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          Peer b = script.open();
          a.create("/n", "a", 1);
          a.send(set("/n", "b"));
          if (lie) {
            a.reconnect(1);
          }
          b.read("/n", 2, "a", stat(1, 1, 0));
          b.read("/n", 3, "b", stat(1, 3, 1));
        });
  }

  @Test
  void anUnansweredWriteIsAppliedTwice() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.send(set("/n", "b"));
          script.open().write("/n", "c", stat(1, 5, lie ? 3 : 2));
        });
  }

  @Test
  void anUnansweredWriteIsLostThoughALaterOneOfItsConnectionCommits() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer b = sendTwoSets(script, Step.ANY_VERSION);
          b.read("/n", 6, lie ? "a" : "c", lie ? stat(1, 1, 0) : stat(1, 3, 1));
        });
  }

  @Test
  void aWriteBehindAnUnansweredHandshakeLandsAfterItsSessionHasMovedOn() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.knock();
          a.send(set("/n", "b"));
          a.reconnect(1);
          a.miss("/other", 3);
          script.open().read("/n", 5, "b", stat(1, lie ? 4 : 2, 1));
        });
  }

  @Test
  void onlyTheVersionOfABusyNodeShowsThatGap() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer b = sendTwoSets(script, Step.ANY_VERSION);
          b.write("/n", "e", stat(1, 7, lie ? 1 : 2));
        });
  }

  @Test
  void aWriteThatMayHaveBeenRefusedIsNoGap() {
    Script script = new Script();
    sendTwoSets(script, 9).read("/n", 6, "a", stat(1, 1, 0));

    assertThat(script.verdict().violations()).isEmpty();
  }

  /** Neither is answered. The client that is returned has seen the second. */
  @Test
  void aSetThatNamesTheRightVersionIsLostBeforeALaterWrite() {
    assertCaught(
        ORDERED,
        (script, lie) -> sendTwoSets(script, lie ? 0 : 1).read("/n", 6, "a", stat(1, 1, 0)));
  }

  @Test
  void aDeleteIsLostBeforeALaterWrite() {
    assertCaught(
        ORDERED,
        (script, lie) ->
            sendBeforeASet(script, Step.delete("/n", lie ? 0 : 1))
                .read("/n", 6, "a", stat(1, 1, 0)));
  }

  @Test
  void aCreateIsLostBeforeALaterWrite() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer b = sendBeforeASet(script, Step.create("/n/c", "c", Step.PERSISTENT));
          b.write("/n", "e", lie ? stat(1, 7, 1) : new Stat(1, 7, 0, 0, 1, 1, 0, 0, 1, 1, 3));
          b.list("/n", 7, lie ? new String[0] : new String[] {"c"});
        });
  }

  private static Peer sendTwoSets(Script script, int firstVersion) {
    return sendBeforeASet(script, Step.setData("/n", "c", firstVersion));
  }

  private static Peer sendBeforeASet(Script script, Step first) {
    Peer a = script.open();
    a.create("/n", "a", 1);
    a.create("/m", "b", 2);
    a.send(first);
    a.send(set("/m", "d"));
    Peer b = script.open();
    b.read("/m", 5, "d", stat(2, 4, 1));
    return b;
  }

  @Test
  void aParentMiscountsItsChildren() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/d", "a", 1);
          a.create("/d/n", "b", 2);
          a.delete("/d/n", 3);
          a.read("/d", 3, "a", new Stat(1, 1, 0, 0, 0, lie ? 1 : 2, 0, 0, 1, lie ? 1 : 0, 3));
        });
  }

  @Test
  void aConditionalWriteIsRefusedThoughItsVersionIsRight() {
    assertCaught(
        DURABLE,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.isRefused(Step.setData("/n", "b", lie ? 0 : 1), 2, ErrorCode.BAD_VERSION);
        });
  }

  @Test
  void anUnansweredMultiIsTorn() {
    assertCaught(
        ATOMIC,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/x", "a", 1);
          a.create("/y", "b", 2);
          a.send(Request.multi(List.of(set("/x", "c"), set("/y", "d"))));
          a.reconnect(2);
          a.read("/x", 4, "c", stat(1, 3, 1));
          a.read("/y", 4, lie ? "b" : "d", lie ? stat(2, 2, 0) : stat(2, 3, 1));
        });
  }

  @Test
  void aRefusedMultiLeavesItsFirstStep() {
    assertCaught(
        ATOMIC,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/x", "a", 1);
          a.multiFails(2, set("/x", "b"), set("/y", "c"), ErrorCode.NO_NODE);
          a.read("/x", 2, lie ? "b" : "a", lie ? stat(1, 2, 1) : stat(1, 1, 0));
        });
  }

  @Test
  void aWriteFromAnOldConnectionLandsAfterTheReconnect() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/d", "a", 1);
          a.send(Step.create("/d/n", "b", Step.PERSISTENT));
          a.reconnect(1);
          a.list("/d", 5, lie ? new String[0] : new String[] {"n"});
          a.read("/d/n", 9, "b", lie ? stat(7, 7, 0) : stat(3, 3, 0));
        });
  }

  @Test
  void aSuffixIsSkippedOrUsedAgain() {
    for (String wrong : List.of("/q/m-0000000000", "/q/m-0000000002")) {
      assertCaught(
          SEQUENTIAL,
          (script, lie) -> {
            Peer a = script.open();
            a.create("/q", "a", 1);
            a.create(Step.create("/q/n-", "b", Step.SEQUENTIAL), "/q/n-0000000000", 2);
            a.create(
                Step.create("/q/m-", "c", Step.SEQUENTIAL), lie ? wrong : "/q/m-0000000001", 3);
          });
    }
  }

  @Test
  void anUnansweredCreateMayTakeOneSuffixButNotTwo() {
    assertCaught(
        SEQUENTIAL,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/q", "a", 1);
          script.open().send(Step.create("/q/n-", "b", Step.SEQUENTIAL));
          String made = lie ? "/q/n-0000000002" : "/q/n-0000000001";
          a.create(Step.create("/q/n-", "c", Step.SEQUENTIAL), made, 5);
        });
  }

  @Test
  void aReadIsAnsweredFromThePast() {
    assertCaught(
        FRESH,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.write("/n", "b", stat(1, 2, 1));
          script.open().read("/n", lie ? 1 : 2, lie ? "a" : "b", stat(1, lie ? 1 : 2, lie ? 0 : 1));
        });
  }

  @Test
  void staleDataComesUnderAFreshZxid() {
    assertCaught(
        FRESH,
        (script, lie) -> {
          Peer a = script.open();
          a.create("/n", "a", 1);
          a.write("/n", "b", stat(1, 2, 1));
          a.read("/n", 2, lie ? "a" : "b", lie ? stat(1, 1, 0) : stat(1, 2, 1));
          a.read("/n", 3, "b", stat(1, 2, 1));
        });
  }

  @Test
  void aQuietRunExercisesNothing() {
    Script script = new Script();
    script.open().create("/n", "a", 1);
    assertThat(script.verdict().unexercised()).containsExactly(Promise.values());
    assertThat(script.verdict().render()).doesNotContain("held").contains("not exercised");
  }

  @Test
  void aSavedHistoryReadsBackUpToItsTornEnd() throws IOException {
    Script script = new Script();
    script.open().create("/n", "a", 1);
    script.undisturbed();
    script.beginFault(7, new Reach(false, List.of("a:1", "b:2"), true));
    script.beginSlowDisks();
    script.beginFault(0, Reach.ONE_STORE_NODE);
    script.endFault();
    script.entries.add(new Entry.Closed(99, 0, true));
    script.calm();
    script.open();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (HistoryFile file = new HistoryFile(bytes)) {
      script.entries.forEach(file);
    }
    List<Entry> read = new ArrayList<>();
    HistoryFile.read(
        new ByteArrayInputStream(Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1)), read::add);
    assertThat(read)
        .usingRecursiveComparison()
        .isEqualTo(script.entries.subList(0, script.entries.size() - 1));
  }
}
