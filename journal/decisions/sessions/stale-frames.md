# Stale frames and abandoned handshakes

2027-01-05 · current

Since 0.5 the hang-up goes by [each session's own deadline](../../bugs/sessions/bug-a-server-kept-clients-that-it-could-not-keep-alive.md).

## Problem

A heartbeat counts from its commit. An independent check of `c05ab9a` paused a server for nearly the timeout, with a dead client's last ping in its
socket. The lock lasted 59.7 s with a timeout of 30, where ZooKeeper's lasted 30.2. Our own checker had excused this: it let any
pause or cut hold up a heartbeat until it ended.

The same check let a handshake, with a write behind it, wait at a server that was cut off. The client moved on and wrote again. After the
heal the old handshake took the session, and the old write undid the new.

## Options

| option | why, or why not |
|---|---|
| Date each heartbeat by its frame | A late one would overwrite a newer one, and expire a live session. Preventing that needs a conflict for each session, by which any client could abort a whole batch. Nor does a paused server know the date. |
| Hang up on everybody after an absence | Simple, but a two-second pause would tell every Curator client that its leadership is in doubt. |
| Hang up on those whose frame is stale | We built this first. An existing test of a three-second pause rightly expects its clients to go on. |
| **Hold the reply until the client speaks again, and hang up after 5 s** | A busy client hardly notices, and neither does one with a short timeout. |

For the handshake, the only complete cure is to run no request that was sent before the answer. Hanging up on such requests
would keep a Netty client that retries eagerly from ever connecting. Answering them with `CONNECTIONLOSS` on a live connection would,
by our reading of Curator, leave it suspended with no reconnect to end that. We built neither.

## Choice

Each loop hears from the store ten times a second. A gap of two seconds is an absence, whether the cause was a pause, a hung thread or a cut.
Frames from then, and from just after, are stale, unless the shared clock shows that sessions did not age meanwhile. So an outage of the
whole store holds nothing back.

A heartbeat that has already left cannot be recalled. It now conflicts on one key of its server's, which the others write when they have
missed its tick for 1.5 s. No client can write that key.

A session's epoch is now the version at which its connection got it, where it used to be a count. That lets a server compare it with the time
at which a handshake came, and with the last zxid that the handshake has seen. [The guide](../../../server/keeping-the-promises.md#abandoned-handshakes) has the rules
and the two gaps that remain.

The checker now makes no allowance for a server that is paused or cut off from the store. Of the 38 first cases of `AbsenceTest`, 25 failed before the change.

On real processes (`af1db91`, one run each, a timeout of 30 s) a server was paused, and then cut off, for 26 s with a dead client's last ping. The lock went under
29 s after that ping, which was never counted. A handshake with a write behind it waited 10 s at such a server, and was closed with no effect.

## Wrong guesses

- We first dropped the write behind a suspect handshake only if the session's *current* connection had written. That made the rule fire only once, with
  no new state. The simulator's new impatient client broke it in 2 seeds of 600: the client had moved again since its last write. The
  session's state now records that a connection was turned away.
- The test rig ran a server's timekeeper on a clock with another origin than its other loops, which no real process does. Nothing had compared the two before.
- We expected the stricter checker to make the simulator catch the old behaviour. In 500 seeds it did not, even with a fault that has clients die at a paused
  server. We think that is because its timeouts are 6 s at most, which leaves little room to be 5 s late. The planted defect therefore names a scripted test, as does that of [the slow clock](expiry-clock.md).
