# When is a watch crowded?

2027-01-04 · current

## Problem

While a watch has few subscribers, a change writes an entry and a signal key for each. Past some bound the watch is
[crowded](herd.md): a change writes one entry to the shared feed and one to the watch's history, and *every serving
event loop of every server* reads that entry. So a low bound spares writers and taxes all loops. [The starting
design](../architecture/starting-design.md) left the bound to be measured.

## Options

We tried bounds of 0, 2, 8 and 32, and also "8, busy", in which any subscriber of a node that is marked as contended
counts as a crowd. Commit `658ed9a` holds them, as the settings `trial.crowd` and `trial.busy`. They ran on a half-size
`fleet`, [as the other trade-offs did](../requests/forwarding.md#how-all-three-trade-offs-were-measured).

Each row is a run. A p99 is that of writes / reads / a write to its event, in ms. Cores are those of store nodes +
servers. Time ran out before the third runs of 0, 2 and 32.

| variant | at 15,000: p99 | cores | at 30,000: p99 | cores | of 60,000: acknowledged | cores |
|---|---|---|---|---|---|---|
| 0 | 53 / 35 / 60 | 7.0+7.4 | 110 / 76 / 121 | 8.0+9.9 | 52,700 | 10.2+11.1 |
| 0 | 32 / 22 / 37 | 7.8+7.9 | 61 / 44 / 71 | 8.3+10.0 | 55,900 | 10.0+11.7 |
| 2 | 45 / 31 / 49 | 7.6+7.9 | 100 / 71 / 109 | 9.3+10.1 | 52,600 | 10.6+10.8 |
| 2 | 57 / 39 / 64 | 7.2+8.0 | 128 / 89 / 135 | 8.7+9.8 | 48,200 | 10.5+10.5 |
| 8 | 76 / 49 / 79 | 7.2+6.8 | 211 / 145 / 210 | 8.0+9.4 | 45,100 | 10.8+10.1 |
| 8 | 37 / 25 / 40 | 8.4+7.8 | 117 / 81 / 118 | 9.4+9.9 | 52,600 | 11.1+10.9 |
| 8 | 52 / 37 / 61 | 8.8+8.0 | 198 / 139 / 203 | 9.5+10.6 | 43,400 | 12.0+11.2 |
| 8, busy | 93 / 59 / 93 | 8.2+8.1 | 173 / 122 / 190 | 8.3+10.0 | 45,000 | 11.1+10.8 |
| 8, busy | 49 / 34 / 56 | 8.0+7.6 | 99 / 69 / 104 | 8.6+10.1 | 48,600 | 11.0+10.6 |
| 8, busy | 76 / 49 / 80 | 8.0+7.5 | 99 / 70 / 102 | 8.8+9.7 | 48,000 | 10.6+10.9 |
| 32 | 65 / 45 / 69 | 8.1+8.5 | 317 / 237 / 309 | 10.4+10.2 | 43,700 | 11.4+10.4 |
| 32 | 44 / 31 / 50 | 7.9+7.6 | 95 / 67 / 100 | 9.2+10.1 | 49,100 | 11.7+10.0 |

| other workloads, in ms unless stated | 0 | 8 | 32 |
|---|---|---|---|
| `rack-loss` (4 s timeout), all gone after it, s | 2.6, 2.5 | 2.7, 2.8, 2.7 | 3.1, 3.2 |
| its bystanders' write p99 | 102, 146 | 132, 90, 137 | 287, 297 |
| its cores | 5.4+4.2, 5.6+4.2 | 5.6+4.3, 5.9+4.7, 5.7+4.6 | 8.7+4.5, 7.9+4.4 |
| `herd`, last event | 71, 67 | 73, 69, 70 | |
| its last listing | 157, 133 | 139, 134, 150 | |
| its bystanders' write p99 | 94, 90 | 103, 103, 147 | |

## Choice

**A watch is crowded when it has more than 8 subscribers, however busy its node is.** That is not the bound that
measured best.

- **32 loses.** In `rack-loss` each directory has ten watchers, who then all get entries of their own. The store works
  40% harder, and the cleanup misses its goal of 3 s.
- **0 was fastest.** Both its runs beat all three of 8, at 30,000 and at saturation, if narrowly, and the store used up
  to a core less. But then no session has a log of its own, which the user requires, and every loop reads every watched
  change from one group of keys, on one thread of the store. That costs little with 16 loops, but it grows with loops
  times writes, where all else divides among the servers. It was not measured on more servers. Whoever wants 0 should
  first stripe the shared feed.
- **2 cannot be told from 8** in these runs, and sends more to that one group. The trend suggests that it is a little
  cheaper, so it is the first thing to try again with longer runs.
- **"Busy" is within the noise** too, and is more code.

These runs came before [feeds](feeds.md) changed the costs, and were not repeated.

## Wrong guesses

- We thought that a bound of 0 would drown the loops in entries for other loops' sessions. With 16 loops it cost the
  servers less than a core.
- We thought that busy nodes would matter. Since [sets stopped conflicting](../requests/hot-keys.md) a hot node is seldom marked, so
  the mark is no longer a sign of being busy. A rule that goes by a node's rate of change was not tried, and a busy node
  with a few subscribers still writes to each one's log every time.
