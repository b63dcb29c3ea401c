package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.server.client.ClientTraits;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What can be learnt of a session and its connection without any I/O. */
public interface ClientView {
  /** Whether a step may begin: nothing is unsent, and no login is being checked. */
  boolean isReady();

  /** The newest version at which a step has ended. No later step may look at an earlier one. */
  long cursor();

  /** The highest zxid of this connection's replies. */
  long answeredZxid();

  /** For how long it has been heard from. */
  long processedNanos();

  /** Of all the frames that it has been sent. */
  long sentBytes();

  /** By its heartbeats, the session needs no shared feed through this zxid. */
  long received();

  /** Whether the client is known to have made no later connection. */
  boolean isSurelyNewest();

  /** When its last ping came. */
  OptionalLong pingedNanos();

  /** How many of its last pings show that it had nothing else to send, if it may list late. */
  int idlePings();

  /** Whether any call is unanswered, even one that has yet to be decoded. */
  boolean hasCalls();

  /** Whether just one call is unanswered, and the connection would take another. */
  boolean awaitsSecondCall();

  /** Whether just one is, and the client is being sent on to another server. */
  boolean isAtLastCall();

  /** Whether the second oldest unanswered call is a write. */
  boolean hasWriteBehindNextCall();

  /** The oldest unanswered call, if it has been decoded. */
  @Nullable Call nextCall();

  /**
   * The next pieces of its list of watches that have not had their turn, but for the first few. The
   * logins that it sent ahead of them take effect.
   */
  List<Call> waitingPieces(int skipped);

  /** What its frames on this connection have shown. */
  ClientTraits traits();
}
