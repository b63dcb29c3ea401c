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
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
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

  /**
   * With no peer to copy from for this long, the node's own older checkpoint is the best there is.
   */
  private static final int RELOAD_TICKS = 60;

  private final NodeContext context;
  private final Loop files;
  private final EntryList log;
  private final LocalPartitions localPartitions;
  private final Shards shards;
  private final Applier applier;
  private final ReplicaCapacity room;
  private final Forfeits forfeits;
  private final Scrubber scrubber;
  private final CheckpointSchedule schedule;
  private final SyncSteps syncSteps;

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

  /** How many checkpoints in a row have been given up. Other loops read it. */
  private volatile int failures;

  /** The same for copies, if that was for want of memory. */
  private volatile int copyFailures;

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
    this.shards = shards;
    this.applier = applier;
    this.room = room;
    this.forfeits = forfeits;
    this.syncSteps = new SyncSteps(files);
    this.scrubber = new Scrubber(context, files);
    this.spare = new SpareFile(context.disk(), "checkpoint", context.random().nextLong());
    this.schedule = new CheckpointSchedule(context, log, sections, shards, applier, room);
  }

  /** See {@link CheckpointSchedule#noteLogDamage} for the number. */
  void tick(GossipView newView, long logDamage) {
    view = Optional.of(newView);
    schedule.noteLogDamage(logDamage);
    scrubber.tick();
    copy.ifPresent(it -> it.tick(newView));
    if (room.keepsTooMuch()) {
      freeMemory();
    }
    if (copy.isEmpty() && missing().findAny().isEmpty()) {
      copyFailures = 0;
    }
    schedule.tick(newView, () -> stale().findAny().isEmpty());
    boolean couldReload = missing().anyMatch(this::hasUsableFile);
    ticksWithoutDonor = couldReload && copy.isEmpty() ? ticksWithoutDonor + 1 : 0;
    next();
  }

  void onPiece(Message.Piece piece) {
    copy.ifPresent(it -> it.onPiece(piece));
  }

  /** Whether the second try at a checkpoint or a copy has been given up too. Any loop may ask. */
  boolean isTooSlow() {
    return failures > 1 || copyFailures > 1;
  }

  /** See {@link CopyProgress}. */
  boolean mayHoldBackWriters() {
    return copy.filter(PartitionCopy::mayHoldBackWriters).isPresent();
  }

  private void freeMemory() {
    if (shards.missedBytes() > shards.pinnedBytes()) {
      if (copy.filter(PartitionCopy::callOff).isPresent()) {
        int count = copyFailures + 1;
        copyFailures = count;
      }
      applier.giveUpCopy();
    } else {
      shards.giveUpOldestReader();
    }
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
              long required = Math.max(schedule.dueRound(), switched <= applied ? switched : 0);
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
    schedule.setFileBytes(partition, 0);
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
                new CopyProgress(copyFailures > 0),
                syncSteps,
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
        copyFailures = 0;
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
                      syncSteps.add(tempFile, block);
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
        : Duration.ofSeconds(block.remaining()).dividedBy(schedule.bytesPerSecond());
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

  private void publish(int partition, PartitionFile source, BlockFile.TempFile tempFile) {
    long bytes = tempFile.size();
    syncSteps.finishAndPublish(tempFile);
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
    schedule.setFileBytes(partition, bytes);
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
