package io.signalbox.server.slow;

/** What is to blame for a slow request. */
public enum Cause {
  LIMIT,
  CONTENTION,
  DISK,
  LINK,
  /** The server's process stood still. */
  PAUSE,
  /** Its own session had sent much ahead of it, or does not read its replies. */
  CLIENT,
  /** The server had more writes than it could take. */
  OVERLOAD,
  /** The store took long, and neither its disks nor its links explain that. */
  STORE
}
