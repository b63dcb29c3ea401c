package io.signalbox.foundationdb;

import static io.signalbox.foundationdb.StatusMonitor.STATUS;
import static io.signalbox.foundationdb.StatusMonitor.parse;

import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.Transaction;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's first dealings with a cluster: it checks what the {@link VersionstampMapping}
 * assumes, and claims the prefix if nobody has. It blocks its caller.
 */
final class StartupChecks {
  private static final Logger LOG = LoggerFactory.getLogger(StartupChecks.class);

  /** Above the zxids of any ZooKeeper with under a million elections. It costs a tree six days. */
  private static final long LEAST_ORIGIN = 1L << 52;

  /**
   * A new tree gives up at most this much of its numbers, four years, to keep up with a neighbour.
   */
  private static final long MAX_INHERITED_ORIGIN = 1L << 60;

  private final Database database;
  private final FoundationDbSettings settings;
  private final Prefix prefix;

  StartupChecks(Database database, FoundationDbSettings settings, Prefix prefix) {
    this.database = database;
    this.settings = settings;
    this.prefix = prefix;
  }

  /** The monitor is told the first status. */
  VersionstampMapping run(StatusMonitor monitor) {
    VersionstampMapping mapping = patiently(this::readOrClaim);
    long version = patiently(transaction -> transaction.getReadVersion().join());
    mapping.through(version);
    JsonObject cluster =
        parse(patiently(transaction -> transaction.get(STATUS).join())).getAsJsonObject("cluster");
    if (cluster != null && cluster.has("processes")) {
      BatchKnobs.check(cluster.getAsJsonObject("processes"));
      monitor.note(version, cluster);
    } else {
      // A cluster in trouble may have no status, and that is when servers are restarted.
      LOG.warn("FoundationDB gave no status, so its knobs and its free space are not known yet");
    }
    return mapping;
  }

  private VersionstampMapping readOrClaim(Transaction transaction) {
    byte[] header = transaction.get(prefix.header()).join();
    if (header != null) {
      return Headers.decode(header).orElseThrow(this::notOurs);
    }
    if (!transaction.getRange(prefix.everything(), 1).asList().join().isEmpty()) {
      throw notOurs();
    }
    if (settings.aboveVersionstamp() == FoundationDbSettings.EXISTING_TREE) {
      throw new FoundationDbException(
          "FoundationDB has no tree under the prefix '%s'".formatted(prefix));
    }
    VersionstampMapping mapping = newMapping(transaction);
    transaction.set(prefix.header(), Headers.encode(mapping));
    return mapping;
  }

  /**
   * Running servers hold their mapping, so afterwards it can jump only with the whole cluster's
   * version. It therefore starts above all that may be loaded into it, a neighbour's backup too. A
   * restore knows what that is, and starts no higher: later restores of its tree could not know of
   * it.
   */
  private VersionstampMapping newMapping(Transaction transaction) {
    long version = transaction.getReadVersion().join();
    if (settings.aboveVersionstamp() > 0) {
      return VersionstampMapping.startingAbove(settings.aboveVersionstamp(), version);
    }
    long above = LEAST_ORIGIN;
    for (VersionstampMapping neighbour : Headers.ofEveryTree(transaction.snapshot())) {
      if (neighbour.covers(version) && neighbour.through(version) <= MAX_INHERITED_ORIGIN) {
        above = Math.max(above, neighbour.through(version));
      }
    }
    return VersionstampMapping.startingAbove(above, version);
  }

  private FoundationDbException notOurs() {
    return new FoundationDbException(
        "FoundationDB has keys under the prefix '%s' that this version of Signalbox did not write:"
                .formatted(prefix)
            + " set foundationdb.prefix");
  }

  private <T> T patiently(Function<Transaction, T> work) {
    try {
      return database.run(
          transaction -> {
            transaction.options().setTimeout(settings.patience().toMillis());
            return work.apply(transaction);
          });
    } catch (FDBException | CompletionException failure) {
      if (Errors.cause(failure) instanceof FoundationDbException ours) {
        throw ours;
      }
      FDBException error = Errors.of(failure);
      throw new FoundationDbException(
          "cannot use the FoundationDB of %s: %s"
              .formatted(
                  settings.clusterFile(),
                  error.getCode() == Errors.TIMED_OUT ? explainSilence() : error.getMessage()));
    }
  }

  private String explainSilence() {
    JsonObject client = parse(database.getClientStatus().join());
    // With several network threads, the status of the one in use is wrapped in another.
    client = client.has("DatabaseStatus") ? client.getAsJsonObject("DatabaseStatus") : client;
    boolean reached = false;
    if (client.has("Connections")) {
      for (JsonElement each : client.getAsJsonArray("Connections")) {
        JsonObject connection = each.getAsJsonObject();
        if (connection.has("Compatible") && !connection.get("Compatible").getAsBoolean()) {
          return connection.get("Address").getAsString()
              + " runs another version than the client library";
        }
        reached |= connection.get("Status").getAsString().equals("connected");
      }
    }
    String waited = " within " + settings.patience().toSeconds() + " s";
    return reached
        ? "it answers, but did not serve" + waited + ". See 'fdbcli --exec status'"
        : "no coordinator answered" + waited + ". Is it running, at the client library's version?";
  }
}
