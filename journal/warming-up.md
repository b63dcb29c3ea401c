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
| The cache alone | In JDK 25 it holds classes and profiles, and no compiled code. With ZGC it holds no linked classes or lambdas either. A scratch cluster served 59,000 requests in its first 8 s with it, and 45,000 without. |
| Compile all that the cache knows at once (`AOTCompileEagerly`) | 57,000. |
| Less inlining, for quicker compiles | C2 did a third more methods, but 42,000 were served, without the cache. |
| A cache for the short commands | `--version` took 0.25 s in place of 0.31. They run on another collector, so it would be a second cache. Not kept. |
| Requests to the real store, under a hidden path | They would be in its logs, archive and metrics, and could not warm a store node. Not built. |
| The simulator's fakes | The compiler would learn the wrong classes at every interface, and nothing of sockets. Not built. |
| Warm up in the background while serving | It would take the cores that a needed node is short of. Not built. |
| **A scratch cluster inside the process,** on real loops and sockets | The third row above. |

## Choice

`WarmUp` runs three store nodes, two servers and 400 clients, put together by the same code as real ones. Their disks are in the heap, and their network knows only each other. The last two rows gained too little for their flags.

**It is only for a node that can be spared** (`Cover`), which asks the cluster every 0.4 s. Silence for 0.75 s counts as a no, so that is the most that a needed node loses by asking, as when a peer's machine is off.
A store node that warms up leaves the store without a spare for 4 s longer. If another then fails, it joins within about a second.

**The cache is made in the foreground,** as the last step of a build. A process in the background would outlive the command, and compete with the first cluster. Its name has a checksum of the JDK's label and a jar's time, and the JVM checks its contents.

## Why the compiler stays busy

There is no loop of deoptimisations. From 15 to 64 s of the cold run, C2 compiled 449 methods: 436 of them once, and none over four times. It hit 96 traps.
It compiled 1,429, 486, 129, 82, 58 and 55 methods in successive spans of 10 s, and took under 0.06 cores from the 22nd second on.

That tail is code which runs once for a turn or a transaction, and so takes tens of seconds to reach its 5,000 calls. A profile of the full job had 0.3 cores in all four servers, 40 s after their start.
Each kind of event that comes for the first time also discards the code that had left it out, as the first closes of sessions did, with 105 traps. So the scratch clients do a little of everything.

## What failed

- Java expands `lib/*` in the file system's order, which unpacking changes, and the cache fits only one. The launcher now lists the jars.
- **A moved release did not start.** A class from the cache has no location once its jar has moved, and the four-letter words asked for theirs. The test of the tarball found it.
- One look in which no other server had ticked ended a warm-up on a crowded machine. It now takes three.

## Wrong guesses

We expected the cache to do most of the work, and to shorten the tests.
