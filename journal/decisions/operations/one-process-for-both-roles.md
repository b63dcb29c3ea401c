# One process for both roles

2027-01-10 · current

## The problem

An operator who comes from three ZooKeepers gets six processes of two kinds, and must divide each machine's memory between two JVMs. And a few clients that wait are slower than on ZooKeeper, partly because each request crosses more sockets.

## The design

`signalbox combined` starts a store node and a server in one `NodeProcess`, as `dev` does. The layers still meet only at `Network` and `Store`.

- **`InProcessNetwork` wraps the network between nodes.** A link to one of the process's own ports is then a pair of queues. It copies each frame once, and has back-pressure like a socket's. It passes no TLS, and `local cut` does not cut it.
- **The store's client prefers the node in its own process,** among those that are current and prompt. So rows, listings and large values cross no network. A node that is slow or behind is passed over as before.
- **Each role sets its bounds by its own part of the heap.** Both would otherwise take all of it for theirs.
- **The server does not warm up by itself.** It serves as soon as its store node runs, whose own warm-up lasts until it has caught up.

Paths not taken, neither of them built:

- **The server calls the store node's shards directly.** That would save the encoding too, but would be a second client, with its own hedging and its own rules for fresh reads, which the simulator does not run.
- **Reads from the own node without a poll.** Only a lease would allow that, and so a clock. A fresh read still waits for one other voter, and a commit for the leader and a majority. So on three machines no request saves a whole trip over the network.

## Tests

`CombinedNodesTest` checks the promises on recorded clients while each process in turn is killed, paused and cut off. It also takes the same disks from separate processes to combined ones and back, with TLS.
The simulator does not run combined nodes, and `chaos` has no option that starts them.

## Measurements

    bin/measure compare '. --combined --heap 3g' '. --servers 3 --heap 1500m' 'survey --warmup-seconds 1 --seconds 1.5 warm:16:12 ...'

These are three turns each, on eight cores that others used too, and before the changes for a few clients that wait. The CPU is the median for one operation on all nodes, in µs.

| Row | Combined, a second | CPU | Apart | CPU |
|---|---|---|---|---|
| `get:1:100` | 2,098, 1,615, 1,964 | 845 | 1,624, 1,063, 2,176 | 978 |
| `get:12:100` | 10,641, 9,673, 11,125 | 249 | 11,040, 8,342, 11,008 | 225 |
| `set:1:100` | 527, 448, 547 | 3,654 | 609, 323, 644 | 3,216 |
| `set:12:100` | 2,688, 2,750, 3,765 | 1,019 | 5,104, 2,159, 4,095 | 829 |
| `lock:1:1` | 210, 176, 247 | 8,262 | 348, 156, 249 | 7,029 |
| `get:8:150000` | 4,047, 2,151, 4,133 | 696 | 3,114, 1,692, 2,857 | 1,224 |
| `list:8:2000` | 5,700, 4,568, 7,407 | 522 | 6,965, 6,153, 6,924 | 489 |

**Only large reads gain clearly:** in each turn by a quarter or more, and for a half to two thirds of the CPU. In every other row the ranges overlap, and the medians of the writes are lower.
So it is a convenience for operators, and stays a choice. No run was made on a quiet machine, or on three machines, where a read's bytes would be spared a real network.

## Wrong guesses

That it would save a small request a hop. The link still wakes the other loop's thread, which is most of what a socket on loopback costs. `Loop.handOver`, which came later, could spare it that, and has not been tried here.
