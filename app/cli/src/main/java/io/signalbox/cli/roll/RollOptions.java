package io.signalbox.cli.roll;

import io.signalbox.cli.common.CommandFailure;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code roll} and {@code local roll} both take. */
public final class RollOptions {
  /** The two kinds of node. */
  enum Role {
    STORE,
    SERVER
  }

  @Option(
      names = "--only",
      paramLabel = "ROLE",
      description = "store or server. Default: the store nodes, and then the servers.")
  private @Nullable Role only;

  @Option(
      names = "--wait-seconds",
      paramLabel = "S",
      description =
          "How long to wait until a node may stop, and then until it is back. Default: 600.")
  private int waitSeconds = 600;

  @Option(
      names = "--allow-outage",
      description = "Also restart a cluster's only server, or a store that has one copy.")
  boolean allowsOutage;

  @Option(names = "--afresh", description = "Do not carry on with a roll that was interrupted.")
  boolean isAfresh;

  @Option(names = "--dry-run", description = "Only list the nodes, and say whether each may stop.")
  boolean isDryRun;

  boolean includes(Node node) {
    return only == null || (only == Role.STORE) == node.isStore();
  }

  boolean includesServers() {
    return only != Role.STORE;
  }

  Duration patience() {
    if (waitSeconds < 1) {
      throw new CommandFailure("--wait-seconds must be at least 1");
    }
    return Duration.ofSeconds(waitSeconds);
  }
}
