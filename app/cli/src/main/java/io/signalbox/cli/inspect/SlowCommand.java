package io.signalbox.cli.inspect;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;

import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.common.Positive;
import io.signalbox.cli.common.Table;
import io.signalbox.server.inspect.Slowest;
import io.signalbox.server.slow.Cause;
import io.signalbox.server.slow.SlowQuery;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox slow}. */
@Command(
    name = "slow",
    description = {
      "Lists the slowest requests of all servers, and what made each slow.",
      "A server keeps those that took over log.slow-request for a day, or until it restarts. A request shows within about 5 s."
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:the answer is whole",
      "1:there is no answer",
      "3:some server is missing, or did not answer, so that its requests are left out"
    })
public final class SlowCommand implements Callable<Integer> {
  @Mixin private Asking asking;

  @Option(
      names = "--last",
      paramLabel = "TIME",
      converter = Spans.class,
      description = "Look so far back, such as 30s, 10m or 1d. The default is 1h.")
  private Duration last = Duration.ofHours(1);

  @Option(
      names = "--cause",
      paramLabel = "CAUSE",
      description = "List only limit, contention, disk, link, pause, client, overload or store.")
  private @Nullable Cause cause;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Positive.class,
      description = "Show so many rows. The default is 20, and the most is 1000.")
  private int limit = 20;

  @Override
  public Integer call() {
    long fromMillis = System.currentTimeMillis() - last.toMillis();
    SlowQuery query = new SlowQuery(fromMillis, Long.MAX_VALUE, cause, limit);
    return asking.print(
        inspector -> inspector.slowest(OPERATOR, query, 0), SlowCommand::text, Slowest::unanswered);
  }

  private static String text(Slowest slowest) {
    if (slowest.counts().isEmpty()) {
      return slowest.thresholdMillis() == 0
          ? "No server that answered notes slow requests. See the setting log.slow-request."
          : "No request took over %d ms in that time.".formatted(slowest.thresholdMillis());
    }
    Table table =
        new Table(
            "ENDED", "TOOK", "CAUSE", "STAGES", "REQUEST", "RESULT", "SESSION", "CLIENT", "USER",
            "SERVER", "PATH");
    Map<Cause, String> reasons = new EnumMap<>(Cause.class);
    for (Slowest.Row row : slowest.requests()) {
      reasons.putIfAbsent(row.cause(), row.reason());
      table.add(
          Instant.ofEpochMilli(row.atMillis()).truncatedTo(ChronoUnit.SECONDS),
          TextOutput.span(row.millis()),
          TextOutput.word(row.cause()),
          stagesOf(row),
          row.operation(),
          row.result(),
          row.session().orElse(""),
          row.client(),
          String.join(",", row.users()),
          row.server(),
          row.path().orElse(""));
    }
    long all = slowest.counts().values().stream().mapToLong(it -> it).sum();
    StringBuilder text = new StringBuilder(TextOutput.count(all, "request"));
    text.append(
        slowest.thresholdMillis() == 0
            ? " took long.\n"
            : " took over " + slowest.thresholdMillis() + " ms.\n");
    slowest.counts().entrySet().stream()
        .sorted(Map.Entry.<Cause, Long>comparingByValue().reversed())
        .map(
            it ->
                "  %s: %d. %s"
                    .formatted(
                        TextOutput.word(it.getKey()),
                        it.getValue(),
                        reasons.getOrDefault(it.getKey(), "")))
        .forEach(line -> text.append(Table.cell(line.stripTrailing())).append('\n'));
    return text.append(table).toString();
  }

  /** Those that took a twentieth of its time or more. */
  private static String stagesOf(Slowest.Row row) {
    return row.stages().entrySet().stream()
        .filter(it -> 20 * it.getValue() >= row.millis())
        .map(it -> TextOutput.word(it.getKey()) + " " + TextOutput.span(it.getValue()))
        .collect(Collectors.joining(", "));
  }
}
