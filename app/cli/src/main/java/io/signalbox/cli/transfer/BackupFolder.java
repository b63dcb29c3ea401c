package io.signalbox.cli.transfer;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Where backups and their notes are kept: a directory, or a prefix in a bucket. */
public interface BackupFolder extends AutoCloseable {
  /** S3's client is on no node's classpath, so this is a service that its own jar has. */
  interface S3 {
    /**
     * Makes no request yet.
     *
     * @param prefix is empty, or ends with a slash
     * @param scratch a directory for copies, which only this process uses
     */
    BackupFolder open(String bucket, String prefix, Path scratch) throws IOException;
  }

  /** The folder has failed in a way that may pass, or keeps back a file that it has. */
  final class Unavailable extends IOException {
    private static final long serialVersionUID = 1;

    public Unavailable(String why, Throwable cause) {
      super(why, cause);
    }
  }

  /** As the operator would write it. */
  String addressOf(String name);

  /** A directory from which {@link #replace} can take a file. */
  Path draftDirectory();

  /**
   * Refuses what could not be stored, or would be mistaken for a folder.
   *
   * @param name is empty for any new file
   */
  void requireWritable(String name) throws IOException;

  /** Those of its files, in any order. */
  List<String> names() throws IOException;

  /**
   * Lends a local file with those contents.
   *
   * @throws NoSuchFileException if there is none
   */
  <T> T read(String name, Function<Path, T> use) throws IOException;

  /** Changes whenever the file is replaced by another backup. It is absent if the file is. */
  Optional<String> tagOf(String name) throws IOException;

  /**
   * Puts all of the draft there, or changes nothing.
   *
   * @return false if the file no longer has that tag
   */
  boolean replace(String name, Optional<String> tag, Path draft) throws IOException;

  void delete(String name) throws IOException;

  /** Of a small file. It is empty if there is none. */
  String readText(String name) throws IOException;

  /** Replaces that by what the function makes of it, which may be asked more than once. */
  void updateText(String name, UnaryOperator<String> change) throws IOException;

  @Override
  default void close() {}
}
