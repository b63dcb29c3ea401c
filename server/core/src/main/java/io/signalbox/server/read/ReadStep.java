package io.signalbox.server.read;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.flow.Account;
import java.util.List;

/** Some of a session's consecutive reads, which are answered at one version. */
public interface ReadStep {
  Account account();

  /** Nobody may change the list, since another loop may look at it. */
  List<Call> calls();

  /** From now on it has only so many calls. The others are left for the next step. */
  void keepFirst(int count);

  long session();

  Credentials credentials();

  /** Its connection's own. */
  Cursors cursors();

  /** If not, and the reads turn out to be large or to need more trips, they get no replies. */
  default boolean mayBeHeavy() {
    return true;
  }

  /**
   * Runs once, unless the account is closed first.
   *
   * @param replies to the first of the calls. Large ones have been given room, and must be queued
   */
  void answered(long version, List<Reply> replies);
}
