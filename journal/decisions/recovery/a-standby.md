# A standby

2027-01-08 · replaced in part by [a standby that skipped writes](../../bugs/recovery/bug-standby-skips-writes.md) and [a promotion that could not finish](../../bugs/recovery/bug-promotion-leaves-no-cluster-serving.md)

## Problem

A lost region lost everything since the last backup, and a cluster stretched over regions took 337 ms for a lock cycle. A second cluster must follow [the stream](a-stream-of-changes.md) at 150,000 writes a second from 80 ms away, and serve within 10 s.
Only the chosen options in this entry were built. The others were reasoned through.

## Why it is safe

**Never part of a multi or of a base.** The standby holds its store's import lock, so no client gets in. Each of its transactions ends between two zxids, writes that position, depends on the lock, and commits only after the one before it.
Whoever meets a failure, starts anew or promotes first takes the lock under a new id. That aborts all that is under way, so the position that it then reads is exact. A base is loaded under the phase `LOADING`, which no promotion accepts, and is read back before that ends.
The same lock stops a `standby` process that outlives the promotion, or was paused. A new one is refused by the phase.

**Never two clusters serving.** One transaction in the primary sets a marker, and aborts each write under way through the key that backups use. Every reply, decision and heartbeat already waits for its server's watermark, and a tail that meets the marker ends its process instead of passing it.
So it does not matter whether a server was paused, cut off or started later, and the common path pays nothing. The standby opens only after it has read the stream through a later version.
The marker names the standby's stream, so a second standby is refused. A promotion that is interrupted leaves the primary serving, or neither cluster, or the standby, and each step can be repeated.

| How to stop a primary | Verdict |
|---|---|
| Tell each server. | A paused one is not told. |
| Take its import lock. | That turns only new handshakes away, and lets a restore wipe it. |
| Raise its format to one that nobody has. | It works, but the archiver could not finish, and nobody could back it up. |
| **A marker of its own, checked where the format is.** | Chosen. |

A primary that cannot be reached cannot be stopped, so there the promise rests on the operator's word. A lease from the standby would replace that word, but then a dead standby would stop the primary.

**Never two holders of a lock.** No client trusts its session for longer than its timeout and 1.5 s after a heartbeat that counted, and none counts after the stop. The promotion gives each owner of an ephemeral a session with an unknown password, and one heartbeat. That comes after the stop, so ordinary expiry is late enough.

Our first plan ended there, and was wrong for a lost primary. A lock that was granted in the lost half second has no ephemeral here to keep. Nor need its session be known, or its timeout.

| For locks that never arrived | Verdict |
|---|---|
| Wait out the longest timeout, and then serve. | 40 s by default, against a goal of 10. |
| Wait for the longest timeout that the standby has seen. | The missing session may be the first with a longer one. |
| Refuse new ephemerals meanwhile. | A plain client takes the error for final. |
| **Serve at once, and let creates of ephemerals wait.** | Chosen. To its client that is a lock which somebody holds. |

The primary's servers write their `session.max-timeout` into their store, since the operator's file may not have it. A session without a client measures the wait, so it needs no clock of its own, and outlasts restarts.

**The wrong cluster.** The standby keeps its primary's [name](a-tree-has-a-name.md), and the primary's cursor has the standby's stream. Every refusal comes before anything is emptied.

## Other choices

| Question | Choice | Rejected |
|---|---|---|
| Two readers | A cursor each. The log is trimmed to the lower, and servers drop each reader by its own limit. | A second stream doubles what writers pay. |
| Applying a change | Read the nodes of up to 16,384 changes from the standby's store, and write each one's last state. | Blind writes lack an ephemeral's owner and a parent's lifespan. A tree in the command's memory must be read again at each start. |
| Raising counters | Each is written 4,600,000 ahead from the start, which is a restore's margin for an hour. Only a longer loss walks the tree. It costs three more keys for each node, as a restore does. A counter that comes that close to 2^31 on the primary crosses it here first. | Rewriting 3 million nodes does not fit into 10 s. Raising a counter at its first use would be on every create's path. |
| Timeouts | Note an owner with its first ephemeral, and ask the primary afterwards. | Sessions in the stream would be in every archive too. To ask first adds a round trip to each step. |
| A base from afar | A scan judges its batches against the quickest round trip, and has more in flight the longer that is. | It took any answer after 25 ms for overload, which at 80 ms allows 256 nodes a trip. |

## What one standby carries

[a-standby.sh](a-standby.sh) ran both clusters, with one store node each, and `fleet` with 300,000 nodes, on six cores of a machine whose load was 100 to 200. The standby's requests were delayed by 80 ms, so TCP's windows played no part. Each figure is of one run.
At 15,000 writes a second it was 0.19 to 0.29 s behind, and the primary's gauge showed 0.43 to 0.61 s. `promote` took 3.6 to 4.3 s, with the start of its JVM.

Six cores cannot offer the whole job. So we paused the standby for about a minute of 21,000 writes a second, and timed how it caught up.

| Stripes of the stream | The primary's shard loops | Writes applied a second |
|---|---|---|
| 16 | 2 | 78,000 |
| 64 | 2 | 97,000 |
| 64 | 4 | 123,000 |

**That is short of 150,000.** We had expected the CPU to be the limit, but the command's three threads used under one core between them: 8 µs a write, and 9 µs in the standby's store.
A page has at most 256 kB, so 16 stripes gave 4 MB in a round trip, at 370 bytes a write. A shard loop answers a frame with at most 4 MB too, which is probably why more of them helped. We have not measured a primary with three nodes.

Nor have we measured a first copy under the whole job. Like a backup, it ends only if it reads changed nodes faster than they change.
