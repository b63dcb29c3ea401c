# An early answer to a resumption

2027-01-08 · current, but its promise of 2T/3 was replaced by [An early answer to a resumption promised too little](../../bugs/sessions/bug-an-early-answer-promised-too-little.md)

Only a third attempt is answered early now: see [Settled by the reconnect](settled-by-the-reconnect.md).

**The problem.** Java and kazoo give a handshake their timeout divided by their addresses. A resumption took a fresh read and a commit, which is three syncs.
[The last entry](../../bugs/sessions/bug-many-addresses-keep-a-client-out-on-slow-disks.md) said that such a client keeps its session meanwhile, since each abandoned handshake is a heartbeat. That missed Curator,
which gives its session up after a timeout without a connection. With twenty addresses, T = 10 s and syncs of 200 ms, every Curator client of a killed server lost its session.

That entry also said that no fix could leave the rule of the lease alone. But the rule asks for *a* committed heartbeat that keeps the session alive for 2T/3 after the frame. It need not be the handshake's own.

## Options

| Option | Verdict |
|---|---|
| Advise few addresses | The guide asks for 20 or 40 servers, and users list them all. |
| Check the session in the first fresh read, and answer from there | It would repeat every check of the attach, and the password needs an epoch that the attach has not chosen yet. |
| **Answer once the attach has been sent** | Chosen. It has made every check at a fresh version, and has its epoch. Its commit goes on even if the server then freezes. |
| The same, but only on a heartbeat that is good for a whole T | That needs one of the last 1.5 s, and our bound on its age is about that loose on slow disks. |
| Answer early always | On sound disks it gains a few milliseconds, and a failed attach turns into a lost connection. So the answer first waits until 50 ms after the handshake came. |

Nothing but that answer and plain logins leaves before the commit (`EarlyWelcome`). If the attach is then refused, the server hangs up, and the next handshake is told why.
If the heartbeat is too old, all goes as before: the attach commits though its client has given up, and is the heartbeat on which the next attempt is answered.

## What made it hard

**An upper bound on an age.** The store clock gives only lower ones. But a tick that this server sent at time *s* commits above every version that anybody had seen by *s*. So a version above that tick's is no older than *s*, by any server's clock (`RecentTicks`).

**A heartbeat can be replaced by a worse one.** Our first plan was to put that bound into the expirer's own formula. But heartbeats are written blind, and one may be on its way while we read. Three cases came out of that (`ExpiryIndex.Heartbeat.nanosAssured`):

- A date is a tick plus an offset. After a slow tick, the next heartbeat's date can count for less than this one's. It never names an earlier tick, so we go by the tick and drop the offset.
- An attach's heartbeat is replaced only by one that was sent after it committed, so all of it counts. That matters, since it is what a second attempt rests on.
- The heartbeat of a handshake that was abandoned before its attach can be replaced by any. It does not count. A handshake's date is now marked, by a field that the format already had.

**One password for two connections.** The epoch is a read version, and on slow disks that stands still for a whole sync. A client could be told an epoch's password by an attach that never commits, and get the same epoch at its next attempt.
A handshake that it had abandoned in between would then pass for the newest, and its old write could land. A handshake that shows the password which it is about to be given is now hung up on.

**A ping no longer showed what it used to.** Our first version let an old write land, and neither 700 seeds nor the real clients found that. Rereading `WriteGate` did. It takes a ping for proof that its connection was the newest when it attached.
After an early answer, a client can ping, write and move on while the attach is still under way. If the next connection read at the same version, the first one's retry did not count as overtaken, took the session back, and had its gate open.
An attach that has been answered now gives up if the session's epoch changes at all, even by an attempt of its own whose outcome was unknown. The test failed at 4 of 20 phases of the sync.

**kazoo gives a login no longer than a handshake.** Reading its source showed that. With `auth_data` it would have connected and timed out in turn. So plain logins are answered early too, on the same heartbeat.

## Measured

Three store nodes and two servers as processes, on three cores of a machine with a load of 160 to 250. Each client lists each server ten times, and has T = 10 s and an ephemeral. Each row is one run, judged 28 s after the fault.

| Version, syncs, fault | Curator 5.9: moved, lost its session | kazoo 2.8: moved, back | kazoo with a login: moved, back |
|---|---|---|---|
| 0.3, 200 ms, kill | 18, 18 | 7, 0 | 9, 0 |
| Now, 200 ms, kill | 17, 0 | 12, 12 | 9, 9 |
| Now, 500 ms, kill | 14, 0 | 11, 11 | 8, 8 |
| Now, 200 ms, pause | 16, 0 | 10, 10 | 7, 7 |

The kill and the pause at 200 ms were run again after the last fix, and lost none of 25 Curator and 42 kazoo clients that moved. No client was suspended a second time. With T = 6 s and syncs of 500 ms, a handshake's share is less than the one sync that its read may take. There 9 of 33 Curator clients still lost their sessions, where under 0.3 all 17 did.
None of 80 kazoo clients did, though most were suspended again later. Under 0.3 two of 40 lost theirs, and none of those that moved was back.
The tests in virtual time are `EarlyWelcomeTest`.

## What it costs, and what is left

- The answer to a resumption now promises 2T/3, like an event, where it promised T. The history checker was changed to match. Any request or ping that is answered still promises T.
- A new session needs its commit, and so does a SASL login. Both must still fit three syncs, or two, into a share of the timeout.
- If an answered attach is tried again at a later version, its client holds an outdated password. Should it move again before any reply, its first write waits for a ping.
