package io.signalbox.history;

import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.ORDERED;

import io.signalbox.history.Script.Peer;
import io.signalbox.wireclient.Frame;
import java.time.Duration;
import org.apache.zookeeper.proto.CreateResponse;
import org.junit.jupiter.api.Test;

class PongsTest {
  private static final Step CREATE = Step.create("/n", "a", Step.PERSISTENT);

  @Test
  void aPingIsAnsweredAheadOfACallThoughItsClientCouldWait() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer client = script.open();
          int xid = client.send(CREATE);
          script.pass(Duration.ofMillis(lie ? 1300 : 2000));
          client.ping();
          client.answer(xid, 1, new CreateResponse("/n"));
        });
  }

  @Test
  void aCallIsAnsweredAheadOfAPing() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer client = script.open();
          client.sendPing();
          if (!lie) {
            client.answer(Frame.PING_XID, 0);
          }
          client.create("/n", "a", 1);
        });
  }

  @Test
  void aPingIsAnsweredThatWasNeverSent() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer client = script.open();
          if (!lie) {
            client.sendPing();
          }
          client.answer(Frame.PING_XID, 0);
        });
  }
}
