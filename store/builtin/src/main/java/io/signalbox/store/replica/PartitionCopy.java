package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One attempt to copy a partition from a peer's memory. The blocks go to the partition's shard, and
 * into a checkpoint file. One piece is asked for at a time, and only once the last has been
 * written, so a copy takes no more than the network, the disk and the donor can spare.
 *
 * <p>It belongs to the data loop, and waits for the disk on another.
 */
final class PartitionCopy {
  private static final int RETRY_TICKS = 4;
  private static final int PATIENCE_TICKS = 40;
  private static final int MAX_PATIENCE_TICKS = 600;

  private final NodeContext context;
  private final Loop files;
  private final Shards shards;
  private final int partition;
  private final int donor;
  private final long leastRound;
  private final Timeout patience;
  private final CopyProgress progress;
  private final SyncSteps syncSteps;
  private final Consumer<Optional<Copied>> done;
  private final long id;

  private int piece;
  private int silentTicks;
  private boolean asking;
  private boolean isCalledOff;
  private Position position = Position.START;

  /** Belongs to the files' loop. */
  private Optional<BlockFile.TempFile> draft = Optional.empty();

  /** The file is on disk, and its shard has all its blocks. */
  record Copied(Position position, long bytes) {}

  PartitionCopy(
      NodeContext context,
      Loop files,
      Shards shards,
      int partition,
      int donor,
      long leastRound,
      Timeout patience,
      CopyProgress progress,
      SyncSteps syncSteps,
      Consumer<Optional<Copied>> done) {
    this.context = context;
    this.files = files;
    this.shards = shards;
    this.partition = partition;
    this.donor = donor;
    this.leastRound = leastRound;
    this.patience = patience;
    this.progress = progress;
    this.syncSteps = syncSteps;
    this.done = done;
    this.id = context.random().nextLong();
    ask();
  }

  /**
   * How long to wait for a piece. One serves for all of a node's attempts, so that it can learn.
   */
  static Timeout newPatience() {
    return new Timeout(PATIENCE_TICKS, MAX_PATIENCE_TICKS);
  }

  /** Has it end before it asks for another piece, and tells whether that is news. */
  boolean callOff() {
    boolean wasCalledOff = isCalledOff;
    isCalledOff = true;
    return !wasCalledOff;
  }

  boolean mayHoldBackWriters() {
    return !isCalledOff && progress.mayHoldBackWriters();
  }

  void tick(GossipView view) {
    progress.tick();
    if (!asking) {
      return;
    }
    boolean isLate = ++silentTicks > patience.ticks();
    // On a link that has proved to be narrow, the donor's reports may be queued behind the piece.
    boolean isGone =
        view.isSilent(donor)
            ? silentTicks > patience.ticks() - PATIENCE_TICKS
            : view.data(donor).roundOf(partition) == Report.Data.ABSENT;
    if (isLate || isGone) {
      if (isLate || view.isSilent(donor)) {
        patience.onExpired();
      }
      abandon();
    } else if (piece == 0 || silentTicks % RETRY_TICKS == 0) {
      ask();
    }
  }

  void onPiece(Message.Piece answer) {
    if (asking && answer.copy() == id && answer.piece() == piece && !answer.blocks().isEmpty()) {
      context.sender().send(donor, new Message.AskPiece(id, partition, leastRound, ~piece));
      asking = false;
      patience.onAnswered(silentTicks);
      silentTicks = 0;
      // The writes wait here until the last piece is on disk too.
      progress.onPiece(false);
      if (piece++ == 0) {
        position = PartitionFile.positionIn(answer.blocks().getFirst());
      }
      shards.restore(partition, answer.blocks(), () -> files.execute(() -> write(answer.blocks())));
    }
  }

  private void abandon() {
    asking = false;
    files.execute(
        () -> {
          draft.ifPresent(BlockFile.TempFile::discard);
          context.loop().execute(() -> done.accept(Optional.empty()));
        });
  }

  private void ask() {
    if (isCalledOff) {
      abandon();
      return;
    }
    asking = true;
    context.sender().send(donor, new Message.AskPiece(id, partition, leastRound, piece));
  }

  /** On the files' loop. */
  private void write(List<ByteBuffer> blocks) {
    BlockFile.TempFile file =
        draft.orElseGet(
            () -> new BlockFile.TempFile(context.disk(), PartitionFile.name(partition)));
    draft = Optional.of(file);
    blocks.forEach(block -> syncSteps.add(file, block));
    if (blocks.getLast().hasRemaining()) {
      context.loop().execute(this::ask);
      return;
    }
    Copied copied = new Copied(position, file.size());
    syncSteps.finishAndPublish(file);
    context.loop().execute(() -> done.accept(Optional.of(copied)));
  }
}
