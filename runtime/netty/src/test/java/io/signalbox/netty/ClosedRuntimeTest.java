package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A runtime that has been closed keeps no memory, however many a command makes. */
@Timeout(120)
class ClosedRuntimeTest {
  @Test
  void aSmallProcessCanMakeOneAfterAnother(@TempDir Path directory) throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Path log = directory.resolve("log");
    var builder =
        new ProcessBuilder(
                java,
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                Rounds.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    try {
      int status = process.waitFor();
      assertThat(status).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Each round's buffers take a megabyte, of the 32 that it may have. */
  static final class Rounds {
    private Rounds() {}

    static void main(String[] arguments) throws Exception {
      Tls tls = Tls.mutual(BareTlsTest.certificateIn(Path.of(arguments[0])));
      try {
        for (int round = 0; round < 150; round++) {
          converse(tls);
        }
      } catch (Throwable failure) {
        NettyRuntime.halt(failure);
      }
    }

    private static void converse(Tls tls) {
      try (NettyRuntime host = new NettyRuntime()) {
        Network network = host.network().securedBy(tls);
        Loop loop = host.newLoop("test");
        CompletableFuture<Void> done = new CompletableFuture<>();
        var acceptor = new Network.Acceptor(loop, link -> new Echo(done).on(link));
        Address address =
            network.listen(new Address("127.0.0.1", 0), 100, List.of(acceptor)).address();
        loop.execute(
            () -> {
              Echo echo = new Echo(done);
              echo.on(network.connect(loop, address, 100, echo)).onFrame(ByteBuffer.allocate(0));
            });
        done.join();
      }
    }
  }

  /** It answers a few frames, so that later ones go past Netty. */
  private static final class Echo implements Link.Receiver {
    private final CompletableFuture<Void> done;
    private Link link;
    private int frames;

    Echo(CompletableFuture<Void> done) {
      this.done = done;
    }

    Echo on(Link link) {
      this.link = link;
      return this;
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      if (++frames < 5) {
        link.send(ByteBuffer.allocate(8));
      } else {
        done.complete(null);
      }
    }

    @Override
    public void onClosed() {
      done.completeExceptionally(new IllegalStateException("closed"));
    }
  }
}
