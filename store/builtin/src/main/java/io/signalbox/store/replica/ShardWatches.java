package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The key watches of one shard. They live only as long as their links: clients renew them. */
final class ShardWatches {
  /** For one link and one shard. Far more than a server needs, and small enough for any heap. */
  private static final int MAX_WATCHES_PER_CALLER = 1 << 20;

  /** Every change looks at the counts, so they must stay in the processor's cache. */
  private static final int COUNT_BITS = 10;

  private final Map<Key, Set<Watcher>> byKey = new HashMap<>();
  private final Map<ClientHandle, Map<Long, Watcher>> byCaller = new LinkedHashMap<>();
  private final List<Watcher> due = new ArrayList<>();

  /** How many watches there are on groups, by the top bits of their tags. */
  private final int[] counts = new int[1 << COUNT_BITS];

  private record Watcher(ClientHandle caller, long id, Key key, int slot) {}

  /** Tells whether there was room. */
  boolean add(ClientHandle caller, Lookup watch) {
    cancel(caller, watch.id);
    Map<Long, Watcher> own = byCaller.computeIfAbsent(caller, _ -> new HashMap<>());
    if (own.size() >= MAX_WATCHES_PER_CALLER) {
      return false;
    }
    Watcher watcher =
        new Watcher(caller, watch.id, watch.wholeKey(), slotOf(PageIndex.tagOf(watch.hash)));
    counts[watcher.slot]++;
    own.put(watcher.id, watcher);
    byKey.computeIfAbsent(watcher.key, _ -> new LinkedHashSet<>(2)).add(watcher);
    return true;
  }

  void cancel(ClientHandle caller, long id) {
    if (byCaller.get(caller) instanceof Map<Long, Watcher> own
        && own.remove(id) instanceof Watcher watcher) {
      unlink(watcher);
    }
  }

  void cancelAll(ClientHandle caller) {
    if (byCaller.remove(caller) instanceof Map<Long, Watcher> own) {
      own.values().forEach(this::unlink);
    }
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  /** Null if none can be on a group with this tag, so that its keys need not be put together. */
  @Nullable ShardWatches on(int tag) {
    return counts[slotOf(tag)] > 0 ? this : null;
  }

  void onChange(Key key) {
    if (byKey.remove(key) instanceof Set<Watcher> watchers) {
      due.addAll(watchers);
    }
  }

  /** Fires the watches on every key that has changed since the last call. */
  void fire(long version) {
    if (due.isEmpty()) {
      return;
    }
    Map<ClientHandle, ByteWriter> frames = new LinkedHashMap<>();
    for (Watcher watcher : due) {
      requireNonNull(byCaller.get(watcher.caller)).remove(watcher.id);
      counts[watcher.slot]--;
      ByteWriter out = frames.computeIfAbsent(watcher.caller, _ -> new ByteWriter(64));
      out.putLong(watcher.id).putByte(LookupFormat.VERSION).putLong(version);
    }
    due.clear();
    frames.forEach((caller, out) -> caller.send(new Message.Answers(out.finish())));
  }

  /** Gives every watch back, to be placed again. */
  void returnAll() {
    byCaller.forEach(
        (caller, own) -> {
          ByteWriter out = new ByteWriter(own.size() * (Long.BYTES + 1));
          own.keySet().forEach(id -> out.putLong(id).putByte(LookupFormat.ELSEWHERE));
          caller.send(new Message.Answers(out.finish()));
        });
    byCaller.clear();
    byKey.clear();
    Arrays.fill(counts, 0);
  }

  private static int slotOf(int tag) {
    return tag >>> (PageIndex.TAG_BITS - COUNT_BITS);
  }

  private void unlink(Watcher watcher) {
    counts[watcher.slot]--;
    Set<Watcher> watchers = requireNonNull(byKey.get(watcher.key));
    watchers.remove(watcher);
    if (watchers.isEmpty()) {
      byKey.remove(watcher.key);
    }
  }
}
