package io.signalbox.server.maintenance;

import io.micrometer.core.instrument.Counter;
import io.signalbox.contract.Outcome;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.audit.Doubts;
import io.signalbox.server.clock.AgreedWallClock;
import io.signalbox.server.clock.LongClock;
import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.ReapCandidates;
import io.signalbox.server.schema.nodes.ReapCandidates.Candidate;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.tree.AclRaces;
import io.signalbox.server.tree.Reap;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes containers and TTL nodes whose time has come, going by their {@link ReapCandidates}. It
 * goes through each slice that its server's {@code SessionExpirer} wins. Every visit to a node
 * decides afresh and conflicts on what it used, so any number of reapers may race, or sleep, and do
 * no harm.
 *
 * <p>A time to live is measured by the {@link StoreClock}, like a session's timeout. That is rough
 * for a long one, and leaves out too much, so the {@link LongClock} measures it. The wall clocks
 * say when to look at it, and can make it late but not early.
 */
public final class NodeReaper {
  /** Bounds how long a candidate outlives a node that somebody has deleted. */
  private static final Duration MAX_POSTPONEMENT = Duration.ofHours(1);

  /** Candidates read at once, and so a slice's visits in flight. */
  private static final int PAGE_CANDIDATES = 256;

  private static final long NEVER = Long.MAX_VALUE;

  private final StoreContext context;
  private final ReapCandidates candidates;
  private final StoreClock clock;
  private final LongClock longClock;
  private final AgreedWallClock wallClock;
  private final Counter reaped;
  private final boolean[] reaping = new boolean[ExpiryIndex.SLICES];

  /** By the store clock, for the first candidate that each slice's last pass has left. */
  private final long[] nextDueNanos =
      LongStream.generate(() -> NEVER).limit(ExpiryIndex.SLICES).toArray();

  public NodeReaper(
      StoreContext context, StoreClock clock, LongClock longClock, AgreedWallClock wallClock) {
    this.context = context;
    this.candidates = context.tables().candidates();
    this.clock = clock;
    this.longClock = longClock;
    this.wallClock = wallClock;
    this.reaped = context.meters().counter("signalbox.nodes.reaped");
    clock.extendHorizon(Lifespan.MAX_SHORT_TTL.toNanos());
    clock.extendHorizon(context.settings().containerGrace().toNanos());
  }

  /** Goes through a slice, unless it is still doing so. */
  public void reapSlice(int slice, long version) {
    if (!reaping[slice]) {
      reaping[slice] = true;
      nextDueNanos[slice] = NEVER;
      new Pass(slice, version).readPage();
    }
  }

  /** Goes through it again if a candidate has fallen due. Slow disks make claims seconds apart. */
  public void reapIfDue(int slice, long version) {
    if (nextDueNanos[slice] <= clock.nowNanos()) {
      reapSlice(slice, version);
    }
  }

  private boolean hasAged(long versionstamp, Lifespan delay, boolean isOfLongTtl) {
    return nanosLeft(versionstamp, delay, isOfLongTtl) <= 0;
  }

  private long nanosLeft(long versionstamp, Lifespan delay, boolean isOfLongTtl) {
    Duration wait =
        delay.equals(Lifespan.CONTAINER)
            ? context.settings().containerGrace()
            : Duration.ofMillis(Math.min(delay.ttlMillis(), Lifespan.MAX_SHORT_TTL.toMillis()));
    long ageNanos =
        isOfLongTtl ? longClock.nanosSince(versionstamp) : clock.nanosSince(versionstamp);
    return wait.toNanos() - ageNanos;
  }

  /**
   * When to come back to a TTL node's candidate, unless its time has come. The zxids and times of
   * an import or a restore are another service's, and say nothing sure of age here. So a node that
   * has not been set since then counts from the end of the load, before which nobody could set it.
   * A load in the old format has left no note of its end, so there it counts from its candidate.
   */
  private Optional<Candidate> postponement(Candidate candidate, Node node, TreeTransaction txn) {
    String path = candidate.path();
    Lifespan lifespan = node.identity().lifespan();
    long mzxid = node.content().mzxid();
    boolean wasLoaded = mzxid <= txn.view().get(txn.tables().importLock().state()).loadedZxid();
    long opened = txn.view().get(txn.tables().importLock().opened());
    // One for the rest of a long time to live is left only once the node has aged.
    boolean isForRest =
        candidate.dateMillis() != ReapCandidates.UNDATED && !candidate.delay().equals(lifespan);
    long loaded = opened != 0 || isForRest ? opened : candidate.versionstamp();
    long since = wasLoaded ? loaded : mzxid;
    boolean hasAged =
        hasAged(since, lifespan, lifespan.hasLongTtl())
            // A child's delete has replaced the candidate by which the load was dated.
            || (wasLoaded && opened == 0 && longClock.isDated(path, mzxid, txn.view()));
    // An undated one stays so until the set can be dated.
    if (lifespan.hasLongTtl() && (hasAged || candidate.dateMillis() != ReapCandidates.UNDATED)) {
      long ttlMillis = lifespan.ttlMillis();
      long nowMillis = wallClock.millis();
      long endMillis = node.content().mtime() + ttlMillis;
      long setBy = since != 0 ? since : candidate.versionstamp();
      long ageMillis =
          longClock.millisSinceSet(path, mzxid, setBy, ttlMillis, txn.view(), txn.builder());
      if (nowMillis < endMillis) {
        // The path's own moment of the hour: all its candidates meet there, and no others.
        long periodMillis = MAX_POSTPONEMENT.toMillis();
        long hourlyMillis = periodMillis - Math.floorMod(nowMillis - path.hashCode(), periodMillis);
        long nextMillis =
            nowMillis
                + longClock
                    .untilDatable(setBy, txn.view())
                    .map(Duration::toMillis)
                    .orElse(hourlyMillis);
        return Optional.of(new Candidate(path, Math.min(endMillis, nextMillis), setBy, lifespan));
      }
      if (hasAged && ageMillis < ttlMillis) {
        // The wall clocks are ahead, and a later date by them would be late once they are right.
        Lifespan rest = Lifespan.ofCode(ttlMillis - ageMillis);
        return Optional.of(Candidate.drafted(path, rest).dated(endMillis));
      }
    }
    return hasAged
        ? Optional.empty()
        : Optional.of(new Candidate(path, ReapCandidates.UNDATED, since, lifespan));
  }

