package io.signalbox.system.badinput;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.signalbox.fakes.KnownBug;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same requests against the store whose limits the contract has taken over. */
@NeedsFoundationDb
class FoundationDbLargeRequestTest extends LargeRequestTest {
  @Override
  LocalCluster up(Path directory, int servers, String... settings) {
    return LocalCluster.onFoundationDb(directory, servers, settings);
  }

  @Test
  void aFrameFullOfSmallSetsIsOneMulti() throws Exception {
    setAllAtOnce("/jobs", false);
  }

  /** Its conflicts fit only as ranges, which cover the znodes between its own. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aFrameFullOfSmallSetsPassesBesideAWriter() throws Exception {
    setAllAtOnce("/busy", true);
  }

  private void setAllAtOnce(String parent, boolean hasWriter) throws Exception {
    List<String> paths =
        IntStream.range(0, 25_000).mapToObj((parent + "/job-%06d")::formatted).toList();
    // The reply has a Stat for each.
    var config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(4 << 20));
    var client = new ZooKeeper(cluster.server(1), (int) LONG_TIMEOUT.toMillis(), _ -> {}, config);
    var other = new ZooKeeper(cluster.server(1), (int) LONG_TIMEOUT.toMillis(), _ -> {});
    try {
      client.create(parent, null, OPEN_ACL_UNSAFE, PERSISTENT);
      for (List<String> some : paths.stream().gather(Gatherers.windowFixed(1000)).toList()) {
        client.multi(
            some.stream().map(it -> Op.create(it, null, OPEN_ACL_UNSAFE, PERSISTENT)).toList());
      }
      if (hasWriter) {
        keepSetting(
            other, other.create(paths.get(12_345) + "x", null, OPEN_ACL_UNSAFE, PERSISTENT));
      }

      List<Op> sets = paths.stream().map(it -> Op.setData(it, new byte[] {1}, -1)).toList();
      KnownBug.showsIn(() -> assertThatCode(() -> client.multi(sets)).doesNotThrowAnyException());

      assertThat(client.getData(paths.getLast(), false, null)).containsExactly(1);
    } finally {
      client.close();
      other.close();
    }
  }

  private static void keepSetting(ZooKeeper client, String path) {
    client.setData(
        path,
        null,
        -1,
        (code, _, _, _) -> {
          if (code == 0) {
            keepSetting(client, path);
          }
        },
        null);
  }
}
