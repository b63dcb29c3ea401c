package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.PortBlock;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** MinIO on loopback, with the bucket "backups", behind a relay that can break connections. */
final class S3Server implements AutoCloseable {
  private static final String USER = "signalbox";
  private static final String PASSWORD = "a-test-password";
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final PortBlock ports;
  private final Path directory;
  private final Process process;
  private final ServerSocket relay;

  /** Is shown each piece of each request, which is cut off there if it says so. */
  volatile Predicate<String> cutsRequest = _ -> false;

  /** The same, but the request arrives, and its answer is lost. */
  volatile Predicate<String> losesAnswer = _ -> false;

  S3Server(Path directory) throws Exception {
    Path minio = Programs.find("minio");
    this.ports = PortBlock.reserve();
    this.directory = directory;
    Files.createDirectories(directory.resolve("data/backups"));
    ProcessBuilder command =
        Programs.command(
                minio,
                "server",
                "--address=127.0.0.1:" + ports.first(),
                "--certs-dir=" + directory.resolve("certificates"),
                directory.resolve("data"))
            .redirectOutput(directory.resolve("log").toFile());
    command.environment().clear();
    command
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                USER,
                "MINIO_ROOT_PASSWORD",
                PASSWORD,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    process = command.start();
    relay = new ServerSocket(ports.first() + 1, 50, LOOPBACK);
    Thread.ofVirtual().start(this::accept);
    Eventually.holds(() -> assertThat(directory.resolve("log")).content().contains("API:"));
  }

  /** All that a client could look for is given here, so that it contacts nothing else. */
  Map<String, String> environment() {
    return new HashMap<>(
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:" + relay.getLocalPort(),
            "AWS_REGION",
            "us-east-1",
            "AWS_ACCESS_KEY_ID",
            USER,
            "AWS_SECRET_ACCESS_KEY",
            PASSWORD,
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "AWS_CONFIG_FILE",
            directory.resolve("none").toString(),
            "AWS_SHARED_CREDENTIALS_FILE",
            directory.resolve("none").toString()));
  }

  private void accept() {
    try {
      while (true) {
        Socket client = relay.accept();
        Socket server = new Socket(LOOPBACK, ports.first());
        Thread.ofVirtual().start(() -> relayRequests(client, server));
        Thread.ofVirtual().start(() -> relayAnswers(server, client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void relayRequests(Socket client, Socket server) {
    try (client) {
      InputStream in = client.getInputStream();
      byte[] buffer = new byte[64 << 10];
      for (int length; (length = in.read(buffer)) > 0; ) {
        String piece = new String(buffer, 0, length, ISO_8859_1);
        if (cutsRequest.test(piece)) {
          server.close();
          return;
        } else if (losesAnswer.test(piece)) {
          client.shutdownOutput();
        }
        server.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // Either side has gone.
    }
  }

  private static void relayAnswers(Socket server, Socket client) {
    try (server;
        client) {
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // Either side has gone.
    }
  }

  @Override
  public void close() throws IOException {
    relay.close();
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
