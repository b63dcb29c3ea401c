package io.signalbox.system.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.TlsFiles;
import io.signalbox.system.Eventually;
import io.signalbox.system.clients.Programs;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a platform team does to the chart, under load. {@link KubernetesTest} starts it. */
final class KubernetesStory {
  private static final String PODS = "/api/v1/namespaces/zk/pods/";
  private static final String STORE = "signalbox-store-";
  private static final String CONFIG = "--config=/etc/signalbox/config/signalbox.properties";
  private static final String HELD = "serves on for now";
  private static final int TOO_MANY_REQUESTS = 429;

  /** Far longer than a pod takes to stop, unless something holds it. */
  private static final Duration A_WHILE = Duration.ofSeconds(8);

  private final ControlPlane plane;
  private final Kubelet.Site site;
  private final Kubelet kubelet;
  private Load load;
  private volatile boolean isUninstalling;

  private KubernetesStory(Path directory, Path release) throws Exception {
    Tools.run("mount", "-t", "tmpfs", "none", "/run");
    plane = new ControlPlane(directory.resolve("control-plane"));
    site = new Kubelet.Site(plane, directory, release);
    kubelet = new Kubelet(site);
    for (int number = 0; number < 6; number++) {
      kubelet.addMachine("machine-" + number, "zone-" + number % 3);
      kubelet.addVolume("volume-" + number);
    }
  }

  /** Takes a directory, the unpacked release, and for the story of the options MinIO. */
  public static void main(String[] arguments) {
    try {
      var story = new KubernetesStory(Path.of(arguments[0]), Path.of(arguments[1]));
      if (arguments[2].isEmpty()) {
        story.tell();
      } else {
        story.tellOfOptions(Path.of(arguments[2]));
      }
      Runtime.getRuntime().halt(0);
    } catch (Exception | AssertionError failure) {
      fail(failure);
    }
  }

