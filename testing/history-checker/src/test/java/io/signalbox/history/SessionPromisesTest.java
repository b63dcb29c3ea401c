package io.signalbox.history;

import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.FINAL;
import static io.signalbox.history.check.Promise.LOCK_EXCLUSION;
import static io.signalbox.history.check.Promise.NO_EARLY_EXPIRY;
import static io.signalbox.history.check.Promise.PROMPT_CLEANUP;
import static io.signalbox.history.check.Promise.RECOVERY;

import io.signalbox.history.Script.Peer;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.proto.CreateResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionPromisesTest {
  @Test
  void aSessionIsToldTooSoonThatItHasExpired() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          Peer owner = script.open();
          script.pass(Duration.ofSeconds(3));
          owner.ping();
          script.pass(Duration.ofMillis(lie ? 3_999 : 4_000));
          owner.isToldExpired();
        });
  }

  @Test
  void aSessionEndsWhileItsClientTrustsTheAnswerToItsHandshake() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          Peer owner = script.open();
          script.pass(Duration.ofSeconds(3));
          owner.reconnectIn(Duration.ofMillis(50));
          script.pass(Duration.ofMillis(lie ? 3_949 : 3_950));
          owner.isToldExpired();
        });
  }

  @Test
  void aPromptAnswerToAHandshakePromisesAWholeTimeout() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          Peer owner = script.open();
          script.pass(Duration.ofSeconds(3));
          owner.reconnect(0);
          script.pass(Duration.ofMillis(lie ? 3_999 : 4_000));
          owner.isToldExpired();
        });
  }

  @Test
  void anEphemeralGoesTooSoon() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          ownEphemeral(script);
          script.pass(Duration.ofMillis(lie ? 3_999 : 4_000));
          script.open().list("/d", 9);
        });
  }

  @Test
  void anUnansweredCreateMayTakeAnEphemeralsNameLongAfterItWasSent() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          ownEphemeral(script);
          script.open().send(Step.create("/d/e", "c", Step.PERSISTENT));
          script.pass(Duration.ofMillis(lie ? 3_999 : 4_000));
          Peer reader = script.open();
          reader.read("/d/e", 9, "c", Script.stat(8, 8, 0));
          reader.miss("/x", 9);
        });
  }

  @Test
  void anExpirerDeletesTheNodeOfTheNextOwner() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          ownEphemeral(script);
          script.pass(Duration.ofSeconds(5));
          Peer next = script.open();
          next.delete("/d/e", 3);
          next.create(Step.create("/d/e", "c", Step.EPHEMERAL), "/d/e", 4);
          script.open().list("/d", 9, lie ? new String[0] : new String[] {"e"});
        });
  }

  @Test
  void anEphemeralStaysTooLong() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.work(lie ? 10 : 8, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void slowDisksExcuseNoLateCleanup() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.beginSlowDisks();
          script.work(Duration.ofMillis(lie ? 9100 : 8900), 100);
          script.open().list("/d", 999, "e");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplyThatASilentOwnersMachineTakesIsNoHeartbeat(boolean isSeen) {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          Peer owner = ownEphemeral(script);
          int first = owner.send(Step.create("/a", null, Step.PERSISTENT));
          owner.send(Step.create("/b", null, Step.PERSISTENT));
          script.work(3, 100);
          if (isSeen) {
            owner.answer(first, 200, new CreateResponse("/a"));
          } else {
            owner.missesAnswer(first);
          }
          script.work(lie ? 7 : 5, 300);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void theReplyToItsLastCallIsNoHeartbeat() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          Peer owner = ownEphemeral(script);
          int first = owner.send(Step.create("/a", null, Step.PERSISTENT));
          int last = owner.send(Step.create("/b", null, Step.PERSISTENT));
          owner.missesAnswer(first);
          script.work(4, 100);
          owner.missesAnswer(last);
          script.work(lie ? 6 : 4, 300);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void onlyItsEventShowsThatAnEphemeralStayedTooLong() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.undisturbed();
          ownEphemeral(script);
          Peer watcher = script.open();
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/d/e", false))), 2);
          script.work(lie ? 10 : 8, 100);
          watcher.hears(EventType.DELETED, "/d/e", 999);
        });
  }

  @Test
  void theCleanupClockStopsOnlyWhileNothingCommits() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.work(4, 100);
          if (lie) {
            script.work(20, 200);
          } else {
            script.pass(Duration.ofSeconds(20));
          }
          script.work(4, 500);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void commitsOfUnderASecondExcuseNoLateCleanupUnlessSomethingIsDown() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          Peer busy = script.open();
          script.beginSlowDisks();
          if (!lie) {
            script.beginFault(0);
          }
          for (long zxid = 100; zxid < 120; zxid++) {
            script.pass(Duration.ofMillis(800));
            busy.create("/busy-" + zxid, null, zxid);
          }
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aPartialOutageExcusesItsOwnTimeAndNoMore() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.work(3, 100);
          script.beginOutage("partial");
          script.work(8, 200);
          script.endOutage("partial");
          script.work(5, 300);
          // T + 5 s is nine seconds, and eight have passed outside the outage.
          script.work(Duration.ofMillis(lie ? 1_100 : 900), 400);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void timeInTwoOutagesIsExcusedOnce() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.work(3, 100);
          script.beginOutage("first");
          script.work(2, 200);
          script.beginOutage("second");
          script.work(1, 300);
          script.endOutage("first");
          script.work(2, 400);
          script.endOutage("second");
          script.work(Duration.ofMillis(lie ? 6_100 : 5_900), 500);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aFaultThatIsNoOutageDoesNotStopTheCleanupClock() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          ownEphemeral(script);
          script.work(3, 100);
          script.beginFault(Entry.FaultBegan.UNTIL_IT_ENDS);
          script.work(lie ? 7 : 5, 200);
          script.endFault();
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aGapThatNoFaultOfTheStoreCausedStopsNoClock() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.undisturbed();
          ownEphemeral(script);
          script.beginFault(0, lie ? Reach.NOTHING : Reach.STORE);
          script.pass(Duration.ofSeconds(10));
          script.endFault();
          script.work(1, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aFaultOfOneServerStopsTheClockOnlyIfThereIsNoOther() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.undisturbed();
          ownEphemeral(script);
          if (lie) {
            script.openAt("other").create("/other", "c", 3);
          }
          script.beginFault(0, Reach.servers(List.of(Script.SERVER)));
          script.pass(Duration.ofSeconds(10));
          script.endFault();
          script.work(1, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void serversStayHungLongAfterTheStoreIsBack() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.undisturbed();
          ownEphemeral(script);
          script.beginFault(0, Reach.STORE);
          script.pass(Duration.ofSeconds(lie ? 1 : 20));
          script.endFault();
          script.pass(Duration.ofSeconds(lie ? 20 : 1));
          script.work(1, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aStoreHangsForAsLongAsOneNodeIsDown() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> hangDuring(script, lie ? Reach.ONE_STORE_NODE : Reach.STORE));
  }

  @Test
  void itMayIfAnotherHasOnlyJustComeBack() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.beginFault(0, Reach.ONE_STORE_NODE);
          script.endFault();
          script.pass(Duration.ofSeconds(lie ? 4 : 2));
          hangDuring(script, Reach.ONE_STORE_NODE);
        });
  }

  private static void hangDuring(Script script, Reach reach) {
    script.undisturbed();
    ownEphemeral(script);
    script.beginFault(0, reach);
    script.pass(Duration.ofSeconds(13));
    script.open().list("/d", 999, "e");
  }

  @Test
  void aSessionAgesAtTheEdgesOfAnOutage() {
    assertCaught(
        NO_EARLY_EXPIRY,
        (script, lie) -> {
          Peer client = script.open();
          script.beginOutage("partial");
          script.pass(Duration.ofSeconds(5));
          script.endOutage("partial");
          script.pass(Duration.ofMillis(lie ? 3_300 : 4_000));
          client.isToldExpired();
        });
  }

  @Test
  void aStoreMayTakeLongerToRestartOnSlowDisks() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.undisturbed();
          ownEphemeral(script);
          if (!lie) {
            script.beginSlowDisks();
          }
          script.beginFault(0, Reach.STORE);
          script.endFault();
          script.pass(Duration.ofSeconds(14));
          script.work(1, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void aRestartGetsOnlyTheTimeThatItsSyncsNeed() {
    for (Reach milder : List.of(Reach.NOTHING, Reach.slowDisks(Duration.ofMillis(70)))) {
      assertCaught(
          PROMPT_CLEANUP,
          (script, lie) -> {
            script.undisturbed();
            ownEphemeral(script);
            script.beginSlowing(lie ? milder : Reach.slowDisks(Duration.ofMillis(500)));
            script.beginFault(0, Reach.STORE);
            script.endFault();
            script.pass(Duration.ofSeconds(15));
            script.work(1, 100);
            script.open().list("/d", 999, "e");
          });
    }
  }

  @Test
  void onlyACutBetweenAClientAndItsServerHoldsUpItsLastFrame() {
    for (Reach other :
        List.of(
            Reach.STORE,
            Reach.servers(List.of(Script.SERVER)),
            new Reach(false, List.of("other"), true))) {
      assertCaught(
          PROMPT_CLEANUP,
          (script, lie) -> {
            Peer owner = ownEphemeral(script);
            script.beginFault(
                Entry.FaultBegan.UNTIL_IT_ENDS,
                lie ? other : new Reach(false, List.of(Script.SERVER), true));
            owner.send(Step.read(OpCode.EXISTS, "/d", false));
            script.work(3, 100);
            script.endFault();
            script.work(8, 200);
            script.open().list("/d", 999, "e");
          });
    }
  }

  @Test
  void aFrameThatWasAnsweredWasNotHeldUp() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          script.beginFault(Duration.ofSeconds(10).toNanos(), Reach.EVERYTHING);
          Peer owner = ownEphemeral(script);
          if (!lie) {
            owner.send(Step.read(OpCode.EXISTS, "/d", false));
          }
          script.work(10, 100);
          script.open().list("/d", 999, "e");
        });
  }

  @Test
  void anEphemeralOutlivesACleanClose() {
    assertCaught(
        PROMPT_CLEANUP,
        (script, lie) -> {
          Peer owner = ownEphemeral(script);
          owner.answer(owner.send(Request.CLOSE), 4);
          script.open().list("/d", 5, lie ? new String[] {"e"} : new String[0]);
        });
  }

  @Test
  void aSessionResumesAfterItWasToldThatItHadExpired() {
    assertCaught(
        FINAL,
        (script, lie) -> {
          Peer owner = script.open();
          script.pass(Duration.ofSeconds(5));
          owner.isToldExpired();
          if (lie) {
            owner.reconnect(0);
          }
        });
  }

  @Test
  void aSessionReadsAfterItsEphemeralsHaveGone() {
    assertCaught(
        FINAL,
        (script, lie) -> {
          Peer owner = ownEphemeral(script);
          script.pass(Duration.ofSeconds(5));
          Peer other = script.open();
          other.list("/d", 9);
          (lie ? owner : other).miss("/x", 9);
        });
  }

  @Test
  void twoSessionsHoldALock() {
    assertCaught(
        LOCK_EXCLUSION,
        (script, lie) -> {
          Step join = Step.create("/d/lock-", "a", Step.EPHEMERAL | Step.SEQUENTIAL);
          Peer first = script.open();
          first.create("/d", "b", 1);
          first.create(join, "/d/lock-0000000000", 2);
          first.list("/d", 2, "lock-0000000000");
          Peer second = script.open();
          second.create(join, "/d/lock-0000000001", 3);
          script.pass(Duration.ofSeconds(lie ? 3 : 5));
          second.list("/d", 5, "lock-0000000001");
        });
  }

  @Test
  void aClientIsNotServedOnceTheFaultsHaveStopped() {
    assertCaught(
        RECOVERY,
        (script, lie) -> {
          Peer client = script.open();
          script.calm();
          script.pass(Duration.ofSeconds(lie ? 31 : 29));
          client.create("/n", "a", 1);
        });
  }

  private static Peer ownEphemeral(Script script) {
    Peer owner = script.open();
    owner.create("/d", "a", 1);
    owner.create(Step.create("/d/e", "b", Step.EPHEMERAL), "/d/e", 2);
    return owner;
  }
}
