package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransportTest {
  /** The others are a blackhole route, a prohibit route, a filter, no local port and a timeout. */
  @ParameterizedTest
  @CsvSource({"111, true", "22, false", "13, false", "1, false", "99, false", "110, false"})
  @EnabledOnOs(OS.LINUX)
  void onlyOneErrnoIsARefusal(int errno, boolean isRefusal) throws IOException {
    SocketChannel channel = Transport.best().newSocket();
    ((UnixChannel) channel).fd().close();
    Throwable cause = catchThrowable(() -> Errors.handleConnectErrno("connect", -errno));

    assertThat(Transport.isRefusal(channel, cause)).isEqualTo(isRefusal);
  }
}
