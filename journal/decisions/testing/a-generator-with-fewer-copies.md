# A generator with fewer copies

2027-01-10 · current

## Problem

The generator shares its cores with the cluster, and at 100,000 writes a second it took 71 µs for each, 22 of them in its own code. It may get cheaper, but its requests, their timing and its checks must stay.

We profiled it against [the floor](a-quiet-host-and-a-floor.md), with 15,000 sessions at 30,000 a second on a Xeon, where a write took 46 µs and allocated 4.5 kB.

| Part | Share of its CPU |
|---|---|
| The kernel: sending, with loopback's delivery; receiving; epoll | 44%; 11%; 4% |
| Calling those through JNI | 4% |
| ZooKeeper's archives and their streams | 7% |
| The first touch of a connection's objects, by where the samples fell | about 8% |
| The witness's checks | 4% |
| Drawing nodes and values | 3% |

So [as before](../../experiments/the-floor-of-a-socket.md), three fifths are one system call for each frame, which only a lighter load would save.

## Changes

1. **Requests are encoded straight into the link.** The records are still ZooKeeper's, but numbers and ASCII bypass its streams. A session holds its link itself, which is one object fewer to fetch.
2. **Whole frames are lent** to the session, and need no buffer of their own. Values are filled eight bytes at a time, and sockets are called by address.

The three versions ran at the same time against one floor, each with 5,000 sessions on one thread, so that they met the same host. It was never quiet. Each cell has the µs and the kB for a write.

| Offered; stolen cores | Before | With 1 | With both |
|---|---|---|---|
| 8,000; 1 to 3, and two of the three fell behind | 44.7; 4.3 | 50.9; 3.9 | 52.2; 3.2 |
| 5,000; 9 | 59.4; 4.3 | 54.2; 4.3 | 48.4; 3.6 |
| 5,000; 1 | 60.8; 4.5 | 57.7; 4.3 | 54.1; 3.5 |
| 8,000; 2 | 52.0; 4.4 | 50.1; 4.1 | 51.2; 3.6 |

In two more turns the cores were so crowded that each carried another rate. They had 63, 50 and 58 µs, and 46, 50 and 56.
Where all kept up, the first change saved 4 to 9%, and both 2 to 19%.

The encoding of paths was then rewritten. The final version ran three times beside the old one, at 6,000 a second, with 0 to 2 cores stolen. It saved 11 to 16%.

| For a write | Before | Now |
|---|---|---|
| µs | 54.4, 53.8, 53.6 | 45.5, 47.2, 47.8 |
| kB | 4.6, 4.4, 4.3 | 3.5, 3.2, 3.5 |

In virtual time, one seed gave the old and the new generator the same counts of requests, events, commits and aborts, and the same p99.

## What failed, and what is left

The first encoding of a path took the JDK's UTF-8 if that was as long as the text. The JDK writes `?` for half a surrogate pair and ZooKeeper writes three bytes, which the test against ZooKeeper's archive found.

Not built: fetching the objects of all of a turn's sessions ahead of their use, and a table in place of the Zipf sampler's logarithms. The table would save 1%, and change what a seed draws.
