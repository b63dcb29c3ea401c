package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Eventually;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What operators' tools see of a running cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitoringTest {
  private LocalCluster cluster;
  private Probes probes;
  private ZooKeeper client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.up(
            directory,
            1,
            2,
            "server.four-letter-words=ruok,isro,srvr,stat,cons,mntr,conf,dump,wchs,wchc");
    probes = new Probes(cluster);
    client = Clients.connect(cluster.server(1));
    client.create("/hot", new byte[0], Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    client.exists("/absent", true);
  }

  @AfterAll
  void stopCluster() throws InterruptedException {
    client.close();
    cluster.close();
  }

  /** Telegraf drops the whole scrape at any other. */
  @Test
  void everyKeyOfMntrHasZooKeepersPrefix() throws Exception {
    assertThat(probes.monitor(1).keySet()).allMatch(key -> key.startsWith("zk_"));
  }

  @Test
  void idleConnectionsDoNotFailAProbeAndAreClosed() throws Exception {
    List<Socket> idle = new ArrayList<>();
    while (idle.size() < 300) {
      idle.add(probes.connectToHttp("server-1"));
    }

    assertThat(probes.get("server-1", "/live").statusCode()).isEqualTo(200);
    for (Socket socket : idle) {
      try (socket) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void theWordsAreAnsweredInZooKeepersForm() throws Exception {
    String summary =
        """
        Latency min/avg/max: \\d+/\\d+/\\d+
        Received: [1-9]\\d*
        Sent: [1-9]\\d*
        Connections: \\d+
        Outstanding: 0
        Zxid: 0x[0-9a-f]+
        Mode: (leader|follower)
        Node count: 5
        """;
    String version = "Zookeeper version: 3\\.9\\.0-signalbox, built on [0-9/]{10} [0-9:]{5} UTC\n";
    String clients =
        "Clients:\n( /127.0.0.1:\\d+\\[1]\\(queued=0,recved=\\d+,sent=\\d+\\)\n){2,}\n";
    Eventually.holds(
        () -> {
          // zkServer.sh asks through this class.
          assertThat(
                  FourLetterWordMain.send4LetterWord(
                      "127.0.0.1", cluster.address(1).getPort(), "srvr"))
              .matches(version + summary);
          assertThat(probes.word(1, "stat")).matches(version + clients + summary);
          assertThat(probes.word(1, "isro")).isEqualTo("rw");
        });
    assertThat(probes.word(1, "cons")).contains("sid=0x" + Long.toHexString(client.getSessionId()));
    assertThat(probes.word(1, "ruok")).isEqualTo("imok");
    assertThat(probes.word(1, "conf").lines())
        .contains("clientPort=" + cluster.address(1).getPort(), "maxSessionTimeout=40000")
        .contains("maxClientCnxns=30000");
    assertThat(probes.word(1, "envi")).contains("not executed");
    assertThat(probes.word(1, "what")).isEmpty();
  }

  @Test
  void sessionsAndWatchesAreListedAsWordsAndAsCommands() throws Exception {
    String id = "0x" + Long.toHexString(client.getSessionId());
    // Go's parser needs each line to be so.
    assertThat(probes.word(1, "cons"))
        .matches(
            " /127.0.0.1:\\d+\\[1]\\(queued=0,recved=\\d+,sent=\\d+,sid="
                + id
                + ",lop=[A-Z]{4},est=\\d{13},to=[1-9]\\d+,lcxid=0x[1-9a-f]\\w*,lzxid=0x[1-9a-f]\\w*,"
                + "lresp=\\d{13},llat=\\d+,minlat=\\d+,avglat=\\d+,maxlat=\\d+\\)\n\n");
    assertThat(probes.word(1, "wchs"))
        .isEqualTo("1 connections watching 1 paths\nTotal watches:1\n");
    assertThat(probes.word(1, "wchc")).isEqualTo(id + "\n\t/absent\n\n");
    assertThat(probes.word(1, "wchp")).contains("not in the whitelist");
    assertThat(probes.word(2, "dump"))
        .contains("Sessions with Ephemerals (1):\n" + id + ":\n\t/hot\n");

    assertThat(command("mntr")).contains("\"watch_count\" : 1,", "\"command\" : \"monitor\"");
    assertThat(command("conf")).contains("\"max_session_timeout\" : 40000");
    assertThat(command("watches_by_path"))
        .containsIgnoringWhitespaces("\"/absent\":[" + client.getSessionId() + "]");
    assertThat(command("stat_reset")).contains("Unknown command");
    var names = Pattern.compile(" {4}\"(\\w+)\"").matcher(command("")).results().toList();
    assertThat(names).hasSize(22);
    for (var name : names) {
      assertThat(command(name.group(1))).contains("\"error\" : null");
    }
    var proxied =
        HttpRequest.newBuilder(
                URI.create("http://" + probes.httpAddress("server-1") + "/commands/wchp"))
            .header("X-Forwarded-For", "192.0.2.1");
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(proxied.build(), HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(403);
    }
  }

  private String command(String name) throws Exception {
    return probes.get("server-1", "/commands/" + name).body();
  }

  @Test
  void noListLeadsToAnIdFromWhichThePasswordFollows() throws Exception {
    String before = Files.readString(cluster.configuration());
    Files.writeString(cluster.configuration(), before + "session.exportable=true\n");
    cluster.stop("server-2");
    cluster.start("server-2");
    Files.writeString(cluster.configuration(), before);
    ZooKeeper owner = Clients.connect(cluster.server(2));
    try {
      owner.addAuthInfo("digest", "ann:secret".getBytes(UTF_8));
      owner.create("/private", null, Ids.CREATOR_ALL_ACL, CreateMode.PERSISTENT);
      owner.create("/private/lock", null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
      owner.exists("/private/lock", true);
      owner.exists("/private/plan", true);
      String alias = probes.word(2, "wchc").lines().findFirst().orElseThrow();

      assertThat(probes.word(2, "wchc")).startsWith("0x7fff").endsWith("\n\t/private/plan\n\n");
      for (String word : List.of("cons", "dump", "wchc")) {
        assertThat(probes.word(2, word) + probes.get("server-2", "/commands/" + word).body())
            .contains(alias)
            .doesNotContain(
                Long.toHexString(owner.getSessionId()),
                Long.toString(owner.getSessionId()),
                "/private/lock");
      }
      assertThat(probes.get("server-2", "/commands/wchp").body())
          .as("its word is not allowed")
          .contains("path_to_session_ids")
          .doesNotContain("/private");
    } finally {
      ZKUtil.deleteRecursive(owner, "/private");
      owner.close();
    }
  }

  @Test
  void monitorShowsOneLeaderAndWhatClientsHold() throws Exception {
    Eventually.holds(
        () -> {
          assertThat(probes.monitor(1))
              .containsEntry("zk_watch_count", "1")
              .containsEntry("zk_ephemerals_count", "1")
              .containsEntry("zk_znode_count", "5")
              .containsKeys("zk_avg_latency", "zk_signalbox_commit_attempts_count");
          assertThat(List.of(probes.monitor(1), probes.monitor(2)))
              .map(it -> it.get("zk_server_state") + " " + it.get("zk_synced_followers"))
              .containsExactlyInAnyOrder("leader 1", "follower null");
        });
  }

  @Test
  void metricsNameTheHottestPathAndTheLeader() throws Exception {
    Eventually.holds(
        () -> {
          for (int i = 0; i < 50; i++) {
            client.setData("/hot", null, -1);
          }
          assertThat(probes.metrics("server-1"))
              .containsEntry("znode_count", "5.0")
              .containsEntry("num_alive_connections", "1.0")
              .containsKeys(
                  "signalbox_hot_path_writes{path=\"/hot\"}",
                  "signalbox_write_seconds_bucket{le=\"0.025\"}",
                  "signalbox_commit_conflicts_total");
        });
    assertThat(probes.metrics("store-1"))
        .containsEntry("signalbox_store_leader", "1.0")
        .containsKey("signalbox_store_order_lag_seconds");
  }

  @Test
  void aHangUpReloadsAGoodFileWholeAndABadOneNotAtAll(@TempDir Path audit) throws Exception {
    String before = Files.readString(cluster.configuration());
    String more =
        before
            + """
    auth.super-digest=super:xQJmxLMiHGwaqBvst5y6rkB6HQs=
    session.max-watches=1
    server.max-connections-per-address=29999
    server.drain-time=4s
    """;
    ZooKeeper ann = Clients.connect(cluster.server(1));
    try {
      ann.addAuthInfo("digest", "ann:secret".getBytes(UTF_8));
      ann.create("/fixed", null, Ids.READ_ACL_UNSAFE, CreateMode.EPHEMERAL);
      assertThat(reload(more + "log.levle=debug\n")).contains("nothing has changed", "log.level");
      assertThat(reload(more + "audit.dir=" + cluster.configuration() + "\n"))
          .contains("nothing has changed", "cannot write the audit log");
      ann.exists("/one", true);
      ann.exists("/two", true);

      assertThat(reload(more + "audit.dir=" + audit + "\n"))
          .contains("with new values of audit.dir, auth.super-digest")
          .doesNotContain("xQJmx");
      assertThat(reload("")).contains("nothing has changed", "empty or cut short");

      ann.addAuthInfo("digest", "super:admin".getBytes(UTF_8));
      ann.setData("/fixed", null, -1);
      assertThatThrownBy(() -> ann.exists("/three", true)).isInstanceOf(KeeperException.class);
      assertThat(probes.word(1, "conf")).contains("maxClientCnxns=29999");
      Path log = audit.resolve("audit-" + cluster.address(1).getPort() + ".log");
      Eventually.holds(
          () ->
              assertThat(log)
                  .content()
                  .contains("operation=reload")
                  .containsPattern("ann.*setData.*/fixed")
                  .doesNotContain("resum"));
      assertThat(cluster.log("server-1")).containsPattern("need a restart.*: server.drain-time\n");
    } finally {
      ann.close();
      assertThat(reload(before)).contains("Reloaded");
    }
  }

  /** Returns what the first server has logged about it. */
  private String reload(String file) throws Exception {
    int known = cluster.log("server-1").length();
    Files.writeString(cluster.configuration(), file);
    Programs.run(Programs.command("sh", "-c", "kill -s HUP " + cluster.pid("server-1")));
    Eventually.holds(
        () -> assertThat(cluster.log("server-1").substring(known)).contains("Reloader"));
    return cluster.log("server-1").substring(known);
  }

  @Test
  void withoutTheStoreAServerIsAliveButNotReadyAndSaysWhatToDo() throws Exception {
    cluster.cut("server-2");
    Eventually.holds(
        () -> assertThat(probes.get("server-2", "/ready").statusCode()).isEqualTo(503));
    assertThat(probes.get("server-2", "/live").statusCode()).isEqualTo(200);
    assertThat(probes.metrics("server-2")).containsEntry("signalbox_server_ready", "0.0");
    assertThat(probes.word(2, "ruok")).isEqualTo("imok");
    assertThat(probes.word(2, "isro")).isEqualTo("null");
    assertThat(probes.word(2, "srvr")).contains("not currently serving requests");
    Eventually.holds(
        () -> assertThat(cluster.log("server-2")).contains("lost the store", "signalbox status"));

    cluster.heal("server-2");
    for (String node : List.of("server-1", "server-2", "store-1")) {
      Eventually.holds(() -> assertThat(probes.get(node, "/ready").statusCode()).isEqualTo(200));
    }
  }
}
