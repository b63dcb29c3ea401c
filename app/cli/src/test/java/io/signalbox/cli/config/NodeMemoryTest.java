package io.signalbox.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryTest {
  private static final long GIB = 1 << 30;

  @ParameterizedTest
  @CsvSource({
    "40, 1, '', 32768, -Xmx2048m -XX:SoftMaxHeapSize=1024m -Xms1024m",
    "120, 1, '', 98304, -Xmx4096m -XX:SoftMaxHeapSize=2048m -Xms2048m",
    "5, 4, '', 1024, -Xmx576m -XX:SoftMaxHeapSize=320m -Xms320m",
    "40, 1, -Xmx8g -Xmx1G, 1024, -Xmx576m -XX:SoftMaxHeapSize=320m -Xms64m",
    "40, 1, -Xms1g -Xmx1024m, 1024, -Xmx576m -XX:SoftMaxHeapSize=320m -Xms320m",
    "8, 3, -XX:MaxRAMPercentage=12.5, 1024, -Xmx576m -XX:SoftMaxHeapSize=320m -Xms320m"
  })
  void aStoreNodesHeapIsAShareOfItsMemory(
      long totalGib, int nodes, String given, long memoryMib, String heap) {
    var memory = new NodeMemory(totalGib * GIB, 0, nodes, given);

    assertThat(String.join(" ", memory.forStore(Optional.empty())))
        .isEqualTo(
            "-XX:MaxDirectMemorySize=%1$s -Dsignalbox.memory=%1$s %2$s", memoryMib << 20, heap);
  }

  @ParameterizedTest
  @CsvSource({
    "20, '', 0, 10240, 2048, 8192",
    "20, -Xmx4g, 0, 2560, 960, 2496",
    "20, '', 4, 4096, 1344, 13632",
    "20, '', 16, 16384, 2048, 2560",
    "20, -Xmx2g, 8, 8192, 1024, 2048"
  })
  void bothRolesShareWhatAStoreNodeAloneWouldHave(
      long totalGib, String given, long setGib, long storeMib, long storeHeapMib, long heapMib) {
    var memory = new NodeMemory(totalGib * GIB, totalGib * GIB, 1, given);

    assertThat(memory.forCombined(Optional.of(setGib * GIB).filter(it -> it > 0)))
        .contains(
            "-Dsignalbox.memory=" + (storeMib << 20),
            "-XX:MaxDirectMemorySize=" + ((storeMib + heapMib - storeHeapMib) << 20),
            "-Dsignalbox.store-heap=" + (storeHeapMib << 20),
            "-Xmx" + heapMib + "m");
  }

  @Test
  void theOperatorsOptionsStand() {
    assertThat(new NodeMemory(GIB, GIB, 1, "-Xmx1g").forStore(Optional.of(4 * GIB))).isEmpty();
    assertThat(new NodeMemory(GIB, GIB, 1, "-Xmx1g").forServer()).isEmpty();
    assertThat(new NodeMemory(GIB, GIB, 1, "-XX:-AlwaysPreTouch").forServer())
        .isNotEmpty()
        .doesNotContain("-XX:+AlwaysPreTouch");
    assertThat(new NodeMemory(GIB, GIB, 1, "-XX:MaxDirectMemorySize=9g").forStore(Optional.empty()))
        .isNotEmpty()
        .noneMatch(option -> option.contains("MaxDirectMemorySize"));
  }

  @ParameterizedTest
  @CsvSource({"100, 1, -Xms2048m", "10, 1, -Xms1024m", "10, 6, -Xms256m"})
  void aServerTakesAPartOfWhatIsFree(long availableGib, int nodes, String least) {
    assertThat(new NodeMemory(100 * GIB, availableGib * GIB, nodes, "").forServer())
        .contains(least, "-XX:+AlwaysPreTouch");
  }

  @Test
  void anOptionOverridesTheFileWhereverItStands(@TempDir Path folder) throws IOException {
    String file = Files.writeString(folder.resolve("a=b"), "store.memory: 4 GiB\n").toString();

    assertThat(NodeMemory.configured("store", "--config=" + file)).contains(4 * GIB);
    assertThat(NodeMemory.configured("store", "--set", "store.memory=2g", "--config", file))
        .contains(2 * GIB);
    assertThat(NodeMemory.configured("store", "--config", file, "--set=store.memory=")).isEmpty();
    assertThat(NodeMemory.configured("store", "--dir", "store.memory=2g")).isEmpty();
  }

  @Test
  void mistakesAreLeftForTheNodeToReport() {
    assertThat(NodeMemory.configured("store", "--set", "store.memory=much")).isEmpty();
    assertThat(NodeMemory.configured("store", "--config", "missing", "--set")).isEmpty();
  }
}
