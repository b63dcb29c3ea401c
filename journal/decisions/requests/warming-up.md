# Warming up a cold JVM

2027-01-08 · current

## Problem

A tester saw a cold server on a few cores carry a sixth of its warm rate for 20 s, while its `/ready` said 200. A node should carry 80% of its warm rate when it first says that it is ready, within 10 s of its start.

## What is cold

One server with two loops faced a warm store, on six cores of a crowded machine. As soon as it listened, `bench fleet` set up 3,000 sessions and then offered 8,000 writes a second. We summed each thread's CPU. **Each row is one run.**

| | Listens after, s | Loops' µs for a write, seconds 1 to 3 | Seconds 12 to 14 | Compilers' CPU in the first 6 s, s |
|---|---|---|---|---|
| Cold | 1.9 | 109, 90, 86 | 81, 71, 76 | 8.9 |
| The JDK's ahead-of-time cache | 1.6 | 122, 103, 95 | 81, 79, 75 | 9.2 |
| **That, and a warm-up** | 8.2 | 97, 88, 85 | 79, 81, 83 | 2.9 |
| The same, with twice the compiler threads, which pass over the scratch store | 8.2 | 89, 81, 80 | 77, 77, 79 | 3.2 |
| The same, and no code left out on speculation (`PerMethodTrapLimit=0`) | 8.4 | 96, 90, 87 | 85, 81, 78 | 2.8 |

The cold server took 4.3 s to its first measured second and the others 2.4 to 3.1, so its figures are of a later age.

**The cost is the compiler more than the code.** C2 gets through 40 kB of bytecode a second, and takes two cores from the loops while it does. On a small machine that is most of what there is.

## Options

| Option | Result |
|---|---|
| The cache alone | **With ZGC in JDK 25 it holds only parsed classes:** no profiles, linked classes or compiled code. One that G1 has made holds the first two, but ZGC refuses it. `dev` served after 1.57 to 1.74 s with it, and 1.95 to 2.24 without, in four runs each. A scratch cluster served 59,000 requests in its first 8 s with it, and 45,000 without. |
| The older archive of classes (`SharedArchiveFile`), which holds lambdas too | 1.45 to 1.62 s. We kept the newer one, which is where profiles would come from. |
| Less inlining, for quicker compiles | C2 did a third more methods, but 42,000 were served, without the cache. |
| A cache for the short commands | `--version` took 0.25 s in place of 0.31. They run on another collector, so it would be a second cache. Not kept. |
| Requests to the real store, under a hidden path | They would be in its logs, archive and metrics, and could not warm a store node. Not built. |
| The simulator's fakes | The compiler would learn the wrong classes at every interface, and nothing of sockets. Not built. |
| Warm up in the background while serving | It would take the cores that a needed node is short of. Not built. |
| **A scratch cluster inside the process,** on real loops and sockets | The third row above. |

## Choice

`WarmUp` runs three store nodes, two servers and 400 clients, put together by the same code as real ones. Their disks are in the heap, and their network knows only each other. The last two rows gained too little for their flags.

**It is only for a node that can be spared** (`Cover`), which asks the cluster every 0.4 s. Silence for 0.75 s counts as a no, so a needed server may lose that long by asking, as when a peer's machine is off.

**A store node never waits,** and warms up only while it catches up. At first it waited until it was 5 s old. In its first three ready seconds its threads then took 130, 114, 109% and 143, 127, 117% of a warm peer's CPU, in two runs.
With no warm-up they took 175, 157, 144% and 126, 138, 122%. That gain did not pay for leaving the store without a spare. We have not measured the present way.

**The cache is made in the foreground,** as the last step of a build. A process in the background would outlive the command, and compete with the first cluster. Its name has a checksum of the JDK's label and a jar's time, and the JVM checks its contents.

## Why the compiler stays busy

There is no loop of deoptimisations. From 15 to 64 s of the cold run, C2 compiled 449 methods: 436 of them once, and none over four times. It hit 96 traps.
It compiled 1,429, 486, 129, 82, 58 and 55 methods in successive spans of 10 s, and took under 0.06 cores from the 22nd second on.

That tail is code which runs once for a turn or a transaction, and so takes tens of seconds to reach its 5,000 calls. A profile of the full job had 0.3 cores in all four servers, 40 s after their start.
Each kind of event that comes for the first time also discards the code that had left it out, as the first closes of sessions did, with 105 traps. So the scratch clients do a little of everything.

A stall of the store for 1 s cost a server about 50 traps, and the death of its only peer 260, with the cache or without. Turning speculation off prevents those, but costs too much.
These took turns on 32 quiet cores of an AMD EPYC, with `bin/measure signalbox --rates 85000,120000 --fleet '--nodes 1000000'`. The second side also had [a cheaper generator](../../experiments/the-floor-of-a-socket.md).

| | As it is | `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` |
|---|---|---|
| At 85,000: servers' µs for a write | 118, 119, 122 | 123, 127, 127 |
| The store's | 54, 52, 55 | 59, 60, 57 |
| Write p99, ms | 39, 21, 23 | 24, 29, 23 |
| At 120,000: write p50, ms | 27, 26, 28 | 52, 51, 57 |

## What is missed

**On two crowded cores a warmed server carried only half of its warm rate.** Offered 40,000 writes a second, it carried 7, 7, 8, 6 and 6 thousand in its first seconds. A cold one carried 5, 6, 6, 7 and 9, and a warm one 13 to 16.
That is one run, at a load of 100 on 32 cores, and its warm-up got through only 4,555 requests. C2 needs over 12 s of CPU, so no warm-up fits into 10 s of one or two cores. We have no such run on a quiet machine.
The nodes of a cluster that starts all at once get no warm-up, and so meet every trap under load.

## What failed

- Java expands `lib/*` in the file system's order, which unpacking changes, and the cache fits only one. The launcher now lists the jars.
- **A moved release did not start.** A class from the cache has no location once its jar has moved, and the four-letter words asked for theirs. The test of the tarball found it.
- With a limit of 1,024 open files, the scratch clients took them all from the real node.
- One look in which no other server had ticked ended a warm-up on a crowded machine. It now takes three.

## Wrong guesses

We expected the cache to do most of the work. We believed that it held profiles, since the JVM records them and sets `AOTReplayTraining`, until a server hit 362 traps with it and 363 without.
