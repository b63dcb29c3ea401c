package io.signalbox.importer;

import io.signalbox.cli.common.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The folders of one ZooKeeper server, which may be running. Each call looks at them afresh. */
record DataFiles(Path snapshotFolder, Path logFolder) {
  /** The folder in which ZooKeeper keeps its files. */
  static final String FOLDER = "version-2";

  private static final Pattern SNAPSHOT =
      Pattern.compile("snapshot\\.([0-7]?[0-9a-f]{1,15})(\\.gz|\\.snappy)?");
  private static final Pattern LOG = Pattern.compile("log\\.([0-7]?[0-9a-f]{1,15})");

  /** Each directory may be the one that ZooKeeper was given, or its {@link #FOLDER}. */
  static DataFiles in(Path dataDirectory, Path logDirectory) throws IOException {
    DataFiles files = new DataFiles(folderIn(dataDirectory), folderIn(logDirectory));
    if (files.snapshots().isEmpty() && files.logs().isEmpty()) {
      throw new CommandFailure(files.snapshotFolder + " has no snapshot or log of ZooKeeper's");
    }
    return files;
  }

  /** By the last zxid that each is sure to include. */
  NavigableMap<Long, Path> snapshots() throws IOException {
    return byZxid(snapshotFolder, SNAPSHOT);
  }

  /** By the first zxid in each. */
  NavigableMap<Long, Path> logs() throws IOException {
    return byZxid(logFolder, LOG);
  }

  /** The epoch of the last leader that the server followed or was, or zero if it stood alone. */
  long epoch() throws IOException {
    Path file = snapshotFolder.resolve("currentEpoch");
    try {
      return Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
    } catch (NumberFormatException _) {
      throw new CommandFailure(
          file + " is damaged: write in it the number that the other members have there");
    }
  }

  /** The server's id in its ensemble, or -1 if the file that has it is not there. */
  long memberId() throws IOException {
    Path file = snapshotFolder.toAbsolutePath().normalize().resolveSibling("myid");
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : -1;
    } catch (NumberFormatException _) {
      throw new CommandFailure(
          file + " is damaged: write in it the N of this member's line server.N");
    }
  }

  private static NavigableMap<Long, Path> byZxid(Path folder, Pattern names) throws IOException {
    NavigableMap<Long, Path> found = new TreeMap<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Matcher name = names.matcher(file.getFileName().toString());
        if (name.matches()) {
          found.put(Long.parseLong(name.group(1), 16), file);
        }
      }
    }
    return found;
  }

  private static Path folderIn(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new CommandFailure(directory + " is not a directory");
    }
    return Files.isDirectory(directory.resolve(FOLDER)) ? directory.resolve(FOLDER) : directory;
  }
}
