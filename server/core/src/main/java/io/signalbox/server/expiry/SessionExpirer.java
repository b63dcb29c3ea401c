package io.signalbox.server.expiry;

import io.signalbox.contract.Outcome;
import io.signalbox.server.clock.ClockPublisher;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.clock.Ticker;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.maintenance.NodeReaper;
import io.signalbox.server.maintenance.Trimmer;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.sessions.ExpiryIndex.Membership;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Finds sessions that have fallen silent, and expires them. Each server runs one, on one loop.
 *
 * <p>About once a second every slice of the expiry index is free to be claimed, and conflicts let
 * one expirer win it. The winner scans it, and gives its {@link CleanupQueue} the sessions that are
 * due before the next claim. The election only saves work: safety comes from the conflicts of each
 * {@link SessionTermination}. The winner also gives its server's {@link NodeReaper} and {@link
 * Trimmer} their turn at the slice. Whoever holds the first slice publishes its {@link StoreClock},
 * for servers that start later.
 *
 * <p>An expirer that keeps a slice does not scan it again while nobody can be due whom its last
 * scan passed over, not even a new session with the shortest timeout.
 *
 * <p>An expirer that has just started cannot tell whether the servers that hold the claims are
 * alive. It treats the claims as its own until they are renewed, so that a restart delays no
 * expiry.
 */
final class SessionExpirer {
  /** How long a claim lasts, and so about how long a slice waits when its expirer has died. */
  private static final Duration CLAIM = Duration.ofSeconds(1);

  /** How long after all others an expirer that gives way finds a slice free. */
  private static final Duration WAY_GIVEN = Ticker.INTERVAL.multipliedBy(3);

  /** Whoever is due this soon after a scan is remembered. It outlasts a missed claim. */
  private static final Duration LOOK_AHEAD = Duration.ofMillis(2500);

  /**
   * A slow store puts its next scan off by up to this many commits: the tick that shows the claim,
   * the wait that the clock leaves out of the claim's age, and the next claim.
   */
  private static final int COMMITS_BETWEEN_SCANS = 3;

  /** Few, so that slices spread over the expirers; enough for one to keep up alone. */
  private static final int MAX_CLAIMS_A_TICK = 3;

  /** Some 200 kB. */
  private static final int MAX_HOLDS_AT_ONCE = 10_000;

  private final StoreContext context;
  private final ExpiryIndex expiry;
  private final RandomGenerator random;
  private final StoreClock clock;
  private final ClockPublisher publisher;
  private final NodeReaper reaper;
  private final Trimmer trimmer;

  private final List<Slice> slices;
  private final CleanupQueue queue;

  private boolean hasStarted;
  private boolean isGivingWay;
  private boolean isSlow;
  private long consultedVersion;

  SessionExpirer(
      StoreContext context, StoreClock clock, NodeReaper reaper, RandomGenerator random) {
    this.context = context;
    this.expiry = context.tables().expiry();
    this.random = random;
    this.clock = clock;
    this.publisher = new ClockPublisher(context, clock);
    this.reaper = reaper;
    this.trimmer = new Trimmer(context, clock);
    this.queue = new CleanupQueue(context, clock);
    this.slices = IntStream.range(0, ExpiryIndex.SLICES).mapToObj(Slice::new).toList();
  }

  boolean hasCrowd() {
    return queue.hasCrowd();
  }

  /** The clock has moved. */
  void expireDue() {
    queue.onTick();
    if (context.transactionRunner().commitTime().nanos() > Ticker.INTERVAL.toNanos()) {
      slices.stream()
          .filter(slice -> slice.isOwn)
          .forEach(slice -> reaper.reapIfDue(slice.number, consultedVersion));
    }
  }

  /**
   * An expirer with {@link StuckReads} claims only what nobody else does, since it may be alone in
   * that. If all are stuck, the scans still go on.
   */
  void setGivingWay(boolean isGivingWay) {
    this.isGivingWay = isGivingWay;
  }

  /**
   * One whose reads are only slow does likewise. It renews the claim on a slice that it is busy
   * with after a quick expirer would have taken it, but before another slow one would, since all
   * may be. A crowd keeps its slices, since it may be what makes the reads slow.
   */
  void setSlow(boolean isSlow) {
    this.isSlow = isSlow;
  }

  /** Claims some of the slices that the membership table shows to be free after so many ticks. */
  void consult(Membership membership, long version, int ticks, Shares shares) {
    consultedVersion = version;
    if (!hasStarted) {
      hasStarted = true;
      slices.forEach(
          slice ->
              slice.take(membership.claims()[slice.number], version, context.loop().nowNanos()));
    }
    publisher.onTick(membership, version, membership.claims()[0] <= slices.getFirst().ownClaim);
    // On a slow store all servers' ticks come in the same bursts, and a claim is heard of late. In
    // an even race one would win most slices, and two would end the same sessions.
    long headStartNanos =
        Math.clamp(
            context.transactionRunner().commitTime().nanos(),
            Ticker.INTERVAL.toNanos(),
            CLAIM.toNanos());
    List<Slice> free = new ArrayList<>();
    for (Slice slice : slices) {
      long claim = membership.claims()[slice.number];
      long ageNanos = claim == 0 ? Long.MAX_VALUE : clock.nanosSince(claim);
      if (slice.mayHaveClaimed && !slice.claiming && claim > slice.ownClaim) {
        slice.take(claim, version, slice.claimedNanos);
      }
      if (slice.claiming || claim < slice.ownClaim) {
        continue;
      }
      if (claim > slice.ownClaim) {
        slice.isOwn = false;
        slice.clearNanos = 0;
        queue.drop(slice.number);
      }
      long freeNanos =
          isGivingWay || isSlow
              ? CLAIM.plus(WAY_GIVEN).toNanos() + headStartNanos
              : CLAIM.toNanos() + (shares.isOwn(slice.number) ? -headStartNanos : headStartNanos);
      long renewalNanos =
          isSlow && !queue.hasCrowd()
              ? freeNanos - WAY_GIVEN.toNanos() / 2
              : CLAIM.toNanos() / 2 - headStartNanos;
      if (isGivingWay) {
        if (ageNanos >= freeNanos) {
          free.add(slice);
        }
      } else if (claim > slice.ownClaim && shares.isInherited(slice.number)) {
        slice.inherit(version);
      } else if (claim == slice.ownClaim
          && queue.isBusyWith(slice.number)
          && ageNanos >= renewalNanos) {
        slice.claim(version);
      } else if (ageNanos >= freeNanos) {
        free.add(slice);
      }
    }
    Collections.shuffle(free, random);
    free.stream().limit((long) ticks * MAX_CLAIMS_A_TICK).forEach(slice -> slice.claim(version));
  }

