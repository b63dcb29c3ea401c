# A waiter took a lock with the node of a session that it had given up

2027-01-09 · replaced in part by [A stalled proxy gave a Curator lock two holders](bug-a-stalled-proxy-gave-a-lock-two-holders.md)

**Found by** a model, testing the restore.

**How it showed.** Three Curator clients with T = 8 s shared an `InterProcessMutex`, and the store was down for 12 s. The holder released at `LOST`. The first waiter then held the lock with its old node, which expired 8 s later, and the second took the lock beside it.
ZooKeeper 3.9.6 does the same after a restart of 12 s (one run each).

**Cause.** Curator opens a new session once it has been `SUSPENDED` for T. Its waiter lists the queue again, and compares only names (`LockInternals`). `LeaderLatch` checks the owner, but the locks do not.
The old session lives on, since outages do not age it. With no outage, it lives for 1.5 s more.

| Option | Verdict |
|---|---|
| Let sessions age through outages. | kazoo, C and Go wait for any length of time, and would lose their locks. |
| Delete sequential ephemerals at a force, as a restore does. | It mends one trigger of three. |
| Hold every new handshake while such a session is left. | Nobody could connect for T after an outage. |
| Leave the node out of the listing. | Its owner may be a patient client that still holds the lock. |
| **Hold the listing.** | Chosen. |

**Fix.** A session is not shown a Curator node whose owner has been silent for T in real time, and since before that session began (`AbandonedPlaces`). The listing waits until the owner has spoken or the node is gone. Events and pings go on meanwhile.
Only a connection's first 5 s need the check, and the T + 5 s after an outage or a server's start. A resumption alone is no sign of life, since Curator may give up before its answer.

A server that has just started cannot date a heartbeat by its own ticks. To take all those for abandoned would stall locks for T/3 at each rolling restart. So it goes by the store's dates, which now reach back for an hour.

**Cost.** In those seconds, a connection's first listing of each such queue takes four more reads of the store, and three more for each further 256 nodes. A loop's connections share them. After an outage of over T, it waits for up to T.

**What it does not cover.** Only names with Curator's mark count, so that an operator can still list other trees while their owners are away. Curator can be set to give up sooner than T, which no server can see. In the format of 0.4 only a session's first connection is checked.

**Tests.** `AbandonedPlacesTest`, `ToldExpiredTest.evenIfItsClientHasGivenTheSessionUpMeanwhile`.
