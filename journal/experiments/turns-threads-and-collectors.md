# A server's turns, threads and collector

2027-01-08 · replaced by [a longer beat](../decisions/requests/a-longer-beat.md) and [huge pages for the heap](../decisions/requests/huge-pages-for-the-heap.md)

## Problem

[Cutting a request's objects](../decisions/requests/first-cuts-in-the-request-path.md) gained 6%. Before rewriting the sessions, we wanted to know what the arrangement
around them is worth: how often a loop takes a turn, who talks to the store, and which collector runs.

## Options

[The patch](turns-threads-and-collectors.patch), to `0c508d3d`, makes each a property. Every row is **one run**, of `fleet` with 60,000 sessions and a million nodes, on three store nodes and four servers of four
loops. The host was crowded, and stole up to 8 cores for seconds, so trust the CPU to about a tenth and the latency not at all.

### Who talks to the store

This was `cb78f24f`, at 40,000 writes a second. The last three rows have a beat of 1 ms, and the owners' work on the serving loops.

| | Servers' µs for a write | The store's |
|---|---|---|
| A thread for the store, and two for owners | 255 | 153 |
| A thread for the store, with a beat of its own | 270 | 145 |
| The first serving loop talks for all | 248 | 124 |
| Each loop has its own links | 256 | 164 |

### The beat and the collector

This had the first cuts. *Slower* is a beat of 1 ms, and a gap between sends to the store that may be 1 ms however quickly the store answers.

| Servers' µs for a write, at | 44,324 | 60,000 | 75,000 | Pauses under load, ms |
|---|---|---|---|---|
| ZGC | 260 | 206 | 194 | |
| ZGC, slower | 226 | 191 | 176 | |
| G1 on huge pages | 196 | 175 | 156 | 17 to 90 |
| G1, slower | 199 | 169 | 149 | 19 to 81 |
| G1, slower, and the first loop talks for all | 184 | 162 | 144 | 16 to 64 |
| Parallel on huge pages, slower | 194 | 164 | 155 | 13 to 67 |

The collectors that pause had 2 GB, a young generation of about 1.4 GB, six threads, and promoted after one collection. They collected every 3 to 5 s. In the first
sweep, generational Shenandoah on huge pages took 199 µs at 60,000, where ZGC took 249 and G1 173.

## Choice

The defaults stay for now. A collector that pauses saves a fifth, which is more than any change of code so far. But a pause of 40 ms every 3 s is
over 1% of the time, and so is the p99.

Its log says what the pauses are. Each that we looked at scanned 130,000 to 150,000 dirty cards, which is nine for each session, and that took 80 to 150 ms of its threads' time. Copying took 54 to 86.
Both are there because a request leaves references to young objects in its session's old ones: queues, steps, timers, renewals, and the notes of its watches. **A serving connection whose state is
only numbers would make the pauses short, as well as the requests cheap.** So the collector is to be chosen again after that.

Of the ways to talk to the store, one loop for all looks best. Links for each loop cost the store a third more, and would multiply the packets on separate machines. An owner on a serving loop
[once held back a storm](../decisions/requests/sequential-storm.md), so that must be timed too, with a lone client and a few clients in a closed loop, whom a longer beat only delays.

## Wrong guesses

We took the threads that wake each other for most of the fixed cost. Without three of a server's seven it was hardly cheaper. By elimination, the cost is in running all the code once, from
cold caches, for two or three requests.
