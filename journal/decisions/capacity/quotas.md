# Quotas that no writer conflicts on, corrected by a recount

2027-01-05 · replaced by [Concurrent writers passed a hard quota](../../bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md)

## Problem

ZooKeeper keeps each quota's usage in one node, which its single thread updates with every write below the quota. Done here, every writer under
a quota would read and write one key, and all but one of them would abort. A quota on a busy tenant would then cap that tenant at the rate of one
contended node. Quotas also must not cost anything to the writes that are under none, which are the main job.

That makes three questions: how a writer learns of a quota, how a hard limit is checked, and how a subtree that already exists gets counted.

## Options

**Checking a hard limit** was built both ways. Usage is the sum of eight counters, to which writers add atomically. A writer that would grow the
subtree reads them, and either conflicts on them (`0780f68`) or does not (`3c3b0cc`, restored by `527de0b`). `QuotaTrial` in `0780f68` has 30 sessions on three
servers, each creating nodes in a directory of its own, one at a time, for two seconds of virtual time on the model store. These are its counts, from one seed. They
show round trips and aborts, and say nothing of CPU.

| quota | nodes created | aborts | longest wait |
|---|---|---|---|
| None | 11,815 | 0 | 23 ms |
| On another subtree | 11,620 | 0 | 22 ms |
| Soft | 11,652 | 0 | 24 ms |
| Hard, with no conflict | 9,725 | 0 | 24 ms |
| Hard, with conflicts | 821 | 11,994 | 615 ms |

Against a hard limit of 300 nodes, the subtree ended with exactly 300 with conflicts, and with 314 without.

**Learning of a quota** and **the first count** were weighed on paper.

| option | why not |
|---|---|
| Each write reads `/zookeeper/quota` for its ancestors. | Every write pays. |
| Each server polls the list of quotas. | A write just after `setquota` would slip past it, and that is the first thing anyone tries. |
| Each node stores which quota it is charged to, and how much. A background walk marks the nodes that exist. | It is exact, and free for other trees. But the walk has to conflict with writers, sets of one node have to conflict with each other, and deleting a dead session's lock has to conflict with sets of it. That last could keep a lock alive. |

## Choice

No conflicts: twelve times the rate is worth an overshoot of less than one write for each writer, and ZooKeeper overshoots too, since it checks a request before those
ahead of it have been applied. A write under a hard limit does read at a fresh version, which is why it is 18% slower in the table. Otherwise it could be refused for nodes that another
client had already been told were deleted.

A change to any quota sets a marker that each server's tail already brings. A loop that sees it move reads the list with its next transaction. So a write outside all quotas
reads, writes and conflicts on nothing more than before, and `QuotaTest` checks that with the quotas' keys made unreadable.

The count is made by reading the subtree and the counters at one version, and adding their difference. Later writes add to both sides alike, so this needs no conflict and no
pause. Because it can be done at any time, it is done all the time, slowly, and nothing else has to be exact: racing sets, an import and a restore are all put right by the same code.
The transaction that sets a quota counts up to a few hundred nodes itself, so that a small subtree is right from the first moment.

The price is in [the list of differences](../../../docs/develop/compatibility.md#quotas). The worst is that a subtree too large to read within a version's 5 s is only roughly counted until it is once quiet.

`QuotaComparisonTest` types 36 commands into ZooKeeper's shell, against a real ZooKeeper and against Signalbox, and compares every line.
Once, by hand, we put a hard quota on the tree of a one-minute `chaos` run, with the audit log on. Every promise held through seven node faults, and after a restart and
a recount `zookeeper_stats` gave the same 735 nodes and 137,389 bytes as a walk of the tree. The simulator's clients set no quotas.

## Wrong guesses

Two tests pipelined a write behind a change of the limit, and expected the new limit to judge it. The old one did, since both were in one transaction. We left that, and the guide says it.
