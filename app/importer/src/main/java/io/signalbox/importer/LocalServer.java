package io.signalbox.importer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** Finds the ZooKeeper that runs on some files, among the {@link LocalProcesses}. */
final class LocalServer {
  /** It stands alone too, if its configuration lists no others. */
  static final String MEMBER_CLASS = "org.apache.zookeeper.server.quorum.QuorumPeerMain";

  private static final List<String> MAIN_CLASSES =
      List.of(MEMBER_CLASS, "org.apache.zookeeper.server.ZooKeeperServerMain");

  private LocalServer() {}

  /** A server opens its log only at its first write, so its command line is a sign too. */
  static Optional<String> findSign(DataFiles files) throws IOException {
    return LocalProcesses.withFileOpenIn(files.logFolder().toRealPath())
        .map(process -> "the process " + process.pid() + " has ZooKeeper's log open")
        .or(
            () ->
                LocalProcesses.others()
                    .filter(process -> runsOn(process, files))
                    .findFirst()
                    .map(process -> "the process " + process.pid() + " is ZooKeeper on that data"));
  }

  /** One that has these snapshots, but keeps its log in another folder than theirs. */
  static Optional<ProcessHandle> withAnotherLog(DataFiles files) throws IOException {
    return LocalProcesses.withFileOpenIn(files.logFolder().toRealPath()).isPresent()
        ? Optional.empty()
        : LocalProcesses.others()
            .filter(it -> runsOn(it, files) && !uses(it, "dataLogDir", files.logFolder()))
            .findFirst();
  }

  static boolean runsOn(ProcessHandle process, DataFiles files) {
    return uses(process, "dataDir", files.snapshotFolder());
  }

  /** Its arguments are either a configuration file, or a port, the directory and perhaps more. */
  private static boolean uses(ProcessHandle process, String setting, Path folder) {
    List<String> arguments =
        LocalProcesses.commandOf(process).stream()
            .dropWhile(word -> !MAIN_CLASSES.contains(word))
            .skip(1)
            .toList();
    if (arguments.isEmpty()) {
      return false;
    }
    try {
      String directory;
      if (arguments.size() == 1) {
        Properties settings = load(LocalProcesses.resolve(process, arguments.getFirst()));
        directory = settings.getProperty(setting, settings.getProperty("dataDir", ""));
      } else {
        directory = arguments.get(1);
      }
      Path data = LocalProcesses.resolve(process, directory.strip());
      return Files.isSameFile(data.resolve(DataFiles.FOLDER), folder);
    } catch (IOException | IllegalArgumentException anothersOrGone) {
      return false;
    }
  }

  static Properties load(Path configuration) throws IOException {
    Properties settings = new Properties();
    try (InputStream in = Files.newInputStream(configuration)) {
      settings.load(in);
    }
    return settings;
  }
}
