package io.signalbox.foundationdb;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome.Aborted;
import io.signalbox.contract.Transaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatusMonitorTest {
  private static final long MEGABYTE = 1_000_000;
  private static final long VERSION = 1_000_000_000;
  private static final long RECOVERY = 100_000_000;
  private static final String PROXY = "roles: [{role: 'commit_proxy'}], address: 'a:1'";
  private static final Transaction GROWTH =
      Transaction.blind(List.of(new Mutation.Set(new Key(new byte[1]), new byte[50_000])));

  private final StatusMonitor monitor = new StatusMonitor();

  @ParameterizedTest
  @CsvSource({
    "500000, 1000, 0, 1000, , ",
    "500000, 999, 0, 1000, FULL, ",
    "500000, 1000, 0, 999, FULL, ",
    "500000, 1500, 1001, 1000, REFUSED, ",
    "500000, 249, 0, 999, FULL, FULL",
    "1000, 100, 0, 1000, , ",
    "1000, 99, 0, 1000, FULL, "
  })
  void itIsFullWhileAReserveIsLeft(
      long total, long left, long queued, long logLeft, Aborted growth, Aborted deferrable) {
    monitor.note(VERSION, withMegabytes(total, left, queued, logLeft));

    assertThat(refusalOf(GROWTH.asEssential())).isNull();
    assertThat(refusalOf(GROWTH.asDeferrable())).isEqualTo(deferrable);
    assertThat(refusalOf(GROWTH)).isEqualTo(growth);
  }

  @ParameterizedTest
  @CsvSource({"200, ", "199, FULL"})
  void aLastResortIsRefusedLast(long left, Aborted refusal) {
    monitor.note(VERSION, withMegabytes(500_000, left, 0, 999));

    assertThat(refusalOf(GROWTH.asEssential())).isNull();
    assertThat(refusalOf(GROWTH.asLastResort())).isEqualTo(refusal);
  }

  @Test
  void whatHasBeenSentCountsUntilAStatusMustShowIt() {
    JsonObject nearlyFull = withMegabytes(1000, 100, 49, 5000);
    monitor.note(VERSION, nearlyFull);

    assertThat(IntStream.range(0, 100).filter(_ -> refusalOf(GROWTH) == null)).hasSize(20);
    monitor.note(VERSION, nearlyFull);
    assertThat(refusalOf(GROWTH)).isEqualTo(Aborted.REFUSED);
    monitor.note(VERSION, nearlyFull);
    assertThat(refusalOf(GROWTH)).isNull();
  }

  @Test
  void aStatusThatDoesNotTellLeavesItFull() {
    monitor.note(VERSION, withMegabytes(1000, 99, 0, 1000));
    monitor.note(VERSION, json("{}"));
    monitor.note(VERSION, json("{data: {}, processes: {}}"));

    assertThat(refusalOf(GROWTH)).isEqualTo(Aborted.FULL);
  }

  @Test
  void safeKnobsAreTrustedOnlyOnTheirSideOfARecovery() {
    assertThat(monitor.areBatchesBounded(0)).isFalse();

    monitor.note(VERSION, json("{processes: {p: {%s, command_line: 'x'}}}".formatted(PROXY)));

    assertThat(monitor.areBatchesBounded(VERSION + RECOVERY / 10)).isTrue();
    assertThat(monitor.areBatchesBounded(VERSION + RECOVERY)).isFalse();
    assertThat(monitor.areBatchesBounded(VERSION - RECOVERY)).isFalse();
  }

  @Test
  void oneStatusIsGoodUntilTheNextRecoveryHoweverLateTheNextIs() {
    monitor.note(VERSION, json("{processes: {p: {%s, command_line: 'x'}}}".formatted(PROXY)));

    for (long version = VERSION; version <= 2 * VERSION; version += RECOVERY / 10) {
      assertThat(monitor.areBatchesBounded(version)).isTrue();
    }
    assertThat(monitor.areBatchesBounded(2 * VERSION + RECOVERY)).isFalse();
    assertThat(monitor.areBatchesBounded(2 * VERSION + RECOVERY + 1)).isFalse();
  }

  @Test
  void aStatusThatShowsAnUnsafeProxyEndsTheTrust() {
    String status = "{processes: {p: {%s, command_line: 'x %s'}}}";
    monitor.note(VERSION, json(status.formatted(PROXY, "")));
    String raised = "--knob_commit_transaction_batch_bytes_max=1000000";
    monitor.note(VERSION + 1, json(status.formatted(PROXY, raised)));

    assertThat(monitor.areBatchesBounded(VERSION + 2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "command_line: 'x'",
        PROXY,
        PROXY + ", command_line: 'x --knob_commit_transaction_batch_bytes_max=1000000'"
      })
  void proxiesThatAreUnseenOrUnsafeAreNotTrusted(String process) {
    monitor.note(VERSION, json("{processes: {p: {%s}}}".formatted(process)));

    assertThat(monitor.areBatchesBounded(VERSION)).isFalse();
  }

  private Aborted refusalOf(Transaction transaction) {
    return monitor.room().refusalOf(transaction).orElse(null);
  }

  private static JsonObject withMegabytes(long total, long left, long queued, long logLeft) {
    return json(
        """
        {data: {least_operating_space_bytes_storage_server: %d,
                least_operating_space_bytes_log_server: %d},
         qos: {worst_queue_bytes_storage_server: %d},
         processes: {p: {roles: [{role: 'storage', kvstore_total_bytes: %d},
                                 {role: 'log', kvstore_total_bytes: 500000000000}]}}}
        """
            .formatted(left * MEGABYTE, logLeft * MEGABYTE, queued * MEGABYTE, total * MEGABYTE));
  }

  private static JsonObject json(String text) {
    return JsonParser.parseString(text).getAsJsonObject();
  }
}
