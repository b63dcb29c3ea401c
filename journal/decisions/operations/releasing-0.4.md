# Releasing 0.4: old clusters, old data and a newcomer's way

2027-01-08 · current

## Problem

The request path and the store's insides are new. Nobody had opened the disks of the real 0.2 with them, restored a real backup of 0.1, or upgraded on FoundationDB. And most gates for 0.2 [had gone](raising-an-old-tree.md), with nothing in their place to keep such a node away.

**No write was lost, and no tree differed.** A node of 0.4 beside nodes of 0.2 waited without saying why, and now stops with the step to take.

## A cluster in the format of 0.2

We tried both kinds with the real builds, before any change.

| The other nodes | What a store node of 0.4 did |
|---|---|
| 0.2 | It was still "waiting to hear from node 2 and node 3" after 40 s, and gave no cause. |
| 0.3, never confirmed | It served. But its first message made *both* others rejoin the order log at once, and after a server of 0.4 had run, `signalbox upgrade` said that a confirmation had been interrupted. |

From reading we had expected the second to hang as well. That was wrong: 0.3 begins to stamp its messages when it gets a stamped one.

| Option | Remark |
|---|---|
| Refuse only nodes of 0.2 | A server is not told a store node's release. The paths for unstamped messages would stay, and so would the moment in which all three rejoin. |
| Refuse the format of 0.2 altogether | Its disks would open only by way of another release. |
| **Refuse any older store node in that format, and raise a store of new nodes to 0.3** | Chosen. It costs an unconfirmed cluster of 0.3 one command, which the guide already asked for. |

A store node stops at the first report from such a peer, which comes before it opens its logs. A server stops at the first unstamped answer to a poll, which comes before it commits anything. The leader's first step raises the format, as the first server does for the tree.

With that went the handling of unstamped messages, the old way to change voters, and the two gates in loads and backups. `RebalancingTest` pinned that old way. It now checks the same order of steps where they still occur, in a store that is short of voters.

Headers without fine bytes stay, since a server of 0.3 sends them until it has seen the raise. So does every decoder of stored data.

## The runs

Each had six cores of a machine whose load average was mostly over 100, so no time here means anything. 0.3 is cb78f24f, 0.2 is 8548b163 and 0.1 is c05ab9a. *Before* is 56850360, and *after* has the change above. A kill is `kill -9`.

The first table has [the clients of the last check](../../experiments/breaking-the-mark-and-the-upgrade.md#the-runs): sixteen that compare each read with their acknowledged writes, and twelve official ones with ephemerals and persistent watches.
A *tree* is every node as the official client reads it: data, all of its Stat, and ACL. Each had 2,800 nodes or more, with containers, TTLs, ephemerals, null and 1 MB values, names outside ASCII, and 251 ACLs of up to 201 entries. A restore after a disaster may only raise a cversion.

| Run | Code | Result |
|---|---|---|
| 0.3 under load: forward, back, forward with kills, confirmed, an old node refused, all store nodes killed | After | Right, with 287,347 writes of the sixteen. A second copy of the run was started on its ports by mistake, and **failed** at once. |
| The same steps on a FoundationDB of one process, for the servers | Before | Right, and the tree was the same. |
| Disks of 0.3, killed under load and at rest, and back to 0.3 after a kill. Its backup. | Before | Right, and three trees were the same. |
| Disks of 0.2 after a kill, then opened by 0.3, then confirmed. Its backup. A new node beside old ones. | After | Right, three trees were the same, and both kinds of node were refused. |
| 0.3 in the format of 0.2, refused, confirmed, and upgraded under load | Before | **Failed:** nothing was refused. No answer was wrong. |
| | After | Right. |
| A backup of 0.1, restored with and without `--planned-move`. Its disk is refused. | Before | **Failed:** our driver gave 0.1 a setting that it lacks. |
| | After | Right, and both trees were the same. |

| Run | Code | Result |
|---|---|---|
| `chaos` of 0.4, upgrading a cluster of 0.3 | After | ***Resumable* was broken twice,** in 204,541 requests. All else held. |
| The same on FoundationDB | Before | ***Resumable* was broken seven times,** in 118,315. All else held. |
| The same clients on 0.3 alone, as a control | | **Broken in the same two ways.** |
| `chaos --foundationdb --backups`, for 120 s | Before | Every promise held. |
| `FoundationDbUpgradeTest`, `KafkaTest`, `SolrCloudTest` | Before | Passed. |
| Seven reproductions of faults of 0.3, with `cons` turned on | Before | None showed its fault. |
| `bin/signalbox dev` in a fresh clone, with a restart | Before | It served, and kept its data. Maven's cache was full already. |
| `bench fleet --strict` from the tarball and from a clone, with 2,000 sessions and 4,000 writes a second | Before | No wrong answer. Each ran from a path with a space, as root and as a user who cannot write there. |

The first row of the first table, and that of the disks of 0.2, were run again on a7e881c7 and were right.

All nine breaches were spare events to a Go client: a repeat, or the event of a watch that it had not listed. Each came from a server that ran 0.3 at that moment. 0.4 [mends that fault](../../../CHANGELOG.md#fixed), and cannot mend it in a server of 0.3.

## The version

A clone prints `0.4.0 (unreleased)`, as one of 0.3.0 does, since it may hold any edit. `bin/release` puts the commit in that place. So nothing had to change to make this a release.

## Still open

- The guide's rehearsal uses the `chaos` of 0.3, which gives false alarms. Ours ran that of 0.4 with `-Dsignalbox.launcher` set to the old release. An option `--upgrade-from` would offer the same.
- On FoundationDB, the first server of 0.4 still stops those of 0.2.
- No tree here had a quota, and no upgrade had TLS.