  /** Between two ticks, takes over from servers that have died since the last. */
  void inherit(Membership membership, long version, Shares shares) {
    for (Slice slice : slices) {
      if (!isGivingWay
          && !slice.claiming
          && membership.claims()[slice.number] > slice.ownClaim
          && shares.isInherited(slice.number)) {
        slice.inherit(version);
      }
    }
  }

  private void removeLapsedHolds(long version) {
    var lapsed =
        context
            .tables()
            .holds()
            .removal(MAX_HOLDS_AT_ONCE, it -> clock.nanosSince(it) >= Holds.LIFETIME.toNanos());
    context
        .readRunner()
        .read(
            version,
            () -> true,
            view -> view.get(lapsed),
            removal -> {
              if (!removal.changeNothing()) {
                context.store().commit(removal.toTransaction(0, 1), _ -> {});
              }
            });
  }

  private final class Slice {
    private final int number;
    private long ownClaim;
    private long claimedNanos;
    private boolean isOwn;
    private boolean claiming;

    /** Whether its last claim has no known outcome. If that won, nobody else will scan. */
    private boolean mayHaveClaimed;

    private long lookAheadNanos = LOOK_AHEAD.toNanos();

    /**
     * When the last scan began, and for how long after that only the queue's sessions can be due.
     */
    private long scannedNanos = context.loop().nowNanos();

    private long clearNanos;

    Slice(int number) {
      this.number = number;
    }

    void claim(long readVersion) {
      TransactionBuilder claim = new TransactionBuilder();
      expiry.claim(number, claim);
      claiming = true;
      long sentNanos = context.loop().nowNanos();
      claimedNanos = sentNanos;
      context
          .store()
          .commit(
              claim.toTransaction(readVersion, 1),
              outcome -> {
                if (outcome instanceof Outcome.Committed(long versionstamp, long version, _)) {
                  long commitNanos = context.loop().nowNanos() - sentNanos;
                  lookAheadNanos = LOOK_AHEAD.toNanos() + COMMITS_BETWEEN_SCANS * commitNanos;
                  take(versionstamp, version, sentNanos);
                  if (number == 0) {
                    trimmer.trimShared(version);
                    removeLapsedHolds(version);
                  }
                  reaper.reapSlice(number, version);
                  trimmer.trimFeeds(number, version);
                } else {
                  claiming = false;
                  mayHaveClaimed = outcome instanceof Outcome.Unknown;
                }
              });
    }

    /** Its sessions may be overdue already, and on a slow store cannot wait for the claim too. */
    void inherit(long version) {
      long claimBefore = ownClaim;
      claim(version);
      context
          .readRunner()
          .read(
              version,
              () -> claiming && ownClaim == claimBefore,
              this::scan,
              heartbeats -> queueSilent(heartbeats, version, 0));
    }

    void take(long claim, long version, long sentNanos) {
      ownClaim = claim;
      mayHaveClaimed = false;
      isOwn = true;
      claiming = context.loop().nowNanos() - scannedNanos + lookAheadNanos >= clearNanos;
      if (claiming) {
        scannedNanos = sentNanos;
        context.readRunner().read(version, () -> true, this::scan, all -> remember(all, version));
      }
    }

    private List<Heartbeat> scan(ReadView view) {
      return LoadedSessions.aging(view.get(expiry.slice(number)), view);
    }

    private void remember(List<Heartbeat> heartbeats, long version) {
      claiming = false;
      publisher.onScan(number, heartbeats, version);
      // Other servers may grant shorter timeouts than this one.
      int leastMillis =
          Math.min(context.settings().negotiate(0), ServerSettings.DEFAULTS.negotiate(0));
      queueSilent(heartbeats, version, ExpiryIndex.lifetimeNanos(leastMillis));
    }

    /** A session that has missed its pings is remembered sooner, so that it calls for no scan. */
    private void queueSilent(List<Heartbeat> heartbeats, long version, long mostClearNanos) {
      List<Heartbeat> silent = new ArrayList<>();
      clearNanos = mostClearNanos;
      for (Heartbeat heartbeat : heartbeats) {
        long leftNanos = heartbeat.nanosLeft(clock::nanosSince);
        long halfNanos = ExpiryIndex.lifetimeNanos(heartbeat.timeoutMillis()) / 2;
        if (leftNanos <= Math.max(lookAheadNanos, Math.min(halfNanos, mostClearNanos))) {
          silent.add(heartbeat);
        } else {
          clearNanos = Math.min(clearNanos, leftNanos);
        }
      }
      queue.replace(number, silent, version);
    }
  }
}
