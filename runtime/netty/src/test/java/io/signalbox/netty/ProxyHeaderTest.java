package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ProxyHeaderTest {
  private static final InetSocketAddress PROXY = new InetSocketAddress("127.0.0.2", 9);
  private static final InetSocketAddress CLIENT = new InetSocketAddress("192.0.2.1", 1000);
  private static final String SECOND_VERSION = "\r\n\r\n\0\r\nQUIT\n";

  /** Only the first header may count, since a client could send another. */
  private static final String REST = "PROXY TCP4 192.0.2.66 192.0.2.9 1000 2181\r\n";

  private static String binary(String hex) {
    return SECOND_VERSION + new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }

  static Stream<Arguments> headers() {
    return Stream.of(
        Arguments.of("PROXY TCP4 192.0.2.1 192.0.2.9 1000 2181\r\n", CLIENT),
        Arguments.of("PROXY TCP6 ::ffff:192.0.2.1 ::1 1000 2181\r\n", CLIENT),
        Arguments.of("PROXY UNKNOWN\r\n", PROXY),
        Arguments.of("PROXY UNKNOWN " + "x".repeat(91) + "\r\n", PROXY),
        Arguments.of(
            "PROXY TCP4 192.0.2.1 192.0.2.9 0 0\r\n", new InetSocketAddress("192.0.2.1", 0)),
        Arguments.of(binary("2111000cc0000201c000020903e80885"), CLIENT),
        Arguments.of(binary("21110011c0000201c000020903e80885ea00020102"), CLIENT),
        Arguments.of(binary("20000000"), PROXY));
  }

  @ParameterizedTest
  @MethodSource("headers")
  void aHeaderIsTakenOffHoweverItIsCut(String header, InetSocketAddress client) {
    String all = header + REST;
    for (int cut = 0; cut <= all.length(); cut++) {
      var socket = new Socket(all.substring(0, cut), all.substring(cut));

      assertThat(socket.named).containsExactly(client);
      assertThat(socket.passedOn()).isEqualTo(REST);
      assertThat(socket.channel.pipeline().first()).isNull();
      assertThat(ProxyHeader.skip(ByteBuffer.wrap(all.getBytes(ISO_8859_1), 0, cut)).remaining())
          .isEqualTo(Math.max(0, cut - header.length()));
    }
  }

  static Stream<String> nonsense() {
    return Stream.of(
        "\0\0\0-\0\0\0\0\0\0\0\0\0\0\0\0",
        "PROXY TCP4 a.example 192.0.2.9 1000 2181\r\n",
        "PROXY TCP4 192.0.2.1 192.0.2.9 70000 2181\r\n",
        "PROXY TCP4 192.0.2.1\r\n",
        "PROXY TCP4 192.0.2.1 192.0.2.9 1000 2181\n",
        "PROXY TCP4 192.0.2.1 192.0.2.9 -1 2181\r\n",
        "PROXY TCP4 ::1 ::1 1000 2181\r\n",
        "PROXY UNKNOWN " + "x".repeat(92) + "\r\n",
        "PROXY " + "x".repeat(200) + "\r\n",
        binary("2111ffff"),
        binary("21110002c000"),
        binary("2f11000cc0000201c000020903e80885"));
  }

  @ParameterizedTest
  @MethodSource("nonsense")
  void anythingElseIsRefusedAndNothingBehindItPasses(String start) {
    var socket = new Socket(start + REST, REST);

    assertThat(socket.isAborted).isTrue();
    assertThat(socket.named).isEmpty();
    assertThat(socket.passedOn()).isEmpty();
  }

  @Test
  void aLineThatIsTooLongIsRefusedBeforeItEnds() {
    String longest = "PROXY UNKNOWN " + "x".repeat(92);

    assertThat(new Socket(longest).isAborted).isFalse();
    assertThat(new Socket(longest, "x").isAborted).isTrue();
  }

  private static final class Socket {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<InetSocketAddress> named = new ArrayList<>();
    boolean isAborted;

    Socket(String... pieces) {
      ProxyHeader.expect(channel, PROXY, named::add, () -> isAborted = true);
      for (String piece : pieces) {
        if (channel.isOpen()) {
          channel.writeInbound(Unpooled.copiedBuffer(piece, ISO_8859_1));
        }
      }
    }

    String passedOn() {
      StringBuilder text = new StringBuilder();
      while (channel.readInbound() instanceof ByteBuf bytes) {
        text.append(bytes.toString(ISO_8859_1));
        bytes.release();
      }
      return text.toString();
    }
  }
}
