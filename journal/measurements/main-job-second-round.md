# The main job on separate machines, after the second design

2027-01-05 · current

## Problem

The second design was meant to bring the write p99 at 150,000 writes a second from 76 ms to 25 ([given](../decisions/architecture/goals.md)). [The closing runs](closing-the-second-round.md) came later, and found that the later of these commits had [a limit on listings](../decisions/capacity/listing-limit.md). This entry sets each of those goals beside what we measured, and says why most are missed.

## What was measured

Unless a row says otherwise, the cluster had six store nodes of 8 cores and twenty servers of 4. We took four such sets of virtual machines as they came, within two and a half hours. The first was *quiet*, with a bare round trip
of 1.6 ms when idle and 3 under load. The others were *crowded*, with 2 to 3 ms when idle and 5 to 10 under load. We gave the second and the third back in the hope of quieter ones. Each figure is one run. Times are in ms.

| figure | version 0.1 | now | goal | |
|---|---|---|---|---|
| 150,000 writes/s on quiet hosts, once warm: write p50, and the write p99 of a usual second | 35, and 100 to 170 | 24, and 50 to 90 (a traced build, before the last changes) | 14 and 25, or half of 0.1's | **missed**; the p99 is about half |
| The same on crowded hosts, for 20 s: write p50 / write p99 / read p99 | 146 / 1,393 / 991 | 62 / 204 / 143 (`282166a`) | | under half, but 0.1 was saturated |
| The same for ten minutes, on the most crowded | not run | 120 / 7,799 / 5,145 (`858db11`) | | **missed** |
| 5,000 writes/s, crowded: write p50 / read p50 | 35 / 25 | 21 / 14 | 8 / 7 | **missed** |
| 50,000 writes with 500,000 reads a second: write p99 / read p99 | 174 / 125 | 167 / 139 (`3fee223`) | 25 | **missed** |
| The highest rate on 64 and on 256 cores | 2.1 times, given | 105,000 and 268,000: 2.6 times | 3.2 times; 500,000 | **missed** |
| A server's CPU for a write, on quiet and on crowded hosts | 160 and 200 µs | 163 and 200 µs | 100 | **missed** |

The faults ran one after another under 100,000 writes a second, on `ae1a1bf`, since these hosts had nothing to spare at 150,000. The write p99 of a second was usually 70 to 130 ms. No session expired.

| fault | what happened | goal | |
|---|---|---|---|
| The store's leader is killed, and stays dead | The p99 was 1.1 to 1.4 s for 4 s, and under 250 ms after that. | back in 3 s | **missed** |
| A server is killed | Its requests failed, and then the p99 was 410 to 780 ms for 6 s. | back in 3 s | **missed** |
| The servers are restarted, one every 5 s, without waiting for the last to be back | The p99 was 3.1 s over the whole run, and for a minute over 1% of the requests failed. A client reconnected four times on average. | 250 ms | **missed** |
| About a minute later | Nineteen servers had 2,604 to 3,185 sessions, and the last 2,053. | all within 20% of 3,000 | **missed** by one |

Then two store nodes and seven servers were cut off silently, as a zone might be, under 60,000 writes a second (`3fee223`). Writes through the other servers had a p99 of 530 and 710 ms for two seconds.
**163 live sessions expired**, of about 21,000 on those servers.

A stock client waits two thirds of its timeout at a silent server. It then sleeps for up to a second before each attempt, and loses a twentieth of its timeout on each dead server that it draws. Five or six bad draws in a row use up the session.
A model of only that gives 68 expiries for this run, and 22 for [the earlier one that had 9](../decisions/store/layout.md#what-was-measured). So it explains the order of magnitude, though we did not trace single clients. A longer timeout helps. So does anything that takes dead servers out of
the clients' addresses.

## Why the goals are missed

1. **Messages in a row.** A write is nine: two with the client, two to read and five to commit. On quiet hosts those alone take 14 ms at the median, and one round trip has a p99 of 11 ms. [The trace of a commit](../decisions/store/order-log.md#tracing-a-commit) has the rest.
2. **The clients' packets.** Half of a server's machine goes to the kernel and the virtual network. On crowded hosts that is full at about 8,000 writes a second for each server, so 150,000 is at the edge, and a backlog clears slowly or never.
   A restarted server is also slower until its code has been compiled.
3. **A server's CPU for a write has not fallen.** [Its profile is flat](cpu-of-a-write.md).

## Choice

We stopped tuning here. The next step that would matter is to send a guessed commit beside the read, which saves two of the nine messages. We did not build it.

## Wrong guesses

- We scheduled one pair of sweeps by the clock, and wiped the store while the benchmark was still auditing it. It rightly reported missing nodes. We use no figure from that pair.
- We killed a second voter 25 s after the first, which was still touching its heap on a slow machine. The store waited for both, [as it must](../../store/builtin/README.md#when-something-fails), and clients gave up their sessions.
- We expected shedding to cure a slow server at no cost. [Near saturation it made things worse](../decisions/sessions/shedding.md#what-separate-machines-changed) at first.
