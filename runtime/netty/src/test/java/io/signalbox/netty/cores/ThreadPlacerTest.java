package io.signalbox.netty.cores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadPlacerTest {
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  @AfterEach
  void endThreads() {
    end.complete(null);
  }

  @Test
  void theSharesOfAClusterCoverTheCoresOnce() {
    BitSet cores = new BitSet();
    cores.set(0, 32);
    cores.clear(5);
    List<BitSet> shares =
        Stream.of(CoreShare.SERVERS, CoreShare.CLIENTS, CoreShare.STORE)
            .map(share -> CoreShare.parse(share.toString()).among(cores))
            .toList();
    assertThat(shares).map(BitSet::cardinality).containsExactly(16, 9, 6);
    assertThat(shares.stream().flatMapToInt(BitSet::stream).toArray())
        .containsExactly(cores.stream().toArray());
    assertThat(CoreShare.STORE.among(cores.get(0, 16)).isEmpty()).isTrue();
  }

  @Test
  void onlyLoopsAndCollectorsAreConfinedAndTheyAreFreedAgain() throws IOException {
    assumeTrue(Kernel.open().isPresent());
    Kernel kernel = Kernel.open().orElseThrow();
    BitSet all = kernel.cores(ProcessHandle.current().pid());
    assumeTrue(all.cardinality() > 1);
    BitSet own = all.get(0, all.nextSetBit(0) + 1);
    BitSet rest = (BitSet) all.clone();
    rest.andNot(own);
    long collector = start(kernel, "ZWorker-placed");
    long loop = start(kernel, "placed-loop");
    long other = start(kernel, "placed-other");
    var placer =
        new ThreadPlacer(
            kernel,
            name -> Optional.of(Duration.ofMillis(1)).filter(_ -> name.equals("placed-loop")),
            all,
            own,
            rest,
            new SpareCores(0, _ -> {}));
    placer.look(true);
    placer.look(true);

    placer.decide(new Confinement.Load(3, 0, 0.5, 0.5));
    assertThat(List.of(kernel.cores(loop), kernel.cores(other))).containsExactly(own, all);
    assertThat(kernel.cores(collector)).isEqualTo(rest);

    // The loop only waits.
    placer.look(true);
    assertThat(List.of(kernel.cores(loop), kernel.cores(other))).containsExactly(all, all);
    assertThat(kernel.cores(collector)).isEqualTo(all);
  }

  private long start(Kernel kernel, String name) throws IOException {
    CompletableFuture<Void> running = new CompletableFuture<>();
    Thread.ofPlatform()
        .name(name)
        .start(
            () -> {
              running.complete(null);
              end.join();
            });
    running.join();
    return kernel.threads().stream()
        .filter(it -> kernel.name(it).equals(name))
        .findAny()
        .orElseThrow();
  }
}