  /** One walk through a slice, a page of candidates at a time. */
  private final class Pass {
    private final int slice;
    private final long startMillis = wallClock.millis();
    private long version;

    /** The end of the last page, or null if there is no more. */
    private @Nullable Candidate last;

    private int visits;

    Pass(int slice, long version) {
      this.slice = slice;
      this.version = version;
    }

    void readPage() {
      var page = candidates.due(slice, startMillis, last, PAGE_CANDIDATES);
      context.readRunner().read(version, () -> true, view -> view.get(page), this::visit);
    }

    private void visit(List<Candidate> page) {
      last = page.size() < PAGE_CANDIDATES ? null : page.getLast();
      for (Candidate candidate : page) {
        boolean isOfLongTtl =
            candidate.delay().hasLongTtl() || candidate.dateMillis() != ReapCandidates.UNDATED;
        long leftNanos = nanosLeft(candidate.versionstamp(), candidate.delay(), isOfLongTtl);
        if (leftNanos <= 0) {
          visits++;
          context.transactionRunner().submitShared(new Visit(this, candidate));
        } else {
          nextDueNanos[slice] = Math.min(nextDueNanos[slice], clock.nowNanos() + leftNanos);
        }
      }
      goOn();
    }

    void visited(long atVersion) {
      version = Math.max(version, atVersion);
      visits--;
      goOn();
    }

    private void goOn() {
      if (visits == 0 && last != null) {
        readPage();
      } else if (visits == 0) {
        reaping[slice] = false;
      }
    }
  }

  /**
   * Takes up one candidate: reaps its node, puts it off, or leaves it to a later child's delete.
   */
  private final class Visit implements UnitOfWork {
    private final Pass pass;
    private final Candidate candidate;
    private final Reap reap;
    private final AclRaces aclRaces = new AclRaces();
    private final Doubts doubts = new Doubts();
    private boolean reaps;
    private boolean lacksRoom;

    Visit(Pass pass, Candidate candidate) {
      this.pass = pass;
      this.candidate = candidate;
      this.reap = new Reap(candidate.path());
    }

    @Override
    public long minVersion() {
      return pass.version;
    }

    @Override
    public int weightBytes() {
      return TreeTransaction.weightBytes(candidate.path());
    }

    @Override
    public void prefetch(Wants wants) {
      wants.view().want(candidates.inPlaceOf(candidate));
      wants.view().want(wants.tables().importLock().state());
      wants.view().want(wants.tables().importLock().opened());
      reap.prefetch(wants);
    }

    @Override
    public void apply(TreeTransaction txn) {
      reaps = false;
      // A tree that is being loaded must stay as it is until it has been verified.
      if (txn.view().get(txn.tables().importLock().state()).isLocked()
          || !txn.view().get(candidates.inPlaceOf(candidate)).contains(candidate)
          || reap.hasJustLostChild(txn)) {
        return;
      }
      candidates.dependOn(candidate, txn.builder());
      candidates.remove(candidate, txn.builder());
      Optional<Node> childless = reap.candidate(txn);
      // A long time to live must be dated even while the node has children.
      Optional<Candidate> later =
          childless
              .or(() -> reap.longLived(txn))
              .filter(node -> node.identity().lifespan().hasTtl())
              .flatMap(node -> postponement(candidate, node, txn));
      reaps = childless.isPresent() && later.isEmpty();
      if (reaps) {
        txn.raceAcls(aclRaces);
        reap.apply(txn);
      } else if (later.isPresent()) {
        candidates.dependOn(later.get(), txn.builder());
        candidates.add(later.get(), txn.builder());
      }
    }

    @Override
    public boolean mayGiveWay() {
      return true;
    }

    @Override
    public void foundNoRoom() {
      lacksRoom = true;
    }

    @Override
    public boolean shouldRetry() {
      return !lacksRoom;
    }

    /** The next pass meets the candidate again. */
    @Override
    public void dropped() {
      pass.visited(0);
    }

    @Override
    public void done(long version) {
      if (reaps) {
        reaped.increment();
      }
      doubts.settle(auditEvents(), context.settings().audit());
      pass.visited(version);
    }

    @Override
    public void failed(Outcome failure) {
      doubts.note(failure, auditEvents());
    }

    private List<AuditEvent> auditEvents() {
      return reaps ? List.of(new AuditEvent.Reaped(candidate.path())) : List.of();
    }
  }
}
