package io.signalbox.bench.survey;

import static io.signalbox.bench.survey.Crew.SMALL;
import static io.signalbox.bench.survey.Crew.value;
import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;

/** Workloads on wide directories. */
record Listings(Crew crew) {
  Round list(int children) throws Exception {
    fill(List.of(crew.root()), children);
    Names expected = namesUpTo(children);
    return (client, _) ->
        crew.check(Names.of(client.zk.getChildren(crew.root(), false)).equals(expected));
  }

  Round relist(int children) throws Exception {
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    crew.each(client -> crew.createAll(client.zk, client::child, children, SMALL, OPEN_ACL_UNSAFE));
    Names[] expected = new Names[crew.size()];
    Arrays.fill(expected, namesUpTo(children));
    return (client, round) -> {
      int added = children + round;
      client.zk.multi(
          List.of(
              Op.create(client.child(added), value(SMALL, added), OPEN_ACL_UNSAFE, PERSISTENT),
              Op.delete(client.child(round), 0)));
      Names now = expected[client.number].with("" + added).without("" + round);
      expected[client.number] = now;
      return crew.check(Names.of(client.zk.getChildren(client.own, false)).equals(now));
    };
  }

  Round count(int fanOut, int levels) throws Exception {
    List<String> level = List.of(crew.root());
    int total = 0;
    for (int depth = 0; depth < levels; depth++) {
      level = fill(level, fanOut);
      total += level.size();
    }
    int expected = total;
    return (client, _) -> crew.check(client.zk.getAllChildrenNumber(crew.root()) == expected);
  }

  Round createAmong(int children) throws Exception {
    fill(List.of(crew.root()), children);
    return new SingleCalls(crew).create(SMALL);
  }

  Round ephemerals(int count) throws Exception {
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    Names[] expected = new Names[crew.size()];
    crew.each(
        client -> {
          expected[client.number] =
              Names.of(IntStream.range(0, count).mapToObj(client::child).toList());
          crew.pipeline(
              count,
              (index, isRight) ->
                  client.zk.create(
                      client.child(index),
                      value(SMALL, index),
                      OPEN_ACL_UNSAFE,
                      EPHEMERAL,
                      (code, _, _, _) -> isRight.accept(code == 0),
                      null));
        });
    return (client, _) ->
        crew.check(Names.of(client.zk.getEphemerals()).equals(expected[client.number]));
  }

  /** Gives each of the parents so many children, and returns their paths. */
  private List<String> fill(List<String> parents, int children) throws Exception {
    List<String> paths = new ArrayList<>();
    for (String parent : parents) {
      IntStream.range(0, children).forEach(index -> paths.add(parent + "/" + index));
    }
    crew.createAll(crew.first(), paths::get, paths.size(), SMALL, OPEN_ACL_UNSAFE);
    crew.syncAll();
    return paths;
  }

  private static Names namesUpTo(int count) {
    return Names.of(IntStream.range(0, count).mapToObj(Integer::toString).toList());
  }
}
