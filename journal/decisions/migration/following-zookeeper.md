# Following ZooKeeper's log

2027-01-05 · current

This builds what [the first import](import.md) left undone.

## Problem

The import ran only after ZooKeeper had stopped. For 3 million nodes we had measured 26 to 27 s, and an operator reported
33 s. Clients give up after their session timeout, which for this user is 18 s, so every lock would be lost. The goal we were
given is a cut-over of under 5 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Make the import faster. | Reading ZooKeeper's files alone took 7 s, and the time would still grow with the tree. |
| Join the ensemble as an observer. | It would see only committed writes, from any machine. But it means speaking ZooKeeper's quorum protocol, with its TLS and SASL, and a standalone server has none. |
| Watch the tree as a client. | A client sees neither sessions nor the counters, and ACLs hide nodes from it. |
| Turn each logged transaction into one of ours. | We would have to repeat ZooKeeper's rules for multis, ended sessions and replay over a fuzzy snapshot, and write a hot node once for every set. |
| **Apply the log to ZooKeeper's own tree in memory, and write the nodes that changed, in rounds.** | Chosen. |

## Choice

The import loads and verifies the whole tree as before, while the log waits on disk. Each round then applies what has been
logged since. A subclass of ZooKeeper's tree notes each node's state before its first change, so a round writes the
difference once however often the node changed, and reads it back. A round that is late is therefore cheaper for each
transaction, which is what lets it catch up. Sessions get their first heartbeat only at the end, so none ages.

ZooKeeper's reader cannot go on once it has met the end of a log, so we read the records' framing ourselves, for both kinds of
import. `ReplayTest` feeds it a record one byte at a time.

**A log is not always a history.** After an election a server may truncate proposals that it had logged, or take a snapshot
in place of a log. We could have compared the trees and written the difference. Instead, an election, a gap, a truncated file
or a snapshot beyond the log all make the import start again. That costs one more load on a rare day, and has no code of its own.

**The operator says when.** Cutting over when the log stops would give a lock two owners after a mere crash of that server. So
the operator creates a file, as for promoting a PostgreSQL standby. An idle ZooKeeper logs nothing while its clients still hold
locks, so a still log does not show that it has stopped. The import also looks for a process that has the log open, and
for members that listen on their election ports. It cannot use the client ports, which our own servers may have taken over.

### What was measured

`FullSizeCutOverTest` follows the leader of a real ensemble of three under `bench fleet`, while 60 Curator clients fight over
20 locks. Every run shared its 32 cores with much other work, so the times are rough.

| Commit | Nodes | Sessions | Writes a second | Result |
|---|---|---|---|---|
| d9fce54, on the first store | 200,000 | 3,000 | 3,000 | A round took 4 to 38 ms. ZooKeeper took 0.96 s to stop, and Signalbox served 0.12 s later. No client was away for over 2.9 s. No lock had two owners, and no client lost its session. |
| caba80f | 3,000,000 | 60,000 | 10,000 | The import never began. ZooKeeper stopped answering new clients at 59,612 sessions, very likely at the machine's limit of 20,000 open files a process. |
| caba80f | 3,000,000 | 45,000 | 10,000 | The import never began. With a load average of over 100, ZooKeeper fell behind and expired its sessions. |
| 3ca75bf | 3,000,000 | 6,000 | 4,000 | The first load took 47 s, and the first round caught up 174,731 transactions in 2.8 s. Later rounds took 5 to 7 ms. ZooKeeper took 1.35 s to stop, and Signalbox served 0.17 s later. No client was away for over 5.1 s. In 10,829 turns no lock had two owners, and no Curator client lost its session. All 3,003,000 nodes of data came back unchanged through an export. |

The fleet's sessions are imported, but its clients do not reconnect to Signalbox. Only the Curator clients do. So the goal is
met for the service at 3 million nodes, but not for the slowest client, and not shown with 60,000 clients reconnecting at once.

### Why the slowest client took 5.9 s

In the run at `3ca75bf` the last client was answered 5.9 s after the first signal, although Signalbox served after 1.5 s. We traced every attempt of the 60 Curator clients in three later runs,
with 100,000 nodes and 1,000 sessions. ZooKeeper stopped sooner at that size, so in two runs we held back the cut-over to the same 1.5 s. Times are from the first signal.

| Signalbox served | Median client | Last client | Longest handshake |
|---|---|---|---|
| 0.65 s | 1.3 s | 2.5 s | 38 ms |
| 1.51 s | 2.6 s | 5.7 s | 42 ms |
| 1.48 s | 2.4 s | 5.3 s | 43 ms |

So the wait does not come from the size of the tree, or from the servers. It is ZooKeeper's client, which sleeps for up to a second before each attempt, and for one more
when it has been through its list. The list had three dead ZooKeeper addresses and two of ours. The last client of the second run was turned away by our servers at 1.24 and 1.35 s, just before they served. It then
tried the dead addresses at 2.28, 3.33 and 5.41 s, and ours again at 5.67 s, which answered in 19 ms.

A server could hold such a handshake for two seconds, in place of hanging up. That would have saved these clients. But it cannot know that the cut-over is near, so for all the hours before it, a client
that had lost one ZooKeeper server would wait two seconds at each of our addresses, and could lose its session. We left it. The guide says what each dead address costs, and that servers which
take over ZooKeeper's names or addresses leave none. **With both services in the connect string, the 5 s are missed for the last few clients.**

## Wrong guesses

We first thought that a gap in the zxids would reveal any rewritten log. A server that truncates its log is then sent the
transactions that it lacks, and the next that we read can have exactly the zxid that we expect. Only the file's length shows it.
