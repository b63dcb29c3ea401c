package io.signalbox.server.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Things in the order of their adding, which can be found by name. Most transactions look at a
 * handful, for which a map would cost more than they do, so it is indexed only once it is long.
 */
public final class Chain<T extends Chain.Link<T>> {
  private static final int MAX_UNINDEXED = 12;

  /** It is in one chain at most. */
  public abstract static class Link<T extends Link<T>> {
    private final Object name;
    private @Nullable T next;

    protected Link(Object name) {
      this.name = name;
    }

    protected final Object name() {
      return name;
    }

    public final @Nullable T next() {
      return next;
    }
  }

  private @Nullable T first;
  private @Nullable Link<T> last;
  private int size;

  /** The last that was found or added, which is most often the next to be asked for. */
  private @Nullable T recent;

  private @Nullable Map<Object, T> index;

  public @Nullable T first() {
    return first;
  }

  public @Nullable T find(Object name) {
    if (recent == null || !name.equals(recent.name())) {
      recent = index == null ? search(name) : index.get(name);
    }
    return recent;
  }

  private @Nullable T search(Object name) {
    T link = first;
    while (link != null && !name.equals(link.name())) {
      link = link.next();
    }
    return link;
  }

  /** Its name must be new. */
  public void add(T link) {
    if (last == null) {
      first = link;
    } else {
      last.next = link;
    }
    last = link;
    recent = link;
    if (index != null) {
      index.put(link.name(), link);
    } else if (++size > MAX_UNINDEXED) {
      index = HashMap.newHashMap(8 * MAX_UNINDEXED);
      for (T each = first; each != null; each = each.next()) {
        index.put(each.name(), each);
      }
    }
  }

  public Stream<T> stream() {
    return Stream.iterate(first, Objects::nonNull, Link::next);
  }
}
