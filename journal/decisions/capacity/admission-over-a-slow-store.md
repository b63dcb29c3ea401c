# Admission over a slow store

2027-01-10 · current

## Problem

A loop's window for writes shrank whenever a write took over 100 ms, down to 60 writes. That drains a queue, but shortens no sync and no distance. So a slow store lost its rate, and the backlog only grew.
Even below 100 ms a loop had at most 490 short writes under way, since each was charged 16 kB of 8 MB. A model that studied the system's scale found both, with real servers over real store nodes in virtual time.

## Choice

- **The target is twice the base time,** if that is more than 100 ms. A *probe* finds the base time (`BaseTime`): a full window whose batches take over 40 ms goes down to an eighth for two round trips, and times the next batch.
- **Probes go by the wall clock.** One begins only with a second, and only once in nine. The first second of those nine brings all full windows together.
- **The window for short writes grows with the base time,** from 490 writes at 20 ms to 3,900. Over a quick store it is as it was.
- **The heap has a bound of its own.** It is still 8 MB of charges, but a write pays 2 kB for each node that it names, up to 16 kB. So 3,400 plain sets fit, and still only 500 multis that may each read 170 kB.

## What it gains

Over a model store, one loop is offered 9,000 single writes a second (`AccountTest`):

| A write takes, ms | 60 | 90 | 110 | 150 | 300 |
|---|---|---|---|---|---|
| Carried before | 8,850 | 5,905 | 826 | 607 | 505 |
| Now | all | all | all | all | all |

We did not measure the parts apart. By arithmetic the first two columns are the larger window's alone, and the target alone would give 4,450, 3,300 and 1,600 in the others.
Eight loops that overload a store of 10,000 writes a second, 300 ms away, got 3,200 and now get over 9,000. Pipelines beside a modest client got 6,100 there, and now get over 20,000.

On real processes, one server of two loops was offered 12,000 sets and 2,400 reads a second from 3,000 sessions. It shared four cores of a crowded machine with three store nodes and the generator. Each row is one run.

| With 60 ms added to each sync | Sets a second | Write p50 | Write p99 | Read p99 |
|---|---|---|---|---|
| 0.5 | 5,069 | 14.5 s | over 1% were never sent or failed | likewise |
| With one charge (see below) | 12,088 | 285 ms | 737 ms | 741 ms |
| With two, and a later probe; the host took eight cores | 13,239, catching up | 385 ms | 4.7 s | 4.6 s |
| As it landed | 12,044 | 279 ms | 713 ms | 713 ms |

Without the slow disks all carried the 12,000, at a p99 of 23 to 38 ms, but 118 ms in the last run, which shared its cores with another cluster. In the same place, `fleet --overload 2` kept 47% of a peak of 19,000 on 0.5, and 79% and 97% with the second and third row's code. Those single runs are rough.

Reads had waited 18 s where the median write took 1.5. They were not held by their own window in any trace of ours. A read waits behind its session's writes, and we take it that sessions which mix the two had short batches, and so shared the 60 places. We built nothing for it.

## What failed

| Attempt | What happened |
|---|---|
| Halve the window for as long as that helps, whenever the target is missed ([patch](admission-by-halving.patch)) | Right for one loop. Eight fell out of step: the first to finish filled the store's queue again, and the others took that for its nature. Their targets went from 100 to 470 ms in three seconds, and a modest client's writes took 368 ms in place of under 45. |
| One deep cut, still whenever the target is missed | The same ratchet, to 320 ms. Only the wall clock and the limit of one probe in a period ended it. |
| Let the window for short writes fill the 100 ms over a quick store too | A modest client beside 20,000 others waited 100 ms in place of under 25. |
| One charge by the nodes named, for the window and the heap alike (in the same patch) | A batch of three calls cost three times as much as before, so a quick store got less. `DeepStormTest` caught it. |
| Probe only once as many wait as are under way | It put off the first probe, and a backlog that began meanwhile lasted 13 s on real processes, in the run in which the host took eight cores. |
| Let the window grow back by itself after a probe | It took seven round trips from the floor. It now returns to its first size at once if it had shrunk in vain. |

A fixed target of 400 ms was not built: an overloaded quick store would have a queue four times as long. Nor was a charge that is settled once a write is decided, since a retry reads again without asking.

## What is left

- When a store turns slow, the window shrinks for up to a second or two before the probe, so the p99 is 1 to 2 s for a few seconds. If it slows again within the period, the next probe is up to 9 s away.
- A probe costs a full window two round trips in nine seconds, which is 6% at 300 ms.
- A server that joins an overloaded store takes the queue for its nature until the next period. One whose wall clock is wrong does so for good, and may double the queue.
- A session that mixes writes with reads of busy nodes gets only a few calls into each round trip. With 1,000 such sessions and syncs of 60 ms, 7,200 of 12,000 writes a second were carried in virtual time, where it had been 3,600. No window was full.

## A lost rack

With syncs of 120 ms, a tester had seen a rack's last ephemerals go at T + 5.1 to 5.3 s. `bench rack-loss --simulate-store 3 --simulated-servers 3 --sync-ms 120` gives T + 3.0 s before this change, and T + 3.1 s with one charge.
Processors cost nothing there, so the other two seconds are most likely [starved cores](../../bugs/sessions/bug-lost-rack-was-late-on-slow-disks.md). We changed nothing.
