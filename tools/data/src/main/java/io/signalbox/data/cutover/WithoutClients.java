package io.signalbox.data.cutover;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.item.Item;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.sessions.Passwords;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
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
  private final Map<String, Integer> placesByParent = new HashMap<>();

  WithoutClients(Iterable<Item> items, RandomGenerator random) {
    this.items = items;

    for (Item item : items) {
      if (item instanceof Item.Session session) {
        passwords.put(session.id(), Passwords.withheld(random));
      } else if (item instanceof Item.Node node && isPlaceInAQueue(node)) {
        placesByParent.merge(Paths.parent(node.path()), 1, Integer::sum);
      }
    }
  }

  @Override
  public Iterator<Item> iterator() {
    return StreamSupport.stream(items.spliterator(), false)
        .filter(item -> !(item instanceof Item.Node node && isPlaceInAQueue(node)))
        .map(this::revise)
        .iterator();
  }

  private static boolean isPlaceInAQueue(Item.Node node) {
    return node.owner() != 0 && Paths.looksNumbered(node.path());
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
