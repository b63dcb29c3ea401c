package io.signalbox.store.replica;

/** A read or a write of one group, which still lies in the bytes that brought it. */
abstract sealed class Access permits Lookup, Run {
  static final byte[] NOTHING = {};

  byte[] bytes = NOTHING;
  int partition;

  /** Whether it concerns every group, and so has neither a name nor a hash. */
  boolean isWide;

  /** Whether its first key is a new entry of a log. */
  boolean isAppend;

  long hash;
  int nameStart;
  int nameBytes;

  /** Gives the first key that it needs, without the name. */
  abstract void copyKey(KeyBytes key);
}
