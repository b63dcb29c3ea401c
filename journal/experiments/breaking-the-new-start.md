# Trying to break the store's new start and catching up

2027-01-10 · current

A model that had written neither read two changes, and aimed real processes at them for 50 minutes: [the replay during the scan, and the larger steps of catching up](../decisions/store/replaying-on-every-core.md).
**No acknowledged write was lost, and no answer was wrong. It found one new outage.** Up to four clusters shared five cores, so the times say little.

## What broke

**A node that was still loading did not stand in for a peer whose disk hung.** One of three nodes restarts, and is slow to read its checkpoints. Then the log of sections hangs on a second.
No write committed until the first had loaded, though its logs were sound. [The script](breaking-the-new-start/loading-node-does-not-help-a-hung-peer.py) makes those reads hang, and watches for 20 s.

| Build | Longest wait for a write |
|---|---|
| 67ac8bd3 | All 20 s, in four runs of four. A fifth is left out, since its node seems to have had no checkpoint yet. |
| The same, if the first node may load | 1.9 s |
| 8906c73a, before the changes | 0.1 and 1.5 s |
| With the first draft of the author's fix | 2.7, 2.9 and 5.0 s, and 8.2 and 8.8 s with four clusters on the cores |

Votes and logging wait for the scan, and the scan now waits for the load unless it is hurried. `DataNode.isAwaited` took any peer that reported a round for a help to commit, even one whose disk hung.
With the second node killed or paused the scan did hurry, and writes went on after 2 to 4 s.

**A smaller, older flaw.** A lone node with a corrupt file is said to change nothing. It had changed its order log before it stopped in 8 of 11 starts, and in 7 of 8 on 8906c73a. Once it had the good file back, it served all its writes each time.

## The method

    SEED=1 MINUTES=9 LAST=everywhere unshare --net sh -c 'ip link set lo up; python3 recovery.py CHECKOUT/bin/signalbox'

[The script](breaking-the-new-start/recovery.py) needs root, `gcc`, `nft` and about 15 GB of memory. [Its rig](breaking-the-new-start/rig.py) and [its disk](breaking-the-new-start/disk.c) are an earlier tester's, with slow and hung reads added.

- Four writers pipeline multis with values of up to 1 MB. Each multi follows from its number, so any znode's data and version can be checked against what was acknowledged and what was sent.
- After each episode every one of their znodes and directories is read through three servers, each in the zone of one node. With three nodes, typically 60 to 98% of a server's bytes came from its own, and at worst 16%. So no replica was compared in full.
- A node stops by SIGKILL, SIGTERM or a loss of power that drops all, half or a few of its unsynced sectors, often after a sync has hung. It starts with one, two or four shards, and mostly with 200 to 600 MB of sections, at most 1.2 GB.
- During a start the node is killed again, or a peer, the leader or all are. Or a node is paused or cut off, or the peers write up to 600 MB more while the starting one is paused.
- Damage is a flipped bit, zeros, a cut, a deletion, another file's bytes or an older copy. It hits the start, middle or end of a segment of either log, a checkpoint or `committed`.

## What held

There were 101 episodes, with 2.6 million acknowledged multis, 40 GB of requests, about 100 faults inside a start and about 100 damages to files.

| Store | Episodes |
|---|---|
| Three nodes of 4 GB, which have lanes and batches of 16 MB | 33 |
| Founded by 0.6, with a third of all starts on 0.6, and one server of 0.6 | 10 |
| Five nodes with three copies | 11 |
| `store.memory=512m` | 10 |
| A heap of 256 MB | 3 |
| Restarts with 200 to 400 MB of memory, which the data overfill, and then with enough | 3 |
| A node that cannot read its checkpoints for a while, and cold starts. Half ran on the fix. | 12 |
| One node. With damage it stopped and named a file 11 times, and served everything twice. | 18 |
| Beside the main job at 5,000 writes a second, with four rounds of faults. Three servers then gave the same digest of 301,141 znodes. | 1 |

Six episodes damaged two of three nodes, and three damaged all. The store came back by itself in all but one. There the newest segments of sections were damaged on every node, and two cut their order logs.
It waited with "most replicas have lost their logs", which is right, since acknowledged writes may have been gone.

## What looked wrong

- Versions jumped by three million on a lone node. The script had put back a copy of the whole directory, and the store recognized it, as it should.
- The main job gave up 12 of its 1,000 sessions for want of an answer, after the faults had kept the store down for about their timeout of 30 s.
- **Not explained:** on the fix, one cold start had no writes in its 20 s, with a leader that could not load. The cores were at their busiest, and that node's JVM alone took 15 s. Eight more such starts on the fix and eight on 8906c73a all wrote. The loading node led in one and two of those.

## What there was no time for

- A real file system: the disks were in memory, and no unsynced rename was lost. Read errors, and full disks. By reading, a peer with an exhausted disk could cause the same outage as a hung one.
- Many cores. Eight lanes on five busy cores try few of their interleavings. Data of gigabytes.
- Watches and events across a start, five voters or copies, moves of partitions, `force-rejoin` during a scan, and TLS.
- A planted bug, to show how much the checks can see.
