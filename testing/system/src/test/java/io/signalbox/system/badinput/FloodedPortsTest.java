package io.signalbox.system.badinput;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.PortBlock;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.apache.zookeeper.proto.SetDataRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Idle connections on all four ports of {@code dev}, whose store and server share one limit. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FloodedPortsTest {
  private static final int DESCRIPTORS = 1024;

  /** More than a port's share, except for clients. */
  private static final int SIDE_FLOOD = 400;

  private final PortBlock ports = PortBlock.reserve();
  private final List<SocketChannel> idle = new ArrayList<>();
  private Process dev;

  @AfterEach
  void stop() throws IOException {
    dev.destroyForcibly().onExit().join();
    for (SocketChannel socket : idle) {
      socket.close();
    }
    ports.close();
  }

  @Test
  void togetherTheyLeaveDescriptorsForFiles(@TempDir Path directory) throws Exception {
    int clientPort = ports.first();
    Path log = directory.resolve("log");
    dev =
        Launcher.startWithDescriptors(
            DESCRIPTORS,
            log,
            "dev",
            "--dir=" + directory.resolve("data"),
            "--port=" + clientPort,
            "--set=server.peer-port=" + (clientPort + 1),
            "--set=server.http-port=" + (clientPort + 2));
    Eventually.holds(() -> assertThat(log).content().contains("/metrics are at"));

    try (RawClient honest = RawClient.connect(local(clientPort))) {
      honest.openSession(Duration.ofSeconds(40));
      flood(clientPort, DESCRIPTORS);
      flood(clientPort + 1, SIDE_FLOOD);
      flood(storePort(directory.resolve("data")), SIDE_FLOOD);
      flood(clientPort + 2, SIDE_FLOOD);

      for (int look = 0; look < 30; look++) {
        var set = new SetDataRequest("/", new byte[1], -1);
        assertThat(honest.call(OpCode.SET_DATA, set).error()).isZero();
        assertThat(Path.of("/proc", Long.toString(dev.pid()), "fd").toFile().list())
            .hasSizeLessThan(DESCRIPTORS - 32);
        Thread.sleep(50);
      }
    }
    assertThat(log).content().doesNotContain("Too many open files");
  }

  /** It does not wait for the connections, since a full port may never take them. */
  private void flood(int port, int connections) throws IOException {
    for (int i = 0; i < connections; i++) {
      idle.add(SocketChannel.open());
      idle.getLast().configureBlocking(false);
      idle.getLast().connect(local(port));
    }
  }

  private static int storePort(Path data) throws IOException {
    Properties told = new Properties();
    try (var file = Files.newBufferedReader(data.resolve("signalbox.properties"))) {
      told.load(file);
    }
    return Address.parse(told.getProperty("store.nodes")).port();
  }

  private static InetSocketAddress local(int port) {
    return new InetSocketAddress("127.0.0.1", port);
  }
}
