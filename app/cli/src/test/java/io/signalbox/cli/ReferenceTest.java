package io.signalbox.cli;

import static java.util.stream.Collectors.joining;

import io.signalbox.cli.config.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Writes the manual's lists of settings and commands from the code, and checks that they match. */
class ReferenceTest {
  private static final String REWRITE =
      "bin/test -pl app/cli -am -Dtest=ReferenceTest -Dreference.rewrite";

  private static final Pattern SETTING = Pattern.compile("(?m)^# (.*)\\n#([^=]*)=(.*)$");
  private static final String RELOADED = " SIGHUP reloads this.";

  private static final Set<String> COMMON_OPTIONS =
      Set.of("--help", "--config", "--dir", "--set", "--foundationdb");

  private static final String SETTINGS =
      """
      # Settings

      <!-- A test writes this page: %s -->

      Each setting is shown with its default, if it has one. Write durations as `500ms`, `4s` or `2m`.
      A setting marked *reloadable* [changes without a restart](../operate/configure.md).

      %s\
      """;

  private static final String COMMANDS =
      """
      # Commands

      <!-- A test writes this page: %s -->

      Write `signalbox` before each command, and add `--help` to have its options explained.
      Most commands find the cluster by `--config FILE`, or by the `--dir D` of a local cluster, and take `--set KEY=VALUE`.
      A command exits with 1 if it fails, and with 2 if it is misspelt.

      %s
      These tools list their options with `--help`:

      %s\
      """;

  @Test
  void theSettingsAreCurrent() throws IOException {
    String settings =
        SETTING
            .matcher(new Configuration(Map.of()).describe())
            .results()
            .map(ReferenceTest::setting)
            .collect(joining());

    check("settings.md", SETTINGS.formatted(REWRITE, settings));
  }

  @Test
  void theCommandsAreCurrent() throws IOException {
    CommandLine root = new CommandLine(new Signalbox());
    Signalbox.COMMANDS.forEach(root::addSubcommand);
    String commands =
        below(root)
            .filter(ReferenceTest::doesSomething)
            .map(ReferenceTest::command)
            .collect(joining());
    String tools =
        Stream.of(root.getCommandSpec().usageMessage().footer())
            .map(line -> line.replaceFirst(" +(\\S+) +(.*)", "- `$1`: $2\n"))
            .collect(joining());

    check("commands.md", COMMANDS.formatted(REWRITE, commands, tools));
  }

  private static String setting(MatchResult setting) {
    String meaning = setting.group(1);
    return "- `%s%s`%s: %s\n"
        .formatted(
            setting.group(2),
            setting.group(3).isEmpty() ? "" : "=" + setting.group(3),
            meaning.endsWith(RELOADED) ? " (reloadable)" : "",
            meaning.replace(RELOADED, ""));
  }

  private static Stream<CommandSpec> below(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .distinct()
        .filter(command -> !command.getCommandSpec().usageMessage().hidden())
        .flatMap(command -> Stream.concat(Stream.of(command.getCommandSpec()), below(command)));
  }

  /** Some commands only group others. */
  private static boolean doesSomething(CommandSpec command) {
    return command.subcommands().isEmpty() || command.options().size() > 1;
  }

  private static String command(CommandSpec command) {
    Stream<String> parameters =
        command.positionalParameters().stream()
            .filter(it -> !it.hidden())
            .map(it -> optional(it.paramLabel(), it));
    Stream<String> options =
        command.options().stream()
            .filter(it -> !it.hidden() && !COMMON_OPTIONS.contains(it.longestName()))
            .map(it -> optional(withValue(it), it));
    return "- `%s%s`: %s\n"
        .formatted(
            command.qualifiedName().replaceFirst("signalbox ", ""),
            Stream.concat(parameters, options).map(it -> " " + it).collect(joining()),
            command.usageMessage().description()[0]);
  }

  private static String withValue(OptionSpec option) {
    return option.longestName() + (option.arity().max() == 0 ? "" : "=" + option.paramLabel());
  }

  /** A member of a group is required only together with the others, or in their place. */
  private static String optional(String text, ArgSpec argument) {
    return argument.required() && argument.group() == null ? text : "[" + text + "]";
  }

  private static void check(String name, String content) throws IOException {
    GeneratedPage.check(Path.of("../../docs/reference", name), content, REWRITE);
  }
}