  @SuppressWarnings("CatchAndPrintStackTrace") // The test shows this process's output.
  static void fail(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private void tell() throws Exception {
    installWithDefaults();
    String servers =
        IntStream.range(0, 3)
            .mapToObj("signalbox-server-%d.signalbox-server.zk.svc.cluster.local:2181"::formatted)
            .collect(Collectors.joining(","));
    load = new Load(site, servers);
    step("evictions", this::evictOneAfterAnother);
    step("a lost machine, and a rolling update meanwhile", this::updateBesideALostMachine);
    step("a mistyped setting, a deletion and a rollback", this::mistypeASetting);
    step("all three deleted at once", this::deleteAllAtOnce);
    step("three to four", () -> resize(4));
    step("four to three, and an eviction", this::shrinkAndEvict);
    step("three to five, with the removed volume", () -> resize(5));
    step("kubectl scale to two, and back to three", this::scaleTooFar);
    step("four to three while the fourth is dead", this::shrinkWithoutTheHook);
    System.out.print(load.check());
    uninstall();
  }

  private void step(String name, Eventually.Check step) throws Exception {
    long startNanos = System.nanoTime();
    step.run();
    load.awaitWrites();
    System.out.printf(
        "%s: %d s, and at most %d ms between two writes%n",
        name, (System.nanoTime() - startNanos) / 1_000_000_000, load.takeLongestGap().toMillis());
  }

  /** Five copies, no zones, the operator's own certificates, TLS for clients, and a backup. */
  private void tellOfOptions(Path minio) throws Exception {
    Path own = site.directory().resolve("certificates");
    Path launcher = site.release().resolve("bin/signalbox");
    Tools.run(launcher, "certificates", "--dir", own, "--host=signalbox-client", "--client=ann");
    Path users =
        Files.writeString(
            own.resolve("jaas.conf"),
            "Server { org.apache.zookeeper.server.auth.DigestLoginModule required user_ann=\"x\"; };");
    createNamespace();
    createSecret("nodes", "--from-file=" + own.resolve("cluster"));
    createSecret("clients", "--from-file=" + own.resolve("server"));
    createSecret("users", "--from-file=" + users);
    createSecret("keys", "--from-env-file=" + startObjectStore(minio));
    install(
        "--set=store.replicas=5,store.copies=5,zones.label=,tls.source=secret,tls.secret=nodes",
        "--set=server.tlsSecret=clients,server.authSecret=users,monitoring.dashboard=true",
        "--set=backup.url=s3://backups/zk,backup.credentialsSecret=keys,backup.keep=1",
        "--set=backup.schedule=0 0 29 2 *");
    awaitWhole(5);
    assertThat(status()).contains("any two nodes");
    String server = kubelet.worker("signalbox-server-0").sandbox.address;
    var sockets = TlsFiles.read(own.resolve("client-ann")).blockingSockets();
    try (Socket socket = sockets.createSocket(server, 2181)) {
      socket.getOutputStream().write("ruok".getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(4)).asString(UTF_8).isEqualTo("imok");
    }
    for (String job : List.of("first", "second")) {
      plane.kubectl("-n", "zk", "create", "job", job, "--from=cronjob/signalbox-backup");
      plane.kubectl("-n", "zk", "wait", "--for=condition=complete", "--timeout=90s", "job/" + job);
    }
    assertThat(site.directory().resolve("objects/backups/zk").toFile().list())
        .filteredOn(it -> !it.startsWith("."))
        .hasSize(1);
  }

  /** Gives a file with the variables that lead to it, and nowhere else. */
  private Path startObjectStore(Path minio) throws Exception {
    Path objects = site.directory().resolve("objects");
    Files.createDirectories(objects.resolve("backups"));
    String address = ControlPlane.HOST + ":9000";
    Programs.command(
            "env",
            "-i",
            "HOME=" + site.directory(),
            "MINIO_ROOT_USER=signalbox",
            "MINIO_ROOT_PASSWORD=a-test-password",
            "MINIO_BROWSER=off",
            "MINIO_UPDATE=off",
            minio,
            "server",
            "--address=" + address,
            objects)
        .redirectOutput(site.logOf("minio").toFile())
        .start();
    return Files.write(
        site.directory().resolve("keys"),
        List.of(
            "AWS_ENDPOINT_URL=http://" + address,
            "AWS_REGION=us-east-1",
            "AWS_ACCESS_KEY_ID=signalbox",
            "AWS_SECRET_ACCESS_KEY=a-test-password",
            "AWS_EC2_METADATA_DISABLED=true"));
  }

  private void createNamespace() {
    plane.kubectl("create", "namespace", "zk");
    plane.kubectl("label", "namespace", "zk", "pod-security.kubernetes.io/enforce=restricted");
  }

  private void createSecret(String name, String source) {
    plane.kubectl("-n", "zk", "create", "secret", "generic", name, source);
  }

  private void install(String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.addAll(
        List.of(
            "--wait",
            "--set=image.repository=signalbox",
            "--set=store.javaOptions=-Xmx900m -XX:TieredStopAtLevel=1",
            "--set=server.javaOptions=-Xmx600m -XX:TieredStopAtLevel=1",
            "--set-json=settings={\"server.loops\": 2, \"store.shard-loops\": 2}"));
    helm("install", all.toArray(String[]::new));
  }

  private void installWithDefaults() throws Exception {
    createNamespace();
    long startNanos = System.nanoTime();
    install();
    System.out.printf("install: %d s%n", (System.nanoTime() - startNanos) / 1_000_000_000);
    awaitWhole(3);
    assertThat(status()).contains("any one node", "can survive the loss of any one zone");
    // No more than one of the three founders is ever down, whatever is done to them.
    Kubelet.inBackground(
        () -> {
          while (!isUninstalling) {
            List<String> running =
                kubelet.workers().stream()
                    .filter(PodWorker::isRunning)
                    .map(PodWorker::name)
                    .toList();
            assertThat(running).filteredOn(it -> it.matches(STORE + "[012]")).hasSizeGreaterThan(1);
            Thread.sleep(Duration.ofMillis(50));
          }
          return null;
        });
  }

  /** As drains of all the machines at once would: each asks again until it is allowed. */
  private void evictOneAfterAnother() throws Exception {
    for (int number = 0; number < 3; number++) {
      String pod = STORE + number;
      Eventually.holds(() -> assertThat(evict(pod)).isEqualTo(201));
      assertThat(evict(STORE + (number + 1) % 3)).isEqualTo(TOO_MANY_REQUESTS);
    }
    assertThat(evict("signalbox-server-0")).isEqualTo(201);
    assertThat(evict("signalbox-server-1")).isEqualTo(TOO_MANY_REQUESTS);
    awaitWhole(3);
  }

  /** Kubernetes begins a rolling update with the last pod, though the first is down. */
  private void updateBesideALostMachine() throws Exception {
    String machine = kubelet.worker(STORE + 0).machine();
    PodWorker last = kubelet.worker(STORE + 2);
    plane.kubectl("cordon", machine);
    kubelet.loseMachine(machine);
    awaitNoEvictions(1, 2);

    helm("upgrade", "--reuse-values", "--set=settings.session\\.max-timeout=60s");
    assertHeld(last, "cannot count on node 1");

    deleteByForce(machine);
    awaitWhole(3);
    assertThat(kubelet.worker(STORE + 1).exec("signalbox", "config", CONFIG))
        .containsPattern("session.max-timeout ?= ?60s");
  }

  /** The last pod cannot start, and the others' files change too. Their hooks must still hold. */
  private void mistypeASetting() throws Exception {
    PodWorker second = kubelet.worker(STORE + 1);
    helm("upgrade", "--reuse-values", "--set=settings.session\\.max-timeot=60s");
    Eventually.holds(() -> assertThat(site.logOf(STORE + 2)).content().contains("unknown setting"));
    second.sandbox.refreshConfigMaps();

    plane.kubectl("-n", "zk", "delete", "pod", "--wait=false", second.name());
    assertHeld(second, "cannot count on node 3");

    plane.helm("rollback", "-n", "zk", "signalbox");
    Eventually.holds(() -> assertThat(second.isRunning()).isFalse());
    awaitWhole(3);
  }

  private void deleteAllAtOnce() throws Exception {
    List<PodWorker> before =
        kubelet.workers().stream().filter(it -> it.name().startsWith(STORE)).toList();
    plane.kubectl(
        "-n", "zk", "delete", "pods", "--wait=false", "-l", "app.kubernetes.io/component=store");
    Eventually.holds(() -> assertThat(before).noneMatch(PodWorker::isRunning));
    awaitWhole(3);
  }

  /** No pod that stays is restarted for it. */
  private void resize(int replicas) throws Exception {
    PodWorker first = kubelet.worker(STORE + 0);
    helm("upgrade", "--reuse-values", "--set=store.replicas=" + replicas);
    awaitWhole(replicas);
    assertThat(first.isRunning()).isTrue();
    assertThat(kubelet.worker(STORE + (replicas - 1)).hasRestarted()).isFalse();
  }

  private void shrinkAndEvict() throws Exception {
    resize(3);
    Eventually.holds(() -> assertThat(evict(STORE + 1)).isEqualTo(201));
    awaitWhole(3);
  }

  private void scaleTooFar() throws Exception {
    assertThat(site.logOf(STORE + 3)).content().contains("It has emptied");
    PodWorker third = kubelet.worker(STORE + 2);
    List<PodWorker> surplus = List.of(kubelet.worker(STORE + 3), kubelet.worker(STORE + 4));
    scale(3);
    Eventually.holds(() -> assertThat(surplus).noneMatch(PodWorker::isRunning));
    scale(2);
    assertHeld(third, "that would leave 2 nodes");
    // As when its token expires.
    plane.kubectl("-n", "zk", "delete", "rolebinding", "signalbox-store");
    assertHeld(third, "that would leave 2 nodes");
    plane.kubectl(
        "-n",
        "zk",
        "create",
        "rolebinding",
        "signalbox-store",
        "--role=signalbox-store",
        "--serviceaccount=zk:signalbox-store");
    scale(3);
    Eventually.holds(() -> assertThat(third.isRunning()).isFalse());
    awaitWhole(3);
  }

  /**
   * The three that are left are all that the StatefulSet wants, but the store cannot spare any one.
   */
  private void shrinkWithoutTheHook() throws Exception {
    scale(4);
    awaitWhole(4);
    String machine = kubelet.worker(STORE + 3).machine();
    plane.kubectl("cordon", machine);
    kubelet.loseMachine(machine);
    scale(3);
    deleteByForce(machine);
    awaitNoEvictions(0, 1, 2);

    String dead = STORE + "3.signalbox-store.zk.svc.cluster.local:2281";
    kubelet.worker(STORE + 0).exec("signalbox", "remove", CONFIG, dead);
    awaitWhole(3);
  }

  private void uninstall() throws Exception {
    isUninstalling = true;
    plane.helm("uninstall", "-n", "zk", "signalbox");
    Eventually.holds(() -> assertThat(plane.get(PODS).list("items")).isEmpty());
    assertThat(plane.get("/api/v1/namespaces/zk/persistentvolumeclaims").list("items")).hasSize(5);
  }

  private void assertHeld(PodWorker pod, String reason) throws Exception {
    Eventually.holds(
        () ->
            assertThat(Files.readAllLines(site.logOf(pod.name())))
                .anyMatch(it -> it.contains(HELD) && it.contains(reason)));
    Thread.sleep(A_WHILE);
    assertThat(pod.isRunning()).isTrue();
    load.awaitWrites();
  }

  private void awaitNoEvictions(int... living) throws Exception {
    Eventually.holds(() -> assertThat(budget().number("status.currentHealthy")).isLessThan(2));
    for (int number : living) {
      assertThat(evict(STORE + number)).isEqualTo(TOO_MANY_REQUESTS);
    }
  }

  /** Every pod is up to date and ready, and the store has just those members. */
  private void awaitWhole(int stores) throws Exception {
    for (String role : List.of("store", "server")) {
      plane.kubectl(
          "-n", "zk", "rollout", "status", "--timeout=180s", "statefulset/signalbox-" + role);
    }
    Eventually.holds(
        () -> {
          assertThat(plane.get(PODS).list("items"))
              .hasSize(stores + 3)
              .noneMatch(it -> it.has("metadata.deletionTimestamp"));
          assertThat(budget().number("status.currentHealthy")).isEqualTo(stores);
          String status = status();
          assertThat(status).doesNotContain("moving");
          assertThat(status.lines().filter(it -> it.matches("\\d+ .*:2281 .*"))).hasSize(stores);
        });
  }

  private String status() throws Exception {
    return kubelet.worker("signalbox-server-0").exec("signalbox", "status", CONFIG);
  }

  private Tree budget() {
    return plane.get("/apis/policy/v1/namespaces/zk/poddisruptionbudgets/signalbox-store");
  }

  private int evict(String pod) {
    String eviction =
        """
        {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}""";
    return plane.api.send("POST", PODS + pod + "/eviction", eviction.formatted(pod)).status();
  }

  private void scale(int replicas) {
    plane.kubectl("-n", "zk", "scale", "statefulset/signalbox-store", "--replicas=" + replicas);
  }

  /** As Kubernetes does a minute after the machine has been deleted. */
  private void deleteByForce(String machine) {
    plane.kubectl(
        "-n", "zk", "delete", "pods", "--force", "--field-selector=spec.nodeName=" + machine);
  }

  private void helm(String verb, String... options) {
    List<Object> words = new ArrayList<>(List.of(verb, "-n", "zk", "signalbox"));
    words.add(site.release().resolve("helm/signalbox"));
    words.addAll(List.of(options));
    plane.helm(words.toArray());
  }
}
