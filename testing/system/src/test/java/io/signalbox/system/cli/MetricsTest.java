package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the alert rules, the dashboard and the reference to the metrics of a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MetricsTest {
  private static final Path REFERENCE = Path.of("../../docs/reference/metrics.md");

  private LocalCluster cluster;
  private Probes probes;
  private ZooKeeper client;

  /** Null if it is not installed. */
  private Prometheus prometheus;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.up(directory, 3, 1, "--tls", "server.allow-plaintext=true");
    probes = new Probes(cluster);
    client = Clients.connect(cluster.server(1));
    if (Files.exists(Path.of(Prometheus.PROGRAM))) {
      prometheus =
          new Prometheus(
              Files.createDirectory(directory.resolve("prometheus")),
              List.of(probes.httpAddress("server-1")),
              Stream.of(1, 2, 3).map(n -> probes.httpAddress("store-" + n)).toList());
    }
  }

  @AfterAll
  void stopCluster() throws InterruptedException {
    if (prometheus != null) {
      prometheus.close();
    }
    cluster.kill("server-1");
    client.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void theReferenceListsEverySettingAndMetric() throws Exception {
    Launcher.run(
            "limit",
            "set",
            "--dir",
            cluster.directory(),
            "--address=192.0.2.0/24",
            "--writes=1",
            "--sessions=1")
        .orThrow();
    String[] scrape = new String[1];
    Eventually.holds(
        () -> {
          makeAPathHot();
          scrape[0] = probes.get("server-1", "/metrics").body();
          assertThat(scrape[0])
              .contains(
                  "signalbox_hot_path_reads{",
                  "signalbox_hot_path_writes{",
                  "signalbox_limit_connected{");
        });
    String page = Reference.of(scrape[0], probes.get("store-1", "/metrics").body());
    if (System.getProperty("reference.rewrite") != null) {
      Files.writeString(REFERENCE, page);
    }

    assertThat(REFERENCE).as("To write it anew, run: " + Reference.COMMAND).hasContent(page);
  }

  /** It comes last, since it leaves the cluster in ruins. */
  @Test
  @Order(2)
  void everyPanelAndAlertHasDataAndFailuresSetAlertsOff() throws Exception {
    Programs.need("prometheus", Prometheus.PROGRAM);
    Eventually.holds(
        () -> {
          makeAPathHot();
          for (String expression : dashboardExpressions()) {
            assertThat(prometheus.query(expression))
                .as(expression)
                .anyMatch(it -> !it.equals("NaN"));
          }
          for (String alert : prometheus.alertExpressions()) {
            String quantity = alert.replaceFirst(" (<|>|==) [0-9.e+]+$", "");
            assertThat(quantity).as("a quantity, and then a threshold").isNotEqualTo(alert);
            assertThat(prometheus.query(quantity)).as(alert).anyMatch(it -> !it.equals("NaN"));
          }
          // Whether anything is slow is the machine's doing.
          assertThat(prometheus.alerts()).allMatch(name -> name.matches(".*(Slow|Elections).*"));
        });

    loseAnArchiver();
    Eventually.holds(
        () ->
            assertThat(prometheus.alerts())
                .contains("SignalboxArchiveBehind", "SignalboxArchiveBacklogFilling")
                .doesNotContain("SignalboxStoreFull"));
    Launcher.run("archive", "--dir", cluster.directory(), "--off").orThrow();
    Eventually.holds(() -> assertThat(prometheus.alerts()).noneMatch(it -> it.contains("Archive")));

    cluster.local("add", "server").orThrow();
    cluster.kill("server-2");
    Eventually.holds(() -> assertThat(prometheus.alerts()).contains("SignalboxServerMissing"));

    Path certificates = cluster.directory().resolve("tls");
    Launcher.run("certificates", "--dir", certificates, "--renew", "--days=10").orThrow();
    cluster.kill("store-3");
    Eventually.holds(
        () ->
            assertThat(prometheus.alerts())
                .contains(
                    "SignalboxNodeDown",
                    "SignalboxStoreNodeMissing",
                    "SignalboxStoreNotRedundant",
                    "SignalboxCertificateExpiresSoon")
                .doesNotContain("SignalboxNotServing", "SignalboxCertificateExpiresNow"));

    cluster.kill("store-2");
    Eventually.holds(
        () ->
            assertThat(prometheus.alerts())
                .contains(
                    "SignalboxNotServing",
                    "SignalboxServerNotReady",
                    "SignalboxStoreNodeNotReady"));
  }

  /** It leaves half of the room in its backlog. */
  private void loseAnArchiver() throws Exception {
    Path archive = cluster.directory().resolve("archive");
    Process archiver =
        Launcher.start("archive", "--dir", cluster.directory(), "--backlog-mb=1", archive);
    try {
      Eventually.holds(() -> assertThat(archive.resolve("manifest")).exists());
    } finally {
      archiver.destroyForcibly().onExit().join();
    }
    client.setData("/", new byte[500_000], -1);
  }

  private void makeAPathHot() throws Exception {
    for (int i = 0; i < 20; i++) {
      client.setData("/", null, -1);
      client.exists("/", false);
    }
  }

  /** With the values that Grafana would give its variables. */
  private static List<String> dashboardExpressions() throws IOException {
    String dashboard = Files.readString(Prometheus.SHIPPED.resolve("grafana-dashboard.json"));
    List<String> expressions =
        JsonParser.parseString(dashboard)
            .getAsJsonObject()
            .getAsJsonArray("panels")
            .asList()
            .stream()
            .map(JsonElement::getAsJsonObject)
            .filter(panel -> panel.has("targets"))
            .flatMap(panel -> panel.getAsJsonArray("targets").asList().stream())
            .map(target -> target.getAsJsonObject().get("expr").getAsString())
            .map(it -> it.replace("$cluster", "signalbox").replace("$__rate_interval", "1m"))
            .toList();
    assertThat(expressions).isNotEmpty();
    return expressions;
  }
}
