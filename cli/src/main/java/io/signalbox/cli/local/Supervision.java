package io.signalbox.cli.local;

import io.signalbox.runtime.Network;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A node's side of {@code signalbox local}. For a node started any other way it does nothing. */
public final class Supervision {
  @Option(names = "--pid-file", hidden = true)
  private Path pidPath;

  @Option(names = "--cut-file", hidden = true)
  private Path cutPath;

  private PidFile pidFile;

  public void announceRunning() {
    if (pidPath != null) {
      pidFile = new PidFile(pidPath);
      pidFile.claim();
    }
  }

  public void announceListening() {
    if (pidFile != null) {
      pidFile.announceListening();
    }
  }

  /** The network to use with other nodes. Clients must be served from the real one. */
  public Network betweenNodes(Network real) {
    return cutPath == null ? real : new CuttableNetwork(real, new CutFile(cutPath)::get);
  }
}
