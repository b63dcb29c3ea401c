package io.signalbox.system.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.TlsFiles;
import io.signalbox.runtime.Release;
import io.signalbox.system.Launcher;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lints and renders the chart, with no Kubernetes. {@link KubernetesTest} runs it. */
class ChartTest {
  private static final String[] EVERYTHING = {
    "--set=store.replicas=6,store.copies=5,store.voters=5,zones.strict=true",
    "--set=tls.source=cert-manager,server.tlsSecret=clients,server.authSecret=users",
    "--set=monitoring.podMonitor=true,monitoring.alerts=true,monitoring.dashboard=true",
    "--set=monitoring.labels.release=prometheus,image.pullSecrets={registry}",
    "--set=backup.url=s3://bucket/folder,backup.credentialsSecret=keys"
  };

  @TempDir private Path directory;

  @BeforeEach
  void needHelm() {
    Programs.need("kubernetes-helm", Tools.program("helm").toString());
  }

  @Test
  void itPassesTheLinterAndHasTheReleasesVersion() throws IOException {
    assertThat(helm("lint", "--strict").orThrow()).contains("0 chart(s) failed");
    assertThat(helm("lint", "--strict", EVERYTHING).orThrow()).contains("0 chart(s) failed");
    assertThat(render()).contains("image: \"signalbox:" + Release.CURRENT.version() + "\"");
  }

  @Test
  void eachOptionBringsItsObjects() throws IOException {
    assertThat(render()).doesNotContain("CronJob", "monitoring.coreos.com", "cert-manager.io");
    assertThat(render("--set=zones.label=")).doesNotContain("ClusterRole", "/tmp/zone");
    assertThat(render(EVERYTHING))
        .contains("kind: CronJob", "\"s3://bucket/folder/\"", "kind: Certificate", "DoNotSchedule")
        .contains("replacement: signalbox-store", "alert: SignalboxNotServing", "grafana_dashboard")
        .doesNotContain("kind: Secret");
  }

  @Test
  void theNodesAcceptItsConfiguration() throws IOException {
    String map =
        render(
            "--show-only=templates/config.yaml",
            "--set=store.replicas=5,store.voters=5",
            "--set-json=settings={\"session.max-watches\": 2000000, \"server.rebalance\": true}");
    Path file = directory.resolve("signalbox.properties");
    Files.write(file, map.lines().filter(it -> it.matches(" {4}[a-z.-]+=.*")).toList());

    assertThat(Launcher.run("config", "--config", file).orThrow())
        .contains("session.max-watches=2000000", "store.voters=5", "signalbox-store-2.");
  }

  @Test
  void theNodesAcceptItsCertificate() throws IOException {
    String secret = render("--show-only=templates/tls.yaml");
    for (var file :
        Pattern.compile("(\\w+\\.(?:crt|key)): (\\S+)").matcher(secret).results().toList()) {
      Files.write(directory.resolve(file.group(1)), Base64.getDecoder().decode(file.group(2)));
    }

    assertThat(TlsFiles.read(directory).mayServe()).isTrue();
  }

  @Test
  void itsNotesGiveClientsEveryServersName() throws IOException {
    String notes = helm("install", "signalbox", "--dry-run=client", "--namespace=zk").orThrow();

    assertThat(notes.substring(notes.indexOf("NOTES:")))
        .contains(
            IntStream.range(0, 3)
                .mapToObj(
                    "signalbox-server-%d.signalbox-server.zk.svc.cluster.local:2181"::formatted)
                .collect(Collectors.joining(",")));
  }

  /** The Go client looks its names up once, and an update changes every pod's address. */
  @Test
  void itsNotesAlsoGiveAnAddressThatNeverChanges() throws IOException {
    String notes = helm("install", "signalbox", "--dry-run=client", "--namespace=zk").orThrow();

    assertThat(notes.substring(notes.indexOf("NOTES:")))
        .contains(":2181,signalbox-client.zk.svc.cluster.local:2181");
  }

  @Test
  void anAlertKnowsThatItsPodsShouldRun() throws IOException {
    assertThat(render(EVERYTHING)).contains("absent(up{cluster=\"default/signalbox\"})");
  }

  /** The command is a stand-in, which crashes twice before it lets the pod go. */
  @Test
  void aHookThatCrashesIsRunAgain() throws IOException {
    String hook =
        store()
            .lines()
            .dropWhile(it -> !it.contains("preStop:"))
            .dropWhile(it -> !it.strip().equals("- |"))
            .skip(1)
            .takeWhile(it -> !it.contains("volumeMounts:"))
            .collect(Collectors.joining("\n"))
            .replace("/tmp/log", "log");
    String command = "signalbox() { echo run >>runs; (($(wc -l <runs) > 2)) || exit 70; }\n";

    Launcher.finish(
            new ProcessBuilder("bash", "-c", command + hook).directory(directory.toFile()).start())
        .orThrow();

    assertThat(Files.readAllLines(directory.resolve("runs"))).hasSize(3);
  }

  @Test
  void resizingChangesNoPod() throws IOException {
    assertThat(store("--set=store.replicas=7")).isEqualTo(store());
    assertThat(store("--set=settings.log\\.level=debug")).isNotEqualTo(store());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --set=image.repository=                  | set image.repository
          --set=store.replicas=2                   | store.replicas must be at least 3
          --set=store.copies=5                     | store.replicas must be at least 5
          --set=store.copies=4                     | copies
          --set=store.replica=4                    | replica
          --set=settings.store\\.nodes=a:1          | the chart decides store.nodes
          --set-json=settings={"log.level":"a\\nb"} | not one line
          --set=tls.source=secret                  | name the Secret
          --set=tls.secret=mine                    | only with tls.source=secret
          --set=backup.url=/backups                | url
          """)
  void aMistakeIsRefused(String option, String words) throws IOException {
    Launcher.Result result = helm("template", "signalbox", option);

    assertThat(result.status()).isNotZero();
    assertThat(result.output()).contains(words);
  }

  private String store(String... options) throws IOException {
    return helm("template", "--show-only=templates/store.yaml", options)
        .orThrow()
        .lines()
        .filter(it -> !it.contains("symbolic link") && !it.contains("replicas: "))
        .collect(Collectors.joining("\n"));
  }

  private String render(String... options) throws IOException {
    return helm("template", "signalbox", options).orThrow();
  }

  private Launcher.Result helm(String verb, String first, String... options) throws IOException {
    List<Object> words = new ArrayList<>(List.of(Tools.program("helm"), verb, first, Tools.CHART));
    words.add("--set=image.repository=signalbox");
    words.addAll(List.of(options));
    ProcessBuilder command = Programs.command(words.toArray());
    command.environment().put("HOME", directory.toString());
    command.environment().remove("KUBECONFIG");
    return Launcher.finish(command.start());
  }
}
