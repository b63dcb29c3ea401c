# Undoing a mistake

2027-01-08 · current

## Problem

With [the stream](a-stream-of-changes.md) we know a subtree as of any moment. But to put all of it back would run again every job that was rightly consumed since. And a restore of 100,000 nodes takes many transactions,
during which workers consume what it has just brought back, and the restore may be killed. Only the chosen options below were built.

## Which nodes come back

| A node comes back if | Verdict |
|---|---|
| Its path's last deletion is selected. | Wrong. A job is consumed, its name is used again, and the mistake deletes that one: the first job would run twice. |
| The first after T is. | Wrong for a second run, after a restored job has been consumed. |
| **Every deletion by a client is.** | Chosen. The reaper's count for neither side, so a container comes back only for a descendant. |

## How it writes

| Option | Verdict |
|---|---|
| As a client. | It cannot set a version or a counter, and needs the super user's password. |
| As a load does. | Watchers hear nothing. |
| A new request to the servers. | It needs a message, and a way to authorize it. |
| **The command runs the tree's own transaction on the store.** | Chosen. Events, quotas' usage, a running backup and the stream itself all follow, with no second copy of their rules. |

## Progress

A record of progress in the store would survive a kill, but not a client that makes and consumes a node between the plan and the write.
So the restore reads the stream through a fresh version, and commits from that very version. Any later change to one of its paths aborts it. It then needs no record, nor even its commits' outcomes: the stream tells it.
Putting back 100,000 nodes of 100 bytes took 6.3 s on an idle local cluster, in one run.
The price is that it reads all of the cluster's changes while it runs. `UndoTest` has two restores overlap with a consumer between them.

## Gaps

A gap after T hides deletions and versions, so it is refused. That alone would make a week of archive useless after one long outage of its archiver. `--across-gap` therefore allows a copy elsewhere, or a new store, but never a restore in place.
