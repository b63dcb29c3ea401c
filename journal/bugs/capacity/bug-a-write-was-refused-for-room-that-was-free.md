# A write was refused for room that was free at its zxid

2027-01-10 · current

**Who found it.** A model that checked a record of clients' requests against the promises.

**How it showed.** At a hard quota, a session deleted one znode and, without waiting, created another in a second directory. The create got `QUOTAEXCEEDED` in 192 of 200 pairs, with a later zxid than the delete's.

**Cause.** The second write is decided before the first has committed, and counts on a conflict to correct it. A refusal that had read the usage at a fresh version conflicted with nothing. Another client's delete could make it false in the same way.

**Fix.** A refusal conflicts on the counter that forbade it, of nodes or of bytes, and a refused set on its node's data too. Writes that succeed conflict on nothing new.
That alone starves a refusal while others drain the subtree. So one that has lost twice marks the quota's node as whole, and deletes then go to its owner too. Only another starving refusal renews that mark.

Every other refusal was gone through, for a read without a conflict:

| Refusal | Finding |
|---|---|
| No node, exists, no right, not empty, ephemeral parent | They conflict on what they read. |
| A version that has passed | No conflict, and none is needed: versions only rise, and it depends on the node's identity. |
| The 10,001st quota | It had the same fault. It now conflicts with any change to the list. |
| A full store's reserve | It knows only of committed deletes, so a batch of a delete and a create lost the create. A batch that has made changes now ends before such a refusal. Writes do not overlap while the archive's backlog is full. |
| A recursive remove | [It had two faults.](../requests/bug-a-quiet-subtree-was-called-not-empty.md) |
| No right to tighten a quota | It rests on a survey of the subtree, which is of no one version, but begins after all that its session has sent. It stays so. |

| Option | Verdict |
|---|---|
| No overlap under a quota | It passes the first case, and leaves the race with other clients. |
| Give the refusal its read version for a zxid | It cannot starve. But two writes could then have one zxid, and a receipt cannot say so. Not built. |
| **Conflict, and the contended path** | Chosen. |

**Cost.** A delete under a hard quota also reads the quota's node. A refusal has eight more keys, and takes another attempt if the usage changes meanwhile, as do the writes that share its transaction. Deletes by cleanups, tools and servers of 0.6.0 do not honour the mark.

**Tests.** In `QuotaTest`: `aPipelinedWriteHasTheRoomThatTheOneAheadHasFreed` and the two after it. `ReserveTest.aSessionWithAllTheEphemeralsThatItMayHaveSwapsOneInAPipeline`.
