package io.signalbox.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ListedNodesTest {
  @Test
  @Timeout(60)
  void aConfigurationFollowsItsFileUnlessAnOptionNamesTheNodes(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file = Files.writeString(directory.resolve("settings"), "store.nodes=old:1\n");
    Configuration plain = load("--config=" + file).with(Settings.SERVER_PORT, 1);
    Configuration joining = plain.with(Settings.STORE_NODES, "seed:1");
    Configuration overridden = load("--config=" + file, "--set=store.nodes=other:1");

    Files.writeString(file, "store.nodes=new:2\n");
    while (!plain.latestStoreNodes().get().equals(List.of(new Address("new", 2)))) {
      Thread.sleep(10);
    }

    assertThat(joining.latestStoreNodes().get()).isEmpty();
    assertThat(overridden.latestStoreNodes()).isNotInstanceOf(ListedNodes.class);
  }

  private static Configuration load(String... arguments) {
    return CommandLine.populateCommand(new ConfigurationOptions(), arguments).load();
  }
}
