# A backup of one version, when no version lasts

**The problem.** A version can be read for 5 s, on our store and on FoundationDB. Reading 3 million
nodes took 12 s at best, and 50 s on a crowded machine. A backup that mixes versions can hold half of a
multi, or a child without its parent.

| option | why not |
|---|---|
| Pin a version, as a checkpoint does. | Easy in our store, but FoundationDB cannot, and a backup must move data between the two. |
| Read faster, within 5 s. | It works until the tree grows or the machine is busy, and then never again. |
| Stop writes meanwhile. | Not "while serving". |
| Scan until no Stat has changed. | Under load no two scans agree, and a delete leaves no Stat. |
| Writers save each node's old value. | They do not know it. A set depends on no earlier data, and counters change by atomic add: that is what makes [hot keys](hot-keys.md) fast. |
| Writers log their mutations, as FoundationDB's own backup does. | It always finishes. But it doubles the bytes of every write, and replaying raw keys and stamps means a second implementation of the store's mutations. |
| Writers log names; the backup tails them, and reads each node at the version just before. | It reads each changed node once, but must never fall 5 s behind. One recovery of FoundationDB ends it. |
| **Writers log names; the backup reads those nodes again, in rounds.** | Chosen. |

None of the others was built.

**How it goes.** The backup sets a key. Every transaction that changes a node or a session reads that
key and conflicts on it, and while it is there adds one stamped key that names what changed: the
*trail*. The backup copies everything, at whatever versions come. Then it takes a fresh version, and
reads again all that the trail names up to it. If that fits in the version's 5 s, the copy is true of
that version, since all else has not changed. If not, it goes round again, with only the last round's
changes to read. A stall costs a round, not the backup.

The last copy of each item is not known until the end, so items wait in an unnamed file, and a second
pass writes each once. Memory holds only the names that changed.

**What it costs.** With no backup, one read of an absent key, in the batch that the transaction reads
anyway, and one conflict key. Starting and stopping each abort the writes in flight, once. The lease is
a second key for that reason: renewing the first would abort them every second. If the backup dies,
the servers see its lease age, and remove the trail.

**Its limit.** Each round is shorter than the last by the ratio of nodes changed to nodes read. The
reader is one thread, and read 245,000 nodes a second. At the target, 150,000 writes a second should
change fewer distinct nodes than that, so rounds should still shrink, but **that is an estimate**: the
most that we ran it under is below. After 20 rounds it gives up and says why. More reading threads
would be the cure.

**Measured**, with 3 million nodes of `fleet` (a file of 1.2 GB), on 14 cores that other work kept full:

| load | copy | rounds | in all | write p99, without and with |
|---|---|---|---|---|
| none | 12 s | one, empty | 19 s | |
| 15,000 writes a second | 26 s | one: 266,000 items in 3 s | 38 s | about 90 and 170 ms |
| 8,000, with nine threads waiting for each core | 50 s | one: 282,000 items in 5 s | 82 s | seconds, either way |

The first and last rows are from before the pacing below. The idle cost was measured only
[with that of the other features](what-the-features-cost.md).

**A wrong guess: a fixed 3,000 reads in flight.** That is 12 ms of our store's time. A small FoundationDB
read 10,000 to 20,000 nodes a second, so clients' reads queued behind ours, and 1,000 writes a second
went to a p99 of over 10 s. Now the backup keeps from one batch to twelve in flight, fewer whenever one
takes over 25 ms; each round doubles the least. With that, 400,000 nodes took 23 s there, and the p99
went from 25 to 110 ms. That is a smaller tree on a calmer machine, so not a clean comparison: in one more
run with pacing, on starved cores, the load was failing before the copy began, and recovered only near
its end.

**Evidence.** `BackupTest` freezes the backup for longer than a version in each stage, under multis
that span the tree, and then demands exactly the multis up to its zxid. `BackupAndRestoreTest` does the
like with real processes and transfers between a thousand accounts. Taking out the conflict key, the
sessions' notes or the test for "one version" makes them fail.

**What went wrong.** The trail rests on every writer taking notes, and within minutes a merge dropped
the two lines that do it for sessions. That is why the note is taken inside `Nodes.write` and
`Sessions.write`, not by their callers, and why sessions have a test of their own.

**The file** holds nodes and sessions, not keys, so it outlives a change of layout or of store. Each
block's checksum covers all the blocks before it. The test flips every bit and cuts at every length.
