package io.signalbox.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HttpDoorTest {
  private static final int MAX_CONNECTIONS = 4;
  private static final int FLOOD = 50;

  private final List<Socket> sockets = new ArrayList<>();
  private final HttpServer server = HttpServer.create();
  private final HttpDoor door =
      new HttpDoor(new InetSocketAddress("127.0.0.1", 0), server, MAX_CONNECTIONS);

  HttpDoorTest() throws IOException {
    door.serve(
        "/", it -> new HttpPort.Response(200, HttpDoor.originOf(it).getHostAddress()).send(it));
    door.start();
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    door.close();
  }

  @Test
  void aProbeGetsInThoughIdleConnectionsFillThePort() throws IOException {
    flood();

    assertThat(answerTo(connect("127.0.0.1", door.port()))).startsWith("HTTP/1.1 200");
  }

  /** Only Linux answers on all of 127.0.0.0/8. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFloodPushesOutOnlyItsOwnAndHandlersLearnWhoAsks() throws IOException {
    Socket slow = connect("127.0.0.2", door.port());
    flood();

    assertThat(answerTo(slow)).endsWith("127.0.0.2");
  }

  @Test
  void nobodyIsServedWhoGoesRoundIt() throws IOException {
    assertThat(answerTo(connect("127.0.0.1", server.getAddress().getPort()))).isEmpty();
  }

  /** Returns once all but its last few have been closed. */
  private void flood() throws IOException {
    int first = sockets.size();
    for (int i = 0; i < FLOOD; i++) {
      connect("127.0.0.1", door.port());
    }
    for (Socket socket : sockets.subList(first, first + FLOOD - MAX_CONNECTIONS)) {
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  private Socket connect(String from, int port) throws IOException {
    sockets.add(new Socket("127.0.0.1", port, InetAddress.getByName(from), 0));
    sockets.getLast().setSoTimeout(20_000);
    return sockets.getLast();
  }

  private static String answerTo(Socket socket) throws IOException {
    socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
