package io.signalbox.data.item;

import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads many items, in batches, at whatever versions its {@link TransferAccess} comes to. Each item
 * is read at one version, and none twice. A walk of the tree finds every node that is there
 * throughout, since its ancestors must be too.
 */
public final class ItemScan {
  /** Reads in one batch. Even nodes with the most data that comes with a Stat make only 4 MB. */
  private static final int BATCH_WEIGHT = 256;

  /** What a read of big data counts for, for each megabyte that it begins. */
  private static final int MEGABYTE_WEIGHT = 64;

  /** Batches in flight: enough to keep the reading thread busy. */
  public static final int MAX_BATCHES = 12;

  /**
   * A batch that takes so much longer than a round trip has waited in a queue, where clients' reads
   * wait too.
   */
  private static final Duration SLOW = Duration.ofMillis(25);

  /** A store in another region gets its batches once over for each such part of a round trip. */
  private static final Duration NEAR = Duration.ofMillis(8);

  private static final int MAX_DISTANCE = 16;

  /** Names read at once. A directory of any size is read in such pages, across versions. */
  private static final int PAGE_NAMES = 4096;

  /** Looks at a read view, and gives what to do if that had no misses. */
  private interface Task {
    Runnable look(ReadView view);
  }

  private record Weighed(int weight, Task task) {}

  private final TransferAccess access;
  private final Nodes nodes;
  private final BiConsumer<ItemId, Optional<Item>> found;

  /** Depth first, so it holds a few pages of names for each level, and not the whole tree. */
  private final Deque<Weighed> tasks = new ArrayDeque<>();

  private Iterator<ItemId> later = Collections.emptyIterator();
  private final int minBatches;
  private int allowedBatches;
  private int batches;

  /**
   * @param minBatches how many it keeps in flight even if the store is slow to answer
   * @param found is told of each item that is looked for, with nothing if it is not there
   */
  public ItemScan(TransferAccess access, int minBatches, BiConsumer<ItemId, Optional<Item>> found) {
    this.access = access;
    this.nodes = access.tables().nodes();
    this.minBatches = Math.min(minBatches, MAX_BATCHES);
    this.allowedBatches = this.minBatches;
    this.found = found;
  }

  public void addTree() {
    Nodes.builtInPaths().forEach(path -> addNode(path, true));
  }

  public void addSessions() {
    for (int slice = 0; slice < ExpiryIndex.SLICES; slice++) {
      var heartbeats = access.tables().expiry().slice(slice);
      push(
          BATCH_WEIGHT,
          view -> {
            var beats = view.get(heartbeats);
            return () -> beats.forEach(beat -> add(new ItemId.Session(beat.session())));
          });
    }
  }

  public void add(ItemId itemId) {
    switch (itemId) {
      case ItemId.Path(String path) -> addNode(path, false);
      case ItemId.Rules _ ->
          push(
              1,
              view -> {
                byte[] rules = view.get(RuleTable.rules());
                return () ->
                    found.accept(
                        itemId,
                        rules.length == 0 ? Optional.empty() : Optional.of(new Item.Rules(rules)));
              });
      case ItemId.Session(long id) ->
          push(
              1,
              view -> {
                Optional<Item> session = Items.session(id, view);
                return () -> found.accept(itemId, session);
              });
    }
  }

  /**
   * Adds these as there is room. To add millions at once would take gigabytes, and hold up the loop
   * for longer than a backup may be silent. It may be called once.
   */
  public void addAll(Iterator<ItemId> itemIds) {
    later = itemIds;
  }

  /** Reads all that has been added. */
  public void run(Runnable done) {
    if (batches == 0 && !hasTask()) {
      done.run();
    }
    int distance = Math.clamp(access.leastTripNanos() / NEAR.toNanos(), 1, MAX_DISTANCE);
    while (batches < allowedBatches * distance && hasTask()) {
      List<Task> batch = new ArrayList<>();
      for (int weight = 0; weight < BATCH_WEIGHT && hasTask(); ) {
        weight += tasks.peek().weight;
        batch.add(tasks.pop().task);
      }
      batches++;
      long startNanos = access.nowNanos();
      access.look(
          view -> batch.stream().map(task -> task.look(view)).toList(),
          sequels -> {
            long queuedNanos = access.nowNanos() - startNanos - access.leastTripNanos();
            int step = queuedNanos > SLOW.toNanos() ? -1 : 1;
            allowedBatches = Math.clamp(allowedBatches + step, minBatches, MAX_BATCHES);
            sequels.forEach(Runnable::run);
            batches--;
            run(done);
          });
    }
  }

  private boolean hasTask() {
    if (tasks.isEmpty() && later.hasNext()) {
      add(later.next());
    }
    return !tasks.isEmpty();
  }

  private void addNode(String path, boolean withDescendants) {
    var rangeRead = nodes.node(path);
    push(
        1,
        view -> {
          Node node = view.get(rangeRead);
          return node.exists() && !node.content().isAtHand()
              ? () -> addBigNode(path, node.content().length(), withDescendants)
              : () -> onNode(path, node, null, withDescendants);
        });
  }

  /** The node is read again, since its data may have to come from a later version. */
  private void addBigNode(String path, int length, boolean withDescendants) {
    push(
        MEGABYTE_WEIGHT * Math.ceilDiv(length, 1 << 20),
        view -> {
          Node node = view.get(nodes.node(path));
          byte[] bigData =
              node.exists() && !node.content().isAtHand()
                  ? view.get(nodes.bigData(path, node.content()))
                  : null;
          return () -> onNode(path, node, bigData, withDescendants);
        });
  }

  private void onNode(String path, Node node, byte @Nullable [] bigData, boolean withDescendants) {
    if (!node.exists()) {
      found.accept(new ItemId.Path(path), Optional.empty());
      return;
    }
    byte[] data = node.content().isAtHand() ? node.content().data() : bigData;
    found.accept(new ItemId.Path(path), Optional.of(Items.of(path, node, data).withoutAddresses()));
    long children = node.children().count();
    if (withDescendants && children > 0) {
      addChildren(path, "", children);
    }
  }

  private void addChildren(String path, String after, long expected) {
    var page = nodes.createdChildNames(path, after, PAGE_NAMES);
    push(
        Math.clamp(expected / 8, 1, BATCH_WEIGHT),
        view -> {
          List<String> names = view.get(page);
          return () -> {
            if (names.size() == PAGE_NAMES) {
              addChildren(path, names.getLast(), PAGE_NAMES);
            }
            String prefix = path.equals(Paths.ROOT) ? path : path + "/";
            names.reversed().forEach(name -> addNode(prefix + name, true));
          };
        });
  }

  private void push(int weight, Task task) {
    tasks.push(new Weighed(weight, task));
  }
}
