package io.signalbox.importer;

import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.cutover.Load;
import io.signalbox.data.cutover.Source;
import io.signalbox.data.item.Item;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Loads a running ZooKeeper's tree, and then keeps the store up with its log, in rounds. Each round
 * applies what has been logged since the last, and writes each node that this changed once. No
 * client is let in until ZooKeeper has stopped, and only the last round is then left to do.
 */
final class FollowingImport implements Source<IOException> {
  /** Bounds the memory that a round takes for the earlier states of its nodes. */
  private static final int MAX_ROUND_TRANSACTIONS = 500_000;

  /** The import has caught up when it gets to the end of the log in a round as short as this. */
  private static final Duration SHORT_ROUND = Duration.ofSeconds(1);

  /** The last check that ZooKeeper has stopped: its log must have been still for this long. */
  private static final Duration STILLNESS = Duration.ofMillis(250);

  private static final Duration IDLE_PAUSE = Duration.ofMillis(20);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  /** Trouble is told of once it has outlasted a member's pause, or an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final BlockingStore store;
  private final Load load;
  private final ZooKeeperData data;
  private final ZooKeeperStop stop;
  private final TransferReport report;

  private long grewNanos = System.nanoTime();
  private long reportedNanos;
  private boolean caughtUp;
  private long untroubledNanos;
  private String advice = "";
  private Optional<String> objection = Optional.empty();
  private Optional<String> blindSpot = Optional.empty();

  FollowingImport(
      BlockingStore store,
      Load load,
      ZooKeeperData data,
      ZooKeeperStop stop,
      TransferReport report) {
    this.store = store;
    this.load = load;
    this.data = data;
    this.stop = stop;
    this.report = report;
  }

  @Override
  public void prepare() throws IOException {
    watch();
    List<Item> items = data.takeItems(report);
    data.takeWarnings().forEach(TransferReport::warn);
    load.fillFromZooKeeper(items, data.zxid());
  }

  /** Only the operator can stop ZooKeeper, so this keeps up with it until then. */
  @Override
  public void fence() throws IOException {
    untroubledNanos = System.nanoTime();
    while (true) {
      // This is asked first, so that the log is read to its end after ZooKeeper has stopped.
      boolean stopped = hasZooKeeperStopped();
      boolean known = stop.lastWrite().filter(LastWrite::isKnown).isPresent();
      long committed = stop.lastWrite().map(LastWrite::zxid).orElse(0L);
      if (runRound() > 0) {
        grewNanos = System.nanoTime();
      } else if (stopped && since(grewNanos).compareTo(STILLNESS) >= 0) {
        break;
      } else {
        store.sleep(IDLE_PAUSE);
      }
      watch();
      if (data.counts().mismatch().orElse(null) instanceof String mismatch) {
        advise("Do not cut over: " + mismatch);
      } else {
        stop.lastWrite().filter(_ -> caughtUp).ifPresent(last -> advise(last, known, committed));
      }
    }
  }

  @Override
  public void verify() throws IOException {
    data.requireNothingLeft();
    stop.requireEveryWrite(data.zxid());
    stop.requireSameNodes(data.counts());
  }

  private void watch() throws IOException {
    stop.watch(data.ensemble(), data.counts());
    Optional<String> earlier = blindSpot;
    blindSpot = stop.blindSpot();
    blindSpot.filter(_ -> !blindSpot.equals(earlier)).ifPresent(report::say);
  }

  /** Returns how many transactions it found. */
  private int runRound() throws IOException {
    long startNanos = System.nanoTime();
    int transactions = data.advance(MAX_ROUND_TRANSACTIONS);
    if (transactions > 0) {
      load.update(data.takeChanges(), data.zxid());
      data.takeWarnings().forEach(TransferReport::warn);
    }
    Duration took = since(startNanos);
    if (!caughtUp && transactions < MAX_ROUND_TRANSACTIONS && took.compareTo(SHORT_ROUND) < 0) {
      caughtUp = true;
      String first = stop.lastWrite().isEmpty() ? "" : "stop followers until it is safe to ";
      report.say(
          "Caught up. To cut over, %sstop ZooKeeper, and then create %s"
              .formatted(first, stop.file()));
    }
    if (transactions > 0 && since(reportedNanos).compareTo(REPORT_INTERVAL) > 0) {
      reportedNanos = System.nanoTime();
      report.say(
          "Following: at zxid 0x%x, after a round of %,d transactions that took %,d ms"
              .formatted(data.zxid(), transactions, took.toMillis()));
    }
    return transactions;
  }

  /**
   * Says whenever a cut-over has become safe, or would now be refused. A busy leader is always
   * ahead, so the log is compared with what was known before the last round.
   */
  private void advise(LastWrite lastWrite, boolean wasKnown, long committed) {
    boolean isBehind = data.zxid() < committed;
    boolean isStuck = isBehind && since(grewNanos).compareTo(PATIENCE) > 0;
    if (!lastWrite.mayHaveBeenMissed() && !isStuck) {
      untroubledNanos = System.nanoTime();
    }
    String next = advice;
    if (since(untroubledNanos).compareTo(PATIENCE) > 0) {
      next =
          isStuck
              ? "Do not cut over: this server's log has fallen behind the ensemble's"
              : lastWrite.hasLeader()
                  ? "Do not cut over yet: the leader or this import was paused. Waiting for the leader"
                      + " to show that it still leads"
                  : "Do not cut over: no leader answers 'srvr', and other members may be serving."
                      + " Follow the one that leads, or name the members with --zookeeper";
    } else if (!stop.knowsMembers()) {
      next =
          "Do not cut over: the members are not known, since the file that this server runs by was"
              + " not found or has changed. Name it with --zookeeper-config";
    } else if (wasKnown && lastWrite.isKnown() && !isBehind) {
      next = "Safe to stop ZooKeeper: this server's log has every acknowledged write";
    } else if (!advice.isEmpty()
        && !lastWrite.isKnown()
        && lastWrite.hasLeader()
        && !isStuck
        && !lastWrite.mayHaveBeenMissed()) {
      next = "The other members could commit without this one. Stop some before the cut-over";
    }
    advise(next);
  }

  private void advise(String next) {
    if (!next.equals(advice)) {
      advice = next;
      report.say(advice);
    }
  }

  private boolean hasZooKeeperStopped() {
    if (!stop.isAskedFor()) {
      return false;
    }
    Optional<String> earlier = objection;
    objection = stop.objection(data.ensemble());
    if (objection.isPresent() && !objection.equals(earlier)) {
      report.say(
          "Not cutting over yet: %s. If ZooKeeper has surely stopped, write '%s' in %s"
              .formatted(objection.get(), ZooKeeperStop.FORCE, stop.file()));
    }
    return objection.isEmpty();
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
