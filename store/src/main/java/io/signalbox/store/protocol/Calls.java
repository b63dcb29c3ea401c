package io.signalbox.store.protocol;

/**
 * The frames on a client's link, after its {@link Message.Hello}. Each starts with a byte for its
 * kind. All but news then hold any number of items, and each item starts with its call's id.
 *
 * <pre>
 * LOOKUPS  (id, partition, READ, version, query
 *         | id, partition, WATCH, version, key, value or none
 *         | id, partition, CANCEL)*
 * COMMITS  lane, (id, transaction)*
 * FRESH    lane, id
 * POLL     id, lane, term
 * SKIP     lane, a stamp to skip past (it has no id, and gets no answer)
 *
 * NEWS     {@link Message.News}
 * ANSWERS  (id, VALUE, value or none
 *         | id, ROWS, count, (key, value)*, more
 *         | id, VERSION, version
 *         | id, COMMITTED, first stamp
 *         | id, any other answer)*
 * </pre>
 *
 * <p>The rows of a scan within one group leave the group out of their keys.
 */
public final class Calls {
  /** Room for the largest transaction even if it is made of very short keys. */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  public static final byte LOOKUPS = 1;
  public static final byte COMMITS = 2;
  public static final byte FRESH = 3;
  public static final byte NEWS = 4;
  public static final byte ANSWERS = 5;
  public static final byte SKIP = 6;

  /** As FRESH to the term's leader, which asks no peer. The client must poll one itself. */
  public static final byte POLL = 7;

  public static final byte READ = 1;
  public static final byte WATCH = 2;
  public static final byte CANCEL = 3;

  public static final byte VALUE = 1;
  public static final byte ROWS = 2;

  /** A fresh version, or the version at which a watch fired. */
  public static final byte VERSION = 3;

  public static final byte COMMITTED = 4;
  public static final byte CONFLICT = 5;
  public static final byte TOO_OLD = 6;
  public static final byte UNKNOWN = 7;

  /** Nothing was done, since this node does not lead the lane or has not reached the version. */
  public static final byte ELSEWHERE = 8;

  /** Nothing was done, since the node is overloaded. */
  public static final byte BUSY = 9;

  /** A polled replica is in that term, but has no version to give. */
  public static final byte SAME_TERM = 10;

  private Calls() {}

  /** Starts a frame of answers. */
  public static Writer answers(int expectedBytes) {
    return new Writer(1 + expectedBytes).putByte(ANSWERS);
  }
}
