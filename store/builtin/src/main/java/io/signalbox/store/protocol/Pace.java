package io.signalbox.store.protocol;

import java.time.Duration;

/**
 * How long work gathers before a log is synced. A sync, and the messages that follow it, cost the
 * same however little it holds. So the gap grows with the rate of transactions, up to a bound. The
 * first of each entry does not count, so a client that is alone never waits, however quick it is.
 *
 * <p>Callers that ask again as soon as they are answered lose speed by every wait. So the bound is
 * short, unless some server has lately told the leader that it has a crowd of others.
 */
public final class Pace {
  /** How long a {@link Message.Patient} counts. */
  public static final long PATIENT_NANOS = Duration.ofMillis(200).toNanos();

  /** The rate is a mean over about this long. */
  private static final double MEMORY_NANOS = Duration.ofMillis(20).toNanos();

  /** So many transactions in that time make no gap, and twice as many make half of the longest. */
  private static final double QUIET_TRANSACTIONS = 20;

  /** The same for a leader whose callers are all in a hurry: more than a few dozen can make. */
  private static final double FEW_TRANSACTIONS = 1000;

  private static final long MAX_GAP_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_PATIENT_GAP_NANOS = Duration.ofMillis(2).toNanos();

  private double recentTransactions;
  private long entryNanos;
  private boolean isPatient;
  private long patientNanos;

  public void onPatient(long nowNanos) {
    isPatient = true;
    patientNanos = nowNanos;
  }

  /** Notes an entry of the order log. */
  public void onEntry(long nowNanos, int transactions) {
    recentTransactions *= StrictMath.exp(-Math.abs(nowNanos - entryNanos) / MEMORY_NANOS);
    recentTransactions += Math.max(0, transactions - 1);
    entryNanos = nowNanos;
    isPatient &= Math.abs(nowNanos - patientNanos) < PATIENT_NANOS;
  }

  /** Whether some server has lately had a crowd. Only a leader is told. */
  public boolean isPatient() {
    return isPatient;
  }

  /** Between a leader's entries. */
  public long entryGapNanos() {
    return gapNanos(isPatient ? QUIET_TRANSACTIONS : FEW_TRANSACTIONS);
  }

  /** Between a replica's syncs. */
  public long gapNanos() {
    return gapNanos(QUIET_TRANSACTIONS);
  }

  private long gapNanos(double unpacedTransactions) {
    double share = unpacedTransactions / Math.max(unpacedTransactions, recentTransactions);
    return (long) ((isPatient ? MAX_PATIENT_GAP_NANOS : MAX_GAP_NANOS) * (1 - share));
  }
}
