# Breaking the crash mark, the copies and the upgrade

2027-01-08 · current

## Problem

In one evening the store got [a crash mark](../decisions/store/a-crash-is-a-pause.md), [a change of copies](../decisions/store/changing-the-copies.md), a ring in its resolver, new addresses for its pages and a quicker replay. Nodes got [a warm-up](../decisions/requests/warming-up.md),
and servers [shared receipts](../decisions/requests/one-receipt-for-a-transaction.md). Nobody had upgraded to that code. A reader who had written none of it looked for lost data and wrong answers.

**No write was lost, and no read was stale.** The warm-up could take all of a node's file descriptors, and `UpgradeTest` was broken. Both are fixed.

## The runs

Store nodes and two servers shared six cores, on a machine with a load average of 10 to 240. So no time here means anything. Sixteen clients [compared every read with their acknowledged writes](breaking-the-new-store.md#the-runs).
Twelve official ones contended for versions and sequential names, checked each read against what any of them had seen, and each held an ephemeral and a persistent watch. A kill is `kill -9`. The code was that of ba278285 to 817777c2.

| run | faults | acknowledged writes of the sixteen | result |
|---|---|---|---|
| The mark | One node dead, and the others killed, also together and during their starts | 62,541, with the next row | It served again. |
| | One node is killed and falls behind, and then the other two. One of those comes back with it: rolled back, emptied, with the end of its order log zeroed, or without its mark. | | Nothing was served until the third was back. With only sections zeroed it served, and rightly. |
| | The same, but the disk *and* its mark go back, after an heir or a clone has run. Then two disks are swapped. | 25,078 | It waited for the third. The swapped nodes refused to start, and said why. |
| `copies`, five nodes in three zones | Zones lost, a crash beside that, and a kill of all while the voters changed | 163,484 | Right. But the first zone was lost too soon, so that change was refused. |
| The same with six nodes | A zone lost while the voters changed, both ways, and another while copying. Two wipes and a crash. Two opposite commands and a kill of all. | 195,904 | Right. |
| The ring, with `-Xmx128m` | A paused server | 710,390 | **Cut short:** the store filled with old versions, and the driver took its refusals for errors. No answer was wrong, through several turns of the ring. |
| The same with `-Xmx400m`, and then larger and larger values | Each store node paused in turn | 846,628 | Right in two audits. **Cut short** likewise, by 37 MB a second. |
| Pages at high addresses, with `-Xmx2g` | None | 32,862 | **Cut short** in the same way. |
| The same with 3 GB. A patch began the nodes' addresses just below 2, 4 and 128 GB, and at 253 GB. | Wipes, a kill of all in a checkpoint, logs cut in half, a flipped bit | 280,672 | Right in five audits. Its time ended before the last deletes, so **memory that is given back was not measured.** |
| From cb78f24f: forward, back, forward, confirmed | Kills of servers and store nodes, a pause, a kill during the confirmation | 629,803 | Right. The driver took two repeated events for errors, which [the guide allows](../../docs/develop/guarantees.md#persistent-and-recursive-watches). |
| The same | A crash beside a dead node and one of 0.3. A mark that outlived a process of 0.3, with the disk rolled back. Kills of all, with the other version started. | 187,734 | Right, and the old mark was not believed. Each version backed the mixed cluster up, and 0.3 restored the file of 0.4. A server of 0.3 that was paused for 3 s answered next to nothing for 4 s more, which we did not trace. |
| `chaos` of 0.4, upgrading a cluster of cb78f24f | 34 faults and steps | 76,737, of its own clients | All steps went through, but **its time ended before the final read,** so *recovery* was not tested. See below. |
| `UpgradeTest` | Its own | | **Failed.** See below. |
| The same, after the fix | | | Passed. |

The ring was also compared with a plain table over 88 million writes, in rings of 2 to 4 million places, with clears and jumps of the round. It missed no conflict. A directory for marks that belongs to another user gets a warning, and is not used.

The tarball ran read-only, for an unprivileged user. Nodes started on one core, with small heaps, with G1, from a path with a space, and with a cache that was cut or overwritten. SIGTERM ended a warm-up in 0.4 s, and SIGHUP did nothing.
A server had as many threads, descriptors and ports afterwards as one that had not warmed up. With `-Xmx1g` it stayed at up to 890 MB of memory, in place of 260. The tarball's Java does not start with `-Dcom.sun.management.jmxremote`.

## What was wrong

| cause | fix | test |
|---|---|---|
| With a hard limit of 1,024 open files the scratch cluster took them all, and the real node could open no socket. None died of it in four warm-ups, but a store node opens its files meanwhile. | No warm-up under a limit of 4,096. | `WarmUpTest` |
| The next release's stand-in dropped a node's zxid before the rewritten decoder had read it. Its patch still applied, and its servers stopped after the confirmation. | It keeps the zxid. | `UpgradeTest` |

## A history without its final read

`UpgradeTest` also reported *event-first* and *resumable* as broken, and the run of `chaos` that was cut short reported those and *durable*, 54 times in all. We first took that for a fault of the servers.

All four changes that we traced were by an unanswered multi that set one node twice. The checker learns such a multi's zxid from the final read of the tree. Without that, it takes the second version for an earlier write, whose event is missing.
So we started that cluster again, and added a read of every multi's node to its history. Three reports stayed. They are repeats to one Go client in the 61st second, when both servers still ran 0.3.

## What was read

| part | what was checked |
|---|---|
| Shared receipts | No key is new. 0.3 clears a receipt only to replace it or to forget its session, and a doubt sees either. |
| The ends of scans, `copies`, limits and bans | Each waits for the format. |
| Heartbeats | The password's fingerprint waits for it. To 0.3 a handshake's mark is a very old versionstamp, which changes no age. |
| Forwarded batches | 0.4 refuses one with a listing, and 0.3 puts none among writes. |
| The reserve | Its notes are new keys, which 0.3 does not read. No mixed cluster was filled. |
| The replay | A segment stays open only once its last sync has ended, and is closed before it is used again. |

## Still open

- The checker should say that it cannot judge such a multi, and not that a promise is broken.
- No real loss of power, container or limit of a cgroup was tried, and no upgrade on FoundationDB.
