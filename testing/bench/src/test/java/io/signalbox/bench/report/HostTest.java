package io.signalbox.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void eachOfTheThreeFiguresAloneMakesAHostCrowded() {
    assertThat(host(0.9, 18, 1.9).figures(0)).containsEntry(Host.QUIET, true);
    assertThat(host(1.1, 18, 1.9).figures(0)).containsEntry(Host.QUIET, false);
    assertThat(host(0.9, 19, 1.9).figures(0)).containsEntry(Host.QUIET, false);
    assertThat(host(0.9, 18, 2.1).figures(0)).containsEntry(Host.QUIET, false);
  }

  @Test
  void slowCoresAreExcusedOnlyByQuickOnesAtRestAndInProportionToTheOwnLoad() {
    assertThat(rested(22, 16).figures(24)).containsEntry(Host.QUIET, true);
    assertThat(rested(22, 19).figures(24)).containsEntry(Host.QUIET, false);
    assertThat(rested(22, 16).figures(8)).containsEntry(Host.QUIET, false);
    assertThat(rested(27, 16).figures(32)).containsEntry(Host.QUIET, false);
    assertThat(host(0, 22, 1).figures(24)).containsEntry(Host.QUIET, false);
  }

  @Test
  void aHostThatWasNotWatchedIsNotCalledQuiet() {
    assertThat(new Host().figures(0)).isEmpty();
  }

  @Test
  void noMoreCoresAreIdleThanWorkAndStealLeave() {
    assertThat(host(4, 15, 1).figures(10)).containsEntry("idleCores", 12.0);
    assertThat(host(4, 15, 1).figures(20)).containsEntry("idleCores", 8.0);
  }

  private static Host rested(long probeMicros, long microsAtRest) {
    Host host = host(0, probeMicros, 1);
    host.addProbeAtRest(microsAtRest * 1000, 15_000);
    return host;
  }

  /** A second of 32 cores, of which Linux calls 12 idle. The probe has once taken 15 us. */
  private static Host host(double stolenCores, long probeMicros, double syncMillis) {
    Host host = new Host();
    host.addTime(32, SECOND_NANOS, 12 * SECOND_NANOS, (long) (stolenCores * SECOND_NANOS));
    host.addProbe(probeMicros * 1000, 15_000);
    host.addSync((long) (syncMillis * 1e6));
    return host;
  }
}
