package io.signalbox.layer.session;

import io.signalbox.contract.Outcome;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.access.Reader;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Expiry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps all of one loop's busy sessions alive with one heartbeat. It is a loop's and not a
 * server's, because a loop that is stuck must stop vouching.
 *
 * <p>Each beat is one transaction, which also enrols and drops sessions, and conflicts with any
 * earlier one that is still on its way. A session that falls quiet is dropped in the very beat that
 * would otherwise vouch for it.
 */
final class Roster {
  private static final Duration TICK = Duration.ofMillis(200);

  /** A busy session's cleanup comes this much later, out of the five seconds that are promised. */
  private static final Duration MAX_QUIET = Duration.ofMillis(1500);

  /** One that is dropped only after this long must not get a new heartbeat as it goes. */
  private static final Duration OVERDUE = Duration.ofMillis(2000);

  /** Keeps a beat under 200 kB. The rest wait for the next, on their own heartbeats. */
  private static final int MAX_JOINS = 2000;

  /** Keeps a beat that drops everybody to a few MB. */
  private static final int MAX_MEMBERS = 30_000;

  private enum Standing {
    JOINING,
    MEMBER,
    LEAVING
  }

  private record Seen(long version, long lastStamp) {}

  private final Access access;
  private final Expiry expiry;
  private final long id;
  private final Map<Lease, Standing> leases = new LinkedHashMap<>();

  Roster(Access access, long id) {
    this.access = access;
    this.expiry = access.tables().expiry();
    this.id = id;
  }

  void enrol(Lease lease) {
    if (leases.isEmpty()) {
      access.loop().schedule(TICK, this::look);
    }
    if (leases.size() < MAX_MEMBERS) {
      leases.putIfAbsent(lease, Standing.JOINING);
    }
  }

  private void look() {
    var stamp = expiry.rosterStamp(id);
    access
        .reader()
        .read(Reader.FRESH, () -> true, at -> new Seen(at.version(), at.get(stamp)), this::beat);
  }

  private void beat(Seen seen) {
    long nowNanos = access.loop().nowNanos();
    Effects effects = new Effects();
    expiry.dependOnRoster(id, effects);
    expiry.beatRoster(id, effects);
    List<Lease> joining = new ArrayList<>();
    for (Map.Entry<Lease, Standing> entry : leases.entrySet()) {
      Lease lease = entry.getKey();
      long quietNanos = nowNanos - lease.heardNanos();
      Standing standing = entry.getValue();
      if (standing == Standing.LEAVING || !lease.isWanted() || quietNanos > MAX_QUIET.toNanos()) {
        entry.setValue(Standing.LEAVING);
        if (quietNanos > OVERDUE.toNanos()) {
          expiry.leaveAsOf(seen.lastStamp, lease.place(), effects);
        } else {
          expiry.leave(lease.place(), effects);
        }
      } else if (standing != Standing.MEMBER && joining.size() < MAX_JOINS) {
        joining.add(lease);
        expiry.join(id, lease.place(), effects);
      }
    }
    access
        .store()
        .commit(
            effects.toTransaction(seen.version, 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed) {
                joining.forEach(lease -> leases.put(lease, Standing.MEMBER));
                vouch(nowNanos);
              } else {
                look();
              }
            });
  }

  private void vouch(long sentNanos) {
    leases.values().removeIf(standing -> standing == Standing.LEAVING);
    long nowNanos = access.loop().nowNanos();
    leases.forEach(
        (lease, standing) -> {
          // Under a lease that still holds, the beat cannot have come after the expiry.
          if (standing == Standing.MEMBER && lease.allowsFrameAt(nowNanos)) {
            lease.extend(sentNanos);
          }
        });
    if (!leases.isEmpty()) {
      access.loop().schedule(TICK, this::look);
    }
  }
}
