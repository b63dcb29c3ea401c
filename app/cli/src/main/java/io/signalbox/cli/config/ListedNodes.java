package io.signalbox.cli.config;

import io.signalbox.runtime.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The store.nodes of a file, as they were last read. Loops ask for them, and a file may be slow to
 * come, so a question only has another thread read it, once a second at most.
 */
final class ListedNodes implements Supplier<List<Address>> {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Path file;
  private final AtomicBoolean isReading = new AtomicBoolean();
  private volatile List<Address> nodes = List.of();

  ListedNodes(Path file) {
    this.file = file;
  }

  @Override
  public List<Address> get() {
    if (isReading.compareAndSet(false, true)) {
      Thread.ofPlatform().name("store-nodes").daemon().start(this::read);
    }
    return nodes;
  }

  private void read() {
    try {
      String text = Configuration.read(file).get(Settings.STORE_NODES.key());
      if (text != null) {
        nodes = Settings.STORE_NODES.parser().apply(text.strip());
      }
    } catch (RuntimeException _) {
      // It is being edited, and the last list stands.
    }
    LockSupport.parkNanos(PAUSE.toNanos());
    isReading.set(false);
  }
}
