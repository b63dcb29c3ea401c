package io.signalbox.store.protocol;

import io.signalbox.store.layout.ReplicaSets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Makes one <i>bundle</i>: the transactions that a client sends together. It cuts them in two. The
 * {@link TransactionHeaders} go to the leader of the order log, and the mutations go to their
 * replicas, in a {@link Section} for each replica set.
 */
public final class BundleWriter {
  /** About what a header takes besides its footprints and counts, or a run besides its bytes. */
  private static final int FRAMING_BYTES = 16;

  private final ReplicaSets sets;
  private final List<Part> parts = new ArrayList<>();
  private int slots;

  private record Part(
      EncodedTransaction transaction,
      int firstSlot,
      Optional<TransactionHeaders.Predecessor> predecessor) {}

  public BundleWriter(ReplicaSets sets) {
    this.sets = sets;
  }

  public boolean hasRoomFor(EncodedTransaction transaction) {
    return slots + transaction.slots() <= TransactionHeaders.MAX_SLOTS;
  }

  public void add(
      EncodedTransaction transaction, Optional<TransactionHeaders.Predecessor> predecessor) {
    parts.add(new Part(transaction, slots, predecessor));
    slots += transaction.slots();
  }

  public ByteBuffer headers() {
    int bytes = 0;
    for (Part part : parts) {
      bytes += FRAMING_BYTES + part.transaction.headerEnd;
    }
    ByteWriter out = new ByteWriter(bytes);
    parts.forEach(part -> TransactionHeaders.put(out, part.transaction, part.predecessor));
    return out.finish();
  }

  /** The runs of each section, by replica set. They are measured first, so that none must grow. */
  public Map<Integer, ByteBuffer> sections() {
    int[] bytes = new int[sets.count()];
    forEachRun((set, _, start, run) -> bytes[set] += FRAMING_BYTES + run.end() - start);
    ByteWriter[] writers = new ByteWriter[bytes.length];
    Arrays.setAll(writers, set -> new ByteWriter(bytes[set]));
    forEachRun((set, index, start, run) -> putRun(writers[set], index, start, run));
    Map<Integer, ByteBuffer> runs = new TreeMap<>();
    for (int set = 0; set < writers.length; set++) {
      if (bytes[set] > 0) {
        runs.put(set, writers[set].finish());
      }
    }
    return runs;
  }

  private interface RunAction {
    void accept(int set, int transaction, int start, EncodedTransaction.Run run);
  }

  private void forEachRun(RunAction action) {
    for (int index = 0; index < parts.size(); index++) {
      EncodedTransaction transaction = parts.get(index).transaction;
      int start = transaction.headerEnd;
      for (EncodedTransaction.Run run : transaction.runs) {
        boolean isWide = run.partition() == EncodedTransaction.EVERY_PARTITION;
        int first = isWide ? 0 : sets.setOf(run.partition());
        for (int set = first; set < (isWide ? sets.count() : first + 1); set++) {
          action.accept(set, index, start, run);
        }
        start = run.end();
      }
    }
  }

  private void putRun(ByteWriter out, int transaction, int start, EncodedTransaction.Run run) {
    Part part = parts.get(transaction);
    ByteBuffer bytes = part.transaction.bytes;
    out.putNumber(transaction).putNumber(part.firstSlot);
    out.putByte(run.partition() == EncodedTransaction.EVERY_PARTITION ? 1 : 0);
    out.putNumber(run.groupEnd() - start).put(bytes, start, run.groupEnd() - start);
    out.putNumber(run.end() - run.groupEnd())
        .put(bytes, run.groupEnd(), run.end() - run.groupEnd());
  }
}
