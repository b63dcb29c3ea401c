# The launcher: when it builds, and how much heap a node takes

2027-01-04 · current

## Problem

`bin/signalbox` must build the project when needed. Yet a cluster calls it a dozen times at once, the system tests call
it while Maven is running them, and other machines get a copy with no Maven at all.

It also chooses the JVM's settings, and the first choice was wrong. Every measurement had passed `-Xms` and
`-XX:+AlwaysPreTouch`. The first run of the main job on separate machines with the launcher as it came answered 2,000 to
60,000 writes a second of 60,000 offered, with seconds of delay and lost leaderships. It recovered after some 45 s, when
the heaps had reached their limits.

## Options

### Building

| question | rejected | chosen |
|---|---|---|
| Is it built? | Comparing the times of files, which a copy or a checkout changes. | The build's folder in `dist/` is named after a checksum of the sources, so it is built if that folder exists. |
| Where does it build? | In the work tree, which would rewrite `target/` under the Maven that is running the tests. | In a private copy, which is published with one rename. That gives up incremental builds, but a whole one took 4 s on 32 cores. |

### The heap

ZGC collects when the heap is about to fill, so a process grows to its limit however little it keeps: a
server with under 100 MB alive went to 7 GB. The thread that first touches a page pays for it, and on these
virtual machines that is several seconds a GB.

| option | result |
|---|---|
| Start small and grow. | That is the failure above. |
| A store node starts with 7.7 of its 12.8 GB. | There were two dips to 60% of the rate, with a p99 of 2 s, while it grew into the rest. |
| Take the whole limit. | Touching 12 GB took up to 55 s, and three nodes started on one machine would take 120% of it. |
| **Take a part, and make that the soft limit.** | There were no dips. |

## Choice

Nodes run on ZGC. A stalled Raft log stalls every write, and the goal is a p99 of 25 ms, so the default is the collector
without long pauses. That was reasoning, and [was measured later](../requests/packets.md#the-slowest-machine). It costs compressed
pointers and some throughput, and `SIGNALBOX_JAVA_OPTS=-XX:+UseG1GC` tries the other.

A node takes its heap before it serves. `store` takes 30% of the free memory, up to 12 GB, and `server` 10%, up to 2 GB.
The collector keeps within that if it can, and the old limit still stands behind it. A store whose data outgrow the part
collects all the time, and needs `-Xms` and `-Xmx`; giving either turns all this off.

With huge pages for shared memory the touching is several times faster, so the launcher asks for them where
the kernel has `shmem_enabled` set to `advise`. They made no difference to CPU that we could see.

## Wrong guesses

We began with a small heap, for a quick start. A server took 1.4 s to listen under ZGC and 0.7 s under G1, because ZGC
commits the whole initial heap at once, and the default is a 64th of the machine, or 2 GB for each node here. With
`-Xms64m` it took 0.7 s. The price showed at once under load, when a profile caught an event loop stalled for 280 ms
while it grew the heap.
