package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Disk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node writes its checkpoints and its file 'committed' over the ones that they replace. */
class ReusedFilesTest {
  private static final String REPLACED = "(partition-\\d+|committed)";
  private static final int KEYS = 60;

  private final Story story = new Story(3, SimulatedCluster.TINY);

  @Test
  void aSteadyStoreMakesNoNewOnes() {
    filesDuring(20);
    Set<Disk.File> files = filesDuring(60);

    assertThat(files).hasSize(story.view().layout().partitions() + 3);
  }

  @Test
  void notBeforeTheUpgradeIsConfirmed() {
    story.foundInFormat(5);
    Set<Disk.File> files = filesDuring(40);

    assertThat(files).hasSizeGreaterThan(3 * SimulatedCluster.TINY.partitions());
    assertThat(files).allMatch(file -> file.read(8, Integer.BYTES).getInt() <= 5);

    story.raiseFormat(6);
    filesDuring(20);
    story.write(20);
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private Set<Disk.File> filesDuring(int passes) {
    Set<Disk.File> files = new HashSet<>();
    SimulatedDisk disk = story.cluster.disks[0];
    for (int i = 0; i < passes * KEYS; i++) {
      var set = new Mutation.Set(Story.key(-1 - i % KEYS), new byte[20]);
      story.commit(Transaction.blind(List.of(set)));
      story.letPass(5);
      disk.list().stream().filter(it -> it.matches(REPLACED)).map(disk::open).forEach(files::add);
    }
    return files;
  }
}
