package io.signalbox.system.promises;

import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/**
 * Races in which one client writes the same node again as soon as it is answered, which is what
 * makes a server read ahead, while others change what that write relies on. Every check holds under
 * faults too.
 */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
enum Race {
  SETS_AND_AN_ACL((racers, top) -> flipAcl(racers, top, false)),
  CREATES_AND_AN_ACL((racers, top) -> flipAcl(racers, top, true)),
  SETS_AND_NEW_WATCHES((racers, top) -> watch(racers, top, false)),
  CREATES_AND_NEW_WATCHES((racers, top) -> watch(racers, top, true)),
  VERSIONS_AND_READS(Race::versions),
  A_DELETE_AND_A_CHILD(Race::deleteParent),
  SETS_AND_THE_END_OF_THEIR_SESSION(Race::endSession),
  LARGE_VALUES(Race::largeValues),
  MOVES_AND_A_COUNT(Race::count);

  private static final List<ACL> READ_ONLY =
      Collections.singletonList(
          new ACL(ZooDefs.Perms.READ | ZooDefs.Perms.ADMIN, ZooDefs.Ids.ANYONE_ID_UNSAFE));

  private static final int WRITES_OF_A_NODE = 8;

  @SuppressWarnings("ImmutableEnumChecker") // None has any state.
  private final Rules rules;

  private interface Rules {
    void run(Racers racers, String top) throws Exception;
  }

  Race(Rules rules) {
    this.rules = rules;
  }

  /** Below a new node. */
  void run(Racers racers) throws Exception {
    racers.changePlaces();
    String top =
        racers.client(0).create("/race-", null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL);
    rules.run(racers, top);
  }

  /** A node that one client sets, or below which it creates and deletes one child in turn. */
  private static final class Target {
    final String path;
    final boolean isParent;
    private boolean hasChild;

    Target(String path, boolean isParent) {
      this.path = path;
      this.isParent = isParent;
    }

    void change(ZooKeeper client) throws Exception {
      if (!isParent) {
        client.setData(path, new byte[1], -1);
      } else if (hasChild) {
        client.delete(path + "/child", -1);
      } else {
        create(client, path + "/child");
      }
      hasChild = !hasChild;
    }

    int changes(Stat stat) {
      return isParent ? stat.getCversion() : stat.getVersion();
    }
  }

  private interface TargetedMove {
    void make(ZooKeeper client, Target target) throws Exception;
  }

  /**
   * The writer keeps going on to a new node, and two others each meddle once with the newest. Only
   * a first watch subscribes, and a server reads ahead only for a node that is not contended.
   */
  private static void onNewNodes(
      Racers racers, String top, boolean isParent, TargetedMove write, TargetedMove meddle)
      throws Exception {
    AtomicInteger newest = new AtomicInteger(-1);
    Set<Integer> taken = ConcurrentHashMap.newKeySet();
    Racers.Move meddling =
        client -> {
          Racers.pause();
          int number = newest.get();
          if (number >= 0 && taken.add(number)) {
            meddle.make(client, new Target(top + "/" + number, isParent));
          }
        };
    racers.race(
        writer -> {
          Target target = new Target(create(writer, top + "/" + (newest.get() + 1)), isParent);
          write.make(writer, target);
          newest.incrementAndGet();
          for (int i = 0; i < WRITES_OF_A_NODE; i++) {
            write.make(writer, target);
          }
        },
        meddling,
        meddling);
  }

  private static void flipAcl(Racers racers, String top, boolean isParent) throws Exception {
    Set<String> reopened = ConcurrentHashMap.newKeySet();
    onNewNodes(
        racers,
        top,
        isParent,
        (writer, target) -> {
          boolean isOpenForGood = reopened.contains(target.path);
          try {
            target.change(writer);
          } catch (KeeperException.NoAuthException _) {
            assertThat(isOpenForGood).as("refused by an old ACL").isFalse();
          }
        },
        (owner, target) -> {
          Stat closed = owner.setACL(target.path, READ_ONLY, -1);
          Racers.pause();
          assertThat(owner.exists(target.path, false)).as("while read-only").isEqualTo(closed);
          owner.setACL(target.path, OPEN_ACL_UNSAFE, -1);
          reopened.add(target.path);
        });
  }

