# A shrink over narrow links

2027-01-10 · replaced by [the fix](../bugs/store/bug-a-move-over-narrow-links-stopped-writes.md)

Once [the pods' hooks held](../bugs/operations/bug-a-pods-hook-ran-out-of-memory.md), a shrink from six pods to three could run for long. It had 300 MB of data, and what reached each pod that stayed was limited to 2.5 Mbit/s, with a queue of about 80 kB.
The hooks held for all 900 s, and let their pods go only after the removal. But the move was not over by then, the order log reached term 365, and writes stopped for up to 351 s. **That is not fixed.**

A capture of 15 s at one pod showed its link full. Its two narrow peers each opened about 40 connections that carried little but handshakes, and the donor's pieces came over five new connections.
We read that so: a piece of half a megabyte overflows the queue, reports are late by over 500 ms, and each side then replaces its links after a second. That is less than a handshake takes there.

| Change to `Mailbox` | New connections from each narrow peer, in 15 s | Partitions copied, of 48 |
|---|---|---|
| None | 39 and 39 | 5 after 215 s |
| [A link that has connected gets 5 s to be heard](a-shrink-over-narrow-links-handshake.patch) | 10 and 8 | 8 after 270 s |
| [Any such link is replaced only after 3 s of silence](a-shrink-over-narrow-links-silence.patch) | 7 and 6 | 7 after 180 s |

Each is one run on crowded cores. With either, writes still stopped for over a minute, so we took neither. The second also has a mistake: it notes that a node was heard only when the directory changes.

With the second, all that is not a piece still took about 110 of the link's 312 kB/s, so the move could not take under 750 s. We would next pace a copy, so that it leaves the queue short.
What we kept is that a command looks at a long move only every 2 s, where it made four handshakes a second with each node.
