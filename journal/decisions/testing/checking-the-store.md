# Checking the store

2027-01-04 · current

## Problem

The store's answers are what locks rest on, and its author is the worst judge of them. So its checks were written apart
from it, from [the contract](../architecture/store-contract.md) and the promises. The contract's suite and the checker of histories were
written before their author read the store's code. A *lane*, below, is one of [the store's](../store/store-design.md) Raft logs.

## Options

The question was how to check that a recorded history is strictly serializable. We tried only the last way.

| option | verdict |
|---|---|
| Search for a serial order, as Knossos and Porcupine do. | The search is exponential. |
| Infer the order, as Elle does. | It needs a workload of list appends, with no room for ranges, atomic adds or versionstamps. |
| **Replay the commits in the order that the store itself states.** | It takes one pass, and a pass is a proof. It needs the fate of each unknown outcome. |

## Choice

**One suite runs on a model and on the store.** `ModelStore` is the contract at its most awkward, with 12-byte
versionstamps that have gaps, versions that several commits share, short pages, and calls that overtake each other.
`StoreSuite` has 42 tests, one of them a property against a plain sorted map. It runs on the model, and on the built-in
store as one node and as a cluster, both simulated and on real sockets and files.

**Histories are replayed.** Several clients make random calls of every kind on a few hundred keys, and every call and
answer is recorded. The checker replays the commits into a map in the order of their versionstamps, holds every read and
every conflict to that map, and holds the order to real time.

To settle unknown outcomes, every recorded transaction also writes a key that is made of its number and its
versionstamp. At the end every client reads them all, each from its own replicas. No such key means that it was lost,
two mean that it was applied twice, and one means that it committed just there.

**Faults strike under that load.** `FaultSuite` strikes a simulated cluster three times with one fault, on 3, 5 or 9
nodes with 1 to 3 lanes, and in a few cases on 1 and 24. Files are tiny, so checkpoints and trimming never stop. Threads
stall at random and syncs lag, since otherwise nothing is ever unsynced when the power fails. After each strike the
cluster must become whole by itself.

| what the store must survive | the test's fault | how we know that it struck | what is demanded, besides a right history |
|---|---|---|---|
| kill, pause | `KILL`, `MACHINE_VANISHES`, `PAUSE` | status misses the node | a commit in every second |
| a deposed leader wakes | `DEPOSED_LEADER_WAKES` | it is asked directly, and answers | no stale version |
| cuts, one-way too | `CUT`, `CUT_ONE_WAY`, `CUT_ONE_PAIR`, `BROKEN_LINKS` | status shows it behind (`CUT`) | a commit in every 4 s |
| no quorum | `NO_QUORUM` | status says "not serving" | no commit, then recovery |
| power loss everywhere | `POWER_LOSS_EVERYWHERE`, in mid-write and mid-recovery | no commit | recovery |
| a torn write | `TORN_WRITE` | repeated until ten writes have lost bytes | a commit in every second |
| a flipped bit | `FLIPPED_BIT_IN_LOG`, `_AT_LOG_END`, `_IN_CHECKPOINT` | the node restarts on that file | the damaged file goes |
| a full disk | `FULL_DISK` | the node stops | a commit in every second |
| an empty or old disk | `EMPTY_DISK`, `OLD_DISK`, `ONLY_CHECKPOINT_LOST` | it and a node that missed commits are the only majority | no commit, and status says not caught up |
| wrong clocks | `WRONG_CLOCKS`: half to double speed, jumps both ways | | a commit in every 4 s |
| a foreign node | `FOREIGN_NODE` | the node stops | a commit in every second |
| (not promised) | `STALLED_THREAD`, `STORM`, `STORM_AT_BIRTH` | | recovery |
| (not promised) | `STORM_WITH_MESSAGES_ASTRAY`: one in twenty between nodes is lost, late or repeated | | a commit in every 4 s until the storm, then recovery |

`NodeFaultsTest` and `DiskFaultsTest` do most of these to real processes, with production's file
sizes. `bench store --check-history` records the same history while faults come from outside. Bounds
on memory and disk, slow disks and `force-rejoin` are left to the store's own tests.

### Can the checks fail?

This section is about the first store. The second has [its own table](store-traps.md).

Twenty-four defects are planted in wrappers around the model, a split brain among them, most of
them striking one call in a hundred. `RecordedRunTest` demands that each is caught by its own rule.

