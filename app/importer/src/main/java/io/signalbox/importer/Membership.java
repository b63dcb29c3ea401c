package io.signalbox.importer;

import io.signalbox.cli.common.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds out who the members of an ensemble are. Its config node cannot say, since that keeps the
 * old list when they are changed by a rolling restart. So this reads the configuration that the
 * followed server was started with, or one that the operator names.
 */
final class Membership {
  /** The server may be restarted with another list. */
  private static final Duration REFRESH = Duration.ofSeconds(1);

  /** The kernel tells when a process began to about a second. */
  private static final Duration START_ERROR = Duration.ofSeconds(2);

  /** What a configuration says, and when the last of its files changed. */
  private record Configured(Properties settings, Instant changed) {
    static Configured read(Path file, Function<String, Path> resolve) throws IOException {
      Properties settings = LocalServer.load(file);
      Instant changed = lastChange(file);
      if (settings.getProperty("dynamicConfigFile") instanceof String name) {
        Configured dynamic = read(resolve.apply(name.strip()), resolve);
        settings.putAll(dynamic.settings);
        changed = changed.isAfter(dynamic.changed) ? changed : dynamic.changed;
      }
      return new Configured(settings, changed);
    }

    /** ZooKeeper writes a reconfig's members to a file of their own, named for its version. */
    boolean mayBeReconfigured() {
      return settings
          .getProperty("dynamicConfigFile", "")
          .matches(".*\\.dynamic\\.\\p{XDigit}+\\s*");
    }

    EnsembleConfig members() {
      return new EnsembleConfig(
          settings.stringPropertyNames().stream()
              .sorted()
              .map(key -> key + "=" + settings.getProperty(key).strip())
              .collect(Collectors.joining("\n")),
          true);
    }
  }

  private final DataFiles files;
  private final Optional<Path> named;
  private Optional<EnsembleConfig> found = Optional.empty();
  private long lookAgainNanos = System.nanoTime();
  private EnsembleConfig lastNode = new EnsembleConfig("", false);

  Membership(DataFiles files, Optional<Path> named) {
    this.files = files;
    this.named = named;
  }

  /** The members as they last ran. Failing that, the config node's, which are not certain. */
  EnsembleConfig current(EnsembleConfig node) {
    if (!node.equals(lastNode) || System.nanoTime() - lookAgainNanos >= 0) {
      lastNode = node;
      lookAgainNanos = System.nanoTime() + REFRESH.toNanos();
      found = named.isPresent() ? Optional.of(readNamed()) : findRunning(node).or(() -> found);
    }
    return found.orElse(node);
  }

  private EnsembleConfig readNamed() {
    Path file = named.orElseThrow();
    try {
      EnsembleConfig config = Configured.read(file, file::resolveSibling).members();
      if (files.epoch() > 0 && config.members().isEmpty()) {
        throw new CommandFailure(file + " has no line server.N, so it is not this ensemble's");
      }
      return config;
    } catch (IOException failure) {
      throw new CommandFailure("cannot read ZooKeeper's configuration " + file, failure);
    }
  }

  private Optional<EnsembleConfig> findRunning(EnsembleConfig node) {
    return LocalProcesses.others().flatMap(each -> configOf(each, node).stream()).findFirst();
  }

  /** A file that has changed since the server read it is believed only if a reconfig did that. */
  private Optional<EnsembleConfig> configOf(ProcessHandle process, EnsembleConfig node) {
    List<String> command = LocalProcesses.commandOf(process);
    if (!command.contains(LocalServer.MEMBER_CLASS) || !LocalServer.runsOn(process, files)) {
      return Optional.empty();
    }
    Function<String, Path> resolve = name -> LocalProcesses.resolve(process, name);
    try {
      Configured configured = Configured.read(resolve.apply(command.getLast()), resolve);
      Instant readAt = process.info().startInstant().orElse(Instant.EPOCH).plus(START_ERROR);
      EnsembleConfig config = configured.members();
      boolean isInUse =
          configured.changed.isBefore(readAt)
              || (configured.mayBeReconfigured() && config.hasSameMembersAs(node));
      return Optional.of(isInUse ? config : config.uncertain());
    } catch (IOException | IllegalArgumentException anothersOrGone) {
      return Optional.empty();
    }
  }

  /** A file that is moved or copied into place may keep its old time of modification. */
  private static Instant lastChange(Path file) throws IOException {
    var ofLink = (FileTime) Files.getAttribute(file, "unix:ctime", LinkOption.NOFOLLOW_LINKS);
    var ofFile = (FileTime) Files.getAttribute(file, "unix:ctime");
    return Collections.max(List.of(ofLink, ofFile, Files.getLastModifiedTime(file))).toInstant();
  }
}
