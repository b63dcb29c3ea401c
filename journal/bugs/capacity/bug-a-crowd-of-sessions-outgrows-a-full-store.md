# A crowd of sessions outgrows a full store

2027-01-10 · current

**The question.** [The bound on ephemerals](bug-ephemerals-outgrew-a-full-store.md) spares each session's first two, and no session is refused. Can those alone exhaust a store node?

**They can.** A model filled three store nodes with `store.memory=128m`, whose mark is 70 MB, and then opened sessions that stayed. Each column is one run on real processes, on a crowded machine.

| Sessions | Data over the mark, with two ephemerals of 450 bytes each | With none |
|---|---|---|
| 0 | 1.02 | 1.02 |
| 4,000 | 1.15 | 1.03 |
| 8,000 | 1.25 | 1.06 |
| 12,000 | 1.37 | 1.07 |
| 16,000 | 1.48 | |
| A node that was wiped at the end | It had copied 91 of 99 MB after 34 s, and was not back. | It was back in 3 s. |

The growth is linear, at 2.1 kB a session, of which the session itself takes about 350 bytes. No session was refused, and every ephemeral was made, if need be at a later try.
At 1.43 times the mark the pages have all that `store.memory` allows them, and nothing stops there. No node died in our run, because no cgroup held it to that figure. We did not try one.

So a store node has room for about 90,000 such sessions for each GB of `store.memory` before it cannot be repaired, if the store is just at its mark. If events have already taken it to the second mark, that is 40,000.
The servers' own limit on connections is no bound, since a session outlasts its connection by its timeout.

## Options

| Option | Verdict |
|---|---|
| Refuse new sessions past the second mark. | The operator needs one to delete anything, and a fast flood reaches that mark in a second. |
| Take a fixed number of sessions past it, as for ephemerals. | A number that saves a store of 128 MB would turn a fleet of 60,000 away from one of 24 GB, which has room for a million. That is the likelier case, and the worse harm. |
| Take them at a fixed rate. | That only takes longer, and the operator waits in the same queue. |
| Drop the two assured ephemerals. | That helps sixfold, but a new session could take no lock, however much room is left. |
| Scale the bound by the sampled size of the tree. | A store can be full of events, with a small tree. Nor does anything count the sessions that have no connection. |
| **A third mark, a little below what a repair may copy, past which the store refuses new sessions and assured ephemerals.** | Only the store knows its room, so this is the fix. |

## The third mark

At 1.3 times its mark the store refuses a transaction that is a *last resort*: one that opens a session, or makes an ephemeral. On FoundationDB that is at a fifth of the reserve. A client is hung up on, and tries again. Sessions can still be resumed, and locks released.

We had expected three more things, and needed none. The leader already knows each node's bytes. The flag is a spare bit that nodes of 0.5 pass over, so there is no new format. And the operator needs no session, since `signalbox tree rm` works on the store.

At first only the leader's log said so, and [`status` said just that the store was full](../../experiments/racing-a-few-clients.md). It and the console now warn of it, and say what to do. They run the leader's own rule on the bytes and marks that the nodes report, so nothing new is sent.
A flag in the leader's report would have needed a new format. A node that has yet to tell its mark is left out, where the leader guesses one. On FoundationDB, `status` shows nothing of the store.

## Deletes of watched nodes

These [could add half to a store](../../experiments/testing-the-servers-of-0.6.md#deletes-of-watched-nodes-can-overfill-a-store) with paths of 8 kB. The subscribers keep the group's name, so the delete frees no copy of the path, and its event adds one.

| Option | Verdict |
|---|---|
| Count exactly at the second mark. | Any stranger's watch would keep such a node there, and [every delete is to be taken](../sessions/bug-an-overfull-store-kept-locks.md) for as long as that is safe. |
| Let the delete drop the subscribers. | Their servers would go on trusting the subscriptions, and lose events. |
| List the subscribers of long paths apart, as 0.5 did. | The room would be paid in advance, which is the cleanest. But every reader and the migration would need a layout for each path. Not built. |
| **Count the path as kept, and make the delete a last resort if it then leaves more than it frees.** | Chosen. Past the third mark it fails until the watchers have gone, or events have been trimmed. |

No lock waits for that, since an ephemeral frees a second copy of its path. We left the 200 bytes at which a node is rated, though it takes some 80 less by now. They pay for the event's own header and its two ACLs, and without them a small node under an ACL of a few entries could not be deleted.
So deletes of short paths can still add up to about 200 bytes each for some minutes, by our arithmetic.

**The tests.** `CrowdedFullStoreTest`, `FullStoreTest.aLastResortStopsAtAThirdMark`, and `OverfullStoreTest`. [No delete is refused any more](bug-a-full-store-refused-deletes.md).
