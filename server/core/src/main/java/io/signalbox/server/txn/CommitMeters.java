package io.signalbox.server.txn;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;

/** What a {@link TransactionRunner} counts. */
record CommitMeters(
    Counter attempts,
    Counter conflicts,
    Counter grouped,
    Counter ahead,
    Counter pipelined,
    DistributionSummary bytes) {
  static CommitMeters of(MeterRegistry meters) {
    return new CommitMeters(
        meters.counter("signalbox.commit.attempts"),
        meters.counter("signalbox.commit.conflicts"),
        meters.counter("signalbox.commit.grouped"),
        meters.counter("signalbox.commit.ahead"),
        meters.counter("signalbox.commit.pipelined"),
        meters.summary("signalbox.commit.bytes"));
  }
}
