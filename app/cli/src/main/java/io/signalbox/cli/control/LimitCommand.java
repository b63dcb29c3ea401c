package io.signalbox.cli.control;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Table;
import io.signalbox.data.control.Controls;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Subject;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox limit}. */
@Command(
    name = "limit",
    description = "Holds a subtree, a user or a subnet to some rates and a number of sessions.",
    synopsisSubcommandLabel = "VERB")
public final class LimitCommand {
  /** A limit as JSON has it. */
  record Shown(
      String kind,
      String name,
      Optional<Long> writes,
      Optional<Long> reads,
      Optional<Long> bytes,
      Optional<Long> sessions) {
    static Shown of(Rule.Limit limit) {
      return new Shown(
          limit.subject().kind().word(),
          limit.subject().name(),
          bound(limit.writes()),
          bound(limit.reads()),
          bound(limit.bytes()),
          bound(limit.sessions()));
    }

    private static Optional<Long> bound(long bound) {
      return Optional.of(bound).filter(it -> it > 0);
    }
  }

  record Listing(List<Shown> limits) {}

  /** Zero where none is given. */
  static final class Bounds {
    @Option(
        names = "--writes",
        paramLabel = "N",
        converter = Amounts.class,
        description = "Writes a second. Each step of a multi counts.")
    private long writes;

    @Option(
        names = "--reads",
        paramLabel = "N",
        converter = Amounts.class,
        description = "Reads a second.")
    private long reads;

    @Option(
        names = "--bytes",
        paramLabel = "N",
        converter = Amounts.OfBytes.class,
        description = "Bytes a second, of requests and of the replies to reads, as in 10MB.")
    private long bytes;

    @Option(
        names = "--sessions",
        paramLabel = "N",
        converter = Amounts.class,
        description = "Sessions at a time, of a user or a subnet. Those that exist may stay.")
    private long sessions;
  }

  @Command(
      name = "set",
      description = {
        "Sets the bounds that are given, each for all servers together, and keeps any others.",
        "Requests over a rate wait, in their order. A connection is closed rather than have one wait"
            + " for over a third of its timeout."
      })
  void set(
      @Mixin Ordering ordering,
      @ArgGroup(multiplicity = "1") Subjects.ClientsOrSubtree whom,
      @ArgGroup(exclusive = false, multiplicity = "1") Bounds bounds,
      // Sets a limit ahead of need. It is off because a misspelt limit holds nobody back. Give it
      // for a team that has yet to come. Nothing was measured. See
      // journal/decisions/capacity/limits-for-tenants.md.
      @Option(names = "--force", description = Subjects.FORCE_HELP) boolean force) {
    Subject subject = whom.subject();
    if (subject.kind() == Subject.Kind.PATH && bounds.sessions > 0) {
      throw new CommandFailure(
          "a session belongs to no path: --sessions needs --user or --address");
    }
    Rule.Limit limit =
        ordering.give(
            controls -> {
              if (!force && controls.rules().find(Rule.Limit.class, subject).isEmpty()) {
                Subjects.requireKnown(subject, controls, ordering.configuration());
              }
              return controls.setLimit(
                  new Rule.Limit(
                      subject, bounds.writes, bounds.reads, bounds.bytes, bounds.sessions, 0));
            });
    ordering.print(
        Shown.of(limit), "The %s is held to %s.".formatted(Table.cell(subject), limit.bounds()));
  }

  @Command(name = "list", description = "Shows every limit.")
  void list(@Mixin Ordering ordering) {
    List<Shown> limits =
        ordering.give(Controls::rules).limits().stream()
            .map(Shown::of)
            .sorted(Comparator.comparing(Shown::kind).thenComparing(Shown::name))
            .toList();
    Table table = new Table("KIND", "NAME", "WRITES/S", "READS/S", "BYTES/S", "SESSIONS");
    for (Shown it : limits) {
      table.add(
          it.kind, it.name, cell(it.writes), cell(it.reads), cell(it.bytes), cell(it.sessions));
    }
    ordering.print(
        new Listing(limits), limits.isEmpty() ? "There are no limits." : table.toString());
  }

  @Command(name = "remove", description = "Removes a limit, with all its bounds.")
  void remove(
      @Mixin Ordering ordering, @ArgGroup(multiplicity = "1") Subjects.ClientsOrSubtree whom) {
    Rule.Limit limit = ordering.give(controls -> controls.removeLimit(whom.subject()));
    ordering.print(
        Shown.of(limit),
        "Removed the limit on the %s, which was %s."
            .formatted(Table.cell(limit.subject()), limit.bounds()));
  }

  private static String cell(Optional<Long> bound) {
    return bound.map(Object::toString).orElse("");
  }
}
