package io.signalbox.importer;

import io.signalbox.cli.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.Util;

/** One ZooKeeper server's snapshots and logs, as they were when they were first looked at. */
final class DataFiles {
  /** The folder in which ZooKeeper keeps them. */
  static final String FOLDER = "version-2";

  private final Path snapshots;
  private final Path logs;
  private final Map<Path, FileTime> modified = new HashMap<>();

  private DataFiles(Path snapshots, Path logs) throws IOException {
    this.snapshots = snapshots;
    this.logs = logs;
    for (Path file : list(snapshots)) {
      if (Util.isSnapshotFileName(file.getFileName().toString())) {
        modified.put(file, Files.getLastModifiedTime(file));
      }
    }
    for (Path file : list(logs)) {
      if (isLog(file)) {
        modified.put(file, Files.getLastModifiedTime(file));
      }
    }
  }

  /** Each directory may be the one that ZooKeeper was given, or its {@link #FOLDER}. */
  static DataFiles in(Path dataDirectory, Path logDirectory) throws IOException {
    DataFiles files = new DataFiles(folderIn(dataDirectory), folderIn(logDirectory));
    if (files.modified.isEmpty()) {
      throw new CommandFailure(files.snapshots + " has no snapshot or log of ZooKeeper's");
    }
    return files;
  }

  boolean hasLog() {
    return modified.keySet().stream().anyMatch(DataFiles::isLog);
  }

  boolean haveChanged() throws IOException {
    return !new DataFiles(snapshots, logs).modified.equals(modified);
  }

  /** The epoch of the last leader that the server followed or was, or zero if it stood alone. */
  long epoch() throws IOException {
    Path file = snapshots.resolve("currentEpoch");
    try {
      return Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
    } catch (NumberFormatException _) {
      throw new CommandFailure(file + " is damaged");
    }
  }

  /** Makes a link to each file, since ZooKeeper's reader writes to the directory that it reads. */
  void linkInto(Path folder) throws IOException {
    for (Path file : modified.keySet()) {
      Files.createSymbolicLink(folder.resolve(file.getFileName()), file.toAbsolutePath());
    }
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private static boolean isLog(Path file) {
    return Util.isLogFileName(file.getFileName().toString());
  }

  private static Path folderIn(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new CommandFailure(directory + " is not a directory");
    }
    return Files.isDirectory(directory.resolve(FOLDER)) ? directory.resolve(FOLDER) : directory;
  }
}
