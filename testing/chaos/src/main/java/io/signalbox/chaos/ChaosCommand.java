package io.signalbox.chaos;

import io.signalbox.foundationdb.FoundationDbException;
import io.signalbox.history.Entry;
import io.signalbox.history.HistoryFile;
import io.signalbox.history.Narrator;
import io.signalbox.history.check.Checker;
import io.signalbox.history.check.Verdict;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox chaos}: records a load while nodes fail, and checks it against each promise. */
@Command(
    name = "signalbox chaos",
    description = {
      "Starts a cluster and harms its nodes and its clients' connections under load. Records all"
          + " that the clients send and receive, and checks the record against each promise."
    },
    sortOptions = false,
    showDefaultValues = true,
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:every promise was put to the test, and held",
      "1:a promise was broken, a node stopped by itself, or the run failed",
      "3:nothing was broken, but some promise was never put to the test, or the history is unfinished"
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final int BROKEN = 1;
  private static final int INCOMPLETE = 3;

  @Mixin private ChaosOptions options;

  @Option(names = "--check", paramLabel = "FILE", description = "Only checks a saved history.")
  private Path savedHistory;

  @Option(
      names = "--trace",
      paramLabel = "CLIENT",
      description = "With --check: prints all that one client sent and received instead.")
  private Integer tracedClient;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ChaosCommand())
            .registerConverter(Address.class, Address::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((failure, _, _) -> report(failure))
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (savedHistory != null && tracedClient != null) {
      read(savedHistory, Narrator.ofClient(tracedClient, System.out::println));
      return 0;
    }
    if (savedHistory != null) {
      return check(savedHistory, List.of());
    }
    options.settle();
    Path history = options.directory.resolve("history");
    System.out.println("Seed " + options.seed + ", recording to " + history);
    return check(history, new ChaosRun(options, history).perform());
  }

  private int check(Path history, List<String> complaintsOfRun) throws IOException {
    List<String> complaints = new ArrayList<>(complaintsOfRun);
    Checker checker = new Checker();
    BackupsAsReads backups = new BackupsAsReads(history.toAbsolutePath().getParent(), checker);
    read(history, backups);
    Verdict verdict = checker.verdict();
    boolean isFinished = checker.hasFinalRead();
    if (!isFinished) {
      verdict.abstain();
    }
    System.out.println("\n" + verdict.render() + "\n");
    if (options.withBackups || backups.count() > 0) {
      System.out.println("Backups checked as reads: " + backups.count());
    }
    if (options.withBackups && backups.count() == 0) {
      complaints.add("no backup was finished");
    }
    complaints.forEach(complaint -> System.out.println("FAILED: " + complaint));
    if (!isFinished) {
      System.out.println(
          "NO VERDICT: the history ends before its final read of the tree, which tells what became"
              + " of unanswered writes. Undecided, and perhaps false alarms: "
              + verdict.undecided());
    }
    if (!verdict.broken().isEmpty()) {
      System.out.println("BROKEN: " + verdict.broken());
    }
    if (!complaints.isEmpty() || !verdict.broken().isEmpty()) {
      return BROKEN;
    }
    if (!isFinished) {
      return INCOMPLETE;
    }
    if (!verdict.unexercised().isEmpty()) {
      System.out.println("Nothing was broken, but never tested: " + verdict.unexercised());
      return INCOMPLETE;
    }
    System.out.println("Every promise held.");
    return 0;
  }

  private static void read(Path history, Consumer<Entry> sink) throws IOException {
    try (InputStream in = Files.newInputStream(history)) {
      HistoryFile.read(in, sink);
    }
  }

  private static int report(Exception failure) throws Exception {
    if (!(failure instanceof ChaosFailure
        || failure instanceof FoundationDbException
        || failure instanceof IOException
        || failure instanceof UncheckedIOException)) {
      throw failure;
    }
    boolean isExplained =
        failure instanceof ChaosFailure || failure instanceof FoundationDbException;
    System.err.println("signalbox: " + (isExplained ? failure.getMessage() : failure));
    return BROKEN;
  }
}
