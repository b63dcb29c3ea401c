package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchFormatTest {
  private static final Layout LAYOUT = new Layout(1, 12, 12);
  private static final int TRANSACTIONS = 200;

  @Test
  void aNodeIsFedEveryHeadButOnlyItsOwnRuns() {
    Batch whole = batchOf(IntStream.range(0, TRANSACTIONS).mapToObj(i -> clear(key(i))).toList());
    for (int node = 0; node < LAYOUT.nodes(); node++) {
      int self = node;
      Batch part = BatchFormat.forNode(whole, node, LAYOUT);
      assertThat(headPositions(part)).hasSize(TRANSACTIONS).isSorted().doesNotHaveDuplicates();
      assertThat(runPositions(part))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, TRANSACTIONS)
                  .filter(i -> LAYOUT.holdsPartition(self, partitionOf(key(i))))
                  .boxed()
                  .toList());
    }
  }

  @Test
  void aClearAcrossGroupsKeepsItsPlaceAmongTheRunsOnEveryNode() {
    Mutation wide = new Mutation.ClearRange(new Range(key(0), key(100)));
    Batch whole = batchOf(List.of(clear(key(1)), clear(key(2)), wide, clear(key(1))));
    for (int node = 0; node < LAYOUT.nodes(); node++) {
      assertThat(runPositions(BatchFormat.forNode(whole, node, LAYOUT)))
          .containsExactly(0, 1, 2, 3);
    }
  }

  /** Each mutation is a transaction and a bundle of its own. */
  private static Batch batchOf(List<Mutation> mutations) {
    List<ByteBuffer> bundles = new ArrayList<>();
    for (Mutation mutation : mutations) {
      Writer bundle = new Writer(64);
      BatchFormat.put(bundle, Transaction.blind(List.of(mutation)), LAYOUT);
      bundles.add(bundle.finish());
    }
    return new Batch(1, 1, BatchFormat.join(bundles));
  }

  private static List<Integer> headPositions(Batch batch) {
    List<Integer> positions = new ArrayList<>();
    for (var heads = new BatchFormat.Heads(batch); heads.next(); ) {
      positions.add(heads.position());
    }
    return positions;
  }

  private static List<Integer> runPositions(Batch batch) {
    List<Integer> positions = new ArrayList<>();
    for (var runs = new BatchFormat.Runs(batch, _ -> true); runs.next(); ) {
      positions.add(runs.position());
    }
    return positions;
  }

  private static int partitionOf(Key key) {
    return LAYOUT.partitionOf(LAYOUT.hashOfGroup(key));
  }

  private static Mutation clear(Key key) {
    return new Mutation.Clear(key);
  }

  private static Key key(int number) {
    return new Key(new byte[] {'k', (byte) (number + 1), 0, 'x'});
  }
}
