package io.signalbox.server.write;

/** The session's side of a batch that the {@link Router} is seeing through. */
public interface WriteListener {
  /** The router keeps trying only for as long as this holds. */
  boolean isAwaitingResult();

  /** Whether it is known that another session has made the change. */
  boolean isAnothers(long zxid);

  /** It has been to an owner, or has found that it must go to one. Its result comes next. */
  void metOwner(boolean hasCommitted);

  void executed(BatchResult.Executed result);

  /**
   * No reply can be given: the connection has been fenced, the store has forgotten a count, or this
   * server keeps losing to another.
   */
  void lost();
}
