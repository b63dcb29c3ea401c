package io.signalbox.cli.inspect;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;

import io.signalbox.cli.common.Positive;
import io.signalbox.cli.common.Table;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.Top;
import io.signalbox.server.report.Load;
import io.signalbox.server.report.LoadQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox top}. */
@Command(
    name = "top",
    description = {
      "Shows the busiest sessions, addresses, users or paths of all servers, live.",
      "Each figure is for one second. A path's include all below it. WATCHES are those that were set, and EVENTS what watches sent."
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:the answer is whole",
      "1:there is no answer",
      "3:some server is missing, or did not answer so that its load is left out"
    })
public final class TopCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Mixin private Asking asking;

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "session (the default), address, user or path.")
  private LoadQuery.By by = LoadQuery.By.SESSION;

  @Option(
      names = "--sort",
      paramLabel = "COLUMN",
      description = "requests (the default), reads, writes, bytes, watches or events.")
  private Load.Measure measure = Load.Measure.REQUESTS;

  @Option(
      names = "--path",
      paramLabel = "PATH",
      description = "Count only the requests for this path and all below it.")
  private @Nullable String path;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Positive.class,
      description = "Show so many rows. The default is 20.")
  private int limit = 20;

  @Option(
      names = {"-n", "--count"},
      paramLabel = "N",
      converter = Positive.class,
      description =
          "Stop after so many answers. The default is one, but a table in a terminal goes on until Ctrl-C.")
  private @Nullable Integer count;

  @Override
  public Integer call() {
    boolean isLive =
        count == null
            && !asking.json
            && System.console() instanceof java.io.Console it
            && it.isTerminal();
    LoadQuery query = new LoadQuery(by, measure, path == null ? null : Questions.path(path));
    return Questions.lend(
        asking.configuration(),
        questions -> {
          int status = 0;
          for (int left = count == null ? 1 : count;
              (isLive || left > 0) && !System.out.checkError();
              left--) {
            Top top = questions.ask(inspector -> inspector.top(OPERATOR, query, limit));
            status =
                Math.max(
                    status,
                    asking.show(top, (isLive ? CLEAR_SCREEN : "") + text(top), top.unanswered()));
            if (!top.missing().isEmpty()) {
              System.err.println(
                  "signalbox: servers are missing: " + String.join(", ", top.missing()));
              status = Asking.INCOMPLETE;
            }
          }
          return status;
        });
  }

  private static String text(Top top) {
    List<String> headings =
        new ArrayList<>(
            List.of(
                "REQUESTS/S",
                "WRITES/S",
                "READS/S",
                "BYTES/S",
                "WATCHES/S",
                "EVENTS/S",
                top.by().name()));
    if (top.by() == LoadQuery.By.SESSION) {
      headings.addAll(List.of("CLIENT", "USER"));
    }
    Table table = new Table(headings.toArray(String[]::new));
    for (Top.Row row : top.rows()) {
      List<Object> cells =
          new ArrayList<>(
              List.of(
                  row.requests(),
                  row.writes(),
                  row.reads(),
                  TextOutput.size(row.bytes()),
                  row.watches(),
                  row.events(),
                  row.name().isEmpty() ? "(not logged in)" : row.name()));
      if (top.by() == LoadQuery.By.SESSION) {
        cells.add(row.connection().map(Answers.Connection::address).orElse(""));
        cells.add(row.connection().flatMap(TextOutput::users).orElse(""));
      }
      table.add(cells.toArray());
    }
    Top.Row all = top.total();
    return "All clients, a second: %d writes, %d reads, %s, %d watches set and %d events.\n"
            .formatted(
                all.writes(),
                all.reads(),
                TextOutput.size(all.bytes()),
                all.watches(),
                all.events())
        + table;
  }
}
