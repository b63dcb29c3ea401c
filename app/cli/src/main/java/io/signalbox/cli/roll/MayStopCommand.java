package io.signalbox.cli.roll;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.inspect.ServerRestarts;
import io.signalbox.store.layout.Member;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signalbox may-stop}. */
@Command(
    name = "may-stop",
    description = "Tells whether the cluster would go on serving if one node stopped now.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {"0:it may stop", "1:there is no such node, or no answer", "3:it may not stop"})
public final class MayStopCommand implements Callable<Integer> {
  private static final int NEEDED = 3;

  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "NODE",
      description = "A store node's number or address, or a server's address for clients.")
  private String name = "";

  @Override
  public Integer call() {
    return Lookout.lend(
        cluster.configuration(),
        lookout -> {
          Node node = findStoreNode(lookout).orElseGet(() -> findServer(lookout));
          Optional<String> objection = lookout.objectionToStopping(node);
          System.out.println(
              objection
                  .map(why -> "No, %s may not stop now: %s.".formatted(node, why))
                  .orElse("Yes, %s may stop now.".formatted(node)));
          return objection.isEmpty() ? 0 : NEEDED;
        });
  }

  private Optional<Node> findStoreNode(Lookout lookout) {
    List<Member> members =
        lookout
            .knownStore()
            .map(it -> it.view().orElseThrow().layout().members())
            .orElse(List.of());
    return members.stream()
        .filter(it -> name.equals(it.address().toString()) || name.equals("" + (it.id() + 1)))
        .findAny()
        .map(it -> new Node(true, it.address().toString()));
  }

  private Node findServer(Lookout lookout) {
    ServerRestarts.Look look = lookout.knownServers();
    if (look.find(name).isEmpty() && !look.absent().contains(name)) {
      throw new CommandFailure(
          "the cluster has no node '%s': 'signalbox upgrade' lists them all".formatted(name));
    }
    return new Node(false, name);
  }
}
