package io.signalbox.cli.node;

import ch.qos.logback.classic.Level;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.config.Setting;
import io.signalbox.cli.config.Settings;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configuration that a node runs with, which SIGHUP has it read again. A reload takes all the
 * {@linkplain Setting#isReloadable settings that can change}, or none
 * (journal/decisions/operations/reloading-settings.md).
 */
final class Reloader {
  private static final Logger LOG = LoggerFactory.getLogger(Reloader.class);

  private volatile Configuration current;
  private Consumer<Configuration> server = _ -> {};

  Reloader(Configuration first) {
    this.current = first;
  }

  /** Any thread may call this. */
  Configuration current() {
    return current;
  }

  /** The server takes each new configuration whole, or throws {@link CommandFailure}. */
  void include(Consumer<Configuration> reload) {
    server = reload;
  }

  static void setLogLevel(Configuration configuration) {
    ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.signalbox"))
        .setLevel(Level.toLevel(configuration.get(MonitoringSettings.LOG_LEVEL)));
  }

  /** It has a thread of its own, since files may be slow to come. */
  void follow(HangUps hangUps, Supplier<Configuration> source) {
    Thread.ofPlatform()
        .name("reload")
        .daemon()
        .start(
            () -> {
              while (true) {
                hangUps.await();
                reload(source);
              }
            });
  }

  private void reload(Supplier<Configuration> source) {
    Configuration written;
    Configuration next;
    try {
      written = source.get();
      next = current.withReloaded(written);
      server.accept(next);
    } catch (RuntimeException failure) {
      LOG.error(
          "Not reloading, so nothing has changed: {}",
          failure instanceof CommandFailure ? failure.getMessage() : failure.toString());
      return;
    }
    String changed = keysOf(next, current);
    current = next;
    setLogLevel(next);
    LOG.info(
        "Reloaded the configuration{}", changed.isEmpty() ? "" : ", with new values of " + changed);
    // Whatever needs the new store.nodes reads them for itself.
    String ignored =
        keysOf(
            written,
            next.usesFoundationDb()
                ? next
                : next.withList(Settings.STORE_NODES, written.get(Settings.STORE_NODES)));
    if (!ignored.isEmpty()) {
      LOG.warn("These changes need a restart of each node that uses them: {}", ignored);
    }
  }

  /** Those whose values differ, with commas between. */
  static String keysOf(Configuration one, Configuration other) {
    return one.differencesFrom(other).stream().map(Setting::key).collect(Collectors.joining(", "));
  }
}
