package io.signalbox.fakes;

/**
 * The failure that a test of an open bug expects. Any other, as in setting the test up, fails the
 * build.
 */
public final class KnownBug extends AssertionError {
  private static final long serialVersionUID = 1;

  /** An assertion, which may throw what its test does. */
  public interface Check<E extends Exception> {
    void run() throws E;
  }

  private KnownBug(AssertionError failure) {
    super(failure.getMessage(), failure);
  }

  /** Runs the assertion that an open bug breaks. Tests that must pass may share it. */
  public static <E extends Exception> void showsIn(Check<E> check) throws E {
    try {
      check.run();
    } catch (AssertionError failure) {
      throw new KnownBug(failure);
    }
  }
}
