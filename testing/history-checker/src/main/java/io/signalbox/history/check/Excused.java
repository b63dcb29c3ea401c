package io.signalbox.history.check;

import static io.signalbox.history.check.Verdict.seconds;

import java.time.Duration;

/**
 * For how long the checker stopped the clock of a cleanup because no write was acknowledged. Only
 * the first part is a fault's doing. In the others a write waited at a working server. The cluster
 * lost that time by itself, so it has a budget.
 *
 * @param faultNanos while a fault of the store, its disks or every server lasted
 * @param recoveryNanos just after such a fault, or as one node of a whole store went or came
 * @param recoveryRoomNanos what that would be if each recovery took all that one may
 * @param unexplainedNanos with no fault near, which only a disturbed machine is allowed
 * @param runNanos the length of the history
 */
public record Excused(
    long faultNanos,
    long recoveryNanos,
    long recoveryRoomNanos,
    long unexplainedNanos,
    long runNanos) {
  static final Excused NOTHING = new Excused(0, 0, 0, 0, 0);

  /** Two recoveries may take all their time, however few there are. */
  private static final long FREE_RECOVERY_NANOS = Duration.ofSeconds(6).toNanos();

  private static final long FREE_UNEXPLAINED_NANOS = Duration.ofSeconds(15).toNanos();

  boolean isOverBudget() {
    return recoveryNanos > recoveryBudgetNanos() || unexplainedNanos > unexplainedBudgetNanos();
  }

  private long recoveryBudgetNanos() {
    return FREE_RECOVERY_NANOS + recoveryRoomNanos / 4;
  }

  private long unexplainedBudgetNanos() {
    return FREE_UNEXPLAINED_NANOS + runNanos / 50;
  }

  @Override
  public String toString() {
    return "stalls were excused for %s during faults, for %s of recovery (%s allowed), and for %s with no fault (%s allowed on a disturbed machine)"
        .formatted(
            seconds(faultNanos),
            seconds(recoveryNanos),
            seconds(recoveryBudgetNanos()),
            seconds(unexplainedNanos),
            seconds(unexplainedBudgetNanos()));
  }
}
