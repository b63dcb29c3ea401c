package io.signalbox.store.replica;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.View;
import io.signalbox.store.replica.Sequencer.Snapshot;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads, writes and shares a node's checkpoint, and replaces it with a copy from peers once the
 * lanes no longer reach back to it.
 *
 * <p>A checkpoint is the resolver's file, whose round is the checkpoint's, and a file for each
 * partition from that round <i>or any later one</i>. So files are replaced one by one, the
 * resolver's last, and at every moment what is on disk is a checkpoint.
 *
 * <p>It has a loop of its own, which blocks on the disk. Its public methods may be called from any.
 */
public final class Checkpoints {
  static final String RESOLVER_FILE = "resolver";

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  /**
   * A checkpoint is written at twice the pace of the log, and so ends well before the next is due,
   * but at no less than this. Written at full speed, it would hold up the log's syncs.
   */
  private static final long MIN_BYTES_PER_SECOND = 32 << 20;

  private final Context context;
  private final Loop loop;
  private final Disk disk;
  private final Sequencer sequencer;
  private final List<Shard> shards;
  private final Listener listener;
  private View view;
  private boolean busy;
  private CheckpointCopy copy;
  private long round;
  private long judgedWeight;
  private long dueWeight;
  private long bytesPerSecond;
  private Optional<Damage> damage = Optional.empty();

  /** Called on the checkpoints' loop. */
  public interface Listener {
    /** See {@link Message.Report}. */
    void onChange(String obstacle, long checkpointRound);
  }

  public Checkpoints(Context context, Sequencer sequencer, List<Shard> shards, Listener listener) {
    this.context = context;
    this.loop = context.loop();
    this.disk = context.disk();
    this.sequencer = sequencer;
    this.shards = shards;
    this.listener = listener;
  }

  /** Must come before any other call. */
  public void start() {
    loop.execute(this::load);
  }

