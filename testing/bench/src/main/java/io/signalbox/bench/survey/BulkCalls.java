package io.signalbox.bench.survey;

import static io.signalbox.bench.survey.Crew.SMALL;
import static io.signalbox.bench.survey.Crew.value;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.CREATOR_ALL_ACL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;

/** Workloads of pipelines and multis, on the children of each client's own znode. */
record BulkCalls(Crew crew, List<ACL> acl) {
  private static final int LARGE = 300_000;

  BulkCalls(Crew crew) {
    this(crew, OPEN_ACL_UNSAFE);
  }

  /** Only the last entry of the ACL lets a client in. */
  BulkCalls loggedIn() throws Exception {
    crew.each(
        client ->
            client.zk.addAuthInfo("digest", ("user" + client.number + ":secret").getBytes(UTF_8)));
    List<ACL> strict = new ArrayList<>();
    for (int network = 0; network < 4; network++) {
      strict.add(new ACL(Perms.ALL, new Id("ip", "10." + network + ".0.0/16")));
    }
    strict.addAll(CREATOR_ALL_ACL);
    return new BulkCalls(crew, strict);
  }

  Round sets(int bytes, int depth) throws Exception {
    fill(bytes, depth);
    return (client, round) ->
        crew.pipeline(
            depth,
            (index, isRight) ->
                client.zk.setData(
                    client.child(index),
                    value(bytes, index + round),
                    -1,
                    (code, _, _, stat) ->
                        isRight.accept(code == 0 && stat.getVersion() == round + 1),
                    null));
  }

  Round gets(int bytes, int depth) throws Exception {
    fill(bytes, depth);
    return (client, _) ->
        crew.pipeline(
            depth,
            (index, isRight) ->
                client.zk.getData(
                    client.child(index),
                    false,
                    (_, _, _, data, _) -> isRight.accept(Arrays.equals(data, value(bytes, index))),
                    null));
  }

  Round creates(int bytes, int depth) throws Exception {
    return createsBelow("", bytes, depth);
  }

  Round deepCreates(int levels, int depth) throws Exception {
    return createsBelow("/level".repeat(levels), SMALL, depth);
  }

  Round createsBesideLargeSets(int bytes, int depth) throws Exception {
    ZooKeeper other = crew.keep(crew.connect(0));
    String path = other.create(crew.root() + "/large", new byte[0], acl, PERSISTENT);
    Runnable sets =
        () -> {
          other.setData(path, value(LARGE, 0), -1, null, null);
          other.setData(path, value(LARGE, 1), -1, null, null);
        };
    var timer = crew.keep(Executors.newSingleThreadScheduledExecutor());
    var _ = timer.scheduleAtFixedRate(sets, 0, 1, TimeUnit.SECONDS);
    return creates(bytes, depth);
  }

  Round multiSet(int bytes, int count) throws Exception {
    fill(bytes, count);
    return (client, round) -> {
      for (OpResult result :
          multi(client, count, i -> Op.setData(client.child(i), value(bytes, i + round), round))) {
        crew.check(((OpResult.SetDataResult) result).getStat().getVersion() == round + 1);
      }
      return count;
    };
  }

  Round multiGet(int bytes, int count) throws Exception {
    fill(bytes, count);
    return (client, _) -> {
      List<OpResult> results = multi(client, count, i -> Op.getData(client.child(i)));
      for (int index = 0; index < count; index++) {
        crew.check(
            results.get(index) instanceof OpResult.GetDataResult got
                && Arrays.equals(got.getData(), value(bytes, index)));
      }
      return count;
    };
  }

  Round multiCreate(int bytes, int count) throws Exception {
    crew.createOwn(SMALL, acl);
    return (client, _) -> {
      List<OpResult> results =
          multi(client, count, i -> Op.create(client.child(i), value(bytes, i), acl, PERSISTENT));
      for (int index = 0; index < count; index++) {
        crew.check(
            ((OpResult.CreateResult) results.get(index)).getPath().equals(client.child(index)));
      }
      return count + multi(client, count, i -> Op.delete(client.child(i), 0)).size();
    };
  }

  private Round createsBelow(String suffix, int bytes, int depth) throws Exception {
    crew.createOwn(SMALL, acl);
    crew.each(
        client -> {
          for (int end = 1; end <= suffix.length(); end++) {
            if (end == suffix.length() || suffix.charAt(end) == '/') {
              client.zk.create(client.own + suffix.substring(0, end), new byte[0], acl, PERSISTENT);
            }
          }
        });
    return (client, _) -> {
      String prefix = client.own + suffix + "/";
      return crew.createAll(client.zk, index -> prefix + index, depth, bytes, acl)
          + crew.pipeline(
              depth,
              (index, isRight) ->
                  client.zk.delete(
                      prefix + index, 0, (code, _, _) -> isRight.accept(code == 0), null));
    };
  }

  private List<OpResult> multi(Client client, int count, IntFunction<Op> op) throws Exception {
    List<OpResult> results = client.zk.multi(IntStream.range(0, count).mapToObj(op).toList());
    crew.check(results.size() == count);
    return results;
  }

  private void fill(int bytes, int count) throws Exception {
    crew.createOwn(SMALL, acl);
    crew.each(client -> crew.createAll(client.zk, client::child, count, bytes, acl));
  }
}
