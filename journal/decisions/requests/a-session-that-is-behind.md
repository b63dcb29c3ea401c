# A session that is behind

2027-01-10 · current

## Problem

On separate machines a read took 20 ms, a fresh read 35 and a commit 50. A session that offered 60 mixed jobs a second got 15 to 50, and its waits grew to 48 s beside idle cores.
We gave a simulated store about those times, and counted each step, cut and conflict. These runs are in virtual time, so each is exact for its seed.

    FAR='--seed 1 --keep --strict --threads 2 --simulate-store 1 --sync-ms 10 --store-delay-ms 18 --simulated-servers 3 --warmup-seconds 3 --seconds 5'
    bin/signalbox bench fleet $FAR --sessions 100 --nodes 100000 --locks 2000 --services 1000 --rate 6000
    bin/signalbox bench queues $FAR --sessions 2000 --nodes 50000 --rate 4000,12000,4000

In the first, every session has a backlog, and each got 60 calls a second. It went round in *cycles* of some reads and a write batch, with seven calls in 115 ms. Five things were wrong.

1. **A cycle took three trips:** a fresh read, the batch's own read, and its commit.
2. **A quarter of the batches conflicted.** A batch ended before a read of a node that had changed since the session last looked. But a session that is behind has always just looked.
3. **Nearly half of the calls in long batches were read in vain,** since only their rows showed where to cut.
4. **One session's reads aborted everybody's creates.** A batch went whole to the owner of any contended node in it. In the second run, 15% of the batches at owners were aborted.
5. **An owner ran one group at a time** unless 64 batches waited. So a forwarded write waited for the group ahead.

## The limit

A read must show its node as it was between the session's writes around it. Inside their transaction that is a conflict, which a busy node nearly always loses.
So a cycle ends at each read of a busy node, at each listing, and where a second owner is needed. The next write can leave only when that read has been answered, so a cycle takes a read and a commit at least.
The main job's mix has such a read about every seven calls. That makes 100 calls a second at 70 ms.

## Options

| The first run | Calls a second of a session | Conflicts | Queries | Marks |
|---|---|---|---|---|
| Before | 60 | 3,740 | 294,000 | 67 |
| **All of the below** | **97** | **341** | **140,000** | **9** |
| Without: reads that were waiting when the last step began go at the watermark, and the writes behind them are read for in the same trip (`ReadAhead`) | 80 | 316 | 149,000 | 6 |
| Without only the second half of that | 80 | 341 | 148,000 | 5 |
| Without: a cut batch is followed by an offer of at least eight calls | 94 | 321 | 139,000 | 2 |
| Without: a batch's first conflict marks no parent | 96 | 312 | 140,000 | 57 |

The step from 60 to 80 is that of `OwnWrites` and `BusyNodes`. A session knows its own last zxids, so it can look six commits back for others' changes. Its loop remembers such a node for 5 s, and cuts before it has read anything.

| The second run | Write p90 at 4,000, ms | At 12,000: p90 / p99 | Batches aborted at owners | Back at 4,000: p99 |
|---|---|---|---|---|
| Before | 127 | 259 / 1,237 | 1,857 | 3,457 |
| **All** | **98** | **157 / 582** | **50** | **1,745** |
| Without: an owner begins a group every quarter of a commit, and 10 ms at the soonest | 125 | 199 / 729 | 174 | 2,523 |
| Without: no create that another node numbers goes along to an owner | 102 | 183 / 762 | 264 | 2,490 |
| Nor does a read | 99 | 192 / 655 | 1,151 | 1,966 |
| Without the reads at the watermark | 97 | 170 / 758 | 31 | 2,671 |

The p99 there is that of a handful of sessions, and moves by a fifth with any change. The owner's earlier groups cost 7 to 11% more transactions in that run.

Nothing here changes the order of a session's writes. It still has one batch under way, which is all that any owner sees of it. `ReadAhead` only fetches rows, and the store checks them as it does any others.

`MixedBacklogTest` replays all frames of such sessions against one history, while owners are paused, killed and replaced. It passed 60 seeds.
On real processes, two new servers ran `bench queues --strict` beside two of 0.6 and its store, while one old owner was paused and killed three times. No answer was wrong, and no connection was lost.

## What we did not build

| Idea | Why not |
|---|---|
| Send the next write while the read is under way | A cycle would take 50 ms. But if the read's version dies in an outage, the write has happened, and the read can only be hung up on. |
| Send a chain of commits, and read between them afterwards | Two may land in one round, which has no version between them. The store can count a node's sets up to a commit, but keeps no data for that moment. |
| A chain across owners | A commit can follow only one of its own client. Through the store, conflicts can say "not if" and never "only if". So a session pays a trip for each change of owner. |
| Listings among writes | It would end a fifth fewer cycles in the main job, by arithmetic. But a listing would have to show the batch's own creates, and pass the checks for abandoned locks. |

## Wrong guesses

- **That reading at the watermark would gain much by itself.** It gained nothing in the first run. It is what lets the next batch share the trip.
- **That a read which was waiting may always use that version.** One that a check has held back must see what it waited for. `AbandonedPlacesTest` caught that.
- **That a loop would learn of busy nodes by itself.** A session whose batches all go to owners never showed it one. It now takes a read before which an owner has cut for one.
- **That writes which the slow log showed for seconds in `read` had been reading.** A batch that went to an owner, and was cut there before its contended call, was not counted as forwarded. That is by reading the code. All time at an owner is now `contention`.
