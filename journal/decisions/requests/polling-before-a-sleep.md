# Polling before a sleep

2027-01-10 · current

## Problem

Three rows of [the survey](../testing/the-survey.md) were behind ZooKeeper after [the work for a few clients](a-few-clients-that-wait.md): a Curator lock with 24 contenders at 0.72 of its rate, sets of 150 kB at 0.81, and one client's gets at 0.84.
The aim was twice ZooKeeper's rate.

## What a hand-over waits for

[The patch](polling-before-a-sleep.patch) has a trace, switches for each option, and a driver that lets them take turns on one cluster. These counts are means of 2,136 hand-overs, with three store nodes and three servers.

| For one hand-over | All that happens | On the critical path | The least possible there |
|---|---|---|---|
| Calls of clients | 5 | The delete and a listing | The same |
| Commits | 3.2: the delete, the next create and its subscription | 1 | 1 |
| Syncs, on all nodes | 9.3 | 1, and the rest of one that is under way | 1 |
| Reads of the store | 6.4 | 1. The delete's own was made ahead in 95% | 1, since no answer may be stale |
| Reads made again; conflicts | 0.15; 0.02 | Some of those | 0 |
| Pushes to servers | 20 | 1 | 1 |
| Timers | | None in the rounds that we read | 0 |
| Sleeping threads of ours that are woken | | 10, by the code | 0 |

The ten are the serving loop, the leader, a follower, its thread that syncs, its main thread again, the node that hears of that, and the server's link to the store. For the listing they are the serving loop, a store node and that link.
So no trip was left to remove, and the wake-ups were what remained. These virtual machines halt an idle core at once. To wake one costs its waker 10 to 45 µs, and a poll or a section goes to three nodes.

## Options

One run on 32 AMD EPYC cores, with ZooKeeper 3.9.6 beside it. Each figure is operations a second, as the median and the worst of five slices of 0.2 s, or 0.4 s for the large sets. The host stole a core in the first column, and at most 0.1 in the others.
Slices flatter us beside ZooKeeper, as the first row shows, so compare our rows with each other. No answer was wrong.

| Who polls, and for how long | 8 locks, 32 contenders | 1 lock, 24 | Gets by 1 | Sets by 1 | Sets by 12 | Sets of 150 kB by 8 |
|---|---|---|---|---|---|---|
| Nobody | 1,396; 909 | 350; 325 | 2,258; 1,738 | 671; 482 | 6,856; 6,716 | 1,724; 1,602 |
| `store-main`, 1 ms | 1,537; 925 | 486; 394 | 2,405; 2,178 | 863; 510 | 8,213; 7,846 | |
| That, `to-store` and the serving loops, 0.3 ms | 1,533; 747 | 432; 364 | 3,602; 2,108 | 754; 603 | 8,963; 7,083 | |
| **The same, 1 ms** | 1,482; 642 | 509; 426 | 3,557; 2,674 | 1,044; 872 | 9,024; 7,949 | 2,186; 1,653 |
| The same, 2 ms | 1,598; 1,011 | 527; 479 | 3,636; 3,367 | 908; 804 | 9,629; 7,968 | |
| The threads that sync too, 1 ms, however busy the machine | 1,651; 1,052 | 526; 412 | 3,813; 1,954 | 1,000; 923 | 9,203; 8,521 | |
| ZooKeeper | 1,460; 1,316 | 390; 292 | 1,624; 1,450 | 527; 399 | 5,776; 5,260 | 1,445; 1,334 |

The last two of ours gain no more than the slices differ, and would burn more.

| Not kept | What it gave |
|---|---|
| Polling without a yield | On five cores it was worse than sleeping: 1,842 gets by 1 against 2,370, and 4,699 with the yield. The lock made 243, 410 and 423. Linux can put the thread that must answer behind the one that polls. |
| Polling on a busy machine | With the whole cluster on five cores the lock made 215 against 234, and 353 against 410 in another run. Gets still gained. |
| Reading ahead for a large set | 1,825 against 1,724, within the noise. |
| No gap between the syncs of sections for a few clients | 1,847 large sets against 1,724, and a worst slice of 1,251. |
| Checkpoints only after 4 GB more of log | 1,830 large sets against 1,724, and a worst slice of 1,227. |
| Never taking a lock's waiters for a crowd | 369 against 366, on five cores. A loop did so once in a hundred hand-overs. |
| Reading the listing ahead, at the event | Not built. The answer needs a poll that was sent after the call came, and the read already travels with that. |

## Choice

A loop looks at its sockets for up to 1 ms before it sleeps, and yields between looks (`BusyPoll`). Nothing changes in what is sent, or in its order. All of these must hold:

