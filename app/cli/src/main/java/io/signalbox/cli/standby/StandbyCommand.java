package io.signalbox.cli.standby;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.local.Supervision;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.CommandHost;
import io.signalbox.cli.transfer.LagReport;
import io.signalbox.cli.transfer.Spool;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.contract.Loss;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.standby.Pulse;
import io.signalbox.data.standby.Standby;
import io.signalbox.server.recovery.TransferFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code signalbox standby}. */
@Command(
    name = "standby",
    description = {
      "Keeps a second cluster up to date with a primary, until it is stopped.",
      "--config or --dir names the standby, which must be empty at first, and serves no client"
          + " until 'signalbox promote'. Started again, it goes on where it was."
    })
public final class StandbyCommand implements Runnable {
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(250);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--primary",
      paramLabel = "PATH",
      required = true,
      description = "The primary's configuration file, or the directory of a local cluster.")
  @SuppressWarnings("NullAway.Init") // The option is required.
  private Path primary;

  @Option(
      names = "--backlog-mb",
      paramLabel = "N",
      description =
          "How many megabytes of changes the primary keeps while the standby is away, before it"
              + " drops them. Default: a quarter of its free room, and at most 4,000.")
  private @Nullable Integer backlogMegabytes;

  /**
   * Spares the primary the backlog, and ends the alert. It is off because the standby then needs a
   * new copy. Give it when you give a standby up. See journal/decisions/recovery/a-standby.md.
   */
  @Option(
      names = "--off",
      description = "Make the primary forget its standby. A running one exits.")
  private boolean off;

  /** Reads what {@code --primary} names. */
  public static Configuration configurationAt(Path path) {
    Path file = Files.isDirectory(path) ? path.resolve(Configuration.LOCAL_FILE) : path;
    return new Configuration(Configuration.read(file)).following(file);
  }

  @Override
  public void run() {
    if (backlogMegabytes != null && backlogMegabytes < 1) {
      throw new ParameterException(spec.commandLine(), "--backlog-mb must be at least 1");
    }
    Configuration ofPrimary = configurationAt(primary);
    for (boolean isAfterLoss = false; ; isAfterLoss = true) {
      try {
        connect(ofPrimary, isAfterLoss);
        return;
      } catch (Loss.Outlived _) {
        // A promotion must know how far the primary has jumped, and nobody may start this again.
        TransferReport.warn("a store has lost writes. Waiting until the primary serves again");
      }
    }
  }

  private void connect(Configuration ofPrimary, boolean isAfterLoss) {
    try (Target source = new Target(ofPrimary, Supervision.toPrimary(cluster.directory()))) {
      if (off) {
        Standby.turnOff(source.blocking());
        System.out.println("The primary has no standby.");
        return;
      }
      TransferReport report = new TransferReport();
      try (var host = new Host(ofPrimary, source, backlogMegabytes, report);
          Target own = new Target(cluster.configuration())) {
        Standby standby =
            new Standby(
                source.blocking(),
                own.blocking(),
                own.blockingOnNewLoop("reads"),
                primary.toAbsolutePath().normalize().toString(),
                InstantSource.system(),
                new SecureRandom(),
                host);
        if (isAfterLoss) {
          standby.awaitPrimary();
        }
        standby.start();
        var pulse = Pulse.relay(source.blocking(), own.blocking(), new SecureRandom());
        Standby.End end = follow(standby, own, report);
        pulse.cancel(false);
        switch (end) {
          case PROMOTED -> report.say("This cluster has been promoted, and is a standby no more");
          case TAKEN_OVER ->
              throw new CommandFailure("another command has taken this standby over");
          case TURNED_OFF -> throw new CommandFailure("the primary has given this standby up");
          case LEFT_BEHIND ->
              throw new CommandFailure("this standby cannot follow its primary any more");
        }
      }
    }
  }

  /** It outlasts any outage of either store. */
  private static Standby.End follow(Standby standby, Target own, TransferReport report) {
    LagReport lag = new LagReport("Applied", report);
    while (true) {
      try {
        if (standby.step().orElse(null) instanceof Standby.End end) {
          return end;
        }
        lag.note(standby.end());
      } catch (TransferFailure failure) {
        TransferReport.warn(failure.getMessage() + ". Trying again");
        own.blocking().sleep(PAUSE_AFTER_FAILURE);
      }
    }
  }

  private static final class Host extends CommandHost implements Standby.Host {
    Host(
        Configuration ofPrimary,
        Target source,
        @Nullable Integer megabytes,
        TransferReport report) {
      super(ofPrimary, source, megabytes, report);
    }

    @Override
    public Standby.Overflow newOverflow() {
      return new FileQueue();
    }

    @Override
    public Standby.Base copyBase(LongConsumer passed) {
      Spool spool = newSpool();
      spool.onPass(passed);
      try {
        return new Spooled(source.copyBaseTo(spool, report), spool.finish(), spool);
      } catch (RuntimeException failure) {
        spool.close();
        throw failure;
      }
    }

    private static Spool newSpool() {
      try {
        return new Spool(Files.createTempFile("signalbox-standby", null));
      } catch (IOException failure) {
        throw new CommandFailure(
            "cannot write to " + System.getProperty("java.io.tmpdir"), failure);
      }
    }

    @Override
    public void accept(Progress progress) {
      report.accept(progress);
    }
  }

  private record Spooled(long zxid, Iterable<Item> items, Spool spool) implements Standby.Base {
    @Override
    public Iterator<Item> iterator() {
      return items.iterator();
    }

    @Override
    public void close() {
      spool.close();
    }
  }
}
