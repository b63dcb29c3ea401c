package io.signalbox.server.auth;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The identity against which ACLs are checked, during one attempt at some operations. It remembers
 * what each long ACL grants it, since a multi may meet one long list thousands of times.
 */
public final class Caller {
  /** The {@link #effort} that one step may take: 64 of the longest ACLs, or some 0.1 s. */
  public static final long MAX_EFFORT = 4 << 20;

  /** What it takes to build a child's path and look it up. */
  public static final int EFFORT_OF_A_NAME = 16;

  /** To compare an entry with this many ids costs about as much as to read it. */
  private static final int IDS_A_PASS = 16;

  /** An ACL that takes no more is judged sooner than it is looked up, and is not counted. */
  private static final int MAX_TRIFLING_EFFORT = 256;

  private final long session;
  private final Credentials credentials;

  /** Both are null until it meets a long ACL. Many nodes have equal ones. */
  private @Nullable IdentityHashMap<byte[], Integer> grantedBySame;

  private @Nullable Map<ByteBuffer, Integer> grantedByEqual;
  private long effort;

  public Caller(long session, Credentials credentials) {
    this.session = session;
    this.credentials = credentials;
  }

  public long session() {
    return session;
  }

  public Credentials credentials() {
    return credentials;
  }

  /** The bits of its {@link Permission}s under an encoded ACL, as the given function finds them. */
  public int granted(byte[] acl, ToIntBiFunction<byte[], Credentials> judge) {
    long more = (long) acl.length * Math.ceilDiv(credentials.count(), IDS_A_PASS);
    if (Math.max(more, acl.length) <= MAX_TRIFLING_EFFORT) {
      return judge.applyAsInt(acl, credentials);
    }
    if (grantedBySame == null) {
      grantedBySame = new IdentityHashMap<>(2);
      grantedByEqual = new HashMap<>(2);
    }
    return grantedBySame.computeIfAbsent(
        acl,
        _ ->
            requireNonNull(grantedByEqual)
                .computeIfAbsent(
                    ByteBuffer.wrap(acl),
                    _ -> {
                      effort += more;
                      return judge.applyAsInt(acl, credentials);
                    }));
  }

  /** Counts other work that it has caused, in the same unit. */
  public void addEffort(long more) {
    effort += more;
  }

  /** About how many bytes of different ACLs it has been checked against. */
  public long effort() {
    return effort;
  }
}
