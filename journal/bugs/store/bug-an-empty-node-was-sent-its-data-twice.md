# An empty node was sent its data twice

2027-01-10 · current

**Found by** a model, [repeating an old case](bug-copy-collapsed-on-a-narrow-link.md) on 0.6.

**How it showed.** Over a narrow link, an empty node of a store with 38 MB of data was sent 79 MB.

**Cause.** A small store's entries carry their sections. The leader sent the node all the order log that it kept, and the node then copied the same data.

**Fix.** A node that sees a peer with no checkpoint lack over 8 MB of order log, and over an eighth of the data, writes a checkpoint. The leader begins such a newcomer's log at the round that a majority has checkpointed, as soon as that is ahead of what it has sent.
Any node may trim its log to that round, so the message is the usual one, and nothing changes in what a node needs before it votes. Nobody waits: on a quick link the log has arrived before the checkpoint ends.
A node that has lost only its order log is not taken past its own checkpoints.

| In virtual time, at 500 kB a second | Sent |
|---|---|
| 0.6 | 79 MB |
| Skipping whole segments only | 51 MB |
| Skipping to the very round | 46 MB, of which 5 are order log |

On real processes at 5 Mbit/s, in one run, the link had carried 75 MB after 126 s and the node had 49. With 0.5 those were 75 and 50, and with 0.6 about 73 and from 8 to 41.

**Not chosen.** To begin at the round of a donor's memory, with no checkpoint. If that node came to lead, its peers would trim their logs past every checkpoint.

**Cost.** One more checkpoint on each peer. Up to 4 MB of log are under way before it ends. Entries with counts from the last 50 s are not skipped, nor is any later one.

**Test.** `CatchingUpTest.anEmptyNodeIsSentAQuietStoresDataOnlyOnce`.
