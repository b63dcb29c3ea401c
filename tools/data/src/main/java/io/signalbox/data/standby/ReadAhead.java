package io.signalbox.data.standby;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.stream.StreamReader.Batch;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Site;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.nodes.Node;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Cuts some batches into the parts of a {@link Draft}, of which there is at least one, and reads
 * their nodes before they are needed. A read waits behind the store's work on earlier parts, so
 * several are under way (journal/decisions/recovery/a-standby-waited-for-its-own-loop.md).
 */
final class ReadAhead {
  /** These two bound the nodes in memory. On FoundationDB each may bring 16 kB. */
  private static final int PART_CHANGES = 4096;

  private static final int PARTS_AHEAD = 4;

  /** A version that was asked for longer ago might not last until its part has committed. */
  private static final Duration MAX_VERSION_AGE = Duration.ofMillis(500);

  /** A part, and its reads. */
  final class Reading {
    final List<Batch> batches;
    final Draft.Part part;
    private final List<CompletableFuture<List<Node>>> portions = new ArrayList<>();
    private final long begunNanos = store.nowNanos();
    private final CompletableFuture<Replica.Seen> looking = look.get();

    private Reading(List<Batch> batches) {
      List<NodeChange> changes = new ArrayList<>();
      batches.forEach(it -> changes.addAll(it.changes()));
      this.batches = batches;
      this.part = draft.newPart(changes);
      for (List<String> paths : Replica.portions(part.unread())) {
        portions.add(store.beginToLook(view -> nodesAt(paths, view)));
      }
    }

    /** At a version at which the part can commit now. */
    Replica.Seen look() {
      boolean isRecent = store.nowNanos() - begunNanos < MAX_VERSION_AGE.toNanos();
      return store.await(isRecent ? looking : look.get());
    }
  }

  private final BlockingStore store;
  private final Draft draft;
  private final Supplier<CompletableFuture<Replica.Seen>> look;
  private final Deque<Reading> readings = new ArrayDeque<>();
  private List<Batch> rest;

  ReadAhead(
      BlockingStore store,
      Draft draft,
      List<Batch> batches,
      Supplier<CompletableFuture<Replica.Seen>> look) {
    this.look = look;
    this.store = store;
    this.draft = draft;
    this.rest = batches;
    beginPart();
  }

  boolean hasNext() {
    return !readings.isEmpty();
  }

  /** Waits until the next part has its nodes. */
  Reading next() {
    while (readings.size() <= PARTS_AHEAD && !rest.isEmpty()) {
      beginPart();
    }
    Reading first = readings.removeFirst();
    List<Node> stored = new ArrayList<>();
    first.portions.forEach(portion -> stored.addAll(store.await(portion)));
    first.part.take(stored);
    return first;
  }

  private void beginPart() {
    int end = 0;
    for (int changes = 0; end < rest.size() && changes < PART_CHANGES; end++) {
      changes += rest.get(end).changes().size();
    }
    readings.add(new Reading(rest.subList(0, end)));
    rest = rest.subList(end, rest.size());
  }

  /** No change builds on a node's data, so those stay in the store. */
  private static List<Node> nodesAt(List<String> paths, ReadView view) {
    List<Node> nodes = new ArrayList<>(paths.size());
    for (String path : paths) {
      if (view.site(path) instanceof Site site) {
        view.wantNodeWithoutData(site);
        nodes.add(view.node(site));
      } else {
        nodes.add(Node.NONE);
      }
    }
    return nodes;
  }
}
