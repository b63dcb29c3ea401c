package io.signalbox.server.lifecycle;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Loop;
import io.signalbox.server.serve.Check;
import io.signalbox.server.serve.Connection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the writes behind a {@linkplain SessionAttach suspect} handshake, which its client may
 * have given up on long ago. They go ahead once the client has shown that it read the answer. Then
 * this was its newest connection, and any later one fences it.
 *
 * <p>A request shows nothing, since it may have been sent behind the handshake and be as late as
 * the network likes. A ping does, and a client that waits for a reply soon sends one.
 */
final class WriteGate implements Check {
  /** A client that is still sending requests after this long is too busy ever to ping. */
  private static final Duration BUSY_AFTER = Duration.ofSeconds(1);

  /** Its zxid is from this connection, so the client's next handshake is not suspect. */
  private static final Refusal REFUSAL = new Refusal(ErrorCode.CONNECTION_LOSS, true);

  private final Connection connection;
  private final Loop loop;
  private final Liveness liveness;
  private final boolean mayPingThoughBusy;
  private OptionalLong heldSinceNanos = OptionalLong.empty();

  WriteGate(Connection connection, Liveness liveness) {
    this.connection = connection;
    this.loop = connection.serving.loop();
    this.liveness = liveness;
    this.mayPingThoughBusy = connection.traits().mayPingThoughBusy();
  }

  @Override
  public boolean isOver() {
    return liveness.hasShownWelcome();
  }

  /** A batch that begins with a read has no write. */
  @Override
  public int admit(List<Call> calls) {
    if (calls.getFirst().request() instanceof Request.Read) {
      return calls.size();
    }
    if (heldSinceNanos.isEmpty()) {
      heldSinceNanos = OptionalLong.of(loop.nowNanos());
      if (mayYetPingThoughBusy()) {
        loop.schedule(Duration.ofNanos(nanosLeftForTicker()), connection::flush);
      }
    }
    return 0;
  }

  @Override
  public boolean admitsSecond(Call first, Call second) {
    return isOver();
  }

  @Override
  public @Nullable Refusal refusal() {
    boolean mayYetPing =
        !liveness.hasMissedPing(loop.nowNanos())
            && (liveness.heardNanos() - heldSinceNanos.orElseThrow() < BUSY_AFTER.toNanos()
                || mayYetPingThoughBusy());
    return mayYetPing ? null : REFUSAL;
  }

  /** Whether the client may have a ticker, and the time for its first ping has not passed. */
  private boolean mayYetPingThoughBusy() {
    return mayPingThoughBusy && nanosLeftForTicker() > 0;
  }

  private long nanosLeftForTicker() {
    return liveness.grantedNanos() + liveness.timeoutNanos() / 2 - loop.nowNanos();
  }
}
