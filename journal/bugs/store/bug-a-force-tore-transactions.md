# `force-rejoin` left transactions half done

2027-01-09 · current

**Found by** a model, testing the core.

**How it showed.** On six nodes, one replica missed some writes, and the other two of its set then lost their disks. After the force, `status` was content. But 12 of 24 multis were half applied, 14 of 24 dead clients' locks stayed, and 8 locks were listed and could not be deleted.

**Cause.** A [forfeit](bug-forced-replica-skipped-writes.md) named just what one replica lacked: some bundles, in its own partitions. The other replica set kept its halves of the same transactions. Even on three nodes, a lost stretch was passed over and later writes were applied on top, though they had read what was lost. Every test asked only whether the replicas agreed, and wrote one key at a time.

**Options.**

| Option | Outcome |
|---|---|
| Let the servers repair the tree afterwards. | They could mend indexes, but not know what a client's multi meant. |
| Refuse whenever there are several replica sets. | Right, but it costs everything since the last backup, even when the store could go back. |
| A new kind of forfeit, "all from here on". | Small, but a store that has lost nodes cannot confirm an upgrade. |
| **Widen the forfeit in its old form.** | Chosen. Nodes of 0.4 understand it. |

**Fix.** The leader widens each forfeit to every partition, and to every bundle from the first lost one to the end of the log. Healthy replicas then go back to their checkpoints and replay up to there, as a returning node already did. A long stretch is given up from its end, 200,000 bundles at a time, so that every step leaves a state that once was. No test reaches that many.
It does so only if every partition has a copy from before the loss. If not, the store goes on waiting, and `status` and the command say to start a lost node or restore a backup.
A second model saw that the healthy set would checkpoint its way back away while it waited for the operator. So time alone makes no checkpoint due while a replica set is away.

**Cost.** The healthy set's later writes are lost too. And where that set has checkpointed since, which under heavy load takes seconds, a force no longer helps. It used to serve a broken tree.
A checkpoint that was under way at the notice can still replace the last old copy. The outcome is then that same message.

**Tests.** `ForcedPrefixTest`.
