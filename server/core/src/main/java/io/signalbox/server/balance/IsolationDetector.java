package io.signalbox.server.balance;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.inspect.Peers;
import io.signalbox.server.schema.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a server is <i>isolated</i>: it has lost the store, and either another server has
 * not or it has lost most other servers too. Its clients' sessions are then aging, and they would
 * wait two thirds of their timeout before trying elsewhere. If most say that they have no store
 * either, clients are as well off where they are.
 */
final class IsolationDetector {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);

  /** Longer than other servers go on saying that they serve, if they have lost the store too. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** After an outage of the whole store, servers find it again up to a second apart. */
  private static final int CONFIRMATIONS = 3;

  private final Loop loop;
  private final Network network;
  private final Consumer<Boolean> listener;
  private List<Member> peers = List.of();
  private long storeNanos;
  private int confirmations;
  private boolean isolated;

  IsolationDetector(Loop loop, Network network, Consumer<Boolean> listener) {
    this.loop = loop;
    this.network = network;
    this.listener = listener;
    this.storeNanos = loop.nowNanos();
  }

  /** The store has just confirmed a tick, and lists these other servers. */
  void noteStore(List<Member> others) {
    peers = others;
    storeNanos = loop.nowNanos();
    confirmations = 0;
    setIsolated(false);
  }

  /** The first look comes just as the silence is long enough. */
  void checkPeriodically() {
    Duration untilSilent = SILENCE.minusNanos(loop.nowNanos() - storeNanos);
    if (!peers.isEmpty() && !untilSilent.isPositive()) {
      ask();
    }
    loop.schedule(untilSilent.isPositive() ? untilSilent : INTERVAL, this::checkPeriodically);
  }

  private void ask() {
    long lostNanos = storeNanos;
    Peers.askIfAllAreOut(
        loop,
        network,
        peers,
        allOut -> {
          if (storeNanos == lostNanos) {
            onAnswer(allOut);
          }
        });
  }

  /** It stays isolated until it has the store again, since it can serve nobody till then. */
  private void onAnswer(boolean allOut) {
    if (allOut) {
      confirmations = 0;
    } else if (++confirmations >= CONFIRMATIONS) {
      setIsolated(true);
    }
  }

  private void setIsolated(boolean now) {
    if (now != isolated) {
      isolated = now;
      if (now) {
        LOG.warn(
            "Sending all clients on: this server has lost the store, and others seem not to have");
      }
      listener.accept(now);
    }
  }
}
