package io.signalbox.server.schema.events;

/**
 * Where a store lists the subscribers of one-shot watches. It goes through these in order. A
 * transaction must go by the layout of its read version, or of a later one.
 *
 * <p>journal/decisions/watches/subscribers-beside-their-node.md says why no event is lost on the
 * way.
 */
public enum SubscriberLayout {
  /** In groups of their own, as before the format 0.6. */
  APART,
  /** Each is in one place or the other, and whoever writes one moves it. */
  MIGRATING,
  /** In their node's group, where a writer's one scan finds them. */
  WITH_NODE;

  public boolean listsApart() {
    return this != WITH_NODE;
  }

  public boolean listsWithNode() {
    return this != APART;
  }
}
