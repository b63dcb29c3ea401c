package io.signalbox.layer;

/**
 * Both sides of three trade-offs, for as long as they are being measured against each other.
 *
 * @param busyIsCrowded whether a marked node with any follower at all uses the shared log
 */
public record Trial(Forwarding forwarding, boolean busyIsCrowded, Beats beats) {
  public static final Trial DEFAULTS = new Trial(Forwarding.MARKED, false, Beats.SESSION);

  /** Which writes leave the loop of their session. */
  public enum Forwarding {
    /** Those to marked nodes. */
    MARKED,
    /** All, each to the owner of its path. */
    ALL,
    /** All, and an owner folds the writes to unrelated paths too. */
    POOLED
  }

  /** What keeps a busy session alive. */
  public enum Beats {
    /** A key of its own, written in batches. */
    SESSION,
    /** The same key, written by its jobs where there are any. */
    JOB,
    /** The key of its loop's roster. */
    ROSTER
  }
}
