# The floor of a socket

2027-01-08 · current

## Problem

At 150,000 writes a second the generator would take 10 of 32 cores, and the servers' sockets as many. We wanted to know how much of that we had chosen.

## System calls

`perf stat` counted these for each write of `bench fleet`, which there came with 2.7 requests and 0.5 events. It had 5,000 sessions, at 12,500 writes a second.

| | `sendto` | `recvfrom` | Of those, empty | Waits of epoll | `futex` | `write` | `epoll_ctl`, `timerfd_settime`, `getsockopt` |
|---|---|---|---|---|---|---|---|
| A server, with its links to the store | 3.19 | 2.79 | 0.000 | 0.34 | 0.14 | 0.13 | 0.000 |
| The generator | 2.70 | 3.10 | 0.000 | 0.11 | 0.19 | 0.00 | 0.000 |

That is one call for each frame, and none to spare. Two thirds of a server's time in the kernel is inside `tcp_sendmsg`, and over half of that is loopback's delivery to the peer.

## Options

[A program in C](the-floor-of-a-socket.c) does nothing but exchange 40,000 requests a second on 5,000 connections, with our beats. These are its µs for a request, in three runs on a crowded Xeon, so trust them to about 1.

| | Client | Server |
|---|---|---|
| **epoll, as we use it** | 7.0 to 7.8 | 8.1 to 8.9 |
| Triggered by edge | 6.6 to 8.4 | 7.9 to 9.2 |
| Reno in place of the machine's BBR | 7.4 to 8.3 | 8.4 to 9.2 |
| io_uring, with one call for a turn's sends | 8.0 to 8.9 | 8.1 to 9.0 |
| That, and multishot receives into a ring of buffers | 8.7 to 9.9 | 8.9 to 9.8 |
| A client that sleeps in epoll, and not until its beat | 7.6 to 8.0 | 8.9 to 9.7 |
| Only 200 connections | 5.6 to 7.2 | 5.2 to 6.3 |

A request makes three segments. The third is the client's delayed acknowledgement, which a real client sends too.

With about 3.1 exchanges for a write, that floor is 26 µs for a server and 23 for the generator. On the same machine, profiles gave the kernel 37 µs for the servers' clients under the full job, and 26 in one thread of the generator.
Netty, our links and the tasks took 10 µs, of which the wait and the reads were under half.

## Choice

**The servers stay on Netty's epoll.** The cost is TCP's own work on a socket that has left the cache, and no other way of calling it saved any. A loop of our own could win at most those 4 µs or so, and would need Netty beside it for TLS.

**The generator** now does all of a turn's reads, then its checks, and then all its sends (`Batch`), and is triggered by edge. It sends the same frames in the same turns. On 32 quiet cores of an AMD EPYC:

| Its µs for a write | Before | Now |
|---|---|---|
| At 85,000 a second | 73.0, 73.6, 75.4 | 69.4, 72.0, 70.9 |
| At 120,000 | 67.2, 67.5, 68.0 | 66.3, 66.1, 67.8 |

That is 2 to 4%. The newer side's nodes also had [other flags](../decisions/requests/warming-up.md#why-the-compiler-stays-busy). Side by side against one cluster on the Xeon, the gain was 0 to 3%.

## What is left

The generator's own code is 40% of its time, with no part over 4% but ZooKeeper's serializer, which has 7%.
It costs 45 µs as one thread on the Xeon, and 67 as twelve on the EPYC. We suspect that both ends of a loopback connection, on cores with different caches, pass each socket to and fro. The program can pin its two sides to try that, but we have not run it there.

## Wrong guesses

We expected a second `recv` that finds nothing, and a fifth from io_uring. We expected batching to speed up the generator's own code. It saved 5 to 11% of the kernel's time, and its own rose by up to 9%.
