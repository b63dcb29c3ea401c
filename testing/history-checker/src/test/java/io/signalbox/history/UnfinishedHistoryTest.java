package io.signalbox.history;

import static io.signalbox.history.Script.set;
import static io.signalbox.history.Script.stat;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.history.Script.Peer;
import io.signalbox.history.check.Checker;
import io.signalbox.history.check.Promise;
import io.signalbox.history.check.Verdict;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import java.util.List;
import org.apache.zookeeper.proto.GetChildren2Response;
import org.junit.jupiter.api.Test;

class UnfinishedHistoryTest {
  private final Script script = new Script();

  @Test
  void aHistoryThatIsCutAnywhereLacksItsFinalRead() {
    script.open().create("/n", "a", 1);
    readAndClose(script.open(), 1);
    script.calm();
    Peer writer = script.open();
    writer.create("/last", "b", 2);
    readAndClose(writer, 2);
    readAndClose(script.open(), 2);

    Checker checker = new Checker();
    for (Entry entry : script.entries) {
      assertThat(checker.hasFinalRead()).isFalse();
      checker.accept(entry);
    }
    assertThat(checker.hasFinalRead()).isTrue();
  }

  @Test
  void onlyWhatRestsOnTheTreeIsLeftUndecided() {
    Peer client = script.open();
    client.create("/n", "a", 1);
    client.read("/n", 3, "b", stat(1, 2, 1));
    client.isRefused(set("/m", "c"), 3, ErrorCode.SYSTEM_ERROR);
    Verdict verdict = script.verdict();
    assertThat(verdict.broken()).hasSizeGreaterThan(1);

    verdict.abstain();

    assertThat(verdict.broken()).containsExactly(Promise.SERVICE);
    assertThat(verdict.undecided()).isNotEmpty();
    assertThat(verdict.render()).contains("undecided x").containsOnlyOnce("BROKEN");
  }

  @Test
  void anEarlyExpiryAStaleZxidAndAReplyOutOfTurnNeedNoTree() {
    Peer client = script.open();
    client.create("/n", "a", 2);
    client.miss("/m", 1);
    client.listWatchesPastARead("/n", 2, "a", stat(2, 2, 0));
    client.isToldExpired();
    Verdict verdict = script.verdict();

    verdict.abstain();

    assertThat(verdict.broken())
        .containsExactly(Promise.ORDERED, Promise.NO_EARLY_EXPIRY, Promise.FRESH);
  }

  private static void readAndClose(Peer peer, long zxid) {
    int xid = peer.send(Step.read(OpCode.GET_CHILDREN2, "/n", false));
    peer.answer(xid, zxid, new GetChildren2Response(List.of(), stat(1, 1, 0)));
    peer.send(Request.CLOSE);
  }
}