  private static void watch(Racers racers, String top, boolean isParent) throws Exception {
    onNewNodes(racers, top, isParent, (writer, target) -> target.change(writer), Race::watchOnce);
  }

  private static void watchOnce(ZooKeeper client, Target target) throws Exception {
    AtomicInteger events = new AtomicInteger();
    Watcher watcher = it -> events.addAndGet(it.getType() == Watcher.Event.EventType.None ? 0 : 1);
    boolean isOneShot = ThreadLocalRandom.current().nextBoolean();
    Stat first = new Stat();
    if (!isOneShot) {
      AddWatchMode[] modes = AddWatchMode.values();
      client.addWatch(
          target.path, watcher, modes[ThreadLocalRandom.current().nextInt(modes.length)]);
      client.getData(target.path, false, first);
    } else if (target.isParent) {
      client.getChildren(target.path, watcher, first);
    } else {
      client.getData(target.path, watcher, first);
    }
    for (int look = 0; look < 3; look++) {
      // A callback runs on the thread of the events, and in their order.
      record Seen(int code, Stat stat, int events) {}
      CompletableFuture<Seen> answer = new CompletableFuture<>();
      client.exists(
          target.path,
          false,
          (code, _, _, stat) -> answer.complete(new Seen(code, stat, events.get())),
          null);
      Seen seen = answer.join();
      requireOk(seen.code);
      int changes = target.changes(seen.stat) - target.changes(first);
      if (isOneShot) {
        assertThat(seen.events).as("events of %s", target.path).isEqualTo(Math.min(1, changes));
      } else {
        assertThat(seen.events).as("events of %s", target.path).isGreaterThanOrEqualTo(changes);
      }
    }
    if (!isOneShot) {
      client.removeAllWatches(target.path, Watcher.WatcherType.Any, false);
    }
  }

  private static void versions(Racers racers, String top) throws Exception {
    AtomicInteger newest = new AtomicInteger();
    Set<Integer> given = ConcurrentHashMap.newKeySet();
    Racers.Move read =
        client -> {
          int known = newest.get();
          int version = client.exists(top, false).getVersion();
          assertThat(version).as("a read's version").isGreaterThanOrEqualTo(known);
          newest.accumulateAndGet(version, Math::max);
        };
    racers.race(
        client -> {
          int known = newest.get();
          int version = client.setData(top, new byte[1], -1).getVersion();
          assertThat(version).isGreaterThan(known);
          assertThat(given.add(version)).as("version %d is new", version).isTrue();
          newest.accumulateAndGet(version, Math::max);
        },
        client -> {
          int known = newest.get();
          try {
            int version = client.setData(top, new byte[2], known).getVersion();
            assertThat(version).isEqualTo(known + 1);
            assertThat(given.add(version)).as("version %d is new", version).isTrue();
            newest.accumulateAndGet(version, Math::max);
          } catch (KeeperException.BadVersionException _) {
            newest.accumulateAndGet(known + 1, Math::max);
          }
        },
        read,
        read);
  }

  private static void deleteParent(Racers racers, String top) throws Exception {
    Target target = new Target(top, true);
    String parent = top + "/child";
    AtomicLong visits = new AtomicLong();
    racers.race(
        client -> {
          long before = visits.get();
          try {
            target.change(client);
          } catch (KeeperException.NotEmptyException _) {
            assertThat(before % 2 == 1 || visits.get() != before).as("it had a child").isTrue();
          }
        },
        client -> {
          Racers.pause();
          visits.incrementAndGet();
          Stat made = new Stat();
          try {
            client.create(parent + "/x", null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, made);
          } catch (KeeperException.NoNodeException _) {
            visits.incrementAndGet();
            return;
          }
          assertThat(client.exists(parent, false))
              .returns(made.getCzxid(), Stat::getPzxid)
              .returns(1, Stat::getNumChildren);
          client.delete(parent + "/x", -1);
          visits.incrementAndGet();
        });
  }

