package io.signalbox.store.client;

import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;

/**
 * Something that a client has asked, from when it is submitted until it ends. Meanwhile it is
 * either queued in the {@link Dispatcher} or under way on one {@link Connection}.
 */
public abstract sealed class Call permits FreshCall, Poll, CommitCall, PartitionCall {
  long deadlineNanos;

  /** Where it is under way, and as what, or null. Each attempt has a new id. */
  Connection connection;

  long id;
  long sentNanos;

  /** Writes what follows the id in its frame. */
  abstract void put(Writer out);

  /** Reads an answer that ends the call, and gives what tells the caller. */
  abstract Runnable answer(byte answer, ByteBuffer in);

  /** Ends a call that has had no effect. */
  abstract void refuse();

  /** Ends a call that was sent, and to which no answer will come. */
  void giveUp() {
    refuse();
  }

  /** What it adds to the count of reads, commits and questions that callers are waiting for. */
  int requests() {
    return 1;
  }

  /** About how much memory it holds. */
  int costBytes() {
    return 256;
  }
}
