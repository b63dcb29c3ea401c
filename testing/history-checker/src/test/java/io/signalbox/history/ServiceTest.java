package io.signalbox.history;

import static io.signalbox.history.Entry.FaultBegan.UNTIL_IT_ENDS;
import static io.signalbox.history.Script.set;
import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.SERVICE;

import io.signalbox.history.Script.Peer;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.proto.CreateResponse;
import org.junit.jupiter.api.Test;

class ServiceTest {
  private static final Step CREATE = Step.create("/n", "a", Step.PERSISTENT);

  @Test
  void aRequestStarvesAmongOthers() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          int xid = client.send(CREATE);
          script.work(lie ? 11 : 9, 100);
          client.answer(xid, 999, new CreateResponse("/n"));
        });
  }

  @Test
  void goWithoutAListWaitsForItsSecondPingAndNoLonger() {
    assertCaught(SERVICE, (script, lie) -> waitWithoutAList(script, ClientKind.GO, lie ? 6 : 1));
  }

  @Test
  void javaDoesNotWaitForThat() {
    assertCaught(
        SERVICE,
        (script, lie) -> waitWithoutAList(script, lie ? ClientKind.JAVA : ClientKind.GO, 1));
  }

  private static void waitWithoutAList(Script script, ClientKind kind, int secondsAfterPings) {
    Peer client = script.open(kind);
    client.watchMissing("/spent", 1);
    script.open().create("/spent", null, 2);
    client.hears(EventType.CREATED, "/spent", 2);
    client.reconnect(1);
    int xid = client.send(CREATE);
    for (int pings = 1; pings <= 2; pings++) {
      script.work(6, 100L * pings);
      client.ping();
    }
    script.work(secondsAfterPings, 300);
    client.answer(xid, 999, new CreateResponse("/n"));
  }

  @Test
  void aRequestIsNeverAnsweredThoughPingsAre() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          client.send(CREATE);
          script.work(11, 100);
          if (lie) {
            client.ping();
          }
        });
  }

  @Test
  void onlyAFaultOfItsOwnServerExcusesAWait() {
    assertExcusesAWait(Reach.servers(List.of(Script.SERVER)), Reach.servers(List.of("other")));
  }

  @Test
  void orOneOfMoreThanOneStoreNode() {
    assertExcusesAWait(Reach.STORE, Reach.ONE_STORE_NODE);
  }

  private static void assertExcusesAWait(Reach does, Reach doesNot) {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          script.beginFault(UNTIL_IT_ENDS, lie ? doesNot : does);
          script.work(3, 1);
          int xid = client.send(CREATE);
          script.work(11, 100);
          client.answer(xid, 999, new CreateResponse("/n"));
        });
  }

  @Test
  void aServerHangsForNoReason() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          if (lie) {
            script.undisturbed();
          }
          Peer client = script.open();
          int xid = client.send(CREATE);
          script.pass(Duration.ofSeconds(11));
          client.answer(xid, 1, new CreateResponse("/n"));
        });
  }

  @Test
  void everyRecoveryTakesAllTheTimeThatOneMay() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          script.undisturbed();
          for (int fault = 1; fault <= 6; fault++) {
            script.beginFault(0, Reach.STORE);
            script.pass(Duration.ofSeconds(5));
            script.endFault();
            stall(script, Duration.ofMillis(lie ? 2900 : 1000), 1000L * fault);
          }
        });
  }

  @Test
  void aDisturbedMachineExcusesOnlySoManyStalls() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          for (int stall = 1; stall <= (lie ? 9 : 7); stall++) {
            stall(script, Duration.ofSeconds(2), 1000L * stall);
          }
        });
  }

  /** Only a write that waits shows that the time was lost. */
  private static void stall(Script script, Duration length, long zxid) {
    Peer client = script.open();
    int xid = client.send(Step.create("/n" + zxid, "a", Step.PERSISTENT));
    script.pass(length);
    client.answer(xid, zxid, new CreateResponse("/n" + zxid));
    script.work(3, zxid + 1);
  }

  @Test
  void onlyALimitMayTimeARequestOut() {
    assertCaught(SERVICE, (script, lie) -> timeOut(script, !lie, true));
  }

  @Test
  void andOnlyForADeleteThatWaitsBehindIt() {
    assertCaught(SERVICE, (script, lie) -> timeOut(script, true, !lie));
  }

  private static void timeOut(Script script, boolean isLimited, boolean isDeleteBehind) {
    if (isLimited) {
      script.limited();
    }
    Peer client = script.open();
    int xid = client.send(set("/n", "a"));
    if (isDeleteBehind) {
      client.send(Step.delete("/n", Step.ANY_VERSION));
    }
    client.refuse(xid, 0, ErrorCode.OPERATION_TIMEOUT);
  }

  @Test
  void aRequestFailsWithASystemError() {
    assertCaught(
        SERVICE,
        (script, lie) ->
            script
                .open()
                .isRefused(
                    set("/n", "a"), 1, lie ? ErrorCode.MARSHALLING_ERROR : ErrorCode.NO_NODE));
  }

  @Test
  void aServerAnswersThatTheConnectionIsLostAndServesOn() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          client.isRefused(set("/n", "a"), 1, ErrorCode.CONNECTION_LOSS);
          if (!lie) {
            client.reconnect(1);
          }
          client.miss("/n", 1);
        });
  }

  @Test
  void aLiveClientIsNeverAnsweredAndExpires() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          script.work(3, 100);
          client.send(Step.read(OpCode.EXISTS, "/n", false));
          script.work(lie ? 3 : 5, 200);
          client.isToldExpired();
        });
  }

  @Test
  void aClientThatSpeaksTooLateMayExpire() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          script.work(Duration.ofMillis(lie ? 3_400 : 3_600), 100);
          client.knock();
          script.work(3, 200);
          client.isToldExpired();
        });
  }

  @Test
  void aClientIsTurnedAwayAndExpires() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          script.work(3, 100);
          client.knock();
          client.loseConnection(lie);
          script.work(3, 200);
          client.isToldExpired();
        });
  }

  @Test
  void aServerThatIsStoppingMayTurnAClientAway() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          Peer client = script.open();
          script.beginFault(0, Reach.servers(List.of(lie ? "other" : Script.SERVER)));
          script.work(3, 100);
          client.knock();
          client.loseConnection(true);
          script.work(3, 200);
          client.isToldExpired();
        });
  }

  @Test
  void aServerThatIsBackFromAPauseIgnoresAClient() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          script.beginFault(UNTIL_IT_ENDS, Reach.servers(List.of(Script.SERVER)));
          script.pass(Duration.ofSeconds(10));
          if (lie) {
            script.endFault();
          }
          Peer client = script.open();
          script.work(2, 100);
          client.knock();
          script.work(3, 200);
          client.isToldExpired();
        });
  }

  @Test
  void aStallOfABusyMachineMayCostASession() {
    assertCaught(
        SERVICE,
        (script, lie) -> {
          if (lie) {
            script.undisturbed();
          }
          Peer client = script.open();
          script.work(3, 100);
          client.knock();
          script.pass(Duration.ofSeconds(1));
          script.work(2, 200);
          client.isToldExpired();
        });
  }
}
