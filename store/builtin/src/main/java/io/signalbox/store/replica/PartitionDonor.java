package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The donor's end of each {@link PartitionCopy}. A peer has one copy at a time, which keeps a round
 * of the partition readable until it ends, the peer goes quiet, or the node needs the memory. It
 * belongs to the data loop.
 */
final class PartitionDonor {
  private static final int BLOCKS_PER_PIECE = 2;
  private static final int PATIENCE_TICKS = 300;
  private static final int RESEND_TICKS = 3;

  private final NodeContext context;
  private final Shards shards;
  private final Map<Integer, Transfer> byPeer = new TreeMap<>();

  /** A peer asks again and again, but a piece is sent again only once it must have been lost. */
  private final Map<Integer, Timeout> resendTimeouts = new TreeMap<>();

  /** Each lasts for as long as one copy follows another. */
  private final Map<Integer, CopyPace> paces = new TreeMap<>();

  /** The peers whose last copy from here was given up for want of memory. */
  private final Set<Integer> givenUp = new TreeSet<>();

  private long ticks;

  private static final class Transfer {
    final long copy;
    final int partition;
    final CopyProgress progress;
    Optional<PartitionFile> source = Optional.empty();

    /** Kept, in case it is lost on the way. */
    Optional<Message.Piece> last = Optional.empty();

    boolean working = true;
    int silentTicks;
    long sentTicks;
    long sentNanos;
    boolean hasArrived;

    Transfer(long copy, int partition, CopyProgress progress) {
      this.copy = copy;
      this.partition = partition;
      this.progress = progress;
    }
  }

  PartitionDonor(NodeContext context, Shards shards) {
    this.context = context;
    this.shards = shards;
  }

  void onAsk(int node, Message.AskPiece ask) {
    Transfer transfer = byPeer.get(node);
    if (transfer == null || transfer.copy != ask.copy()) {
      if (ask.piece() == 0 && (transfer == null || !transfer.working)) {
        if (transfer != null) {
          resendTimeout(node).onAnswered(ticks - transfer.sentTicks);
        }
        begin(node, ask);
      }
    } else if (!transfer.working) {
      transfer.silentTicks = 0;
      Message.Piece last = transfer.last.orElseThrow();
      long waitedTicks = ticks - transfer.sentTicks;
      long bytes = last.blocks().stream().mapToLong(ByteBuffer::remaining).sum();
      CopyPace pace = pace(node);
      if (ask.piece() == ~last.piece() && !transfer.hasArrived) {
        transfer.hasArrived = true;
        boolean isEmpty = last.piece() == 0 && last.blocks().size() == 1;
        pace.onArrived(bytes, isEmpty, transfer.sentNanos, context.loop().nowNanos());
      } else if (ask.piece() == last.piece()
          && waitedTicks
              >= resendTimeout(node).ticks() + pace.timeFor(bytes).dividedBy(NodeContext.TICK)) {
        resendTimeout(node).onExpired();
        transfer.sentTicks = ticks;
        context.sender().send(node, last);
      } else if (ask.piece() == last.piece() + 1 && last.blocks().getLast().hasRemaining()) {
        resendTimeout(node).onAnswered(waitedTicks);
        pace.onAsked();
        transfer.working = true;
        Duration rest = pace.restAt(context.loop().nowNanos());
        if (rest.isZero()) {
          make(node, transfer, ask.piece());
        } else {
          context.loop().schedule(rest, () -> make(node, transfer, ask.piece()));
        }
      }
    }
  }

  void tick() {
    ticks++;
    for (int node : List.copyOf(byPeer.keySet())) {
      Transfer transfer = requireNonNull(byPeer.get(node));
      transfer.progress.tick();
      if (!transfer.working && ++transfer.silentTicks > PATIENCE_TICKS) {
        end(node);
        paces.remove(node);
      }
    }
  }

  /** See {@link CopyProgress}. */
  boolean mayHoldBackWriters() {
    return byPeer.values().stream().anyMatch(it -> it.progress.mayHoldBackWriters());
  }

  private Timeout resendTimeout(int node) {
    return resendTimeouts.computeIfAbsent(node, _ -> new Timeout(RESEND_TICKS, PATIENCE_TICKS));
  }

  private CopyPace pace(int node) {
    return paces.computeIfAbsent(
        node, _ -> new CopyPace(BLOCKS_PER_PIECE * context.tuning().pieceBytes()));
  }

  private void begin(int node, Message.AskPiece ask) {
    end(node);
    Transfer transfer =
        new Transfer(ask.copy(), ask.partition(), new CopyProgress(givenUp.contains(node)));
    byPeer.put(node, transfer);
    shards.snapshot(
        ask.partition(),
        ask.leastRound(),
        context.tuning().pieceBytes(),
        source ->
            context
                .loop()
                .execute(
                    () -> {
                      transfer.source = source;
                      source.ifPresentOrElse(_ -> make(node, transfer, 0), () -> end(node));
                    }));
  }

  private void make(int node, Transfer transfer, int number) {
    int bytes = number == 0 && pace(node).isSlowedDown() ? 0 : pace(node).pieceBytes();
    PartitionFile source = transfer.source.orElseThrow();
    shards
        .loopOf(transfer.partition)
        .execute(
            () -> {
              if (source.isClosed()) {
                context.loop().execute(() -> onGivenUp(node));
                return;
              }
              List<ByteBuffer> blocks = nextBlocks(source, number == 0, bytes);
              Message.Piece piece = new Message.Piece(transfer.copy, number, blocks);
              context
                  .loop()
                  .execute(
                      () -> {
                        boolean isLast = !blocks.getLast().hasRemaining();
                        if (isLast) {
                          givenUp.remove(node);
                        }
                        transfer.progress.onPiece(isLast);
                        transfer.working = false;
                        transfer.last = Optional.of(piece);
                        transfer.sentTicks = ticks;
                        transfer.sentNanos = context.loop().nowNanos();
                        transfer.hasArrived = false;
                        context.sender().send(node, piece);
                      });
            });
  }

  private static List<ByteBuffer> nextBlocks(PartitionFile source, boolean withHead, int bytes) {
    List<ByteBuffer> blocks = new ArrayList<>();
    if (withHead) {
      blocks.add(source.next(0));
    }
    for (int left = bytes, count = 0;
        left > 0 && count < BLOCKS_PER_PIECE && !source.isClosed();
        count++) {
      blocks.add(source.next(left));
      left -= blocks.getLast().remaining();
    }
    return blocks;
  }

  private void onGivenUp(int node) {
    givenUp.add(node);
    end(node);
  }

  private void end(int node) {
    if (byPeer.remove(node) instanceof Transfer transfer) {
      transfer.source.ifPresent(source -> shards.loopOf(transfer.partition).execute(source::close));
    }
  }
}
