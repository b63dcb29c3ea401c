# Where the time goes on separate machines

2027-01-10 · current

## The question

What does the main job wait for at full size, when no two processes share a machine? An earlier run by another model got 150,000 writes a second from 15 servers with a p99 of 0.25 to 2.2 s beside idle cores, and 29 s after an overload. Some calls spent seconds in `read` while the store was idle.
One machine cannot answer this: it is full at 150,000, its network takes no time, and its four servers are all alike.

The smallest cluster that carries the job has three store nodes of eight cores, and a server and a load machine of four for each 10,000 writes a second, since a machine's tunnel passes about 18,000.

## The table

This is one run of 8906c73a, with 60,000 sessions, 3 million znodes and `server.loops=2`. Stages lasted 30 s. No answer was wrong, and no session expired.
The machines are virtual, on shared AMD EPYC hosts, and their traffic goes through tunnels on their own cores. **The hosts stole up to 4.2 of a store node's eight cores, and 2.0 of a server's four.**
[One script](where-the-time-goes-on-separate-machines.sh) starts a machine's part, and [another](where-the-time-goes-on-separate-machines.py) samples it and prints the figures.

| Offered | 75,000 | 150,000 | 150,000 | 150,000 | 260,000 | 150,000 | 150,000 |
|---|---|---|---|---|---|---|---|
| Acknowledged, thousands a second | 75 | 151 | 148 | 151 | **168** | 150 | 150 |
| Write p50, ms | 39 | 117 | 129 | 70 | 5,931 | 150 | 138 |
| Write p99 | 317 | 2,343 | 4,882 | 4,686 | failed | 7,537 | 6,488 |
| The p99 within the median server | 111 | 988 | 1,097 | 298 | over 6,400 | 1,054 | 1,177 |
| Within the 14th of 15 | 294 | 2,047 | 5,383 | over 6,400 | over 6,400 | over 6,400 | 2,558 |
| Within the last | 754 | 5,150 | over 6,400 | over 6,400 | over 6,400 | over 6,400 | over 6,400 |
| A commit's mean, on the median server and the last | 23, 47 | 54, 131 | 66, 120 | 34, 116 | 161, 183 | 64, 185 | 67, 179 |
| A fresh read's | 15, 46 | 41, 120 | 43, 96 | 24, 113 | 76, 108 | 34, 155 | 36, 159 |

From the third stage on, 615 more sessions of another generator offered 15 or 60 calls a second each. In the last two, one store node was out, since it had fallen behind and filled its disk of 8 GB. The guide asks for 20.
The phases before the load are short: 8.0 s for the znodes, 2.4 s for the sessions and 2.0 s for 720,000 watches. The benchmark reports only when the last machine has finished each.

**Where the cores went** in the first stage at 150,000, as means:

| | Cores | Our process | Tunnels and kernel | Stolen | Idle | Our threads in line for a core |
|---|---|---|---|---|---|---|
| A server | 4 | 1.22 | 0.91 | 0.51 | 1.34 | 1.01 |
| A store node | 8 | 1.97 | 0.97 | 2.01 | 2.93 | 0.74 |
| A load machine | 4 | 0.55 | 0.82 | 0.83 | 1.80 | 0.18 |

A store node wrote 137 MB a second, and its disk was busy for 31% of the time.

**The limit.** At 150,000 a write took a server's machine 213 µs with its tunnels, so 60 cores that nobody stole could carry 280,000. With the floor's 57 µs in place of our 122 it would be 405,000. We got 168,000, beside 1.2 idle cores on each server.
For latency the limit is a bare exchange of a write's eight messages and two syncs. On the next cluster that had a median of 30 to 38 ms under this load, where a write had 85 to 89. So **these machines cannot show a p99 of 25 ms with any software.**

**What calls waited for.** On the median server a write took 141 ms on average, of which its two trips to the store were 95. The slow logs have the rest. Of 726 lines in that stage, the longest part was `queue` in 251, `read` in 175, `contention` in 167, `commit` in 91 and `admission` in 41.

**Why the last were last.**

1. **A starved machine.** The last server had 1.6 cores stolen, and its trips took 2.5 times the median's. Which server that was changed from stage to stage.
2. **A session goes at about one call for each trip,** whatever its backlog. So a server whose trips are 2.5 times slower has a p99 that is five times longer, and up to 46 s in `queue`. Three sessions of 60 calls a second that we looked at all fell behind, by 6 to 48 s.
3. **Healthy servers waited for starved owners** of contended znodes, for 1 to 3 s.

So the machines mostly waited, and the cure is in how they coordinate.

## The second question

In the first run the leader's thread `store-main` took 0.83 of a core, and a read of the store took a healthy server 20 ms over a network whose least round trip is 3 ms. Is that thread the queue, or the network?
The same cluster takes turns with `store.front-loops` at 1 and at 3, beside a bare exchange of small messages over the same routes.

| Three turns each, at 150,000 for 16 s | One front loop | Three |
|---|---|---|
| The median second's write p99, ms | 3,916 / 7,242 / 1,323 | 2,867 / 772 / 1,602 |
| A bare write's p50 at about that time | 52 / 55 / 36 | 62 / 42 / 38 |
| Its p99 | 157 / 506 / 131 | 390 / 1,287 / 204 |

