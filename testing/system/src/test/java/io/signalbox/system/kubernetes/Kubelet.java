package io.signalbox.system.kubernetes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stands in for every machine's kubelet and for the name server. It runs each pod that the
 * scheduler has placed, from the release. It has no images, limits on resources or liveness probes.
 */
final class Kubelet {
  private final Site site;
  private final Map<String, PodWorker> workers = new ConcurrentHashMap<>();
  private final Set<String> lostMachines = ConcurrentHashMap.newKeySet();
  private int nextAddress = 2;

  /**
   * What the pods share.
   *
   * @param release the unpacked tarball
   */
  record Site(ControlPlane plane, Path directory, Path release) {
    /** Has the file {@code hosts}. */
    Path names() {
      return directory.resolve("names");
    }

    Path logOf(String pod) {
      return directory.resolve(pod + ".log");
    }
  }

  Kubelet(Site site) throws IOException {
    this.site = site;
    Files.createDirectories(site.names());
    inBackground(
        () -> {
          while (true) {
            followPods();
            publishNames();
            Thread.sleep(Duration.ofMillis(200));
          }
        });
  }

  /** Runs a task whose failure is the end of the test. */
  static void inBackground(Callable<Void> task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                task.call();
              } catch (Exception | AssertionError failure) {
                KubernetesStory.fail(failure);
              }
            });
  }

  void addMachine(String name, String zone) {
    site.plane()
        .create(
            "/api/v1/nodes",
            """
            {"metadata": {"name": "%1$s",
               "labels": {"kubernetes.io/hostname": "%1$s", "topology.kubernetes.io/zone": "%2$s"}},
             "status": {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "30"},
               "conditions": [{"type": "Ready", "status": "True"}]}}"""
                .formatted(name, zone));
  }

  /** One that any machine can mount. */
  void addVolume(String name) {
    site.plane()
        .create(
            "/api/v1/persistentvolumes",
            """
            {"metadata": {"name": "%s"},
             "spec": {"capacity": {"storage": "50Gi"}, "accessModes": ["ReadWriteOnce"],
               "hostPath": {"path": "%s"}}}"""
                .formatted(name, site.directory().resolve("volumes/" + name)));
  }

  /** Its pods die without a word, and stay in the API until somebody deletes them by force. */
  void loseMachine(String name) {
    lostMachines.add(name);
    workers().stream().filter(it -> it.machine().equals(name)).forEach(PodWorker::lose);
  }

  List<PodWorker> workers() {
    return List.copyOf(workers.values());
  }

  PodWorker worker(String pod) {
    return workers().stream()
        .filter(it -> it.name().equals(pod))
        .findAny()
        .orElseThrow(() -> new AssertionError("there is no pod " + pod));
  }

  private void followPods() throws IOException {
    Set<String> gone = new HashSet<>(workers.keySet());
    List<Tree> pods = site.plane().get("/api/v1/pods").list("items");
    pods.forEach(it -> gone.remove(it.text("metadata.uid")));
    gone.forEach(uid -> workers.remove(uid).lose());
    for (Tree pod : pods) {
      String uid = pod.text("metadata.uid");
      if (workers.containsKey(uid)) {
        workers.get(uid).update(pod);
      } else if (pod.has("spec.nodeName") && !lostMachines.contains(pod.text("spec.nodeName"))) {
        // No address comes twice, so whoever keeps an old one is found out.
        PodWorker worker = new PodWorker(site, pod, nextAddress++);
        workers.put(uid, worker);
        inBackground(
            () -> {
              worker.run();
              return null;
            });
      }
    }
  }

  /** Gives pods the names that a cluster's name server would, by their services' endpoints. */
  private void publishNames() throws IOException {
    StringBuilder hosts = new StringBuilder("127.0.0.1 localhost\n");
    for (Tree slice : site.plane().get("/apis/discovery.k8s.io/v1/endpointslices").list("items")) {
      for (Tree endpoint : slice.list("endpoints")) {
        if (endpoint.has("hostname") && endpoint.text("conditions.ready").equals("true")) {
          hosts.append(
              "%s %s.%s.%s.svc.cluster.local\n"
                  .formatted(
                      endpoint.list("addresses").getFirst().text(),
                      endpoint.text("hostname"),
                      slice.map("metadata.labels").get("kubernetes.io/service-name"),
                      slice.text("metadata.namespace")));
        }
      }
    }
    Path draft = Files.writeString(site.names().resolve("draft"), hosts);
    Files.move(draft, site.names().resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
  }
}
