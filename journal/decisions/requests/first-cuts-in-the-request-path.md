# The first cuts in the request path

2027-01-08 · current

## Problem

At the 44,324 writes a second that `cb78f24f` [holds](../testing/finding-the-rate.md), its servers take about 270 µs and allocate 44 kB for a
write of `fleet`, with its two reads. The aim is half the CPU, and 4 kB. The sessions' code was being mended that day, so we began below it:
the links, the store's client, and the deciding of a transaction. By a profile those are about half of a server's own time.

## What was built

1. **A link reads and sends past Netty's objects** (`BareReads`, `SendBuffer`). Netty still waits for the sockets, and still gets TLS, long
   frames, ends and errors. But when a socket only has input, the link reads it into the loop's one buffer. Small frames are copied at once into
   one buffer for all the loop's links, which one task sends. So there is no second kind of link, which is why we had
   [not built this before](cold-memory.md#the-generator-and-every-link).
2. **Buffers are measured before they are written.** A reply is counted and then encoded, and so is a bundle. Those that doubled as
   they grew were a tenth of all that was allocated.
3. **The store's client tracks a send, and not each lookup** (`Flights`). The loop that asks encodes its queries, so the one that sends touches no key
   on another core. A row stays in the message that brought it, if that has at most 32 kB, and a node is decoded from there. A longer message is copied from, since
   one small read that waits would otherwise keep megabytes.
4. **An operation says what it will read** (`Wants`). A whole transaction used to be made and thrown away for that. The state of sequential creates is made only by those who have some (`Numbering`).

## What each gained

One 32-core machine ran three store nodes, four servers and `fleet` with 60,000 sessions and a million nodes, at 44,324 writes a second. The
five versions took turns, three times. No answer was wrong, and at most 0.2 cores were stolen.

    bin/measure signalbox --checkout COMMIT --rates 44324 --fleet '--nodes 1000000'

| Up to | Commit | Servers' µs for a write | Their kB | The store's µs | Write p99, ms |
|---|---|---|---|---|---|
| Before | `9acc0ced` | 271, 269, 266 | 43.9, 44.6, 44.4 | 151, 154, 154 | 21.5, 25.7, 37.6 |
| Step 1 | `5a7e66b7` | 269, 259, 266 | 42.6, 42.7, 42.3 | 156, 158, 161 | 27.1, 22.4, 26.8 |
| Steps 2 and 3 | `945eb4e8` | 258, 249, 260 | 37.4, 38.5, 38.1 | 159, 155, 157 | 37.6, 29.7, 23.7 |
| Step 4, the store's compiled codec, and an hour of others' fixes | `90f841c1` | 243, 251, 247 | 36.6, 37.1, 36.7 | 143, 157, 150 | 31.4, 24.1, 24.2 |
| [The store's one thread](../store/one-thread-for-a-round.md) | `34591d2e` | 256, 253, 254 | 36.7, 36.8, 36.3 | 135, 133, 130 | 21.9, 25.2, 28.2 |

Step 1 by itself is within the noise, and may cost the store 3%. Together they save the servers 6% of their CPU and 17% of their bytes, and the p99 did not move.
In virtual time, where step 4 is the largest change, the bound on a lone set fell from 18.7 kB to 16.3, and that of a set in a crowd from 9.2 to 9.0.

## Choice

We kept all four, since none adds a rule and the later work builds on them. But this is not the way to half.

## What we learned

**At this rate a server pays for its turns, and not for its requests.** Each of the 16 loops has under three writes a millisecond, and takes a turn every half. The same code
costs 260 µs at 44,000 a second and 194 at 75,000. A cheaper turn mostly leaves time for more turns, for the store too: its one thread
made the servers 3% dearer. One server with one loop, at 6,000 writes a second on a crowded machine, woke its thread for the store 5,200 times a second, and that
thread alone took 62 µs for a write. So the next step is [fewer and fuller turns](../../experiments/turns-threads-and-collectors.md).

**What is left is flat.** Of the 31 kB that such a small server allocates for a write, frames that arrive are 5%, the bytes of bundles and lookups 10%, and keys and ranges 8%. No other place has 3%.
The kernel's sockets are about a third of the CPU. In a profile under overload the sessions' objects were over a quarter, nearly all of it first touches of cold memory.

## Wrong guesses

- We expected 8 µs from step 1, going by a server that only speaks the protocol. It gave about 3, if that.
- CPU seemed to follow the bytes allocated, at 100 ns for a cache line. So we had the JVM zero each allocation buffer at once (`-XX:+ZeroTLAB`, 64 kB). In virtual time, side by side, that changed ZGC's
  47.3 s to 47.9, and G1's 33.2 to 32.0.
