package io.signalbox.system.cli;

import io.signalbox.system.Launcher;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On Kubernetes a server that is not scheduled is no target, and has no series at all. */
class AbsentServersAlertTest {
  private static final String CASES =
      """
      rule_files: [alerts.yml]
      tests:
        - interval: 15s
          input_series:
            - {series: 'up{job="signalbox-store", cluster="bare", instance="a"}', values: 1x10}
            - {series: 'up{job="signalbox-store", cluster="whole", instance="b"}', values: 1x10}
            - {series: 'up{job="signalbox-server", cluster="whole", instance="c"}', values: 1x10}
          promql_expr_test:
            - expr: count by (cluster) (ALERTS{alertstate="firing", severity="critical"})
              eval_time: 2m
              exp_samples: [{labels: '{cluster="bare"}', value: 1}]
      """;

  @Test
  void aStoreWithoutServersSetsOffACriticalAlert(@TempDir Path directory) throws IOException {
    Files.copy(Prometheus.SHIPPED.resolve("alerts.yml"), directory.resolve("alerts.yml"));
    Path cases = Files.writeString(directory.resolve("cases.yml"), CASES);

    Launcher.finish(Programs.command(Programs.find("promtool"), "test", "rules", cases).start())
        .orThrow();
  }
}
