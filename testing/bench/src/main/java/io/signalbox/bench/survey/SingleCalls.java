package io.signalbox.bench.survey;

import static io.signalbox.bench.survey.Crew.SMALL;
import static io.signalbox.bench.survey.Crew.value;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.BadVersionException;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;

/** Workloads whose clients wait for each answer. A znode's value follows from its version. */
record SingleCalls(Crew crew) {
  private static final int CALLS_TO_A_SET = 10;

  Round set(int bytes) throws Exception {
    crew.createOwn(bytes, OPEN_ACL_UNSAFE);
    return (client, round) -> setTo(client, bytes, round + 1);
  }

  Round get(int bytes) throws Exception {
    crew.createOwn(bytes, OPEN_ACL_UNSAFE);
    return (client, _) -> expect(client, bytes, 0);
  }

  Round mix(int bytes) throws Exception {
    crew.createOwn(bytes, OPEN_ACL_UNSAFE);
    return (client, round) -> {
      int version = round / CALLS_TO_A_SET + 1;
      return round % CALLS_TO_A_SET == 0
          ? setTo(client, bytes, version)
          : expect(client, bytes, version);
    };
  }

  Round exists() throws Exception {
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    return (client, _) -> crew.check(client.zk.exists(client.own, false).getDataLength() == SMALL);
  }

  /** A sync's answer holds nothing to check but its code, for which the client throws. */
  Round sync() {
    return (client, _) -> {
      client.zk.sync(crew.root());
      return 1;
    };
  }

  Round getAcl() throws Exception {
    List<ACL> acl = aclOf(0);
    crew.createOwn(SMALL, acl);
    return (client, _) -> crew.check(client.zk.getACL(client.own, new Stat()).equals(acl));
  }

  Round setAcl() throws Exception {
    crew.createOwn(SMALL, OPEN_ACL_UNSAFE);
    return (client, round) ->
        crew.check(client.zk.setACL(client.own, aclOf(round), round).getAversion() == round + 1);
  }

  Round create(int bytes) {
    return createAndDelete(bytes, CreateMode.PERSISTENT);
  }

  Round ephemeral(int bytes) {
    return createAndDelete(bytes, CreateMode.EPHEMERAL);
  }

  Round sequential(int bytes) {
    String[] last = new String[crew.size()];
    Arrays.fill(last, "");
    return (client, round) -> {
      String path =
          client.zk.create(
              crew.root() + "/item-",
              value(bytes, round),
              OPEN_ACL_UNSAFE,
              CreateMode.PERSISTENT_SEQUENTIAL);
      crew.check(path.compareTo(last[client.number]) > 0);
      last[client.number] = path;
      client.zk.delete(path, 0);
      return 2;
    };
  }

  Round counter() throws Exception {
    String path = crew.root();
    crew.first().setData(path, value(Long.BYTES, 1), 0);
    crew.syncAll();
    return (client, _) -> {
      while (true) {
        Stat stat = new Stat();
        byte[] data = client.zk.getData(path, false, stat);
        int version = stat.getVersion();
        crew.check(Arrays.equals(data, value(Long.BYTES, version)));
        try {
          Stat set = client.zk.setData(path, value(Long.BYTES, version + 1), version);
          return crew.check(set.getVersion() == version + 1);
        } catch (BadVersionException _) {
          // Another client was first.
        }
      }
    };
  }

  Round churn() {
    return (client, round) -> {
      ZooKeeper brief = crew.connect(client.number);
      Stat stat = new Stat();
      brief.create(
          client.own + "-" + round, new byte[0], OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL, stat);
      crew.check(stat.getEphemeralOwner() == brief.getSessionId());
      crew.closeAside(brief);
      return 1;
    };
  }

  private Round createAndDelete(int bytes, CreateMode mode) {
    return (client, round) -> {
      String path = client.own + "-" + round;
      crew.check(client.zk.create(path, value(bytes, round), OPEN_ACL_UNSAFE, mode).equals(path));
      client.zk.delete(path, 0);
      return 2;
    };
  }

  private int setTo(Client client, int bytes, int version) throws Exception {
    return crew.check(
        client.zk.setData(client.own, value(bytes, version), -1).getVersion() == version);
  }

  private int expect(Client client, int bytes, int version) throws Exception {
    Stat stat = new Stat();
    byte[] data = client.zk.getData(client.own, false, stat);
    return crew.check(stat.getVersion() == version && Arrays.equals(data, value(bytes, version)));
  }

  private static List<ACL> aclOf(int number) {
    List<ACL> acl = new ArrayList<>(OPEN_ACL_UNSAFE);
    acl.add(new ACL(Perms.READ, new Id("ip", "10.0." + number % 200 + ".0/24")));
    return acl;
  }
}
