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
 * what each ACL grants it, since a multi may meet one long list thousands of times.
 */
public final class Caller {
  /** The {@link #effort} that one step may take: 64 of the longest ACLs, or some 0.1 s. */
  public static final long MAX_EFFORT = 4 << 20;

  /** To compare an entry with this many ids costs about as much as to read it. */
  private static final int IDS_A_PASS = 16;

  private final long session;
  private final Credentials credentials;

  /** Both are null until it meets an ACL that is not open. Many nodes have equal ones. */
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
                      effort +=
                          (long) acl.length * Math.ceilDiv(credentials.ids().size(), IDS_A_PASS);
                      return judge.applyAsInt(acl, credentials);
                    }));
  }

  /** Counts other work that its rights took, in the same unit. */
  public void addEffort(long more) {
    effort += more;
  }

  /** About how many bytes of different ACLs it has been checked against. */
  public long effort() {
    return effort;
  }
}
