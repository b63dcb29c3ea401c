package io.signalbox.system.kubernetes;

import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Takes one pod through its life as the kubelet does: its start, its probe, its hook and its end.
 */
final class PodWorker {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final HttpClient PROBER =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final Sandbox sandbox;
  private final ControlPlane plane;
  private final Tree container;
  private final String path;
  private volatile Tree pod;
  private volatile Process process;
  private volatile boolean isLost;
  private volatile boolean hasRestarted;
  private String reported = "";
  private boolean isReady;
  private int failures;
  private Instant nextProbe = Instant.MIN;

  PodWorker(Kubelet.Site site, Tree pod, int number) throws IOException {
    this.plane = site.plane();
    this.pod = pod;
    this.sandbox = new Sandbox(site, pod, number);
    this.container = pod.list("spec.containers").getFirst();
    this.path = "/api/v1/namespaces/" + pod.text("metadata.namespace") + "/pods/" + name();
  }

  String name() {
    return pod.text("metadata.name");
  }

  String machine() {
    return pod.text("spec.nodeName");
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  boolean hasRestarted() {
    return hasRestarted;
  }

  void update(Tree latest) {
    pod = latest;
  }

  /** Its machine loses power, or the pod has been deleted by force. */
  void lose() {
    isLost = true;
    sandbox.unplug();
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  String exec(String... command) throws IOException {
    return Programs.run(
        sandbox.inside(container, Sandbox.mainOf(process).orElseThrow(), List.of(command)));
  }

  void run() throws IOException, InterruptedException {
    report("Pending");
    for (Tree init : pod.list("spec.initContainers")) {
      if (sandbox.start(init).waitFor() != 0) {
        throw new AssertionError(
            "the container " + init.text("name") + " of " + name() + " failed");
      }
    }
    process = sandbox.start(container);
    while (!isLost && !pod.has("metadata.deletionTimestamp")) {
      if (process.waitFor(PAUSE) && !isLost) {
        isReady = false;
        if (pod.text("spec.restartPolicy").equals("Never")) {
          report(process.exitValue() == 0 ? "Succeeded" : "Failed");
          return;
        }
        hasRestarted = true;
        Thread.sleep(Duration.ofSeconds(1));
        process = sandbox.start(container);
      }
      probe();
    }
    stop();
    isReady = false;
    report(isLost ? "Running" : "Succeeded");
    if (!isLost) {
      plane.api.send(
          "DELETE",
          path,
          """
          {"gracePeriodSeconds": 0, "preconditions": {"uid": "%s"}}"""
              .formatted(pod.text("metadata.uid")));
    }
  }

  private void stop() throws IOException, InterruptedException {
    Optional<ProcessHandle> main = Sandbox.mainOf(process);
    while (main.isEmpty() && !process.waitFor(PAUSE)) {
      main = Sandbox.mainOf(process);
    }
    List<String> hook =
        container.list("lifecycle.preStop.exec.command").stream().map(Tree::text).toList();
    if (main.isPresent() && !hook.isEmpty()) {
      awaitWithinGrace(
          sandbox
              .inside(container, main.get(), hook)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start());
    }
    main.ifPresent(ProcessHandle::destroy);
    awaitWithinGrace(process);
    process.destroyForcibly().waitFor();
  }

  private void awaitWithinGrace(Process awaited) throws InterruptedException {
    while (!awaited.waitFor(PAUSE)
        && !isLost
        && Instant.now().isBefore(Instant.parse(pod.text("metadata.deletionTimestamp")))) {
      probe();
    }
  }

  private void probe() throws InterruptedException {
    Tree probe = container.at("readinessProbe");
    if (probe.has("httpGet") && Instant.now().isAfter(nextProbe)) {
      nextProbe = Instant.now().plusSeconds(probe.number("periodSeconds"));
      failures = succeeds(probe) ? 0 : failures + 1;
      isReady = failures == 0 || (isReady && failures < probe.number("failureThreshold"));
    }
    report("Running");
  }

  private boolean succeeds(Tree probe) throws InterruptedException {
    int port =
        container.list("ports").stream()
            .filter(it -> it.text("name").equals(probe.text("httpGet.port")))
            .findAny()
            .orElseThrow()
            .number("containerPort");
    URI uri = URI.create("http://" + sandbox.address + ":" + port + probe.text("httpGet.path"));
    Duration timeout = Duration.ofSeconds(probe.number("timeoutSeconds"));
    try {
      var request = HttpRequest.newBuilder(uri).timeout(timeout).build();
      return PROBER.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  private void report(String phase) {
    if (!reported.equals(phase + isReady)) {
      reported = phase + isReady;
      plane.api.send(
          "PATCH",
          path + "/status",
          """
          {"metadata": {"uid": "%s"},
           "status": {"phase": "%s", "podIP": "%s", "podIPs": [{"ip": "%3$s"}],
             "conditions": [{"type": "Ready", "status": "%s", "lastTransitionTime": "%s"}]}}"""
              .formatted(
                  pod.text("metadata.uid"),
                  phase,
                  sandbox.address,
                  isReady ? "True" : "False",
                  Instant.now()));
    }
  }
}
