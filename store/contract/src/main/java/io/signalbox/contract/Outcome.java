package io.signalbox.contract;

import java.util.List;

/** How a commit ended. */
public sealed interface Outcome {
  /**
   * The transaction is durable. Its slot {@code i} has the versionstamp {@code firstVersionstamp +
   * i}.
   *
   * @param version a version that includes this transaction, and perhaps later ones
   * @param counted for each {@link Mutation.Count}, in the order of the mutations, what others
   *     counted on its key between the read version and {@code firstVersionstamp}
   */
  record Committed(long firstVersionstamp, long version, List<Long> counted) implements Outcome {
    /** The outcome of a transaction that has no counts. */
    public Committed(long firstVersionstamp, long version) {
      this(firstVersionstamp, version, List.of());
    }
  }

  /** The transaction did not commit, and never will. */
  enum Aborted implements Outcome {
    /** Something that it read may have changed. Conflicts can be false, but are never missed. */
    CONFLICT,
    /** Its read version is too old to be checked, or to be counted from. */
    TOO_OLD,
    /** The store could not be reached, or is too busy. */
    REFUSED,
    /**
     * With what the store itself adds for each key, it is more than the store takes. Never the
     * outcome of one that has at most a million bytes and 10,000 reads and mutations.
     */
    TOO_LARGE,
    /**
     * The store holds as much as it safely can. Never the outcome of an {@linkplain
     * Transaction#essential essential} transaction, unless it is {@linkplain Transaction#deferrable
     * deferrable} or a {@linkplain Transaction#lastResort last resort}.
     */
    FULL,
    /**
     * The commit that it was to follow did not commit, or the store could not tell whether it had.
     * See {@link Store#commitAfter}.
     */
    PREDECESSOR_FAILED
  }

  /**
   * The transaction may have committed, or may yet, or may never. This is also the outcome of one
   * that committed, if the sums of its counts could not be had.
   */
  record Unknown() implements Outcome {}
}
