# The main job with one sync and cores of its own

2027-01-10 · current

**The question.** What did the second round of changes gain, and what makes the tail now? They were [own cores](../decisions/requests/cores-for-relays.md), [one sync](../decisions/store/one-sync-at-every-rate.md), [subscribers beside their node](../decisions/watches/subscribers-beside-their-node.md), paced herds and [fewer bytes](../decisions/requests/the-ledger-of-a-write.md).

**A write costs the servers and the store about a tenth less, and allocates a quarter less. The p99 is not surely better.** Spells of a slow disk and of compiling decide it, and at 150,000 it is 300 ms or more.

## Beside 0.5

7a7b1356 and d49ffdf5 took three turns each on a machine of 32 EPYC cores that ran nothing else, for ten seconds at each rate. No answer was wrong. The newer generator loaded both, and kept to nine cores. That may be why 0.5 did better than [before](the-main-job-after-the-first-changes.md).

    bin/measure signalbox --checkout SIDE --rates 76000,92000,100000,112005,125000,137000,150000

In the first run of 0.5 the host stole up to 2.7 cores. In all others it stole under 0.1. Seven of the new code's 21 stages counted as quiet, and none of 0.5's.

| Offered | Write p99 of 0.5, ms | New | Write p50 of 0.5 | New |
|---|---|---|---|---|
| 76,000 | 86 / 21 / 19 | 20 / 46 / 35 | 28 / 12 / 12 | 10 / 12 / 12 |
| 92,000 | 158 / 20 / 19 | 21 / 33 / 42 | 36 / 12 / 12 | 11 / 11 / 10 |
| 100,000 | 249 / 28 / 30 | 30 / 20 / 20 | 53 / 14 / 14 | 13 / 10 / 11 |
| 112,005 | 881 / 54 / 77 | 963 / 23 / 33 | 132 / 17 / 18 | 16 / 12 / 14 |
| 125,000 | 1,278 / 71 / 58 | 192 / 40 / 77 | 234 / 25 / 23 | 35 / 15 / 21 |
| 137,000 | failed / 169 / 124 | 88 / 44 / 104 | 836 / 41 / 30 | 33 / 17 / 27 |
| 150,000 | failed / 811 / 1,417 | 1,090 / 293 / 700 | 758 / 177 / 322 | 118 / 38 / 97 |

| At 100,000 | 0.5 | New |
|---|---|---|
| The servers' µs for a write | 120 / 120 / 120 | 111 / 104 / 104 |
| The store's | 48 / 48 / 47 | 43 / 40 / 42 |
| Allocated by the servers, kB | 14.6 / 14.5 / 14.4 | 10.2 / 10.3 / 10.2 |
| Write to event p99, ms | 235 / 29 / 32 | 38 / 38 / 29 |

**The new code was worse at 76,000 and 92,000 in two runs.** A sync took 1.9 to 2.0 ms in the first of those stages, against 0.8 for 0.5. Just after the data are loaded the nodes write 430 MB a second in place of 290. We suspect checkpoints, which no longer pause, and did not test that.

## The worst seconds

[The script](the-worst-seconds.patch) replaces that of [the earlier trials](../decisions/requests/cores-for-relays-by-the-second.patch). Four clusters of 90093f2e each ran for 45 s at 100,000, 45 s at 120,000 and 20 s at 135,000.

| JVM options | p50 / p99 at 100,000 | 120,000 | 135,000 |
|---|---|---|---|
| As they are, with 0.7 cores stolen at first | 17 / 94 | 19 / 69 | 31 / 222 |
| As they are | 12 / 120 | 15 / 58 | 25 / 132 |
| C2's thresholds at about a third | 11 / 31 | 15 / 90 | 23 / 164 |
| `FreqInlineSize=120`, `InlineSmallCode=1000` | 11 / 23 | 15 / 69 | 19 / 43 |

- **About every 33 s the disk is slow for 2 to 5 s.** A write to it then takes 1 to 2 ms in place of 0.2, and most of the worst seconds follow. The host probably flushes its cache then. Our nodes write 290 to 370 MB a second, and discard about 100.
- **After such a spell the compilers often take one to three cores.** A backlog runs code that was compiled out, so it probably lasts longer than the spell.
- In the first seconds at a high rate the servers' compilers take up to 2.8 cores.
- No pause of a JVM was over 18 ms, no allocation stalled for longer, and no process left its share of the cores.

### Less inlining

The last row looked like a cure, so [that change](less-inlining.patch) took three turns with 5c5cf837. These runs began at 100,000, so that column includes the warming up.

| Write p99, ms | 100,000 | 112,005 | 125,000 | 137,000 | 150,000 |
|---|---|---|---|---|---|
| As it is | 181 / 236 / 23 | 72 / 37 / 172 | 334 / 42 / 66 | 125 / 64 / 131 | 173 / 277 / 639 |
| Less inlining | 27 / 101 / 54 | 67 / 52 / 1,581 | 42 / 80 / 72 | 50 / 2,196 / 80 | 467 / 528 / 913 |

The whole run took 8% less CPU, and `pipeline` and `storm` were no slower. A write allocated 3% more. **The p99 was no better, so it was not kept.** It deserves longer runs.

**Three stages of all these had a stall of 1 to 2 s,** with little steal and no slow mean sync. We kept no logs of them, and do not know the cause.

## Ten minutes

a2dec9be ran once at 100,000 a second for ten minutes, with 0.08 cores stolen and a core's slowdown of 1.29. The write p50 was 10.8 ms and **the p99 40.4,** and the read p99 was 30.1. Of the 600 seconds, 484 had a write p99 of at most 25 ms, and the worst had 162. No answer was wrong, and eleven cores were idle.

## What to try next

1. Write and discard less, since the disk's spells now make the tail at 100,000: incremental checkpoints, and checkpoint files that are used again.
2. Count the early entries under this load. One late section turns the single sync off for a second.
3. Keep the nodes' logs of every run, to catch the long stall.
4. Above 125,000 every share of the cores is over 80% busy, and only less CPU will help.

## Wrong guess

That one good cluster showed a gain. The cluster with less inlining had probably just missed the disk's spells.
