package io.signalbox.server.expiry;

import io.signalbox.contract.derived.HedgedStore;
import io.signalbox.server.clock.AgreedWallClock;
import io.signalbox.server.clock.LongClock;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.clock.Ticker;
import io.signalbox.server.jobs.PeriodicJob;
import io.signalbox.server.maintenance.NodeReaper;
import io.signalbox.server.maintenance.TransferMonitor;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import io.signalbox.server.schema.sessions.ExpiryIndex.Membership;
import io.signalbox.server.schema.sessions.Pace;
import io.signalbox.server.schema.sessions.ServerLoad;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.write.PeerProbes;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Drives all of a server's work that depends on time. Each tick of its {@link Ticker} shows other
 * servers that this one is alive, and advances the {@link StoreClock}. The timekeeper then lets the
 * {@link SessionExpirer} run, sends every loop a new {@link ClusterView}, and runs each {@link
 * PeriodicJob}.
 *
 * <p>It has a loop and links to the store of its own, so that clients' load does not delay it.
 */
public final class Timekeeper {
  /** A server that has not ticked for this long owns nothing. Its peers notice sooner. */
  private static final Duration MAX_SILENCE = Duration.ofMillis(1500);

  /** What servers tell each other through their ticks, besides that they are alive. */
  public interface LoadExchange {
    ServerLoad load();

    /** The latest ticks of the other live servers, as this one's saw them that was sent then. */
    void onTicks(List<LastTick> others, long sentNanos);
  }

  private final LoadExchange loadExchange;

  /** With slower commits, ticks show a death too late for the locks that are due just then. */
  private static final Duration SLOW_COMMIT = Duration.ofMillis(400);

  private final PeerProbes probes;
  private final StoreContext context;
  private final HedgedStore hedged;
  private final StuckReads stuckReads;
  private final ExpiryIndex expiry;
  private final ServerMember self;
  private final Consumer<ClusterView> clusterViews;
  private final StoreClock clock;
  private final AgreedWallClock wallClock;
  private final LongClock longClock;
  private final Ticker ticker;
  private final SessionExpirer expirer;
  private final TransferMonitor transfers;
  private List<PeriodicJob> jobs = List.of();
  private List<ServerMember> departed = List.of();
  private List<ServerMember> alive = List.of();
  private List<ServerMember> suspects = List.of();
  private @Nullable Membership lastMembership;
  private long learnedAgesVersionstamp;
  private long tickedVersion;
  private long tickedNanos;
  private long crowdEndsNanos;
  private boolean resigned;
  private Consumer<TransactionBuilder> farewell = _ -> {};
  private Runnable stopServing = () -> {};

  /** Whether it has resigned, and left no member behind. */
  private boolean wasLast;

  public Timekeeper(
      StoreContext context,
      HedgedStore hedged,
      StuckReads stuckReads,
      ServerMember self,
      RandomGenerator random,
      InstantSource ownWallClock,
      LoadExchange loadExchange,
      PeerProbes probes,
      Consumer<ClusterView> clusterViews) {
    this.loadExchange = loadExchange;
    this.probes = probes;
    this.context = context;
    this.hedged = hedged;
    this.stuckReads = stuckReads;
    this.expiry = context.tables().expiry();
    this.self = self;
    this.clusterViews = clusterViews;
    this.crowdEndsNanos = context.loop().nowNanos();
    this.clock = new StoreClock(context.settings().tuning().markLifetime());
    this.wallClock = new AgreedWallClock(ownWallClock);
    this.longClock = new LongClock(context, clock);
    this.ticker = new Ticker(context, random, this::writeMembership, this::onConfirmed);
    this.transfers = new TransferMonitor(context, clock, ownWallClock);
    this.expirer =
        new SessionExpirer(
            context.forCleanups(),
            clock,
            new NodeReaper(context, clock, longClock, wallClock),
            random);
    this.tickedNanos = context.loop().nowNanos();
  }

  /**
   * From the next tick on, this server is no member, and leaves the cleaning to any that still is.
   *
   * @param farewell adds to those ticks whatever must not be seen to outlast its membership
   * @param stopServing runs at each tick that shows no other member. No client can reconnect then,
   *     so nothing may expire, and nobody may be served a lock that should have
   */
  public void resign(Consumer<TransactionBuilder> farewell, Runnable stopServing) {
    this.farewell = farewell;
    resigned = true;
    this.stopServing = stopServing;
  }

  public ServerStatus status() {
    return new ServerStatus(
        tickedVersion,
        Duration.ofNanos(context.loop().nowNanos() - tickedNanos),
        alive.size(),
        hasLowestId(),
        transfers.isLocked(),
        resigned);
  }

  public PeriodicJob transferMonitor() {
    return transfers;
  }

  public PeriodicJob longClock() {
    return longClock;
  }

