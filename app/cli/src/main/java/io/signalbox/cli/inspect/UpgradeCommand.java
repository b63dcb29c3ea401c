package io.signalbox.cli.inspect;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.runtime.Release;
import io.signalbox.server.inspect.ServerUpgrade;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.protocol.GossipView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox upgrade}. */
@Command(
    name = "upgrade",
    description = "Shows each node's version and the cluster's format, or confirms an upgrade.")
public final class UpgradeCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Mixin private ClusterOptions cluster;

  /**
   * Turns on what needs the new format, which includes some fixes. It is off because there is no
   * way back. Give it once every node has the new version and you will keep it. The gain was not
   * measured. See journal/decisions/operations/upgrading.md.
   */
  @Option(
      names = "--confirm",
      description =
          "Use this version's format from now on, if every node has it. There is no way back.")
  private boolean confirm;

  @Override
  public void run() {
    Configuration configuration = cluster.configuration();
    Optional<GossipView> store =
        configuration.usesFoundationDb()
            ? Optional.empty()
            : Optional.of(ask(StoreOperator::status, configuration));
    String outcome = ClusterAccess.lend(configuration, it -> upgrade(it, store, configuration));
    System.out.print(outcome);
  }

  /** Returns what there is to say. */
  private String upgrade(
      ClusterAccess access, Optional<GossipView> store, Configuration configuration) {
    ServerUpgrade servers = new ServerUpgrade(access.loop(), access.store(), access.network());
    Versions versions = new Versions(Release.CURRENT, store, access.await(servers::survey));
    if (!confirm || versions.isConfirmed()) {
      return versions.text();
    }
    int format = Release.CURRENT.newestFormat();
    refuseIfAny(versions.obstacles());
    // The servers go first, so that one that is too old can still read why it must stop.
    access.await(() -> servers.raiseTo(format));
    if (store.isPresent()) {
      raiseStore(format, configuration);
    }
    return "The cluster now uses the format of Signalbox %s. Older versions can no longer join it.\n"
        .formatted(Release.nameOf(format));
  }

  private static void raiseStore(int format, Configuration configuration) {
    long startNanos = System.nanoTime();
    StoreQuestion raise = (operator, done) -> operator.raiseFormat(format, done);
    for (GossipView view = ask(raise, configuration);
        view.layout().format() < format;
        view = ask(raise, configuration)) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        refuseIfAny(view.obstaclesTo(format));
        throw new CommandFailure("the store does not serve: mend that, and confirm again");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static void refuseIfAny(List<String> obstacles) {
    if (!obstacles.isEmpty()) {
      throw new CommandFailure(
          "cannot confirm the upgrade to %s: %s"
              .formatted(Release.CURRENT, String.join(", and ", obstacles)));
    }
  }

  private static GossipView ask(StoreQuestion question, Configuration configuration) {
    return StoreQuestion.ask(question, configuration)
        .view()
        .orElseThrow(
            () -> new CommandFailure("no node of the store answered: see 'signalbox status'"));
  }
}
