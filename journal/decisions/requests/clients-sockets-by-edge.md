# Sockets that wait for input are triggered by edge

2027-01-10 · current

## Problem

At 125,000 writes a second on an EPYC [the main job is at its knee](../../measurements/where-the-time-goes-on-one-machine.md): 7% more CPU took its p50 from 17 to 27 ms. So a part in fifty is worth having.
Netty triggers by level. After each read the kernel therefore looks at the socket once more, in the next turn, and finds nothing. That is a second visit to four objects for every request.

## Options

[A program in C](../../experiments/the-floor-of-a-socket.md) could not see this, and identical servers differ by 5%. So two of the four servers of one cluster had the change, at 140,000 a second on a Xeon. `perf` sampled each for 7 s, and the sends are the yardstick.

| % of a server's CPU | By level | By edge |
|---|---|---|
| Waiting for sockets | 7.1, 7.3 | 5.4, 5.2 |
| Receiving | 7.9, 7.7 | 7.4, 7.8 |
| Sending | 34.9, 33.4 | 34.0, 34.3 |

## Choice

**That is 1.9% of a server, and is kept.** A read that comes back short has emptied its socket, and only such a read goes without Netty. Whenever Netty has had a socket, it is armed anew, which tells of whatever is left. That costs long frames one more system call.
A socket that waits to send, or whose peer's end has been seen, stays triggered by level. `SendingLinkTest` hangs if a socket is not armed anew.

The bare reads and sends also pass an address in place of a buffer. The JVM's look at the buffer's class took 0.3% of a server in the profile before. We did not time that by itself.
