package io.signalbox.store.replica;

import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Invariant;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.Forfeit;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.LogUpdate;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node's partitions along the order log: it hands each committed entry to the shards once
 * it has that entry's sections, and changes what the node holds when the layout does.
 *
 * <p>If it cannot go on, because the log has been trimmed or no peer has a section any more, it
 * gives up the partitions concerned and goes on without them. {@link Checkpoints} then copies them.
 */
final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  /** The shards are given no more while they have this much to do, or this many batches. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private static final int MAX_BATCHES_UNDER_WAY = 4;

  /**
   * Until the node has caught up a batch may be this part of the cache. On busy cores it takes
   * milliseconds to wake the lanes' threads, and to wait for the last.
   */
  private static final int REPLAYED_BATCHES_PER_CACHE = 4;

  /** How long it waits for a section that no peer has, and for one that a peer might have. */
  private static final int DENIED_TICKS = 6;

  private static final int STUCK_TICKS = 60;

  /** And if no holder answers at all. A link that loses their answers would lose a copy too. */
  private static final int UNANSWERED_TICKS = 6000;

  /** A node that keeps up is never so many periods behind a peer. */
  private static final int BEHIND_PERIODS = 2;

  /** So small a part of the high-water mark still fits in a memory that is exhausted. */
  private static final int MARK_PER_GROWTH = 5;

  private final NodeContext context;
  private final EntryList log;
  private final LocalPartitions localPartitions;
  private final SectionLog sections;
  private final Shards shards;
  private final Subscriptions subscriptions;
  private final Forfeits forfeits;
  private final ReplicaCapacity room;
  private final Lookahead lookahead;
  private final SectionFetcher fetcher;
  private final Witnesses witnesses = new Witnesses();

  private boolean loading = true;
  private boolean forced;
  private boolean hasCaughtUp;

  /** It started with an empty disk and has never been up to date, so a copy costs it nothing. */
  private boolean isNew;

  private long commitRound;

  /** Through this round the order log that the node started with is known to be committed. */
  private long recoveredRound;

  private Position applied = Position.START;
  private long appliedWeight;
  private int batchesUnderWay;
  private long stuckTicks;

  /** Those of them in which the peers that are now heard have had the chance to answer. */
  private long askedTicks;

  private boolean startedWithPeers;
  private Optional<GossipView> lastView = Optional.empty();
  private Optional<CorruptionException> damage = Optional.empty();

  Applier(
      NodeContext context,
      EntryList log,
      LocalPartitions localPartitions,
      SectionLog sections,
      Shards shards,
      Subscriptions subscriptions,
      Forfeits forfeits,
      ReplicaCapacity room) {
    this.context = context;
    this.log = log;
    this.localPartitions = localPartitions;
    this.sections = sections;
    this.shards = shards;
    this.subscriptions = subscriptions;
    this.forfeits = forfeits;
    this.room = room;
    this.lookahead = new Lookahead(log, sections, localPartitions, forfeits, context);
    this.fetcher =
        new SectionFetcher(context, sections, lookahead, this::commitRound, this::advance);
  }

  boolean isLoading() {
    return loading;
  }

  /** Why it is not following the log, in the operator's words, or else empty. */
  String obstacle() {
    return stuckTicks >= STUCK_TICKS
        ? Report.Data.LACKS_WRITES
        : hasCaughtUp ? "" : Report.Data.REPLAYING;
  }

  /** Whether it is back where it was before it started, as far as its order log tells. */
  boolean hasReplayed() {
    return !loading && applied.round() >= recoveredRound;
  }

  /** Whether it has read all that it would stop for. With peers, or by force, it stops for none. */
  boolean hasCheckedOnlyCopy() {
    return hasPeers() || forced || (!loading && applied.round() >= commitRound);
  }

  /** Whether it waits for a section of a committed entry. */
  boolean isBlocked() {
    return stuckTicks > 0;
  }

  boolean hasPeers() {
    return !isAlone();
  }

  /** The last entry that every shard has applied. */
  Position applied() {
    return applied;
  }

  /** The last entry that the shards have been given. */
  Position handedOn() {
    return lookahead.taken();
  }

  long commitRound() {
    return commitRound;
  }

  /** The weight of all the entries that it has applied. */
  long appliedWeight() {
    return appliedWeight;
  }

  Layout layout() {
    return log.layoutAfter(Math.max(log.base().round(), handedOn().round()));
  }

  Lookahead lookahead() {
    return lookahead;
  }

  SectionFetcher fetcher() {
    return fetcher;
  }

  void start(boolean hasPeers) {
    startedWithPeers = hasPeers;
  }

  /** The first {@link #load}, once it has the order log that was on disk. */
  void recover() {
    // An only voter has committed all that it has synced, whether or not it has had time to note
    // it.
    recoveredRound = isOnlyVoter() ? log.last().round() : commitRound;
    isNew = log.last().round() == 0;
    load();
  }

  /** Starts again from the checkpoints on disk. */
  void load() {
    loading = true;
    hasCaughtUp = false;
    shards.load(context.disk(), this::onLoaded);
  }

  void onLogUpdate(LogUpdate update) {
    Invariant.check(
        update.afterRound() >= Math.max(commitRound, update.base().round()),
        "a committed entry is never replaced");
    if (!update.base().equals(log.base())) {
      log.beginAfter(update.base(), update.baseLayout());
    }
    log.truncateAfter(update.afterRound());
    update.entries().forEach(log::append);
    commitRound = update.commitRound();
    List<Forfeit> forfeited = forfeits.commit(commitRound);
    if (loading) {
      return;
    }
    forfeited.forEach(this::onForfeit);
    if (handedOn().round() < log.base().round()) {
      LOG.info("The order log now begins at round {}, past what is applied", log.base().round());
      localPartitions
          .partitions()
          .filter(partition -> localPartitions.takes(partition, log.base().round()))
          .forEach(this::giveUp);
      goOnAfter(log.base());
    } else if (lookahead.hasPassed(update.afterRound()) || !forfeited.isEmpty()) {
      replan();
    }
    advance();
  }

  /** Looks at the next entries afresh, because the sections that this node needs have changed. */
  void replan() {
    lookahead.restart(handedOn());
  }

  /** Drops the writes that wait for a copy, which then has to be made again. */
  void giveUpCopy() {
    for (int partition : localPartitions.in(LocalPartitions.State.COPYING).toArray()) {
      LOG.warn(
          "Giving up the copy of partition {}, since the writes that wait for it fill the memory",
          partition);
      giveUp(partition);
      replan();
    }
  }

  /** Lets it pass over the sections that it is now waiting for, if only lost peers have them. */
  void force(Set<Integer> lost) {
    forced = true;
    witnesses.onForce(lost);
  }

  void tick(GossipView view) {
    lastView = Optional.of(view);
    fetcher.tick(view);
    Optional<ApplyStep.Part> blocker = loading ? Optional.empty() : lookahead.blocker(commitRound);
    stuckTicks = blocker.isPresent() ? stuckTicks + 1 : 0;
    askedTicks =
        blocker.filter(part -> !isInterrupted(part, view)).isPresent() ? askedTicks + 1 : 0;
    witnesses.tick(view);
    blocker.ifPresent(part -> unblock(part, view));
    if (!loading && hasMoreLogThanACopy()) {
      copyWhereBehind(_ -> true, view, "they have more log to replay than data");
    }
    if (!loading && room.isExhausted() && wouldCopiesMakeRoom(view)) {
      copyWhereBehind(_ -> true, view, "its disk is full of what has been deleted or replaced");
    }
    if (!loading && applied.round() >= view.requiredRound()) {
      // Peers that started together are no measure, and the leader waits for whoever says this.
      hasCaughtUp |= hasReplayed();
      fetcher.onKeptUp();
    }
    isNew &= view.requiredRound() == 0 || applied.round() < view.requiredRound();
    long endRound = Math.max(view.requiredRound(), view.leadersLog().committed().round());
    forced &= view.leader().isEmpty() || handedOn().round() < endRound || blocker.isPresent();
    advance();
  }

  /** Hands on whatever is ready, or else nothing at all if a new subscriber is waiting. */
  void advance() {
    if (!loading && room.memoryIsExhausted()) {
      lastView.ifPresent(this::stopReplaying);
    }
    while (!loading) {
      lookahead.extend();
      if (batchesUnderWay == MAX_BATCHES_UNDER_WAY || awaitsScan()) {
        break;
      }
      Position before = handedOn();
      long replayedBytes =
          hasCaughtUp ? 0 : context.tuning().cacheBytes() / REPLAYED_BATCHES_PER_CACHE;
      List<ApplyStep> steps = lookahead.take(commitRound, Math.max(MAX_BATCH_BYTES, replayedBytes));
      if (!steps.isEmpty() || subscriptions.hasNew()) {
        handOn(before, steps);
      } else if (!scanOn()) {
        break;
      }
    }
    if (!loading) {
      fetcher.advance();
    }
  }

  /** The scan of the sections has ended. */
  void onScanned() {
    if (!loading) {
      openSections();
      replan();
      advance();
    }
  }

  /** A node hears no peer during the scan, and so could not turn to copies if its memory filled. */
  private boolean awaitsScan() {
    Optional<SectionScan> scan =
        sections.scan().filter(_ -> shards.usedBytes() > context.tuning().maxDataBytes());
    scan.ifPresent(SectionScan::hurry);
    return scan.isPresent();
  }

  /** Takes another piece, unless the replay waits for a section that the scan has passed. */
  private boolean scanOn() {
    return sections.scan().isPresent()
        && lookahead.blocker(commitRound).filter(it -> sections.has(it.id)).isEmpty()
        && sections.scan().get().take(lookahead::offerIfRoom);
  }

  private void openSections() {
    if (hasReplayed() || !isAlone()) {
      sections.open();
    }
  }

  /**
   * A replay takes as much memory as it takes, whereas copies are made only while they fit. A node
   * whose own disk has nearly all of it keeps its checkpoints: it could not copy all of that back.
   */
  private void stopReplaying(GossipView view) {
    boolean hasGrown = fetcher.fetchedBytes() > context.tuning().maxDataBytes() / MARK_PER_GROWTH;
    copyWhereBehind(
        it -> hasGrown || localPartitions.firstRound(it) == 0,
        view,
        "their replay would fill the memory");
  }

  /**
   * A node that replays no faster than its peers write would never catch up, and its log would grow
   * for as long. To copy takes a time that depends only on the data.
   */
  private boolean hasMoreLogThanACopy() {
    StoreTuning tuning = context.tuning();
    long most = tuning.keptLogBytes() + 2 * tuning.segmentBytes() + shards.usedBytes();
    return sections.weight() > most && sections.weightAfter(applied.round()) > most;
  }

  /**
   * It has no room to log what would let it trim. But each copy takes the place of a larger
   * checkpoint, and the log goes too, even the part that no checkpoint of its own could free.
   */
  private boolean wouldCopiesMakeRoom(GossipView view) {
    long stuckBytes =
        sections.weightAfter(applied.round()) == sections.weight() ? sections.weight() : 0;
    return view.bytesThatCopiesWouldFree(context.self(), room.mostDataBytes(), stuckBytes)
        >= room.worthFreeingBytes();
  }

  /** Gives up those of the partitions that some peer has at a much later round. */
  private void copyWhereBehind(IntPredicate partitions, GossipView view, String reason) {
    long muchLater = Rounds.firstOfPeriod(Rounds.period(handedOn().round()) + BEHIND_PERIODS);
    int[] behind =
        localPartitions
            .in(LocalPartitions.State.LOADED)
            .filter(partitions)
            .filter(it -> localPartitions.firstRound(it) < muchLater)
            .filter(it -> isAtAPeer(it, muchLater, view))
            .toArray();
    // A new member has the broadcast groups before it has any other data.
    if (behind.length > 0 && hasPeers()) {
      LOG.warn("Copying {} partitions, since {}", behind.length, reason);
      IntStream.of(behind).forEach(this::giveUp);
      replan();
    }
  }

  private void handOn(Position before, List<ApplyStep> steps) {
    Position through = handedOn();
    for (ApplyStep step : steps) {
      appliedWeight += step.entry.weight();
      step.parts.forEach(part -> sections.markOrdered(part.id, step.round()));
      stuckTicks = 0;
      askedTicks = 0;
    }
    requireSameHistory(before, through);
    if (!steps.isEmpty()) {
      dropOvertaken(before, through, steps.getFirst().sets.layout());
    }
    Subscriptions.Newcomers newcomers = subscriptions.push(before, through, steps);
    batchesUnderWay++;
    shards.apply(
        steps,
        through,
        newcomers.cursors(),
        rows -> {
          batchesUnderWay--;
          applied = through;
          openSections();
          newcomers.push(rows);
          advance();
        });
    if (!steps.isEmpty() && steps.getLast().entry.layout().isPresent()) {
      goOnAfter(through);
    }
  }

  /** A partition that is past the first of those writes has them, and a copy under way may. */
  private void onForfeit(Forfeit forfeit) {
    LOG.warn(
        "Doing without the writes of {} bundles that force-rejoin gave up",
        forfeit.bundles().size());
    for (int partition : forfeit.partitions()) {
      long round = Math.max(handedOn().round(), localPartitions.firstRound(partition));
      boolean isVoid =
          switch (localPartitions.state(partition)) {
            case LOADED -> round >= forfeit.firstRound() && forfeits.isVoid(partition, round);
            case COPYING -> true;
            case MISSING, ELSEWHERE -> false;
          };
      if (isVoid) {
        giveUp(partition);
      }
      if (forfeits.isVoid(partition, localPartitions.file(partition).round())) {
        localPartitions.setDamagedFile(partition);
      }
    }
  }

  private void onLoaded(Map<Integer, Position> files, Optional<CorruptionException> found) {
    damage = found;
    found.ifPresent(it -> LOG.warn("Doing without a checkpoint, since {}", it.getMessage()));
    Position base = log.base();
    for (int partition : localPartitions.partitions().toArray()) {
      Position saved = files.getOrDefault(partition, Position.START);
      Position file = forfeits.isVoid(partition, saved.round()) ? Position.START : saved;
      localPartitions.setFile(partition, file);
      if (file.round() == 0 && files.containsKey(partition)) {
        localPartitions.setDamagedFile(partition);
      } else if (file.round() > recoveredRound && isAlone() && isOnlyVoter()) {
        throw new CorruptionException(
            "order.log.*",
            "it ends at round %d, but %s is from round %d"
                .formatted(recoveredRound, PartitionFile.name(partition), file.round()));
      }
      localPartitions.set(partition, LocalPartitions.State.ELSEWHERE);
      // With no file it is as it was at the start, if that is when it came here.
      boolean usable =
          file.round() >= base.round()
              && (file.round() > 0 || context.firstLayout().holds(context.self(), partition));
      if (!usable) {
        shards.drop(partition);
      } else {
        if (file.round() == 0) {
          shards.create(partition);
        }
        localPartitions.setLoaded(partition, file.round());
      }
    }
    long oldest =
        localPartitions
            .in(LocalPartitions.State.LOADED)
            .mapToLong(localPartitions::firstRound)
            .min()
            .orElse(commitRound);
    loading = false;
    goOnAfter(log.positionAt(Math.min(oldest, commitRound)));
    // The shards learn from an empty batch where they are.
    handOn(handedOn(), List.of());
    advance();
  }

  /** Takes up the layout that is in force after this entry. */
  private void goOnAfter(Position position) {
    Layout layout = log.layoutAfter(position.round());
    for (int partition : localPartitions.partitions().toArray()) {
      LocalPartitions.State state = localPartitions.state(partition);
      // A checkpoint from later on belongs to a later layout.
      boolean isAhead =
          state == LocalPartitions.State.LOADED
              && localPartitions.firstRound(partition) > position.round();
      if (layout.holds(context.self(), partition)) {
        if (state == LocalPartitions.State.ELSEWHERE) {
          giveUp(partition);
        }
      } else if (state != LocalPartitions.State.ELSEWHERE && !isAhead) {
        localPartitions.set(partition, LocalPartitions.State.ELSEWHERE);
        shards.drop(partition);
      }
    }
    lookahead.restart(position);
  }

  /**
   * A partition that was loaded from a later round was kept whatever the layout. Once the node gets
   * there it must be getting that partition's writes, or the partition would silently go stale.
   */
  private void dropOvertaken(Position after, Position through, Layout layout) {
    for (int partition = 0; partition < layout.partitions(); partition++) {
      if (localPartitions.takes(partition, through.round())
          && localPartitions.firstRound(partition) >= after.round()
          && !layout.holds(context.self(), partition)) {
        localPartitions.set(partition, LocalPartitions.State.ELSEWHERE);
        shards.drop(partition);
      }
    }
  }

  /** The log's layout is no guide to a node that is catching up: it may be from long ago. */
  private boolean isAlone() {
    return !startedWithPeers && log.layout().isOnlyHolder(context.self());
  }

  private boolean isOnlyVoter() {
    return log.layout().voters().equals(List.of(context.self()));
  }

  private void giveUp(int partition) {
    if (isAlone()) {
      throw damage.orElseGet(
          () -> new CorruptionException(PartitionFile.name(partition), "it is missing or too old"));
    }
    localPartitions.set(partition, LocalPartitions.State.MISSING);
    shards.drop(partition);
  }

  /** Time in which a holder could not be asked is no sign that it will not answer. */
  private boolean isInterrupted(ApplyStep.Part part, GossipView view) {
    return sections.isCongested()
        || part.step().sets.holders(part.id.set()).stream()
            .anyMatch(node -> witnesses.hasReturned(node, view));
  }

  private void unblock(ApplyStep.Part part, GossipView view) {
    boolean isNowhere = fetcher.isNowhere(part);
    int patience =
        isNowhere ? DENIED_TICKS : isNew || fetcher.isDenied(part) ? STUCK_TICKS : UNANSWERED_TICKS;
    if (askedTicks < patience) {
      return;
    }
    long round = part.step().round();
    List<Integer> waiting = lookahead.takers(part.step(), part.id.set(), part.without);
    // What is in memory may be the newest copy there is, so it goes only for a newer one.
    List<Integer> replaceable =
        waiting.stream().filter(partition -> isReplaceable(partition, round, view)).toList();
    boolean maySkip = forced && witnesses.areAllPresent(view);
    if (replaceable.equals(waiting)) {
      LOG.info(
          "Copying {} partitions, since their writes of round {} are gone",
          replaceable.size(),
          round);
      replaceable.forEach(this::giveUp);
      replan();
    } else if (isNowhere && maySkip) {
      forfeits.ask(waiting, fetcher.nowhereFrom(part), view);
    } else if (isNowhere && isAlone()) {
      throw damage.orElseGet(
          () -> new CorruptionException("sections.log.*", "it lacks round " + round));
    }
  }

  private boolean isReplaceable(int partition, long round, GossipView view) {
    return localPartitions.state(partition) == LocalPartitions.State.COPYING
        || !view.layout().holds(context.self(), partition)
        || isAtAPeer(partition, round, view);
  }

  private boolean isAtAPeer(int partition, long round, GossipView view) {
    return view.reports().keySet().stream()
        .anyMatch(node -> forfeits.hasCopy(node, partition, round, view));
  }

  /** A checkpoint that the node has just caught up with must be of this very log. */
  private void requireSameHistory(Position after, Position through) {
    if (localPartitions.newestFileRound() <= after.round()) {
      return;
    }
    for (int partition = 0; partition < log.layout().partitions(); partition++) {
      Position file = localPartitions.file(partition);
      if (file.round() > Math.max(after.round(), log.base().round())
          && file.round() <= through.round()
          && !log.contains(file)) {
        throw new DiskException(
            "this disk has writes that its peers have lost, as after force-rejoin: wipe it");
      }
    }
  }
}
