package io.signalbox.contract;

/** How a commit ended. */
public sealed interface Outcome {
  /**
   * The transaction is durable. Its slot {@code i} has the stamp {@code firstStamp + i}.
   *
   * @param version a version that includes this transaction, and perhaps later ones
   */
  record Committed(long firstStamp, long version) implements Outcome {}

  /** The transaction did not commit, and never will. */
  enum Aborted implements Outcome {
    /** Something that it read may have changed. Conflicts can be false, but are never missed. */
    CONFLICT,
    /** Its read version is too old to be checked. */
    TOO_OLD,
    /** The store could not be reached, or is too busy. */
    REFUSED,
    /**
     * With what the store itself adds for each key, it is more than the store takes. Never the
     * outcome of one that has at most a million bytes and 10,000 reads and mutations.
     */
    TOO_LARGE
  }

  /** The transaction may have committed, or may yet, or may never. */
  record Unknown() implements Outcome {}
}
