# An event need not wait for a ping, unless its client owns an ephemeral

2027-01-10 · current

## Problem

A client trusts its locks for 2T/3 after any frame, where T is its timeout. So [no frame left](../../bugs/sessions/bug-a-late-answer-leaves-no-time-to-move.md) once the last heartbeat was over T/3 + 0.5 s old, and we took it that every client pings by then.
A model that read other clients' sources found that Rust's ping after 2T/3. With their pings an event came 8 s late at T = 30 s, with no fault. kazoo 2.8 and Node.js put their ping off at each frame that they get, so one event could delay the next by 7 s. ZooKeeper takes under 10 ms.

That wait protects a lock. A session that owns no ephemeral has none to protect.

## Options

| option | fault |
|---|---|
| Send such a session its events without a lease. | kazoo and Node.js never ping while events come, so a stream would expire them. The pause was what made them ping. And a lease also ends in versions, which is how a store that has gone back is noticed. |
| Do so until 2T/3 after its last frame, and then pause. | Their ping then comes with about a second left, and a stream still stalls for T/3. |
| Renew the lease for every event that the client's machine takes. | A paused client with a persistent watch on a busy node would keep its session until its socket is full, and behind a proxy for longer. |
| **The same, but only until the client has missed a ping.** | Chosen. |

## Choice

When an event is held and no heartbeat is on its way, the server reads whether the session owns an ephemeral, once for each `ClientSilence`. If not, the time at which its machine last took a frame counts as a sign of life, as [a reply's does](../../bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md).
The event then waits for one read and one commit. Every frame still leaves under a lease, so *no-early-expiry* is as it was. An ephemeral create comes in a frame of the client's own, so no lock rests on a heartbeat that its client did not earn.

A ping is missed after 2T/3 + 0.3 s. That counts from the client's last frame if it has a persistent watch, which neither kazoo 2.8 nor Node.js has. Otherwise it counts from the last frame either way. Each event then spends a watch, so no stream is endless.
A client with a persistent watch that does put its pings off gets the old pause, and lives.

We ran real listeners with T = 9 s for 40 s each, with one-shot watches that fired in turn. These are the worst delays, in one run each on a crowded machine. Nobody expired or was disconnected.

| listener | events apart | 0.5 | now | now, with an ephemeral |
|---|---|---|---|---|
| kazoo 2.8 | 0.2 s | 2.85 s | 0.04 s | 2.75 s |
| kazoo 2.8 | 2.3 s | 0.65 s | 0.04 s | 0.69 s |
| Node.js | 0.2 s | 3.23 s | 0.04 s | 2.81 s |
| Node.js | 2.3 s | 0.77 s | 0.03 s | 0.71 s |

An earlier run, beside four other clusters on four cores, had 0.26 to 1.16 s in the fourth column. With pings like Rust's, the event that had come 8 s late came after 0.11 s in that run.

## What it costs

- A client that owns nothing, and is paused or dead, may keep its session for 2T/3 longer. A paused one keeps it for as long as its one-shot watches go on firing.
- An owner's events wait as before. That includes a lock's waiter, whose place in the queue is an ephemeral. The guide now says so among what a client must do.

**Tests.** `QuietListenerTest`. `DrainTest.anEventForASilentClientHoldsNobodyUpAndIsNotLost` needs an event that is held, so its client now owns an ephemeral.
