package io.signalbox.store.replica;

import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * When a node's {@link Checkpoints} are due, and how fast they are written. It belongs to the data
 * loop.
 */
final class CheckpointSchedule {
  /** The order log may take one part in so many of its room while a checkpoint is written. */
  private static final int ORDER_LOG_PARTS = 3;

  /** The pace follows the logs over about so many ticks. */
  private static final int PACE_TICKS = 8;

  private static final int TIGHT_PACE_FACTOR = 8;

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
  private final EntryList log;
  private final SectionLog sections;
  private final Shards shards;
  private final Applier applier;
  private final ReplicaCapacity room;
  private final long[] fileBytes;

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

  /** The files' loop reads it. */
  private volatile long bytesPerSecond;

  CheckpointSchedule(
      NodeContext context,
      EntryList log,
      SectionLog sections,
      Shards shards,
      Applier applier,
      ReplicaCapacity room) {
    this.context = context;
    this.log = log;
    this.sections = sections;
    this.shards = shards;
    this.applier = applier;
    this.room = room;
    this.fileBytes = new long[context.firstLayout().partitions()];
    scheduleNext();
  }

  /** A file from before this round is to be written again. */
  long dueRound() {
    return dueRound;
  }

  long bytesPerSecond() {
    return bytesPerSecond;
  }

  void setFileBytes(int partition, long bytes) {
    fileBytes[partition] = bytes;
  }

  /** None comes due before all the files of the last have been written. */
  void tick(GossipView newView, BooleanSupplier lastIsWritten) {
    setPace(newView);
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
        && lastIsWritten.getAsBoolean()) {
      dueRound = applier.applied().round();
      scheduleNext();
    }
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
}
