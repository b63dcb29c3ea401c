package io.signalbox.foundationdb;

import static java.util.Objects.requireNonNullElse;

import com.apple.foundationdb.FDBException;
import java.util.concurrent.CompletionException;

/** The error codes of FoundationDB that mean more to us than "not now". */
final class Errors {
  static final int TOO_OLD = 1007;
  static final int NOT_COMMITTED = 1020;
  static final int TIMED_OUT = 1031;
  static final int TOO_LARGE = 2101;
  static final int MANAGEMENT_REFUSED = 2117;

  private Errors() {}

  static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException
        ? requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  /** FoundationDB's error, if that is what the failure is. Anything else is thrown. */
  static FDBException of(Throwable failure) {
    if (cause(failure) instanceof FDBException error) {
      return error;
    } else if (cause(failure) instanceof FoundationDbException ours) {
      throw ours;
    }
    throw new IllegalStateException("a call to FoundationDB failed: " + cause(failure), failure);
  }

  /** Whether it says that the client was misused, so that trying again would never end. */
  static boolean isMisuse(FDBException error) {
    int code = error.getCode();
    return code / 1000 == 2 && code != TOO_LARGE && code != MANAGEMENT_REFUSED;
  }
}