Twenty-three more were planted by hand in the store itself, one at a time, against the fixed seeds. They were: no sync
(four ways), no checksum (two), rejoining without peers or without their logs (three), a fresh version given too soon
(three), a commit sent again (two), a read too early or too late, a replay applied twice, a conflict check that forgets,
watches dropped, a foreign disk taken in, and three of the four below. Nineteen were caught, and four got past:

- *No checksum on a log record.* A random flip nearly always hit log that no restart replays. That
  added `FLIPPED_BIT_AT_LOG_END`, which catches it.
- *Trimming after one checkpoint instead of two.* The logs never outgrew their bound. That added
  `ONLY_CHECKPOINT_LOST`, which catches it.
- *Matching a proposal by round without its term*, and *voting again after a restart*. Nor did 320 more
  storms each catch these: both guard a window that another rule nearly closes. `SequencerTest` and
  `FollowerTest` now play those windows directly, and each fails when its defect is planted.

### What they found

There was no wrong answer in about 18,500 simulated cases, spread over the store's successive versions. There were four
bugs, of which the first five seeds would have shown only the last. A node's *view* is what it knows of its peers.

| bug | fault and seed | fix |
|---|---|---|
| The leader died while a follower was copying its log. The follower withheld its vote for 1 s, then took the dead leader's old message for a heartbeat. | `PAUSE` 16 and 30, `TORN_WRITE` 27 | A call for votes ends the copy. |
| A node waited 2 s for a checkpoint from a dead peer, and all commits waited for that node. | `FULL_DISK` 143, `PAUSE` 178 | The copy ends when its donor leaves the view. |
| Nothing read the last bytes of the term's file, so a flip there stayed. | `FLIPPED_BIT_IN_LOG` 60 and 61 | The whole file is checked. |
| A leader kept its lane while the thread that answers commits hung. | `STALLED_THREAD` 2, 11, 17 | It hands over after 0.5 s without a view. |

Those seeds stay in `FaultSuite`, though any change to the store's timing sends a seed elsewhere. What protects against
a return is a sweep of seeds (`-Dseeds=0-200`, at about 1.5 s a case).

One bug got past these checks and was found by the simulation of the whole system: a client that
could hear a node but not reach it kept sending it reads. Here progress means that *some* client
commits, and the faults that last are between nodes.

### What is not shown

- A real cut of power is not. A killed process loses only its own buffers. The simulation shows that the store asks for
  each sync, but that the real files then sync is taken from reading `DirectFile`.
- Nor is data that is lost on two replicas at once, which the store does not promise to survive.
- Nor is real-time order between machines, since each machine's history is checked by itself.
- The simulated load is light, at about 1,000 calls a second. With five real processes at 30,000 transactions a second,
  13 faults in 150 s gave a right history and no wrong answer in 3 million.

## Wrong guesses

The first of those bugs looked like split votes, since Raft's jitter is small. The trace showed no vote at all.

One failure was the test's own. `NO_QUORUM` allowed only 0.5 s for answers on their way.
On 6 nodes with 6 lanes, seed 15, one commit was acknowledged at 0.51 s. Its round was already in all
three logs of the lane that had lost its quorum, and was waiting for the *other* lanes to elect
leaders. That is a right answer. The exact rule is "no version past the lost lane's last round".
Seed 768 (5 nodes, 2 lanes) looks the same: one answer at 0.51 s, for the round before the lost
lane's last. The check now accepts a late answer only for a round that two of the lost lane's logs
held, which it reads from their disks. Both seeds are among the fixed cases.

That alone proved weaker than the old rule. We planted a leader that forges a follower's acknowledgement,
and a late forgery got past it in one seed, where a follower happened to hold the round. So the lane's logs
must now also stand still after the half second, and the rule about rounds covers early answers too.

| seeds of 30 that fail | the old rule | rounds, if an answer is late | rounds always, and still logs |
|---|---|---|---|
| forges all from 0.2 s on | 19 | 19 | 30 |
| forges one, after 0.7 s | 21 | 20 | 30 |
| forges one, after 0.2 s | 1 | 1 | 19 |

We first tried keeping the old rule wherever no other lane can hold an election. Seed 194 (9 nodes, 3
separate lanes) showed that a right answer can be late there too. It is a fixed case now.
