package io.signalbox.server.write;

/** The session's side of a batch that the {@link Router} is seeing through. */
public interface WriteListener {
  /** The router keeps trying only for as long as this holds. */
  boolean isAwaitingResult();

  void executed(BatchResult.Executed result);

  /**
   * No reply can be given: the connection has been fenced, the store has forgotten a count, or this
   * server keeps losing to another.
   */
  void lost();
}