**The ranges overlap, so the default stays at one.** In the first pair, at a lower rate, three loops took the main thread from 0.74 to 0.53 of a core, and the mean commit from 82 to 55 ms. But the bare write fell as much, from 62 to 39.
That thread's profile is flat: system calls are 29%, the resolver 17%, lookups 10% and applying 10%.

This was a poor experiment. The runs were so short that a server's compiler still took 0.7 of a core. Four of the six were cut off before their audit. And we gave the cluster back before we saw that the servers' and the store's samples of the last four had been too large to fetch.

## The third question

Slow owners now withdraw, a session that is behind pays fewer trips, and a store node replays on every core. What do those gain where hosts starve some machines, and do withdrawals flap there?
The same cluster takes three turns with 8906c73a and with 67ac8bd3: the main job, an overload, the main job again, and then all store nodes are killed at 105,000.

## After the changes

The turns were new, old, new, old, new, old, and the third new one was 4124734f. Each was a fresh cluster on the same 33 machines, with stages of 40 s. Every audit of the 3 million znodes passed.

    fleet --rate 150000,260000,150000,105000 --past-saturation --seconds 40 --warmup-seconds 4 --ramp-seconds 35

**The hosts got worse as the turns went on.** From the second on, two servers' machines were full at under 10,000 writes a second, with up to 2.7 of their four cores stolen. The generator leaves a full server's calls unsent, and with them some for the other server that the same machine loads. So only the first turn carried 150,000, and only it has a p99 for the whole.
The figures within each server are what can be compared. The turns came before [a server that pauses rarely](../bugs/requests/bug-slow-owners-came-and-went.md) was made to withdraw.

| | Before | After |
|---|---|---|
| At 150,000: acknowledged, thousands a second | 141 / 130 / 132 | 150 / 140 / 129 |
| Write p50, ms | 50 / 56 / 90 | 55 / 46 / 50 |
| **The write p99 within the median server** | **292 / 591 / 652** | **176 / 192 / 98** |
| Within the 12th of 15 | 637 / 5,141 / 1,629 | 776 / 515 / 244 |
| Within the last | over 6,400 | over 6,400 |
| A commit's mean on the median server | 22 / 28 / 44 | 25 / 23 / 23 |
| and on the last | 192 / 335 / 304 | 142 / 245 / 310 |
| **At 260,000: acknowledged** | **206 / 163 / 171** | **225 / 218 / 211** |
| Live sessions that expired there | 22 / 0 / 0 | 15 / 0 / 0 |
| At 150,000 again: the p99 within the median server | 176 / 344 / 513 | 181 / 95 / 98 |
| Within the 12th | 257 / 2,538 / 788 | 199 / 193 / 198 |
| All store nodes are killed at 105,000, and started a second later: two of them serve after, s | 10.0 / 13.8 / 10.0 | 10.6 / 7.6 / 10.0 |
| Whole seconds without a write | 9 / 10 / 10 | 11 / 7 / 7 |
| Connections lost | 1,885 / 6,389 / 8,212 | 17,199 / 1,762 / 914 |
| The best three seconds of the backlog, thousands a second | 192 / 181 / 171 | 158 / 161 / 186 |

The first new turn's whole p99 was 5.6 s at first, and 1.0 s after the overload. The sessions that expired had the numbers of one load machine in each turn, and the worst load machine resent 7% of its segments.

**Where the cores went** at 150,000, in the second new turn, as means:

| | Cores | Our process | Tunnels and kernel | Stolen | Idle | Our threads in line for a core |
|---|---|---|---|---|---|---|
| A server | 4 | 1.20 | 1.18 | 0.27 | 1.35 | 0.91 |
| A store node | 8 | 2.56 | 1.30 | 0.67 | 3.34 | 1.37 |
| A load machine | 4 | 0.51 | 0.87 | 0.38 | 2.23 | 0.11 |

**The limit,** counted as above, is 252,000: a write takes a server's machine about 238 µs. The overload now gets 84 to 89% of that, where it got 65 to 82%.

**Why the last are last.** Their machines are full. One had 0.2 idle cores, 2.6 threads in line, and commits of 245 ms, and served 4,500 of its 10,000 writes a second. Its clients stay, since `server.rebalance` is off. The others no longer wait for it.

**What stands in the way.**

- **The backlog is worked off at 70 to 88% of the overload's rate, and the goal is 90.** In writes a second that is no better than before. The generator holds only a million calls and drops the rest, so a backlog lasts about six seconds, and its first seconds go to reconnects and to the store's cold code. That cause is inferred.
- **The store takes 6 to 11 s from a process's start,** though each node has a disk of its own. Its replay is bound by processors of which the hosts steal a part: see [the replay](../decisions/store/replaying-on-every-core.md).
- **One store node fell behind** in all six turns. Its machine had three threads in line beside two idle cores. In the two turns in which we looked, it kept 11 and 12 GB where the others had 4 to 6. It never returned within 40 s of the kill. So those returns are of two nodes.

**A power cut.** In a seventh run of 4124734f all three store nodes lost power at 105,000, and what they had not synced. Two served 6.3 and 8.4 s after their start. **No acknowledged write was lost, and no session expired.**
The slow node began after 47 s to copy 97 partitions, whose writes its peers no longer had, at about one in two seconds.
