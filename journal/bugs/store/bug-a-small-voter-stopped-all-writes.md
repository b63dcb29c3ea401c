# A voter with little memory stopped all writes when it led

2027-01-09 · current

**Found by** a model, testing the store of 0.4.

**How it showed.** Three nodes had 4 GB, and a voter without data 256 MB. When that one was elected, nothing committed for 14 s.

**Cause.** A leader stops appending when the order log passes its *own* bound. Replicas timed their checkpoints, which let the log be trimmed, by *theirs*. And they wrote at their usual pace while every write waited.

**Options.**

| Option | Why not |
|---|---|
| Let the leader go by the largest bound. | The log is in the small node's heap. |
| Hand over when the log is full. | All the voters may be small. |
| Refuse to start unequal nodes. | No store could then be given more memory, a node at a time. |

**Fix.** Each member tells the others its bound, once a second. Checkpoints fall due, and are paced, by the least. So is what the log carries. Behind a full log they are written eight times as fast, as on a tight disk.

**Cost.** One small node makes all checkpoint more often. The message is new, so it is sent only once 0.5 is confirmed. Before that, only the faster checkpoint helps.

**Test.** `FullOrderLogTest.theyCheckpointBeforeTheSmallestNodesLogIsFull`.
