package io.signalbox.layer.auth;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.ToIntBiFunction;

/**
 * On whose behalf some operations run, for one attempt at them. It remembers what each ACL grants
 * it, since a multi may meet one long list thousands of times.
 */
public final class Caller {
  private final long session;
  private final Credentials credentials;

  /** Null until it meets an ACL that is not open. */
  private Map<byte[], Integer> granted;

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

  /** The bits of its {@link Permission}s under an encoded ACL, as the judge finds them. */
  public int granted(byte[] acl, ToIntBiFunction<byte[], Credentials> judge) {
    granted = granted == null ? new IdentityHashMap<>(2) : granted;
    return granted.computeIfAbsent(acl, _ -> judge.applyAsInt(acl, credentials));
  }
}
