package io.signalbox.data.cutover;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.schema.sessions.Passwords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.StreamSupport;

/**
 * A copy's items after a loss. No client may resume its session: it may have heard of what was
 * lost, if only by an event. And no place in a lock's queue is kept, since a recipe would go on
 * with it in its next session
 * (journal/bugs/recovery/bug-a-prompt-restore-gave-a-held-lock-away.md).
 */
final class WithoutClients implements Iterable<Item> {
  private final Iterable<Item> items;
  private final Map<Long, byte[]> passwords = new HashMap<>();
  private final Set<String> places = new HashSet<>();
  private final Map<String, Integer> placesByParent = new HashMap<>();

  /**
   * @param offsets with which the items' original served
   */
  WithoutClients(Iterable<Item> items, NameOffsets offsets, RandomGenerator random) {
    this.items = items;
    Map<String, List<String>> numbered = new HashMap<>();
    for (Item item : items) {
      if (item instanceof Item.Session session) {
        passwords.put(session.id(), Passwords.withheld(random));
      } else if (item instanceof Item.Node node
          && node.owner() != 0
          && Paths.looksNumbered(node.path())) {
        numbered
            .computeIfAbsent(Paths.parent(node.path()), _ -> new ArrayList<>())
            .add(node.path());
      }
    }
    if (!numbered.isEmpty()) {
      for (Item item : items) {
        if (item instanceof Item.Node parent) {
          notePlaces(parent, numbered.getOrDefault(parent.path(), List.of()), offsets);
        }
      }
    }
  }

  private void notePlaces(Item.Node parent, List<String> children, NameOffsets offsets) {
    for (String child : children) {
      if (SequentialName.isBelow(child, Subtrees.nextName(parent) + offsets.highest())) {
        places.add(child);
        placesByParent.merge(parent.path(), 1, Integer::sum);
      }
    }
  }

  @Override
  public Iterator<Item> iterator() {
    return StreamSupport.stream(items.spliterator(), false)
        .filter(item -> !(item instanceof Item.Node node && places.contains(node.path())))
        .map(this::revise)
        .iterator();
  }

  private Item revise(Item item) {
    return switch (item) {
      case Item.Session it ->
          new Item.Session(
              it.id(), it.live(), it.timeoutMillis(), requireNonNull(passwords.get(it.id())));
      case Item.Node it when placesByParent.get(it.path()) instanceof Integer gone ->
          new Item.Node(
              it.path(),
              it.data(),
              it.acl(),
              it.owner(),
              it.lifespan(),
              it.czxid(),
              it.mzxid(),
              it.pzxid(),
              it.ctime(),
              it.mtime(),
              it.version(),
              it.aversion(),
              it.childrenCreated(),
              it.children() - gone);
      default -> item;
    };
  }
}
