package io.signalbox.cli.standby;

import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.NoteFiles;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.cutover.RaisedItems;
import io.signalbox.data.standby.PrimaryDownCheck;
import io.signalbox.data.standby.Promotion;
import io.signalbox.server.schema.cluster.StandbyTable;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code signalbox promote}. */
@Command(
    name = "promote",
    description = {
      "Makes a standby serve. It catches up, compares the two trees, and then stops the primary for good, so it loses nothing.",
      "--config or --dir names the standby. If it is interrupted, run it again."
    })
public final class PromoteCommand implements Runnable {
  /** How long it tries to reach the primary: enough for a fail-over there. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The same, once the operator has said that it is down. */
  private static final Duration BRIEF_PATIENCE = Duration.ofSeconds(4);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--primary",
      paramLabel = "PATH",
      description =
          "The primary's configuration file, or the directory of a local cluster. Default: what"
              + " 'signalbox standby' was last given.")
  private @Nullable Path primary;

  /**
   * Promotes without the primary. It is off because a primary that is only cut off serves on. Give
   * it once you have made sure that it does not. See journal/decisions/recovery/a-standby.md.
   */
  @Option(
      names = "--primary-is-down",
      description =
          "Your word that no server of the primary serves, or ever will again. It counts only if"
              + " the primary cannot be reached. Its last writes may be lost.")
  private boolean isPrimaryDown;

  @Option(
      names = "--down-for",
      paramLabel = "TIME",
      converter = Spans.class,
      description =
          "With --primary-is-down: for how long that has surely been so. New ephemerals wait so"
              + " much less. Default: 0s.")
  private Duration downFor = Duration.ZERO;

  @Override
  public void run() {
    if (!downFor.isZero() && !isPrimaryDown) {
      throw new ParameterException(spec.commandLine(), "--down-for needs --primary-is-down");
    }
    TransferReport report = new TransferReport();
    try (Target own = new Target(cluster.configuration())) {
      var promotion =
          new Promotion(
              own.blocking(),
              NoteFiles.usual(),
              InstantSource.system(),
              new SecureRandom(),
              report);
      Path remembered = Path.of(promotion.primaryLocation());
      Path location = primary == null ? remembered : primary;
      report.say("Looking for the primary of " + location);
      Promotion.Result result;
      try (var search = new PrimarySearch(location, primary != null, cluster, promotion)) {
        var silence =
            new PrimaryDownCheck(
                own.blocking(),
                InstantSource.system(),
                PrimaryDownCheck.OF_A_LOST_PRIMARY,
                search::hasFound);
        boolean seemsDown = isPrimaryDown && (promotion.hasBegun() || silence.holds());
        Target source =
            search.await(seemsDown ? BRIEF_PATIENCE : PATIENCE, why -> doWithout(why, promotion));
        if (source == null) {
          if (seemsDown || !isPrimaryDown) {
            report.say("Going on without the primary");
          }
          result = promotion.afterLosing(downFor, silence);
        } else {
          result = promotion.afterStopping(source.blocking());
        }
      }
      explain(result, report);
    }
  }

  private void doWithout(String why, Promotion promotion) {
    if (!isPrimaryDown && !promotion.hasBegun()) {
      throw new CommandFailure(
          why
              + ". Nothing was changed. If you have made sure that no server of the primary serves, or"
              + " ever will again, say so with --primary-is-down");
    }
    TransferReport.warn(why);
  }

  private static void explain(Promotion.Result result, TransferReport report) {
    StandbyTable.Loss loss = result.loss();
    report.say(
        (result.isNew()
                ? "Promoted. This cluster serves"
                : "This cluster had been promoted already")
            + ", with every change through "
            + result.end());
    if (!loss.isNothing()) {
      report.say(
          "Whatever the primary did after that may be lost: up to %.1f s of writes"
              .formatted(Math.ceilDiv(loss.millis(), 100) / 10.0));
    } else if (result.verdict().trust() == StandbyTable.Trust.SOUND && !result.mayHaveServed()) {
      report.say("Nothing was lost");
    }
    if (result.mayHaveServed()) {
      TransferReport.warn(
          "this cluster's own store has lost writes, as by force-rejoin. If it had been promoted before that, what it served then is lost");
    }
    switch (result.verdict().trust()) {
      case SOUND -> {}
      case UNCHECKED ->
          TransferReport.warn(
              "release 0.4 has written this standby, and may have skipped earlier writes");
      case DIFFERS ->
          TransferReport.warn("earlier writes may be missing too: " + result.verdict().reason());
      case FORKED -> TransferReport.warn("it had ceased to follow: " + result.verdict().reason());
    }
    if (result.isNew()) {
      report.say(RaisedItems.describe(result.counterJump()));
      report.say(
          loss.isNothing() && !result.mayHaveServed()
              ? "Clients keep their sessions if they come here within their timeouts"
              : "Old sessions cannot resume. Their sequential ephemerals are gone, and the others stay for their timeouts");
      if (loss.embargoMillis() > 0) {
        report.say(
            "Creates of ephemerals wait for about %d s, since a client may hold a lock that never arrived here"
                .formatted(Math.ceilDiv(loss.embargoMillis(), 1000)));
      }
    }
    if (result.isPrimaryStopped() || loss.isNothing()) {
      report.say("The primary is stopped for good");
    } else {
      TransferReport.warn(
          "the old primary would serve if it came back. Keep its servers down, and run this command"
              + " again once its store can be reached: that stops it for good. So does a 'signalbox standby' that still runs");
    }
  }
}
