# The figures of release 0.6

2027-01-10 · current

A model that wrote none of the code measured 07f580b0 for [the guide](../../docs/performance.md). A few small fixes followed that commit, and were not timed.
Each group of runs had a fresh virtual machine with 32 EPYC cores and nothing else. **No answer was wrong, and no session expired.** Every run is here, in order.

[A script](closing-check-figures.sh) has the commands, and each section names its step. [Another](closing-check-figures.py) draws the guide's plots from [their data](closing-check-figures.json), whose latencies are now those of [a later run](after-the-speed-work.md).
[100 million znodes](a-hundred-million-znodes.md#a-real-node-with-100-million) and [separate machines](four-times-the-machines.md#the-third-question-the-release) have their own entries.

## The main job beside 0.5

The step is `rates 76000,100000,112005,125000,137000,150000 --checkout SIDE`, in turn with 7a7b1356. The load came from 07f580b0. Times are in ms.

| 0.6 | Write p50 | Write p99 | Read p99 | Event p99 | Servers' µs | Store's µs | Stolen cores |
|---|---|---|---|---|---|---|---|
| 76,000 | 9/9/12 | 17.5/24.4/36.6 | 12/16/30 | 49/43/69 | 119/117/120 | 50/50/46 | 0.02/0.31/0.01 |
| 100,000 | 11/11/13 | 22.7/32.4/36.4 | 16/23/28 | 57/63/71 | 104/104/111 | 41/41/42 | 0.01/0.16/0.01 |
| 112,005 | 12/15/13 | 31/36/27 | 22/27/19 | 75/75/69 | 103/107/103 | 39/39/39 | 0.01/0.08/0.01 |
| 125,000 | 16/17/15 | 68/51/32 | 48/38/24 | 112/102/73 | 101/100/100 | 38/36/36 | 0.23/0.06/0.01 |
| 137,000 | 23/28/20 | 123/156/231 | 92/108/120 | 181/229/285 | 97/99/100 | 34/33/34 | 0.37/0.08/0.01 |
| 150,000 | 48/66/27 | 438/311/93 | 268/178/68 | 500/404/185 | 93/101/98 | 31/32/33 | 0.01/0.33/0.02 |

| 0.5 | Write p50 | Write p99 | Read p99 | Event p99 | Servers' µs | Store's µs | Stolen cores |
|---|---|---|---|---|---|---|---|
| 76,000 | 15/11/11 | 35.6/27.4/18.2 | 24/17/12 | 37/28/19 | 137/131/125 | 59/55/55 | 0.79/0.08/0.03 |
| 100,000 | 32/12/13 | 111/20.6/23.0 | 80/14/16 | 103/22/27 | 121/112/111 | 46/46/45 | 2.2/0.06/0.10 |
| 112,005 | 41/21/59 | 299/100/569 | 169/71/342 | 313/100/602 | 115/120/126 | 42/43/42 | 0.74/0.27/0.71 |
| 125,000 | 57/19/22 | 379/50/56 | 225/37/40 | 406/52/57 | 106/104/102 | 39/39/37 | 0.20/0.04/0.24 |
| 137,000 | 57/26/42 | 379/75/268 | 257/58/137 | 377/77/268 | 100/100/97 | 37/36/34 | 0.07/0.02/0.22 |
| 150,000 | 120/410/342 | 885/1,688/1,770 | 623/1,278/1,335 | 934/1,704/1,761 | 95/95/92 | 33/35/33 | 0.02/0.02/0.10 |

**0.6 holds no higher rate at 25 ms than 0.5.** It held 100,000 in one run of three, and 0.5 in two. It is clearly better only at 112,005 and 150,000.
**Its events are slower** up to 100,000, by 1.5 to 3.6 times in the pairs with little steal. That fits herds being spread on purpose, but we did not test it.

At 100,000 the servers' CPU is 0.93 of 0.5's, where the goal was 0.7, and the store's is 0.90, where it was 0.6. The servers allocate 10.3 kB for a write in place of 13.9, and the goal was 4.
Five stages of the 36 counted as quiet, mostly because the cores' slowdown was about 1.3.

## Ten minutes at 150,000

The step `hold 150000` ran once, with 0.53 cores stolen, a slowdown of 1.30 and 3.8 cores idle. **It fell behind.**

| Acknowledged a second | Write p50 | p90 | p99 | Read p99 | Event p99 | The generator's lag, p99 |
|---|---|---|---|---|---|---|
| 145,996 | 48 ms | 1,769 | failed | 18,219 | 9,962 | 229 |

Of 90 million writes, 311,482 were refused. 2,908,005 requests were never sent, and 894 were lost with 12 connections. No second had a write p99 within 25 ms, 17 were within 50, and 242 within 100.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median second's p99 | 98 | 74 | 64 | 81 | failed | 926 | 216 | 99 | 103 | 3,244 |
| The worst second's | 397 | 264 | 442 | failed | failed | failed | 1,073 | 1,114 | 807 | failed |

[eb7dcd04](ten-minutes-at-the-target-rate.md) had carried this with a p99 of 185 ms, on a host that stole 0.02 cores. The short runs of 2f471079 were better too.
**We do not know whether the host or [the last changes](../decisions/requests/keeping-to-the-dealt-cores.md) made the difference.** To time 8f60db04 in turn with 07f580b0 would tell, and that was not done.

## Single runs

| Step | Offered | Acknowledged | Write p99 | Read p99 | Event p99 | Stolen cores |
|---|---|---|---|---|---|---|
| `rates … --tls` | 40,000 | 39,981 | 12.7 | 8.6 | 35 | 0.01 |
| | 55,000 | 54,902 | 14.0 | 9.3 | 62 | 0.01 |
| | 70,000 | 70,031 | 16.8 | 11.1 | 40 | 0.01 |
| | **85,000** | 85,014 | 23.0 | 16.0 | 66 | 0.01 |
| | 100,000 | 100,040 | 34.3 | 25.1 | 72 | 0.01 |
| `reads …` | 3,000 | 304,140 reads | 13.6 | 8.7 | 58 | 0.01 |
| | 4,000 | 404,544 | 18.6 | 12.2 | 42 | 0.01 |
| | 5,000 | **505,184** | 24.7 | 17.4 | 26 | 0.01 |
| | 6,000 | 607,154 | 122 | 108 | 119 | 0.01 |
| `zookeeper …` | 6,000 | 6,018 | 25.6 | 12.0 | 25 | 0.18 |
| | 8,000 | 8,007 | 100 | 26 | 98 | 0.25 |
| | 10,000 | 9,097 | 1,630 | 1,131 | 1,630 | 0.28 |
| | 12,500 | **9,614** | 5,603 | 3,719 | 5,210 | 0.13 |

TLS misses its goal of 100,000. The reads meet theirs of 500,000, narrowly and in one run. ZooKeeper was offered too much to find its highest rate within 25 ms, which was just under 6,000 or lower.

## A few clients beside ZooKeeper

The step is `few`, in turn with ZooKeeper 3.9.6, with three servers each. Figures are operations a second. In a run of about a minute the host stole 4/1/2 core-seconds from us, and 37/2/0 from ZooKeeper, whose first run is therefore low.

| Row | Signalbox | ZooKeeper | Ratio of medians | Goal |
|---|---|---|---|---|
| Sets by 1 | 880/828/847 | 672/799/914 | 1.06 | 1 |
| by 12 | 7,713/7,816/8,423 | 6,005/6,503/7,283 | 1.20 | 1 |
| by 48 | 26,395/25,969/27,543 | 15,528/19,973/21,784 | **1.32** | 1.5 |
| Ephemerals by 12 | 7,142/7,536/7,925 | 6,065/6,949/7,632 | 1.08 | 1 |
| A lock, alone | 304/330/352 | 329/321/406 | 1.00 | 1 |
| with 24 contenders | 336/349/341 | 394/472/560 | **0.72** | 1.2 |
| Gets by 1 | 2,063/2,352/2,178 | 2,157/2,607/3,009 | **0.84** | 0.85 |
| by 12 | 22,510/23,492/23,068 | 17,232/19,544/20,500 | 1.18 | 1.1 |
| by 48 | 67,622/76,343/69,622 | 52,244/57,802/59,179 | **1.20** | 1.5 |
| Sets of 150 kB by 8 | 1,526/1,653/1,422 | 840/1,882/1,953 | **0.81** | 1.2 |
| Gets of 150 kB by 8 | 8,552/8,995/8,569 | 7,017/8,308/7,992 | 1.07 | 1 |

The bold rows miss their goals. [The wider survey](../decisions/testing/the-survey.md) was not run again.

## Other workloads

The step is `others`, in turn with five servers of ZooKeeper. The last column is what the guide gave before, for 0b8b7efe.

| | Signalbox | Stolen cores | ZooKeeper | Stolen cores | Before: ours; ZooKeeper's |
|---|---|---|---|---|---|
| Hot sets, thousands a second | 272/288/288 | 0.42/0.15/0.07 | 55/52/55 | 0.13/0.06/1.11 | 263/278/266; 44/40/45 |
| Their p99, ms | 13/13/12 | | 109/108/102 | | |
| Sequential creates, thousands a second | 111/122/123 | 0.06/0.02/0.01 | 20/28/23 | 0.73/0.03/0.13 | 111/119/115; 21/19/20 |
| Their p99, ms | 49/43/44 | | 246/169/186 | | |
| The last of 20,000 watchers, ms | 68/69/65 | 0.01/0.01/0.01 | 109/84/101 | 0.11/0.01/0.01 | 75/75/61; 121/132/110 |
| A bystander's write p99 meanwhile | 44/43/45 | | 96/91/96 | | |
| Catching up 10,000 watches, ms | 43/44/44 | 0.02/0.01/0 | 38/29/29 | 0.01/0/0.01 | 42/46/43; 34/40/37 |
| A lost rack: a bystander's write p99, ms | **42/62/39** | 0.05/0.59/0.02 | 877/872/1,360 | 0.03/0.01/0.05 | 73/62/87; 1,458/1,393/1,319 |
| Its last znode goes, s after the timeout | 2.7/2.7/2.6 | | 3.5/3.2/2.8 | | |

The rack's goal of 25 ms is missed.

## Failures

The step `faults 105000 150000` ran three times, with five servers. At most 0.14/0.01/0.02 cores were stolen in a stage. The usual p99 was 74/38/42 ms, and *back* means under twice that, which flatters the first run.

| Seconds | Runs | Goal |
|---|---|---|
| The leader is frozen: back after | 1.9/2.0/**2.9** | 2 |
| It is woken | 4.9/0/2.9 | |
| The leader is killed | 0/0.9/0.9 | |
| It serves, from the command that starts it | **33.8/18.3/17.3** | 5 |
| All store nodes are killed: two serve, likewise | **18.8/13.6/13.6** | 5 |
| The third serves | 38.1/22.6/19.9 | |
| Back after their start | **34.9/29.0/29.9** | 15 |
| Connections lost meanwhile, as a count | 63,798/61,126/60,514 | |
| A server is killed: back after | **2.9**/1.9/**2.9** | 2 |
| Bad seconds in the rebalance after its return | 16/18/15 | |

Earlier entries count a start from the node's first line in its log, which here came 2.3 to 3.2 s after the command.

## Not measured

- Ten minutes at any rate below 150,000. So no rate is known to hold 25 ms for that long.
- A second and third run of the single runs above, and 0.5 on anything but the main job.
- A power cut on separate machines. The guide's earlier figures for those machines are [e2fa180b's](four-times-the-machines.md#first-runs-30-times).