  /**
   * Ticks, and runs the jobs after each tick, for as long as the loop runs. Call it on that loop.
   */
  public void tick(List<PeriodicJob> each) {
    jobs = each;
    ticker.start();
    coast();
  }

  /**
   * On slow disks ticks come in bursts, one for each sync. A termination that waited for the next
   * burst would just miss a sync.
   */
  private void coast() {
    long nowNanos = context.loop().nowNanos();
    if (nowNanos - tickedNanos >= Ticker.INTERVAL.toNanos() && clock.coast(nowNanos) && !wasLast) {
      expirer.expireDue();
    }
    probePeers();
    context.loop().schedule(Ticker.INTERVAL, this::coast);
  }

  private void probePeers() {
    long commitNanos = context.transactionRunner().commitTime().nanos();
    boolean isSlow = commitNanos > SLOW_COMMIT.toNanos();
    probes.greet(alive.stream().filter(it -> isSlow && !resigned && !it.equals(self)).toList());
    List<ServerMember> known = suspects;
    // A crowd's events keep the loops busy that answer greetings, and two would end it more slowly.
    // Another's share of it may have just missed the sync that ended this server's.
    long nowNanos = context.loop().nowNanos();
    crowdEndsNanos = expirer.hasCrowd() ? nowNanos + commitNanos * 3 / 4 : crowdEndsNanos;
    suspects = probes.suspects(nowNanos - crowdEndsNanos < 0);
    if (lastMembership != null && !known.containsAll(suspects)) {
      expirer.inherit(lastMembership, tickedVersion, shares(lastMembership));
    }
  }

  private Shares shares(Membership membership) {
    return new Shares(self, membership.ticks(), clock, suspects);
  }

  private void writeMembership(TransactionBuilder tick) {
    if (resigned) {
      expiry.forget(self, tick);
      farewell.accept(tick);
    } else {
      expiry.tick(self, loadExchange.load(), OptionalLong.of(wallClock.ownMillis()), tick);
    }
    transfers.writeDate(tick);
    // One that was only slow puts itself back with its next tick.
    departed.forEach(member -> expiry.evict(member, tick));
    departed = List.of();
  }

  private void onConfirmed(Ticker.Confirmed tick) {
    tickedVersion = tick.version();
    tickedNanos = context.loop().nowNanos();
    advanceClock(tick);
    Membership membership = tick.membership();
    lastMembership = membership;
    if (membership.agesVersionstamp() != learnedAgesVersionstamp) {
      learnedAgesVersionstamp = membership.agesVersionstamp();
      clock.learn(membership.ages(), learnedAgesVersionstamp);
    }
    List<LastTick> others =
        membership.ticks().stream()
            .filter(it -> !it.member().equals(self) && !isSilent(it))
            .toList();
    wallClock.onTicks(others);
    expirer.setGivingWay(stuckReads.existBeside(tick) && !others.isEmpty());
    expirer.setSlow(stuckReads.areSlow() && !others.isEmpty());
    if (!resigned) {
      expirer.consult(membership, tickedVersion, tick.count(), shares(membership));
    }
    wasLast = resigned && others.isEmpty();
    if (wasLast) {
      stopServing.run();
    } else {
      expirer.expireDue();
    }
    announce(membership, others, tick.sentNanos());
  }

  private void advanceClock(Ticker.Confirmed tick) {
    if (hedged.failsTooOften() || (tick.metFailure() && !tick.mostlyWorks())) {
      clock.tickInOutage(tickedVersion, tickedNanos);
    } else if (tick.metFailure()) {
      clock.tickAfterFailure(tickedVersion, tick.firstSentNanos(), tickedNanos);
    } else {
      clock.tick(tickedVersion, tickedNanos);
    }
    if (tick.mostlyWorks() && !hedged.failsTooOften()) {
      clock.endOutage();
    }
  }

  private boolean hasLowestId() {
    return alive.stream().allMatch(member -> member.id() >= self.id());
  }

  private boolean isSilent(LastTick tick) {
    return clock.nanosSince(tick.versionstamp()) >= MAX_SILENCE.toNanos();
  }

  private void announce(Membership membership, List<LastTick> others, long sentNanos) {
    alive = new ArrayList<>();
    departed = new ArrayList<>();
    for (LastTick tick : membership.ticks()) {
      (isSilent(tick) ? departed : alive).add(tick.member());
    }
    loadExchange.onTicks(others, sentNanos);
    Duration lifetime = context.settings().tuning().markLifetime();
    var view =
        new ClusterView(
            List.copyOf(alive),
            Pace.withdrawnAmong(membership.ticks().stream().filter(it -> !isSilent(it)).toList()),
            clock.versionAged(lifetime.dividedBy(2)),
            clock.versionAged(lifetime),
            new ClusterView.Tick(tickedVersion, sentNanos, clock.versionAged(MAX_SILENCE)));
    clusterViews.accept(view);
    jobs.forEach(job -> job.onTick(view, status()));
  }
}
