package io.signalbox.server.tree;

import io.signalbox.protocol.EventType;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.PersistentWatchRegistry;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.Watch;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction is likely to read. Each piece of work says that from its arguments, before
 * anything is decided, so that it all comes in one trip. To say too little costs only another trip.
 */
public final class Wants {
  private final ReadView view;
  private final int fanOutLimit;
  private final PersistentWatchRegistry.Copy registrations;
  private final QuotaCache quotas;
  private @Nullable Numbering numbering;
  private boolean needsFreshVersion;

  /** The arguments are those that the {@link TreeTransaction} will have. */
  public Wants(
      ReadView view,
      int fanOutLimit,
      PersistentWatchRegistry.Copy registrations,
      QuotaCache quotas) {
    this.view = view;
    this.fanOutLimit = fanOutLimit;
    this.registrations = registrations;
    this.quotas = quotas;
  }

  public ReadView view() {
    return view;
  }

  public Tables tables() {
    return view.tables();
  }

  /** As {@link TreeTransaction#comeAfter}. */
  public void comeAfter(@Nullable TreeTransaction previous) {
    numbering = previous == null ? null : previous.numberingOfNext(view);
    if (numbering != null) {
      numbering.reservedParents().forEach(this::parent);
    }
  }

  /** Whether a quota's usage will be read, since no conflict would show that it was out of date. */
  public boolean needsFreshVersion() {
    return needsFreshVersion;
  }

  /** The node at any string at all. */
  public void node(String path) {
    view.wantNode(path);
  }

  /** A node, and the subscribers of a change that may be made to it. */
  void change(String path, EventType type) {
    if (Paths.isValid(path)) {
      view.wantNode(path);
      subscribers(Watch.firedBy(type, path));
      persistentSubscribers(type, path);
    }
  }

  /** All that a sequential create with this prefix will read. */
  void numbered(String parent, String prefix) {
    numbering = numbering == null ? new Numbering(view) : numbering;
    if (!numbering.knowsNamesUnder(parent)) {
      parent(parent);
    }
    numbering.namesUnder(parent).want(prefix);
  }

  /** The quotas that a change to the path counts against. */
  void limits(String path) {
    quotas.wantLimits(path, view);
  }

  /** The same, with all that a write which may grow the node is checked against. */
  void room(String path, byte @Nullable [] data) {
    limits(path);
    needsFreshVersion |= quotas.wantUsage(path, view);
    QuotaRights.want(view, path, data);
  }

  private void parent(String path) {
    if (Paths.isValid(path)) {
      change(path, EventType.CHILDREN_CHANGED);
      persistentSubscribers(EventType.CREATED, path);
    }
  }

  private void persistentSubscribers(EventType type, String path) {
    subscribers(EventFanOut.persistentFiredBy(type, path, registrations, Set.of()));
  }

  private void subscribers(List<Watch> watches) {
    for (Watch watch : watches) {
      view.subscribers(watch, fanOutLimit + 1);
    }
  }
}
