package io.signalbox.bench.survey;

import static io.signalbox.bench.survey.Crew.PATIENCE_SECONDS;
import static io.signalbox.bench.survey.Crew.SMALL;
import static io.signalbox.bench.survey.Crew.value;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooKeeper;

/** Workloads that watch, and locks, which wait by watching. */
record Watches(Crew crew) {
  Round fired(int bytes, int depth) throws Exception {
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    return (client, round) -> {
      String prefix =
          client.zk.create(client.child(round), new byte[0], OPEN_ACL_UNSAFE, PERSISTENT) + "/";
      Semaphore heard = new Semaphore(0);
      Watcher watcher =
          event -> {
            crew.check(
                event.getType() == EventType.NodeCreated && event.getPath().startsWith(prefix));
            heard.release();
          };
      crew.pipeline(
          depth,
          (index, isRight) ->
              client.zk.exists(
                  prefix + index,
                  watcher,
                  (code, _, _, _) -> isRight.accept(code == Code.NONODE.intValue()),
                  null));
      crew.createAll(client.zk, index -> prefix + index, depth, bytes, OPEN_ACL_UNSAFE);
      crew.check(heard.tryAcquire(depth, PATIENCE_SECONDS, SECONDS));
      return depth;
    };
  }

  /** The removal throws if the server has no such watch. */
  Round added() {
    return (client, round) -> {
      client.zk.addWatch(client.child(round), _ -> {}, AddWatchMode.PERSISTENT);
      client.zk.removeAllWatches(client.child(round), Watcher.WatcherType.Any, false);
      return 2;
    };
  }

  Round persistent(int watchers, int depth) throws Exception {
    Round sets = new BulkCalls(crew).sets(SMALL, depth);
    Semaphore[] heard = new Semaphore[crew.size()];
    Arrays.setAll(heard, _ -> new Semaphore(0));
    int from = crew.root().length() + 1;
    Watcher watcher =
        event -> {
          if (event.getType() == EventType.NodeDataChanged) {
            String path = event.getPath();
            heard[Integer.parseInt(path, from, path.lastIndexOf('/'), 10)].release();
          }
        };
    for (int number = 0; number < watchers; number++) {
      ZooKeeper session = crew.keep(crew.connect(number));
      session.sync(crew.root());
      session.addWatch(crew.root(), watcher, AddWatchMode.PERSISTENT_RECURSIVE);
    }
    return (client, round) -> {
      sets.run(client, round);
      Semaphore own = heard[client.number];
      crew.check(
          own.tryAcquire(watchers * depth, PATIENCE_SECONDS, SECONDS)
              && own.availablePermits() == 0);
      return depth;
    };
  }

  Round cache(int znodes, int depth) throws Exception {
    String prefix = crew.root() + "/";
    crew.createAll(crew.first(), index -> prefix + index, znodes, SMALL, OPEN_ACL_UNSAFE);
    return (client, _) -> {
      ZooKeeper reader = crew.connect(client.number);
      for (int from = 0; from < znodes; from += depth) {
        int first = from;
        crew.pipeline(
            Math.min(depth, znodes - first),
            (index, isRight) ->
                reader.getData(
                    prefix + (first + index),
                    true,
                    (_, _, _, data, _) ->
                        isRight.accept(Arrays.equals(data, value(SMALL, first + index))),
                    null));
      }
      crew.closeAside(reader);
      return znodes;
    };
  }

  Round lock(int locks) throws Exception {
    InterProcessMutex[] mutexes = new InterProcessMutex[crew.size()];
    crew.each(
        client -> {
          CuratorFramework curator =
              CuratorFrameworkFactory.builder()
                  .connectString(crew.serverOf(client.number))
                  .ensembleTracker(false)
                  .retryPolicy(new RetryOneTime(100))
                  .build();
          crew.keep(curator).start();
          mutexes[client.number] =
              new InterProcessMutex(curator, crew.root() + "/lock-" + client.number % locks);
        });
    AtomicIntegerArray holders = new AtomicIntegerArray(locks);
    return (client, _) -> {
      int lock = client.number % locks;
      mutexes[client.number].acquire();
      crew.check(holders.incrementAndGet(lock) == 1);
      // It is held through a call to the kernel, so that a second holder has time to show.
      Thread.sleep(0);
      holders.decrementAndGet(lock);
      mutexes[client.number].release();
      return 1;
    };
  }
}
