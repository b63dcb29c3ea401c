package io.signalbox.layer.session;

import io.signalbox.layer.access.Work;
import io.signalbox.layer.data.Expiry.Heartbeat;
import io.signalbox.layer.data.Gate;
import io.signalbox.layer.data.SessionState;
import io.signalbox.layer.data.Tables;
import io.signalbox.layer.tree.Draft;
import io.signalbox.runtime.Loop;
import java.security.MessageDigest;
import java.util.function.BooleanSupplier;

/**
 * Gives a session, new or old, to a connection. It raises the session's epoch, so whatever an
 * earlier connection still has in flight either has committed by now or never will.
 */
final class Attach implements Work {
  record Claim(
      long session,
      byte[] password,
      int timeoutMillis,
      int feed,
      boolean isNew,
      long lastZxidSeen) {}

  interface Listener {
    /** An attach is a heartbeat, and this one was sent no sooner than {@code beatNanos}. */
    void attached(long epoch, long beatNanos, long received, long version);

    /** The session has ended, or never was, or has another password. This is never a guess. */
    void refused();

    /** The store is being loaded, so the session may be yet to come. */
    void shutOut();
  }

  private final Loop loop;
  private final Claim claim;
  private final long freshVersion;
  private final BooleanSupplier wanted;
  private final Listener listener;
  private boolean shut;
  private boolean granted;
  private long epoch;
  private long beatNanos;
  private long received;

  Attach(Loop loop, Claim claim, long freshVersion, BooleanSupplier wanted, Listener listener) {
    this.loop = loop;
    this.claim = claim;
    this.freshVersion = freshVersion;
    this.wanted = wanted;
    this.listener = listener;
  }

  /** A refusal commits nothing, so nothing checks it: it must rest on a fresh version. */
  @Override
  public long minVersion() {
    return freshVersion;
  }

  @Override
  public boolean isWanted() {
    return wanted.getAsBoolean();
  }

  @Override
  public void prefetch(Draft draft) {
    draft.snapshot().want(draft.tables().sessions().state(claim.session));
    draft.snapshot().want(draft.tables().expiry().heartbeat(claim.session));
    draft.snapshot().want(draft.tables().gate().state());
  }

  @Override
  public void apply(Draft draft) {
    Tables tables = draft.tables();
    SessionState state = draft.snapshot().get(tables.sessions().state(claim.session));
    Gate.State gate = draft.snapshot().get(tables.gate().state());
    shut = gate.isShut();
    boolean resumes =
        state.live()
            && MessageDigest.isEqual(state.password(), claim.password)
            && !gate.hasLostWhatWasSeen(state, claim.lastZxidSeen);
    // A client that has hung up may be on another server by now, and must not be taken from it.
    granted = !shut && isWanted() && (resumes || (claim.isNew && state == SessionState.NONE));
    if (granted) {
      epoch = state.epoch() + 1;
      beatNanos = loop.nowNanos();
      received = claim.isNew ? freshVersion : claim.lastZxidSeen;
      for (Heartbeat last : draft.snapshot().get(tables.expiry().heartbeat(claim.session))) {
        received = Math.max(received, last.received());
      }
      var attached = new SessionState(true, epoch, claim.timeoutMillis, claim.feed, claim.password);
      tables.gate().dependOn(draft.effects());
      tables.sessions().dependOnEntry(claim.session, draft.effects());
      tables.sessions().write(claim.session, attached, draft.effects());
      tables.expiry().beat(claim.session, claim.timeoutMillis, received, draft.effects());
      if (resumes) {
        tables.feeds().fence(claim.session, state, draft.effects());
      }
    }
  }

  @Override
  public void shrink() {
    throw new IllegalStateException("an attach is always small");
  }

  @Override
  public void done(long version) {
    if (!isWanted()) {
      return;
    }
    if (granted) {
      listener.attached(epoch, beatNanos, received, version);
    } else if (shut) {
      listener.shutOut();
    } else {
      listener.refused();
    }
  }
}
