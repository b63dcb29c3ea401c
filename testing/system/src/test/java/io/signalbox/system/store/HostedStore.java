package io.signalbox.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.FileDisk;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Mark;
import io.signalbox.store.StoreClient;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreSettings;
import io.signalbox.storechecker.Client;
import io.signalbox.system.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Store nodes in the test's own process, on real threads, sockets and files. */
final class HostedStore extends InRealTime {
  private static final String CLUSTER = "test";

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final PortBlock ports = PortBlock.reserve();
  private final NettyRuntime clientHost = new NettyRuntime(failures::add);
  private final List<FileDisk> disks = new ArrayList<>();
  private final List<Address> addresses;
  private final Path directory;
  private NettyRuntime nodeHost;

  HostedStore(int nodes) {
    addresses =
        IntStream.range(0, nodes)
            .mapToObj(i -> new Address("127.0.0.1", ports.first() + i))
            .toList();
    try {
      directory = Files.createTempDirectory("signalbox-store");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    restart();
  }

  @Override
  public Client connect() {
    Loop loop = clientHost.newLoop("client");
    return new Client(loop, new StoreClient(loop, clientHost.network(), CLUSTER, addresses));
  }

  @Override
  public void crash() {
    nodeHost.close();
    disks.forEach(FileDisk::close);
    disks.clear();
  }

  @Override
  public void restart() {
    nodeHost = new NettyRuntime(failures::add);
    for (int node = 0; node < addresses.size(); node++) {
      FileDisk disk = FileDisk.open(directory.resolve("store-" + node));
      disks.add(disk);
      StoreNode.start(
          StoreSettings.of(CLUSTER, addresses, addresses.get(node)).withLoops(1, 2),
          nodeHost::newLoop,
          nodeHost.network(),
          disk,
          new HeapMemory(),
          _ -> Mark.inHeap(),
          new SplittableRandom());
    }
  }

  @Override
  public void close() {
    List<Throwable> whileRunning = List.copyOf(failures);
    clientHost.close();
    crash();
    ports.close();
    Directories.delete(directory);
    assertThat(whileRunning).as("what loops threw").isEmpty();
  }
}
