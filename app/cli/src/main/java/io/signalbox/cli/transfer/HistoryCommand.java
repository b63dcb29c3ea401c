package io.signalbox.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.signalbox.cli.archive.OpenArchive;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.cli.common.Table;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.access.Progress;
import io.signalbox.data.archive.Archive;
import io.signalbox.data.archive.Gap;
import io.signalbox.data.archive.Subtree;
import io.signalbox.data.archive.When;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.nodes.Acls;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox history}. */
@Command(
    name = "history",
    description = {
      "Lists a node's changes, and who made them. It needs only the archive, and no cluster.",
      OpenArchive.MOMENTS
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:the list is whole, as far as the archive reaches",
      "1:there is no list, or it stops at a damaged file",
      "3:the archive has a gap in that time, begins after --from, or ends before --to"
    })
public final class HistoryCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 3;
  private static final String COLUMNS = "%-29s  %-16s  %-18s  %-14s  %-15s  %-7s  %s%n";

  /** Is taken so that one set of options does for every command. */
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      required = true,
      description = "What 'signalbox archive' writes.")
  private @Nullable Path directory;

  @Parameters(paramLabel = "PATH", description = "The node.")
  private String typedPath;

  @Option(
      names = {"-r", "--recursive"},
      description = "Also list the changes under it.")
  private boolean recursive;

  @Option(names = "--from", paramLabel = "T", description = "Leave out earlier changes.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Leave out later changes.")
  private @Nullable String to;

  @Option(
      names = "--json",
      description = "Print a line of JSON for each change, with its data in Base64 and its ACL.")
  private boolean json;

  private final PrintWriter out = new PrintWriter(System.out, false, UTF_8);
  private long listed;

  /** One change, as JSON has it. */
  private record Line(
      String time,
      String zxid,
      String session,
      String user,
      String address,
      String change,
      String path,
      Optional<String> data,
      Optional<List<String>> acl) {}

  @Override
  public Integer call() {
    String path = OpenArchive.nodePath(typedPath);
    // Or progress would land in the middle of a line.
    Consumer<Progress> flush = _ -> out.flush();
    OpenArchive open =
        new OpenArchive(requireNonNull(directory), flush.andThen(TransferReport.aside()));
    Archive archive = open.archive();
    When first = from == null ? When.zxid(archive.start().zxid()) : open.when("--from", from);
    When last = to == null ? When.zxid(archive.end().zxid()) : open.when("--to", to);
    String span = "the archive reaches from %s to %s".formatted(archive.start(), archive.end());
    if (first.isAfter(archive.end()) || last.isBefore(archive.start())) {
      throw new CommandFailure("nothing is known of that time: " + span);
    } else if (first.isZxid() == last.isZxid() && first.value() > last.value()) {
      throw new CommandFailure("--from is later than --to");
    }
    try {
      archive.read(
          first.previous(),
          last,
          change -> {
            if (recursive ? Subtree.contains(path, change.path()) : path.equals(change.path())) {
              print(change);
            }
          });
    } finally {
      out.flush();
    }
    System.err.printf("signalbox: %,d change%s; %s%n", listed, listed == 1 ? "" : "s", span);
    boolean beginsLate = from != null && first.isBefore(archive.start());
    if (beginsLate) {
      TransferReport.warn("any changes before the archive's start are missing");
    }
    boolean endsEarly =
        open.now().isAfter(archive.end()) && (to == null || last.isAfter(archive.end()));
    if (endsEarly) {
      TransferReport.warn("any changes after the archive's end are missing");
    }
    List<Gap> gaps = archive.gapsBetween(first.previous(), last);
    gaps.forEach(gap -> TransferReport.warn("changes are missing: the archive has " + gap));
    return gaps.isEmpty() && !beginsLate && !(endsEarly && to != null) ? 0 : INCOMPLETE;
  }

  private void print(NodeChange change) {
    if (change.effect() instanceof NodeChange.RulesSet
        || (change.effect() instanceof NodeChange.CounterRaised(long by) && by < 0)) {
      return;
    }
    if (listed++ == 0 && !json) {
      out.printf(COLUMNS, "TIME", "ZXID", "SESSION", "USER", "ADDRESS", "CHANGE", "PATH");
    }
    Author author = change.author();
    Line line =
        new Line(
            OpenArchive.show(change.millis()),
            "0x" + Long.toHexString(change.zxid()),
            OpenArchive.sessionOf(author),
            author.user(),
            author.address(),
            verb(change),
            change.path(),
            change
                .data()
                .filter(_ -> json)
                .flatMap(it -> Optional.ofNullable(it.bytes()))
                .map(Base64.getEncoder()::encodeToString),
            json ? acl(change) : Optional.empty());
    if (json) {
      out.println(Json.of(line));
    } else {
      out.printf(
          COLUMNS,
          line.time,
          line.zxid,
          line.session,
          Table.cell(line.user),
          Table.cell(line.address),
          line.change,
          Table.cell(line.path) + remark(change));
    }
  }

  private static String verb(NodeChange change) {
    return switch (change.effect()) {
      case NodeChange.Created _ -> "create";
      case NodeChange.DataSet _ -> "setData";
      case NodeChange.AclSet _ -> "setAcl";
      case NodeChange.Deleted _ -> "delete";
      case NodeChange.CounterRaised _, NodeChange.FirstNameSet _ -> "skip";
      case NodeChange.MadePersistent _ -> "persist";
      case NodeChange.RulesSet _ -> throw new IllegalArgumentException("an order changes no node");
    };
  }

  private static String remark(NodeChange change) {
    int bytes = Math.max(0, change.data().map(NodeChange.Data::length).orElse(0));
    return switch (change.effect()) {
      case NodeChange.Created it ->
          "  (" + bytes + (it.owner() == 0 ? " bytes)" : " bytes, ephemeral)");
      case NodeChange.DataSet _ -> "  (" + bytes + " bytes)";
      case NodeChange.CounterRaised(long by) -> "  (" + by + " sequential names)";
      case NodeChange.FirstNameSet(long number) -> "  (the sequential names below " + number + ")";
      default -> change.author().kind() == Author.Kind.SESSION_END ? "  (its session ended)" : "";
    };
  }

  private static Optional<List<String>> acl(NodeChange change) {
    return switch (change.effect()) {
      case NodeChange.Created it -> Optional.of(entries(it.acl()));
      case NodeChange.AclSet it -> Optional.of(entries(it.acl()));
      default -> Optional.empty();
    };
  }

  private static List<String> entries(byte[] acl) {
    return Acls.decode(acl).stream()
        .map(it -> it.getId().getScheme() + ":" + it.getId().getId() + ":" + it.getPerms())
        .toList();
  }
}
