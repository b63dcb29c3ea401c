package io.signalbox.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files and JVM options with which ZooKeeper and its client do --tls and --sasl. */
record Security(Path cluster, Options options) {
  private static final String DIGEST =
      "org.apache.zookeeper.server.auth.DigestLoginModule required";

  List<String> forClient() throws IOException {
    List<String> jvm = new ArrayList<>(List.of("-Dzookeeper.sasl.client=" + options.sasl));
    if (options.sasl) {
      jvm.addAll(login(jaas("Client", "username=\"survey\" password=\"secret\"")));
    }
    if (options.tls) {
      jvm.add("-Dzookeeper.client.secure=true");
      jvm.add("-Dzookeeper.clientCnxnSocket=org.apache.zookeeper.ClientCnxnSocketNetty");
      jvm.addAll(stores("ssl", "client-local"));
    }
    return jvm;
  }

  /** As with Signalbox, TLS is then on every link. */
  List<String> forZooKeeper() throws IOException {
    List<String> jvm = new ArrayList<>();
    String provider = "-Dzookeeper.authProvider.%d=org.apache.zookeeper.server.auth.%s";
    if (options.sasl) {
      jvm.addAll(login(serverJaas()));
      jvm.add(provider.formatted(1, "SASLAuthenticationProvider"));
    }
    if (options.tls) {
      new Program(Program.ROOT.resolve("bin/signalbox"), "certificates", "--client", "local")
          .with(List.of("--dir", cluster.resolve("tls"), "--host", "localhost,127.0.0.1"))
          .silent()
          .run();
      jvm.add("-Dzookeeper.serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory");
      jvm.add(provider.formatted(2, "X509AuthenticationProvider"));
      jvm.add("-Dzookeeper.client.portUnification=true");
      for (String prefix : List.of("ssl", "ssl.quorum")) {
        jvm.add("-Dzookeeper." + prefix + ".hostnameVerification=false");
        jvm.addAll(stores(prefix, "server"));
      }
    }
    return jvm;
  }

  Path serverJaas() throws IOException {
    return jaas("Server", "user_survey=\"secret\"");
  }

  /** It lies beside the cluster's directory, which must be empty when the cluster starts. */
  private Path jaas(String section, String settings) throws IOException {
    return Files.writeString(
        cluster.resolveSibling(section + ".jaas"),
        "%s { %s %s; };\n".formatted(section, DIGEST, settings));
  }

  private static List<String> login(Path jaas) {
    return List.of("-Djava.security.auth.login.config=" + jaas, "-Dzookeeper.fips-mode=false");
  }

  /** ZooKeeper wants a key and its certificate in one file. */
  private List<String> stores(String prefix, String owner) throws IOException {
    Path files = cluster.resolve("tls").resolve(owner);
    Path both =
        Files.writeString(
            files.resolve("keystore.pem"),
            Files.readString(files.resolve("tls.key"))
                + Files.readString(files.resolve("tls.crt")));
    return List.of(
        "-Dzookeeper." + prefix + ".trustStore.location=" + files.resolve("ca.crt"),
        "-Dzookeeper." + prefix + ".trustStore.type=PEM",
        "-Dzookeeper." + prefix + ".keyStore.location=" + both);
  }
}
