package io.signalbox.cli.monitor;

import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.report.BusySubtree;
import io.signalbox.server.report.Load;
import io.signalbox.server.report.LoadQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The metrics of a server's busiest paths, as {@code top} finds them. A scrape does not wait for a
 * second's count: it gets the one that the scrape before it began. Anybody may scrape, so it names
 * only what a stranger could find. Any thread may call.
 */
public final class BusyPaths {
  /** Each is a series of its own in Prometheus. */
  private static final int MAX_PATHS = 10;

  private final ServerAdmin server;
  private final Supplier<Questions> questions;
  private final AtomicBoolean isCounting = new AtomicBoolean();
  private volatile Map<String, Load> last = Map.of();

  public BusyPaths(ServerAdmin server, Supplier<Questions> questions) {
    this.server = server;
    this.questions = questions;
  }

  List<MetricSnapshot> scrape() {
    if (isCounting.compareAndSet(false, true)) {
      server.load(
          new LoadQuery(LoadQuery.By.PATH, Load.Measure.REQUESTS),
          answer -> Thread.startVirtualThread(() -> take(answer.busiest())));
    }
    return List.of(
        gauges("signalbox_hot_path_reads", Load.Measure.READS),
        gauges("signalbox_hot_path_writes", Load.Measure.WRITES));
  }

  private void take(Map<String, Load> loads) {
    try {
      last = questions.get().ask(it -> it.disclosure().withoutHiddenNames(loads));
    } catch (RuntimeException _) {
      // Other metrics tell that the store is out.
      last = Map.of();
    } finally {
      isCounting.set(false);
    }
  }

  private MetricSnapshot gauges(String name, Load.Measure measure) {
    return Metrics.gauges(
        name,
        "Requests at or below this server's %d busiest paths, in the second after the last scrape."
            .formatted(MAX_PATHS),
        BusySubtree.rank(last, measure).stream()
            .limit(MAX_PATHS)
            .collect(
                Collectors.toMap(it -> Labels.of("path", it.path()), it -> it.load().of(measure))));
  }
}