- Most of its waiting time has lately gone on waits of under 1 ms. So an idle node sleeps as before.
- It has no crowd, and works for under two thirds of the time.
- The process has four cores or more and no CPU quota. Its cores were 70% idle in some second, and have been half idle since (`SpareCores`).

`ThreadPlacer` takes that measure, so nothing polls where it does not run: on another system than Linux, or under a filter of system calls, as in most containers.

**It costs CPU at light loads.** Each loop that polls can take a whole core, though only from the idle half of the machine.

## The result

Three runs in turn with ZooKeeper, on the 32 cores, each on a fresh cluster. The host stole 6/7/2 core-seconds from us in 33 s, and 1/0/0 from ZooKeeper. No answer was wrong.

    bin/measure signalbox --servers 3 'survey warm:32:10 lock:24:1 get:1:100 set:8:150000 lock:7:1'

| Operations a second | Signalbox | ZooKeeper | Ratio of medians | 0.6, on another host | Cores: ours; ZooKeeper's |
|---|---|---|---|---|---|
| A lock with 24 contenders | 370/385/412 | 397/430/408 | **0.94** | 0.72 | 5 to 6; 1.7 |
| with 7, which nothing was tuned to | 498/528/535 | 446/494/477 | 1.11 | | 7; 1.9 |
| Gets by 1 | 3,722/3,064/3,103 | 2,505/2,540/2,344 | 1.24 | 0.84 | 5; 0.7 |
| Sets of 150 kB by 8 | 1,509/1,552/1,622 | 1,267/1,552/1,739 | 1.00 | 0.81 | 9; 4 |

The lock is still behind. It is the first row after a short warm-up, so cold code may be why it is below the slices. **The p99 of those gets is 1.5 to 1.6 ms, and ZooKeeper's 0.5 to 0.7.** We did not take it without polling, so polling may be the cause.

**The main job** ran once, at 50,000 writes a second on 500,000 znodes, with polling allowed and forbidden in turns of 4 s. Only 11 of the 32 cores were idle, so by the rule nothing polls at that rate or above.
Once the compilers had settled, the seconds' medians were 9.1 to 9.9 ms where it was allowed, and 9.7 to 9.9 where not. Their p99 were 16 to 18 ms, and 16 to 45. The host stole 0.7 cores.
It was not timed at a lower rate, or on separate machines, where a store node with idle cores may poll. Nor were the other workloads timed with polling.

## What stands in the way

This is a hand-over with polling, on the 32 cores and with the trace on.

| Step | Median, µs | The quickest tenth |
|---|---|---|
| From the delete to its event | 858 | 670 |
| The client, until it lists | 564 | 313 |
| The listing | 215 | 132 |
| The client, until it deletes | 472 | 268 |

Half is Curator and the stock client, which ZooKeeper pays too. With a sync of 250 to 350 µs and six hops of about 50, the least is about 1,650 µs, or 600 hand-overs a second. We are within twice that limit, and **twice ZooKeeper's rate is beyond it.**
What is left of ours is mostly the delete's wait for a sync that is under way. To end that, a log would need two syncs in flight, or a subscription would have to wait for the next commit. Neither was tried.

## This round's other changes

We looked for what the new order of a loop's work, and the speed work through 67ac8bd3, had cost the other workloads since 0.6. We found nothing that stood out of the noise, **but the noise would hide a tenth.**

All the survey's rows ran on five shared cores, in five slices each, ClickHouse's at a smaller size. Seven of the lowest, at 0.75 to 0.90 of 0.6, ran again in eleven slices and the other order, and came to 0.90 to 1.04. Their ranges all overlapped.
The other workloads took three turns there at a quarter of their size or less, with under 0.8 cores stolen. On the 32 cores the host stole up to 8, and our own time limit cut off three runs of six.

| | Five cores: 0.6 | 67ac8bd3 | 32 cores: 0.6 | 67ac8bd3 |
|---|---|---|---|---|
| Hot sets, thousands a second | 45/41/48 | 45/37/44 | 179 | 254/121 |
| Sequential creates, thousands a second | 21/22/23 | 23/18/21 | 101 | 95/126 |
| The last watcher, ms | 114/51/102 | 110/48/86 | 99 | 87/81 |
| Catching up, ms | 73/69/79 | 78/86/82 | 67 | 61/47 |
| Others' write p99 while a rack expires, ms | 175/354/391 | 148/188/113 | 109 | 28/68 |

The two low rates of hot sets on 32 cores had 3.6 and 7.9 cores stolen. Catching up looks slower on five cores and quicker on 32, and is the row to time again.

## Wrong guesses

- That the lock lost by a trip or a timer. The earlier work had removed those.
- That large sets were held up by the disk or by checkpoints. Polling gave them more than either option for those.
- That five cores could show what a hand-over gains. Seven JVMs fill them, and the lock gained nothing there.
