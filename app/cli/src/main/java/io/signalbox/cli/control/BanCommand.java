package io.signalbox.cli.control;

import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.common.Table;
import io.signalbox.data.control.Controls;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Subject;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code signalbox ban}. */
@Command(
    name = "ban",
    customSynopsis = {
      "signalbox ban [OPTIONS] (--user=U | --address=CIDR) --for=TIME",
      "       signalbox ban (list | remove) [OPTIONS]"
    },
    description = {
      "Keeps a user or a subnet out for a while.",
      "A subnet's connections are closed, so its sessions expire. A user's sessions are taken as by"
          + " 'session expire', and so is each that logs in as that user later."
    })
public final class BanCommand implements Runnable {
  /** A ban as JSON has it. */
  record Shown(String kind, String name, String until) {
    static Shown of(Rule.Ban ban) {
      return new Shown(
          ban.subject().kind().word(),
          ban.subject().name(),
          Instant.ofEpochMilli(ban.untilMillis()).toString());
    }
  }

  record Listing(List<Shown> bans) {}

  @Spec private CommandSpec spec;
  @Mixin private Ordering ordering;
  @ArgGroup private Subjects.@Nullable Clients whom;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = Spans.class,
      description = "How long it lasts, as in 30m, 1h or 7d.")
  private @Nullable Duration time;

  /**
   * Bans a user who is away. It is off because a misspelt ban keeps nobody out. Give it when you
   * are sure of the name. Nothing was measured. See
   * journal/decisions/capacity/limits-for-tenants.md.
   */
  @Option(names = "--force", description = "Though no such user is connected.")
  private boolean force;

  @Override
  public void run() {
    if (whom == null || !(time instanceof Duration length)) {
      throw new ParameterException(spec.commandLine(), "Give --user or --address, and --for");
    }
    Subject subject = whom.subject();
    Shown ban =
        Shown.of(
            ordering.give(
                controls -> {
                  if (!force
                      && controls.rules().all().stream()
                          .noneMatch(it -> it.subject().equals(subject))) {
                    Subjects.requireKnown(subject, controls, ordering.configuration());
                  }
                  return controls.ban(subject, length);
                }));
    ordering.print(ban, "The %s is banned until %s.".formatted(Table.cell(subject), ban.until));
  }

  @Command(name = "list", description = "Shows the bans that have not ended.")
  void list(@Mixin Ordering options) {
    requireVerbFirst();
    List<Shown> bans =
        options.give(Controls::rules).bansAt(System.currentTimeMillis()).stream()
            .map(Shown::of)
            .toList();
    Table table = new Table("KIND", "NAME", "UNTIL");
    bans.forEach(it -> table.add(it.kind, it.name, it.until));
    options.print(new Listing(bans), bans.isEmpty() ? "There are no bans." : table.toString());
  }

  @Command(name = "remove", description = "Ends a ban now.")
  void remove(@Mixin Ordering options, @ArgGroup(multiplicity = "1") Subjects.Clients banned) {
    requireVerbFirst();
    Rule.Ban ban = options.give(controls -> controls.removeBan(banned.subject()));
    options.print(Shown.of(ban), "The %s is banned no more.".formatted(Table.cell(ban.subject())));
  }

  /** A --config before the verb would be passed over, and another cluster might be asked. */
  private void requireVerbFirst() {
    if (!spec.commandLine().getParseResult().matchedOptions().isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Give the options after 'list' or 'remove'");
    }
  }
}
