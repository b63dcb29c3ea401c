package io.signalbox.cli.roll;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox roll}. */
@Command(
    name = "roll",
    description = {
      "Restarts or upgrades every node, one at a time, and waits until each step is safe.",
      "If it fails or is interrupted, run it again to carry on."
    })
public final class RollCommand implements Runnable {
  @Mixin private ClusterOptions cluster;
  @Mixin private RollOptions options;

  @Option(
      names = "--exec",
      paramLabel = "CMD",
      required = true,
      description =
          "A shell command that restarts one node. Its environment has NODE_ROLE (store or server),"
              + " NODE_HOST and NODE_PORT.")
  private String command = "";

  @Option(
      names = "--notes",
      paramLabel = "FILE",
      description = "Where the progress is kept until the end. Default: ${DEFAULT-VALUE}.")
  private Path notes = Path.of("signalbox-roll.json");

  @Override
  public void run() {
    if (command.isBlank()) {
      throw new CommandFailure("--exec needs a command that restarts one node");
    }
    Roll.run(cluster.configuration(), options, notes, command, this::restart);
  }

  private void restart(Node node) {
    Address address = Address.parse(node.address());
    ProcessBuilder shell = new ProcessBuilder("/bin/sh", "-c", command).inheritIO();
    Map<String, String> environment = shell.environment();
    // That is the launcher's, and would mislead a Java program that the command starts.
    environment.remove("CLASSPATH");
    environment.put("NODE_ROLE", node.isStore() ? "store" : "server");
    environment.put("NODE_HOST", address.host());
    environment.put("NODE_PORT", Integer.toString(address.port()));
    try {
      int status = shell.start().onExit().join().exitValue();
      if (status != 0) {
        throw new CommandFailure(
            "the command for %s exited with %d. Mend that, and run this again to carry on"
                .formatted(node, status));
      }
    } catch (IOException failure) {
      throw new CommandFailure("cannot run /bin/sh", failure);
    }
  }
}
