# A stream of changes

2027-01-08 · current

## Problem

A `deleteall` on the wrong subtree lost everything since the last backup. Our runbook for it took a scratch cluster and a script, which reset versions and counters.
To undo it we need every committed change in order, with its values and its author. That must cost nothing while it is off, and a dead reader must not fill the store.

## Where the changes come from

Only the chosen options in this entry were built. The others were reasoned through.

| Option | Verdict |
|---|---|
| The backup's change log, with each named node read again. | It has no author, and loses a value that is replaced before it is read. |
| The built-in store's own log. | It has only each transaction's last state of a node, and FoundationDB has no such log for us. |
| A recursive watch on `/`. | It has no values and no changes of ACL, and is bound by ACLs. |
| **Each transaction appends its changes to one of 16 logs.** | Chosen. That is one entry and one add for a transaction, however many requests it has. |

A tail may follow only one log that is not broadcast, so the reader scans the 16 at one version, five times a second, and merges them.
Writers learn the mode from their tail's markers. A change of mode must abort those under way, and does so by adding zero to the key on which they depend for backups. So `CostTest`'s table did not change.

A set that names no version does not know the version that it makes. The stream therefore has no versions or counters, and a reader counts them from a base.
We first overlooked that 8 MiB of data fit a transaction only once. To refuse such a write would let the archive break an application. It is recorded without its data, which the reader takes from the node.

## A dead archiver

| The store keeps | Verdict |
|---|---|
| 15 s of changes, as for a backup. | A reboot would leave a gap even in an idle cluster. |
| A fixed number of bytes. | No number suits both a heap of 512 MB and the main job. |
| **A quarter of the free room, as the archiver last saw it.** | Chosen. The store's contract knows no capacity, so the command asks the nodes, and leaves the number in its cursor. A full store drops the backlog at once. Since 0.5 the servers [refuse writes instead](../../bugs/recovery/bug-a-dead-archiver-lost-history.md). |

Servers look at each tick, so the backlog overshoots by about a tenth of a second of writes. The cursor outlives a dropped stream, and so the servers' gauge of the lag keeps rising.

Our first archiver wrote a low limit into the cursor until it had asked for the room. So the servers dropped the very backlog that it had come back for. The old limit now holds until it has caught up.

## What it costs

These are `fleet`'s 8,000 writes a second on one store node and one server, with six cores of a busy machine. Each figure is CPU seconds in a window of about 15 s, with the stream off and on in turn.

| | Off | On |
|---|---|---|
| Server | 21.9, 20.1, 18.8 | 20.8, 19.3, 20.6 |
| Store node | 9.3, 9.2, 9.4 | 10.9, 9.6, 10.4 |
| Archiver, 20 s after its start | | 2.1, 1.6, 1.7 |

That is 3% more in the cluster, and 9% with the archiver. The worst pair gives 15%. The archive was at most 0.22 s behind in 45 samples.
In a profile after a minute, the archiver took 1.35 s in 15: two fifths were still the compiler, 30% its client of the store, and 29%, or 3.3 µs a write, merging, compressing and writing.
We have not measured it at the main job's peak, nor on FoundationDB.

## Files

A file that was cut at a frame's end looks like one whose writer died. So a segment's header has its length, and is rewritten after each frame is durable. A manifest lists the files, so that a missing first or last one shows too.
`ArchiveTest` cuts every file at every byte, and flips a bit in every byte. A base is a backup under Zstandard.

Servers' clocks differ, but a time must name one zxid. A running maximum of their times would let one server that is an hour ahead move every later change. The archiver therefore also caps each time at when it read the change.

## For a standby

`StreamReader` gives whole transactions through a zxid. A standby would need a cursor of its own, with trimming to the lowest, and the timeouts of the sessions that own ephemerals. It [has since been built](a-standby.md).
