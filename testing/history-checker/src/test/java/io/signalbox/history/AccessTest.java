package io.signalbox.history;

import static io.signalbox.history.Script.set;
import static io.signalbox.history.Script.stat;
import static io.signalbox.history.Twins.assertCaught;
import static io.signalbox.history.check.Promise.ACCESS;
import static io.signalbox.history.check.Promise.EVENT_FIRST;

import io.signalbox.history.Script.Peer;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;

class AccessTest {
  @Test
  void aStrangerWrites() {
    assertCaughtWhileItIsAnns(
        (client, lie) -> {
          client.logIn(lie ? "bob" : "ann");
          client.write("/a", "x", stat(1, 3, 1));
        });
  }

  @Test
  void aStrangerCreatesAChild() {
    assertCaughtWhileItIsAnns(
        (client, lie) -> {
          client.logIn(lie ? "bob" : "ann");
          client.create("/a/b", "x", 3);
        });
  }

  @Test
  void aLoginOutlivesItsConnection() {
    assertCaughtWhileItIsAnns(
        (client, lie) -> {
          client.logIn("ann");
          client.reconnect(2);
          if (lie) {
            client.read("/a", 2, "a", stat(1, 1, 0));
          } else {
            client.isRefused(Step.read(OpCode.GET_DATA, "/a", false), 2, ErrorCode.NO_AUTH);
          }
        });
  }

  @Test
  void theOwnerIsRefused() {
    assertCaughtWhileItIsAnns(
        (client, lie) -> {
          client.logIn(lie ? "ann" : "bob");
          client.isRefused(set("/a", "x"), 3, ErrorCode.NO_AUTH);
        });
  }

  @Test
  void onlyAnAclThatNobodySawExcusesAStranger() {
    assertCaught(
        ACCESS,
        (script, lie) -> {
          Peer admin = script.open();
          admin.create("/a", "a", 1);
          admin.reserve("/a", "ann", 2, 1);
          script.open().send(Step.reserve("/a", null));
          script.open().write("/a", "x", stat(1, 4, 1));
          admin.reserve("/a", "bob", 5, lie ? 2 : 3);
        });
  }

  @Test
  void aStrangerIsToldOfAChange() {
    assertCaught(ACCESS, (script, lie) -> watchAnnsWrite(script, lie ? "bob" : "ann", true));
  }

  @Test
  void aStrangerIsToldOfACleanup() {
    assertCaught(
        ACCESS,
        (script, lie) -> {
          Peer ann = script.open();
          ann.logIn("ann");
          ann.create("/a", "a", 1);
          script.open().create(Step.create("/a/e", "e", Step.EPHEMERAL), "/a/e", 2);
          ann.answer(
              ann.send(Step.reserve("/a", "ann")), 3, new Stat(1, 1, 0, 0, 0, 1, 1, 0, 1, 1, 2));
          Peer watcher = script.open();
          watcher.logIn(lie ? "bob" : "ann");
          watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/a", false))), 3);
          ann.list("/a", 3, "e");
          script.pass(Duration.ofSeconds(5));
          watcher.hears(EventType.CHILDREN_CHANGED, "/a", 4);
          ann.list("/a", 4);
          ann.answer(
              ann.send(Step.reserve("/a", null)), 9, new Stat(1, 1, 0, 0, 0, 2, 2, 0, 1, 0, 4));
        });
  }

  @Test
  void onlyAStrangerMayMissAChange() {
    assertCaught(EVENT_FIRST, (script, lie) -> watchAnnsWrite(script, lie ? "ann" : "bob", false));
  }

  /** The record does not show whether the cleanup came before a login or after it. */
  @Test
  void soMayOneThatLoggedInWhileACleanupWasUnseen() {
    assertCaught(EVENT_FIRST, (script, lie) -> missACleanup(script, lie ? "ann" : "bob"));
  }

  @Test
  void butNotIfAnyStatPutsTheCleanupAfterTheLogin() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          missACleanup(script, "bob")
              .read("/a", 8, "a", new Stat(1, 1, 0, 0, 0, 2, 1, 0, 1, 0, lie ? 7 : 5));
        });
  }

  private static Peer missACleanup(Script script, String firstUser) {
    Peer ann = script.open();
    ann.create("/a", "a", 1);
    script.open().create(Step.create("/a/e", "e", Step.EPHEMERAL), "/a/e", 2);
    ann.answer(ann.send(Step.reserve("/a", "ann")), 3, new Stat(1, 1, 0, 0, 0, 1, 1, 0, 1, 1, 2));
    ann.logIn(firstUser);
    ann.answer(ann.send(Step.addWatch(new PersistentWatch("/a", false))), 3);
    ann.read("/a/e", 4, "e", new Stat(2, 2, 0, 0, 0, 0, 0, 2, 1, 0, 2));
    script.pass(Duration.ofSeconds(5));
    ann.logIn("ann");
    ann.miss("/b", 6);
    ann.list("/a", 7);
    return ann;
  }

  @Test
  void anAclInDoubtExcusesAMissedChangeOnlyIfItIsAnothers() {
    assertCaught(
        EVENT_FIRST,
        (script, lie) -> {
          Peer ann = script.open();
          ann.logIn("ann");
          ann.create("/a", "a", 1);
          ann.reserve("/a", "ann", 2, 1);
          ann.answer(ann.send(Step.addWatch(new PersistentWatch("/a", false))), 2);
          script.open().send(Step.reserve("/a", lie ? null : "bob"));
          script.open().write("/a", "x", stat(1, 4, 1));
          ann.miss("/b", 4);
        });
  }

  private static void watchAnnsWrite(Script script, String user, boolean isTold) {
    Peer ann = script.open();
    ann.logIn("ann");
    ann.create("/a", "a", 1);
    ann.reserve("/a", "ann", 2, 1);
    Peer watcher = script.open();
    watcher.logIn(user);
    watcher.answer(watcher.send(Step.addWatch(new PersistentWatch("/a", false))), 2);
    ann.write("/a", "x", stat(1, 3, 1));
    if (isTold) {
      watcher.hears(EventType.DATA_CHANGED, "/a", 3);
    }
    watcher.miss("/b", 3);
    ann.reserve("/a", null, 9, 2);
  }

  private static void assertCaughtWhileItIsAnns(BiConsumer<Peer, Boolean> story) {
    assertCaught(
        ACCESS,
        (script, lie) -> {
          Peer admin = script.open();
          admin.create("/a", "a", 1);
          admin.reserve("/a", "ann", 2, 1);
          story.accept(script.open(), lie);
          admin.reserve("/a", null, 9, 2);
        });
  }
}
