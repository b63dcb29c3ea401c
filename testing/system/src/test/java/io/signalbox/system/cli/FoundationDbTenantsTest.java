package io.signalbox.system.cli;

import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import java.nio.file.Path;

/** The same orders, to servers that hear of them through a polled tail. */
@NeedsFoundationDb
class FoundationDbTenantsTest extends TenantsTest {
  @Override
  LocalCluster up(Path directory, String setting) {
    return LocalCluster.onFoundationDb(directory, 2, setting);
  }
}
