package io.signalbox.runtime;

/** Checks that stay on in production: stopping is better than a wrong answer. */
public final class Invariant {
  private Invariant() {}

  /** No library throws it, so whoever contains a request's exceptions can tell it from theirs. */
  public static final class Broken extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public Broken(String claim) {
      super("broken invariant: " + claim);
    }
  }

  /** Throws unless the condition holds. The claim says what should have been true. */
  @Contract("false, _ -> fail")
  public static void check(boolean condition, String claim) {
    if (!condition) {
      throw new Broken(claim);
    }
  }
}
