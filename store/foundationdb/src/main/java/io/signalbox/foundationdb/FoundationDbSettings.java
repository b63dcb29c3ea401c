package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * How to reach FoundationDB, and which part of it is ours.
 *
 * @param prefix all keys lie under the tuple of this one string
 * @param library the client library, if it is not in one of the usual places
 * @param threads network threads; a process keeps the number that it first asked for
 * @param patience how long to wait for the cluster at the start
 * @param aboveVersionstamp if this process is the first to use the prefix, all its versionstamps
 *     lie above this
 */
public record FoundationDbSettings(
    Path clusterFile,
    String prefix,
    Optional<Path> library,
    int threads,
    Duration patience,
    long aboveVersionstamp) {
  /** As {@code aboveVersionstamp}, it makes a prefix that nobody has used a failure. */
  public static final long EXISTING_TREE = -1;

  /** The contract's limit on keys leaves room for this. */
  private static final int MAX_PREFIX_BYTES = 64;

  public FoundationDbSettings {
    checkPrefix(prefix);
  }

  /** Returns the prefix, or throws {@link IllegalArgumentException}. */
  public static String checkPrefix(String prefix) {
    if (prefix.isEmpty()
        || prefix.getBytes(UTF_8).length > MAX_PREFIX_BYTES
        || prefix.contains("\0")) {
      throw new IllegalArgumentException("expected a name of 1 to " + MAX_PREFIX_BYTES + " bytes");
    }
    return prefix;
  }
}
