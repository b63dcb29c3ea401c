# `force-rejoin` set zxids and names back, and nobody noticed

2027-01-09 · replaced in part by [Each kind of loss had its own margin of names](bug-each-loss-had-its-own-margin.md)

**Found by** a model, testing the standby and the archive of 0.4.

**How it showed.** Two disks were lost while the third node was behind. After the force, the store gave out the lost zxids again, and with them locks' czxids and sequential names. The standby and the archiver went on from their old places, in another history.

**Cause.** A force forks the history, and nothing above the store was told.

**Options.**

| Option | Verdict |
|---|---|
| The store skips versions by itself. | It has no wall clock, and cannot know how far the lost history went: the surviving disk may be weeks old. |
| The command tells the servers. | It may be killed, and the force may take effect long after it has ended. |
| The layout counts forces. | That is a new format, and a store that has lost a node cannot confirm one. No transaction could conflict on it. |
| The store sets a key, and the servers do the rest. | Chosen. |

**Fix, in the store.** A node that joins only thanks to a force is *in doubt*, and its vote says so. A leader with such a vote begins its term with a `LossEntry`, which sets a key that names the last version kept. So does one that forfeits writes.
The vote must say it because the winner may never have been forced: a node that was only cut off has the best log. Until an entry commits, a node in doubt answers no poll, vouches to no peer and proves no clean stop, so no read and no restart gets round the key.
At first a transaction that had read just before the key could commit after it, and our own test got a lost sequential name that way. The leader now finds all those too old.

**Fix, in the servers.** The key is among the markers that every server tails, and no watermark passes it. So nobody is answered until `LossSettlement` has moved the zxids to the tree's ceiling and begun a branch, as a restore does.
That ends every session, raises sequential names, and holds new ephemerals back for the longest timeout. Commands that ask for the tree's branch refuse meanwhile.

**A process that has seen lost versions ends.** Its tail is ahead of the store, so it would never see the key, and would answer from its caches. The store's client notices that a quorum's log lacks what it knows to be committed. A server that was away for all of it compares the key with its own watermark.

**Cost.** Nobody can tell a force that loses nothing from one that does. So every force that was needed ends all sessions, stops new locks for `session.max-timeout`, and is a fork to the standby and the archive. There is one new message, sent only to nodes of 0.5.

**What stays.** A leader of 0.4 sets no key, and neither does a store that is still in the format of 0.3. Names jump only once 0.5 is confirmed. A lone node on an old disk needs no force, and so knows of no loss.

**Tests.** `LossSignTest` for the store, and `LossTest` for the servers.
