package io.signalbox.server.schema.sessions;

import io.signalbox.server.schema.keys.Hashes;

/**
 * A session's record in the store.
 *
 * @param live turns false once, and for good, when the session is closed or expires
 * @param epoch is the version at which the last connection got the session, which fences all the
 *     earlier ones
 * @param feed that of the loop which holds that connection
 * @param password one or two, as {@link Passwords} keeps them
 * @param origin a hash of the host from which the last connection came, or zero
 * @param firstEpoch that of its first connection, or zero if it was loaded without its watches or
 *     is older than format 0.5. See also {@link ImportLock.State#BEFORE_A_MOVE}
 */
public record SessionState(
    boolean live,
    long epoch,
    int timeoutMillis,
    int feed,
    byte[] password,
    int origin,
    long firstEpoch) {
  /** The state of a session that never was, or of which nothing is left. */
  public static final SessionState NONE = new SessionState(false, 0, 0, 0, new byte[0]);

  public SessionState(boolean live, long epoch, int timeoutMillis, int feed, byte[] password) {
    this(live, epoch, timeoutMillis, feed, password, 0, 0);
  }

  /** It needs the format of 0.3. */
  public SessionState from(String host) {
    return new SessionState(
        live, epoch, timeoutMillis, feed, password, (int) Hashes.of(host), firstEpoch);
  }

  /** Any but zero needs the format of 0.5. */
  public SessionState begunAt(long itsFirstEpoch) {
    return new SessionState(live, epoch, timeoutMillis, feed, password, origin, itsFirstEpoch);
  }

  public SessionState inEpoch(long itsEpoch) {
    return new SessionState(live, itsEpoch, timeoutMillis, feed, password, origin, firstEpoch);
  }

  /** Whether the connection that was given this epoch may still act for the session. */
  public boolean admits(long connectionEpoch) {
    return live && epoch == connectionEpoch;
  }

  /** No handshake can resume it then, so it lives only until it expires. */
  public SessionState withPasswordWithheld() {
    return new SessionState(
        live, epoch, timeoutMillis, feed, Passwords.withheld(password), origin, firstEpoch);
  }

  public SessionState withoutOldPassword() {
    return new SessionState(
        live, epoch, timeoutMillis, feed, Passwords.current(password), origin, firstEpoch);
  }

  /** Whether a planned move or promotion has brought it here, with its watches. */
  public boolean wasMoved() {
    return firstEpoch == ImportLock.State.BEFORE_A_MOVE;
  }

  public boolean canBeResumed() {
    return live && password.length > 0;
  }

  /** Whether it has ended, or has been taken from its client and is left to expire. */
  public boolean isEnding() {
    return !canBeResumed() || Passwords.isWithheld(password);
  }

  public SessionState ended() {
    return new SessionState(false, epoch, timeoutMillis, feed, password);
  }
}
