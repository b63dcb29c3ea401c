# A herd of wide listings, and where a herd's time goes

2027-01-08 · current

## Problem

While a rack expired, other clients' writes had a p99 of 84 to 109 ms, and the goal is 50. The deletes are [paced](../sessions/a-rack-at-an-even-pace.md), but their watchers are not: 3,000 of them list one of 300 directories of 200 names again as soon as they are told.
With sixteen loops that is 187 for each, just under the 192 that [a herd may have under way](herd.md). So that bound never applied.

## Options

Each row is **one run** of `bench rack-loss --timeout-ms 4000`, with three store nodes and four servers on 32 cores, under a minute after their start. The last column is how long the machine's processors waited for the host's in that minute, so most rows are spoilt.

| Steps of a herd at a time | Deadline, s | C2's threads at the lowest priority | Write p99, ms | All gone at T + | Wait, s |
|---|---|---|---|---|---|
| 192, and no herd had come before | 1.25 | | 315 | 3.7 s | 166 |
| 192, that cluster's second rack | 1.25 | | 91 | 2.5 s | 166 |
| 192 | 1.25 | yes | 202 | 2.6 s | 2 |
| 192 | 2.25 | | 229 | 3.9 s | 171 |
| 32 | 1.25 | | 80 | 2.6 s | 23 |
| 32 | 2.25 | | 58 | 3.9 s | 125 |
| 32 | 2.25 | yes | 67 | 3.5 s | 167 |

Every run with 32 beat every run with 192, and **none met the goal**. The watchers' own p99 was 105 to 140 ms with 32, and 101 to 236 with 192.

## Choice

A bound of 32 for all would slow the main job's watchers, and any herd on a distant store. So `Reads` bounds the names: about 3,072 in the distinct listings under way, by the mean width of the last ones, and never fewer than 32 listings.
Narrow directories, data watches, and a herd on one directory go as before, or take one trip more (`WideHerdTest`). **This form has not been timed.** It is the 32 above until the directories have shrunk to 96 names.

**The cost.** 300 watchers of as many wide directories on one loop take ten trips in place of two.

The deadline stays. A second more leaves no time to take over from a server that dies in the middle, and by itself it gained nothing that we could see. Nor did the compiler's priority.

## What failed

- On six crowded cores, ten successive quarter racks showed only the JVMs warming up: 225, 130, 80, 54, 71, 50, 53, 59, 53 and 53 ms, with bounds of 192, 24, 192, 24, 192, 8, 64, 192, 24 and 8.
- At first a listing counted as soon as it was gathered. When 32 watchers of one directory had come in a turn each, every answer made room for just one more, and no two ever shared a listing again.

## What is left of a rack

In its busiest second no thread ran for more than 0.77 of it. The servers' C2 threads took 7 of the 22 busy cores, their loops 4.7, the store 4, and the timekeepers 1.4.
The loops waited for a core for longer than they ran, though ten cores were idle. A fresh cluster has had no [warm-up](../requests/warming-up.md), which is only for a node that can be spared, and the cache holds no compiled code. The warm-up's clients do expire, but only a few at a time.

## Where a herd's time goes

The last of 20,000 watchers is told in 75 ms, and ZooKeeper's in 96. The goal is half its time. These are the medians of five rounds of one run each, in ms from the write's sending.

| | The generator's usual 8 threads | 16 threads |
|---|---|---|
| The median loop has the change | 4 | 4 |
| It has made its 1,250 events | 7 | 6 |
| It has sent them | 27 | 32 |
| The last loop has | 46 | 49 |
| The generator has read the last | 70 | 57 |

So our logic is 2 or 3 ms. Some 20 to 40 are one system call for each socket, which on loopback also does the receiver's part, and up to 24 are the generator's. We changed nothing, and **the goal is missed**.
Only more sending threads could shorten it: `local up` gives each of four servers four loops.
