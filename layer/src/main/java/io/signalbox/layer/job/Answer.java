package io.signalbox.layer.job;

import io.signalbox.layer.data.Receipt;

/**
 * What an owner says to an order.
 *
 * @param version shows the job done, or the marks that send it elsewhere
 * @param readVersion a guess at the one in the job's receipt, to save a round trip
 * @param home where the order's nodes are at home, or null if none of them is marked
 * @param receipt the job's, if it is at hand without a read, or null
 */
public record Answer(Kind kind, long version, long readVersion, String home, Receipt receipt) {
  Answer(Kind kind, long version, long readVersion, String home) {
    this(kind, version, readVersion, home, null);
  }

  public enum Kind {
    /** The job has happened, or its connection is fenced and it never will. */
    DONE,
    /** It belongs at another home. */
    REDIRECTED,
    /** The owner could not get through to the store in time. */
    ABANDONED
  }

  static final Answer ABANDONED = new Answer(Kind.ABANDONED, 0, 0, null);
}
