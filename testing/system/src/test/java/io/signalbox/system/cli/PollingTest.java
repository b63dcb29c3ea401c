package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.store.StoreOperator;
import io.signalbox.system.Java;
import io.signalbox.system.LocalCluster;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The two ways in which commands poll, ten thousand times each, in half a pod's hook's memory. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PollingTest {
  private static final int ROUNDS = 10_000;

  @Test
  void noCommandRunsOutOfAnything(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      ProcessBuilder poller =
          Java.running(Poller.class.getName(), cluster.configuration().toString());
      poller.command().addAll(3, List.of("-Xmx64m", "--sun-misc-unsafe-memory-access=allow"));

      Process process = poller.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);

      assertThat(process.waitFor()).as(output).isZero();
    }
  }

  static final class Poller {
    private Poller() {}

    static void main(String[] arguments) {
      var configuration = new Configuration(Configuration.read(Path.of(arguments[0])));
      try {
        // As pod stop, remove, copies, voters, upgrade and local do: with a runtime for each look.
        poll(() -> StoreQuestion.ask(StoreOperator::status, configuration).view().isPresent());
        // As roll, top, rebalance and the console do: with one for all.
        Questions.lend(
            configuration,
            it ->
                poll(
                    () ->
                        it.store().health() != StoreSummary.Health.UNKNOWN
                            && !it.lookAtServers().join().servers().isEmpty()));
      } catch (Throwable failure) {
        NettyRuntime.halt(failure);
      }
    }

    /** A look that a busy machine has left unanswered does not count. */
    private static int poll(BooleanSupplier look) {
      int answered = 0;
      for (int looks = 0; answered < ROUNDS; looks++) {
        assertThat(looks - answered).as("unanswered looks").isLessThan(100);
        answered += look.getAsBoolean() ? 1 : 0;
      }
      var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      assertThat(system.getOpenFileDescriptorCount()).isLessThan(1000);
      assertThat(Thread.activeCount()).isLessThan(100);
      return answered;
    }
  }
}
