package io.signalbox.store.layout;

/**
 * How many copies a store should keep of everything, and how many nodes should vote, once it has
 * that many. Five voters beside three copies let a voter that has lost power rejoin while another
 * node is down: see journal/decisions/store/five-voters-with-three-copies.md.
 *
 * @param code the copies, and a bit for five voters whatever the copies. That is of format 0.6.
 */
public record Redundancy(int code) {
  public static final int MOST_VOTERS = 5;

  private static final int FIVE_VOTERS = 1 << 4;

  /** With as many voters. */
  public static Redundancy ofCopies(int copies) {
    return new Redundancy(copies);
  }

  public int copies() {
    return code & ~FIVE_VOTERS;
  }

  public int voters() {
    return (code & FIVE_VOTERS) == 0 ? copies() : MOST_VOTERS;
  }

  public Redundancy withCopies(int copies) {
    return new Redundancy((code & FIVE_VOTERS) | copies);
  }

  /** There are never fewer voters than copies. */
  public Redundancy withVoters(int voters) {
    return new Redundancy(copies() | (voters == MOST_VOTERS ? FIVE_VOTERS : 0));
  }
}
