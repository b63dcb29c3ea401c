package io.signalbox.cli.node;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.Recovery;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Member;
import io.signalbox.store.protocol.GossipView;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox force-rejoin}. */
@Command(
    name = "force-rejoin",
    description = "Makes restarted store nodes stop waiting for a lost peer. May lose data.")
public final class ForceRejoinCommand implements Runnable {
  private static final String RISK =
      """
      this can lose acknowledged writes.
      A restarted node waits for all its peers because it cannot tell whether its own disk is an
      old copy. If every node that is running has all that it ever wrote, nothing is lost. If one
      has an old, empty or repaired disk, writes that only it and the missing node held are lost.
      Since nobody can tell, every session ends, and new locks wait for session.max-timeout. A
      server that has seen lost writes stops: start it again. Wipe the missing node before it
      comes back.
      The only voter of a store that may grow waits for this command at every start. That is safe
      if store.nodes on that machine names every node that the store has ever had, they are all
      up, and no other machine runs as this node.
      It is safer to start the missing node, even with an empty disk. To go ahead, add \
      --accept-data-loss""";

  /** No longer than an operator is told to wait before a second try. */
  private static final Duration NOTE_PATIENCE = Duration.ofSeconds(10);

  @Mixin private ClusterOptions cluster;

  /**
   * Brings back a store that waits for what it has lost. It is off because acknowledged writes may
   * go for good. Give it if the missing disks will never return. Nothing was measured. See
   * journal/decisions/store/rejoin.md.
   */
  @Option(names = "--accept-data-loss", description = "Without this, it only explains the risk.")
  private boolean accepted;

  @Override
  public void run() {
    if (!accepted) {
      throw new CommandFailure(RISK);
    }
    StoreStatus status = cluster.ask(StoreOperator::forceRejoin);
    int told = status.answerCount();
    if (told == 0) {
      throw new CommandFailure("no store node answered");
    }
    System.out.println("Told " + told + " store nodes. Follow them with 'signalbox status'.");
    status.view().ifPresent(ForceRejoinCommand::nameTheSilent);
    if (status.lostPartitions().orElse(null) instanceof String loss) {
      throw new CommandFailure(loss);
    }
    if (!Recovery.noteForcedBranch(cluster.configuration(), NOTE_PATIENCE)) {
      System.out.println(
          "The cluster does not serve yet. Once it does, take a backup, which tells later restores"
              + " of this force.");
    }
  }

  private static void nameTheSilent(GossipView view) {
    for (Member member : view.layout().members()) {
      if (view.isSilent(member.id())) {
        System.out.printf(
            "Node %d (%s) is given up only if it had been silent for 10 s. If the others still"
                + " wait for it 10 s from now, run this again.%n",
            member.id() + 1, member.address());
      }
    }
  }
}
