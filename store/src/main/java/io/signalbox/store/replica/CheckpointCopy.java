package io.signalbox.store.replica;

import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.View;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * One attempt to put a checkpoint together from the files of peers. Each partition comes from one
 * of its other replicas. The resolver, which all nodes share, comes first and from the oldest of
 * those, so that no partition is older than it. The node's own files stay until all have arrived.
 */
final class CheckpointCopy {
  /** Ticks without an answer after which the attempt is given up. */
  private static final int PATIENCE_TICKS = 40;

  /** How much goes in one message, in blocks. */
  private static final int BLOCKS_PER_MESSAGE = 8;

  private final Context context;
  private final List<Source> sources;
  private final Consumer<Boolean> done;
  private final List<BlockFile.Draft> finished = new ArrayList<>();
  private BlockFile.Draft draft;
  private long leastRound;
  private long fileRound;
  private long question;
  private int silentTicks;

  private record Source(String name, int node) {}

  private CheckpointCopy(
      Context context, List<Source> sources, long leastRound, Consumer<Boolean> done) {
    this.context = context;
    this.sources = sources;
    this.leastRound = leastRound;
    this.done = done;
    beginFile();
  }

  /** Empty if peers do not have every file from the round or later. */
  static Optional<CheckpointCopy> start(
      Context context, View view, long leastRound, Consumer<Boolean> done) {
    ToLongFunction<Integer> roundOf = node -> view.reports().get(node).checkpointRound();
    List<Source> sources = new ArrayList<>();
    for (int partition : context.layout().partitionsOf(context.self())) {
      List<Integer> donors =
          context.layout().partitionReplicas(partition).stream()
              .filter(node -> node != context.self() && view.reports().containsKey(node))
              .filter(node -> roundOf.applyAsLong(node) >= leastRound)
              .toList();
      if (donors.isEmpty()) {
        return Optional.empty();
      }
      int donor = donors.get(context.random().nextInt(donors.size()));
      sources.add(new Source(PartitionFile.name(partition), donor));
    }
    int oldest =
        sources.stream().map(Source::node).min(Comparator.comparingLong(roundOf)).orElseThrow();
    sources.addFirst(new Source(Checkpoints.RESOLVER_FILE, oldest));
    return Optional.of(new CheckpointCopy(context, sources, leastRound, done));
  }

  /** The donor's side. It checks each block as it reads it, so that damage does not spread. */
  static Message.FilePiece answer(Context context, Message.AskFilePiece ask) {
    try (BlockFile.Reader file = new BlockFile.Reader(context.disk(), ask.name())) {
      long round = file.next().getLong();
      List<ByteBuffer> blocks = new ArrayList<>();
      if (ask.offset() > 0 && round != ask.round()) {
        return new Message.FilePiece(ask.question(), round, blocks, false);
      }
      file.seek(ask.offset());
      do {
        blocks.add(file.next());
      } while (blocks.size() < BLOCKS_PER_MESSAGE && blocks.getLast().hasRemaining());
      return new Message.FilePiece(ask.question(), round, blocks, !blocks.getLast().hasRemaining());
    }
  }

  /** Commits may be waiting for this node, so a donor that has gone is not waited for. */
  void tick(View view) {
    int donor = sources.get(finished.size()).node;
    if (++silentTicks > PATIENCE_TICKS || !view.reports().containsKey(donor)) {
      fail();
    }
  }

  void receive(Message.FilePiece piece) {
    if (piece.question() != question) {
      return;
    }
    if (piece.round() < leastRound) {
      fail();
      return;
    }
    if (draft.size() > 0 && piece.round() != fileRound) {
      draft.discard();
      beginFile();
      return;
    }
    fileRound = piece.round();
    piece.blocks().forEach(draft::add);
    if (!piece.last()) {
      ask();
      return;
    }
    draft.finish();
    if (finished.isEmpty()) {
      leastRound = fileRound;
    }
    finished.add(draft);
    if (finished.size() < sources.size()) {
      beginFile();
    } else {
      finished.reversed().forEach(BlockFile.Draft::publish);
      done.accept(true);
    }
  }

  private void beginFile() {
    draft = new BlockFile.Draft(context.disk(), sources.get(finished.size()).name);
    ask();
  }

  private void ask() {
    Source source = sources.get(finished.size());
    question = context.random().nextLong();
    silentTicks = 0;
    Message ask = new Message.AskFilePiece(question, source.name, fileRound, draft.size());
    context.post().send(source.node, ask);
  }

  private void fail() {
    draft.discard();
    finished.forEach(BlockFile.Draft::discard);
    done.accept(false);
  }
}
