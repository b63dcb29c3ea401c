# One hung file harmed the whole store, or ended its node

2027-01-10 · current

**Found by** a model, testing the store of 0.6 with a preloaded library that makes the syncs of one kind of file hang.

**How it showed.** Each time one thread of one follower waited, while the node's other files went on.

| What hung | What followed |
|---|---|
| A checkpoint | After 15 s the whole store was full, with 140 MB of data and room for over 500. `status` exited with 0. |
| The order log | The node ran out of heap after 33 and 40 s. |
| The file `committed` | A segment of the log of sections grew to 2 GB, and the node stopped with an integer overflow. |

**Cause.** The store knew of a hung disk only by the syncs of its two logs, and its tests hung whole disks, or one thread for a few seconds under a light load. Nothing bounded what waited for the other threads.

**Fix.** We went through each thread for what piles up behind it.

| What grew | Its bound |
|---|---|
| Old versions and emptied pages, pinned by a checkpoint or by a peer's copy | They no longer count against the mark. Once they take half of the memory that the data leave, the oldest reader is closed. Its draft is deleted, and the next try is not paced. |
| The writes that wait for a copy | The same, and the copy begins again. |
| The sections of early entries | They are dropped at the commit, and not when its record is synced. The leader also orders nothing early beside a hung order log. |
| A segment whose successor is late | At four times its size the spare is called off, and the thread that syncs begins a file itself. If the spare hangs while it is being renamed, the log waits at eight times, which counts as a hung sync. |
| The log of sections, beside hung checkpoints | Past what peers and checkpoints ever need, it is trimmed by a majority's checkpoints, as the order log always was. |
| The same, beside a hung order log | At that length the node takes no more sections. |
| Old segments, while their deletion hangs | The log waits after 32 segments' worth. |
| Peers' questions for sections | Sixteen wait for the disk, and the rest are dropped. |
| Both logs, while the control thread hangs | The main thread stops the node after a minute, as the control thread does in the opposite case. |

`DiskLoop` notices a thread of chores that has ended no task for 5 s, so a spare is filled and a checkpoint is scrubbed in steps. Operators are told that as the node's obstacle.
Peers are only told that nothing of it is durable, which keeps their own `may-stop` from counting on it, also in 0.6. No message or file has changed.

**Not chosen.** None of these was built.

- To report such a hang as a slow sync of the log. Beside one dead node `status` would say that the store is not serving, while it is.
- To tell peers the obstacle, or to fail the node's own readiness. A slow volume that all nodes share would then move the leadership, or take every combined node out of its balancer.
- To stop a log whose successor is late. On disks that are only slow, that would stop all commits for as long as a spare takes.

**What failed.** At first a log waited for a hung deletion after as little as 8 MB in a small store. It then kept more in the heap than it saved on the disk, which `FallingBehindTest` showed.

**Cost.** A checkpoint that is far slower than the overwrites begins again and again, where it used to end by making the store refuse writes. After two such checkpoints in a row `status` names the node. No test has a partition large enough to need the unpaced try.
A node that restarts after its log was trimmed past its own checkpoints copies its partitions.

**What is left.** If a second node stops while one writes no checkpoints, the order log fills and writes end. That is two failures, and `status` has said beforehand that the store cannot survive one more.

**Tests.** `HungNodeTest` hangs each kind of file and each thread. `EarlySectionsTest`, three more cases of `WriteAheadLogTest`, and the fault `HUNG_FILE`.

## The fix kept a slow copy from ever ending

**Found by** a model, testing the fix with real processes. A wiped node with syncs of 400 ms copied a partition of 38 MB, which was overwritten at 20 MB a second. Each try was given up, the other copies and all checkpoints waited, and after 184 s its disk held 2.6 GB. In 0.6 it was ready after 106 s, because the store refused writes meanwhile.

**Cause.** A copy's second try differed in nothing from its first, and nothing slowed the writers. A copy also synced after every megabyte, however slow a sync was.

**Fix.**

- After a copy has been given up for want of memory, what the next try keeps counts against the mark, as in 0.6. It is given up only at 85% of the memory that the data leave, which is past the mark. The donor has the same rule, since its old versions can fill it first.
- A try that has once waited 5 s for a piece loses that right, so a hung file still stays its node's trouble (`CopyProgress`).
- A copy syncs in the same growing steps as a checkpoint (`SyncSteps`), and one that was given up asks for no more pieces.
- A node that has given up two tries in a row is named by `status`, and trims its log by a majority's checkpoints.

**Not chosen.** Larger steps alone would only have moved the limit. To count a try again whenever a piece comes would let a trickling link make the store refuse writes on and off. Neither was built.

**Cost.** The store can refuse writes during such a retry, and for 5 s if the retry hangs. Each donor and the node itself may have to give up one try first. A copy that stands still in every try still ends only when the writes slacken.

**Tests.** `HungNodeTest.aCopyThatIsSlowerThanTheWritesEndsAllTheSame` and `aSecondTryAtACopyThatHangsDoesNotFillTheStoreEither`. No test covers the steps of a copy's syncs, or the trimming after two tries.
