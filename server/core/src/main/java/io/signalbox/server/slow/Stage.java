package io.signalbox.server.slow;

/** Where a request spends its time in a server, in their order. */
public enum Stage {
  /** An operator's limit holds it back. */
  LIMIT,
  /** It waits behind its session's earlier requests. */
  QUEUE,
  /** It waits for room among the server's writes. */
  ADMISSION,
  /** It loses to other writers of its znode, or waits for its turn among them. */
  CONTENTION,
  /** It reads from the store. */
  READ,
  /** The store commits it. */
  COMMIT,
  /** Its reply waits for the watch events that must go first. */
  EVENTS,
  /** Its reply waits for the store to take the session's heartbeat. */
  HEARTBEAT,
  /** It waits for its client to read earlier replies. */
  SEND
}
