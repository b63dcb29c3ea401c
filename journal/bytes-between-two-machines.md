# What one pair of machines can carry

With [the packets](packets.md) cut, a store of one lane saturated at 65,000 writes a second, with idle
processors. At 40,000 one follower was already falling behind, and an echo to it took 23 ms, not 2.

One pair of these machines carries about 100 kB for each round trip: 41 to 88 MB/s, measured at rest, and
less when round trips lengthen under load. More connections share the same. The log was about 1.2 kB a
write, of which a quarter was the values.

**Compression.** On 8 MB of a real log, in blocks of 64 kB:

| | ratio | packing, MB/s |
|---|---|---|
| LZ4 | 1.48 | 600 |
| zstd, fast | 1.53 | 270 |
| zstd, level 1 | 1.60 | 250 |

We had hoped for three, since paths repeat. But the values and the conflict hashes are random. `Compression`
uses LZ4, on frames of 8 kB or more between store nodes. At first it packed each batch once for each
follower, which was half of a lane's thread, and did so on loopback too. Now it does neither.

**Lanes** divide the log among more pairs, but every lane must seal every round:

| six nodes | mean commit at 60,000, ms | highest rate acknowledged |
|---|---|---|
| 2 lanes | 11.2 | 134,000 to 142,000 |
| 3 lanes | 12.8 | 175,000 |
| 4 lanes | 14.9 | 188,000 |
| 6 lanes | 14.7 | 195,000 |

The default stays a lane for each node. Fewer would save 2 or 3 ms, but leave no room at the target for
working off the backlog of a failover. On a network with more to spare, fewer lanes should be better.

**The answers were twice the log,** and under overload grew until the rate fell to 71% of its peak. We
guessed at listings of long lock queues. Counting the bytes read, by key space, showed otherwise:

| bytes read for each write, at an offered rate of | 60,000 | 150,000 | 230,000 |
|---|---|---|---|
| tallies | 163 | 615 | 2,433 |
| nodes | 1,061 | 985 | 1,268 |
| the shared feed | 90 | 89 | 173 |
| children | 52 | 67 | 91 |

A set of a hot node read every tally since its own read, so the bytes grew with the delay that they caused.
