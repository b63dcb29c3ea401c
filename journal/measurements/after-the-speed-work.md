# After the speed work

2027-01-10 · current

A model that wrote none of the code timed 30c60224 in turn with the release 0.6, a43fccbb, three times each and with no round for warming up. **No answer was wrong, and no session expired.**

**The main job is no quicker on one machine, and at 150,000 writes a second it was worse in two turns of three.** A write takes the servers more CPU. Storms, catching up and a lost rack have gained.

The machine was virtual, with 32 AMD EPYC cores (family 25, model 1: a Zen 3) and 128 GB, and ran nothing else. The generator of 30c60224 loaded both sides. Each command starts a fresh cluster, and 0.6 went first in each turn.

    bin/measure signalbox --checkout SIDE --rates 76000,100000,125000,150000,10000 --fleet '--ramp-seconds 40 --seconds 20'
    journal/measurements/closing-check-figures.sh others signalbox --checkout SIDE

## The main job

Every run is here, in order. Times are in ms, and CPU is in µs for a write. The light rate came last, on warm code.

| 30c60224 | 10,000 | 76,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| Write p50 | 4.2/4.2/4.4 | 9.4/9.0/9.5 | 11.6/10.4/11.3 | 16.8/14.1/15.9 | 27/96/73 |
| Write p99 | 8.8/8.4/8.6 | 15.9/14.6/15.6 | 24.6/17.8/19.6 | **412**/26.2/31.4 | 144/**1,753/905** |
| Read p99 | 6.7/6.0/6.8 | 10.8/9.9/10.7 | 17.4/12.6/14.0 | 363/19.1/23.4 | 122/1,663/651 |
| Event p99 | 9.5/8.6/11.0 | 45/58/43 | 39/57/48 | 399/63/72 | 175/1,802/827 |
| The generator's lag, p99 | 0.7/0.7/0.7 | 0.9/0.8/1.0 | 1.8/1.1/1.4 | 259/2.2/2.8 | 31/1,671/494 |
| Requests never sent | 0 | 0 | 0 | **17,817**/0/0 | 0/0/**23,059** |
| The servers' CPU | 467/467/507 | 128/124/135 | 115/112/119 | 110/104/107 | 98/106/106 |
| The store's | **379/378/381** | 55/52/55 | 46/44/45 | 39/38/39 | 34/34/34 |
| The generator's | 143/143/158 | 60/59/63 | 58/56/58 | 52/54/54 | 48/46/50 |
| Idle cores | 21.3/21.3/20.7 | 12.6/13.3/11.7 | 9.1/9.9/8.9 | 6.3/6.6/6.1 | 3.9/2.8/2.7 |
| Stolen cores | 0.01/0.01/0.01 | 0.13/0.03/0.04 | 0.09/0.02/0.06 | 0.05/0.02/0.01 | 0.02/0.01/0.01 |
| The probe, µs | 20.7/20.6/22.0 | 23.0/22.5/23.1 | 22.9/22.7/23.0 | 23.4/23.5/22.6 | 22.9/23.8/22.7 |

| 0.6 | 10,000 | 76,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| Write p50 | 4.6/4.4/4.4 | 9.9/8.7/9.0 | 11.8/10.3/10.4 | 19.8/14.3/13.6 | 76/22/32 |
| Write p99 | 9.2/9.5/8.4 | 18.0/14.3/15.3 | 22.5/17.9/19.3 | 47.6/78.3/27.1 | 395/94/242 |
| Read p99 | 7.8/6.7/6.3 | 12.6/9.5/10.3 | 15.6/12.3/13.4 | 35.3/68.1/19.5 | 277/61/133 |
| Event p99 | 30.8/12.7/10.1 | 57/33/44 | 56/45/57 | 98/114/63 | 512/142/336 |
| The generator's lag, p99 | 0.7/0.7/0.7 | 0.8/0.7/0.8 | 1.2/0.9/0.9 | 3.3/3.5/1.5 | 144/3.8/9.4 |
| Requests never sent | 0 | 0 | 0 | 0 | 0 |
| The servers' CPU | 496/454/451 | 124/108/115 | 109/103/105 | 108/100/97 | 104/94/96 |
| The store's | 283/250/257 | 53/49/51 | 44/42/42 | 38/36/36 | 34/33/32 |
| The generator's | 160/146/148 | 62/53/57 | 59/55/56 | 55/52/52 | 55/49/50 |
| Idle cores | 21.8/22.6/22.5 | 12.9/15.1/14.0 | 9.7/11.0/10.7 | 5.9/7.4/7.9 | 2.1/4.7/4.2 |
| Stolen cores | 0.01/0.01/0.01 | 0.06/0.01/0.02 | 0.06/0.01/0.01 | 0.10/0.01/0.01 | 0.17/0.01/0.01 |
| The probe, µs | 22.2/20.2/19.5 | 23.5/21.0/22.0 | 23.1/21.8/21.9 | 23.7/22.2/22.1 | 23.6/21.7/22.4 |

- **The servers take 7 to 11% more CPU** from 76,000 up, by the medians. At 100,000 the ranges do not overlap, and the generator's median rose by only 3%. We did not find which change costs that: many fixes of bugs lie between the two commits, besides the speed work.
- **In the three worst stages the generator was late too,** by 0.3 to 1.7 s at the p99, with next to nothing stolen. It is the same program on both sides. We do not know why it fell behind, and three turns cannot show that it does so more often beside the new code.
- **At 10,000 the store takes 1.2 cores more,** as [polling](../decisions/requests/polling-before-a-sleep.md) would. The write p99 is within 0.6's range.
- The tenth that [sends that give way](../decisions/requests/sends-give-way.md) took off the p99 does not show against 0.6.

## Other workloads

The host stole at most 0.11 cores.

| | 30c60224 | 0.6 |
|---|---|---|
| Hot sets, thousands a second | 313/300/295 | 303/309/291 |
| Their p99, ms | 11.6/12.4/12.2 | 11.8/11.5/12.5 |
| Sequential creates, thousands a second | **142/143/133** | 119/131/128 |
| Their p99, ms | 34/35/38 | 43/39/41 |
| The last of 20,000 watchers, ms | 61/69/67 | 70/61/70 |
| A bystander's write p99 meanwhile | 40/36/41 | 48/45/46 |
| Catching up 10,000 watches, ms | **32/36/40** | 51/44/43 |
| A bystander's write p99 meanwhile | 12/11/13 | 15/12/14 |
| A lost rack: a bystander's write p99, ms | **31/28/30** | 40/40/37 |
| Its last znode goes, s after the timeout | 2.8/2.7/2.7 | 2.7/2.7/2.8 |

Catching up had looked slower on five shared cores. Here it is quicker in every run.

## Which part costs the CPU

Another model timed 31ffb120 in turn with 8906c73a, which has the fixes of bugs and none of the speed work. That was on another Zen 3, with `--rates 100000 --fleet '--seconds 20 --ramp-seconds 40'`, and each side had its own generator.

| | 8906c73a | 31ffb120 |
|---|---|---|
| Stolen cores | 1.71/0.09/0.48 | 1.48/0.10/0.02 |
| Write p50 | 27.4/12.8/15.2 | 24.8/11.8/10.3 |
| Write p99 | 101/36/34 | 113/21/17 |
| The servers' CPU | 115/111/118 | 121/117/112 |
| As a multiple of the generator's, which follows the host's speed | 1.85/1.86/1.90 | 2.00/1.98/2.00 |

For 0.6 above that multiple is 1.85 to 1.88. **So it is the speed work that costs about 7%.** It also takes back the p99 that the fixes seem to have cost. The servers' shared cores were the first suspect.

So we timed b86b5359, which has a later day's fixes too, in turn with itself less [that change](../decisions/requests/one-share-for-all-servers.md), at `--rates 100000,140000`.

| | Shared, at 100,000 | Four each | Shared, at 140,000 | Four each |
|---|---|---|---|---|
| Stolen cores | 0.13/0.24/0.03 | 0.28/0.09/**5.3** | 0.05/0.72/0.01 | 0.33/0.05/0.69 |
| The servers' CPU | 117/118/118 | 111/109/128 | 105/108/100 | 108/103/104 |
| As a multiple of the generator's | 1.99/2.02/2.11 | 1.88/1.89/2.05 | 2.05/2.03/1.99 | 2.08/2.06/1.93 |
| Write p99 | 23/31/240 | 27/22/1,409 | 328/434/80 | 216/524/1,221 |

**At 100,000, sharing the cores is that cost,** by the two turns that the host left alone. At 140,000 it costs nothing, and neither has the better p99. It is only how `local` lays out one machine, and it gains beside other work, so it stays.
The later fixes have left the multiple about where it was, though that compares two hosts.

The fixes for overloads came later still. 0ac636c3 has them, and took turns with b86b5359 at 120,000. Their CPU is the same, and the p99 differs far more between runs than between the two.

| | b86b5359 | 0ac636c3 |
|---|---|---|
| Stolen cores | 0.83/0.01/0.01 | 1.62/0.01/0.01 |
| The servers' CPU | 107/105/107 | 103/108/107 |
| Write p50 | 27/25/13 | 32/17/14 |
| Write p99 | 84/451/24 | 188/104/28 |

## Ten minutes at 150,000

This is one run of 31ffb120 on 32 Zen 5 cores, whose probe takes 15 µs. Nothing else ran but a few shell commands, and 0.09 cores were stolen. No answer was wrong, and no session expired. 0.6 was not run there.

    bin/measure signalbox --rates 150000 --limit 1200 --fleet '--seconds 600 --ramp-seconds 50'

| Acknowledged a second | Write p50 | p90 | p99 | Read p99 | Event p99 | The generator's lag, p99 | Idle cores |
|---|---|---|---|---|---|---|---|
| 149,926 | 30 ms | 71 | 426 | 307 | 483 | 165 | 5.9 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median second's p99 | 128 | 82 | 73 | 78 | 50 | 63 | 51 | 80 | 152 | 93 |
| The worst second's | 416 | 196 | 160 | 153 | 354 | 385 | 132 | 2,605 | 1,532 | 532 |

No request was unsent or lost. Of 90 million writes 66,707 were refused, some in every second, so they are probably conditional sets that lost. No second had a p99 within 25 ms.
A write took the servers 96 µs, the store 30 and the generator 45. The generator was late beside idle cores, as in the worst stages above.

## The goals

The first four rows are from the entries that they link to, and of the commits that those measured.

| | Before | Goal | Measured | Verdict, and what stands in the way |
|---|---|---|---|---|
| The others' p99 beside one slow server | 38 times the usual | Twice | 1.0 to 1.1 times from 2 s after a link turns slow, and a p99 of up to 1 s until then. On shared cores, 0.8 to 2.5 times beside a slow link, pauses or a starved core, but for one run that was overloaded before its fault. | **Met for a slow link,** after 2 s. One run with pauses missed. [The first second and a half](../decisions/requests/a-slow-owner-withdraws.md#what-stands-in-the-way) |
| The rate at which a backlog is worked off | 55 to 75% of the peak | 90% | After an outage, 91/94/87% of 150,000 on one machine, and 70 to 88% of the overload's rate on separate ones | **Missed** in one run of three, and on separate machines. [CPU and cold code](../decisions/store/replaying-on-every-core.md#what-stands-in-the-way), and [there](where-the-time-goes-on-separate-machines.md#after-the-changes) |
| All store nodes are killed at 105,000: the first write | 10 to 19 s | 5 s | 9.7/8.4/9.9 s | **Missed.** [The disk, and the JVM's start](../decisions/store/replaying-on-every-core.md#what-stands-in-the-way) |
| One node restarts there: until it serves | 17 to 34 s | 8 s | 20.8/14.3/18.4 s | **Missed.** [It needs 60 s of CPU beside the main job](../decisions/store/replaying-on-every-core.md#what-stands-in-the-way) |
| One machine, at a p99 of 25 ms | 100,000, for 25 s | 125,000 for ten minutes, and then 150,000 | 100,000 for 20 s, in all three runs. 125,000 in none. | **Missed.** [The loops are nearly full](the-main-jobs-cpu-and-its-queues.md#what-stands-in-the-way) |
| One machine, ten minutes at 150,000 | 3.6% of writes failed or were unsent | None | On a Zen 5, none was unsent and 0.07% were refused, in one run. On the Zen 3, one run of three left requests unsent within 20 s. | **Nearly met on the faster machine only.** [The machine is full](the-main-jobs-cpu-and-its-queues.md#what-stands-in-the-way) |
