# A lock is taken away by giving its session to nobody

2027-01-08 · current

Since 0.5 an evicted owner is [told "expired" only once its nodes are gone](../../bugs/sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md).

## Problem

A process whose work hangs still pings, and so keeps its locks. The only cure was to delete its node. The holder was not told, so two dispatchers took the lock for theirs.

## Options

| option | fault |
|---|---|
| End the session and delete its ephemerals in one transaction, as an expiry does. | A holder whose server is paused or cut off hears nothing, and trusts its lock for two thirds of its timeout after the last frame. It is kept as `--now`. |
| Tell the client first, and delete once it has heard. | The protocol has no frame by which a client confirms anything. A refused handshake shows only that the library will soon know. |
| A flag in the session's state, which heartbeats check. | Heartbeats are blind, so that one session cannot abort a batch. Servers of 0.3 would ignore the flag. |
| Take its password away, as for a session that is owed lost events. | Its handshakes are then left unanswered until it has expired, so the client would hear of the loss only as the lock passes on. |
| **Raise its epoch, fence the old one, and store a password that nobody is told.** | Chosen. |

## Choice

`Eviction` writes what a resumption by a connection that does not exist would write, less the heartbeat. All else follows from rules that were there:

- A write under way conflicts with the state. The next finds the wrong epoch.
- A heartbeat counts only once the watermark has passed it, and the fence comes first.
- A handshake shows the wrong password, and is answered with "expired".
- The session lives until its last heartbeat is due, which is what each frame that was sent to it relied on.

No stored form is new, so it works beside servers of 0.3, and a backup carries it. The transaction depends on the state alone and not on the receipts, so a busy session cannot keep aborting it.

`--now` also marks the session as ended. The expirer would come to it only when its heartbeat is due, so each server clears it up as it logs the order.

A ban on an address needs no eviction, since its handshakes are hung up on unread. A handshake names no user, and is a heartbeat. So a banned user who was only hung up on at each login would keep the session and its locks for as long as the client kept trying, which stock clients do. Such a session is evicted.

## How we know

`EvictionTest` evicts a holder on 24 seeds while its server is paused or cut off, while it moves, and while it writes, with a fifth of all outcomes lost. The lock must pass on only after two thirds of a timeout from the holder's last frame, and no write may commit after the order. `TenantsTest` does it to stock Curator and kazoo. With `--now`, all 24 seeds fail.
Against a cluster of 0.3, kazoo reported `LOST` within 0.1 s of losing its connection, and the next holder had the lock 5.5 s later, at a timeout of 4 s.

## Left open

The simulator and `chaos` give no orders, and the history checker would take an eviction for an early expiry.
