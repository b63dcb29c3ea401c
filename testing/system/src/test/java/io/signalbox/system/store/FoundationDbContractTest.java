package io.signalbox.system.store;

import io.signalbox.conformance.StoreSuite;
import io.signalbox.conformance.StoreUnderTest;
import io.signalbox.localfdb.LocalFoundationDb;
import io.signalbox.system.NeedsFoundationDb;
import io.signalbox.system.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import net.jqwik.api.lifecycle.AfterContainer;
import net.jqwik.api.lifecycle.BeforeContainer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The contract, on three processes of FoundationDB. Each test has a prefix of its own. */
@NeedsFoundationDb
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("JUnitMethodInvoked") // An override prepares for the test that it inherits.
class FoundationDbContractTest extends StoreSuite {
  private static PortBlock ports;
  private static Path directory;
  private static LocalFoundationDb cluster;
  private String prefix;

  @BeforeAll
  @BeforeContainer
  static void startCluster() throws IOException {
    ports = PortBlock.reserve();
    directory = Files.createTempDirectory("signalbox-foundationdb");
    cluster = LocalFoundationDb.up(directory, ports.first(), 3);
    cluster.awaitSettled();
  }

  @AfterAll
  @AfterContainer
  static void stopCluster() {
    cluster.close();
    ports.close();
    Directories.delete(directory);
  }

  /** The prefix is as long as one may be, since it counts against FoundationDB's limits. */
  @Override
  protected StoreUnderTest startEmptyStore() {
    prefix = UUID.randomUUID().toString().repeat(2).substring(0, 64);
    return new HostedFoundationDb(cluster, prefix);
  }

  /** It comes last, since FoundationDB may serve no read for some seconds after so long a jump. */
  @Test
  @Order(Integer.MAX_VALUE)
  @Override
  public void theVersionsSkipPastAVersionstampAndKeepTheData() {
    clearOtherTrees();
    super.theVersionsSkipPastAVersionstampAndKeepTheData();
  }

  @Test
  @Override
  public void aTailFollowsAJumpOfTheVersions() {
    clearOtherTrees();
    super.aTailFollowsAJumpOfTheVersions();
  }

  /** Only a tree that has its cluster to itself may jump. */
  private void clearOtherTrees() {
    cluster.command(
        "writemode on; clearrange \"\" \\x02%s; clearrange \\x02%s\\x01 \\xff"
            .formatted(prefix, prefix));
  }
}
