package io.signalbox.server.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.signalbox.contract.VersionstampFormat;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.util.OptionalLong;

/**
 * Every span of time that follows from a session's timeout T, in nanoseconds.
 *
 * <pre>
 * After a heartbeat's date           T = 4 s   30 s
 *   renewAfter                         0.3      1     a frame draws the next heartbeat
 *   COVER                              1.5      1.5   a request needs the next one
 *   safeLease                          1.8     10.5   a frame waits for the next one, if it can
 *   lease                              2.8     11.5   no frame may be sent
 *   lastChance                         2.0     19     a server that cannot renew it hangs up
 *   lifetime                           5.5     31.5   the session expires
 * After a client's last frame
 *   earlyPing                          0.7      9.4   an idle client may ping
 *   latePing                           1.6     10.3   its ping has come
 *   slowestPing                        3.0     20.3   so has that of any client
 *   stuck                              3.0     22.5   one that events keep here is sent on
 *   stuckIfQuiet                       3.0     28.5   so is one whose pings they may put off
 * After the last frame to a client
 *   lastChance                         2.0     19     the next must leave
 *   trust                              2.7     20     it gives up its locks, and moves
 * </pre>
 */
public final class Deadlines {
  public static final long COVER = ExpiryIndex.SLACK.toNanos();

  /** It leaves a third of the cover for the commit, so that a busy client seldom waits for one. */
  private static final long MAX_RENEW_AFTER = COVER * 2 / 3;

  /** The Java client sleeps for up to this long before it tries its next server. */
  private static final long TIME_TO_MOVE = MILLISECONDS.toNanos(1000);

  /** A ping comes up to this much late. kazoo's comes early, by up to twice as much. */
  private static final long PING_JITTER = MILLISECONDS.toNanos(300);

  private Deadlines() {}

  public static long timeout(int timeoutMillis) {
    return timeoutMillis * 1_000_000L;
  }

  /** A short lease is renewed sooner, or a slow reply would miss it and wait for another commit. */
  public static long renewAfter(int timeoutMillis) {
    return Math.clamp(safeLease(timeoutMillis) - COVER, COVER / 5, MAX_RENEW_AFTER);
  }

  /** A ping that is too soon to renew the lease must be answered, however short the timeout. */
  public static long safeLease(int timeoutMillis) {
    return Math.max(MAX_RENEW_AFTER, lease(timeoutMillis) - TIME_TO_MOVE);
  }

  public static long lease(int timeoutMillis) {
    return COVER + ping(timeoutMillis);
  }

  /** How far past a heartbeat's versionstamp it allows zxids. */
  public static long leaseInVersions(int timeoutMillis, VersionstampFormat versionstamps) {
    OptionalLong perSecond = versionstamps.perSecond();
    long millis = lease(timeoutMillis) / 1_000_000;
    return perSecond.isPresent() ? perSecond.getAsLong() / 1000 * millis : Long.MAX_VALUE;
  }

  public static long lifetime(int timeoutMillis) {
    return ExpiryIndex.lifetimeNanos(timeoutMillis);
  }

  /** A reply that a client takes sooner after its last frame is not counted as a sign of life. */
  public static long uncounted(int timeoutMillis) {
    return Math.min(MAX_RENEW_AFTER, timeout(timeoutMillis) / 8);
  }

  /** A client that has been silent for this long is looked at, in time to renew its lease. */
  public static long rest(int timeoutMillis) {
    return Math.max(MAX_RENEW_AFTER, safeLease(timeoutMillis) - COVER);
  }

  public static long earlyPing(int timeoutMillis) {
    return Math.max(ping(timeoutMillis) / 2, ping(timeoutMillis) - 2 * PING_JITTER);
  }

  public static long latePing(int timeoutMillis) {
    return ping(timeoutMillis) + PING_JITTER;
  }

  public static long slowestPing(int timeoutMillis) {
    return 2 * ping(timeoutMillis) + PING_JITTER;
  }

  /** It would have left by now had it been sent nothing, and still has time to move. */
  public static long stuck(int timeoutMillis) {
    return trust(timeoutMillis) + Math.max(PING_JITTER, ping(timeoutMillis) / 4);
  }

  /** The same for a client that may not ping until it has read all, which gets the most time. */
  public static long stuckIfQuiet(int timeoutMillis) {
    return Math.max(stuck(timeoutMillis), lifetime(timeoutMillis) - 3 * TIME_TO_MOVE);
  }

  public static long lastChance(int timeoutMillis) {
    return trust(timeoutMillis) - Math.min(ping(timeoutMillis) / 2, TIME_TO_MOVE);
  }

  /**
   * A client that was last heard from so long ago may have given its session up. Java does so 4T/3
   * after the last frame that it got, and goes on sending for the first half of that.
   */
  public static long patience(int timeoutMillis) {
    return trust(timeoutMillis) - ping(timeoutMillis) / 4;
  }

  public static long trust(int timeoutMillis) {
    return lifetime(timeoutMillis) - lease(timeoutMillis);
  }

  public static long ping(int timeoutMillis) {
    return timeout(timeoutMillis) / 3;
  }
}
