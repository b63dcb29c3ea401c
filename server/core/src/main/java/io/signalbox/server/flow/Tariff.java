package io.signalbox.server.flow;

import io.signalbox.protocol.Request;
import io.signalbox.server.schema.keys.Paths;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells one loop which limits a call counts against, and for how much. It finds the limits on a
 * path in one pass over it, however many there are.
 */
public final class Tariff {
  private record Subtree(String path, Taps taps) {}

  /** An open hash table, by the paths' {@link String#hashCode}. The root is the empty path. */
  private @Nullable Subtree[] subtrees = {};

  private int[] hashes = {};

  /** Those that the paths have, the shortest first. */
  private int[] lengths = {};

  private NavigableMap<String, Taps> sorted = new TreeMap<>();

  private final List<Tap> billed = new ArrayList<>();
  boolean countsBytes;

  /**
   * Replaces all that it knows.
   *
   * @param byPath the limits on subtrees
   * @param all those, and the limits on clients
   */
  public void setLimits(Map<String, Taps> byPath, Collection<Taps> all) {
    subtrees = new Subtree[Integer.highestOneBit(8 * byPath.size() + 1)];
    hashes = new int[subtrees.length];
    sorted = new TreeMap<>(byPath);
    for (Map.Entry<String, Taps> each : byPath.entrySet()) {
      String path = each.getKey().equals("/") ? "" : each.getKey();
      int slot = firstSlot(path.hashCode());
      while (subtrees[slot] != null) {
        slot = nextSlot(slot);
      }
      subtrees[slot] = new Subtree(path, each.getValue());
      hashes[slot] = path.hashCode();
    }
    lengths =
        byPath.keySet().stream()
            .mapToInt(it -> it.equals("/") ? 0 : it.length())
            .distinct()
            .sorted()
            .toArray();
    countsBytes = all.stream().anyMatch(taps -> taps.bytes != null);
  }

  public boolean hasSubtrees() {
    return lengths.length > 0;
  }

  /**
   * The taps that a read or a write must pass, each with its {@link Tap#cost}. Both last until the
   * next call. Each step of a multi counts, and the bytes count once for each limit.
   *
   * @param own the limits on its client
   * @param bytes is positive
   */
  List<Tap> bill(Request request, List<Taps> own, long bytes) {
    clear();
    switch (request) {
      case Request.Step step -> add(step.path(), true, own, bytes);
      case Request.Multi(List<Request.Step> steps) when !steps.isEmpty() -> {
        boolean hasWritten = false;
        for (int i = 0; i < steps.size(); i++) {
          // A multi of checks alone is committed like any other.
          boolean isWrite =
              !(steps.get(i) instanceof Request.Condition)
                  || (!hasWritten && i == steps.size() - 1);
          hasWritten |= isWrite;
          add(steps.get(i).path(), isWrite, own, bytes);
        }
      }
      case Request.MultiRead(List<Request.Read> steps, _) when !steps.isEmpty() ->
          steps.forEach(step -> add(step.path(), false, own, bytes));
      case Request.Read read -> add(read.path(), false, own, bytes);
      case Request.SetAcl set -> add(set.path(), true, own, bytes);
      default -> add("/", true, own, bytes);
    }
    return billed;
  }

  /**
   * Adds to the last bill the limits below the paths that the request names, as far as it may
   * {@link Reach}. It must pass only those to which such requests are in debt, so a subtree's own
   * load holds up nobody above it. It pays for what it has met when its reply shows that.
   */
  List<Tap> billBelow(Request request) {
    List<? extends Request> steps = hasSubtrees() ? Reach.stepsOf(request) : List.of();
    for (int i = 0; i < steps.size(); i++) {
      Request step = steps.get(i);
      if (Reach.of(step) != Reach.NODE) {
        for (Taps taps : below(step).values()) {
          addIfOwed(step instanceof Request.Write ? taps.writes : taps.reads);
          addIfOwed(taps.bytes);
        }
      }
    }
    return billed;
  }

  private void addIfOwed(@Nullable Tap tap) {
    if (tap != null && tap.cost == 0 && tap.isOwedFromAbove()) {
      raise(tap, 1);
    }
  }

  /** The subtrees whose nodes a request's recursive removes are charged for. */
  Set<String> rootsToCount(Request request, List<Taps> own) {
    Set<String> roots = Set.of();
    for (Request step : Reach.stepsOf(request)) {
      if (step instanceof Request.RemoveRecursive remove && Paths.isValid(remove.path())) {
        roots = roots.isEmpty() ? new LinkedHashSet<>() : roots;
        if (bill(step, own, 1).stream().anyMatch(tap -> !tap.countsBytes)) {
          roots.add(remove.path());
        }
        for (Map.Entry<String, Taps> limit : below(step).entrySet()) {
          if (limit.getValue().writes != null) {
            roots.add(limit.getKey());
          }
        }
      }
    }
    return roots;
  }

