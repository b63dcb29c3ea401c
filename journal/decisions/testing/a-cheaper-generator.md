# A cheaper load generator

2027-01-08 · current

## Problem

The generator shares 32 cores with the cluster, and must offer 150,000 writes a second of the main job, which is about 430,000 requests. It had eight threads, and [took 95 µs for a write](../../measurements/a-full-machine.md). At that rate it would have needed 14 cores.

We profiled one thread with 15,000 sessions against an in-memory server. The kernel had 45% of the samples, nearly all in `send`, which on loopback also delivers the packet. Most of the rest were misses of the processor's cache:
about 20% in Netty's channel and our link round it, and 9% in each session's two tables of watches, which every reply looked up.

## Options

| Option | Result |
|---|---|
| **A loop and a link of its own,** on Netty's bare sockets and one call to `epoll_pwait2` | The kernel's share rose from 45 to 51%. 5.7 kB allocated for a write became 4.7. |
| **A Bloom filter of two words** before the tables, and the queue of calls linked through the calls | The kernel's share rose to 55%. 4.5 kB. |
| **Twelve threads** for the full size, in place of eight | It needs 8 to 9 cores at 150,000. |
| **A thousand reads in flight** while it sets watches and audits, in place of 128 | With one thread and answers after 5 ms, a quarter of the job's watches took 2 s in place of 9, and its audit 6 in place of 33. |
| Generational Shenandoah on huge pages | 57 µs, in one run, beside 60 with ZGC. That is within the noise, and not every JDK has it. Not kept. |
| Java's own selector | It would be portable, but it looks a socket up in a map and takes several locks for each call. Not built. |
| Real clients that share a socket, or fewer checks | That would change the workload. |

The shares are from a crowded machine, where times meant nothing. On a quiet one of 32 cores we ran four quarters of the main job, each against an in-memory server that answered after 4 to 5 ms.
No real cluster carries this rate on one machine yet. Both generators had twelve threads, and took turns. Every answer was checked, and none was wrong.

| At 150,000 writes a second | `cb78f24f` | Now |
|---|---|---|
| CPU for a write, µs | 72 / 68 / 61 | 60 / 53 / 57 |
| Cores | 10.7 / 10.2 / 9.2 | 9.0 / 8.0 / 8.6 |
| Lag p99 of the worst process, ms | 109 / 9.5 / 1.8 | 1.7 / 1.5 / 1.8 |

The first run of the old one met a crowded host. The quarters were separate runs, so they had about 0.53 events for a write, herds a quarter of the size, and a referee each.

## Choice

The first four. The gain is about a sixth, and what is left outside the kernel is under half, so no more work here can save much. The generator's loop also no longer changes when the nodes' runtime does. TLS, and systems without that call, still use the nodes' runtime.

**Beside a real cluster it costs more:** 104 µs for a write at 30,000 a second, and 80 at 54,000, which is 3 to 4 cores. We take that for its turns, which are paid twice a millisecond whatever the rate, but did not profile it there. Its lag there is 1.4 to 3 ms while the rate holds.
So a cluster that is to carry 150,000 on this machine has about 23 cores for it, or 150 µs for a write.

## The preload that hung

With `--value-bytes 4000`, a multi of 200 creates was over a megabyte. The server hung up, as it should, and the generator sent the same multi for ever. A multi now also ends at 256 kB.

## Wrong guesses

We expected threads that wake each other, a timer for each request, and the collector. The profile had under 1% in futexes, 2% in timers, and about 2% in all threads but the loop.
