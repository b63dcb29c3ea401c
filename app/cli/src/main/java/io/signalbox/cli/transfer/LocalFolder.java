package io.signalbox.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A directory, whose path may be empty. */
record LocalFolder(Path directory) implements BackupFolder {
  /** Enough to hold a backup's zxid, and nearly always its note. */
  private static final int HEAD_BYTES = 4096;

  @Override
  public String addressOf(String name) {
    return directory.resolve(name).toString();
  }

  @Override
  public Path draftDirectory() {
    return directory.toAbsolutePath();
  }

  @Override
  public void requireWritable(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!name.isEmpty() && Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException("it is not a file. For a backup in a directory, add a slash");
    } else if (!Files.isDirectory(directory.toAbsolutePath())) {
      throw new IOException("its directory does not exist");
    }
  }

  @Override
  public List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(Files::isRegularFile).map(it -> it.getFileName().toString()).toList();
    }
  }

  @Override
  public <T> T read(String name, Function<Path, T> use) throws IOException {
    Path file = directory.resolve(name);
    if (Files.notExists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    return use.apply(file);
  }

  @Override
  public Optional<String> tagOf(String name) throws IOException {
    try (InputStream in = Files.newInputStream(directory.resolve(name))) {
      return Optional.of(new String(in.readNBytes(HEAD_BYTES), ISO_8859_1));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public boolean replace(String name, Optional<String> tag, Path draft) throws IOException {
    try (FileChannel lock = FileChannel.open(lockOf(name), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new CommandFailure(
            "%s was left as it is: another backup is replacing it, and holds %s"
                .formatted(addressOf(name), lockOf(name)));
      } else if (!tag.equals(tagOf(name))) {
        return false;
      }
      PrivateFiles.putInPlace(draft, directory.resolve(name));
      return true;
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
    Files.deleteIfExists(lockOf(name));
  }

  private Path lockOf(String name) {
    return directory.resolve("." + name + ".lock");
  }

  @Override
  public String readText(String name) throws IOException {
    try {
      return new String(Files.readAllBytes(directory.resolve(name)), UTF_8);
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  /** One that another account has left, and this one cannot read, is replaced all the same. */
  @Override
  public void updateText(String name, UnaryOperator<String> change) throws IOException {
    String before;
    try {
      before = readText(name);
    } catch (AccessDeniedException _) {
      before = "";
    }
    String after = change.apply(before);
    if (!after.equals(before)) {
      Files.createDirectories(directory.toAbsolutePath());
      PrivateFiles.write(directory.toAbsolutePath().resolve(name), after);
    }
  }
}
