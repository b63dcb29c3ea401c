package io.signalbox.history;

import static io.signalbox.history.Script.stat;
import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.EVENT_FIRST;
import static io.signalbox.history.check.Promise.ORDERED;
import static io.signalbox.history.check.Promise.RESUMABLE;
import static io.signalbox.protocol.EventType.CREATED;
import static io.signalbox.protocol.EventType.DATA_CHANGED;
import static io.signalbox.protocol.EventType.DELETED;

import io.signalbox.history.Script.Peer;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchPromisesTest {
  @Test
  void repliesOvertakeEachOther() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer a = script.open();
          int first = a.send(Step.read(OpCode.SYNC, "/n", false));
          int second = a.send(Step.read(OpCode.SYNC, "/n", false));
          a.answer(lie ? second : first, 1);
          a.answer(lie ? first : second, 1);
        });
  }

  @Test
  void aRecursiveWatchLosesAChangeWhileAway() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = script.open();
          Peer writer = script.open();
          writer.create("/n", "a", 1);
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/n", true))), 1);
          writer.create("/n/x", "b", 2);
          watcher.hears(CREATED, "/n/x", 2);
          writer.create("/n/y", "c", 3);
          watcher.reconnect(1);
          watcher.hears(CREATED, "/n/x", 2);
          if (!lie) {
            watcher.hears(CREATED, "/n/y", 3);
          }
          watcher.miss("/other", 3);
        });
  }

  @Test
  void aPersistentWatchIsToldTwiceOnOneConnection() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer watcher = script.open();
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/n", false))), 1);
          script.open().create("/n", "a", 2);
          watcher.hears(CREATED, "/n", 2);
          if (!lie) {
            watcher.reconnect(1);
          }
          watcher.hears(CREATED, "/n", 2);
        });
  }

  @Test
  void anUnansweredMultiIsToldMoreOftenThanItHasSteps() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer watcher = script.open();
          Peer writer = script.open();
          writer.create("/n", "a", 1);
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/n", false))), 1);
          writer.send(
              Request.multi(
                  List.of(
                      Step.create("/n/x", "b", Step.PERSISTENT),
                      Step.create("/n/s-", "c", Step.SEQUENTIAL))));
          for (int times = lie ? 3 : 2; times > 0; times--) {
            watcher.hears(EventType.CHILDREN_CHANGED, "/n", 2);
          }
          watcher.read("/n/x", 2, "b", stat(2, 2, 0));
        });
  }

  @Test
  void aRemovedWatchFires() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          Peer watcher = script.open();
          PersistentWatch watch = new PersistentWatch("/n", false);
          watcher.answer(watcher.send(Step.addWatch(watch)), 1);
          watcher.answer(watcher.send(Step.removeWatch(watch)), 1);
          script.open().create("/n", "a", 2);
          if (lie) {
            watcher.hears(CREATED, "/n", 2);
          }
        });
  }

  @Test
  void eventsOvertakeEachOther() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer watcher = script.open();
          watcher.watchMissing("/x", 1);
          watcher.watchMissing("/y", 1);
          Peer writer = script.open();
          writer.create("/x", "a", 2);
          writer.create("/y", "b", 3);
          watcher.hears(CREATED, lie ? "/y" : "/x", lie ? 3 : 2);
          watcher.hears(CREATED, lie ? "/x" : "/y", lie ? 2 : 3);
        });
  }

  @Test
  void aReadShowsAChangeBeforeItsEvent() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          Peer watcher = script.open();
          watcher.watchMissing("/n", 1);
          script.open().create("/n", "a", 2);
          if (lie) {
            watcher.read("/n", 2, "a", stat(2, 2, 0));
          }
          watcher.hears(CREATED, "/n", 2);
          watcher.read("/n", 2, "a", stat(2, 2, 0));
        });
  }

  @Test
  void anIdleSessionNeverHearsItsEvent() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          Peer watcher = script.open();
          watcher.watchMissing("/n", 1);
          script.open().create("/n", "a", 2);
          if (!lie) {
            watcher.hears(CREATED, "/n", 2);
          }
          script.work(6, 100);
          watcher.ping();
        });
  }

  @Test
  void faultsFromOutsideExcuseALateEventNoLongerThanTheyFreezeANode() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          script.beginFault(Duration.ofSeconds(10).toNanos(), Reach.EVERYTHING);
          Peer watcher = script.open();
          watcher.watchMissing("/n", 1);
          script.open().create("/n", "a", 2);
          script.work(lie ? 16 : 14, 100);
          watcher.ping();
        });
  }

  @Test
  void aCreateThenDeleteWhileAwayIsLost() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = awayDuringCreateThenDelete(script);
          if (!lie) {
            watcher.hears(CREATED, "/n", 2);
          }
          watcher.miss("/n", 3);
        });
  }

  @Test
  void aCreateThenDeleteWhileAwayIsToldAsItsSecondHalf() {
    assertCaught(
        RESUMABLE,
        (script, lie) ->
            awayDuringCreateThenDelete(script).hears(lie ? DELETED : CREATED, "/n", lie ? 3 : 2));
  }

  @Test
  void anEventIsRepeatedOnTheWire() {
    for (ClientKind kind : List.of(ClientKind.JAVA, ClientKind.GO)) {
      assertCaught(
          RESUMABLE,
          (script, lie) -> {
            Peer watcher = heardThenReconnected(script, kind);
            if (lie) {
              watcher.hears(CREATED, "/n", 2);
            }
          });
    }
  }

  @Test
  void aListInPiecesExcusesNoEventOfAWatchThatItDoesNotName() {
    for (String stray : List.of("/n", "/never")) {
      assertCaught(
          RESUMABLE,
          (script, lie) -> {
            Peer watcher = heardThenReconnected(script, ClientKind.GO);
            script.open().create("/never", "a", 3);
            watcher.listWatches(1, "/x");
            watcher.listWatches(1, "/y");
            if (lie) {
              watcher.hears(CREATED, stray, stray.equals("/n") ? 2 : 3);
            }
          });
    }
  }

  @Test
  void onlyGosListMayBeAnsweredOutOfTurn() {
    assertCaught(
        ORDERED,
        (script, lie) ->
            heardThenReconnected(script, lie ? ClientKind.JAVA : ClientKind.GO)
                .listWatchesPastARead("/n", 2, "a", stat(2, 2, 0)));
  }

  @Test
  void aSpentWatchMayFireAgainOnlyAfterATimeoutOfRequestsWithoutAList() {
    assertCaught(
        RESUMABLE, (script, lie) -> askWithoutAList(script, ClientKind.GO, lie ? 3 : 4, 1));
    assertCaught(
        RESUMABLE,
        (script, lie) -> askWithoutAList(script, lie ? ClientKind.JAVA : ClientKind.GO, 4, 1));
    assertCaught(
        RESUMABLE, (script, lie) -> askWithoutAList(script, ClientKind.GO, 4, lie ? 2 : 1));
  }

  @Test
  void exceptToNodeOnceItHasAskedAheadOfItsList() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> askWithoutAList(script, lie ? ClientKind.GO : ClientKind.NODE, 1, 1));
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = heardThenReconnected(script, ClientKind.NODE);
          if (lie) {
            watcher.listWatches(1);
          }
          watcher.send(Step.read(OpCode.EXISTS, "/other", false));
          watcher.hears(CREATED, "/n", 2);
        });
  }

  @Test
  void andNotJustBefore() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = heardThenReconnected(script, ClientKind.GO);
          script.pass(Duration.ofMillis(lie ? 3_900 : 4_000));
          watcher.hears(CREATED, "/n", 2);
        });
  }

  @Test
  void aRemovedPersistentWatchMayThenFireOnceForEachChangeAndInOrder() {
    assertCaught(ORDERED, (script, lie) -> fireARemovedWatch(script, 3, lie ? 3 : 4));
    assertCaught(ORDERED, (script, lie) -> fireARemovedWatch(script, lie ? 4 : 3, lie ? 3 : 4));
  }

  private static void fireARemovedWatch(Script script, long firstZxid, long secondZxid) {
    Peer watcher = script.open(ClientKind.GO);
    PersistentWatch watch = new PersistentWatch("/n", false);
    watcher.create("/n", "a", 1);
    watcher.answer(watcher.send(Step.addWatch(watch)), 1);
    watcher.answer(watcher.send(Step.removeWatch(watch)), 1);
    Peer writer = script.open();
    writer.write("/n", "b", stat(1, 3, 1));
    writer.write("/n", "c", stat(1, 4, 2));
    watcher.reconnect(1);
    script.pass(Duration.ofSeconds(4));
    watcher.hears(DATA_CHANGED, "/n", firstZxid);
    watcher.hears(DATA_CHANGED, "/n", secondZxid);
  }

  private static void askWithoutAList(Script script, ClientKind kind, int seconds, int repeats) {
    Peer watcher = heardThenReconnected(script, kind);
    for (int second = 0; second < seconds; second++) {
      script.pass(Duration.ofSeconds(1));
      watcher.send(Step.read(OpCode.EXISTS, "/other", false));
    }
    for (int i = 0; i < repeats; i++) {
      watcher.hears(CREATED, "/n", 2);
    }
  }

  @Test
  void aPersistentWatchGetsAgainWhatItsHandshakeHasConfirmed() {
    assertCaught(
        ORDERED,
        (script, lie) -> {
          Peer watcher = script.open();
          watcher.create("/d", "a", 1);
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/n", false))), 1);
          script.open().create("/n", "b", 2);
          watcher.hears(CREATED, "/n", 2);
          watcher.reconnect(lie ? 2 : 1);
          watcher.hears(CREATED, "/n", 2);
        });
  }

  @Test
  void theOfficialClientHearsAnEventAgainOnlyIfItStillListsTheWatch() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = heardThenReconnected(script, ClientKind.OFFICIAL);
          watcher.listWatches(1, lie ? "/other" : "/n");
          watcher.hears(CREATED, "/n", 2);
        });
  }

  @Test
  void anOldEventFiresANewWatch() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          Peer watcher = heardThenReconnected(script, ClientKind.GO);
          Peer writer = script.open();
          writer.delete("/n", 3);
          watcher.watchMissing("/n", 3);
          writer.create("/n", "b", 4);
          watcher.hears(CREATED, "/n", lie ? 2 : 4);
        });
  }

  @Test
  void onlyKazooForgetsItsWatches() {
    assertCaught(
        RESUMABLE,
        (script, lie) -> {
          Peer watcher = script.open(lie ? ClientKind.GO : ClientKind.KAZOO);
          watcher.watchMissing("/n", 1);
          script.open().create("/n", "a", 2);
          watcher.reconnect(1);
          watcher.read("/n", 2, "a", stat(2, 2, 0));
        });
  }

  private static Peer awayDuringCreateThenDelete(Script script) {
    Peer watcher = script.open();
    watcher.watchMissing("/n", 1);
    Peer writer = script.open();
    writer.create("/n", "a", 2);
    writer.delete("/n", 3);
    watcher.reconnect(1);
    watcher.listWatches(1, "/n");
    return watcher;
  }

  private static Peer heardThenReconnected(Script script, ClientKind kind) {
    Peer watcher = script.open(kind);
    watcher.watchMissing("/n", 1);
    script.open().create("/n", "a", 2);
    watcher.hears(CREATED, "/n", 2);
    watcher.reconnect(1);
    return watcher;
  }
}
