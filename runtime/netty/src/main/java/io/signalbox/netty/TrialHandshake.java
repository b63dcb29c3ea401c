package io.signalbox.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Optional;
import java.util.stream.Stream;

/** A handshake in memory, which finds whatever the real engine has against a certificate. */
final class TrialHandshake {
  private static final int MAX_FLIGHTS = 4;

  private TrialHandshake() {}

  /** Why it failed, unless it did not. */
  static Optional<String> between(SslContext connecting, SslContext accepting) {
    SslHandler client = connecting.newHandler(ByteBufAllocator.DEFAULT);
    SslHandler server = accepting.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel near = new EmbeddedChannel(client);
    EmbeddedChannel far = new EmbeddedChannel(server);
    try {
      for (int flight = 0; flight < MAX_FLIGHTS; flight++) {
        pass(near, far);
        pass(far, near);
      }
      return Stream.of(client, server).allMatch(end -> end.handshakeFuture().isSuccess())
          ? Optional.empty()
          : Optional.of("a handshake does not end");
    } catch (Exception failure) {
      // Such a channel also throws checked exceptions, which it does not declare.
      return Optional.of(String.valueOf(failure.getMessage()));
    } finally {
      for (EmbeddedChannel end : new EmbeddedChannel[] {near, far}) {
        var _ = end.close();
        end.releaseOutbound();
      }
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