  /** Charges a write for each node of a subtree that has gone, but for the one that was billed. */
  void chargeRemoved(Request.RemoveRecursive remove, List<Taps> own, Map<String, Long> nodes) {
    for (Tap tap : bill(remove, own, 1)) {
      if (!tap.countsBytes) {
        tap.charge(Math.max(0, nodes.getOrDefault(remove.path(), 0L) - 1));
      }
    }
    below(remove)
        .forEach(
            (path, taps) -> {
              if (taps.writes != null) {
                taps.writes.chargeForReached(nodes.getOrDefault(path, 0L));
              }
            });
  }

  /**
   * Charges the limits below a listing's path for what it has shown of their subtrees: the bytes,
   * and a read for each directory. The limits above have been charged the whole reply.
   *
   * @param shown the bytes of each path, with siblings together
   */
  void chargeShown(Request.Read listing, SequencedMap<String, Integer> shown) {
    clear();
    String lastParent = "";
    for (Map.Entry<String, Integer> node : shown.entrySet()) {
      String parent = Paths.parent(node.getKey());
      for (String path = node.getKey();
          path.length() > listing.path().length();
          path = Paths.parent(path)) {
        if (sorted.get(path) instanceof Taps taps) {
          raise(taps.bytes, node.getValue());
          raise(taps.reads, parent.equals(lastParent) || path.equals(node.getKey()) ? 0 : 1);
        }
      }
      lastParent = parent;
    }
    billed.forEach(tap -> tap.chargeForReached(tap.cost));
  }

  /** The limits that a single request may reach below its path, by their paths. */
  Map<String, Taps> below(Request step) {
    String path =
        step instanceof Request.Step write
            ? write.path()
            : step instanceof Request.Read read ? read.path() : "";
    if (Reach.of(step) == Reach.NODE || !Paths.isValid(path)) {
      return Map.of();
    }
    String top = path.equals(Paths.ROOT) ? "" : path;
    Map<String, Taps> found =
        new TreeMap<>(sorted.subMap(top + '/', false, top + (char) ('/' + 1), false));
    found
        .keySet()
        .removeIf(it -> Reach.of(step) == Reach.CHILDREN && !Paths.parent(it).equals(path));
    return found;
  }

  private void raise(@Nullable Tap tap, long cost) {
    if (tap != null && cost > 0) {
      if (tap.cost == 0) {
        billed.add(tap);
      }
      tap.cost += cost;
    }
  }

  private void clear() {
    for (int i = 0; i < billed.size(); i++) {
      billed.get(i).cost = 0;
    }
    billed.clear();
  }

  private void add(String path, boolean isWrite, List<Taps> own, long bytes) {
    for (int i = 0; i < own.size(); i++) {
      add(own.get(i), isWrite, bytes);
    }
    int hash = 0;
    for (int i = 0, hashed = 0; i < lengths.length && lengths[i] <= path.length(); i++) {
      if (lengths[i] == path.length() || path.charAt(lengths[i]) == '/') {
        for (; hashed < lengths[i]; hashed++) {
          hash = 31 * hash + path.charAt(hashed);
        }
        if (find(path, hashed, hash) instanceof Taps taps) {
          add(taps, isWrite, bytes);
        }
      }
    }
  }

  private void add(Taps taps, boolean isWrite, long bytes) {
    if ((isWrite ? taps.writes : taps.reads) instanceof Tap tap && tap.cost++ == 0) {
      billed.add(tap);
    }
    if (taps.bytes instanceof Tap tap && tap.cost == 0) {
      tap.cost = bytes;
      billed.add(tap);
    }
  }

  /** The limit on the path's first so many characters, which have this hash. */
  private @Nullable Taps find(String path, int length, int hash) {
    for (int slot = firstSlot(hash); subtrees[slot] instanceof Subtree it; slot = nextSlot(slot)) {
      if (hashes[slot] == hash && it.path.length() == length && path.startsWith(it.path)) {
        return it.taps;
      }
    }
    return null;
  }

  /** Paths that differ in a last digit must not fill a run of slots. */
  private int firstSlot(int hash) {
    return ((hash * 0x9e3779b9) >>> 16) & (subtrees.length - 1);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (subtrees.length - 1);
  }
}
