package io.signalbox.importer;

import io.signalbox.importer.Probes.Port;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;

/** What can be seen of a ZooKeeper whose files have been read, and which should have stopped. */
final class Activity {
  private Activity() {}

  /** Why it seems to run, unless it does not. One that is idle may write at any time. */
  static Optional<String> sign(ZooKeeperData data, DataFiles files) throws IOException {
    Optional<String> process =
        LocalServer.findSign(files).or(() -> data.ensemble().signOfLife(Activity::probe));
    return data.hasMovedOn() ? Optional.of("its log has grown") : process;
  }

  /** The config node may name machines that are long gone. */
  private static Port probe(InetSocketAddress member) {
    return Probes.port(member) == Port.OPEN ? Port.OPEN : Port.CLOSED;
  }
}
