package io.signalbox.system.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One pod's network, volumes and containers, as a container engine would give it those. */
final class Sandbox {
  private static final Path SCRIPT = Path.of("src/test/kubernetes/container.sh").toAbsolutePath();
  private static final Pattern VARIABLE = Pattern.compile("\\$\\$|\\$\\((\\w+)\\)");

  final String address;
  private final Kubelet.Site site;
  private final Tree pod;
  private final Path directory;
  private final String network;
  private final String user;
  private final Map<String, Path> volumes = new HashMap<>();

  Sandbox(Kubelet.Site site, Tree pod, int number) throws IOException {
    this.site = site;
    this.pod = pod;
    this.address = ControlPlane.SUBNET + number;
    this.network = "pod" + number;
    this.directory = site.directory().resolve("pods/" + number);
    this.user = pod.text("spec.securityContext.runAsUser");
    Files.createDirectories(directory.resolve("root"));
    Path memory = Files.createDirectories(directory.resolve("shm"));
    Tools.run("mount", "-t", "tmpfs", "-o", "size=64m", "none", memory);
    Tools.run("ip", "netns", "add", network);
    Tools.run(
        "ip", "link", "add", "name", network, "type", "veth", "peer", "name", "eth0", "netns",
        network);
    Tools.run("ip", "link", "set", "dev", network, "master", ControlPlane.BRIDGE, "up");
    Tools.run("ip", "-n", network, "address", "add", address + "/24", "dev", "eth0");
    Tools.run("ip", "-n", network, "link", "set", "dev", "eth0", "up");
    Tools.run("ip", "-n", network, "link", "set", "dev", "lo", "up");
    for (Tree volume : pod.list("spec.volumes")) {
      Path path = fill(volume);
      Tools.run("chown", "-R", user + ":" + pod.text("spec.securityContext.fsGroup"), path);
      volumes.put(volume.text("name"), path);
    }
  }

  /** Its output goes to the log of all the pods of this name. */
  Process start(Tree container) throws IOException {
    List<Object> words =
        new ArrayList<>(List.of("nsenter", "--net=/run/netns/" + network, "unshare", "--mount"));
    words.addAll(List.of("--pid", "--fork", "--kill-child", SCRIPT, directory.resolve("root")));
    words.addAll(List.of(site.release(), site.names(), user));
    words.addAll(List.of(directory.resolve("shm"), "/dev/shm", "rw"));
    for (Tree mount : container.list("volumeMounts")) {
      words.add(volumes.get(mount.text("name")));
      words.addAll(List.of(mount.text("mountPath"), mount.has("readOnly") ? "ro" : "rw"));
    }
    words.add("--");
    Map<String, String> environment = environment(container);
    container.list("command").forEach(it -> words.add(expand(it.text(), environment)));
    Path log = site.logOf(pod.text("metadata.name"));
    Files.writeString(log, "", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    Tools.run("chown", user, log);
    return command(container, words)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  /** What runs the container's own command, unless that has yet to start or has ended. */
  static Optional<ProcessHandle> mainOf(Process container) {
    return container
        .children()
        .flatMap(ProcessHandle::children)
        .filter(it -> it.info().user().filter("root"::equals).isEmpty())
        .findFirst();
  }

  /** A further command in a running container, as for a hook or 'kubectl exec'. */
  ProcessBuilder inside(Tree container, ProcessHandle main, List<String> command) {
    List<Object> words = new ArrayList<>(List.of("nsenter", "--target=" + main.pid()));
    words.addAll(List.of("--net", "--mount", "--pid", "--root", "--wd"));
    words.addAll(List.of("--setuid=" + user, "--setgid=" + user));
    words.addAll(command);
    return command(container, words);
  }

  /** As the kubelet does within a minute or two of a change, under the running containers. */
  void refreshConfigMaps() throws IOException {
    for (Tree volume : pod.list("spec.volumes")) {
      if (volume.has("configMap")) {
        fill(volume);
      }
    }
  }

  /** Nothing more gets in or out, not even the end of a connection. */
  void unplug() {
    Tools.run("ip", "link", "set", "dev", network, "down");
  }

  private ProcessBuilder command(Tree container, List<Object> words) {
    ProcessBuilder process = Programs.command(words.toArray());
    process.environment().clear();
    process.environment().putAll(environment(container));
    return process;
  }

  private Map<String, String> environment(Tree container) {
    Map<String, String> all = new LinkedHashMap<>();
    // The Containerfile's, and the kubelet's.
    all.put("PATH", "/opt/signalbox/bin:/usr/sbin:/usr/bin");
    all.put("HOME", "/var/lib/signalbox");
    all.put("KUBERNETES_SERVICE_HOST", ControlPlane.HOST);
    all.put("KUBERNETES_SERVICE_PORT", Integer.toString(ControlPlane.PORT));
    container.list("envFrom").forEach(it -> all.putAll(secret(it.text("secretRef.name"))));
    for (Tree variable : container.list("env")) {
      all.put(
          variable.text("name"),
          variable.has("valueFrom")
              ? pod.text(variable.text("valueFrom.fieldRef.fieldPath"))
              : expand(variable.text("value"), all));
    }
    return all;
  }

  private static String expand(String text, Map<String, String> variables) {
    return VARIABLE
        .matcher(text)
        .replaceAll(
            it ->
                Matcher.quoteReplacement(
                    it.group(1) == null ? "$" : variables.getOrDefault(it.group(1), it.group())));
  }

  private Path fill(Tree volume) throws IOException {
    if (volume.has("persistentVolumeClaim")) {
      Tree claim = own("persistentvolumeclaims/" + volume.text("persistentVolumeClaim.claimName"));
      Tree bound = site.plane().get("/api/v1/persistentvolumes/" + claim.text("spec.volumeName"));
      return Files.createDirectories(Path.of(bound.text("spec.hostPath.path")));
    }
    Map<String, String> files = new HashMap<>();
    if (volume.has("configMap")) {
      files.putAll(own("configmaps/" + volume.text("configMap.name")).map("data"));
    } else if (volume.has("secret")) {
      files.putAll(secret(volume.text("secret.secretName")));
    } else if (volume.has("projected")) {
      files.putAll(own("configmaps/kube-root-ca.crt").map("data"));
      files.put("token", token());
    }
    Path path = Files.createDirectories(directory.resolve(volume.text("name")));
    for (var file : files.entrySet()) {
      Files.writeString(path.resolve(file.getKey()), file.getValue());
    }
    return path;
  }

  private String token() {
    return site.plane()
        .create(
            inNamespace("serviceaccounts/" + pod.text("spec.serviceAccountName") + "/token"),
            """
            {"spec": {"boundObjectRef": {"apiVersion": "v1", "kind": "Pod", "name": "%s", "uid": "%s"}}}"""
                .formatted(pod.text("metadata.name"), pod.text("metadata.uid")))
        .text("status.token");
  }

  private Map<String, String> secret(String name) {
    Map<String, String> data = own("secrets/" + name).map("data");
    data.replaceAll((_, value) -> new String(Base64.getDecoder().decode(value), UTF_8));
    return data;
  }

  private Tree own(String path) {
    return site.plane().get(inNamespace(path));
  }

  private String inNamespace(String path) {
    return "/api/v1/namespaces/" + pod.text("metadata.namespace") + "/" + path;
  }
}
