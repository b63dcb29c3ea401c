package io.signalbox.server.flow;

/** What a limit can bound for each second. */
public enum Rate {
  WRITES,
  READS,
  /** Of requests, and of the replies to reads. */
  BYTES
}
