package io.signalbox.store.protocol;

/** A client's link, as the loops that work for it see it. Any loop may call this. */
public interface ClientHandle {
  void send(Message.ToClient message);

  /** Runs the task, on any loop, once it needs the message's buffers no more. */
  default void send(Message.ToClient message, Runnable onCopied) {
    send(message);
    onCopied.run();
  }

  /**
   * Says that work of this cost has ended. A link whose unsettled work costs too much is not read
   * from, and that is what bounds the queues between loops.
   */
  void settle(int cost);
}
