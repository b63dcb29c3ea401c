package io.signalbox.cli.pod;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.Settings;
import io.signalbox.runtime.Address;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox pod}: one method for each verb. */
@Command(
    name = "pod",
    description = "What the Helm chart's pods run besides their nodes.",
    synopsisSubcommandLabel = "VERB")
public final class PodCommand {
  @Command(description = "Prints the zone of a machine of Kubernetes, or nothing if it has none.")
  void zone(
      @Option(names = "--node", paramLabel = "NAME", required = true, description = "The machine.")
          String node,
      @Option(
              names = "--label",
              paramLabel = "KEY",
              required = true,
              description = "The label that has its zone.")
          String label) {
    if (!node.matches("[a-z0-9][a-z0-9.-]*")) {
      throw new CommandFailure("'" + node + "' is no name of a machine of Kubernetes");
    }
    Optional<String> zone =
        KubernetesApi.ofThisPod()
            .get("/api/v1/nodes/" + node)
            .orThrow()
            .text("metadata", "labels", label);
    zone.ifPresentOrElse(
        System.out::println,
        () -> System.err.printf("%s has no label %s, so this pod has no zone%n", node, label));
  }

  @Command(
      description =
          "A store node's preStop hook. It returns once the store can do without the node, and"
              + " removes the node first if its StatefulSet has shrunk.")
  void stop(
      @Option(names = "--namespace", paramLabel = "NS", required = true, description = "The pod's.")
          String namespace,
      @Option(names = "--name", paramLabel = "POD", required = true, description = "The pod's.")
          String name,
      @Mixin ConfigurationOptions options) {
    Configuration given = options.load().forBuiltInStore("only servers are needed");
    Address self =
        given
            .get(Settings.STORE_ADDRESS)
            .orElseThrow(() -> new CommandFailure("say with store.address which node this is"));
    // Its own name resolves even while the name server is out.
    Configuration configuration =
        given.withList(
            Settings.STORE_NODES,
            Stream.concat(Stream.of(self), given.get(Settings.STORE_NODES).stream())
                .distinct()
                .toList());
    StorePod own = new StorePod(KubernetesApi.ofThisPod()::send, namespace, name);
    new Departure(new ConfiguredStore(configuration), self, own).await();
  }
}
