package io.signalbox.cli.inspect;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.inspect.MissingServers;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox forget}. */
@Command(
    name = "forget",
    description = {
      "Stops counting servers that are gone for good as missing.",
      "A server that was stopped with SIGTERM needs none of this. One that comes back counts again."
    })
public final class ForgetCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @ArgGroup(multiplicity = "1")
  private Choice choice = new Choice();

  /** Which servers are meant. */
  static final class Choice {
    @Parameters(paramLabel = "SERVER", description = "Its address, as 'status' has it.")
    private List<String> names = List.of();

    @Option(names = "--all", description = "Every server that is missing.")
    private boolean all;
  }

  /** Forgets the chosen ones among a cluster's missing servers. */
  public static MissingServers.Forgotten forget(
      Configuration configuration, Predicate<String> isChosen) {
    return ClusterAccess.lend(configuration, it -> it.forgetServers(isChosen));
  }

  @Override
  public void run() {
    var outcome = forget(cluster.configuration(), it -> choice.all || choice.names.contains(it));
    outcome.forgotten().forEach(name -> System.out.println("Forgot the server " + name + "."));
    String rest =
        outcome.stillMissing().isEmpty()
            ? "No server is missing."
            : "Still missing: " + String.join(", ", outcome.stillMissing()) + ".";
    List<String> wrong =
        choice.names.stream().filter(it -> !outcome.forgotten().contains(it)).toList();
    if (!wrong.isEmpty()) {
      throw new CommandFailure(
          "cannot forget %s, since no missing server has that address. %s"
              .formatted(String.join(" or ", wrong), rest));
    }
    System.out.println(rest);
  }
}
