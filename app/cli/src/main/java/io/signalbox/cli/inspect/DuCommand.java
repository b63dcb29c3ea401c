package io.signalbox.cli.inspect;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;

import io.signalbox.cli.common.Positive;
import io.signalbox.cli.common.Table;
import io.signalbox.server.inspect.SizeSurvey;
import io.signalbox.server.inspect.Sizes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox du}. */
@Command(
    name = "du",
    description = {
      "Shows the nodes and the bytes of data below each child of a path, the largest first.",
      "It reads every node from the store, so it needs no server, and works when the store is full."
    })
public final class DuCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

  @Mixin private Asking asking;

  @Parameters(paramLabel = "PATH", arity = "0..1", description = "The default is the root.")
  private String path = "/";

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Positive.class,
      description = "List so many children. The default is 1000.")
  private int limit = 1000;

  @Override
  public Integer call() {
    Sizes sizes = Questions.lend(asking.configuration(), this::measure);
    return asking.show(sizes, text(sizes), List.of());
  }

  private Sizes measure(Questions questions) {
    SizeSurvey survey = questions.ask(it -> it.survey(OPERATOR, Questions.path(path), limit));
    while (true) {
      Sizes sizes = questions.ask(_ -> survey.within(PROGRESS_INTERVAL));
      if (sizes.isComplete()) {
        return sizes;
      }
      System.err.println(
          "So far "
              + amount(sizes.nodes(), sizes.bytes())
              + sizes.children().stream()
                  .findFirst()
                  .map(
                      it ->
                          ", with "
                              + amount(it.nodes(), it.bytes())
                              + " in "
                              + Table.cell(it.path()))
                  .orElse(""));
    }
  }

  private static String text(Sizes sizes) {
    Table table = new Table("NODES", "BYTES", "SIZE", "PATH");
    sizes
        .children()
        .forEach(it -> table.add(it.nodes(), it.bytes(), TextOutput.size(it.bytes()), it.path()));
    return "%s has %s of data, itself included.\n"
            .formatted(Table.cell(sizes.path()), amount(sizes.nodes(), sizes.bytes()))
        + table
        + TextOutput.rest(sizes.childCount(), sizes.children().size());
  }

  private static String amount(long nodes, long bytes) {
    return TextOutput.count(nodes, "node") + " and " + TextOutput.size(bytes);
  }
}
