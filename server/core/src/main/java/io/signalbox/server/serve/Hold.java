package io.signalbox.server.serve;

/**
 * All that can hold a connection's calls back at its {@link Gate}, in the order in which it is
 * asked. The first four stop any call. The others have a {@link Check}, for reads and writes.
 */
public enum Hold {
  /** Its session is being ended, which each further write would abort. */
  SESSION_END(1),
  /** Its watcher has events to deliver or a step to take, and so has the first turn. */
  WATCHER(1 << 1),
  /** A login is being checked. */
  LOGIN(1 << 2),
  /** A login is required. Until then its client gets no event, and may only log in or close. */
  MISSING_LOGIN(1 << 8),
  /** A listing might show a new session a lock's node that its client left in an earlier one. */
  ABANDONED_PLACES(1 << 3),
  /** The clients of a lost history may still trust their locks. */
  LOCK_GRACE(1 << 4),
  /** Its session may live by the frames that it takes, and so must come to own nothing. */
  SILENCE(1 << 5),
  /** Its client may have given up on its handshake, and on the writes behind it. */
  SUSPECT_HANDSHAKE(1 << 6),
  /** An operator's limit or ban may apply. It comes last, since it charges for what it admits. */
  LIMIT(1 << 7);

  final int bit;

  Hold(int bit) {
    this.bit = bit;
  }
}