  public void tick(View newView, long newJudgedWeight) {
    loop.execute(
        () -> {
          view = newView;
          long logBytesPerSecond =
              (newJudgedWeight - judgedWeight) * Duration.ofSeconds(1).dividedBy(Context.TICK);
          bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, 2 * logBytesPerSecond);
          judgedWeight = newJudgedWeight;
          if (copy != null) {
            copy.tick(view);
          } else if (!busy && judgedWeight >= dueWeight) {
            busy = true;
            sequencer.snapshot(snapshot -> loop.execute(() -> new Writing(snapshot).next()));
          }
        });
  }

  /** A lane has dropped batches, through this round, that the node has yet to apply. */
  public void onTrimmed(long trimmedRound) {
    loop.execute(
        () -> {
          if (busy || view == null || trimmedRound <= round) {
            return;
          }
          if (context.layout().copies() == 1) {
            throw damage.orElseGet(() -> new Damage(RESOLVER_FILE, "it is missing or too old"));
          }
          copy = CheckpointCopy.start(context, view, trimmedRound, this::onCopied).orElse(null);
          busy = copy != null;
          listener.onChange(busy ? "copying a checkpoint from peers" : "", round);
        });
  }

  public void receive(Message.FilePiece piece) {
    loop.execute(
        () -> {
          if (copy != null) {
            copy.receive(piece);
          }
        });
  }

  public void receive(int node, Message.AskFilePiece ask) {
    loop.execute(
        () -> {
          try {
            context.post().send(node, CheckpointCopy.answer(context, ask));
          } catch (Damage found) {
            LOG.warn("Writing a new checkpoint, since {}", found.getMessage());
            dueWeight = 0;
          }
        });
  }

  private void onCopied(boolean succeeded) {
    copy = null;
    if (succeeded) {
      sequencer.stop(() -> loop.execute(this::load));
    } else {
      busy = false;
      listener.onChange("", round);
    }
  }

  private void load() {
    busy = true;
    round = 0;
    listener.onChange("loading its checkpoint", round);
    try {
      loadShards(disk.list().contains(RESOLVER_FILE) ? readResolver() : empty());
    } catch (Damage found) {
      startEmpty(found);
    }
  }

  /** The logs may still reach back to the beginning. If not, {@link #onTrimmed} will be called. */
  private void startEmpty(Damage found) {
    LOG.warn("Starting without a checkpoint, since {}", found.getMessage());
    damage = Optional.of(found);
    loadShards(empty());
  }

  private void loadShards(Snapshot snapshot) {
    List<Optional<Damage>> outcomes = new ArrayList<>();
    for (Shard shard : shards) {
      shard.load(
          disk,
          snapshot.round(),
          outcome ->
              loop.execute(
                  () -> {
                    outcomes.add(outcome);
                    if (outcomes.size() == shards.size()) {
                      outcomes.stream()
                          .flatMap(Optional::stream)
                          .findFirst()
                          .ifPresentOrElse(this::startEmpty, () -> onLoaded(snapshot));
                    }
                  }));
    }
  }

  private void onLoaded(Snapshot snapshot) {
    sequencer.start(snapshot);
    settle(snapshot.round());
  }

  /**
   * The next checkpoint is due after about as much log as there is data, which bounds both the
   * writing and the time to restart. Chance keeps nodes from all writing theirs at once.
   */
  private void settle(long newRound) {
    long bytes = 0;
    for (String name : disk.list()) {
      if (name.startsWith(PartitionFile.PREFIX)) {
        try (Disk.File file = disk.open(name)) {
          bytes += file.size();
        }
      }
    }
    long interval = Math.max(bytes, context.tuning().checkpointBytes());
    dueWeight = judgedWeight + context.random().nextLong(interval, 2 * interval);
    round = newRound;
    busy = false;
    listener.onChange("", round);
  }

  private Snapshot empty() {
    return new Snapshot(0, Resolver.emptyState(context.tuning().conflictBuckets()));
  }

  private Snapshot readResolver() {
    try (BlockFile.Reader file = new BlockFile.Reader(disk, RESOLVER_FILE)) {
      Snapshot snapshot = new Snapshot(file.next().getLong(), empty().resolverState());
      LongBuffer state = LongBuffer.wrap(snapshot.resolverState());
      for (ByteBuffer block = file.next(); block.hasRemaining(); block = file.next()) {
        state.put(block.asLongBuffer());
      }
      return snapshot;
    }
  }

  /** One checkpoint. A shard makes a block, this loop writes it, and so on in turns. */
  private final class Writing {
    private final Snapshot snapshot;
    private final ArrayDeque<Runnable> remaining = new ArrayDeque<>();

    Writing(Snapshot snapshot) {
      this.snapshot = snapshot;
      for (Shard shard : shards) {
        shard.numbers().forEach(number -> remaining.add(() -> begin(shard, number)));
      }
      remaining.add(this::beginResolver);
      remaining.add(() -> settle(snapshot.round()));
    }

    void next() {
      remaining.remove().run();
    }

    private void begin(Shard shard, int number) {
      BlockFile.Draft draft = new BlockFile.Draft(disk, PartitionFile.name(number));
      shard.beginCheckpoint(
          number, context.tuning().pieceBytes(), source -> step(shard.loop(), source::next, draft));
    }

    private void beginResolver() {
      BlockFile.Draft draft = new BlockFile.Draft(disk, RESOLVER_FILE);
      draft.add(ByteBuffer.allocate(Long.BYTES).putLong(0, snapshot.round()));
      LongBuffer state = LongBuffer.wrap(snapshot.resolverState());
      step(loop, () -> nextBlock(state), draft);
    }

    private ByteBuffer nextBlock(LongBuffer state) {
      int longs = Math.min(state.remaining(), context.tuning().pieceBytes() / Long.BYTES);
      ByteBuffer block = ByteBuffer.allocate(longs * Long.BYTES);
      block.asLongBuffer().put(state.array(), state.position(), longs);
      state.position(state.position() + longs);
      return block;
    }

    /** On the loop that makes the blocks, of which an empty one is the last. */
    private void step(Loop maker, Supplier<ByteBuffer> source, BlockFile.Draft draft) {
      ByteBuffer block = source.get();
      loop.execute(
          () -> {
            if (block.hasRemaining()) {
              Duration pause = Duration.ofSeconds(block.remaining()).dividedBy(bytesPerSecond);
              loop.schedule(pause, () -> maker.execute(() -> step(maker, source, draft)));
              draft.add(block);
            } else {
              draft.finish();
              draft.publish();
              next();
            }
          });
    }
  }
}
