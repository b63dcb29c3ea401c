package io.signalbox.cli;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.common.Version;
import io.signalbox.cli.config.ConfigCommand;
import io.signalbox.cli.control.BanCommand;
import io.signalbox.cli.control.LimitCommand;
import io.signalbox.cli.control.LockCommand;
import io.signalbox.cli.control.SessionCommand;
import io.signalbox.cli.inspect.DuCommand;
import io.signalbox.cli.inspect.ForgetCommand;
import io.signalbox.cli.inspect.InspectCommand;
import io.signalbox.cli.inspect.RebalanceCommand;
import io.signalbox.cli.inspect.SlowCommand;
import io.signalbox.cli.inspect.TopCommand;
import io.signalbox.cli.inspect.UpgradeCommand;
import io.signalbox.cli.local.LocalCommand;
import io.signalbox.cli.node.CombinedCommand;
import io.signalbox.cli.node.CopiesCommand;
import io.signalbox.cli.node.DevCommand;
import io.signalbox.cli.node.ForceRejoinCommand;
import io.signalbox.cli.node.RemoveCommand;
import io.signalbox.cli.node.ServerCommand;
import io.signalbox.cli.node.StatusCommand;
import io.signalbox.cli.node.StoreCommand;
import io.signalbox.cli.node.TrainCommand;
import io.signalbox.cli.node.VotersCommand;
import io.signalbox.cli.pod.PodCommand;
import io.signalbox.cli.roll.MayStopCommand;
import io.signalbox.cli.roll.RollCommand;
import io.signalbox.cli.standby.PromoteCommand;
import io.signalbox.cli.standby.StandbyCommand;
import io.signalbox.cli.tls.CertificatesCommand;
import io.signalbox.cli.transfer.ArchiveCommand;
import io.signalbox.cli.transfer.BackupCommand;
import io.signalbox.cli.transfer.HistoryCommand;
import io.signalbox.cli.transfer.ReopenCommand;
import io.signalbox.cli.transfer.RestoreCommand;
import io.signalbox.cli.tree.AddressesCommand;
import io.signalbox.cli.tree.TreeCommand;
import io.signalbox.foundationdb.FoundationDbException;
import io.signalbox.netty.NameCache;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.server.recovery.TransferFailure;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code signalbox} command. It exits with 1 if it fails, and with 2 if it is misspelt. */
@Command(
    name = "signalbox",
    description = "A coordination service that speaks ZooKeeper's protocol and scales out.",
    versionProvider = Version.class,
    // The launcher runs these, on classpaths of their own.
    footer = {
      "  import        Fills an empty store from ZooKeeper's files.",
      "  export        Writes a data directory that ZooKeeper starts from.",
      "  bench         Loads Signalbox or ZooKeeper, and checks every answer.",
      "  simulate      Runs a cluster under faults in virtual time.",
      "  chaos         Harms a cluster under load, and checks each promise."
    })
public final class Signalbox {
  static final List<Class<?>> COMMANDS =
      List.of(
          DevCommand.class,
          StoreCommand.class,
          ServerCommand.class,
          CombinedCommand.class,
          LocalCommand.class,
          StatusCommand.class,
          RemoveCommand.class,
          CopiesCommand.class,
          VotersCommand.class,
          ForgetCommand.class,
          RebalanceCommand.class,
          MayStopCommand.class,
          RollCommand.class,
          UpgradeCommand.class,
          InspectCommand.class,
          TopCommand.class,
          SlowCommand.class,
          DuCommand.class,
          TreeCommand.class,
          AddressesCommand.class,
          LimitCommand.class,
          BanCommand.class,
          SessionCommand.class,
          LockCommand.class,
          ForceRejoinCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ReopenCommand.class,
          ArchiveCommand.class,
          HistoryCommand.class,
          StandbyCommand.class,
          PromoteCommand.class,
          ConfigCommand.class,
          CertificatesCommand.class,
          PodCommand.class,
          TrainCommand.class);

  /** The launcher names here the class of a command whose jars no node has on its classpath. */
  private static final String TOOL_PROPERTY = "signalbox.tool";

  /** The commands whose output is all that they do. Any other has succeeded without it too. */
  private static final Set<String> QUESTIONS =
      Set.of("config", "du", "history", "inspect", "list", "top");

  static {
    NameCache.keepBriefly();
  }

  @Mixin HelpOption help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  public static void main(String[] arguments) throws ClassNotFoundException {
    List<Class<?>> all = new ArrayList<>(COMMANDS);
    if (System.getProperty(TOOL_PROPERTY) instanceof String tool) {
      all.add(Class.forName(tool));
    }
    // To read the options of every command would delay each start of a node.
    List<Class<?>> named = all.stream().filter(it -> isNamed(it, arguments)).toList();
    CommandLine commands = new CommandLine(new Signalbox());
    (named.isEmpty() ? all : named).forEach(commands::addSubcommand);
    // A node's data may begin with an at sign.
    commands.setExpandAtFiles(!named.contains(TreeCommand.class));
    execute(commands, arguments);
  }

  private static boolean isNamed(Class<?> command, String[] arguments) {
    return arguments.length > 0 && command.getAnnotation(Command.class).name().equals(arguments[0]);
  }

  /** Runs a command, and exits. */
  public static void execute(Object command, String[] arguments) {
    execute(new CommandLine(command), arguments);
  }

  private static void execute(CommandLine command, String[] arguments) {
    if (refusalOfGarbled(arguments).orElse(null) instanceof String refusal) {
      System.err.println("signalbox: " + refusal);
      System.exit(CommandLine.ExitCode.SOFTWARE);
    }
    int status =
        command
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((misuse, _) -> reportMisuse(misuse))
            .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure))
            .execute(arguments);
    if (status == 0 && printsAnswer(command) && System.out.checkError()) {
      System.err.println("signalbox: the answer is not whole, since it could not be written");
      status = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(status);
  }

  /** The JVM makes U+FFFD of the bytes that it cannot decode. */
  static Optional<String> refusalOfGarbled(String[] arguments) {
    return IntStream.range(0, arguments.length)
        .filter(i -> arguments[i].contains("\uFFFD"))
        .mapToObj(
            i ->
                "argument %d is not text in this locale's encoding (%s): set LC_ALL to a locale that fits it"
                    .formatted(i + 1, System.getProperty("sun.jnu.encoding")))
        .findFirst();
  }

  private static boolean printsAnswer(CommandLine parsed) {
    return parsed.getParseResult().asCommandLineList().stream()
        .anyMatch(it -> QUESTIONS.contains(it.getCommandName()));
  }

  private static int reportMisuse(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    command.getErr().println("signalbox: " + misuse.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(misuse, command.getErr())) {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  /** What the operator can put right takes one line. Only a bug earns a stack trace. */
  private static int reportFailure(Exception failure) throws Exception {
    if (!(failure instanceof CommandFailure
        || failure instanceof TransferFailure
        || failure instanceof FormatMismatch
        || failure instanceof DiskException
        || failure instanceof FoundationDbException
        || failure instanceof UncheckedIOException)) {
      throw failure;
    }
    System.err.println("signalbox: " + failure.getMessage());
    return CommandLine.ExitCode.SOFTWARE;
  }
}
