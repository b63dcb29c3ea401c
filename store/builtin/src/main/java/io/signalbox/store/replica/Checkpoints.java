package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.SpareFile;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's checkpoint files in step with what it holds. It deletes those of partitions that
 * have moved away, copies missing partitions from peers, and writes new checkpoints so that the
 * logs can be trimmed: in that order of urgency, and one file at a time.
 *
 * <p>It belongs to the data loop, and waits for the disk on a loop of its own.
 */
final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  /** The order log may take one part in so many of its room while a checkpoint is written. */
  private static final int ORDER_LOG_PARTS = 3;

  /** The pace follows the logs over about so many ticks. */
  private static final int PACE_TICKS = 8;

  private static final int TIGHT_PACE_FACTOR = 8;

  private static final long MAX_BYTES_FOR_A_SYNC = 16 << 20;

  /**
   * With no peer to copy from for this long, the node's own older checkpoint is the best there is.
   */
  private static final int RELOAD_TICKS = 60;

  /**
   * Under a light load the log takes hours to reach its size, and its many small writes are slow to
   * replay. So after this long, this many times less of it is enough.
   */
  private static final long LIGHT_LOAD_TICKS = Duration.ofMinutes(1).dividedBy(NodeContext.TICK);

  private static final int LIGHT_LOAD_FACTOR = 8;

  /** A checkpoint is worth writing if it spares a newcomer one byte for so many of the data. */
  private static final int DATA_PER_SPARED_BYTE = 8;

  /** A damaged segment can go only once none of its sections may still be ordered. */
  private static final long REPAIR_DELAY_TICKS = Duration.ofSeconds(15).dividedBy(NodeContext.TICK);

  private static final long MAX_AGE_TICKS = StoreTuning.MAX_FILE_AGE.dividedBy(NodeContext.TICK);

  /** With much data that takes longer, so that age alone costs the disk only 1 MB a second. */
  private static final long AGED_BYTES_PER_TICK = 50 << 10;

  private final NodeContext context;
  private final Loop files;
  private final EntryList log;
  private final LocalPartitions localPartitions;
  private final SectionLog sections;
  private final Shards shards;
  private final Applier applier;
  private final ReplicaCapacity room;
  private final Forfeits forfeits;
  private final Scrubber scrubber;
  private final long[] fileBytes;

  /** Belongs to the files' loop. */
  private final SpareFile spare;

  /** Each block of a checkpoint in turn. */
  private final ByteWriter blocks = new ByteWriter(0);

  private final Timeout copyPatience = PartitionCopy.newPatience();

  private Optional<GossipView> view = Optional.empty();
  private Optional<PartitionCopy> copy = Optional.empty();
  private boolean busy;
  private boolean mayHaveSpare;
  private int ticksWithoutDonor;

  /** A file from before this round is to be written again. */
  private long dueRound;

  /** What was applied when a node with an empty disk was first seen to lack much, or else zero. */
  private long newcomerRound;

  private long logDamage;

  /** Since damage was last found in a log, or negative if a checkpoint has come due for that. */
  private long ticksSinceDamage = -1;

  private long ticksSinceDue;
  private long sectionWeightWhenDue;
  private long mostDataBytesSinceDue;
  private long dueSectionWeight;
  private long orderWeightWhenDue;
  private double dueFactor;
  private long lastSectionWeight;
  private long lastOrderWeight;
  private double bytesPerTick;

  /** How many checkpoints in a row have been given up. Other loops read it. */
  private volatile int failures;

  /** The files' loop reads it. */
  private volatile long bytesPerSecond;

  /** Of the files' loop: how long its last sync took that had next to nothing to write. */
  private long bareSyncMillis;

  Checkpoints(
      NodeContext context,
      Loop files,
      EntryList log,
      LocalPartitions localPartitions,
      SectionLog sections,
      Shards shards,
      Applier applier,
      ReplicaCapacity room,
      Forfeits forfeits) {
    this.context = context;
    this.files = files;
    this.log = log;
    this.localPartitions = localPartitions;
    this.sections = sections;
    this.shards = shards;
    this.applier = applier;
    this.room = room;
    this.forfeits = forfeits;
    this.scrubber = new Scrubber(context, files);
    this.spare = new SpareFile(context.disk(), "checkpoint", context.random().nextLong());
    this.fileBytes = new long[context.firstLayout().partitions()];
    scheduleNext();
  }

  void tick(GossipView newView) {
    view = Optional.of(newView);
    setPace(newView);
    scrubber.tick();
    copy.ifPresent(it -> it.tick(newView));
    if (room.keepsTooMuch()) {
      freeMemory();
    }
    ticksSinceDue++;
    noteNewcomer(newView);
    mostDataBytesSinceDue = Math.max(mostDataBytesSinceDue, dataBytes());
    boolean isDue =
        sections.appendedWeight() >= dueSectionWeight
            || isDueEarly(newView)
            || applier.appliedWeight() - orderWeightWhenDue >= dueOrderBytes(newView)
            || newView.leadersLog().isFull();
    // A node that is catching up would checkpoint a round that is soon far behind, so it waits for
    // as long as its log has room.
    boolean isWorthIt =
        applier.hasReplayed()
            && (applier.applied().round() >= newView.requiredRound()
                || sections.weight() > context.tuning().keptLogBytes());
    if (isDue
        && (isWorthIt || (room.isExhausted() && !applier.isLoading() && applier.hasPeers()))
        && stale().findAny().isEmpty()) {
      dueRound = applier.applied().round();
      scheduleNext();
    }
    boolean couldReload = missing().anyMatch(this::hasUsableFile);
    ticksWithoutDonor = couldReload && copy.isEmpty() ? ticksWithoutDonor + 1 : 0;
    next();
  }

  void onPiece(Message.Piece piece) {
    copy.ifPresent(it -> it.onPiece(piece));
  }

  /** Comes with each tick. The number rises with each damage that is found in a log. */
  void noteLogDamage(long number) {
    if (number > logDamage) {
      logDamage = number;
      ticksSinceDamage = 0;
    } else if (ticksSinceDamage >= 0) {
      ticksSinceDamage++;
    }
  }

  /** Whether a checkpoint has had to be given up even at full speed. Any loop may ask. */
  boolean isTooSlow() {
    return failures > 1;
  }

  private void freeMemory() {
    if (shards.missedBytes() > shards.pinnedBytes()) {
      applier.giveUpCopy();
    } else {
      shards.giveUpOldestReader();
    }
  }

  /**
   * A checkpoint is written as fast as the log of sections, and so ends about when the next can be
   * due. With much data that is too slow for the order log, which stops all writes when it is full.
   */
  private void setPace(GossipView heard) {
    double orderLogUsed =
        (double) (applier.appliedWeight() - lastOrderWeight)
            / heard.orderRoomBytes(context.tuning());
    double bytes =
        Math.max(
            sections.appendedWeight() - lastSectionWeight,
            ORDER_LOG_PARTS * orderLogUsed * shards.usedBytes());
    lastOrderWeight = applier.appliedWeight();
    lastSectionWeight = sections.appendedWeight();
    bytesPerTick += (bytes - bytesPerTick) / PACE_TICKS;
    long pace =
        (long) (bytesPerTick * Duration.ofSeconds(1).toNanos() / NodeContext.TICK.toNanos());
    // On a tight disk it is a race against the log, and behind a full order log all writes wait.
    bytesPerSecond =
        Math.max(StoreTuning.MIN_CHECKPOINT_BYTES_PER_SECOND, pace)
            * (room.isTight() || heard.leadersLog().isFull() ? TIGHT_PACE_FACTOR : 1);
  }

  /**
   * The next checkpoint is due after about as much log as there is data, which bounds both the
   * writing and the time to restart. Chance keeps nodes from all writing theirs at once. Rarer ones
   * and partial ones were weighed in journal/decisions/store/what-the-disk-is-asked-for.md.
   */
  private void scheduleNext() {
    long interval = Math.max(LongStream.of(fileBytes).sum(), context.tuning().checkpointBytes());
    ticksSinceDue = 0;
    ticksSinceDamage = ticksSinceDamage >= REPAIR_DELAY_TICKS ? -1 : ticksSinceDamage;
    mostDataBytesSinceDue = dataBytes();
    sectionWeightWhenDue = sections.appendedWeight();
    orderWeightWhenDue = applier.appliedWeight();
    dueFactor = context.random().nextDouble(1, 2);
    dueSectionWeight = sections.appendedWeight() + (long) (dueFactor * interval);
  }

  /** At most half of the smallest node's room. The rest is for while the checkpoint is written. */
  private long dueOrderBytes(GossipView heard) {
    StoreTuning own = context.tuning();
    return (long) (dueFactor * Math.min(own.checkpointOrderBytes(), heard.orderRoomBytes(own) / 4));
  }

  private boolean isDueEarly(GossipView heard) {
    long logged = sections.appendedWeight() - sectionWeightWhenDue;
    long dataBytes = dataBytes();
    long lightBytes = Math.max(dataBytes, context.tuning().checkpointBytes() / LIGHT_LOAD_FACTOR);
    boolean isOld =
        (ticksSinceDue >= LIGHT_LOAD_TICKS && logged >= lightBytes)
            || ticksSinceDue
                >= Math.max(MAX_AGE_TICKS, dataBytes / AGED_BYTES_PER_TICK) * dueFactor / 2;
    // A force may yet have to take the store back to where that replica set was.
    return ((isOld
                || ticksSinceDamage >= REPAIR_DELAY_TICKS
                || isWorthSparing(dueRound, newcomerRound))
            && !heard.lacksAReplicaSet())
        || (room.isTight() && logged >= room.tightLogBytes())
        || (room.diskIsFull() && mostDataBytesSinceDue - dataBytes >= room.worthFreeingBytes())
        || (room.isExhausted() && logged > 0);
  }

  /** A newcomer need not be sent the order log from before its peers' checkpoints. */
  private void noteNewcomer(GossipView heard) {
    long applied = applier.applied().round();
    boolean hasNewcomer =
        heard.reports().values().stream()
            .filter(it -> it.data().hasNoCheckpoint())
            .map(it -> it.order().lastRound())
            .anyMatch(round -> heard.periodsBehind(round) > 1 && isWorthSparing(round, applied));
    newcomerRound = !hasNewcomer ? 0 : newcomerRound == 0 ? applied : newcomerRound;
  }

  private boolean isWorthSparing(long afterRound, long throughRound) {
    long bytes = log.weight(afterRound, throughRound);
    return bytes > 2 * context.tuning().orderSegmentBytes()
        && bytes > dataBytes() / DATA_PER_SPARED_BYTE;
  }

  private long dataBytes() {
    return shards.sizes().stream().mapToLong(Partition.Size::dataBytes).sum();
  }

  private void next() {
    if (busy || applier.isLoading() || view.isEmpty() || forfeits.keepsCheckpoints()) {
      return;
    }
    OptionalInt unwanted =
        localPartitions
            .in(LocalPartitions.State.ELSEWHERE)
            .filter(this::hasUnwantedFile)
            .findFirst();
    OptionalInt copiable = missing().filter(partition -> !donors(partition).isEmpty()).findFirst();
    if (copiable.isPresent()) {
      ticksWithoutDonor = 0;
    }
    if (mayHaveSpare && room.isTight()) {
      mayHaveSpare = false;
      files.execute(spare::discard);
    }
    if (unwanted.isPresent()) {
      delete(unwanted.getAsInt());
    } else if (copiable.isPresent() && hasRoomFor(copiable.getAsInt())) {
      copy(copiable.getAsInt());
    } else if (ticksWithoutDonor > RELOAD_TICKS) {
      LOG.info("Going back to its own checkpoint, since no peer has a newer one");
      ticksWithoutDonor = 0;
      applier.load();
    } else {
      // The oldest holds back the log, and a node that keeps restarting might never get to it.
      stale()
          .boxed()
          .min(Comparator.comparingLong(it -> localPartitions.file(it).round()))
          .filter(room::mayCheckpoint)
          .ifPresentOrElse(this::write, this::scrub);
    }
  }

  private void scrub() {
    busy =
        scrubber.checkIfDue(
            it ->
                localPartitions.state(it) == LocalPartitions.State.LOADED
                    && localPartitions.file(it).round() > 0,
            this::onDone);
  }

  private boolean hasRoomFor(int partition) {
    // From its start a copy needs every section, so it first lets the log pass those that it can.
    boolean isPassing =
        !applier.isBlocked() && applier.applied().round() < view.orElseThrow().requiredRound();
    return !(room.isExhausted() && isPassing)
        && room.mayCopy(
            view.orElseThrow().capacities().sizeOf(partition),
            applier.layout().replicas(partition).contains(context.self()));
  }

  /**
   * Those of which this node is a replica come first: the others only help a move along. Then the
   * oldest file does, which holds back the log, even on a node that falls behind again and again.
   */
  private IntStream missing() {
    Layout layout = applier.layout();
    return localPartitions
        .in(LocalPartitions.State.MISSING)
        .boxed()
        .sorted(
            Comparator.comparing((Integer it) -> !layout.replicas(it).contains(context.self()))
                .thenComparingLong(it -> localPartitions.file(it).round()))
        .mapToInt(Integer::intValue);
  }

  private IntStream stale() {
    Layout layout = applier.layout();
    long applied = applier.applied().round();
    return localPartitions
        .in(LocalPartitions.State.LOADED)
        .filter(partition -> localPartitions.firstRound(partition) <= applied)
        // It could not be told from one that has the writes which were given up.
        .filter(partition -> forfeits.firstSafeRound(partition) <= applied)
        .filter(
            partition -> {
              Placement placement = layout.placements().get(partition);
              long switched =
                  placement.replicas().contains(context.self()) ? placement.switchedRound() : 0;
              long required = Math.max(dueRound, switched <= applied ? switched : 0);
              return scrubber.isDamaged(partition)
                  || localPartitions.file(partition).round()
                      < Math.max(required, forfeits.leastFileRound());
            });
  }

  private boolean hasUsableFile(int partition) {
    return localPartitions.file(partition).round() >= log.base().round()
        && (localPartitions.file(partition).round() > 0
            || context.firstLayout().holds(context.self(), partition));
  }

  private boolean hasUnwantedFile(int partition) {
    if (localPartitions.hasDamagedFile(partition)) {
      Layout newest = view.orElseThrow().layout();
      return applier.hasReplayed() && !newest.holds(context.self(), partition);
    }
    long round = localPartitions.file(partition).round();
    return round > 0 && round <= applier.handedOn().round();
  }

  /** The peers that have the partition at about the round that this node is at, or later. */
  private List<Integer> donors(int partition) {
    GossipView heard = view.orElseThrow();
    long enough =
        Math.max(
            Math.min(applier.handedOn().round(), heard.requiredRound()),
            forfeits.firstSafeRound(partition));
    return heard.reports().keySet().stream()
        .filter(node -> forfeits.hasCopy(node, partition, enough, heard))
        .toList();
  }

  private void delete(int partition) {
    busy = true;
    localPartitions.setFile(partition, Position.START);
    fileBytes[partition] = 0;
    files.execute(
        () -> {
          context.disk().delete(PartitionFile.name(partition));
          context.loop().execute(this::onDone);
        });
  }

  private void copy(int partition) {
    busy = true;
    List<Integer> donors = donors(partition);
    localPartitions.set(partition, LocalPartitions.State.COPYING);
    shards.awaitCopy(partition);
    applier.replan();
    copy =
        Optional.of(
            new PartitionCopy(
                context,
                files,
                shards,
                partition,
                donors.get(context.random().nextInt(donors.size())),
                Math.max(applier.handedOn().round(), forfeits.firstSafeRound(partition)),
                copyPatience,
                result -> onCopied(partition, result)));
    applier.advance();
  }

  private void onCopied(int partition, Optional<PartitionCopy.Copied> result) {
    copy = Optional.empty();
    result.ifPresent(it -> onWritten(partition, it.position(), it.bytes()));
    // Otherwise it has been given up meanwhile, and its shard has missed some writes.
    if (localPartitions.state(partition) == LocalPartitions.State.COPYING) {
      if (result.isPresent()) {
        localPartitions.setLoaded(partition, result.get().position().round());
        shards.install(partition);
      } else {
        localPartitions.set(partition, LocalPartitions.State.MISSING);
        shards.drop(partition);
        applier.replan();
      }
    }
    onDone();
  }

  private void write(int partition) {
    busy = true;
    boolean recycles =
        applier.layout().format() >= Release.FORMAT_0_6
            && !room.isTight()
            && !scrubber.isDamaged(partition);
    long mostBytes = shards.size(partition).dataBytes() + context.tuning().pieceBytes();
    mayHaveSpare |= recycles;
    shards.snapshot(
        partition,
        0,
        context.tuning().pieceBytes(),
        source ->
            files.execute(
                () -> {
                  String name = PartitionFile.name(partition);
                  BlockFile.TempFile tempFile =
                      recycles
                          ? spare.begin(name, mostBytes)
                          : new BlockFile.TempFile(context.disk(), name);
                  writeNextBlock(partition, source.orElseThrow(), tempFile);
                }));
  }

  /** The shard makes a block, the files' loop writes it, and so on in turns. */
  private void writeNextBlock(int partition, PartitionFile source, BlockFile.TempFile tempFile) {
    shards
        .loopOf(partition)
        .execute(
            () -> {
              if (source.isClosed()) {
                files.execute(() -> discard(partition, tempFile));
                return;
              }
              ByteBuffer block = source.next(blocks);
              files.execute(
                  () -> {
                    if (block.hasRemaining()) {
                      files.schedule(
                          restAfter(block), () -> writeNextBlock(partition, source, tempFile));
                      tempFile.add(block, bytesForASync());
                    } else {
                      publish(partition, source, tempFile);
                    }
                  });
            });
  }

  /** After one that was given up, the next is written as fast as the disk allows. */
  private Duration restAfter(ByteBuffer block) {
    return failures > 0
        ? Duration.ZERO
        : Duration.ofSeconds(block.remaining()).dividedBy(bytesPerSecond);
  }

  private void discard(int partition, BlockFile.TempFile tempFile) {
    LOG.warn(
        "Beginning the checkpoint of partition {} again, since its versions filled the memory",
        partition);
    tempFile.discard();
    int count = failures + 1;
    context
        .loop()
        .execute(
            () -> {
              failures = count;
              onDone();
            });
  }

  /** So that slow syncs alone do not keep a checkpoint far from its pace. */
  private long bytesForASync() {
    return Math.min(
        MAX_BYTES_FOR_A_SYNC, bareSyncMillis * StoreTuning.MIN_CHECKPOINT_BYTES_PER_SECOND / 1000);
  }

  private void publish(int partition, PartitionFile source, BlockFile.TempFile tempFile) {
    long bytes = tempFile.size();
    tempFile.finish();
    long finishedNanos = files.nowNanos();
    tempFile.publish();
    bareSyncMillis = Duration.ofNanos(files.nowNanos() - finishedNanos).toMillis();
    shards.loopOf(partition).execute(source::onSaved);
    context
        .loop()
        .execute(
            () -> {
              failures = 0;
              onWritten(partition, source.position(), bytes);
              onDone();
            });
  }

  private void onWritten(int partition, Position position, long bytes) {
    localPartitions.setFile(partition, position);
    fileBytes[partition] = bytes;
    scrubber.noteReplaced(partition);
    if (forfeits.isVoid(partition, position.round())) {
      localPartitions.setDamagedFile(partition);
    }
  }

  private void onDone() {
    busy = false;
    next();
  }
}
