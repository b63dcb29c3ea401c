# A backup of one version, when no version lasts

2027-01-04 · current

## Problem

A backup must show one moment, while the service goes on serving. One that mixes versions can hold half of a multi, or a
child without its parent. But a version can be read for only 5 s, on our store and on FoundationDB. Reading 3 million
nodes took 12 s at best, and 50 s on a crowded machine.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Pin a version, as a checkpoint does. | That is easy in our store, but FoundationDB cannot, and a backup must move data between the two. |
| Read faster, within 5 s. | It works until the tree grows or the machine is busy, and then never again. |
| Stop writes meanwhile. | That is not serving. |
| Scan until no Stat has changed. | Under load no two scans agree, and a delete leaves no Stat. |
| Writers save each node's old value. | They do not know it. A set depends on no earlier data, and counters change by atomic add, which is what makes [hot keys](../requests/hot-keys.md) fast. |
| Writers log their mutations, as FoundationDB's own backup does. | It always finishes. But it doubles the bytes of every write, and replaying raw keys and versionstamps means a second implementation of the store's mutations. |
| Writers log names. The backup follows that log, and reads each node at the version just before. | It reads each changed node once, but must never fall 5 s behind. One recovery of FoundationDB ends it. |
| **Writers log names, and the backup reads those nodes again, in rounds.** | We chose it. |

## Choice

The backup sets a key. Every transaction that changes a node or a session reads that key and conflicts on it. While the
key is there, the transaction also adds the names of what it changed to a *change log* (`BackupChangeLog`). The backup copies
everything, at whatever versions come. Then it takes a fresh version, and reads again all that the change log names up
to it. If that fits in the version's 5 s, the copy is true of that version, since nothing else has changed. If not, it
goes round again, with only the last round's changes to read. So a stall costs a round, and not the backup.

The last copy of each item is not known until the end, so items wait in an unnamed file, and a second
pass writes each once. Memory holds only the names that changed.

The file holds nodes and sessions, and not keys, so it outlives a change of layout or of store. Each block's checksum
covers all the blocks before it. Its test flips every bit and cuts the file at every length.

### What it costs

With no backup running, a transaction reads one absent key, in the batch that it reads anyway, and has one more conflict
key. Starting and stopping a backup each abort the writes in flight, once. The backup's lease is a second key for that
reason: renewing the first would abort them every second. If the backup dies, the servers see its lease age, and remove
the change log.

We measured it with the main job's 3 million nodes, which make a file of 1.2 GB, on 14 cores that other work kept full:

| load | copy | rounds | in all | write p99, without and with |
|---|---|---|---|---|
| none | 12 s | one, empty | 19 s | |
| 15,000 writes a second | 26 s | one: 266,000 items in 3 s | 38 s | about 90 and 170 ms |
| 8,000, with nine threads waiting for each core | 50 s | one: 282,000 items in 5 s | 82 s | seconds, either way |

The first and last rows are from before the pacing below. The idle cost was measured only
[with that of the other features](../../measurements/what-the-features-cost.md).

Each round is shorter than the last by the ratio of nodes changed to nodes read. The reader is one thread, and read
245,000 nodes a second. At the target, 150,000 writes a second should change fewer distinct nodes than that, so rounds
should still shrink. But **that is an estimate**, and the table has the most that we ran it under. After 20 rounds it
gives up and says why. More reading threads would be the cure.

### Evidence

`BackupTest` freezes the backup for longer than a version in each stage, under multis that span the tree, and then
demands exactly the multis up to its zxid. `BackupAndRestoreTest` does the like with real processes and transfers
between a thousand accounts. They fail if we take out the conflict key, the logging of sessions, or the test for "one
version".

## Wrong guesses

**That a fixed 3,000 reads in flight would do.** That is 12 ms of our store's time. But a small FoundationDB read 10,000
to 20,000 nodes a second, so clients' reads queued behind ours, and 1,000 writes a second went to a p99 of over 10 s.
Now the backup keeps from one batch to twelve in flight, and fewer whenever one takes over 25 ms; each round doubles the
least. With that, 400,000 nodes took 23 s there, and the p99 went from 25 to 110 ms. That is a smaller tree on a calmer
machine, so it is not a clean comparison. In one more run with this pacing, on starved cores, the load was failing
before the copy began, and recovered only near its end.

**That every writer would remember to log its names.** Within minutes a merge dropped the two lines that do it for
sessions. That is why the logging is inside `Nodes.write` and `Sessions.write`, and not in their callers, and why
sessions have a test of their own.