  /** Another connection takes the session over and closes it. Its lock shows when it ended. */
  private static void endSession(Racers racers, String top) throws Exception {
    try (var doomed = new ZooKeeper(racers.anyServer(), Racers.TIMEOUT_MILLIS, _ -> {})) {
      doomed.create(top + "/lock", null, OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
      racers.race(
          _ -> {
            try {
              doomed.setData(top, new byte[1], -1);
            } catch (KeeperException failure) {
              assertThat(failure).matches(Racers::isLoss);
            }
          },
          _ -> {
            Thread.sleep(20);
            long id = doomed.getSessionId();
            byte[] password = doomed.getSessionPasswd();
            try (var taker =
                new ZooKeeper(racers.anyServer(), Racers.TIMEOUT_MILLIS, _ -> {}, id, password)) {
              taker.exists(top, false);
            } catch (KeeperException failure) {
              assertThat(failure).matches(Racers::isLoss);
            }
          });
      Stat last = racers.client(0).exists(top, false);
      assertThat(last)
          .matches(it -> it.getNumChildren() == 1 || it.getMzxid() < it.getPzxid(), "set in time");
    }
  }

  private static void largeValues(Racers racers, String top) throws Exception {
    racers.client(0).setData(top, noise(0), -1);
    AtomicLong newest = new AtomicLong();
    Racers.Move read =
        client -> {
          long known = newest.get();
          record Got(int code, byte[] data) {}
          List<CompletableFuture<Got>> answers = new ArrayList<>();
          for (int i = ThreadLocalRandom.current().nextInt(4); i >= 0; i--) {
            CompletableFuture<Got> answer = new CompletableFuture<>();
            client.getData(
                top, false, (code, _, _, data, _) -> answer.complete(new Got(code, data)), null);
            answers.add(answer);
          }
          for (CompletableFuture<Got> answer : answers) {
            Got got = answer.join();
            requireOk(got.code);
            long number = ByteBuffer.wrap(got.data).getLong();
            assertThat(number).isGreaterThanOrEqualTo(known);
            assertThat(Arrays.mismatch(got.data, noise(number))).as("wrong at").isNegative();
          }
          Racers.pause();
        };
    racers.race(
        client -> {
          long number = newest.get() + ThreadLocalRandom.current().nextInt(1, 1000);
          client.setData(top, noise(number), -1);
          newest.set(number);
        },
        read,
        read);
    racers.client(0).delete(top, -1);
  }

  /** Up to a megabyte, which begins with the number that it all follows from. */
  private static byte[] noise(long number) {
    SplittableRandom random = new SplittableRandom(number);
    byte[] bytes = new byte[Long.BYTES + random.nextInt(1_000_000 >> random.nextInt(6))];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes).putLong(number).array();
  }

  /** One node moves between two levels, which a count reads in different trips. */
  private static void count(Racers racers, String top) throws Exception {
    List<String> places = Arrays.asList(top + "/moved", top + "/é/b/c/moved");
    for (String path : List.of("/moved", "/é", "/é/b", "/é/b/c")) {
      create(racers.client(0), top + path);
    }
    Racers.Move counting = client -> assertThat(client.getAllChildrenNumber(top)).isEqualTo(4);
    racers.race(
        client -> {
          client.multi(
              List.of(
                  Op.delete(places.get(0), -1),
                  Op.create(places.get(1), null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT)));
          Collections.reverse(places);
        },
        counting,
        counting);
  }

  private static String create(ZooKeeper client, String path) throws Exception {
    return client.create(path, null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  private static void requireOk(int code) throws KeeperException {
    if (code != 0) {
      throw KeeperException.create(KeeperException.Code.get(code));
    }
  }
}
