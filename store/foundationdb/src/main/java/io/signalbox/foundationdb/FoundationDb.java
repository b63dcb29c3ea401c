package io.signalbox.foundationdb;

import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDB;
import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.ReadTransaction;
import com.apple.foundationdb.tuple.ByteArrayUtil;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A process's connections to one FoundationDB cluster: one for each network thread, which its loops
 * share. Any thread may call it.
 */
public final class FoundationDb implements AutoCloseable {
  /** The most that FoundationDB allows, since the contract sets no limit. The default is 10,000. */
  private static final int MAX_WATCHES = 1_000_000;

  private final List<Database> databases;
  private final Prefix prefix;
  private final VersionstampMapping mapping;
  private final HeaderCheck header;
  private final StatusMonitor status;
  private final AtomicInteger turns = new AtomicInteger();

  private FoundationDb(
      List<Database> databases, Prefix prefix, VersionstampMapping mapping, StatusMonitor status) {
    this.databases = databases;
    this.prefix = prefix;
    this.mapping = mapping;
    this.header = new HeaderCheck(this::nextDatabase, prefix, mapping);
    this.status = status;
  }

  /** Returns once the cluster has served, or throws {@link FoundationDbException}. */
  public static FoundationDb open(FoundationDbSettings settings) {
    if (!Files.isReadable(settings.clusterFile())) {
      throw new FoundationDbException("cannot read the cluster file " + settings.clusterFile());
    }
    FDB client = NativeLibrary.load(settings.library(), settings.threads());
    List<Database> databases = new ArrayList<>();
    try {
      while (databases.size() < settings.threads()) {
        databases.add(connect(client, settings));
      }
      Prefix prefix = new Prefix(settings.prefix());
      StatusMonitor status = new StatusMonitor();
      VersionstampMapping mapping =
          new StartupChecks(databases.getFirst(), settings, prefix).run(status);
      awaitAll(databases);
      return new FoundationDb(databases, prefix, mapping, status);
    } catch (FoundationDbException failure) {
      databases.forEach(Database::close);
      throw failure;
    }
  }

  /** A handle that belongs to the loop. */
  public Store newStore(Loop loop) {
    return new FoundationDbStore(contextOf(loop));
  }

  /** The same, for a loop that relies on the tails of another of these handles. */
  public Store newStore(Loop loop, Store tailing) {
    return new FoundationDbStore(contextOf(loop), (FoundationDbStore) tailing);
  }

  /** A key of another user of the cluster, beside whom zxids cannot be raised. It blocks. */
  public Optional<String> keyOfNeighbour() {
    try {
      return nextDatabase()
          .readAsync(it -> VersionAdvance.keyOfNeighbour(it, prefix))
          .join()
          .map(ByteArrayUtil::printable);
    } catch (CompletionException failure) {
      throw new FoundationDbException("FoundationDB did not answer: " + failure.getMessage());
    }
  }

  /** The latest version to which {@code fdbrestore} has put the tree back. It blocks. */
  public OptionalLong restoredTo() {
    try {
      return nextDatabase()
          .read(it -> new Restores(it, prefix).versions())
          .filter(mapping::covers)
          .map(mapping::through)
          .max();
    } catch (FDBException | CompletionException failure) {
      throw new FoundationDbException("FoundationDB did not answer: " + failure.getMessage());
    }
  }

  /**
   * Gives it a loop on which to follow the cluster's status. That should have no other work, since
   * a large cluster's status takes a while to parse.
   */
  public void followStatus(Loop loop) {
    loop.execute(() -> status.follow(contextOf(loop)));
  }

  /**
   * The binding stops its network threads as soon as the process begins to shut down. This leaves
   * that to the caller, who must run the result before the process ends: an exit destroys the
   * library's globals, and a thread that is still running then crashes on them.
   */
  public Runnable keepThroughShutdown() {
    FDB client = FDB.instance();
    client.disableShutdownHook();
    return client::stopNetwork;
  }

  /** The handles' loops must have stopped. */
  @Override
  public void close() {
    databases.forEach(Database::close);
  }

  private Context contextOf(Loop loop) {
    return new Context(loop, this::nextDatabase, prefix, mapping, header, status);
  }

  /** By turns, so that a loop that owns a busy node is not held to what one thread can do. */
  private Database nextDatabase() {
    return databases.get(Math.floorMod(turns.getAndIncrement(), databases.size()));
  }

  /** A connection's first call fails, so it is made here, where it is tried again. */
  private static void awaitAll(List<Database> databases) {
    databases.stream()
        .map(it -> it.readAsync(ReadTransaction::getReadVersion).exceptionally(_ -> 0L))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static Database connect(FDB client, FoundationDbSettings settings) {
    try {
      Database database = client.open(settings.clusterFile().toString());
      database.options().setMaxWatches(MAX_WATCHES);
      // By default a call waits out any outage. After this long its version is useless anyway.
      database.options().setTransactionTimeout(Limits.VERSION_LIFETIME.toMillis());
      return database;
    } catch (FDBException failure) {
      throw new FoundationDbException(
          "cannot use the FoundationDB of " + settings.clusterFile() + ": " + failure.getMessage());
    }
  }
}
