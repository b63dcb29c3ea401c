package io.signalbox.cli.tls;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.SecuritySettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code signalbox certificates}. */
@Command(
    name = "certificates",
    description =
        "Makes a cluster's certificates. Run again, it keeps the authorities and what is not asked"
            + " for.")
public final class CertificatesCommand implements Runnable {

  @Option(names = "--dir", paramLabel = "D", required = true, description = "Where they go.")
  @SuppressWarnings("NullAway.Init") // The option is required.
  private Path directory;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      split = ",",
      description =
          "Makes the servers' certificate, for these names or addresses that clients dial.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--client",
      paramLabel = "NAME",
      split = ",",
      description = "Makes a certificate for a client, which ACLs know as x509:CN=NAME.")
  private List<String> clients = new ArrayList<>();

  @Option(names = "--renew", description = "Makes the nodes' certificate anew.")
  private boolean renew;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long they last. Default: ${DEFAULT-VALUE}.")
  private int days = Certificates.DEFAULT_DAYS;

  @Override
  public void run() {
    if (days < 1) {
      throw new CommandFailure("--days must be at least 1");
    }
    Certificates certificates = new Certificates(directory.toAbsolutePath(), Duration.ofDays(days));
    if (renew && !certificates.hasClusterAuthority()) {
      throw new CommandFailure(
          "a renewal needs the authorities that were made at first. Put them back in "
              + certificates.authoritiesDirectory());
    }
    if (renew || !certificates.exist()) {
      certificates.issueForCluster();
      say(
          "For every node",
          SecuritySettings.CLUSTER_TLS_DIR.key() + "=" + certificates.clusterDirectory());
    }
    if (!hosts.isEmpty()) {
      certificates.issueForServers(hosts);
      say(
          "For every server",
          SecuritySettings.SERVER_TLS_DIR.key() + "=" + certificates.serverDirectory());
    }
    for (String client : clients) {
      say("For the client x509:CN=" + client, certificates.issueForClient(client));
    }
    say("For no node, but somewhere safe", certificates.authoritiesDirectory());
  }

  private static void say(String forWhom, Object what) {
    System.out.println(forWhom + ": " + what);
  }
}
