package io.signalbox.system.kubernetes;

import io.signalbox.cli.pod.KubernetesApi;
import io.signalbox.system.Eventually;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * The real etcd, API server, controller manager and scheduler, on a bridge that the pods share. It
 * needs namespaces of its own for the network, the mounts and the processes, and ends with those.
 */
final class ControlPlane {
  static final String SUBNET = "10.231.0.";
  static final String HOST = SUBNET + 1;
  static final String BRIDGE = "pods";
  static final int PORT = 6443;

  final KubernetesApi api;
  private final Path directory;
  private final Path kubeconfig;

  ControlPlane(Path directory) throws Exception {
    this.directory = Files.createDirectories(directory);
    this.kubeconfig = directory.resolve("kubeconfig");
    Tools.run("ip", "link", "set", "dev", "lo", "up");
    Tools.run(
        "ip", "link", "add", "name", BRIDGE, "address", "02:00:00:00:00:01", "type", "bridge");
    Tools.run("ip", "address", "add", HOST + "/24", "dev", BRIDGE);
    Tools.run("ip", "link", "set", "dev", BRIDGE, "up");

    String token = UUID.randomUUID().toString();
    Files.writeString(directory.resolve("token"), token);
    Files.writeString(directory.resolve("users"), token + ",admin,1,system:masters\n");
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Files.writeString(
        directory.resolve("accounts.key"),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted("PRIVATE KEY", Base64.getMimeEncoder().encodeToString(key)));
    Files.writeString(
        kubeconfig,
        """
        {apiVersion: v1, kind: Config, current-context: it,
         clusters: [{name: it, cluster: {server: "https://%s:%d", certificate-authority: ca.crt}}],
         users: [{name: it, user: {token: "%s"}}],
         contexts: [{name: it, context: {cluster: it, user: it}}]}
        """
            .formatted(HOST, PORT, token));
    Files.createSymbolicLink(directory.resolve("ca.crt"), Path.of("apiserver.crt"));

    start("etcd", "--data-dir=etcd");
    start(
        "kube-apiserver",
        "--etcd-servers=http://127.0.0.1:2379",
        "--cert-dir=.",
        "--bind-address=" + HOST,
        "--advertise-address=" + HOST,
        "--token-auth-file=users",
        "--authorization-mode=RBAC",
        "--service-cluster-ip-range=10.78.0.0/24",
        "--service-account-issuer=https://kubernetes.default.svc",
        "--service-account-key-file=accounts.key",
        "--service-account-signing-key-file=accounts.key",
        "--disable-admission-plugins=TaintNodesByCondition");
    Eventually.holds(() -> kubectl("get", "--raw=/readyz"));
    // The stand-in's machines send no heartbeats, and it marks a lost machine's pods itself.
    start(
        "kube-controller-manager",
        "--kubeconfig=kubeconfig",
        "--controllers=*,-node-lifecycle-controller",
        "--root-ca-file=ca.crt",
        "--leader-elect=false",
        "--secure-port=0");
    start("kube-scheduler", "--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0");
    api = new KubernetesApi(URI.create("https://" + HOST + ":" + PORT), directory);
  }

  Tree get(String path) {
    return new Tree(api.get(path).orThrow().body());
  }

  Tree create(String path, String json) {
    return new Tree(api.send("POST", path, json).orThrow().body());
  }

  String kubectl(Object... words) {
    return run("kubectl", "--cache-dir=" + directory.resolve("cache"), words);
  }

  String helm(Object... words) {
    return run("helm", "--repository-cache=" + directory.resolve("cache"), words);
  }

  private String run(String program, String cache, Object... words) {
    List<Object> all =
        new ArrayList<>(List.of("env", "HOME=" + directory, Tools.program(program), cache));
    all.add("--kubeconfig=" + kubeconfig);
    all.addAll(List.of(words));
    return Tools.run(all.toArray());
  }

  private void start(String program, String... options) throws IOException {
    List<Object> words = new ArrayList<>(List.of(options));
    words.addFirst(Tools.program(program));
    Programs.command(words.toArray())
        .directory(directory.toFile())
        .redirectOutput(directory.resolve(program + ".log").toFile())
        .start();
  }
}
