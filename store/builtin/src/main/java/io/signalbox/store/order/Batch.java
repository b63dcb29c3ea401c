package io.signalbox.store.order;

import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.OwnSections;
import io.signalbox.store.protocol.TransactionHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The bundles of one entry, in their order, before they are judged. That is done once, by whichever
 * loop has the {@link Resolver}.
 *
 * @param oldestKnownRound present if it begins a term, or follows a sign that aborts older reads
 * @param unheld the sections that it does not carry, and that most replicas may not have synced
 */
record Batch(
    long round,
    OptionalLong oldestKnownRound,
    List<Bundle> bundles,
    List<ByteBuffer> carried,
    List<OwnSections.Logged> unheld,
    boolean full,
    Headroom.Use headroom) {

  /** A client that has more bundles than this under way cannot depend on the oldest. */
  private static final int MAX_REMEMBERED_BUNDLES = 1 << 14;

  /** The position is that of its first slot in the round. */
  record Bundle(Message.Order order, int position, History history) {}

  /** What a client's batches leave for its later ones. Only {@link #judge} touches it. */
  static final class History {
    /** The transactions that committed, of the bundles that others may yet depend on. */
    private final TreeMap<Long, BitSet> committed = new TreeMap<>();
  }

  record Judged(Entry.Contents contents, int transactions, boolean hasCounts) {}

  int headerBytes() {
    return bundles.stream().mapToInt(it -> it.order.headers().remaining()).sum();
  }

  Judged judge(Resolver resolver) {
    oldestKnownRound.ifPresent(resolver::beginAfter);
    List<OrderedBundle> ordered = new ArrayList<>(bundles.size());
    int transactions = 0;
    for (Bundle bundle : bundles) {
      TreeMap<Long, BitSet> history = bundle.history.committed;
      history.headMap(bundle.order.oldestOpenSequence()).clear();
      BitSet committed = new BitSet();
      ordered.add(judge(bundle, resolver, committed));
      history.put(bundle.order.sequence(), committed);
      if (history.size() > MAX_REMEMBERED_BUNDLES) {
        history.pollFirstEntry();
      }
      transactions += committed.cardinality() + ordered.getLast().aborts().size();
    }
    return new Judged(
        new Entry.Contents(ordered, carried), transactions, resolver.lastCountRound() == round);
  }

  private OrderedBundle judge(Bundle bundle, Resolver resolver, BitSet committed) {
    Message.Order order = bundle.order;
    List<OrderedBundle.Abort> aborts = new ArrayList<>(0);
    List<OrderedBundle.Count> counts = new ArrayList<>(0);
    TransactionHeaders ahead = new TransactionHeaders(order.headers());
    for (TransactionHeaders transaction = new TransactionHeaders(order.headers());
        transaction.next(); ) {
      if (transaction.index() > ahead.index()) {
        resolver.prefetch(ahead);
      }
      OrderedBundle.Verdict verdict;
      if (transaction.predecessor().filter(it -> !didCommit(it, bundle, committed)).isPresent()) {
        verdict = OrderedBundle.Verdict.PREDECESSOR_FAILED;
      } else if ((full && !transaction.isEssential()) || headroom.refuses(transaction)) {
        verdict = OrderedBundle.Verdict.FULL;
      } else {
        verdict = resolver.judge(transaction, round, counts);
      }
      if (verdict == OrderedBundle.Verdict.COMMITTED) {
        committed.set(transaction.index());
      } else {
        aborts.add(new OrderedBundle.Abort(transaction.index(), verdict));
      }
    }
    return new OrderedBundle(
        order.client(), order.sequence(), bundle.position, order.sections(), aborts, counts);
  }

  private static boolean didCommit(
      TransactionHeaders.Predecessor earlier, Bundle later, BitSet sameBundle) {
    BitSet committed =
        earlier.sequence() == later.order.sequence()
            ? sameBundle
            : later.history.committed.getOrDefault(earlier.sequence(), new BitSet(0));
    return earlier.transaction() >= 0 && committed.get(earlier.transaction());
  }
}
