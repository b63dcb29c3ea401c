package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.LocalCluster;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet of ordinary clients comes to a store that is full already. */
class CrowdedFullStoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int WAVES = 40;
  private static final int CLIENTS_A_WAVE = 500;

  /** A node that has lost its disk copies no more than this, as a part of its mark. */
  private static final double MOST_IN_A_REPAIR = 1.36;

  @Test
  void itsSessionsLeaveTheStoreRoomForARepair(@TempDir Path directory) throws Exception {
    try (var cluster =
            LocalCluster.up(directory, 1, 1, "store.memory=64m", "session.max-timeout=600s");
        var threads = Executors.newFixedThreadPool(16)) {
      var probes = new Probes(cluster);
      fill(cluster);
      Callable<Void> client = () -> register(cluster);

      for (int wave = 1; wave <= WAVES; wave++) {
        for (var done : threads.invokeAll(Collections.nCopies(CLIENTS_A_WAVE, client))) {
          done.get();
        }
        Map<String, String> figures = probes.metrics("store-1");
        double markBytes = Double.parseDouble(figures.get("signalbox_store_data_limit_bytes"));
        assertThat(Double.parseDouble(figures.get("signalbox_store_data_bytes")) / markBytes)
            .as("the data over the mark, after %d clients", wave * CLIENTS_A_WAVE)
            .isLessThan(MOST_IN_A_REPAIR);
      }
    }
  }

  private static void fill(LocalCluster cluster) throws IOException {
    try (RawClient client = RawClient.connect(cluster.address(1))) {
      client.openSession(TIMEOUT);
      int error = 0;
      for (int i = 0; error == 0; i++) {
        error = create(client, "/blob" + i, 20_000, PERSISTENT);
      }
    }
  }

  /** It may be turned away, and its creates refused. Its session outlasts its socket. */
  private static Void register(LocalCluster cluster) throws IOException {
    try (RawClient client = RawClient.connect(cluster.address(1))) {
      var session = client.handshake(RawClient.newSession(TIMEOUT));
      for (int i = 0; i < 2 && session.isPresent(); i++) {
        create(client, "/" + session.get().getSessionId() + "-" + i, 450, EPHEMERAL);
      }
    }
    return null;
  }

  private static int create(RawClient client, String path, int bytes, CreateMode mode)
      throws IOException {
    var request =
        new CreateRequest(path, new byte[bytes], ZooDefs.Ids.OPEN_ACL_UNSAFE, mode.toFlag());
    return client.call(ZooDefs.OpCode.create, request).error();
  }
}
