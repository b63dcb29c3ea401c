package io.signalbox.store.faults;

import java.util.function.Consumer;

/**
 * Every fault that the store is meant to survive. Each is struck, shown to have had its effect,
 * held for a while and then undone.
 */
enum Fault {
  KILL(Family.PROCESS, ProcessFaults::kill),
  MACHINE_VANISHES(Family.PROCESS, ProcessFaults::vanish),
  PAUSE(Family.PROCESS, ProcessFaults::pause),
  DEPOSED_LEADER_WAKES(Family.PROCESS, ProcessFaults::wakeDeposedLeader),
  STALLED_THREAD(Family.PROCESS, ProcessFaults::stallThread),
  WRONG_CLOCKS(Family.PROCESS, ProcessFaults::wrongClocks),
  CUT(Family.NETWORK, NetworkFaults::cut),
  CUT_ONE_WAY(Family.NETWORK, NetworkFaults::cutOneWay),
  CUT_ONE_PAIR(Family.NETWORK, NetworkFaults::cutOnePair),
  BROKEN_LINKS(Family.NETWORK, NetworkFaults::breakLinks),
  NO_QUORUM(Family.NETWORK, NetworkFaults::loseQuorum),
  NO_QUORUM_OF_REPLICAS(Family.NETWORK, NetworkFaults::loseReplicaSet),
  POWER_LOSS_EVERYWHERE(Family.DISK, DiskFaults::losePowerEverywhere),
  TORN_WRITE(Family.DISK, DiskFaults::tearWrite),
  LOGS_OUT_OF_STEP(Family.DISK, DiskFaults::tearLogsThatAreOutOfStep),
  FLIPPED_BIT_IN_LOG(Family.DISK, trial -> DiskFaults.flipBit(trial, "(order|sections)\\.log.*")),
  FLIPPED_BIT_AT_LOG_END(Family.DISK, DiskFaults::flipBitAtLogEnd),
  FLIPPED_BIT_IN_CHECKPOINT(
      Family.DISK, trial -> DiskFaults.flipBit(trial, "partition-\\d+|identity")),
  STALE_SECTORS(Family.DISK, DiskFaults::loseWritesToReusedFiles),
  FULL_DISK(Family.DISK, DiskFaults::fillDisk),
  EMPTY_DISK(Family.DISK, trial -> DiskFaults.forget(trial, false)),
  ONLY_CHECKPOINT_LOST(Family.DISK, DiskFaults::loseOnlyCheckpoint),
  OLD_DISK(Family.DISK, trial -> DiskFaults.forget(trial, true)),
  FOREIGN_NODE(Family.DISK, DiskFaults::bringForeignDisk),
  SLOW_DISKS(Family.DISK, SlowFaults::slowDisks),
  HUNG_FILE(Family.DISK, DiskFaults::hangFile),
  SLOW_LINKS(Family.NETWORK, SlowFaults::slowLinks),
  SLOW_ELECTION(Family.NETWORK, SlowFaults::slowElection),
  CLIENT_MISSES_A_REPLICA(Family.NETWORK, NetworkFaults::cutClientsFromReplicas),
  RESIZE(Family.LAYOUT, LayoutFaults::resize),
  REPLACE(Family.LAYOUT, LayoutFaults::replace),
  RESIZE_BESIDE_A_DEAD_NODE(Family.LAYOUT, LayoutFaults::resizeBesideADeadNode),
  RESIZE_IN_STORM(Family.LAYOUT, LayoutFaults::resizeInStorm),
  COPIES(Family.LAYOUT, LayoutFaults::changeCopies),
  COPIES_BESIDE_A_FAILURE(Family.LAYOUT, LayoutFaults::changeCopiesBesideAFailure),
  COPIES_IN_STORM(Family.LAYOUT, LayoutFaults::changeCopiesInStorm),
  VOTERS(Family.LAYOUT, LayoutFaults::changeVoters),
  ALL_THAT_MAY_FAIL(Family.LAYOUT, LayoutFaults::loseAllThatMay),
  CLEAN_RESTART(Family.LAYOUT, LayoutFaults::restartCleanly),
  CRASH_BESIDE_A_DEAD_NODE(Family.LAYOUT, LayoutFaults::crashBesideADeadNode),
  STORM(Family.PROCESS, Storm::strike),
  STORM_WITH_MESSAGES_ASTRAY(Family.NETWORK, NetworkFaults::leadMessagesAstray),
  /** It begins while the cluster is still forming, when no node has data that it can spare. */
  STORM_AT_BIRTH(Family.PROCESS, trial -> new Storm(trial, Storm.NOBODY).rage());

  /** Each has a subclass of {@link FaultSuite}. */
  enum Family {
    PROCESS,
    NETWORK,
    DISK,
    LAYOUT
  }

  private final Family family;
  private final Consumer<Trial> script;

  Fault(Family family, Consumer<Trial> script) {
    this.family = family;
    this.script = script;
  }

  Family family() {
    return family;
  }

  /** After this, the cluster has to make itself whole. */
  void strike(Trial trial) {
    trial.note("-- %s", this);
    script.accept(trial);
    trial.awaitRecovery();
    trial.expectCommitsFor(trial.between(0, 1500), NetworkFaults.MAX_GAP);
  }
}
