package io.signalbox.server.tree;

import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one transaction knows of sequential creates. Most have none, and so never make this. */
final class Numbering {
  private final ReadView view;

  /** Those whose children it numbers, or for which it holds a reservation. */
  private final Set<String> parents = new LinkedHashSet<>();

  private final Map<String, SequenceReservation> reservations = new LinkedHashMap<>();
  private final Map<String, NumberedNames> names = new LinkedHashMap<>();
  private final Set<String> namedLikeNumbered = new HashSet<>();

  Numbering(ReadView view) {
    this.view = view;
  }

  /** That of a transaction which commits only after this one, whose entries are given. */
  Numbering next(ReadView nextView, Function<String, Entry> entries) {
    Numbering next = new Numbering(nextView);
    for (String path : parents) {
      Entry entry = entries.apply(path);
      if (entry.stored.isSameNodeAs(entry.node)
          && (entry.isReserved
              || entry.node.children().common() > entry.stored.children().common())) {
        next.reservations.put(path, SequenceReservation.leftAt(entry.node));
        long first = entry.node.children().created();
        next.names.put(path, new NumberedNames(nextView, path, first, namedLikeNumbered));
      }
    }
    return next;
  }

  Set<String> parents() {
    return parents;
  }

  Set<String> reservedParents() {
    return reservations.keySet();
  }

  /** The stored parent as the previous transaction leaves it, or null if that is not known. */
  @Nullable Node reserved(String path, Node stored) {
    SequenceReservation reservation = reservations.get(path);
    return reservation != null && reservation.holds(stored)
        ? reservation.bringUpToDate(stored)
        : null;
  }

  boolean knowsNamesUnder(String parent) {
    return names.containsKey(parent);
  }

  NumberedNames namesUnder(String parent) {
    return names.computeIfAbsent(parent, _ -> new NumberedNames(view, parent));
  }

  /** Notes a create that chose a name which a sequential one could have made. */
  void noteNamedLikeNumbered(String path) {
    namedLikeNumbered.add(path);
  }

  void addDependencies(TransactionBuilder into) {
    names.values().forEach(each -> each.addDependency(into));
  }
}
