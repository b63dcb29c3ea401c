package io.signalbox.netty;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of a file around the one that is being read. The kernel reads nothing ahead in a file
 * that bypasses its cache, and a disk reaches its speed only with several reads under way. So once
 * pieces are asked for in order, other threads read the next few. Only one thread may use it at a
 * time.
 */
final class ReadAhead {
  private static final int PIECES_AHEAD = 6;
  private static final Executor READERS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("store-read-ahead").daemon().factory());

  private final LongFunction<ByteBuffer> reader;
  private final Consumer<ByteBuffer> recycler;
  private final TreeMap<Long, CompletableFuture<ByteBuffer>> pieces = new TreeMap<>();
  private long number;
  private @Nullable ByteBuffer piece;

  ReadAhead(LongFunction<ByteBuffer> reader, Consumer<ByteBuffer> recycler) {
    this.reader = reader;
    this.recycler = recycler;
  }

  /** The piece is good until the next call. */
  ByteBuffer get(long wanted, long last) {
    if (piece != null && wanted == number) {
      return piece;
    }
    piece = null;
    drop(pieces.headMap(wanted - 1));
    drop(pieces.tailMap(wanted + PIECES_AHEAD + 1));
    for (long next = wanted + 1;
        pieces.containsKey(wanted - 1) && next <= Math.min(last, wanted + PIECES_AHEAD);
        next++) {
      pieces.computeIfAbsent(
          next, it -> CompletableFuture.supplyAsync(() -> reader.apply(it), READERS));
    }
    // What has failed on another thread is read again, so that its failure is thrown on this one.
    if (!pieces.containsKey(wanted) || !succeeds(pieces.get(wanted))) {
      pieces.put(wanted, CompletableFuture.completedFuture(reader.apply(wanted)));
    }
    number = wanted;
    piece = requireNonNull(pieces.get(wanted)).join();
    return piece;
  }

  void clear() {
    piece = null;
    drop(pieces);
  }

  private void drop(SortedMap<Long, CompletableFuture<ByteBuffer>> some) {
    while (!some.isEmpty()) {
      CompletableFuture<ByteBuffer> read = some.pollFirstEntry().getValue();
      if (succeeds(read)) {
        recycler.accept(read.join());
      }
    }
  }

  private static boolean succeeds(CompletableFuture<ByteBuffer> read) {
    return read.handle((_, failure) -> failure == null).join();
  }
}
