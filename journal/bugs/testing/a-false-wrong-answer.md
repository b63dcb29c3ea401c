# A wrong answer that was very likely the benchmark's

2027-01-04 · current

## Problem

One overloaded run of the main job, `fleet`, on `cd277fa` exited 1, which means that it saw a wrong answer. A script
threw its text away. All that remained was that it had 60,000 sessions and four load processes, that it was the first
cluster on a cold machine, and that **36.0 thousand writes a second were acknowledged of 40 thousand offered**. Some 45
later runs were clean. A wrong answer comes before all work on speed, so we had to explain it.

## Options

### A bug in the benchmark

`fleet` steps through its rates until under 90% of one is acknowledged. Its processes share their counts, but each
divided them by the stage's length *on its own clock*, and under load those differ. So near 90% some processes went on
to the next rate, while the others began the final audit of nodes that were still being written:

    durable: 13690 sets were acknowledged and 0 lost, but the versions add up to 7071

36.0 is 90% of 40. The two numbers had been in our notes all along.

| on a cluster of cd277fa | runs | exit 1 |
|---|---|---|
| its benchmark; one process frozen for 1.6 s as a stage ends, and a rate still to come | 1 | 1 |
| the same, in the last rate | 1 | 0 |
| its benchmark; no fault, a starved machine, one-second stages rising until one saturates | 6 | **4** |
| the same with the fixed benchmark | 8 | 0 |

### Every other way to exit 1

| way | possible for that run? |
|---|---|
| The launcher, a port, or a cluster that does not start | No: it had figures. |
| An exception in the script | No: that leaves no result file. It did exit 1, and now exits 3. |
| An exception on a loop, a worker that dies or never starts, a full heap, a silent service | No: those exit 70 or 3. |
| A clock offset between processes | No: in `fleet` it moves latencies, and no verdict. |
| A lost write, a reconnect, a lock given up, a session replaced | We found no check that misjudges these. |
| Removing the run's nodes while a session that was left to expire still has ephemerals there | Yes, if one expired or lost its close. It was a second false `error`, and is fixed: they get their timeout and 5 s. |
| A real violation | None was found, as below. |

### A real violation

- **We read the code.** That covered the layer's way of a write, a read and an event, with its retries, duplicates, set
  records, trimming and bounds. It covered the store's pages, old versions, conflict check, ordering, fresh versions and
  commit rule, and the layer's changes since. Nothing there explains a wrong answer from `fleet`.
- **We made 24 starved runs** of 300 to 20,000 sessions, most of them overloaded, on 4 to 14 busy cores: 13 on `cd277fa`
  and 11 on later commits. Fifteen had nodes and load processes frozen at random, for up to 0.9, 5 or 7 s, with a 4 s
  timeout. Ten had tiny bounds: a watch was crowded past 2 subscribers, marks and set records lasted 0.4 s, set records
  had 8 stripes, and pages had 7 rows. Connections broke by the thousand and sessions expired, and no answer was wrong.
- **We ran 600 new seeds** of the simulator on one of those later commits. Its faults include overloaded machines.

## Choice

We blame the benchmark, and have fixed it. A stage's length is now a mean that the processes share (`9a48780`). They
also compare their places in the script whenever they meet, so any other such split ends the run as unfinished, and
accuses nobody. `bin/measure` now keeps the output, logs and data of a run that fails.

**This is not proved.** The bug needs a rate *after* the one that is at 90%. The command was noted, after the run, as
`--rate 20000,40000`, and the first run's own command line is lost. If that was really all, this is not the explanation,
because a split at 20,000 would have left only 30,000 on offer. If it had a third rate, everything fits. The leading
process stopped at 40,000, so its report showed two rates, and repeats with just those two could never fail. We believe
that, because of the 90%, and cannot show it.

## Wrong guesses

- We thought that an overload's wrong answer comes from the paths that only overload reaches. We read most of the layer
  and the store before the one line of the benchmark that branches on a rate.
- We thought that more runs would find it. Ours all had `--past-saturation`, to be harsher, which switched the bug off.
